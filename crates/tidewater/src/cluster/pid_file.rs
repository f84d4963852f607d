//! Files that say which process is running. The lock is the proof: a pid in an unlocked file means nothing.

use std::{
    fs::{self, File, TryLockError},
    io::Write,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use super::private_file;
use crate::Error;

/// Locked until it, and every copy that a child inherited, is closed.
pub struct PidFile(File);

impl PidFile {
    /// Waits up to `timeout` for a dying holder. `what` names the holder in the error.
    pub fn claim(path: &Path, what: &str, timeout: Duration) -> Result<PidFile, Error> {
        let file = private_file::open_lock(path)?;
        let began = Instant::now();
        loop {
            match file.try_lock() {
                Ok(()) => return file.set_len(0).map(|()| PidFile(file)).map_err(Error::file(path)),
                Err(TryLockError::WouldBlock) if began.elapsed() < timeout => thread::sleep(Duration::from_millis(5)),
                Err(TryLockError::WouldBlock) => {
                    let pid = fs::read_to_string(path).ok().and_then(|text| text.trim().parse().ok());
                    return Err(Error::AlreadyRunning { what: what.into(), pid });
                }
                Err(TryLockError::Error(error)) => return Err(Error::file(path)(error)),
            }
        }
    }

    /// A full disk must not keep a process from starting, so a failure only leaves the holder unnamed.
    pub fn sign(&self, pid: u32) {
        (&self.0).write_all(format!("{pid}\n").as_bytes()).ok();
    }

    /// Another handle on the same lock.
    pub fn share(&self) -> Result<File, Error> {
        self.0.try_clone().map_err(Error::System)
    }
}
