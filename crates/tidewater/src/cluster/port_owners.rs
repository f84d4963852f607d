//! Which of this user's local clusters has each block of ports, so that a new cluster leaves a stopped one's alone.
//!
//! Each block has a symbolic link to its cluster's folder, and is free again once that folder has gone. The links are only
//! advice, so a home that cannot be written stops nothing.

use std::{
    env, fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

pub fn note(block: u16, cluster: &Path) {
    let Some(links) = links_folder() else { return };
    let link = links.join(block.to_string());
    fs::remove_file(&link).ok();
    fs::create_dir_all(links).and_then(|()| symlink(cluster, link)).ok();
}

pub fn is_owned(block: u16) -> bool {
    links_folder().is_some_and(|links| links.join(block.to_string()).exists())
}

fn links_folder() -> Option<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(given.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("tidewater/ports"))
}
