//! The log entries that queued dedup records lie in.
//!
//! Each entry has a plain count of its records. A slice of `Bytes` for each would cost two atomic operations, and those wait for
//! all the rows that have just been stored.

use std::collections::VecDeque;

use bytes::Bytes;

#[derive(Debug, Default)]
pub struct KeptEntries {
    /// Each with its count. One with no records left is emptied.
    entries: VecDeque<(Bytes, u32)>,
    /// How many have left the front, wrapping around.
    dropped: u32,
}

/// Where a record is. It must be [released](KeptEntries::release) once.
#[derive(Clone, Copy, Debug)]
pub struct Offset {
    entry: u32,
    start: u32,
    length: u32,
}

impl KeptEntries {
    /// The `record` is a part of the `entry`.
    #[inline]
    pub fn keep(&mut self, entry: &Bytes, record: &[u8]) -> Offset {
        match self.entries.back_mut() {
            Some((last, count)) if std::ptr::eq(&last[..], &entry[..]) => *count += 1,
            _ => self.entries.push_back((entry.clone(), 1)),
        }
        let start = (record.as_ptr().addr() - entry.as_ptr().addr()) as u32;
        Offset { entry: self.dropped.wrapping_add(self.entries.len() as u32 - 1), start, length: record.len() as u32 }
    }

    pub fn get(&self, Offset { entry, start, length }: Offset) -> &[u8] {
        &self.entries[entry.wrapping_sub(self.dropped) as usize].0[start as usize..][..length as usize]
    }

    #[inline]
    pub fn release(&mut self, offset: Offset) {
        let (entry, count) = &mut self.entries[offset.entry.wrapping_sub(self.dropped) as usize];
        *count -= 1;
        if *count == 0 {
            *entry = Bytes::new();
            while self.entries.pop_front_if(|(_, count)| *count == 0).is_some() {
                self.dropped = self.dropped.wrapping_add(1);
            }
        }
    }

    /// Releases the record, and gives a copy of it.
    pub fn take(&mut self, offset: Offset) -> Bytes {
        let copy = Bytes::copy_from_slice(self.get(offset));
        self.release(offset);
        copy
    }

    #[cfg(test)]
    pub fn records(&self) -> usize {
        self.entries.iter().map(|(_, count)| *count as usize).sum()
    }
}
