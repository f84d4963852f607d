//! When a replica last saw its shard at work, which is where a recovery's time is counted from.
//!
//! Hearing from a leader is not enough. One whose disks have stalled still sends heartbeats, and so does one that is
//! elected and never gets to serve.

use crate::{Incarnation, Micros, log::EntryId};

#[derive(Default)]
pub struct LastService {
    commit: u64,
    seen: Option<(Incarnation, Micros)>,
}

impl LastService {
    /// A leader and a follower are in touch, and `commit` is of that leader's own term.
    pub fn note_contact(&mut self, commit: EntryId, last_index: u64, now: Micros) {
        if std::mem::replace(&mut self.commit, commit.index) < commit.index || commit.index == last_index {
            self.seen = self.seen.max(Some((commit.term, now)));
        }
    }

    pub fn has_seen(&self, incarnation: Incarnation) -> bool {
        self.seen.is_some_and(|(seen, _)| seen == incarnation)
    }

    /// Which incarnation it was, and how long ago. `None` if this boot of the replica has seen none.
    pub fn ago(&self, now: Micros) -> Option<(Incarnation, Micros)> {
        self.seen.map(|(incarnation, at)| (incarnation, now - at))
    }
}
