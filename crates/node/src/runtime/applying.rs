//! The thread that applies the entries of one shard thread's followers.

use std::{
    io,
    sync::mpsc::{self, Sender},
    thread,
};

use tidewater_protocol::{Applier, Batch, Store, ThreadId};

/// The thread ends when this is dropped. Its queue is bounded, since a follower has one batch under way.
pub struct Applying {
    queue: Sender<Vec<Batch>>,
    gathered: Vec<Batch>,
}

impl Applying {
    pub fn start(beside: ThreadId, store: Box<dyn Store + Send>) -> io::Result<Applying> {
        let (queue, arriving) = mpsc::channel::<Vec<Batch>>();
        thread::Builder::new().name(format!("apply-{}", beside.0)).spawn(move || {
            let mut applier = Applier::new(store);
            arriving.into_iter().flatten().for_each(|batch| applier.apply(batch));
        })?;
        Ok(Applying { queue, gathered: vec![] })
    }

    pub fn add(&mut self, batch: Batch) {
        self.gathered.push(batch);
    }

    pub fn hand_over(&mut self) {
        if !self.gathered.is_empty() {
            // If the thread has panicked, the batch that it held tells the shard's.
            self.queue.send(std::mem::take(&mut self.gathered)).ok();
        }
    }
}
