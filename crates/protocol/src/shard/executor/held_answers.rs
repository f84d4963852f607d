//! The large answers to queries that wait at a node's barriers. A few bytes can ask for a mebibyte, which then waits for a flush.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;

use super::SMALL_RESULT_BYTES;

const PART_OF_MEMORY: usize = 16;

/// Of all a node's threads.
#[derive(Clone, Default)]
pub struct HeldAnswers(Arc<AtomicUsize>);

struct Held(Bytes, HeldAnswers);

impl HeldAnswers {
    /// The same answer, which counts for as long as it lives. `None` if the node has no room for it.
    pub fn hold(&self, answer: Bytes, memory: usize) -> Option<Bytes> {
        if answer.len() <= SMALL_RESULT_BYTES {
            return Some(answer);
        }
        self.0
            .fetch_update(Relaxed, Relaxed, |held| (held < memory / PART_OF_MEMORY).then_some(held + answer.len()))
            .ok()?;
        Some(Bytes::from_owner(Held(answer, self.clone())))
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.1.0.fetch_sub(self.0.len(), Relaxed);
    }
}
