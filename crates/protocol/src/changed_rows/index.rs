//! A hash index of [`Packed`] rows, which takes in new rows only when it is asked to.

use hashbrown::{HashTable, hash_table::Entry};

use super::packed::{Offset, Packed};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct KeyHash(u32);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> KeyHash {
        KeyHash(xxhash_rust::xxh3::xxh3_64(key) as u32)
    }

    /// A hash table uses both ends of a hash.
    #[inline]
    pub fn widened(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

#[derive(Default)]
pub struct RowIndex {
    /// The newest row of each key. The hash is kept so that growing the table need not visit the rows.
    newest: HashTable<(KeyHash, Offset)>,
    next: Offset,
    indexed_rows: usize,
}

impl RowIndex {
    /// Sized for as many keys as this one has, because growing a large table stalls the thread.
    pub fn successor(&self) -> RowIndex {
        RowIndex { newest: HashTable::with_capacity(self.newest.len()), ..RowIndex::default() }
    }

    #[inline]
    pub fn catch_up(&mut self, rows: &Packed) {
        if self.indexed_rows < rows.rows() {
            self.add_new_rows(rows);
        }
    }

    fn add_new_rows(&mut self, rows: &Packed) {
        while let Some((offset, (key, _))) = rows.take(&mut self.next) {
            let hash = KeyHash::of(key);
            let is_it = |&(other, at): &(KeyHash, Offset)| other == hash && rows.row_at(at).0 == key;
            match self.newest.entry(hash.widened(), is_it, |(hash, _)| hash.widened()) {
                Entry::Occupied(mut older) => older.get_mut().1 = offset,
                Entry::Vacant(vacant) => _ = vacant.insert((hash, offset)),
            }
        }
        self.indexed_rows = rows.rows();
    }

    /// Changes the key's row where it lies if the new value is as long, and otherwise adds a row.
    #[inline]
    pub fn write(&mut self, rows: &mut Packed, key: &[u8], hash: KeyHash, value: Option<&[&[u8]]>) -> Offset {
        self.catch_up(rows);
        let is_it = |&(other, at): &(KeyHash, Offset)| other == hash && rows.row_at(at).0 == key;
        let entry = self.newest.entry(hash.widened(), is_it, |(hash, _)| hash.widened());
        if let Entry::Occupied(held) = &entry
            && rows.overwrite(held.get().1, value)
        {
            return held.get().1;
        }
        let offset = rows.push(key, value);
        entry.insert((hash, offset));
        (self.next, self.indexed_rows) = (rows.end(), rows.rows());
        offset
    }

    /// The key's newest row among those that have been taken in.
    #[inline]
    pub fn find(&self, rows: &Packed, key: &[u8], hash: KeyHash) -> Option<Offset> {
        let is_it = |&(other, at): &(KeyHash, Offset)| other == hash && rows.row_at(at).0 == key;
        self.newest.find(hash.widened(), is_it).map(|&(_, offset)| offset)
    }
}
