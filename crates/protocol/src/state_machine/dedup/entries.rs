//! The log entries that queued dedup records lie in.
//!
//! Records and entries are queued in the same order, so no entry needs a count of its records. A slice of `Bytes` for each record
//! would cost two atomic operations, and those wait for all the rows that have just been stored.

use std::collections::VecDeque;

use bytes::Bytes;

#[derive(Debug, Default)]
pub struct KeptEntries {
    /// One with no records left may have been emptied.
    entries: VecDeque<Bytes>,
    /// How many have left the front, wrapping around.
    dropped: u32,
    bytes: usize,
}

/// Where a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offset {
    entry: u32,
    start: u32,
    length: u32,
}

impl KeptEntries {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The `record` is a part of the `entry`.
    #[inline]
    pub fn keep(&mut self, entry: &Bytes, record: &[u8]) -> Offset {
        if self.entries.back().is_none_or(|last| !std::ptr::eq(&last[..], &entry[..])) {
            self.entries.push_back(entry.clone());
            self.bytes += entry.len();
        }
        let start = (record.as_ptr().addr() - entry.as_ptr().addr()) as u32;
        Offset { entry: self.dropped.wrapping_add(self.entries.len() as u32 - 1), start, length: record.len() as u32 }
    }

    fn place_of(&self, offset: Offset) -> usize {
        offset.entry.wrapping_sub(self.dropped) as usize
    }

    pub fn get(&self, offset: Offset) -> &[u8] {
        &self.entries[self.place_of(offset)][offset.start as usize..][..offset.length as usize]
    }

    /// Drops the entries before that of the `oldest` record, or all if there is none.
    pub fn drop_before(&mut self, oldest: Option<Offset>) {
        let count = oldest.map_or(self.entries.len(), |oldest| self.place_of(oldest));
        self.entries.drain(..count).for_each(|entry| self.bytes -= entry.len());
        self.dropped = self.dropped.wrapping_add(count as u32);
    }

    /// Empties the entries that hold none of these `records`, which are in order.
    pub fn keep_only(&mut self, records: impl Iterator<Item = Offset>) {
        let mut unused_from = 0;
        for used in records.map(|record| record.entry.wrapping_sub(self.dropped) as usize).chain([self.entries.len()]) {
            (unused_from..used).for_each(|place| self.bytes -= std::mem::take(&mut self.entries[place]).len());
            unused_from = used + 1;
        }
    }
}
