//! Reading several runs as one.

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use super::table::Entry;
use crate::error::Fault;

/// The newest entry for each key, in key order. It ends at its first error.
pub struct Overlay<Source> {
    /// Oldest first.
    sources: Vec<Source>,
    /// The next entry of each source that has one.
    fronts: BinaryHeap<Front>,
}

struct Front {
    entry: Entry,
    source: usize,
}

impl<Source: Iterator<Item = lsm_tree::Result<Entry>>> Overlay<Source> {
    pub fn new(oldest_first: impl Iterator<Item = Source>) -> Result<Self, Fault> {
        let mut sources: Vec<Source> = oldest_first.collect();
        let mut fronts = BinaryHeap::with_capacity(sources.len());
        for (source, entries) in sources.iter_mut().enumerate() {
            fronts.extend(entries.next().transpose().map_err(Fault::of_read)?.map(|entry| Front { entry, source }));
        }
        Ok(Overlay { sources, fronts })
    }

    fn take_newest(&mut self) -> lsm_tree::Result<Option<Entry>> {
        let Some(newest) = self.take_front()? else { return Ok(None) };
        while self.fronts.peek().is_some_and(|front| front.key() == &*newest.key.user_key) {
            self.take_front()?;
        }
        Ok(Some(newest))
    }

    fn take_front(&mut self) -> lsm_tree::Result<Option<Entry>> {
        let Some(mut front) = self.fronts.peek_mut() else { return Ok(None) };
        Ok(Some(match self.sources[front.source].next().transpose()? {
            Some(next) => std::mem::replace(&mut front.entry, next),
            None => PeekMut::pop(front).entry,
        }))
    }
}

impl<Source: Iterator<Item = lsm_tree::Result<Entry>>> Iterator for Overlay<Source> {
    type Item = Result<Entry, Fault>;

    fn next(&mut self) -> Option<Self::Item> {
        // Going on without a source would bring back the older rows that it hides.
        self.take_newest().inspect_err(|_| self.fronts.clear()).map_err(Fault::of_read).transpose()
    }
}

impl Front {
    fn key(&self) -> &[u8] {
        &self.entry.key.user_key
    }
}

/// The greatest is the lowest key, from the newest source.
impl Ord for Front {
    fn cmp(&self, other: &Front) -> Ordering {
        other.key().cmp(self.key()).then(self.source.cmp(&other.source))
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
