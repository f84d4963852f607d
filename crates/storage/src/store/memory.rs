//! What a node's tables may keep in memory, so that it does not grow with their rows.
//!
//! Most reads are of absent keys, and ask the filter of every run. A filter in memory answers ten times sooner than one
//! that is read in pieces, and asking a small run costs as much as asking a large one. So memory goes to small runs.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use lsm_tree::Cache;

/// For rows, and for the pieces of filters and indexes.
const CACHE_BYTES: u64 = 16 << 20;
/// Once this much is resident, merged runs get no more.
const RESIDENT_BYTES: u64 = 24 << 20;
const SMALL_RUN_ENTRIES: u64 = 2_000_000;

/// Which parts of a table stay in memory. The others are written in pieces, and read through the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resident {
    /// For checkpoints, which are few and small however long the history.
    FilterAndIndex,
    Filter,
    Nothing,
}

/// Shared by all of a node's tables.
pub struct TableMemory {
    pub cache: Arc<Cache>,
    pub resident_bytes: AtomicU64,
}

impl TableMemory {
    pub fn new() -> TableMemory {
        TableMemory { cache: Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)), resident_bytes: 0.into() }
    }

    pub fn allowance_for_merge(&self, entries: u64) -> Resident {
        let has_room = self.resident_bytes.load(Ordering::Relaxed) < RESIDENT_BYTES;
        if has_room && entries <= SMALL_RUN_ENTRIES { Resident::Filter } else { Resident::Nothing }
    }

    /// As if other shards had taken it all.
    #[cfg(test)]
    pub fn spent() -> TableMemory {
        TableMemory { resident_bytes: RESIDENT_BYTES.into(), ..TableMemory::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_run_never_takes_the_memory_that_small_ones_will_want() {
        assert_eq!(TableMemory::new().allowance_for_merge(640_000), Resident::Filter);
        assert_eq!(TableMemory::new().allowance_for_merge(10_000_000), Resident::Nothing);
    }
}
