//! The queues of the store's threads.
//!
//! A checkpoint waits for four syncs or more, one after another. With one thread, a node's checkpoints would fall behind
//! on a disk whose syncs take milliseconds. With several, the syncs of different shards overlap.

use std::{
    array, io,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
};

use tidewater_protocol::{ShardId, StoreChange};

use super::run::Run;

pub const THREADS: usize = 4;

pub enum Job {
    Change(ShardId, StoreChange),
    MergeEnded(ShardId),
    Rotten {
        shard: ShardId,
        run: Arc<Run>,
        reason: String,
    },
    /// All of the shard's runs have been read, and any rot has been told.
    Inspected(ShardId),
    Dispose(Box<dyn Send>),
    Fail(io::Error),
    Stop,
}

/// A shard's jobs all go to one thread, which keeps them in order.
pub fn thread_of(shard: ShardId) -> usize {
    usize::from(shard.0) % THREADS
}

#[derive(Clone)]
pub struct Jobs([Sender<Job>; THREADS]);

impl Jobs {
    pub fn new() -> (Jobs, Vec<Receiver<Job>>) {
        let mut queues = Vec::new();
        let senders = array::from_fn(|_| {
            let (sender, queue) = mpsc::channel();
            queues.push(queue);
            sender
        });
        (Jobs(senders), queues)
    }

    /// A thread ends early only on a failure, which it reports itself, so a job that finds it gone is dropped.
    pub fn send(&self, job: Job) {
        let thread = match job {
            Job::Change(shard, _) | Job::MergeEnded(shard) | Job::Rotten { shard, .. } | Job::Inspected(shard) => {
                thread_of(shard)
            }
            Job::Dispose(_) | Job::Fail(_) => 0,
            Job::Stop => return self.0.iter().for_each(|sender| _ = sender.send(Job::Stop)),
        };
        let _ = self.0[thread].send(job);
    }
}
