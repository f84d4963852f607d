//! Work that waits its turn in memory. What finds no room is dropped, and its sender sends it again.

use std::collections::VecDeque;

use crate::context::Environment;

/// Messages in one [`Queue`], or steps parked at the barrier, beyond which more are dropped. Senders send again.
pub const MOST_WAITING: usize = 50_000;
pub const MOST_BYTES: usize = 64 << 20;
/// Each of a node's replicas may come to lead, and to fill a queue.
const PART_OF_MEMORY: usize = 8;
const LEAST_BYTES: usize = 4 << 20;

/// What a message counts for against a queue's bytes. Small ones are bounded by their number instead, so that neither kind
/// can crowd the other out.
pub fn counted_bytes(bytes: usize) -> usize {
    if bytes <= MOST_BYTES / MOST_WAITING { 0 } else { bytes }
}

/// Whether a queue that holds so many [`counted_bytes`] takes one more message.
pub fn has_bytes_for(bytes: usize, held: usize, env: &Environment) -> bool {
    let share = env.memory / PART_OF_MEMORY / env.replicas.max(1);
    counted_bytes(bytes) == 0 || held < share.clamp(LEAST_BYTES, MOST_BYTES)
}

pub struct Queue<T> {
    /// Each with its [`counted_bytes`].
    items: VecDeque<(usize, T)>,
    bytes: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Queue<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|(_, item)| item)
    }

    pub fn has_room_for(&self, bytes: usize, env: &Environment) -> bool {
        self.items.len() < MOST_WAITING && has_bytes_for(bytes, self.bytes, env)
    }

    pub fn push(&mut self, bytes: usize, item: T) {
        let bytes = counted_bytes(bytes);
        self.bytes += bytes;
        self.items.push_back((bytes, item));
    }

    pub fn append(&mut self, other: &mut Queue<T>) {
        self.bytes += std::mem::take(&mut other.bytes);
        self.items.append(&mut other.items);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_if(|_| true)
    }

    pub fn pop_newest(&mut self) -> Option<T> {
        let (bytes, item) = self.items.pop_back()?;
        self.bytes -= bytes;
        Some(item)
    }

    pub fn pop_if(&mut self, is_wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        let (bytes, item) = self.items.pop_front_if(|(_, item)| is_wanted(item))?;
        self.bytes -= bytes;
        Some(item)
    }
}
