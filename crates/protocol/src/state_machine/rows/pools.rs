//! Pools, which stay decoded between checkpoints: a pool's row is large, and each step changes little of it.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Label, Rows, Taken, labelled};
use crate::{changed_rows::Family, codec, store_reader::StoreReader};

const MOST_DECODED: usize = 50_000;

#[derive(Default)]
pub struct Pools {
    decoded: FxHashMap<Bytes, Pool>,
    /// The keys of those that have changed since the last checkpoint.
    changed: Vec<Bytes>,
}

struct Pool {
    taken: Taken,
    /// `None` if it has no row yet.
    label: Option<Label>,
    has_changed: bool,
}

impl Pools {
    pub fn has(&self, key: &[u8]) -> bool {
        self.decoded.contains_key(key)
    }

    pub fn forget(&mut self, key: &[u8]) {
        self.decoded.remove(key);
    }

    pub fn changed_keys(&self) -> &[Bytes] {
        &self.changed
    }

    /// With its label.
    pub fn changed_row(&self, key: &[u8]) -> Option<Bytes> {
        let pool = self.decoded.get(key).filter(|pool| pool.has_changed)?;
        Some(labelled(&codec::encode(&pool.taken), pool.label?))
    }
}

impl Rows {
    fn decoded_pool(&mut self, key: &[u8], store: &mut StoreReader) -> &mut Pool {
        if !self.pools.has(key) {
            let row = self.labelled_once(key, store);
            let (value, label) = row.as_deref().and_then(Label::split).unzip();
            let taken = value.and_then(|value| store.decoded(self.shard, codec::decode(value))).unwrap_or_default();
            self.pools.decoded.insert(Bytes::copy_from_slice(key), Pool { taken, label, has_changed: false });
        }
        self.pools.decoded.get_mut(key).expect("it was just loaded")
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
            if let Some(Pool { taken, label: Some(label), has_changed }) = self.pools.decoded.get_mut(&key)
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
