//! The thread that applies the entries of one shard thread's followers.

use std::{
    io,
    sync::mpsc::{self, Sender},
    thread,
};

use tidewater_protocol::{Applier, Batch, MILLISECOND, Micros, Store, ThreadId};

use crate::runtime::coalescing::Coalescing;

/// Well within a tick, at which each follower wants its state machine back.
const WAKE_INTERVAL: Micros = 12 * MILLISECOND;

/// The thread ends when this is dropped. Its queue is bounded, since a follower has one batch under way.
pub struct Applying {
    queue: Sender<Vec<Batch>>,
    gathered: Vec<Batch>,
    wakes: Coalescing,
}

impl Applying {
    pub fn start(beside: ThreadId, store: Box<dyn Store + Send>) -> io::Result<Applying> {
        let (queue, arriving) = mpsc::channel::<Vec<Batch>>();
        thread::Builder::new().name(format!("apply-{}", beside.0)).spawn(move || {
            let mut applier = Applier::new(store);
            arriving.into_iter().flatten().for_each(|batch| applier.apply(batch));
        })?;
        Ok(Applying { queue, gathered: vec![], wakes: Coalescing::default() })
    }

    pub fn add(&mut self, batch: Batch) {
        if batch.is_full() {
            self.wakes.note_urgent_job()
        } else {
            self.wakes.note_job()
        }
        self.gathered.push(batch);
    }

    /// Says when to call it again at the latest.
    pub fn hand_over(&mut self, now: Micros) -> Micros {
        if self.wakes.should_wake(now, WAKE_INTERVAL) {
            // If the thread has panicked, the batch that it held tells the shard's.
            self.queue.send(std::mem::take(&mut self.gathered)).ok();
        }
        self.wakes.due()
    }
}
