//! The log entry that a leader is filling.
//!
//! A disk starts a flush only every so often, so proposing each action alone would save nothing sooner. Actions
//! gather here until a flush can start, and share one entry, one point and one round of messages.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{MILLISECOND, Micros, codec, ledger::Item};

/// Verdicts and floors ride with the next action, unless none comes for this long.
const LONGEST_RIDE: Micros = 400 * MILLISECOND;

/// About a thousand steps. After an outage, tens of thousands come at once. Run in one turn, they would keep the leader
/// from its heartbeats, and be lost with it when it was voted out.
const FULL_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct OpenEntry {
    items: Vec<u8>,
    opened: Option<Micros>,
    /// When it should be sealed, if someone waits for it.
    due: Option<Micros>,
    /// Sealed entries that are awaited and not committed, and since when.
    unsaved: VecDeque<(u64, Micros)>,
}

impl OpenEntry {
    pub fn append(&mut self, item: &Item, now: Micros) {
        self.opened.get_or_insert(now);
        codec::append(item, &mut self.items);
    }

    pub fn hurry(&mut self, due: Micros) {
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn tick(&mut self, now: Micros) {
        if self.opened.is_some_and(|opened| now - opened >= LONGEST_RIDE) {
            self.hurry(now);
        }
    }

    pub fn due(&self) -> Option<Micros> {
        self.due
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.due.is_none()
    }

    /// Whether more work should wait for the next entry. It never waits behind one that nobody is going to seal.
    pub fn is_full(&self) -> bool {
        self.due.is_some() && self.items.len() >= FULL_BYTES
    }

    pub fn seal(&mut self, index: u64) -> Bytes {
        self.opened = None;
        self.unsaved.extend(self.due.take().map(|since| (index, since)));
        let items = Bytes::copy_from_slice(&self.items);
        self.items.clear();
        items
    }

    pub fn committed(&mut self, index: u64) {
        while self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= index).is_some() {}
    }

    /// The age of the oldest unsaved point, not counting the time that it was held on purpose.
    pub fn unsaved_for(&self, now: Micros) -> Micros {
        self.unsaved.front().map(|&(_, since)| since).or(self.due).map_or(0, |since| now.saturating_sub(since))
    }
}
