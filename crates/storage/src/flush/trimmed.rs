//! The empty file beside the log's segments whose name gives a segment below which all are trimmed.
//!
//! Recovery stops at a gap, so segments are otherwise removed one for each sync of the folder. Once this name is durable,
//! those below it may go in any order: the next start removes what a crash has left of them, before recovery sees any.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use itertools::Itertools;

use crate::system::{numbered_entries, sync_folder};

const PREFIX: &str = "trimmed-below-";

/// The caller syncs the folder.
pub fn write(log: &Path, below: u64) -> io::Result<()> {
    match read(log)?.pop() {
        Some(earlier) => fs::rename(path_of(log, earlier), path_of(log, below)),
        None => File::create(path_of(log, below)).map(drop),
    }
}

/// Deletes the trimmed segments, and then the file, since a log that is damaged may be numbered from zero again.
pub fn finish(log: &Path, delete: impl Fn(u64) -> io::Result<()>) -> io::Result<()> {
    for below in read(log)? {
        let segments = numbered_entries(log)?;
        // A trim leaves a segment. If none is left, the file has come from another copy of the folder.
        if segments.last().is_some_and(|&last| last >= below) {
            segments.into_iter().take_while(|&segment| segment < below).try_for_each(&delete)?;
            sync_folder(log)?;
        }
        fs::remove_file(path_of(log, below))?;
        sync_folder(log)?;
    }
    Ok(())
}

/// There are several only if one copy of the folder has been laid over another.
fn read(log: &Path) -> io::Result<Vec<u64>> {
    fs::read_dir(log)?.filter_map_ok(|entry| segment_in(entry.file_name().to_str()?)).collect()
}

fn segment_in(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|below| name == name_of(*below))
}

fn name_of(below: u64) -> String {
    format!("{PREFIX}{below}")
}

fn path_of(log: &Path, below: u64) -> PathBuf {
    log.join(name_of(below))
}
