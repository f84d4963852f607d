//! The rows that have changed since a checkpoint: the memtable of the store's log-structured merge tree.
//!
//! Every row passes through one of these on three replicas, and few are read before they reach a file. So a write only
//! appends the row to the buffer of its [`Family`]. Only a family that is read gets an index, from then on.

mod family;
mod index;
mod packed;

use std::cell::RefCell;

use hashbrown::HashTable;

pub use self::{family::Family, packed::ChangedRow};
pub(crate) use self::{
    index::{KeyHash, RowIndex},
    packed::{Offset, Packed, length_of},
};

/// Any further families share the buffer of the keys that have none.
const MOST_FAMILIES: usize = 1_024;
/// Indexing a row this large costs little beside copying it, and an overwrite may then take its place.
const LARGE_VALUE_BYTES: usize = 2 << 10;

/// A value of `None` deletes its row. Keys are never empty, and at most a few KiB. A key may be there several times.
#[derive(Clone, Debug, Default)]
pub struct ChangedRows {
    buffers: Vec<Buffer>,
    /// Numbers in `buffers`, by the hash of the name.
    directory: HashTable<(u64, usize)>,
    rows: usize,
    deletions: usize,
    bytes: usize,
    /// Tells these rows' [`ValuePlace`]s from those of their predecessors.
    pub(crate) epoch: u64,
}

/// Where a short value lies, so that the next can take its place with no lookup.
#[derive(Clone, Copy)]
pub(crate) struct ValuePlace {
    epoch: u64,
    buffer: u16,
    length: u8,
    row: Offset,
}

#[derive(Clone, Debug)]
struct Buffer {
    name: Box<[u8]>,
    rows: Packed,
}

impl ChangedRows {
    /// Including those that later changes have replaced.
    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// Including those that later changes have replaced.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Including those that later changes have replaced.
    pub fn deletions(&self) -> usize {
        self.deletions
    }

    pub fn insert(&mut self, key: &[u8], value: Option<&[u8]>) {
        let value = value.as_ref().map(std::slice::from_ref);
        self.change_buffer(Family::of(key), value.is_none(), |_, rows| rows.push(key, value));
    }

    /// Empty rows, in which no place of these is valid.
    pub(crate) fn successor(&self) -> ChangedRows {
        ChangedRows { epoch: self.epoch + 1, ..ChangedRows::default() }
    }

    /// Overwrites the key's newest value if that is at `place` and as long. Otherwise it adds a row, and sets the place.
    #[inline]
    pub(crate) fn rewrite(&mut self, place: &mut Option<ValuePlace>, family: Family, key: &[u8], value: &[&[u8]]) {
        let (epoch, length) = (self.epoch, u8::try_from(length_of(value)).expect("the value is short"));
        match place.filter(|place| (place.epoch, place.length) == (epoch, length)) {
            Some(ValuePlace { buffer, row, .. }) => {
                self.buffers[usize::from(buffer)].rows.put_value(row, key.len(), value)
            }
            None => self.change_buffer(family, false, |buffer, rows| {
                place.insert(ValuePlace { epoch, buffer: buffer as u16, length, row: rows.push(key, Some(value)) }).row
            }),
        }
    }

    /// The change is also given the buffer's number.
    #[inline]
    fn change_buffer(&mut self, family: Family, is_deletion: bool, change: impl FnOnce(usize, &mut Packed) -> Offset) {
        let number = self.buffer_for(family);
        self.change_numbered_buffer(number, is_deletion, |rows| change(number, rows));
    }

    #[inline(always)]
    fn buffer_for(&mut self, family: Family) -> usize {
        self.number_of(family).unwrap_or_else(|| self.add_buffer(family))
    }

    #[inline(always)]
    fn change_numbered_buffer(&mut self, number: usize, is_deletion: bool, change: impl FnOnce(&mut Packed) -> Offset) {
        let buffer = &mut self.buffers[number].rows;
        let (rows, bytes) = (buffer.rows(), buffer.bytes());
        change(buffer);
        self.rows += buffer.rows() - rows;
        self.bytes += buffer.bytes() - bytes;
        self.deletions += usize::from(is_deletion);
    }

