//! How quickly, and with what status, this process has answered its application's HTTP requests.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Like the CPU time beside it in the counters, it belongs to the process, and outlasts the boots of its node.
static SO_FAR: Mutex<Option<Answers>> = Mutex::new(None);

/// How many requests got each status, and how long they took.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers {
    /// From 1xx to 5xx.
    pub by_status_class: [u64; 5],
    /// One count for each of [`Answers::BOUNDS_MICROS`], and one for what was slower than all. Not cumulative.
    pub by_latency: [u64; Answers::BOUNDS_MICROS.len() + 1],
    pub total_micros: u64,
}

impl Answers {
    /// Closest together where one or two flushes end up.
    pub const BOUNDS_MICROS: [u64; 26] = [
        500, 1_000, 2_000, 4_000, 6_000, 8_000, 10_000, 12_000, 14_000, 16_000, 18_000, 20_000, 22_000, 25_000, 30_000,
        40_000, 50_000, 75_000, 100_000, 150_000, 250_000, 500_000, 1_000_000, 2_500_000, 5_000_000, 10_000_000,
    ];

    /// Counts one answer.
    pub fn record(status: u16, took: Duration) {
        SO_FAR.lock().get_or_insert_default().add(status, took.as_micros() as u64);
    }

    pub(crate) fn so_far() -> Option<Answers> {
        SO_FAR.lock().clone()
    }

    fn add(&mut self, status: u16, micros: u64) {
        self.by_status_class[usize::from(status / 100).clamp(1, 5) - 1] += 1;
        self.by_latency[Self::BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += 1;
        self.total_micros += micros;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_belongs_to_its_own_bucket_and_nothing_falls_off_the_end() {
        let mut answers = Answers::default();
        answers.add(200, 1_000);
        answers.add(503, 1_001);
        answers.add(999, 60_000_000);

        assert_eq!(answers.by_latency[..3], [0, 1, 1]);
        assert_eq!(answers.by_latency.last(), Some(&1));
        assert_eq!(answers.by_status_class, [0, 1, 0, 0, 2]);
    }
}
