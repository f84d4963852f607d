//! The changes that the store lacks: those since the last checkpoint began, over those of the checkpoint under way.

use std::sync::Arc;

use crate::changed_rows::{ChangedRow, ChangedRows, Family, Indexes, KeyHash, ValuePlace};

#[derive(Default)]
pub struct Unsaved {
    pub changed: ChangedRows,
    indexes: Indexes,
    frozen: Option<(Arc<ChangedRows>, Indexes)>,
}

impl Unsaved {
    /// The key's newest change.
    #[inline]
    pub fn find(&self, family: Family, key: &[u8], hash: KeyHash) -> Option<ChangedRow<'_>> {
        self.indexes.find(&self.changed, family, key, hash).or_else(|| {
            let (frozen, indexes) = self.frozen.as_ref()?;
            indexes.find(frozen, family, key, hash)
        })
    }

    #[inline]
    pub fn write(&mut self, family: Family, key: &[u8], value: Option<&[&[u8]]>) {
        self.indexes.write(&mut self.changed, family, key, value);
    }

    /// For a row that is likely to have changed already.
    #[inline]
    pub fn overwrite(&mut self, family: Family, key: &[u8], value: Option<&[&[u8]]>) {
        self.indexes.overwrite(&mut self.changed, family, key, value);
    }

    /// For a row that only this has changed since it set `place`.
    #[inline]
    pub fn rewrite(&mut self, place: &mut Option<ValuePlace>, family: Family, key: &[u8], value: &[&[u8]]) {
        self.changed.rewrite(place, family, key, value);
    }

    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.find(Family::of(key), key, KeyHash::of(key)).map(|(_, value)| value)
    }

    /// All changes of the keys with this prefix. Each key's come oldest first.
    pub fn with_prefix<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = ChangedRow<'a>> {
        let frozen = self.frozen.iter().flat_map(|(frozen, _)| frozen.with_prefix(prefix));
        frozen.chain(self.changed.with_prefix(prefix))
    }

    /// Takes the key of a change that [`with_prefix`](Self::with_prefix) gave, and not a copy of it.
    pub fn is_newest(&self, key: &[u8]) -> bool {
        self.find(Family::of(key), key, KeyHash::of(key)).is_some_and(|(newest, _)| std::ptr::eq(newest, key))
    }

    /// That of the changes being made. Each checkpoint begins another.
    pub fn epoch(&self) -> u64 {
        self.changed.epoch
    }

    /// The store has all changes of earlier epochs, unless they were forgotten.
    pub fn oldest_epoch(&self) -> u64 {
        self.frozen.as_ref().map_or(self.epoch(), |(frozen, _)| frozen.epoch)
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    pub fn freeze(&mut self) -> Arc<ChangedRows> {
        assert!(self.frozen.is_none(), "one checkpoint at a time");
        let (changed, indexes) = self.take_changed();
        self.frozen.insert((Arc::new(changed), indexes)).0.clone()
    }

    pub fn take_frozen(&mut self) -> impl Send + use<> {
        self.frozen.take()
    }

    pub fn take_changed(&mut self) -> (ChangedRows, Indexes) {
        let next = self.changed.successor();
        (std::mem::replace(&mut self.changed, next), std::mem::take(&mut self.indexes))
    }
}
