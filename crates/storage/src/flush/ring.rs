//! Writing flushes through io_uring. A flush is one system call, and its end wakes only the thread that submitted it.
//!
//! Each flush is one direct write with `RWF_DSYNC`. A [delay](crate::slow_syncs) is a timeout that is linked before it in
//! the kernel, so the host does the same work with a delay as with a disk that takes that long.

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
    time::Duration,
};

use io_uring::{
    IoUring, opcode,
    squeue::Flags,
    types::{CancelBuilder, Fd, TimeoutFlags, Timespec},
};
use rustc_hash::FxHashMap;
use rustix::io::{Errno, ReadWriteFlags};

use crate::{log::LogWrite, system::FileSystem};

const MOST_IN_FLIGHT: usize = 128;
/// Marks the completion of a timeout. A write's has the number of its flush.
const TIMEOUT: u64 = u64::MAX;

pub struct Ring {
    ring: IoUring,
    is_in_memory: bool,
    /// The kernel may use a write's bytes and descriptor until its completion has been read.
    in_flight: FxHashMap<u64, (LogWrite, Arc<File>)>,
    /// A write has been handed back, so later ones would be too, each after a wasted delay.
    has_refused: bool,
}

impl Ring {
    /// Fails before Linux 6.0, and where a sandbox forbids io_uring.
    pub fn new(file_system: FileSystem) -> io::Result<Ring> {
        if file_system == FileSystem::Other {
            return Err(io::Error::other("the kernel would write this file system's flushes one at a time"));
        }
        let ring = IoUring::builder().setup_coop_taskrun().setup_cqsize(2 * MOST_IN_FLIGHT as u32).build(2)?;
        let is_in_memory = file_system == FileSystem::Memory;
        let ring = Ring { ring, is_in_memory, in_flight: FxHashMap::default(), has_refused: false };
        ring.cancel_all()?;
        Ok(ring)
    }

    /// Readable while there is something to [reap](Self::reap).
    pub fn descriptor(&self) -> RawFd {
        self.ring.as_raw_fd()
    }

    /// Hands back a write that it does not take.
    pub fn submit(&mut self, file: Arc<File>, write: LogWrite, delay: Duration) -> Result<(), LogWrite> {
        if self.has_refused || self.in_flight.len() == MOST_IN_FLIGHT {
            return Err(write);
        }
        let time = Timespec::from(delay);
        let timeout = opcode::Timeout::new(&time).flags(TimeoutFlags::ETIME_SUCCESS).build();
        let request = opcode::Write::new(Fd(file.as_raw_fd()), write.blocks().as_ptr(), write.size() as u32);
        let request = request.offset(write.offset).rw_flags(ReadWriteFlags::DSYNC.bits() as i32).build();
        // A kernel thread begins a write to a device, since a frozen file system can block whoever does.
        let request = request.flags(if self.is_in_memory { Flags::empty() } else { Flags::ASYNC });
        let entries = [timeout.flags(Flags::IO_LINK).user_data(TIMEOUT), request.user_data(write.number)];
        let entries = &entries[usize::from(delay.is_zero())..];
        // SAFETY: the kernel reads `time` during the submission, and `in_flight` keeps the rest until the completion.
        // Entries that this submission leaves in the queue are never read, since no other follows.
        unsafe { self.ring.submission().push_multiple(entries) }.expect("each submission empties the queue");
        match self.ring.submit() {
            Ok(count) if count == entries.len() => drop(self.in_flight.insert(write.number, (write, file))),
            other => {
                self.refuse(&other.err().unwrap_or(io::ErrorKind::OutOfMemory.into()));
                return Err(write);
            }
        }
        Ok(())
    }

    pub fn has_completions(&mut self) -> bool {
        !self.ring.completion().is_empty()
    }

    /// Adds the flushes that are on disk to `landed`, and hands back any that the kernel would not write in this way.
    pub fn reap(&mut self, landed: &mut Vec<u64>, mut hand_back: impl FnMut(LogWrite)) -> io::Result<()> {
        while let Some((write, result)) = self.next_completion() {
            match u64::try_from(result).map_err(|_| Errno::from_raw_os_error(-result)) {
                Ok(length) if length == write.size() => landed.push(write.number),
                // A short write gives no reason. A thread's attempt at the rest will.
                Ok(_) | Err(Errno::INTR) => hand_back(write),
                Err(errno @ (Errno::AGAIN | Errno::CANCELED | Errno::INVAL | Errno::OPNOTSUPP)) => {
                    self.refuse(&errno.into());
                    hand_back(write);
                }
                Err(errno) => return Err(errno.into()),
            }
        }
        Ok(())
    }

    fn next_completion(&mut self) -> Option<(LogWrite, i32)> {
        let entry = self.ring.completion().find(|entry| entry.user_data() != TIMEOUT)?;
        let (write, _) = self.in_flight.remove(&entry.user_data()).expect("each write completes once");
        Some((write, entry.result()))
    }

    fn refuse(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.has_refused, true) {
            tracing::warn!(%error, "io_uring has refused a flush, so threads write the log from now on");
        }
    }

    /// Cancels the writes that have not begun.
    fn cancel_all(&self) -> io::Result<()> {
        crate::system::unless_missing(self.ring.submitter().register_sync_cancel(None, CancelBuilder::any()))
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while !self.in_flight.is_empty() {
            if self.next_completion().is_none() {
                let _ = self.cancel_all();
                // A write that the device has cannot be cancelled.
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}
