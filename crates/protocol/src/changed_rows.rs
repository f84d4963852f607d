//! Rows that have changed since a checkpoint, packed end to end.
//!
//! Every row passes through one of these on three replicas, and stays for a second or more. As a map of owned keys and
//! values it was mostly cache misses and fresh pages, so the rows lie in a few large blocks under a small index.

use hashbrown::{HashTable, hash_table::Entry};

const BLOCK_BYTES: usize = 60 << 10;
/// Stands in place of a deleted row's length.
const DELETED: u32 = u32::MAX;
/// Marks the length of a key whose row has been written again further on.
const SUPERSEDED: u32 = 1 << 31;
const HEADER_BYTES: usize = 8;

/// A value of `None` deletes its row. Keys are never empty, and at most a few KiB.
#[derive(Clone, Debug, Default)]
pub struct ChangedRows {
    /// Each row is the lengths of its key and value, then its key and value.
    blocks: Vec<Vec<u8>>,
    index: HashTable<Place>,
    bytes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    /// Kept so that growing the index need not visit the rows.
    hash: u32,
    block: u32,
    offset: u32,
}

fn hash_of(key: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(key) as u32
}

/// The table uses both ends of a hash.
fn widened(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

type ChangedRow<'a> = (&'a [u8], Option<&'a [u8]>);

fn row_at(blocks: &[Vec<u8>], place: Place) -> ChangedRow<'_> {
    take_row(&mut &blocks[place.block as usize][place.offset as usize..]).0
}

/// The first row in these bytes, and whether it is its key's current one. Leaves the bytes that follow it.
fn take_row<'a>(bytes: &mut &'a [u8]) -> (ChangedRow<'a>, bool) {
    let mut take = |length: usize| bytes.split_off(..length).expect("rows are whole");
    let header = take(HEADER_BYTES);
    let [key, value] = [0, 4].map(|at| u32::from_le_bytes(header[at..at + 4].try_into().expect("four bytes")));
    ((take((key & !SUPERSEDED) as usize), (value != DELETED).then(|| take(value as usize))), key & SUPERSEDED == 0)
}

impl ChangedRows {
    pub fn with_capacity(rows: usize) -> ChangedRows {
        ChangedRows { index: HashTable::with_capacity(rows), ..ChangedRows::default() }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// Including what later changes of the same rows have left unused.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let hash = (!self.is_empty()).then(|| hash_of(key))?;
        let is_it = |place: &Place| place.hash == hash && row_at(&self.blocks, *place).0 == key;
        self.index.find(widened(hash), is_it).map(|&place| row_at(&self.blocks, place).1)
    }

    pub fn insert(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.insert_parts(key, value.map(|value| [value, &[]]));
    }

    /// The value is the two parts, joined.
    pub(crate) fn insert_parts(&mut self, key: &[u8], value: Option<[&[u8]; 2]>) {
        let (hash, length) = (hash_of(key), value.map(|[front, back]| front.len() + back.len()));
        let is_it = |other: &Place| other.hash == hash && row_at(&self.blocks, *other).0 == key;
        let entry = self.index.entry(widened(hash), is_it, |other| widened(other.hash));
        if let (Entry::Occupied(held), Some([front, back])) = (&entry, value)
            && row_at(&self.blocks, *held.get()).1.map(<[u8]>::len) == length
        {
            let Place { block, offset, .. } = *held.get();
            let old = &mut self.blocks[block as usize][offset as usize + HEADER_BYTES + key.len()..];
            old[..front.len()].copy_from_slice(front);
            return old[front.len()..][..back.len()].copy_from_slice(back);
        }
        if let Entry::Occupied(held) = &entry {
            let header = &mut self.blocks[held.get().block as usize][held.get().offset as usize..];
            header[..4].copy_from_slice(&(key.len() as u32 | SUPERSEDED).to_le_bytes());
        }
        let size = HEADER_BYTES + key.len() + length.unwrap_or(0);
        if self.blocks.last().is_none_or(|block| block.capacity() - block.len() < size) {
            // Small at first, since most shards of a large cluster change little.
            self.blocks.push(Vec::with_capacity(self.bytes.clamp(1 << 10, BLOCK_BYTES).max(size)));
        }
        let last = self.blocks.len() - 1;
        let block = &mut self.blocks[last];
        let place = Place { hash, block: last as u32, offset: block.len() as u32 };
        block.extend_from_slice(&(key.len() as u32).to_le_bytes());
        block.extend_from_slice(&length.map_or(DELETED, |length| length as u32).to_le_bytes());
        block.extend_from_slice(key);
        value.into_iter().flatten().for_each(|part| block.extend_from_slice(part));
        crate::prefetch(block.spare_capacity_mut());
        self.bytes += size;
        entry.insert(place);
    }

    /// In the order in which they lie in memory, which spares a cache miss for each.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let stored = self.blocks.iter().flat_map(|block| {
            let mut rest = &block[..];
            std::iter::from_fn(move || (!rest.is_empty()).then(|| take_row(&mut rest)))
        });
        stored.filter_map(|(row, is_current)| is_current.then_some(row))
    }
}

impl<Key: AsRef<[u8]>, Value: AsRef<[u8]>> FromIterator<(Key, Option<Value>)> for ChangedRows {
    fn from_iter<Rows: IntoIterator<Item = (Key, Option<Value>)>>(rows: Rows) -> ChangedRows {
        let mut changed = ChangedRows::default();
        rows.into_iter().for_each(|(key, value)| changed.insert(key.as_ref(), value.as_ref().map(Value::as_ref)));
        changed
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_through_overwrites_deletes_and_rows_larger_than_a_block() {
        let (mut random, mut rows, mut plain) = (fastrand::Rng::with_seed(1), ChangedRows::default(), BTreeMap::new());
        for turn in 0..20_000 {
            let key = random.u16(..5_000).to_string().into_bytes();
            let length = if turn % 1_000 == 0 { 2 * BLOCK_BYTES } else { random.usize(..40) };
            let value = (random.u8(..5) > 0).then(|| vec![turn as u8; length]);
            assert_eq!(rows.get(&key), plain.get(&key).map(Option::<Vec<u8>>::as_deref));
            rows.insert(&key, value.as_deref());
            plain.insert(key, value);
        }
        let listed: BTreeMap<_, _> =
            rows.iter().map(|(key, value)| (key.to_vec(), value.map(<[u8]>::to_vec))).collect();
        assert_eq!((rows.len(), listed), (plain.len(), plain));
    }
}
