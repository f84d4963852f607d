//! What a node's tables may keep in memory, as a share of the node's, however many rows they have.
//!
//! That is only filters and indexes. Rows are left to the page cache beneath the store, and to each shard's cache above it.
//!
//! Most reads are of absent keys, and ask the filter of every run. A filter in memory answers ten times sooner than one
//! that is read in pages, and asking a small run costs as much as asking a large one. So small runs come first.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

/// Once this part of the node's memory is resident, merged runs get no more.
const RESIDENT_DIVISOR: usize = 16;
const LEAST_RESIDENT_BYTES: usize = 24 << 20;

/// When a filter or an index that has been read may stay in memory, from the weakest claim to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    None,
    WithinHalfOfTheBudget,
    WithinTheBudget,
    Always,
}

impl Claim {
    /// Runs as small as a checkpoint are few, however long the history.
    pub fn of_run(entries: u64) -> Claim {
        match entries {
            ..50_000 => Claim::Always,
            50_000..2_000_000 => Claim::WithinTheBudget,
            _ => Claim::WithinHalfOfTheBudget,
        }
    }
}

/// Shared by all of a node's tables.
pub struct TableMemory {
    resident_bytes: AtomicUsize,
    budget_bytes: usize,
}

impl TableMemory {
    pub fn new(node_bytes: usize) -> TableMemory {
        TableMemory { resident_bytes: 0.into(), budget_bytes: LEAST_RESIDENT_BYTES.max(node_bytes / RESIDENT_DIVISOR) }
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes.load(Ordering::Relaxed)
    }

    pub fn has_room_for(&self, claim: Claim) -> bool {
        match claim {
            Claim::None => false,
            Claim::WithinHalfOfTheBudget => self.resident_bytes() < self.budget_bytes / 2,
            Claim::WithinTheBudget => self.resident_bytes() < self.budget_bytes,
            Claim::Always => true,
        }
    }

    pub fn keep<T>(self: &Arc<Self>, value: T, bytes: usize) -> Resident<T> {
        self.resident_bytes.fetch_add(bytes, Ordering::Relaxed);
        Resident { value, bytes, memory: self.clone() }
    }

    /// As if other shards had taken it all.
    #[cfg(test)]
    pub fn spent() -> TableMemory {
        TableMemory { resident_bytes: LEAST_RESIDENT_BYTES.into(), ..TableMemory::new(0) }
    }
}

/// Counts against the budget until it is dropped.
pub struct Resident<T> {
    value: T,
    bytes: usize,
    memory: Arc<TableMemory>,
}

impl<T> Deref for Resident<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Drop for Resident<T> {
    fn drop(&mut self) {
        self.memory.resident_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_room_for_runs(memory: &TableMemory) -> [bool; 3] {
        [40_000, 640_000, 10_000_000].map(|entries| memory.has_room_for(Claim::of_run(entries)))
    }

    #[test]
    fn a_large_run_never_takes_the_memory_that_small_ones_will_want() {
        let memory = Arc::new(TableMemory::new(0));
        let sections = std::iter::from_fn(|| has_room_for_runs(&memory)[2].then(|| memory.keep((), 24 << 10)));
        let _kept: Vec<_> = sections.take(10_000).collect();
        assert_eq!(has_room_for_runs(&memory), [true, true, false]);
    }

    #[test]
    fn a_larger_node_keeps_large_filters_until_half_of_its_budget_is_spent() {
        let memory = Arc::new(TableMemory::new(2 << 30));
        for (megabytes, expected) in [(63, [true, true, true]), (64, [true, true, false]), (128, [true, false, false])]
        {
            let _kept = memory.keep((), megabytes << 20);
            assert_eq!(has_room_for_runs(&memory), expected);
        }
    }
}
