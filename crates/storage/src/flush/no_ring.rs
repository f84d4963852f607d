//! What stands for `ring.rs` on systems without io_uring.

use std::{fs::File, io, os::fd::RawFd, sync::Arc, time::Duration};

use crate::{log::LogWrite, system::FileSystem};

pub enum Ring {}

impl Ring {
    pub fn new(_: FileSystem) -> io::Result<Ring> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn descriptor(&self) -> RawFd {
        match *self {}
    }

    pub fn submit(&mut self, _: Arc<File>, _: LogWrite, _: Duration) -> Result<(), LogWrite> {
        match *self {}
    }

    pub fn has_completions(&mut self) -> bool {
        match *self {}
    }

    pub fn reap(&mut self, _: &mut Vec<u64>, _: impl FnMut(LogWrite)) -> io::Result<()> {
        match *self {}
    }
}