    /// The only buffer that may have the family's rows.
    #[inline]
    fn number_of(&self, family: Family) -> Option<usize> {
        let find = |Family { name, hash }| self.directory.find(hash, |&(_, it)| *self.buffers[it].name == *name);
        let shared = || (self.buffers.len() >= MOST_FAMILIES).then(|| find(Family::of(&[])))?;
        find(family).or_else(shared).map(|&(_, number)| number)
    }

    #[cold]
    fn add_buffer(&mut self, family: Family) -> usize {
        let Family { name, hash } = if self.buffers.len() < MOST_FAMILIES { family } else { Family::of(&[]) };
        self.directory.insert_unique(hash, (hash, self.buffers.len()), |&(hash, _)| hash);
        self.buffers.push(Buffer { name: name.into(), rows: Packed::default() });
        self.buffers.len() - 1
    }

    /// Each key's changes come oldest first.
    pub fn iter(&self) -> impl Iterator<Item = ChangedRow<'_>> {
        self.with_prefix(&[])
    }

    /// Like [`iter`](Self::iter), and reads no other family's rows.
    pub(crate) fn with_prefix<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = ChangedRow<'a>> {
        let may_have = move |buffer: &&Buffer| buffer.name.starts_with(prefix) || prefix.starts_with(&buffer.name);
        let rows = self.buffers.iter().filter(may_have).flat_map(|buffer| buffer.rows.iter());
        rows.map(|(_, row)| row).filter(move |(key, _)| key.starts_with(prefix))
    }

    /// All changes, in groups that can be sorted apart: every key of a group is below those of the next. Within a group,
    /// each key's changes come oldest first.
    pub fn groups(&self) -> impl Iterator<Item = Vec<ChangedRow<'_>>> {
        let mut buffers = Vec::from_iter(&self.buffers);
        buffers.sort_unstable_by_key(|buffer| &buffer.name);
        let has_unnamed = buffers.first().is_some_and(|first| first.name.is_empty());
        let together = if has_unnamed { buffers.len() } else { 1 };
        (0..buffers.len()).step_by(together).map(move |first| {
            let group = &buffers[first..first + together];
            let mut rows = Vec::with_capacity(group.iter().map(|buffer| buffer.rows.rows()).sum());
            group.iter().for_each(|buffer| rows.extend(buffer.rows.iter().map(|(_, row)| row)));
            rows
        })
    }
}

impl<Key: AsRef<[u8]>, Value: AsRef<[u8]>> FromIterator<(Key, Option<Value>)> for ChangedRows {
    fn from_iter<Rows: IntoIterator<Item = (Key, Option<Value>)>>(rows: Rows) -> ChangedRows {
        let mut changed = ChangedRows::default();
        rows.into_iter().for_each(|(key, value)| changed.insert(key.as_ref(), value.as_ref().map(Value::as_ref)));
        changed
    }
}

/// Finds keys in one [`ChangedRows`]. It is apart from them, so that it can grow while a checkpoint's thread reads the rows.
#[derive(Default)]
pub(crate) struct Indexes(RefCell<Vec<Option<RowIndex>>>);

impl Indexes {
    /// The key's newest change. It must be given the same rows each time, though they may have grown.
    #[inline]
    pub fn find<'a>(&self, rows: &'a ChangedRows, family: Family, key: &[u8], hash: KeyHash) -> Option<ChangedRow<'a>> {
        let (number, mut indexes) = (rows.number_of(family)?, self.0.borrow_mut());
        let (index, rows) = (index_among(&mut indexes, number), &rows.buffers[number].rows);
        index.catch_up(rows);
        index.find(rows, key, hash).map(|offset| rows.row_at(offset))
    }

    /// Like [`write`](Self::write), and gives the family an index if it has none.
    #[inline(never)]
    pub fn overwrite(&mut self, rows: &mut ChangedRows, family: Family, key: &[u8], value: Option<&[&[u8]]>) {
        rows.change_buffer(family, value.is_none(), |number, rows| {
            index_among(self.0.get_mut(), number).write(rows, key, KeyHash::of(key), value)
        });
    }

    /// The value is its parts, joined. In a family that has an index, it may take the place of the key's last value.
    #[inline]
    pub fn write(&mut self, rows: &mut ChangedRows, family: Family, key: &[u8], value: Option<&[&[u8]]>) {
        let (number, indexes) = (rows.buffer_for(family), self.0.get_mut());
        if indexes.get(number).is_some_and(Option::is_some) || value.map_or(0, length_of) >= LARGE_VALUE_BYTES {
            return self.overwrite(rows, family, key, value);
        }
        rows.change_numbered_buffer(number, value.is_none(), |rows| rows.push(key, value));
    }
}

