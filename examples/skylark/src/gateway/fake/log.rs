//! The file that holds every call to the fake gateway, one JSON line each.

use std::{
    fs::{File, TryLockError},
    io::{self, BufRead, BufReader, Write},
    path::Path,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Fault;
use crate::{
    gateway::{Charge, ChargeStatus},
    private_file,
    wire::Id,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Microseconds since 1970.
    pub arrived_micros: u64,
    pub kind: CallKind,
    pub checkout: Id,
    /// A resolve has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub body: Option<Charge>,
    /// What the book said, whether or not the caller heard it. `None` if the call never got as far as the book.
    pub answer: Option<ChargeStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    Charge,
    Resolve,
    /// A `POST /charges` whose body is not a charge. Its `checkout` is empty.
    Malformed,
}

/// Visits each call in a log, and gives the length of its whole lines. A last line that is not whole is still being
/// written, or was cut short by a kill; either way it has not been answered.
pub fn read_log(path: &Path, mut visit: impl FnMut(Call)) -> io::Result<u64> {
    let mut reader = BufReader::with_capacity(1 << 16, File::open(path)?);
    let (mut line, mut length) = (vec![], 0);
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        visit(serde_json::from_slice(&line)?);
        length += line.len() as u64;
        line.clear();
    }
    Ok(length)
}

/// Lines wait in memory only while another thread is writing, and the next write takes them all.
pub(super) struct Log {
    waiting: Mutex<Vec<u8>>,
    writer: Mutex<Writer>,
}

struct Writer {
    file: File,
    batch: Vec<u8>,
}

impl Log {
    /// Opens a log to add to it, after visiting the calls that it already has.
    pub fn open(path: &Path, visit: impl FnMut(Call)) -> io::Result<Log> {
        let file = private_file::open(File::options().append(true), path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another gateway is using it; stop that one first"),
            TryLockError::Error(error) => error,
        })?;
        file.set_len(read_log(path, visit)?)?;
        Ok(Log { waiting: Mutex::default(), writer: Mutex::new(Writer { file, batch: vec![] }) })
    }

    pub fn add(&self, call: &Call) {
        let mut line = Vec::with_capacity(256);
        serde_json::to_writer(&mut line, call).expect("a call is valid JSON");
        line.push(b'\n');
        self.waiting.lock().extend_from_slice(&line);
    }

    /// Returns once every line added so far is with the operating system, where it outlives this process.
    pub fn flush(&self) -> io::Result<()> {
        let Writer { file, batch } = &mut *self.writer.lock();
        batch.append(&mut self.waiting.lock());
        // What a failed write leaves over stays in the batch, so no later call is answered ahead of it.
        while !batch.is_empty() {
            let written = file.write(batch)?;
            batch.drain(..written);
        }
        Ok(())
    }
}
