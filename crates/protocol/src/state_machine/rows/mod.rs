//! A shard's settled rows: the store, under the changes that have not reached it yet.

mod cache;
mod labels;
mod pages;
mod taken;

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::{
    cache::Cache,
    labels::{Watch, unlabelled},
};
pub use self::{
    labels::{Label, Walk, is_in, is_needed_by, labelled},
    taken::Taken,
};
use crate::{ChangedRows, ShardId, codec, store_reader::StoreReader};

const DECODED_POOLS: usize = 50_000;

/// Towards a checkpoint, this many bytes of change count as a row.
const ROW_BYTES: usize = 128;

struct DecodedPool {
    taken: Taken,
    /// `None` if it has no row yet.
    label: Option<Label>,
    /// Since the last checkpoint.
    has_changed: bool,
}

pub struct Rows {
    shard: ShardId,
    changed: ChangedRows,
    /// Changes of the checkpoint under way.
    frozen: Option<Arc<ChangedRows>>,
    cache: Cache,
    pools: FxHashMap<Bytes, DecodedPool>,
    changed_pools: Vec<Bytes>,
    watch: Option<Watch>,
}

impl Rows {
    pub fn new(shard: ShardId) -> Rows {
        let (changed, frozen, cache, pools, changed_pools, watch) = Default::default();
        Rows { shard, changed, frozen, cache, pools, changed_pools, watch }
    }

    pub(super) fn shard(&self) -> ShardId {
        self.shard
    }

    /// With its label, if it has changed since the last checkpoint that is in the store.
    pub fn unsaved(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.changed.get(key).or_else(|| self.frozen.as_ref()?.get(key)).map(owned)
    }

    /// Older first.
    pub(super) fn all_unsaved(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.frozen.iter().flat_map(|frozen| frozen.iter()).chain(self.changed.iter())
    }

    /// For one of the runtime's own rows, which is unlikely to be read again.
    pub fn get_once(&self, key: &[u8], store: &mut StoreReader) -> Option<Bytes> {
        self.labelled_once(key, store).map(unlabelled)
    }

    /// Like [`get_once`](Self::get_once), but `None` if the row is cold.
    pub fn try_get_once(&self, key: &[u8], store: &mut StoreReader) -> Option<Option<Bytes>> {
        let row = self.unsaved(key).or_else(|| store.try_get(self.shard, key))?;
        Some(row.filter(is_present).map(unlabelled))
    }

    fn labelled_once(&self, key: &[u8], store: &mut StoreReader) -> Option<Bytes> {
        self.unsaved(key).unwrap_or_else(|| store.get(self.shard, key)).filter(is_present)
    }

    pub fn get(&mut self, key: &[u8], store: &mut StoreReader) -> Option<Bytes> {
        self.read(key, store, |value, _| Bytes::copy_from_slice(value))
    }

    /// Says whether the row can now be read without waiting for the disk.
    pub fn try_to_load(&mut self, key: &[u8], is_pool: bool, store: &mut StoreReader) -> bool {
        if is_pool {
            return self.pools.contains_key(key) || self.try_get_once(key, store).is_some();
        } else if self.cache.read(key, |_| ()).is_some() {
            return true;
        }
        let row = self.unsaved(key).or_else(|| store.try_get(self.shard, key));
        row.map(|row| self.cache.insert(key, row.filter(is_present).as_deref(), store)).is_some()
    }

    fn read<T>(&mut self, key: &[u8], store: &mut StoreReader, reader: impl Fn(&[u8], Label) -> T) -> Option<T> {
        let read = |labelled: Option<&[u8]>| Label::split(labelled?).map(|(value, label)| reader(value, label));
        self.cache.read(key, read).unwrap_or_else(|| {
            let value = self.labelled_once(key, store);
            self.cache.insert(key, value.as_deref(), store);
            read(value.as_deref())
        })
    }

    fn change(&mut self, key: &[u8], labelled: Option<[&[u8]; 2]>) {
        self.cache.update(key, labelled);
        self.changed.insert_parts(key, labelled);
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>, label: impl Into<Label>) {
        let label = label.into();
        self.note_change(key, value.map_or(0, <[u8]>::len), label.slot);
        label.with_bytes(|label| self.change(key, value.map(|value| [value, label])));
    }

