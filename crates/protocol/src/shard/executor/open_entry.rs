//! The log entry that a leader is filling.
//!
//! A disk starts a flush only every so often, so proposing each action alone would save nothing sooner. Actions
//! gather here until a flush can start, and share one entry, one point and one round of messages.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{MILLISECOND, Micros, codec, state_machine::Item};

/// Verdicts and low watermarks ride with the next action, unless none comes for this long.
const LONGEST_RIDE: Micros = 400 * MILLISECOND;

/// About a thousand steps. After an outage, tens of thousands come at once. Run in one turn, they would keep the leader
/// from its heartbeats, and be lost with it when it was voted out.
const FULL_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct OpenEntry {
    items: Vec<u8>,
    opened: Option<Micros>,
    /// Since when someone has been waiting for this entry.
    awaited: Option<Micros>,
    /// Sealed entries that are awaited and not committed, and since when.
    unsaved: VecDeque<(u64, Micros)>,
}

impl OpenEntry {
    pub fn append(&mut self, item: &Item, now: Micros) {
        self.opened.get_or_insert(now);
        codec::append(item, &mut self.items);
    }

    pub fn hurry(&mut self, now: Micros) {
        self.awaited.get_or_insert(now);
    }

    pub fn tick(&mut self, now: Micros) {
        if self.opened.is_some_and(|opened| now - opened >= LONGEST_RIDE) {
            self.hurry(now);
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && !self.is_urgent()
    }

    /// Whether more work should wait for the next entry. It never waits behind one that nobody is going to seal.
    pub fn is_full(&self) -> bool {
        self.is_urgent() && self.items.len() >= FULL_BYTES
    }

    pub fn seal(&mut self, index: u64) -> Bytes {
        self.opened = None;
        self.unsaved.extend(self.awaited.take().map(|since| (index, since)));
        let items = Bytes::copy_from_slice(&self.items);
        self.items.clear();
        items
    }

    pub fn committed(&mut self, index: u64) {
        while self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= index).is_some() {}
    }

    /// The age of the oldest unsaved point.
    pub fn unsaved_for(&self, now: Micros) -> Micros {
        self.unsaved.front().map(|&(_, since)| since).or(self.awaited).map_or(0, |since| now - since)
    }
}
