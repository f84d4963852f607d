//! A concurrency limit that settles where runs queue for [`TARGET`], whatever the cluster's speed.
//!
//! Each run that ends adds up to one permit if it waited less, and takes up to one if it waited more. So the limit doubles
//! in a run's time while nothing queues, as in TCP's slow start, and a queue that is twice too long halves it.
//!
//! A long wait may also be a distance, a stall or a slow external system, which fewer runs would not shorten. So a limit
//! that is far from being reached ignores waits, unless they keep rising: only a queue does that.

use crate::{MILLISECOND, Micros};

/// Long enough to keep every queue on a route busy, and to ride out a failover.
pub const TARGET: Micros = 300 * MILLISECOND;
const LEAST_PERMITS: f32 = 4.0;
/// So many runs in a row that met the smallest limit and were still late show that the wait is no queue.
const LATE_AT_THE_LEAST: u8 = 8;
/// With a longer one, a mistake would let every client time out.
const LONGEST_BASE: Micros = 1_000 * MILLISECOND;
const ROUND: Micros = 20 * MILLISECOND;
const LEAST_RUNS_IN_A_ROUND: u32 = 2;
/// A rise of so much shows a queue. Those that enter it then wait longer than those that leave, so it is below the target.
const RISE: Micros = TARGET * 2 / 3;
/// A rise counts only by so much in each round, so that neither one jump nor noise adds up to that.
const LARGEST_STEP: Micros = RISE / 9;
/// A rise is forgotten at this part of the time that passes, so that a slow drift does not add up either.
const DRIFT: Micros = 16;

pub struct Limit {
    /// Permits are taken in sixteenths, which add up exactly.
    used: f32,
    size: f32,
    first_size: f32,
    target: Micros,
    /// The part of a wait that has proved to be no queue.
    base: Micros,
    /// Waits include a time that nothing measures, so the base is taken from where a rise began.
    has_unknown_base: bool,
    late_at_the_least: u8,
    trend: Trend,
}

/// The least wait of each round, as in CoDel, and a cumulative sum of its changes.
#[derive(Default)]
struct Trend {
    least: Micros,
    rise: Micros,
    began: Micros,
    runs: u32,
    least_so_far: Option<Micros>,
}

/// A run that has been through.
#[derive(Clone, Copy)]
pub struct Sample {
    pub wait: Micros,
    pub permits: f32,
}

impl Limit {
    pub fn new(size: f32) -> Limit {
        let size = size.max(LEAST_PERMITS);
        Limit {
            used: 0.0,
            size,
            first_size: size,
            target: TARGET,
            base: 0,
            has_unknown_base: false,
            late_at_the_least: 0,
            trend: Trend::default(),
        }
    }

    /// For the calls to an external system.
    pub fn with_unknown_base(size: f32) -> Limit {
        Limit { has_unknown_base: true, ..Limit::new(size) }
    }

    /// For work that nobody waits for, and that should leave the queues short for others.
    pub fn with_target(size: f32, target: Micros) -> Limit {
        Limit { target, ..Limit::new(size) }
    }

    /// Takes permits, or gives them back.
    pub fn add(&mut self, permits: f32) {
        self.used += permits;
    }

    pub fn used(&self) -> f32 {
        self.used
    }

    pub fn is_reached(&self) -> bool {
        self.used >= self.size
    }

    pub fn size(&self) -> f32 {
        self.size
    }

    pub fn first_size(&self) -> f32 {
        self.first_size
    }

    /// Of the last round.
    pub fn least_wait(&self) -> Micros {
        self.trend.least
    }

    /// Goes by each run's own wait.
    pub fn follow_mean(&mut self, sample: Sample, now: Micros) {
        self.watch_trend(sample.wait, now);
        self.adjust(sample);
    }

    /// Goes by the quickest runs, so that those which go on to wait somewhere else are not held against it.
    pub fn follow_least(&mut self, sample: Sample, now: Micros) {
        self.watch_trend(sample.wait, now);
        self.adjust(Sample { wait: sample.wait.min(self.trend.least), ..sample });
    }

    fn watch_trend(&mut self, wait: Micros, now: Micros) {
        if !self.trend.add(wait, now) {
            return;
        }
        self.base = self.base.min(self.trend.least);
        if self.trend.rise >= RISE && !self.is_in_use() {
            let before = self.trend.least.saturating_sub(std::mem::take(&mut self.trend.rise));
            self.base = if self.has_unknown_base { before } else { self.base };
            self.size = self.used.max(LEAST_PERMITS);
        }
    }

