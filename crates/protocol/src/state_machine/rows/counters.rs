//! Counters that were used lately, decoded.
//!
//! A counter is read whenever it is changed, on every replica, and cache misses are most of that cost. So one entry of one
//! hash table has the key, the sum, and the place of the counter's row among the changed rows, which a change overwrites
//! without reading it. There are two generations, so that making room never drops the hot counters all at once.

use bytes::Bytes;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::{Label, Rows};
use crate::{
    changed_rows::{Family, KeyHash, ValuePlace},
    codec,
    row_key::Kind,
    store_reader::StoreReader,
};

/// That fills a table of 65,536 entries.
const GENERATION_BYTES: usize = 57_000 * size_of::<Counter>();

#[derive(Default)]
pub struct Counters {
    young: HashTable<Counter>,
    /// No key is in both.
    old: HashTable<Counter>,
    young_bytes: usize,
    /// The [epoch](super::Unsaved::epoch) in which the old generation was last changed.
    old_epoch: u64,
    /// Every counter that has changed in this epoch or a later one is here. So the changed rows seldom need an index.
    complete_from: u64,
}

struct Counter {
    key: SmallVec<[u8; 32]>,
    sum: i128,
    /// Of its newest row, if this has changed it.
    place: Option<ValuePlace>,
}

impl Counter {
    fn hash(&self) -> u64 {
        KeyHash::of(&self.key).widened()
    }
}

#[inline]
pub fn is_counter(family: Family) -> bool {
    family.name.last() == Some(&(Kind::Counter as u8))
}

impl Counters {
    /// For rows that have no changes of this epoch yet.
    pub fn new(epoch: u64) -> Counters {
        Counters { complete_from: epoch, ..Counters::default() }
    }

    fn has(&self, key: &[u8], hash: KeyHash) -> bool {
        [&self.young, &self.old].iter().any(|table| table.find(hash.widened(), |it| *it.key == *key).is_some())
    }

    /// For a row that is changed in any other way.
    pub fn forget(&mut self, key: &[u8], epoch: u64) {
        let hash = KeyHash::of(key);
        self.complete_from = epoch + 1;
        [&mut self.young, &mut self.old].into_iter().for_each(|table| _ = take(table, key, hash));
    }

    /// Gives the counter's bucket in the young generation.
    fn insert(&mut self, counter: Counter, hash: KeyHash, epoch: u64, store: &mut StoreReader) -> usize {
        if self.young_bytes >= GENERATION_BYTES {
            if !self.old.is_empty() {
                self.complete_from = self.complete_from.max(self.old_epoch + 1);
            }
            // Growing a large table would stall the thread.
            let fresh = HashTable::with_capacity(self.young.len());
            store.evict(std::mem::replace(&mut self.old, std::mem::replace(&mut self.young, fresh)));
            (self.young_bytes, self.old_epoch) = (0, epoch);
        }
        self.young_bytes += size_of::<Counter>() + if counter.key.spilled() { counter.key.len() } else { 0 };
        self.young.insert_unique(hash.widened(), counter, Counter::hash).bucket_index()
    }

    #[inline]
    fn at(&mut self, bucket: usize) -> &mut Counter {
        self.young.get_bucket_mut(bucket).expect("it was just found")
    }
}

fn take(table: &mut HashTable<Counter>, key: &[u8], hash: KeyHash) -> Option<Counter> {
    Some(table.find_entry(hash.widened(), |it| *it.key == *key).ok()?.remove().0)
}

impl Rows {
    /// Where [`Counters::at`] finds the counter, until another is loaded.
    #[inline]
    fn find_counter(&mut self, key: &[u8], store: &mut StoreReader) -> usize {
        let hash = KeyHash::of(key);
        let found = self.counters.young.find_bucket_index(hash.widened(), |it| *it.key == *key);
        found.unwrap_or_else(|| self.load_counter(key, hash, store))
    }

    #[inline(never)]
    fn load_counter(&mut self, key: &[u8], hash: KeyHash, store: &mut StoreReader) -> usize {
        if let Some(counter) = take(&mut self.counters.old, key, hash) {
            return self.counters.insert(counter, hash, self.unsaved.epoch(), store);
        }
        let row = self.unsaved_counter(key).unwrap_or_else(|| store.get(self.shard, key));
        self.keep_counter(key, hash, row.as_deref(), store)
    }

    /// For a counter that is not kept.
    fn unsaved_counter(&self, key: &[u8]) -> Option<Option<Bytes>> {
        (self.unsaved.oldest_epoch() < self.counters.complete_from).then(|| self.unsaved(key))?
    }

