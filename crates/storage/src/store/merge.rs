//! Merging runs of like size, so that a row is rewritten only a few times and a read asks only a few filters.

use std::{
    io, iter,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::{FairMutex, FairMutexGuard};

use super::{
    deletions::Deletions,
    overlay::Overlay,
    run::{Run, RunWriter},
    table::{Purpose, STEP_BYTES, TableFolder},
};
use crate::{Space, error::Fault, system::lower_thread_priority};

/// This many runs of one tier are merged into one.
const FAN_IN: usize = 16;
/// A tier reaches down to this fraction of its largest run.
const TIER_SPREAD: u64 = 8;
/// All runs below this size are of one tier.
pub const SMALL_BYTES: u64 = 256 << 10;
/// On top of the store thread's.
const PRIORITY_STEPS: i32 = 5;
/// A merge no longer waits for a permit once this many runs have been added since it was due.
const RUNS_BEFORE_HURRYING: usize = FAN_IN / 2;

/// Merges take turns on two cores. Shards fill their tiers at much the same time, and would take every core at once.
static TURNS: [FairMutex<()>; 2] = [const { FairMutex::new(()) }; 2];

/// A merge holds megabytes of buffers, and leaves every read more filters to ask until it ends. So only two small merges and
/// two large ones are under way at a time, besides any that are in a hurry.
static PERMITS: [[FairMutex<()>; 2]; 2] = [const { [const { FairMutex::new(()) }; 2] }; 2];
pub const LARGE_MERGE_BYTES: u64 = 128 << 20;
const LOOK_AT_FLAGS_EVERY: Duration = Duration::from_millis(50);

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

/// A merge under way, on a thread of its own. Its inputs change places only when an older merge is taken in.
pub struct Merge {
    pub inputs: Range<usize>,
    pub began: Instant,
    flags: Arc<Flags>,
    thread: JoinHandle<Result<Option<Run>, Fault>>,
}

#[derive(Default)]
struct Flags {
    is_cancelled: AtomicBool,
    is_hurried: AtomicBool,
    has_ended: AtomicBool,
}

impl Flags {
    /// `None` if the merge can wait no longer.
    fn wait_for<'a>(&self, permit: &'a FairMutex<()>) -> Option<FairMutexGuard<'a, ()>> {
        let may_wait = |_: &()| !self.is_cancelled.load(Ordering::Relaxed) && !self.is_hurried.load(Ordering::Relaxed);
        iter::repeat(()).take_while(may_wait).find_map(|()| permit.try_lock_for(LOOK_AT_FLAGS_EVERY))
    }
}

impl Merge {
    pub fn start(
        folder: Arc<TableFolder>,
        runs: &[Arc<Run>],
        inputs: Range<usize>,
        on_end: impl FnOnce() + Send + 'static,
    ) -> io::Result<Merge> {
        let (older, runs) = (runs[..inputs.start].to_vec(), runs[inputs.clone()].to_vec());
        let core = usize::from(folder.shard.0) % TURNS.len();
        let total = |measure: fn(&Run) -> u64| runs.iter().map(|run| measure(run)).sum::<u64>();
        let deletions = Deletions::over(older, total(Run::deletions), total(Run::entries));
        let purpose = if runs.iter().all(|run| run.is_checkpoint) { Purpose::Interim } else { Purpose::Lasting };
        let is_large = total(Run::entry_bytes) >= LARGE_MERGE_BYTES;
        let (turns, permit) = (&TURNS[core], &PERMITS[core][usize::from(is_large)]);
        let flags = Arc::new(Flags::default());
        let shared = flags.clone();
        let delay = crate::slow_syncs::SyncDelay::of_this_thread();
        let thread = thread::Builder::new().name("store-merge".into()).spawn(move || {
            delay.apply_to_this_thread();
            lower_thread_priority(PRIORITY_STEPS);
            let _permit = shared.wait_for(permit);
            let has_room = || Space::of(&folder.path).unwrap_or_default().usable_bytes() > 0;
            let may_go_on = || !shared.is_cancelled.load(Ordering::Relaxed) && has_room();
            let merged = merge(&runs, RunWriter::new(folder.clone(), purpose, deletions), turns, may_go_on);
            shared.has_ended.store(true, Ordering::Release);
            on_end();
            merged
        })?;
        Ok(Merge { inputs, began: Instant::now(), flags, thread })
    }

    /// Takes the number of runs that the shard has now.
    pub fn hurry_if_behind(&self, runs: usize) {
        self.flags.is_hurried.store(runs - self.inputs.end >= RUNS_BEFORE_HURRYING, Ordering::Relaxed);
    }

    pub fn has_ended(&self) -> bool {
        self.flags.has_ended.load(Ordering::Acquire)
    }

    /// Waits for the merged run. `None` if the merge was given up, since the disk was filling.
    pub fn finish(self) -> Result<Option<Run>, Fault> {
        self.thread.join().unwrap_or_else(|_| Err(Fault::Damage("a merge panicked".into())))
    }

    pub fn cancel(self) -> Result<(), Fault> {
        self.flags.is_cancelled.store(true, Ordering::Relaxed);
        Ok(self.finish()?.iter().try_for_each(Run::remove_files)?)
    }
}

fn merge(
    runs: &[Arc<Run>],
    mut writer: RunWriter,
    turns: &FairMutex<()>,
    may_go_on: impl Fn() -> bool,
) -> Result<Option<Run>, Fault> {
    let mut entries = Overlay::new(runs.iter().cloned().map(Run::all_blocks), &[])?;
    while take_turn(&mut entries, &mut writer, turns)? {
        if !may_go_on() {
            writer.finish()?.remove_files()?;
            return Ok(None);
        }
        writer.write_if_due()?;
    }
    writer.finish().map(Some)
}

/// Says whether there may be more entries.
fn take_turn(entries: &mut Overlay, writer: &mut RunWriter, turns: &FairMutex<()>) -> Result<bool, Fault> {
    let (_turn, mut bytes) = (turns.lock(), 0);
    while bytes < STEP_BYTES / 4 {
        let Some(entry) = entries.next()? else { return Ok(false) };
        bytes += entry.bytes();
        writer.add(entry)?;
    }
    Ok(true)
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
