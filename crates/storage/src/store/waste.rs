//! Whether so much of what a shard's runs hold is dead that all of them should be merged.
//!
//! Tiers alone would leave a dead row in place until its own tier is full, which for a large one may be never. But a
//! store that only grows must not be rewritten, so the rule looks at the dead rows and not at the runs' sizes.

use std::sync::Arc;

use super::{
    memory::Claim,
    merge::SMALL_BYTES,
    run::{Run, newest_entry},
    table::Probe,
};
use crate::error::Fault;

/// Each deletion hides a row, so at one deletion in this many entries there are two live rows at most for each deleted
/// one. That bounds the cost of the merge, and the deleted rows that a scan must pass.
const ENTRIES_FOR_A_DELETION: u64 = 4;
/// An overwrite makes no lookup, so only a sample can tell how many bytes it has left dead. With this many, a shard
/// that is a quarter dead passes for half dead once in 500 times.
const SAMPLES: usize = 32;
/// A shard is sampled again once this part of its bytes has been written or deleted.
const CHANGE_DIVISOR: u64 = 8;

pub struct Waste {
    /// Written or deleted since the last sample.
    changed_bytes: u64,
}

impl Waste {
    /// For runs that have never been sampled.
    pub fn unknown() -> Waste {
        Waste { changed_bytes: u64::MAX }
    }

    pub fn note_change(&mut self, bytes: u64) {
        self.changed_bytes = self.changed_bytes.saturating_add(bytes);
    }

    pub fn calls_for_a_merge(&mut self, runs: &[Arc<Run>]) -> Result<bool, Fault> {
        let total = |measure: fn(&Run) -> u64| runs.iter().map(|run| measure(run)).sum::<u64>();
        let bytes = total(Run::bytes);
        if bytes < SMALL_BYTES {
            return Ok(false);
        } else if ENTRIES_FOR_A_DELETION * total(Run::deletions) >= total(Run::entries) {
            return Ok(true);
        } else if runs.len() == 1 || self.changed_bytes < SMALL_BYTES.max(bytes / CHANGE_DIVISOR) {
            return Ok(false);
        }
        self.changed_bytes = 0;
        Ok(2 * dead_samples(runs, bytes)? >= SAMPLES)
    }
}

/// About how much a merge of these runs would write.
pub fn live_bytes(runs: &[Arc<Run>]) -> Result<u64, Fault> {
    let bytes: u64 = runs.iter().map(|run| run.bytes()).sum();
    Ok(bytes - bytes * dead_samples(runs, bytes.max(1))? as u64 / SAMPLES as u64)
}

fn dead_samples(runs: &[Arc<Run>], bytes: u64) -> Result<usize, Fault> {
    let mut random = fastrand::Rng::with_seed(bytes);
    (0..SAMPLES).map(|_| is_dead(runs, random.u64(..bytes), &mut random).map(usize::from)).sum()
}

/// Whether a newer run hides a random entry of the table that has this byte, counting through all the runs.
fn is_dead(runs: &[Arc<Run>], mut byte: u64, random: &mut fastrand::Rng) -> Result<bool, Fault> {
    for (place, run) in runs.iter().enumerate() {
        for table in run.tables() {
            if byte < table.bytes {
                let Some(picked) = table.pick(random)? else { return Ok(false) };
                let probe = Probe::new(&picked).claiming_at_most(Claim::None);
                return Ok(newest_entry(runs[place + 1..].iter().rev(), probe)?.is_some());
            }
            byte -= table.bytes;
        }
    }
    Ok(false)
}
