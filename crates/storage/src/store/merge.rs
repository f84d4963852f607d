//! Merging runs of like size, so that a row is rewritten only a few times and a read asks only a few filters, and
//! merging all of a shard's runs when much of what they hold has been deleted.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
};

use super::{
    overlay::Overlay,
    run::{Run, RunWriter},
    table::TableFolder,
};
use crate::{error::Fault, system::lower_thread_priority};

/// This many runs of one tier are merged into one.
const FAN_IN: usize = 16;
/// A tier reaches down to this fraction of its largest run.
const TIER_SPREAD: u64 = 8;
/// All runs below this size are of one tier.
const SMALL_BYTES: u64 = 256 << 10;
/// All runs are merged once one entry in this many is a deletion. Each deletion hides a row, so there are then two live
/// rows at most for each deleted one, which bounds the cost of the merge.
const ENTRIES_FOR_A_DELETION: u64 = 4;
/// On top of the store thread's.
const PRIORITY_STEPS: i32 = 5;

/// The newest tier that is full, given the runs' sizes, oldest first.
///
/// Only neighbours may merge, so a tier also takes in any smaller runs that lie among or before its own.
pub fn choose(sizes: &[u64]) -> Option<Range<usize>> {
    let mut chosen = None;
    let mut start = 0;
    while let Some(&largest) = sizes[start..].iter().max() {
        let least = if largest < SMALL_BYTES { 0 } else { largest / TIER_SPREAD };
        let end = sizes.iter().rposition(|&size| size >= least)? + 1;
        if end - start >= FAN_IN {
            chosen = Some(start..end);
        }
        start = end;
    }
    chosen
}

/// Whether all of a shard's runs should be merged, which drops the deleted rows together with their deletions.
///
/// Tiers alone would leave a deleted row in place until its own tier is full, which for a large one may be never.
pub fn is_wasteful(runs: &[Arc<Run>]) -> bool {
    let total = |measure: fn(&Run) -> u64| runs.iter().map(|run| measure(run)).sum::<u64>();
    total(Run::bytes) >= SMALL_BYTES && ENTRIES_FOR_A_DELETION * total(Run::deletions) >= total(Run::entries)
}

/// A merge under way, on a thread of its own. Its inputs change places only when an older merge is taken in.
pub struct Merge {
    pub inputs: Range<usize>,
    flags: Arc<Flags>,
    thread: JoinHandle<Result<Run, Fault>>,
}

#[derive(Default)]
struct Flags {
    is_cancelled: AtomicBool,
    has_ended: AtomicBool,
}

impl Merge {
    pub fn start(
        folder: Arc<TableFolder>,
        runs: &[Arc<Run>],
        inputs: Range<usize>,
        on_end: impl FnOnce() + Send + 'static,
    ) -> io::Result<Merge> {
        let (older, runs) = (runs[..inputs.start].to_vec(), runs[inputs.clone()].to_vec());
        let resident = folder.memory.allowance_for_merge(runs.iter().map(|run| run.entries()).sum());
        let flags = Arc::new(Flags::default());
        let shared = flags.clone();
        let thread = thread::Builder::new().name("store-merge".into()).spawn(move || {
            lower_thread_priority(PRIORITY_STEPS);
            let merged = merge(&runs, RunWriter::new(folder, resident, older), &shared.is_cancelled);
            shared.has_ended.store(true, Ordering::Release);
            on_end();
            merged
        })?;
        Ok(Merge { inputs, flags, thread })
    }

    pub fn has_ended(&self) -> bool {
        self.flags.has_ended.load(Ordering::Acquire)
    }

    /// Waits for the merged run.
    pub fn finish(self) -> Result<Run, Fault> {
        self.thread.join().unwrap_or_else(|_| Err(Fault::Damage("a merge panicked".into())))
    }

    pub fn cancel(self) -> Result<(), Fault> {
        self.flags.is_cancelled.store(true, Ordering::Relaxed);
        Ok(self.finish()?.remove_files()?)
    }
}

fn merge(runs: &[Arc<Run>], mut writer: RunWriter, is_cancelled: &AtomicBool) -> Result<Run, Fault> {
    let entries = Overlay::new(runs.iter().map(|run| run.scan()))?;
    entries.take_while(|_| !is_cancelled.load(Ordering::Relaxed)).try_for_each(|entry| writer.add(entry?))?;
    writer.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEBIBYTE: u64 = 1 << 20;

    #[test]
    fn a_full_tier_merges_without_the_large_run_beneath_it() {
        let mut sizes = vec![100 * MEBIBYTE];
        sizes.extend([MEBIBYTE; FAN_IN - 1]);
        assert_eq!(choose(&sizes), None);
        sizes.push(MEBIBYTE);
        assert_eq!(choose(&sizes), Some(1..FAN_IN + 1));
    }

    #[test]
    fn checkpoints_of_wildly_different_sizes_leave_few_runs_and_are_seldom_rewritten() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut sizes, mut rewritten) = (Vec::new(), 0);
        for _ in 0..5_000 {
            sizes.push(1 << random.u32(6..24));
            while let Some(inputs) = choose(&sizes) {
                let merged: u64 = sizes[inputs.clone()].iter().sum();
                sizes.splice(inputs, [merged]);
                rewritten += merged;
            }
            assert!(sizes.len() < 4 * FAN_IN);
        }
        assert!(rewritten < 5 * sizes.iter().sum::<u64>());
    }
}