#[inline]
fn index_among(indexes: &mut Vec<Option<RowIndex>>, number: usize) -> &mut RowIndex {
    if indexes.len() <= number {
        indexes.resize_with(number + 1, || None);
    }
    indexes[number].get_or_insert_default()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Writes and reads random rows of so many tables, and checks them against a plain map.
    fn check_against_a_map(tables: usize, separator: &str) {
        let (mut rows, mut indexes, mut plain) = (ChangedRows::default(), Indexes::default(), BTreeMap::new());
        let mut random = fastrand::Rng::with_seed(1);
        for turn in 0..20_000 {
            let key = format!("{}{separator}{}", random.usize(..tables), random.usize(..5_000 / tables)).into_bytes();
            let length = if turn % 1_000 == 0 { 120 << 10 } else { random.usize(..40) };
            let value = (random.u8(..5) > 0).then(|| vec![turn as u8; length]);
            if random.bool() {
                let found = indexes.find(&rows, Family::of(&key), &key, KeyHash::of(&key));
                assert_eq!(found.map(|(_, value)| value), plain.get(&key).map(Option::<Vec<u8>>::as_deref));
            }
            if turn % 4 == 0 {
                rows.insert(&key, value.as_deref());
            } else {
                let halves = value.as_ref().map(|value| <[_; 2]>::from(value.split_at(length / 2)));
                indexes.write(&mut rows, Family::of(&key), &key, halves.as_ref().map(|halves| &halves[..]));
            }
            plain.insert(key, value);
        }
        let newest = |rows: Vec<ChangedRow>| {
            let mut newest = BTreeMap::new();
            newest.extend(rows.into_iter().map(|(key, value)| (key.to_vec(), value.map(<[u8]>::to_vec))));
            newest
        };
        assert_eq!(newest(rows.iter().collect()), plain);
        assert!(rows.groups().flat_map(newest).eq(plain.clone()));
        for prefix in ["1", "1\0", "1\x001"].map(str::as_bytes) {
            let expected = plain.clone().into_iter().filter(|(key, _)| key.starts_with(prefix));
            assert!(newest(rows.with_prefix(prefix).collect()).into_iter().eq(expected));
        }
    }

    #[test]
    fn it_agrees_with_a_plain_map_through_overwrites_deletes_and_rows_larger_than_a_block() {
        check_against_a_map(12, "\0");
    }

    #[test]
    fn overwrites_take_no_more_room_if_the_row_is_large_or_its_family_is_read() {
        let (mut rows, mut indexes) = (ChangedRows::default(), Indexes::default());
        for turn in 0..100 {
            for (key, length) in [(&b"large\0a"[..], LARGE_VALUE_BYTES), (b"read\0a", 1)] {
                indexes.write(&mut rows, Family::of(key), key, Some(&[&vec![turn; length]]));
            }
            let found = indexes.find(&rows, Family::of(b"read\0a"), b"read\0a", KeyHash::of(b"read\0a"));
            assert_eq!((found.unwrap().1, rows.len()), (Some(&[turn][..]), 2));
        }
    }

    #[test]
    fn keys_without_a_family_and_families_beyond_the_limit_are_found_and_sorted_like_any_other() {
        check_against_a_map(12, "/");
        check_against_a_map(MOST_FAMILIES + 200, "\0");
    }
}
