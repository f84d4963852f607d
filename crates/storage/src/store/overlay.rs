//! Reading several runs as one.

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use super::block::{BlockCursor, Entry};
use crate::error::Fault;

/// A run's blocks, in order.
pub type Blocks = Box<dyn Iterator<Item = Result<Vec<u8>, Fault>>>;

/// The newest entry for each key, in key order. It ends at its first error.
pub struct Overlay {
    /// The runs that have entries left.
    fronts: BinaryHeap<Box<Front>>,
    /// Of the entry that was given last. Keys are never empty.
    last_key: Vec<u8>,
}

struct Front {
    cursor: BlockCursor,
    blocks: Blocks,
    /// Higher for a newer run.
    rank: usize,
}

impl Overlay {
    /// Begins at the key `first`.
    pub fn new(oldest_first: impl Iterator<Item = Blocks>, first: &[u8]) -> Result<Overlay, Fault> {
        let mut fronts = BinaryHeap::new();
        for (rank, blocks) in oldest_first.enumerate() {
            let mut front = Box::new(Front { cursor: BlockCursor::default(), blocks, rank });
            while front.advance()? {
                if front.cursor.key() >= first {
                    fronts.push(front);
                    break;
                }
            }
        }
        Ok(Overlay { fronts, last_key: Vec::new() })
    }

    pub fn next(&mut self) -> Result<Option<Entry<'_>>, Fault> {
        // Going on without a run would bring back the older rows that it hides.
        self.pass_last_key().inspect_err(|_| self.fronts.clear())?;
        let newest = self.fronts.peek().map(|front| front.cursor.entry());
        Ok(newest.inspect(|entry| entry.key.clone_into(&mut self.last_key)))
    }

    fn pass_last_key(&mut self) -> Result<(), Fault> {
        while let Some(mut front) = self.fronts.peek_mut().filter(|front| front.cursor.key() == self.last_key) {
            if !front.advance()? {
                PeekMut::pop(front);
            }
        }
        Ok(())
    }
}

impl Front {
    fn advance(&mut self) -> Result<bool, Fault> {
        while !self.cursor.advance()? {
            let Some(block) = self.blocks.next() else { return Ok(false) };
            self.cursor = BlockCursor::new(block?);
        }
        Ok(true)
    }
}

/// The greatest is the lowest key, from the newest run.
impl Ord for Front {
    fn cmp(&self, other: &Front) -> Ordering {
        other.cursor.key().cmp(self.cursor.key()).then(self.rank.cmp(&other.rank))
    }
}

impl PartialOrd for Front {
    fn partial_cmp(&self, other: &Front) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Front {
    fn eq(&self, other: &Front) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Front {}
