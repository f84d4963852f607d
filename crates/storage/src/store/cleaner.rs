//! The thread that frees what is slow to free, and watches the free space and what is set aside.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc::Receiver},
    time::{Duration, Instant},
};

use tidewater_protocol::ShardId;

use super::{Shared, jobs::Job, run::Run};

/// How soon it is noticed that a reader has let go of a run, or that an operator has made room.
const LOOK_EVERY: Duration = Duration::from_secs(2);

pub enum Chore {
    Dispose(Box<dyn Send>),
    /// Closing a removed file takes milliseconds, so this thread must let go of a replaced run last.
    Close(Vec<Arc<Run>>),
    /// Something has been set aside, or the store is stopping.
    Look,
    /// A merge of this shard is waiting.
    RetryMerge(ShardId),
}

pub fn run(shared: &Arc<Shared>, chores: &Receiver<Chore>) {
    shared.enter_thread();
    let (set_aside, mut replaced, mut next_measure) = (&shared.folder.set_aside, Vec::new(), Instant::now());
    let mut awaiting_room = BTreeSet::new();
    while !shared.is_stopping() {
        replaced.retain(|run| Arc::strong_count(run) > 1);
        if Instant::now() >= next_measure {
            if set_aside.summary().is_some() {
                set_aside.remind();
                set_aside.measure();
            }
            shared.measure_space();
            std::mem::take(&mut awaiting_room).into_iter().for_each(|shard| shared.send(shard, Job::MergeEnded));
            next_measure = Instant::now() + LOOK_EVERY;
        }
        match chores.recv_timeout(next_measure.saturating_duration_since(Instant::now())) {
            Ok(Chore::Dispose(garbage)) => drop(garbage),
            Ok(Chore::Close(runs)) => replaced.extend(runs),
            Ok(Chore::RetryMerge(shard)) => _ = awaiting_room.insert(shard),
            Ok(Chore::Look) | Err(_) => {}
        }
    }
}
