//! What a node's tables may keep in memory, as a share of the node's, however many rows they have.
//!
//! Most reads are of absent keys, and ask the filter of every run. A filter in memory answers ten times sooner than one
//! that is read in pieces, and asking a small run costs as much as asking a large one. So small runs come first.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use lsm_tree::Cache;

pub const FILTER_BITS_FOR_EACH_KEY: u8 = 12;

/// The cache holds rows, and the pieces of filters and indexes. It is small because the page cache lies beneath it.
const CACHE_DIVISOR: u64 = 512;
const LEAST_CACHE_BYTES: u64 = 16 << 20;
/// Once this part of the node's memory is resident, merged runs get no more.
const RESIDENT_DIVISOR: u64 = 16;
const LEAST_RESIDENT_BYTES: u64 = 24 << 20;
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
    budget_bytes: u64,
}

impl TableMemory {
    pub fn new(node_bytes: usize) -> TableMemory {
        let node_bytes = node_bytes as u64;
        TableMemory {
            cache: Arc::new(Cache::with_capacity_bytes(LEAST_CACHE_BYTES.max(node_bytes / CACHE_DIVISOR))),
            resident_bytes: 0.into(),
            budget_bytes: LEAST_RESIDENT_BYTES.max(node_bytes / RESIDENT_DIVISOR),
        }
    }

    /// A large run's filter stays in memory only if that leaves half of the budget for small runs.
    pub fn allowance_for_merge(&self, entries: u64) -> Resident {
        let resident = self.resident_bytes.load(Ordering::Relaxed);
        let has_room = if entries <= SMALL_RUN_ENTRIES {
            resident < self.budget_bytes
        } else {
            resident + entries * u64::from(FILTER_BITS_FOR_EACH_KEY) / 8 <= self.budget_bytes / 2
        };
        if has_room { Resident::Filter } else { Resident::Nothing }
    }

    /// As if other shards had taken it all.
    #[cfg(test)]
    pub fn spent() -> TableMemory {
        TableMemory { resident_bytes: LEAST_RESIDENT_BYTES.into(), ..TableMemory::new(0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_run_never_takes_the_memory_that_small_ones_will_want() {
        assert_eq!(TableMemory::new(0).allowance_for_merge(640_000), Resident::Filter);
        assert_eq!(TableMemory::new(0).allowance_for_merge(10_000_000), Resident::Nothing);
    }

    #[test]
    fn a_larger_node_keeps_large_filters_until_half_of_its_budget_is_spent() {
        let memory = TableMemory::new(2 << 30);
        assert_eq!(memory.allowance_for_merge(10_000_000), Resident::Filter);
        memory.resident_bytes.store(60 << 20, Ordering::Relaxed);
        assert_eq!(memory.allowance_for_merge(10_000_000), Resident::Nothing);
        assert_eq!(memory.allowance_for_merge(640_000), Resident::Filter);
        memory.resident_bytes.store(128 << 20, Ordering::Relaxed);
        assert_eq!(memory.allowance_for_merge(640_000), Resident::Nothing);
    }
}
