//! The thread that writes and syncs flushes when they are due.
//!
//! There is one for each node. Flushes that fall due during a sync share the next, since more syncs at once would only
//! lengthen the disk's queue. While it sleeps against the clock, a submission wakes nobody.

use std::{
    io,
    sync::{Condvar, Mutex, MutexGuard},
    time::Instant,
};

use super::{locked, queue::Queue, segments::SegmentFolder};
use crate::{
    DiskError, Wake,
    log::{LogWrite, write_and_sync},
    slow_syncs,
    system::sharpen_thread_timers,
};

pub struct Writer {
    pub files: SegmentFolder,
    state: Mutex<State>,
    called: Condvar,
    wake: Wake,
}

#[derive(Default)]
struct State {
    queue: Queue,
    failure: Option<DiskError>,
    /// Whether the thread sleeps until it is called.
    is_idle: bool,
    is_stopped: bool,
}

type Guard<'a> = MutexGuard<'a, State>;

impl Writer {
    pub fn new(files: SegmentFolder, wake: Wake) -> Writer {
        Writer { files, state: Mutex::default(), called: Condvar::new(), wake }
    }

    pub fn submit(&self, due: Instant, write: LogWrite) {
        let mut state = locked(&self.state);
        if !state.is_stopped {
            state.queue.push(due, write);
            self.release(state);
        }
    }

    pub fn allow_inline(&self) {
        locked(&self.state).queue.is_inline = true;
    }

    pub fn due_inline(&self) -> Option<Instant> {
        locked(&self.state).queue.due_inline()
    }

    /// Writes the inline flushes that are due, then gives the highest flush that has ended.
    pub fn poll(&self) -> Result<Option<u64>, DiskError> {
        let mut state = locked(&self.state);
        if !state.is_stopped && state.queue.due_inline().is_some_and(|due| due <= Instant::now()) {
            state = self.write_batch(state);
        }
        let result = state.failure.clone().map_or(Ok(state.queue.flushed), Err);
        self.release(state);
        result
    }

    /// The life of the thread.
    pub fn run(&self) {
        sharpen_thread_timers();
        let mut state = locked(&self.state);
        while !state.is_stopped {
            let wait = state.queue.due_for_thread().map(|due| due.saturating_duration_since(Instant::now()));
            state.is_idle = wait.is_none();
            state = match wait {
                None => self.called.wait(state).expect("a log thread panicked"),
                Some(wait) if !wait.is_zero() => {
                    self.called.wait_timeout(state, wait).expect("a log thread panicked").0
                }
                Some(_) => {
                    drop(self.write_batch(state));
                    (self.wake)();
                    locked(&self.state)
                }
            };
        }
    }

    pub fn stop(&self) {
        locked(&self.state).is_stopped = true;
        self.called.notify_one();
    }

    pub fn fail(&self, error: io::Error) {
        locked(&self.state).failure.get_or_insert(DiskError::log(error));
        self.stop();
        (self.wake)();
    }

    /// A batch that fails never ends, and holds back all later ones.
    fn write_batch<'a>(&'a self, mut state: Guard<'a>) -> Guard<'a> {
        let writes = state.queue.start_batch(Instant::now());
        drop(state);
        slow_syncs::before_sync();
        let is_written = write_and_sync(&self.files, &writes).map_err(|error| self.fail(error)).is_ok();
        drop(writes);
        let mut state = locked(&self.state);
        if is_written {
            state.queue.end_batch();
        }
        state
    }

    /// Unlocks, and calls the thread if it would sleep through a flush.
    fn release(&self, mut state: Guard) {
        if state.is_idle && state.queue.due_for_thread().is_some() {
            state.is_idle = false;
            drop(state);
            self.called.notify_one();
        }
    }
}