    /// Says whether the counter can now be read without waiting for the disk.
    pub(super) fn try_to_load_counter(&mut self, key: &[u8], hash: KeyHash, store: &mut StoreReader) -> bool {
        self.counters.has(key, hash) || {
            let row = self.unsaved_counter(key).or_else(|| store.try_get(self.shard, key));
            row.map(|row| self.keep_counter(key, hash, row.as_deref(), store)).is_some()
        }
    }

    /// For a counter that is not kept, with its newest row.
    fn keep_counter(&mut self, key: &[u8], hash: KeyHash, row: Option<&[u8]>, store: &mut StoreReader) -> usize {
        let sum = row.and_then(Label::split).and_then(|(sum, _)| store.decoded(self.shard, codec::decode(sum)));
        let counter = Counter { key: key.into(), sum: sum.unwrap_or(0), place: None };
        self.counters.insert(counter, hash, self.unsaved.epoch(), store)
    }

    pub fn counter(&mut self, key: &[u8], store: &mut StoreReader) -> i128 {
        let bucket = self.find_counter(key, store);
        self.counters.at(bucket).sum
    }

    pub fn add(&mut self, key: &[u8], amount: i64, label: Label, store: &mut StoreReader) {
        let (family, bucket) = (Family::of(key), self.find_counter(key, store));
        let counter = self.counters.at(bucket);
        counter.sum = counter.sum.saturating_add(amount.into());
        let write = |sum: &[u8]| {
            label.with_bytes(|label| {
                self.cache.update(family, key, Some(&[sum, label]));
                self.unsaved.rewrite(&mut counter.place, family, key, &[sum, label]);
            });
            sum.len()
        };
        let bytes = codec::with_small(&{ counter.sum }, write).expect("a number is small");
        self.note_change(key, bytes, label.slot);
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

    use super::*;
    use crate::{ShardId, Store, StoreError, StoreView, state_machine::labelled};

    #[derive(Clone, Default)]
    struct Saved(Rc<RefCell<BTreeMap<Vec<u8>, Option<Bytes>>>>);

    impl Store for Saved {
        fn get(&self, _: ShardId, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
            Ok(self.0.borrow().get(key).cloned().flatten())
        }

        fn view(&self, _: ShardId, _: &[u8]) -> Result<StoreView, StoreError> {
            unreachable!("no counter is scanned")
        }
    }

    #[test]
    fn counters_and_their_rows_agree_with_a_map_through_checkpoints_copied_rows_and_full_generations() {
        let (saved, mut rows, mut plain) = (Saved::default(), Rows::new(ShardId(1)), BTreeMap::new());
        let (store, mut random) = (&mut StoreReader::new(Box::new(saved.clone())), fastrand::Rng::with_seed(1));
        let mut frozen = None;
        for _ in 0..50_000 {
            let key = format!("held\x01{}", "k".repeat(random.usize(..50))).into_bytes();
            let sum: &mut i128 = plain.entry(key.clone()).or_default();
            match random.u8(..100) {
                0 | 40..45 => match frozen.take() {
                    None => frozen = Some(rows.freeze(store)),
                    Some(changed) => {
                        let owned = |(key, row): (&[u8], _)| (key.to_vec(), super::super::owned(row));
                        saved.0.borrow_mut().extend(changed.iter().map(owned));
                        drop(rows.thaw());
                    }
                },
                1 | 45..48 => rows.counters.young_bytes = GENERATION_BYTES,
                2 => {
                    *sum = random.i128(0..2);
                    rows.set_labelled(&key, (*sum != 0).then(|| labelled(&codec::encode(sum), 3)).as_deref());
                }
                3 if frozen.is_none() => {
                    drop(rows.forget_changes());
                    let stored = |key: &[u8]| saved.get(ShardId(1), key).unwrap();
                    plain
                        .iter_mut()
                        .for_each(|(key, sum)| *sum = stored(key).map_or(0, |row| codec::decode(&row).unwrap()));
                }
                4..10 => assert!(rows.try_to_load(&key, false, store)),
                10..20 => assert_eq!(rows.value(&key, store).map_or(0, |row| codec::decode(row).unwrap()), *sum),
                20..40 => assert_eq!(rows.counter(&key, store), *sum),
                _ => {
                    let amount = random.i64(-100..100);
                    *sum += i128::from(amount);
                    rows.add(&key, amount, Label { slot: 3, is_own: random.u8(..10) > 0 }, store);
                }
            }
        }
    }
}
