//! A pool of threads, each of which writes and syncs one flush at a time. It grows to the number of flushes in flight.
//!
//! This works on any system, and may block: on a segment that is not ready, or on a file system without direct writes.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{Arc, Condvar, Mutex},
    thread::{self, JoinHandle},
};

use super::{
    PANICKED, Reporter, locked,
    recycler::Recycler,
    tail::{Encoding, Tail},
};
use crate::{log::LogWrite, slow_syncs::SyncDelay, system::sharpen_thread_timers};

/// The greatest flush depth that a cluster may have.
const MOST_THREADS: usize = 1_024;

pub enum Job {
    /// It is still to be encoded, and given its place.
    Raw {
        number: u64,
        bytes: Vec<u8>,
        encoding: Encoding,
    },
    Placed(LogWrite),
}

pub struct Writers {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    state: Mutex<State>,
    submitted: Condvar,
    tail: Arc<Tail>,
    recycler: Arc<Recycler>,
    delay: Arc<SyncDelay>,
    reporter: Reporter,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Job>,
    /// The threads that have a flush.
    busy: usize,
    is_stopped: bool,
}

impl Writers {
    pub fn new(tail: Arc<Tail>, recycler: Arc<Recycler>, delay: Arc<SyncDelay>, reporter: Reporter) -> Writers {
        let shared = Shared { state: Mutex::default(), submitted: Condvar::new(), tail, recycler, delay, reporter };
        Writers { shared: Arc::new(shared), threads: Vec::new() }
    }

    pub fn submit(&mut self, job: Job) {
        let mut state = locked(&self.shared.state);
        state.queue.push_back(job);
        let wanted = (state.busy + state.queue.len()).min(MOST_THREADS);
        drop(state);
        self.shared.submitted.notify_one();
        if self.threads.len() < wanted {
            let shared = self.shared.clone();
            match thread::Builder::new().name("log-writer".into()).spawn(move || shared.run()) {
                Ok(thread) => self.threads.push(thread),
                Err(error) if self.threads.is_empty() => self.shared.reporter.report(Err(error)),
                // Fewer threads only overlap less.
                Err(_) => {}
            }
        }
    }

    /// No write begins after this.
    pub fn stop(&self) {
        locked(&self.shared.state).is_stopped = true;
        self.shared.submitted.notify_all();
    }

    pub fn join(&mut self) {
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Shared {
    fn run(&self) {
        sharpen_thread_timers();
        let mut open = None;
        while let Some(job) = self.next() {
            let write = match job {
                Job::Raw { number, bytes, encoding } => self.tail.append_in_turn(number, &bytes, encoding),
                Job::Placed(write) => write,
            };
            let outcome = self.write(&write, &mut open);
            locked(&self.state).busy -= 1;
            self.reporter.report(outcome.map(|()| write.number));
        }
    }

    fn next(&self) -> Option<Job> {
        let is_idle = |state: &mut State| state.queue.is_empty() && !state.is_stopped;
        let mut state = self.submitted.wait_while(locked(&self.state), is_idle).expect(PANICKED);
        state.busy += 1;
        state.queue.pop_front().filter(|_| !state.is_stopped)
    }

    /// Each thread opens the segment for itself. Linux reports a failed writeback once for each open file, so on a
    /// shared one a sync could succeed because another thread's had been given its error.
    fn write(&self, write: &LogWrite, open: &mut Option<(u64, File)>) -> io::Result<()> {
        let file = match open {
            Some((segment, file)) if *segment == write.segment => file,
            _ => &mut open.insert((write.segment, self.recycler.open_when_ready(write.segment)?)).1,
        };
        self.delay.wait();
        if locked(&self.state).is_stopped {
            return Err(io::Error::other("the log is closed"));
        }
        file.write_all_at(write.blocks(), write.offset)?;
        file.sync_data()
    }
}
