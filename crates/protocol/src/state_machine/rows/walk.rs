//! Visiting a shard's rows a block at a time, while they keep changing. The store reads ahead, so no turn waits for the disk.

use std::{collections::VecDeque, task::Poll};

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::Rows;
use crate::{PackedRows, RowBlocks, RowQuery, store_reader::StoreReader};

/// It meets each row that its query wants, and that stays as it was when the walk began.
pub struct Walk {
    /// Its first key moves on with the walk.
    query: RowQuery,
    /// Of the rows that the store lacked when the walk began. They go first.
    unsaved: VecDeque<Bytes>,
    /// Those that have been met. A checkpoint may have put them into the store since.
    met: FxHashSet<Bytes>,
    /// With the oldest epoch that was unsaved when the store began to read.
    stored: Option<(u64, Box<dyn RowBlocks>)>,
    is_over: bool,
}

impl Walk {
    /// The key from which another walk would meet all that this one has not. `None` once it is over.
    pub fn cursor(&self) -> Option<&Bytes> {
        (!self.is_over).then_some(&self.query.first)
    }

    /// The next wanted rows as they are now, with their labels. `None` if the walk is over, or the store has yet to read them.
    pub fn next(&mut self, rows: &Rows, store: &mut StoreReader) -> Option<PackedRows> {
        if !self.unsaved.is_empty() {
            return Some(self.next_unsaved(rows, store));
        }
        let block = self.next_stored(rows, store)?;
        if block.iter().all(|(key, _)| !self.met.contains(key) && rows.newer_than_stored(key).is_none()) {
            return Some(block);
        }
        let unmet = block.iter().filter(|(key, _)| !self.met.contains(*key));
        let renewed = unmet.filter_map(|(key, stored)| match rows.newer_than_stored(key) {
            Some(newer) => Some((key, newer.filter(|newer| (self.query.filter)(key, newer))?)),
            None => Some((key, Bytes::copy_from_slice(stored))),
        });
        Some(renewed.collect())
    }

    fn next_unsaved(&mut self, rows: &Rows, store: &mut StoreReader) -> PackedRows {
        let (mut wanted, mut size) = (vec![], 0);
        while size < self.query.block_bytes
            && let Some(key) = self.unsaved.pop_front()
        {
            let value = rows.labelled(&key, store);
            size += key.len() + value.as_ref().map_or(0, Bytes::len);
            self.met.insert(key.clone());
            wanted.extend(value.filter(|value| (self.query.filter)(&key, value)).map(|value| (key, value)));
        }
        wanted.into_iter().collect()
    }

    fn next_stored(&mut self, rows: &Rows, store: &mut StoreReader) -> Option<PackedRows> {
        self.cursor()?;
        // Once a checkpoint's rows have left memory, nothing shows which of those that were read before are out of date.
        let epoch = rows.unsaved.oldest_epoch();
        self.stored.take_if(|(read_in, _)| *read_in != epoch);
        if self.stored.is_none() {
            self.stored = Some((epoch, store.read_ahead(rows.shard, self.query.clone())?));
        }
        let Poll::Ready(block) = self.stored.as_mut()?.1.next_block() else { return None };
        self.stored.take_if(|_| !block.as_ref().is_ok_and(|block| block.next.is_some()));
        let block = store.check(block)?;
        match block.next {
            Some(next) => self.query.first = next,
            None => self.is_over = true,
        }
        Some(block.rows)
    }
}

impl Rows {
    pub fn walk(&self, query: RowQuery) -> Walk {
        let is_ahead = |key: &[u8]| key >= &query.first[..];
        let unsaved = self.all_unsaved(&query.prefix, |&(key, value)| {
            is_ahead(key) && value.is_some_and(|value| (query.filter)(key, value))
        });
        let pools = self.pools.changed_keys().iter().filter(|key| is_ahead(key) && key.starts_with(&query.prefix));
        let unsaved = unsaved.map(|(key, _)| Bytes::copy_from_slice(key)).chain(pools.cloned()).collect();
        Walk { query, unsaved, met: FxHashSet::default(), stored: None, is_over: false }
    }
}
