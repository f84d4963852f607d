//! What a node's threads show the main one, which answers pings for them all.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{Micros, ThreadId};

/// By thread: when its next turn is due. However much work waits, turns keep coming unless the thread is stuck.
#[derive(Clone)]
pub struct Pulses(Arc<[AtomicU64]>);

impl Pulses {
    pub fn new(threads: usize) -> Pulses {
        Pulses((0..threads).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn expect_turn(&self, thread: ThreadId, due: Micros) {
        self.0[thread.index()].store(due, Relaxed);
    }

    /// How late the latest thread is, leaving out the main one, which is evidently running.
    pub fn longest_stall(&self, now: Micros) -> Micros {
        self.0[1..].iter().map(|due| now.saturating_sub(due.load(Relaxed))).max().unwrap_or(0)
    }
}