    pub fn counter(&mut self, key: &[u8], store: &mut StoreReader) -> i128 {
        self.read(key, store, |sum, _| codec::decode(sum)).and_then(|sum| store.decoded(self.shard, sum)).unwrap_or(0)
    }

    pub fn add(&mut self, key: &[u8], amount: i64, label: Label, store: &mut StoreReader) {
        let sum = self.counter(key, store).saturating_add(amount.into());
        codec::with_small(&sum, |sum| self.set(key, Some(sum), label)).expect("a number is small");
    }

    fn pool_entry(&mut self, key: &[u8], store: &mut StoreReader) -> &mut DecodedPool {
        if !self.pools.contains_key(key) {
            let row = self.labelled_once(key, store);
            let (value, label) = row.as_deref().and_then(Label::split).unzip();
            let taken = value.and_then(|value| store.decoded(self.shard, codec::decode(value))).unwrap_or_default();
            self.pools.insert(Bytes::copy_from_slice(key), DecodedPool { taken, label, has_changed: false });
        }
        self.pools.get_mut(key).expect("it was just loaded")
    }

    pub fn pool(&mut self, key: &[u8], store: &mut StoreReader) -> &Taken {
        &self.pool_entry(key, store).taken
    }

    pub fn mark(&mut self, key: &[u8], items: &[u32], taken: bool, label: Label, store: &mut StoreReader) {
        self.note_change(key, size_of_val(items), label.slot);
        let DecodedPool { taken: pool, label: last_label, has_changed } = self.pool_entry(key, store);
        let is_first_change = !std::mem::replace(has_changed, true);
        *last_label = Some(label);
        pool.mark(items, taken);
        self.changed_pools.extend(is_first_change.then(|| Bytes::copy_from_slice(key)));
    }

    pub fn changes(&self) -> usize {
        self.changed.len().max(self.changed.bytes() / ROW_BYTES) + self.changed_pools.len()
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    /// Sets the changes so far aside for a checkpoint. They stay readable until [`thaw`](Self::thaw).
    pub fn freeze(&mut self, store: &mut StoreReader) -> Arc<ChangedRows> {
        assert!(self.frozen.is_none(), "one checkpoint at a time");
        let mut encoded = vec![];
        for key in self.changed_pools.drain(..) {
            if let Some(DecodedPool { taken, label: Some(label), has_changed }) = self.pools.get_mut(&key)
                && std::mem::take(has_changed)
            {
                encoded.clear();
                codec::append(taken, &mut encoded);
                label.with_bytes(|label| self.changed.insert_parts(&key, Some([&encoded, label])));
            }
        }
        if self.pools.len() > DECODED_POOLS {
            store.evict(std::mem::take(&mut self.pools));
        }
        if self.cache.is_bloated() {
            store.evict(std::mem::take(&mut self.cache));
        }
        // Sized for as many again, because growing a large index stalls the node.
        let fresh = ChangedRows::with_capacity(self.changed.len());
        self.frozen.insert(Arc::new(std::mem::replace(&mut self.changed, fresh))).clone()
    }

    /// The frozen changes are in the store now, or are about to be forgotten with the rest.
    #[must_use = "it is large, and should be freed away from this thread"]
    pub fn thaw(&mut self) -> impl Send + use<> {
        self.frozen.take()
    }

    /// Goes back to the last checkpoint.
    #[must_use = "it is large, and should be freed away from this thread"]
    pub fn forget_changes(&mut self) -> impl Send + use<> {
        self.changed_pools.clear();
        (std::mem::take(&mut self.changed), std::mem::take(&mut self.pools), std::mem::take(&mut self.cache))
    }
}

/// The least key above this one, from which a walk through the rows goes on.
pub fn key_after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// Format 13 left an empty value in place of each row that a split had given to the other side.
fn is_present(row: &Bytes) -> bool {
    !row.is_empty()
}

fn owned(value: Option<&[u8]>) -> Option<Bytes> {
    value.map(Bytes::copy_from_slice)
}
