//! A shard's log: its entries, the [`Members`] that some of them name, their [`quorums`], and the part of the log that
//! is in memory.

pub(crate) mod compression;
mod disk_record;
mod entry;
mod lineage;
mod members;
mod quorums;

use std::collections::VecDeque;

pub use disk_record::DiskRecord;
pub use entry::{Entry, EntryId, Payload};
pub use lineage::Lineage;
pub use members::Members;

use crate::packer::Packer;

/// Small entries are packed in blocks of this size. They stay for seconds, and would otherwise scatter the heap.
const BLOCK_BYTES: usize = 16 << 10;

/// The entries from shortly before the last checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Log {
    /// The entry before the first one held.
    base: EntryId,
    entries: VecDeque<Entry>,
    /// The last entry, and an index from which all have its term. Raft keeps asking about the newest entries, which
    /// have left the processor's cache by then.
    last: EntryId,
    last_term_from: u64,
    /// No entry beyond this index changes the members.
    last_change: u64,
    bytes: usize,
    appended_bytes: usize,
    packer: Packer<BLOCK_BYTES>,
}

impl Log {
    pub fn after(base: EntryId) -> Log {
        Log { base, last: base, last_term_from: base.index, ..Log::default() }
    }

    pub fn base(&self) -> EntryId {
        self.base
    }

    pub fn last(&self) -> EntryId {
        self.last
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counting those that have since been trimmed or replaced.
    pub fn appended_bytes(&self) -> usize {
        self.appended_bytes
    }

    pub fn id_at(&self, index: u64) -> Option<EntryId> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            _ if index >= self.last_term_from => (index <= self.last.index).then_some(EntryId { index, ..self.last }),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.id),
        }
    }

    pub fn holds(&self, id: EntryId) -> bool {
        self.id_at(id.index) == Some(id)
    }

    pub fn entry(&self, index: u64) -> &Entry {
        &self.entries[(index - self.base.index - 1) as usize]
    }

    /// The members that the entry at this index names, if it is a change of them.
    pub fn change_at(&self, index: u64) -> Option<&Members> {
        match &(index <= self.last_change).then(|| self.entry(index))?.payload {
            Payload::Members(members) => Some(members),
            Payload::Items(_) => None,
        }
    }

    pub fn entries_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(((index - self.base.index) as usize).min(self.entries.len())..)
    }

    /// The last entry of each term from the base's on.
    pub fn ends_of_terms(&self) -> impl Iterator<Item = EntryId> {
        let end_of = |term| self.id_at(self.base.index + self.entries.partition_point(|it| it.id.term <= term) as u64);
        std::iter::successors(end_of(self.base.term), move |end| end_of(self.id_at(end.index + 1)?.term))
    }

    /// Replaces any entry at its index, and all after that.
    pub fn append(&mut self, mut entry: Entry) {
        if entry.id.index <= self.last.index || entry.id.term != self.last.term {
            self.last_term_from = entry.id.index;
            while let Some(replaced) = self.entries.pop_back_if(|last| last.id.index >= entry.id.index) {
                self.bytes -= replaced.size();
            }
        }
        assert_eq!(entry.id.index, self.base.index + self.entries.len() as u64 + 1, "a log has no gaps");
        self.last = entry.id;
        if matches!(entry.payload, Payload::Members(_)) {
            self.last_change = entry.id.index;
        }
        if let Payload::Items(items) = &mut entry.payload
            && (1..BLOCK_BYTES / 8).contains(&items.len())
        {
            *items = self.packer.copy(items);
        }
        self.bytes += entry.size();
        self.appended_bytes += entry.size();
        self.entries.push_back(entry);
    }

    /// Gives up the entries up to and including this index.
    pub fn trim(&mut self, index: u64) -> Vec<Entry> {
        let trimmed: Vec<Entry> = self.entries.drain(..index.saturating_sub(self.base.index) as usize).collect();
        self.bytes -= trimmed.iter().map(Entry::size).sum::<usize>();
        self.base = trimmed.last().map_or(self.base, |entry| entry.id);
        trimmed
    }
}
