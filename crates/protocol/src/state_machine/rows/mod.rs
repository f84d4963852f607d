//! A shard's settled rows: the store, under the changes that have not reached it yet.
//!
//! A write is copied once, into the [`unsaved`] rows, which become a file. A read asks the [`cache`], then those, then the
//! store. [`counters`] and [`pools`] stay decoded, [`labels`] say where a row goes in a split, and [`pages`] list rows in order.
//! A [`walk`] visits them all. Some have [`deadlines`].

mod cache;
mod counters;
mod deadlines;
mod labels;
mod pages;
mod pools;
mod taken;
mod unsaved;
mod walk;

use std::{mem::take, sync::Arc};

use bytes::Bytes;

use self::{
    cache::Cache,
    counters::{Counters, is_counter},
    labels::{Watch, unlabelled},
    pools::Pools,
    unsaved::Unsaved,
};
pub use self::{
    deadlines::{slot_if_expired, with_deadline, without_deadline},
    labels::{Label, is_in, is_needed_by, labelled},
    taken::Taken,
    walk::Walk,
};
use crate::{
    ShardId,
    changed_rows::{ChangedRow, ChangedRows, Family, KeyHash},
    store_reader::StoreReader,
};

/// Towards a checkpoint, this many bytes of change count as a row.
const ROW_BYTES: usize = 128;

pub struct Rows {
    shard: ShardId,
    unsaved: Unsaved,
    cache: Cache,
    counters: Counters,
    pools: Pools,
    watch: Option<Watch>,
    /// An empty buffer in which to put a row together. Kept for its capacity.
    pub(super) spare_row: Vec<u8>,
}

impl Rows {
    pub fn new(shard: ShardId) -> Rows {
        let (unsaved, cache, counters, pools, watch, spare_row) = Default::default();
        Rows { shard, unsaved, cache, counters, pools, watch, spare_row }
    }

    pub(super) fn shard(&self) -> ShardId {
        self.shard
    }

    /// With its label, if it has changed since the last checkpoint that is in the store.
    pub fn unsaved(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.unsaved.get(key).map(owned)
    }

    /// The newest change of each key that has this prefix, that `is_wanted`, and that the store may lack.
    pub(super) fn all_unsaved<'a>(
        &'a self,
        prefix: &[u8],
        is_wanted: impl Fn(&ChangedRow) -> bool,
    ) -> impl Iterator<Item = ChangedRow<'a>> {
        self.unsaved.with_prefix(prefix).filter(is_wanted).filter(|(key, _)| self.unsaved.is_newest(key))
    }

    /// The keys with this prefix that have changed since the store's last checkpoint. A key may come several times.
    pub(super) fn unsaved_keys<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = &'a [u8]> {
        self.unsaved.with_prefix(prefix).map(|(key, _)| key)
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

    /// A table's row.
    pub fn value(&mut self, key: &[u8], store: &mut StoreReader) -> Option<&[u8]> {
        self.read(key, store).map(|(value, _)| value)
    }

    pub fn get(&mut self, key: &[u8], store: &mut StoreReader) -> Option<Bytes> {
        owned(self.value(key, store))
    }

    fn read(&mut self, key: &[u8], store: &mut StoreReader) -> Option<(&[u8], Label)> {
        let (family, hash) = (Family::of(key), KeyHash::of(key));
        if let Some(cached) = self.cache.find(family, key, hash) {
            return Label::split(self.cache.value_at(cached)?);
        } else if let Some((_, row)) = self.unsaved.find(family, key, hash) {
            return Label::split(row?);
        }
        let row = store.get(self.shard, key);
        if row.is_none() && !self.cache.was_absent_before(hash) {
            return None;
        }
        let cached = self.cache.insert((family, key, hash), row.as_deref(), store);
        Label::split(self.cache.value_at(cached)?)
    }

    /// Says whether the row can now be read without waiting for the disk.
    pub fn try_to_load(&mut self, key: &[u8], is_pool: bool, store: &mut StoreReader) -> bool {
        if is_pool {
            return self.pools.has(key) || self.try_get_once(key, store).is_some();
        }
        let (family, hash) = (Family::of(key), KeyHash::of(key));
        if is_counter(family) {
            return self.try_to_load_counter(key, hash, store);
        } else if self.cache.find(family, key, hash).is_some() || self.unsaved.find(family, key, hash).is_some() {
            return true;
        }
        store
            .try_get(self.shard, key)
            .map(|row| self.cache.insert((family, key, hash), row.as_deref(), store))
            .is_some()
    }

    #[inline]
    fn change(&mut self, key: &[u8], labelled: Option<&[&[u8]]>) {
        let family = Family::of(key);
        if is_counter(family) {
            self.counters.forget(key, self.unsaved.epoch());
        }
        if self.cache.update(family, key, labelled) {
            self.unsaved.overwrite(family, key, labelled);
        } else {
            self.unsaved.write(family, key, labelled);
        }
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>, label: impl Into<Label>) {
        let label = label.into();
        self.note_change(key, value.map_or(0, <[u8]>::len), label.slot);
        match value {
            Some(value) => label.with_bytes(|label| self.change(key, Some(&[value, label]))),
            None => self.change(key, None),
        }
    }

    pub fn changes(&self) -> usize {
        let changed = &self.unsaved.changed;
        changed.len().max(changed.bytes() / ROW_BYTES) + self.pools.changed_keys().len()
    }

    pub fn is_frozen(&self) -> bool {
        self.unsaved.is_frozen()
    }

    /// Sets the changes so far aside for a checkpoint. They stay readable until [`thaw`](Self::thaw).
    pub fn freeze(&mut self, store: &mut StoreReader) -> Arc<ChangedRows> {
        self.encode_pools(store);
        if self.cache.is_bloated() {
            store.evict(take(&mut self.cache));
        }
        self.unsaved.freeze()
    }

    /// The frozen changes are in the store now, or are about to be forgotten with the rest.
    #[must_use = "it is large, and should be freed away from this thread"]
    pub fn thaw(&mut self) -> impl Send + use<> {
        self.unsaved.take_frozen()
    }

    /// Goes back to the last checkpoint.
    #[must_use = "it is large, and should be freed away from this thread"]
    pub fn forget_changes(&mut self) -> impl Send + use<> {
        self.watch = None;
        let changed = self.unsaved.take_changed();
        let counters = std::mem::replace(&mut self.counters, Counters::new(self.unsaved.epoch()));
        (changed, counters, take(&mut self.pools), take(&mut self.cache))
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
