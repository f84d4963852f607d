//! The empty file beside the log's segments whose name gives a flush that has ended: the first of the newest segment.
//! A rename takes no room, and no sync but the folder's.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use crate::system::sync_folder;

const PREFIX: &str = "ended-";

/// The caller syncs the folder.
pub fn write(log: &Path, flush: u64) -> io::Result<()> {
    match read(log)? {
        Some(earlier) => fs::rename(path_of(log, earlier), path_of(log, flush)),
        None => File::create(path_of(log, flush)).map(drop),
    }
}

/// There are several only if one copy of the folder has been laid over another.
pub fn read(log: &Path) -> io::Result<Option<u64>> {
    let mut highest = None;
    for entry in fs::read_dir(log)? {
        highest = highest.max(entry?.file_name().to_str().and_then(flush_in));
    }
    Ok(highest)
}

pub fn forget(log: &Path) -> io::Result<()> {
    while let Some(flush) = read(log)? {
        fs::remove_file(path_of(log, flush))?;
    }
    sync_folder(log)
}

fn flush_in(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|flush| name == name_of(*flush))
}

fn name_of(flush: u64) -> String {
    format!("{PREFIX}{flush}")
}

fn path_of(log: &Path, flush: u64) -> PathBuf {
    log.join(name_of(flush))
}
