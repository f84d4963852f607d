//! How many requests this process has given a retryable error, and why.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_protocol::Unavailable;

const SECOND: Duration = Duration::from_secs(1);

/// The requests that were refused for one reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    /// Since the process started.
    pub total: u64,
    /// In the last whole second.
    pub last_second: u64,
}

#[derive(Default)]
pub struct Refusals(Mutex<BTreeMap<Unavailable, Tally>>);

struct Tally {
    refused: Refused,
    this_second: u64,
    second_began: Instant,
}

impl Refusals {
    pub fn count(&self, why: Unavailable, now: Instant) {
        let mut tallies = self.0.lock();
        let tally =
            tallies.entry(why).or_insert(Tally { refused: Refused::default(), this_second: 0, second_began: now });
        tally.advance(now);
        tally.refused.total += 1;
        tally.this_second += 1;
    }

    pub fn so_far(&self, now: Instant) -> BTreeMap<Unavailable, Refused> {
        self.0.lock().iter_mut().map(|(&why, tally)| (why, tally.advance(now))).collect()
    }
}

impl Tally {
    fn advance(&mut self, now: Instant) -> Refused {
        let seconds = (now - self.second_began).as_secs() as u32;
        if seconds > 0 {
            let ended = std::mem::take(&mut self.this_second);
            self.refused.last_second = if seconds == 1 { ended } else { 0 };
            self.second_began += SECOND * seconds;
        }
        self.refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_last_whole_second_and_the_total_stays() {
        let (refusals, start) = (Refusals::default(), Instant::now());
        (0..25).for_each(|tenth| refusals.count(Unavailable::SlowShard, start + SECOND / 10 * tenth));
        let after = |seconds| refusals.so_far(start + SECOND.mul_f32(seconds))[&Unavailable::SlowShard];

        assert_eq!(after(2.5), Refused { total: 25, last_second: 10 });
        assert_eq!(after(3.5), Refused { total: 25, last_second: 5 });
        assert_eq!(after(4.5), Refused { total: 25, last_second: 0 });
    }
}
