//! When to seal the log entry that a leader is filling. Its bytes are in the log's tail.
//!
//! A disk starts a flush only every so often, so proposing each action alone would save nothing sooner. Actions
//! gather here until a flush can start, and share one entry, one point and one round of messages.

use std::collections::VecDeque;

use crate::{MILLISECOND, Micros};

/// Verdicts and low watermarks ride with the next action, unless none comes for this long.
const LONGEST_RIDE: Micros = 400 * MILLISECOND;

/// An action that nobody waits for is flushed at the first tick after this long, or once its entry has this many bytes.
const LONGEST_DEFERRAL: Micros = 20 * MILLISECOND;
const MOST_DEFERRED_BYTES: usize = 64 << 10;

/// Where chains are logged once, a run's end waits this long to share the next call's flush, on a shard that has made a call this lately.
const LONGEST_SHARING: Micros = 4 * MILLISECOND;
const RECENT_CALL: Micros = 3 * LONGEST_SHARING;

/// About a thousand steps. After an outage, tens of thousands come at once. Run in one turn, they would keep the leader
/// from its heartbeats, and be lost with it when it was voted out.
const FULL_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct OpenEntry {
    opened: Option<Micros>,
    /// Since when it has had an action that needs no flush yet.
    deferred: Option<Micros>,
    /// When it must be sealed at the latest, if that is sooner than a deferral would have it.
    due: Option<Micros>,
    /// Until when another call is expected soon.
    expects_call_until: Micros,
    /// Since when someone has been waiting for this entry.
    awaited: Option<Micros>,
    /// Sealed entries that are awaited and not committed, and since when.
    unsaved: VecDeque<(u64, Micros)>,
}

impl OpenEntry {
    pub fn note_item(&mut self, now: Micros) {
        self.opened.get_or_insert(now);
    }

    pub fn hurry(&mut self, now: Micros) {
        self.awaited.get_or_insert(now);
    }

    /// For an action that is added to an entry of so many `bytes`.
    pub fn defer(&mut self, bytes: usize, now: Micros) {
        self.deferred.get_or_insert(now);
        if bytes >= MOST_DEFERRED_BYTES {
            self.hurry(now);
        }
    }

    pub fn note_call(&mut self, now: Micros) {
        self.expects_call_until = now + RECENT_CALL;
    }

    /// Like [`hurry`](Self::hurry), unless a call is likely to need a flush in a moment.
    pub fn hurry_soon(&mut self, now: Micros) {
        match self.deferred.is_some() && now < self.expects_call_until {
            true => _ = self.due.get_or_insert(now + LONGEST_SHARING),
            false => self.hurry(now),
        }
    }

    pub fn deadline(&self) -> Micros {
        self.due.filter(|_| !self.is_urgent()).unwrap_or(Micros::MAX)
    }

    /// Whether it has actions, and no flush is due for them.
    pub fn is_deferred(&self) -> bool {
        self.deferred.is_some() && !self.is_urgent()
    }

    pub fn tick(&mut self, now: Micros) {
        let is_older = |since: Option<Micros>, age| since.is_some_and(|since| now - since >= age);
        if is_older(self.opened, LONGEST_RIDE) || is_older(self.deferred, LONGEST_DEFERRAL) {
            self.hurry(now);
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.opened.is_none() && !self.is_urgent()
    }

    /// Whether more work should wait for the next entry. It never waits behind one that nobody is going to seal.
    pub fn is_full(&self, bytes: usize) -> bool {
        self.is_urgent() && bytes >= FULL_BYTES
    }

    pub fn seal(&mut self, index: u64) {
        (self.opened, self.deferred, self.due) = (None, None, None);
        self.unsaved.extend(self.awaited.take().map(|since| (index, since)));
    }

    pub fn committed(&mut self, index: u64) {
        while self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= index).is_some() {}
    }

    /// The age of the oldest unsaved point.
    pub fn unsaved_for(&self, now: Micros) -> Micros {
        self.unsaved.front().map(|&(_, since)| since).or(self.awaited).map_or(0, |since| now - since)
    }
}
