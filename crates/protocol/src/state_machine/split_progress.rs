//! How far a split has got. Each side keeps its half in its replicated state, so the next leader of either goes on from there.
//!
//! The parent notes which of the moving keys change, in *rounds*. It begins each with a log item, and keeps a
//! round's keys until the child has saved their rows.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Head, StateMachine};
use crate::{Layout, Slots, log::EntryId};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SplitProgress {
    /// As a child that does not serve yet.
    pub bookmark: Option<Bookmark>,
    /// As a parent.
    pub changes: Option<ChangedKeys>,
    /// How many rounds it has ever begun.
    rounds: u64,
}

/// What a child has been given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The pass through the parent's rows goes on from this key. `None` once it has ended.
    pub cursor: Option<Bytes>,
    /// The child has every change from before this round began.
    pub round: u64,
    /// The parent's newest entry that any row reflects.
    pub read_at: EntryId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ChangedKeys {
    /// Every key that has changed since this round began is in one of the two sets.
    pub oldest_round: u64,
    pub round: u64,
    pub before_round: BTreeSet<Bytes>,
    pub in_round: BTreeSet<Bytes>,
}

impl Head {
    /// Whether this parent knows all that has changed since a child's bookmark. An override may have taken entries back.
    pub fn can_go_on_from(&self, Bookmark { round, read_at, .. }: &Bookmark) -> bool {
        let mut ends = self.cuts.iter().copied().chain([(self.last.term, self.last.index)]);
        ends.any(|(term, index)| term == read_at.term && index >= read_at.index)
            && self.resident.split.changes.as_ref().is_some_and(|changes| changes.oldest_round <= *round)
    }
}

impl StateMachine {
    /// Those that its next split gives away.
    pub fn moving_slots(&self, layout: &Layout) -> Slots {
        self.slots(layout).second_half()
    }

    /// The rows know nothing of the head, which a checkpoint may have replaced.
    #[inline]
    pub(super) fn watch_moving_rows(&mut self, layout: &Layout) {
        self.rows.watch(self.head.resident.split.changes.is_some().then(|| self.moving_slots(layout)));
    }

    #[inline]
    pub(super) fn gather_changed_keys(&mut self) {
        if let Some(changes) = &mut self.head.resident.split.changes {
            changes.in_round.extend(self.rows.take_watched_changes());
        }
    }

    /// `saved` is the round of the child's bookmark.
    pub(super) fn begin_round(&mut self, saved: u64) {
        self.gather_changed_keys();
        self.head.resident.split.rounds += 1;
        let round = self.head.resident.split.rounds;
        let (before_round, in_round) = Default::default();
        let first = ChangedKeys { oldest_round: round, round, before_round, in_round };
        let changes = self.head.resident.split.changes.get_or_insert(first);
        if saved >= changes.round {
            changes.oldest_round = changes.round;
            changes.before_round.clear();
        } else if crate::mutant("split-forgets-an-unsaved-round") {
            changes.before_round.clear();
        }
        changes.before_round.append(&mut changes.in_round);
        changes.round = round;
    }

    /// Gives those of the last round.
    pub(super) fn stop_noting_keys(&mut self) -> BTreeSet<Bytes> {
        self.gather_changed_keys();
        self.head.resident.split.changes.take().map_or_else(BTreeSet::new, |changes| changes.in_round)
    }
}
