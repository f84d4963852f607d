//! Writing the WAL: flushes are concurrent direct writes of whole blocks, into segments that were prepared earlier.
//!
//! ```text
//! tail.rs       gives each flush its place
//! ring.rs       writes a small flush through io_uring, with no thread of ours
//! writers.rs    compresses and writes a large flush on a thread, and any other if there is no ring
//! recycler.rs   keeps segments ready ahead of the log's end
//! segments.rs   the files
//! witness.rs    notes the last flush outside the data folder
//! ```
//!
//! Writes finish in any order. A flush has ended once it and all before it are on disk.

mod ended;
pub mod mark;
mod recycler;
#[cfg_attr(not(target_os = "linux"), path = "no_ring.rs")]
mod ring;
mod segments;
mod tail;
mod trimmed;
mod witness;
mod writers;

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::fd::RawFd,
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Receiver, Sender},
    },
    thread::JoinHandle,
};

use recycler::Recycler;
use ring::Ring;
use segments::{SEGMENT_BYTES, SegmentFolder, UNREADABLE};
use tail::{Encoding, Tail};
use tidewater_protocol::{Input, Recovered};
use witness::{Life, Witness};
use writers::{Job, Writers};

use crate::{
    DiskError, Wake,
    folder::DataFolder,
    log::{Body, Geometry, LARGEST_BLOCK_BYTES, Log},
    slow_syncs::SyncDelay,
};

/// Memory has no blocks that a crash could tear, and padding would only take more of it.
const BLOCK_BYTES_IN_MEMORY: usize = 64;
/// Up to these sizes, the host's own thread compresses a flush, or only copies it, sooner than it could wake another to do it.
const MOST_BYTES_COMPRESSED_BY_THE_HOST: usize = 16 << 10;
const MOST_BYTES_COPIED_BY_THE_HOST: usize = 256 << 10;

const PANICKED: &str = "a log thread panicked";

pub struct Flusher {
    pub compresses: bool,
    tail: Arc<Tail>,
    delay: Arc<SyncDelay>,
    ring: Option<Ring>,
    writers: Writers,
    recycler: Arc<Recycler>,
    recycler_thread: Option<JoinHandle<()>>,
    reports: Receiver<io::Result<u64>>,
    witness: Option<Witness>,
    /// How many of the written bytes the host has been told of.
    counted_bytes: u64,
    first_unended: u64,
    /// Flushes that are on disk, and wait for an earlier one.
    landed: Vec<u64>,
    /// The last `Flushed` that the host was given.
    reported: Option<u64>,
}

/// How a thread tells the host that a flush is on disk, or that the disk has failed.
#[derive(Clone)]
struct Reporter {
    reports: Sender<io::Result<u64>>,
    wake: Wake,
}

impl Reporter {
    fn report(&self, outcome: io::Result<u64>) {
        let _ = self.reports.send(outcome);
        (self.wake)();
    }
}

impl Flusher {
    pub fn open(folder: Arc<DataFolder>, witness: Option<&Path>, wake: Wake) -> io::Result<(Flusher, Recovered)> {
        let (delay, life) = (folder.delay.clone(), random_id());
        let (files, log, recovered) = match recover(&folder, witness, life) {
            Err(error) if error.kind() == UNREADABLE => {
                folder.replace_log(&format!("the log is damaged: {error}"))?;
                recover(&folder, witness, life)
            }
            other => other,
        }?;
        let witness = files.open_witness(Life { id: life, first_segment: log.segment() })?;
        let (sender, reports) = mpsc::channel();
        let reporter = Reporter { reports: sender, wake };
        let recycler = Arc::new(Recycler::new(files, log.segment())?);
        let tail = Arc::new(Tail::new(log, recycler.clone()));
        let flusher = Flusher {
            compresses: true,
            ring: None,
            writers: Writers::new(tail.clone(), recycler.clone(), delay.clone(), reporter.clone()),
            recycler_thread: Some(recycler.clone().spawn(delay.clone(), reporter)?),
            tail,
            recycler,
            delay,
            reports,
            witness,
            counted_bytes: 0,
            first_unended: recovered.next_flush,
            landed: Vec::new(),
            reported: None,
        };
        Ok((flusher, recovered))
    }

