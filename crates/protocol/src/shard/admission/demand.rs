//! How many runs a home is used to starting. A queue that comes with no more than those is more likely a fault's doing
//! than an overload's.

use crate::{MILLISECOND, Micros, SECOND};

/// What an open lane takes at once, however little came before.
const LEAST_BURST: usize = 4_096;
/// A new leader is sent all that waited for it.
const NEW_FOR: Micros = 500 * MILLISECOND;
const STRAGGLERS_COME_FOR: Micros = 5 * SECOND;

/// A surge is this many ticks in a row, each with so many times the usual. A burst is over sooner.
const SURGE_TICKS: u32 = 3;
const SURGE_FACTOR: f32 = 1.4;
/// No more starts than this on top, in all those ticks, could be chance.
const CHANCE: f32 = 16.0;
/// Time for its queue to show, at a home that few chains come back to.
const SURGE_LINGERS: Micros = 500 * MILLISECOND;

#[derive(Default)]
pub struct Demand {
    began: Micros,
    last_review: Micros,
    /// Since then.
    starts: u32,
    /// Starts a microsecond, over the last second or so.
    usual: f32,
    busy_ticks: u32,
    excess: f32,
    surge_until: Micros,
    stragglers_until: Micros,
}

impl Demand {
    pub fn new(now: Micros) -> Demand {
        Demand { began: now, last_review: now, ..Demand::default() }
    }

    pub fn add_one(&mut self) {
        self.starts += 1;
    }

    pub fn expect_stragglers(&mut self, now: Micros) {
        (self.stragglers_until, self.surge_until) = (now + STRAGGLERS_COME_FOR, 0);
    }

    /// The limit of an open lane, whose runs keep their places for `held` at most. No stall at the usual rate reaches it.
    pub fn most_under_way(&self, held: Micros, now: Micros) -> usize {
        if now - self.began < NEW_FOR { usize::MAX } else { LEAST_BURST.max((3.0 * self.usual * held as f32) as usize) }
    }

    /// Says whether there is a surge.
    pub fn review(&mut self, now: Micros) -> bool {
        let span = (now - std::mem::replace(&mut self.last_review, now)).max(1) as f32;
        let starts = std::mem::take(&mut self.starts) as f32;
        let excess = starts - SURGE_FACTOR * self.usual * span;
        (self.busy_ticks, self.excess) =
            if excess > 0.0 { (self.busy_ticks + 1, self.excess + excess) } else { (0, 0.0) };
        if self.busy_ticks >= SURGE_TICKS && self.excess > CHANCE && now >= self.stragglers_until {
            self.surge_until = now + SURGE_LINGERS;
        }
        let memory = ((now - self.began).min(SECOND) as f32).max(span);
        self.usual += (starts - self.usual * span) / memory;
        now < self.surge_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds of 500 starts a tick.
    fn surges(after_failover: bool, ticks: &[u32]) -> bool {
        let mut demand = Demand::new(0);
        let mut all = [500; 200].iter().chain(ticks).zip(1..);
        all.any(|(&starts, tick)| {
            if after_failover && tick == 200 {
                demand.expect_stragglers(tick * 50 * MILLISECOND);
            }
            demand.starts = starts;
            demand.review(tick * 50 * MILLISECOND)
        })
    }

    #[test]
    fn twice_the_usual_is_a_surge_unless_it_is_over_at_once_or_follows_a_failover() {
        assert!(surges(false, &[1_000; 3]));
        assert!(!surges(false, &[0, 0, 0, 0, 0, 0, 3_500, 500, 500, 500]));
        assert!(!surges(true, &[1_000; 20]));
    }
}
