//! The lines by which a long command shows that it is getting on.

use std::time::{Duration, Instant};

pub const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Is due once in each period.
pub struct Every {
    period: Duration,
    last: Instant,
}

impl Every {
    pub fn new(period: Duration) -> Every {
        Every { period, last: Instant::now() }
    }

    pub fn is_due(&mut self) -> bool {
        let is_due = self.last.elapsed() >= self.period;
        if is_due {
            self.last = Instant::now();
        }
        is_due
    }
}

pub fn describe(stage: &str, done: usize, total: usize, bytes: u64) -> String {
    format!("{stage}: {done} of {total} shards, {} MB read", bytes / 1_000_000)
}