    pub fn use_io_uring(&mut self) -> io::Result<RawFd> {
        assert!(self.ring.is_none(), "a disk has one ring");
        Ok(self.ring.insert(Ring::new(self.recycler.file_system())?).descriptor())
    }

    pub fn flush(&mut self, number: u64, bytes: Vec<u8>) {
        let (encoding, most_bytes): (Encoding, _) = match self.compresses {
            true => (Body::of, MOST_BYTES_COMPRESSED_BY_THE_HOST),
            false => (Body::plain, MOST_BYTES_COPIED_BY_THE_HOST),
        };
        let ring = self.ring.as_mut().filter(|_| bytes.len() <= most_bytes);
        let job = match ring.and_then(|ring| Some((ring, self.tail.try_append(number, &bytes, encoding)?))) {
            Some((ring, (write, Some(file)))) => ring.submit(file, write, self.delay.length()).err().map(Job::Placed),
            Some((_, (write, None))) => Some(Job::Placed(write)),
            None => Some(Job::Raw { number, bytes, encoding }),
        };
        job.into_iter().for_each(|job| self.writers.submit(job));
    }

    pub fn take_written_bytes(&mut self) -> u64 {
        let written = self.tail.written_bytes();
        written - std::mem::replace(&mut self.counted_bytes, written)
    }

    pub fn trim(&mut self, before: u64) {
        if let Some(flushed) = self.reported {
            self.tail.trim(before.min(flushed));
        }
    }

    pub fn has_completions(&mut self) -> bool {
        self.ring.as_mut().is_some_and(Ring::has_completions)
    }

    pub fn take_done(&mut self, inputs: &mut Vec<Input>) -> Result<(), DiskError> {
        self.collect_landed().map_err(DiskError::log)?;
        self.landed.sort_unstable();
        let in_order = self.landed.iter().zip(self.first_unended..).take_while(|(landed, next)| *landed == next);
        if let Some(number) = self.landed.drain(..in_order.count()).next_back() {
            (self.first_unended, self.reported) = (number + 1, Some(number));
            self.tail.note_ended(number);
            self.witness.iter().for_each(|witness| witness.note_ended(number));
            inputs.push(Input::Flushed { number });
        }
        Ok(())
    }

    fn collect_landed(&mut self) -> io::Result<()> {
        if let Some(ring) = &mut self.ring {
            ring.reap(&mut self.landed, |refused| self.writers.submit(Job::Placed(refused)))?;
        }
        self.reports.try_iter().try_for_each(|report| report.map(|number| self.landed.push(number)))
    }
}

impl Drop for Flusher {
    fn drop(&mut self) {
        // Writers stop first, so that none takes the end of its delay for leave to write.
        self.writers.stop();
        self.ring = None;
        self.recycler.stop();
        self.delay.end();
        let _ = self.recycler_thread.take().map(JoinHandle::join);
        self.writers.join();
        self.witness.take().into_iter().for_each(Witness::close);
    }
}

fn recover(folder: &Arc<DataFolder>, witness: Option<&Path>, life: u64) -> io::Result<(SegmentFolder, Log, Recovered)> {
    let files = SegmentFolder::open(folder.clone(), witness)?;
    let block_bytes = if files.is_in_memory() { BLOCK_BYTES_IN_MEMORY } else { LARGEST_BLOCK_BYTES };
    let (log, recovered) = Log::recover(&files, life, Geometry { segment_bytes: SEGMENT_BYTES, block_bytes })?;
    Ok((files, log, recovered))
}

fn random_id() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(PANICKED)
}
