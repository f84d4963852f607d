//! Rows that were read lately. It outlasts checkpoints, because a store read costs as much as a whole step.

use crate::{ChangedRows, store_reader::StoreReader};

const GENERATION_BYTES: usize = 4 << 20;

/// Two generations, so that making room never drops the hot rows all at once.
#[derive(Default)]
pub struct Cache {
    young: ChangedRows,
    old: ChangedRows,
}

impl Cache {
    pub fn read<T>(&mut self, key: &[u8], reader: impl FnOnce(Option<&[u8]>) -> T) -> Option<T> {
        if let Some(value) = self.young.get(key) {
            return Some(reader(value));
        }
        let value = self.old.get(key)?;
        self.young.insert(key, value);
        Some(reader(value))
    }

    pub fn insert(&mut self, key: &[u8], value: Option<&[u8]>, store: &mut StoreReader) {
        if self.young.bytes() >= GENERATION_BYTES {
            let fresh = ChangedRows::with_capacity(self.young.len());
            store.evict(std::mem::replace(&mut self.old, std::mem::replace(&mut self.young, fresh)));
        }
        self.young.insert(key, value);
    }

    /// Every change of a row must pass through here.
    pub fn update(&mut self, key: &[u8], value: Option<[&[u8]; 2]>) {
        for generation in [&mut self.young, &mut self.old] {
            if generation.get(key).is_some() {
                return generation.insert_parts(key, value);
            }
        }
    }

    /// Changes of length leave their old bytes behind, and reads that all hit would never make room.
    pub fn is_bloated(&self) -> bool {
        self.young.bytes() + self.old.bytes() > 4 * GENERATION_BYTES
    }
}
