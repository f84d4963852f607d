//! Rows that were read lately, with their current values. It outlasts checkpoints, because a read of the store costs as much
//! as a whole step.
//!
//! It has two generations, so that making room never drops the hot rows all at once. Writes go through it, but only those
//! of the families that it holds rows of.

use crate::{
    changed_rows::{Family, KeyHash, Offset, Packed, RowIndex},
    store_reader::StoreReader,
};

const GENERATION_BYTES: usize = 4 << 20;
/// How many keys are remembered as having been found absent once.
const ABSENT_KEYS: usize = 1_024;

#[derive(Default)]
pub struct Cache {
    young: Generation,
    /// A key that the young generation has is out of date here.
    old: Generation,
    /// The admission filter of TinyLFU, for absent rows. Most are asked for once, just before they are written.
    absent_once: Vec<Option<KeyHash>>,
}

#[derive(Default)]
struct Generation {
    rows: Packed,
    index: RowIndex,
    /// A Bloom filter with one bit for each family.
    families: [u64; 4],
}

#[inline]
fn bit_of(family: Family) -> (usize, u64) {
    (family.hash as usize / 64 % 4, 1 << (family.hash % 64))
}

impl Generation {
    #[inline]
    fn may_have(&self, family: Family) -> bool {
        let (word, bit) = bit_of(family);
        self.families[word] & bit != 0
    }

    #[inline]
    fn find(&self, family: Family, key: &[u8], hash: KeyHash) -> Option<Offset> {
        self.may_have(family).then(|| self.index.find(&self.rows, key, hash))?
    }

    fn add(&mut self, family: Family, key: &[u8], hash: KeyHash, value: Option<&[u8]>) -> Offset {
        let (word, bit) = bit_of(family);
        self.families[word] |= bit;
        self.index.write(&mut self.rows, key, hash, value.as_ref().map(std::slice::from_ref))
    }

    #[inline]
    fn replace(&mut self, offset: Offset, key: &[u8], value: Option<&[&[u8]]>) {
        if !self.rows.overwrite(offset, value) {
            self.index.write(&mut self.rows, key, KeyHash::of(key), value);
        }
    }
}

impl Cache {
    /// Where [`value_at`](Self::value_at) finds the row, until the cache is next changed.
    #[inline]
    pub fn find(&mut self, family: Family, key: &[u8], hash: KeyHash) -> Option<Offset> {
        self.young.find(family, key, hash).or_else(|| {
            let (_, value) = self.old.rows.row_at(self.old.find(family, key, hash)?);
            Some(self.young.add(family, key, hash, value))
        })
    }

    #[inline]
    pub fn value_at(&self, offset: Offset) -> Option<&[u8]> {
        self.young.rows.row_at(offset).1
    }

    /// For a key that it lacks.
    pub fn insert(
        &mut self,
        (family, key, hash): (Family, &[u8], KeyHash),
        value: Option<&[u8]>,
        store: &mut StoreReader,
    ) -> Offset {
        if self.young.rows.bytes() >= GENERATION_BYTES {
            let fresh = Generation { index: self.young.index.successor(), ..Generation::default() };
            store.evict(std::mem::replace(&mut self.old, std::mem::replace(&mut self.young, fresh)));
        }
        self.young.add(family, key, hash, value)
    }

    /// Notes that a row was found absent, and says whether it had been before.
    pub fn was_absent_before(&mut self, hash: KeyHash) -> bool {
        self.absent_once.resize(ABSENT_KEYS, None);
        self.absent_once[hash.widened() as usize % ABSENT_KEYS].replace(hash) == Some(hash)
    }

    /// Every change of a row must pass through here. Says whether it has the row.
    #[inline]
    pub fn update(&mut self, family: Family, key: &[u8], value: Option<&[&[u8]]>) -> bool {
        (self.young.may_have(family) || self.old.may_have(family)) && self.update_if_held(family, key, value)
    }

    #[inline(never)]
    fn update_if_held(&mut self, family: Family, key: &[u8], value: Option<&[&[u8]]>) -> bool {
        let hash = KeyHash::of(key);
        [&mut self.young, &mut self.old].into_iter().any(|generation| {
            generation.find(family, key, hash).map(|offset| generation.replace(offset, key, value)).is_some()
        })
    }

    /// Changes of length leave their old bytes behind, and reads that all hit would never make room.
    pub fn is_bloated(&self) -> bool {
        self.young.rows.bytes() + self.old.rows.bytes() > 4 * GENERATION_BYTES
    }
}
