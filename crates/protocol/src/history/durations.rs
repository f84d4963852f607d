//! A histogram of how long runs took, from their start until their end was durable.

use serde::{Deserialize, Serialize};

use crate::{MILLISECOND, Micros};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunDurations {
    /// One count for each of [`RunDurations::BOUNDS_MS`], and one for the runs that took longer. Not cumulative.
    pub counts: [u64; RunDurations::BOUNDS_MS.len() + 1],
    pub total_micros: u64,
}

impl RunDurations {
    /// Closest together where a few flushes end up. The last is a week.
    #[rustfmt::skip]
    pub const BOUNDS_MS: [u64; 28] = [
        2, 5, 10, 15, 18, 20, 22, 25, 30, 40, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 5_000, 10_000, 30_000, 60_000,
        300_000, 900_000, 3_600_000, 21_600_000, 86_400_000, 604_800_000,
    ];

    pub(crate) fn add(&mut self, took: Micros) {
        self.counts[Self::BOUNDS_MS.partition_point(|&bound| bound * MILLISECOND < took)] += 1;
        self.total_micros = self.total_micros.saturating_add(took);
    }
}
