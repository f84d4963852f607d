//! Reading a replica's Raft log back from its node's write-ahead log, and knowing which flushes hold it.

use std::collections::VecDeque;

use crate::{
    Incarnation, ShardId,
    log::{DiskRecord, EntryId, Log},
};

/// Which flushes hold a replica's entries.
#[derive(Default)]
pub struct WalIndex {
    /// Flush numbers, each with the highest index in it that has not been replaced.
    flushes: VecDeque<(u64, u64)>,
    /// The index of the newest of those, kept here so that an append need not fetch it from memory.
    newest_index: u64,
    /// A flush that has all the unsaved entries once more, and makes the earlier ones needless when it has ended.
    copy: Option<u64>,
    /// The last flush that replaces entries. Until it has ended, a restart finds those, and needs all that come before them.
    replacement: Option<u64>,
    /// The oldest flush that it needs, and how many bytes the node had logged when that was first so.
    pinned: Option<(u64, usize)>,
}

impl WalIndex {
    pub fn note(&mut self, flush: u64, record: &DiskRecord<impl Sized>) {
        if self.newest_index > record.previous.index {
            let replaced = self.flushes.iter_mut().rev().take_while(|(_, last)| *last > record.previous.index);
            replaced.for_each(|(_, last)| *last = record.previous.index);
            self.replacement = Some(flush);
        }
        self.push(flush, record);
    }

    pub fn note_copy(&mut self, flush: u64, record: &DiskRecord) {
        self.copy = Some(flush);
        self.push(flush, record);
    }

    fn push(&mut self, flush: u64, record: &DiskRecord<impl Sized>) {
        self.newest_index = record.previous.index + record.entries.len() as u64;
        self.flushes.push_back((flush, self.newest_index));
    }

    pub fn note_pinned(&mut self, flush: u64, logged: usize) {
        self.pinned = self.pinned.filter(|(pinned, _)| *pinned == flush).or(Some((flush, logged)));
    }

    pub fn pinned_since(&self) -> Option<usize> {
        self.pinned.map(|(_, logged)| logged)
    }

    pub fn is_copying(&self) -> bool {
        self.copy.is_some()
    }

    /// The oldest flush with an entry after `saved`, or else the newest that has ended, which has the term.
    pub fn oldest_needed(&mut self, saved: u64, ended_below: u64) -> Option<(u64, u64)> {
        if let Some(copy) = self.copy.take_if(|copy| *copy < ended_below) {
            self.flushes.retain(|(flush, _)| *flush >= copy);
        }
        let is_needless = |flushes: &VecDeque<(u64, u64)>| {
            flushes.get(1).is_some_and(|(next, _)| *next < ended_below) && flushes[0].1 <= saved
        };
        while self.replacement.is_none_or(|flush| flush < ended_below) && is_needless(&self.flushes) {
            self.flushes.pop_front();
        }
        self.flushes.front().copied()
    }
}

#[derive(Default)]
pub struct RecoveredLog {
    pub(super) term: Incarnation,
    pub(super) commit: u64,
    pub(super) log: Log,
    pub(super) wal_index: WalIndex,
    pub(super) is_damaged: bool,
    pub put_back: Option<DiskRecord>,
    /// The first entry that is in none of the node's flushes.
    pub(super) unwritten: Option<u64>,
    pub(super) stranded: Option<Box<DiskRecord>>,
}

impl RecoveredLog {
    pub fn replay(&mut self, flush: u64, record: DiskRecord) {
        self.wal_index.note(flush, &record);
        self.add(record);
    }

    fn add(&mut self, record: DiskRecord) {
        (self.term, self.commit, self.is_damaged) = (self.term.max(record.term), record.commit, record.is_damaged);
        if !self.log.holds(record.previous) || record.previous.index == 0 {
            self.log = Log::after(record.previous);
        }
        record.entries.into_iter().for_each(|entry| self.log.append(entry));
    }

    pub fn has_entries(&self) -> bool {
        self.log.last().index > self.log.base().index
    }

    pub fn has_records(&self) -> bool {
        !self.wal_index.flushes.is_empty()
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// A record that was written after the damage says for itself whether the replica has got over it.
    pub fn note_damage_at(&mut self, flush: Option<u64>) {
        self.is_damaged |= self.wal_index.flushes.back().map(|&(last, _)| last) < flush;
    }

    /// Takes the log that came with rows that were put back, unless the node's own has been carried on from it.
    pub(super) fn take_back(&mut self, checkpoint: EntryId) {
        let Some(record) = self.put_back.take() else { return };
        let mut other = RecoveredLog { term: self.term, ..RecoveredLog::default() };
        other.add(record);
        if other.log.holds(checkpoint) && (!self.log.holds(checkpoint) || self.log.last() < other.log.last()) {
            let (wal_index, unwritten) = (std::mem::take(&mut self.wal_index), Some(checkpoint.index + 1));
            *self = RecoveredLog { wal_index, unwritten, ..other };
        }
    }

    /// A log is trimmed only as far as the store has come. So one that begins later shows that rows have been lost.
    pub(super) fn strand_if_beyond(&mut self, checkpoint: EntryId, shard: ShardId) -> bool {
        let RecoveredLog { term, commit, is_damaged, .. } = *self;
        let previous = self.log.base();
        if previous.index > checkpoint.index {
            let entries = self.log.entries_after(previous.index).cloned().collect();
            self.stranded = Some(Box::new(DiskRecord { shard, term, commit, is_damaged, previous, entries }));
        }
        self.stranded.is_some()
    }

    /// The store and the log are written apart, so either may be ahead. A log that does not meet the store is dropped.
    pub(super) fn align_with(&mut self, checkpoint: EntryId) {
        if !self.log.holds(checkpoint) {
            self.log = Log::after(checkpoint);
        }
        self.term = self.term.max(self.log.last().term);
        self.commit = self.commit.clamp(checkpoint.index, self.log.last().index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{Entry, Payload};

    fn record_of_one_entry(previous: EntryId, term: Incarnation) -> DiskRecord {
        let entry =
            Entry { id: EntryId { term, index: previous.index + 1 }, payload: Payload::Items(Default::default()) };
        DiskRecord {
            shard: ShardId(1),
            term,
            commit: 0,
            is_damaged: false,
            previous,
            entries: [entry].into_iter().collect(),
        }
    }

    #[test]
    fn entries_that_an_unfinished_flush_replaces_are_not_trimmed_away_from_their_checkpoint() {
        let (checkpoint, mut index) = (EntryId { term: 1, index: 10 }, WalIndex::default());
        let old = |flush: u64| record_of_one_entry(EntryId { index: checkpoint.index + flush, ..checkpoint }, 1);
        (0..3).for_each(|flush| index.note(flush, &old(flush)));
        index.note(3, &record_of_one_entry(checkpoint, 2));

        let (first_kept, _) = index.oldest_needed(checkpoint.index, 3).unwrap();
        let mut after_a_crash = RecoveredLog::default();
        (first_kept..3).for_each(|flush| after_a_crash.replay(flush, old(flush)));
        assert!(!after_a_crash.strand_if_beyond(checkpoint, ShardId(1)));
        assert_eq!(index.oldest_needed(checkpoint.index, 4), Some((3, 11)));
    }
}
