//! The node's one flush queue: each flush is the configured delay, then a real write and sync.

mod appender;
mod ended;
pub mod mark;
mod queue;
mod segments;
mod writer;

use std::{
    hash::{BuildHasher, RandomState},
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use segments::{SEGMENT_BYTES, SegmentFolder};
use tidewater_protocol::{Input, Recovered};
use writer::Writer;

use crate::{
    DiskConfig, DiskError, Wake,
    folder::DataFolder,
    log::{Log, LogFiles},
    system::is_in_memory,
};

pub struct Flusher {
    log: Log,
    delay: Duration,
    /// The last `Flushed` that the host was given.
    reported: Option<u64>,
    /// The newest segment that has been asked for ahead of need.
    prepared: u64,
    writer: Arc<Writer>,
    chores: Sender<Chore>,
    threads: Vec<JoinHandle<()>>,
}

/// Work on segments that no flush should wait for. There are at most three for each segment.
enum Chore {
    Prepare(u64),
    NoteEnded(u64),
    Retire(u64),
    Stop,
}

impl Flusher {
    pub fn open(folder: Arc<DataFolder>, config: &DiskConfig, wake: Wake) -> io::Result<(Flusher, Recovered)> {
        let is_in_memory = is_in_memory(&folder.log());
        let files = SegmentFolder::open(folder)?;
        let life = RandomState::new().hash_one(std::process::id());
        let (log, recovered) = Log::recover(&files, life, SEGMENT_BYTES)?;
        let prepared = files.first_unnamed();
        if !is_in_memory {
            files.prepare(prepared)?;
        }
        let (chores, chore_queue) = mpsc::channel();
        let writer = Arc::new(Writer::new(files, wake));
        let delay = config.flush_delay;
        let mut flusher = Flusher { log, delay, reported: None, prepared, writer, chores, threads: Vec::new() };
        flusher.spawn("log-chores", move |writer| do_chores(writer, chore_queue))?;
        flusher.spawn("log-writer", Writer::run)?;
        Ok((flusher, recovered))
    }

    pub fn flush(&mut self, number: u64, bytes: Vec<u8>) {
        let due = Instant::now() + self.delay;
        let write = self.log.append(number, bytes);
        // On tmpfs too: a fresh page can cost microseconds, and a flush would wait for it.
        if write.segment >= self.prepared && write.offset >= SEGMENT_BYTES / 4 {
            self.prepared = write.segment + 1;
            self.assign(Chore::Prepare(self.prepared));
        }
        self.writer.submit(due, write);
    }

    pub fn trim(&mut self, before: u64) {
        let Some(flushed) = self.reported else { return };
        for segment in self.log.trim(before.min(flushed)) {
            self.assign(Chore::Retire(segment));
        }
    }

    pub fn take_done(&mut self, inputs: &mut Vec<Input>) -> Result<(), DiskError> {
        let flushed = self.writer.flushed()?;
        if flushed != self.reported {
            self.reported = flushed;
            if let Some(first) = flushed.and_then(|number| self.log.note_ended(number)) {
                self.assign(Chore::NoteEnded(first));
            }
            inputs.extend(flushed.map(|number| Input::Flushed { number }));
        }
        Ok(())
    }

    fn assign(&self, chore: Chore) {
        // The thread ends early only on a failure, which `take_done` reports.
        let _ = self.chores.send(chore);
    }

    fn spawn(&mut self, name: &str, work: impl FnOnce(&Writer) + Send + 'static) -> io::Result<()> {
        let writer = self.writer.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || work(&writer))?);
        Ok(())
    }
}

impl Drop for Flusher {
    fn drop(&mut self) {
        self.writer.stop();
        self.assign(Chore::Stop);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn do_chores(writer: &Writer, chores: Receiver<Chore>) {
    for chore in chores {
        let result = match chore {
            Chore::Prepare(segment) => writer.files.prepare(segment),
            Chore::NoteEnded(flush) => writer.files.note_ended(flush),
            Chore::Retire(segment) => writer.files.retire(segment),
            Chore::Stop => return,
        };
        if let Err(error) = result {
            return writer.fail(error);
        }
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a log thread panicked")
}
