//! The thread that writes and syncs flushes when they are due.
//!
//! There is one for each node. Flushes that fall due during a sync share the next, since more syncs at once would only
//! lengthen the disk's queue. While it sleeps against the clock, a submission wakes nobody. No other thread ever
//! writes a flush, so a sync that never returns stops nothing else.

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

impl Writer {
    pub fn new(files: SegmentFolder, wake: Wake) -> Writer {
        Writer { files, state: Mutex::default(), called: Condvar::new(), wake }
    }

    pub fn submit(&self, due: Instant, write: LogWrite) {
        let mut state = locked(&self.state);
        if state.is_stopped {
            return;
        }
        state.queue.push(due, write);
        if std::mem::take(&mut state.is_idle) {
            drop(state);
            self.called.notify_one();
        }
    }

    /// The highest flush that has ended.
    pub fn flushed(&self) -> Result<Option<u64>, DiskError> {
        let state = locked(&self.state);
        state.failure.clone().map_or(Ok(state.queue.flushed), Err)
    }

    /// The life of the thread.
    pub fn run(&self) {
        sharpen_thread_timers();
        let mut state = locked(&self.state);
        while !state.is_stopped {
            let wait = state.queue.next_due().map(|due| due.saturating_duration_since(Instant::now()));
            state.is_idle = wait.is_none();
            state = match wait {
                None => self.called.wait(state).expect("a log thread panicked"),
                Some(wait) if !wait.is_zero() => {
                    self.called.wait_timeout(state, wait).expect("a log thread panicked").0
                }
                Some(_) => {
                    self.write_batch(state);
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
    fn write_batch(&self, mut state: MutexGuard<State>) {
        let writes = state.queue.start_batch(Instant::now());
        drop(state);
        slow_syncs::before_sync();
        match write_and_sync(&self.files, &writes) {
            Ok(()) => locked(&self.state).queue.end_batch(),
            Err(error) => self.fail(error),
        }
    }
}
