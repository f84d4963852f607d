//! Pools, which stay decoded between checkpoints: a pool's row is large, and each step changes little of it.

use bytes::Bytes;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::{Label, Rows, Taken, labelled};
use crate::{
    changed_rows::{Family, KeyHash},
    codec,
    store_reader::StoreReader,
};

const MOST_DECODED: usize = 50_000;

#[derive(Default)]
pub struct Pools {
    decoded: HashTable<Pool>,
    /// The keys of those that have changed since the last checkpoint.
    changed: Vec<Bytes>,
}

struct Pool {
    /// In the entry itself, which spares each lookup a cache miss.
    key: SmallVec<[u8; 32]>,
    taken: Taken,
    /// `None` if it has no row yet.
    label: Option<Label>,
    has_changed: bool,
}

fn hash_of(key: &[u8]) -> u64 {
    KeyHash::of(key).widened()
}

impl Pools {
    #[inline]
    fn bucket_of(&self, key: &[u8]) -> Option<usize> {
        self.decoded.find_bucket_index(hash_of(key), |pool| *pool.key == *key)
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.bucket_of(key).is_some()
    }

    pub fn forget(&mut self, key: &[u8]) {
        self.decoded.find_entry(hash_of(key), |pool| *pool.key == *key).into_iter().for_each(|it| _ = it.remove());
    }

    pub fn changed_keys(&self) -> &[Bytes] {
        &self.changed
    }

    /// With its label.
    pub fn changed_row(&self, key: &[u8]) -> Option<Bytes> {
        let pool = self.decoded.get_bucket(self.bucket_of(key)?).filter(|pool| pool.has_changed)?;
        Some(labelled(&codec::encode(&pool.taken), pool.label?))
    }
}

impl Rows {
    fn decoded_pool(&mut self, key: &[u8], store: &mut StoreReader) -> &mut Pool {
        let bucket = self.pools.bucket_of(key).unwrap_or_else(|| {
            let row = self.labelled_once(key, store);
            let (value, label) = row.as_deref().and_then(Label::split).unzip();
            let taken = value.and_then(|value| store.decoded(self.shard, codec::decode(value))).unwrap_or_default();
            let pool = Pool { key: key.into(), taken, label, has_changed: false };
            self.pools.decoded.insert_unique(hash_of(key), pool, |pool| hash_of(&pool.key)).bucket_index()
        });
        self.pools.decoded.get_bucket_mut(bucket).expect("it was just loaded")
    }

    pub fn pool(&mut self, key: &[u8], store: &mut StoreReader) -> &Taken {
        &self.decoded_pool(key, store).taken
    }

    pub fn label_of_pool(&mut self, key: &[u8], store: &mut StoreReader) -> Option<Label> {
        self.decoded_pool(key, store).label
    }

    pub fn mark(&mut self, key: &[u8], items: &[u32], taken: bool, label: Label, store: &mut StoreReader) {
        self.note_change(key, size_of_val(items), label.slot);
        let pool = self.decoded_pool(key, store);
        pool.label = Some(label);
        pool.taken.mark(items, taken);
        if !std::mem::replace(&mut pool.has_changed, true) {
            self.pools.changed.push(Bytes::copy_from_slice(key));
        }
    }

    /// Puts the pools that have changed among the changed rows.
    pub(super) fn encode_pools(&mut self, store: &mut StoreReader) {
        let mut encoded = vec![];
        for key in self.pools.changed.drain(..) {
            if let Some(Pool { taken, label: Some(label), has_changed, .. }) =
                self.pools.decoded.find_mut(hash_of(&key), |pool| *pool.key == *key)
                && std::mem::take(has_changed)
            {
                encoded.clear();
                codec::append(taken, &mut encoded);
                label.with_bytes(|label| self.unsaved.write(Family::of(&key), &key, Some(&[&encoded, label])));
            }
        }
        if self.pools.decoded.len() > MOST_DECODED {
            store.evict(std::mem::take(&mut self.pools));
        }
    }
}
