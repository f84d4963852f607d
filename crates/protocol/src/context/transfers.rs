//! All the snapshots that a node sends share one chunk's worth of the network.
//!
//! Each has one chunk under way, so the more there are, the smaller their chunks. Nothing waits for a turn, the queue
//! that they add to a link is that of a single transfer, and they slow down by themselves when the link is busy.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Smaller chunks would be mostly overhead.
const MOST_SHARES: usize = 64;

/// How many a node is sending, on all its threads.
#[derive(Clone, Default)]
pub struct Transfers(Arc<AtomicUsize>);

/// A transfer counts for as long as it holds this.
pub struct Share(Arc<AtomicUsize>);

impl Transfers {
    pub fn join(&self) -> Share {
        self.0.fetch_add(1, Relaxed);
        Share(self.0.clone())
    }
}

impl Share {
    /// The size of the first chunk, when the transfers that begin together have not all been counted yet.
    pub fn least_of(bytes: usize) -> usize {
        bytes.div_ceil(MOST_SHARES)
    }

    pub fn of(&self, bytes: usize) -> usize {
        bytes.div_ceil(self.0.load(Relaxed).min(MOST_SHARES))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