    fn adjust(&mut self, Sample { wait, permits }: Sample) {
        let (queue, target) = (wait.saturating_sub(self.base) as f32, self.target as f32);
        // The last term is the same for every home that shares a queue, and so evens out their shares.
        let change = permits * ((target - queue) / target.max(queue) + 1.0 / self.size);
        if self.is_in_use() || (change > 0.0 && self.size < self.first_size) {
            self.size = (self.size + change).max(LEAST_PERMITS);
        }
        let is_at_the_least = self.size == LEAST_PERMITS && self.used <= LEAST_PERMITS && queue > target;
        self.late_at_the_least = if is_at_the_least { self.late_at_the_least + 1 } else { 0 };
        if self.late_at_the_least >= LATE_AT_THE_LEAST {
            self.late_at_the_least = 0;
            // In the cluster, others' runs or copies may have made that wait. While the limit grows again, the base can fall.
            (self.base, self.size) = match self.has_unknown_base {
                true => (wait, self.first_size),
                false => (wait.min(LONGEST_BASE), self.size),
            };
        }
    }

    fn is_in_use(&self) -> bool {
        2.0 * self.used >= self.size
    }
}

impl Trend {
    /// Says whether that has ended a round.
    fn add(&mut self, wait: Micros, now: Micros) -> bool {
        let least = self.least_so_far.map_or(wait, |least| least.min(wait));
        (self.least_so_far, self.runs) = (Some(least), self.runs + 1);
        if self.runs < LEAST_RUNS_IN_A_ROUND || now - self.began < ROUND {
            return false;
        }
        let risen = self.rise + least.min(self.least + LARGEST_STEP);
        let rise = risen.saturating_sub(self.least + (now - self.began) / DRIFT);
        *self = Trend { least, rise, began: now, runs: 0, least_so_far: None };
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::SECOND;

    /// For 30 s, so many runs a second ask for one queue of this `capacity`, and then take a `delay` that is no queue. Gives
    /// how many a second were let in during the last 10 s, and the last one's wait.
    fn settle(first_size: f32, offer: u64, capacity: u64, delay: Micros) -> (u64, Micros) {
        let (mut limit, mut runs) = (Limit::new(first_size), VecDeque::new());
        let (mut free_at_nanos, mut admitted, mut last_wait) = (0, 0, 0);
        for now in (0..30 * offer).map(|number| number * SECOND / offer) {
            while let Some((began, ended)) = runs.pop_front_if(|(_, ended)| *ended <= now) {
                last_wait = ended - began;
                limit.follow_mean(Sample { wait: last_wait, permits: 1.0 }, ended);
                limit.add(-1.0);
            }
            if !limit.is_reached() {
                limit.add(1.0);
                free_at_nanos = free_at_nanos.max(1_000 * now) + 1_000 * SECOND / capacity;
                runs.push_back((now, free_at_nanos / 1_000 + delay));
                admitted += u64::from(now >= 20 * SECOND);
            }
        }
        (admitted / 10, last_wait)
    }

    #[test]
    fn an_overload_keeps_its_bottleneck_busy_and_its_queue_near_the_target_at_any_speed() {
        for (first_size, capacity) in [(128.0, 50), (128.0, 50_000), (100_000.0, 50), (100_000.0, 5_000)] {
            let (rate, wait) = settle(first_size, 2 * capacity, capacity, 0);
            assert!(rate >= capacity * 97 / 100, "{first_size} {capacity}: {rate}");
            assert!((TARGET / 2..2 * TARGET).contains(&wait), "{first_size} {capacity}: {wait}");
        }
    }

    #[test]
    fn a_long_delay_that_is_no_queue_keeps_nobody_out_for_long() {
        for first_size in [128.0, 100_000.0] {
            assert_eq!(settle(first_size, 1_000, 1_000_000, 2 * TARGET).0, 1_000, "{first_size}");
        }
    }

    #[test]
    fn a_delay_that_is_too_long_for_a_base_still_lets_some_runs_in() {
        let mut limit = Limit::new(LEAST_PERMITS);
        limit.add(LEAST_PERMITS);
        (1..1_000).for_each(|second| limit.follow_mean(Sample { wait: 5 * SECOND, permits: 1.0 }, second * SECOND));
        assert_eq!(limit.size(), LEAST_PERMITS);
    }
}
