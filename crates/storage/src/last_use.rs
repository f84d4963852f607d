//! When a node last ran on a folder, so that its next start can tell how long it was down.
//!
//! The record is the identity file's modification time, which takes no sync and does not wake an idle log.

use std::{
    fs, io,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread,
    time::{Duration, SystemTime},
};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};

use crate::folder::IDENTITY;

const INTERVAL: Duration = Duration::from_millis(500);

pub fn read(folder: &Path) -> io::Result<SystemTime> {
    fs::metadata(folder.join(IDENTITY))?.modified()
}

/// Goes on until the sender is dropped. It has its own thread, since a sick file system may take any time to answer.
pub fn keep_recording(folder: &Path) -> io::Result<Sender<()>> {
    let (identity, (sender, receiver)) = (std::path::absolute(folder)?.join(IDENTITY), mpsc::channel());
    // Any other time could be set only by the file's owner.
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    thread::Builder::new().name("last-use".into()).spawn(move || {
        while receiver.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
            // A failure only makes an incident seem longer.
            _ = utimensat(CWD, &identity, &Timestamps { last_access: now, last_modification: now }, AtFlags::empty());
        }
    })?;
    Ok(sender)
}
