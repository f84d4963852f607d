//! The thread that frees what is slow to free, and watches what is set aside.

use std::{
    sync::{Arc, mpsc::Receiver},
    time::{Duration, Instant},
};

use super::{Shared, run::Run};

/// How soon it is noticed that a reader has let go of a run, or that an operator has removed what was set aside.
const LOOK_EVERY: Duration = Duration::from_secs(2);

pub enum Chore {
    Dispose(Box<dyn Send>),
    /// Closing a removed file takes milliseconds, so this thread must let go of a replaced run last.
    Close(Vec<Arc<Run>>),
    /// Something has been set aside, or the store is stopping.
    Look,
}

pub fn run(shared: &Shared, chores: &Receiver<Chore>) {
    shared.enter_thread();
    let (set_aside, mut replaced, mut next_measure) = (&shared.folder.set_aside, Vec::new(), Instant::now());
    while !shared.is_stopping() {
        replaced.retain(|run| Arc::strong_count(run) > 1);
        let has_set_aside = set_aside.summary().is_some();
        if has_set_aside && Instant::now() >= next_measure {
            set_aside.remind();
            set_aside.measure();
            next_measure = Instant::now() + LOOK_EVERY;
        }
        match chores.recv_timeout(if has_set_aside || !replaced.is_empty() { LOOK_EVERY } else { Duration::MAX }) {
            Ok(Chore::Dispose(garbage)) => drop(garbage),
            Ok(Chore::Close(runs)) => replaced.extend(runs),
            Ok(Chore::Look) | Err(_) => {}
        }
    }
}
