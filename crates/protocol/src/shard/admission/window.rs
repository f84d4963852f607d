//! A narrower bound, for a lane whose runs all wait in one long queue. It follows the wait of the quickest, as FAST
//! TCP's window follows its round trip.
//!
//! One queue can be kept short without its server ever being idle. But if waits differ, the queues are many and each is
//! often empty: only more runs keep them all busy, and fill their batches. So uneven waits are left to be long.

use super::lane::Round;
use crate::{MILLISECOND, Micros, SECOND};

/// The target for the least wait, against what it is with no queue, and against how much longer the mean is.
const TIMES_BASE: f32 = 1.5;
const TIMES_JITTER: f32 = 3.0;
const MOST_FOR_JITTER: f32 = (400 * MILLISECOND) as f32;
/// The share of its error that the size makes up in the time of one run. More would overshoot.
const GAIN: f32 = 0.5;
/// What all the homes' windows gain in that time between them. Each gets as much of it as any other,
/// which evens out their shares though their targets differ a little.
const GROWTH: f32 = 6.0;
/// A window that is further from its target gains nothing. If that is no queue's doing, it then shuts, and is dropped.
const NEAR: f32 = 0.15;
/// It must get this share done of what was done without it. It may fall behind that by so much time, and so many runs.
const LEAST_SHARE: f32 = 2.0 / 3.0;
const LEEWAY: f32 = (100 * MILLISECOND) as f32;
const LEEWAY_IN_RUNS: f32 = 16.0;
/// It is judged by what was measured before it opened, which may no longer be true, and which it keeps anyone from
/// measuring again. If the queue is real, it comes back and opens another.
const LONGEST_LIFE: Micros = 20 * SECOND;
const LASTING: Micros = 3 * SECOND;

pub struct Window {
    size: f32,
    /// What the quickest runs take with no queue.
    base: f32,
    /// Runs done in a microsecond without it, and how many it has fallen behind its share of that.
    full_rate: f32,
    shortfall: f32,
    opened: Micros,
}

fn target(base: f32, round: &Round) -> f32 {
    (TIMES_BASE * base.max(round.common)).max((TIMES_JITTER * (round.mean - round.least)).min(MOST_FOR_JITTER))
}

impl Window {
    /// For a lane that has a queue, and so is doing all that it can. `None` unless it would take two thirds off the wait.
    pub fn new(base: f32, rate: f32, round: &Round, now: Micros) -> Option<Window> {
        let target = target(base, round);
        let size = (rate * target * round.mean / round.least).max(1.0);
        (round.least > 3.0 * target).then_some(Window { size, base, full_rate: rate, shortfall: 0.0, opened: now })
    }

    pub fn is_filled_by(&self, under_way: usize) -> bool {
        under_way as f32 >= self.size
    }

    pub fn free_beside(&self, under_way: usize) -> usize {
        (self.size.ceil() as usize).saturating_sub(under_way)
    }

    /// Whether it gets less done than no window did. Then what it took for a queue was something else.
    pub fn is_harmful(&self) -> bool {
        self.shortfall > self.full_rate * LEEWAY + LEEWAY_IN_RUNS
    }

    /// A wrong one is dropped sooner, and a burst is gone.
    pub fn has_lasted(&self, now: Micros) -> bool {
        now - self.opened >= LASTING
    }

    pub fn is_stale(&self, now: Micros) -> bool {
        now - self.opened >= LONGEST_LIFE
    }

    pub fn adjust(&mut self, round: &Round, under_way: usize, homes: usize) {
        let due = if round.was_full { LEAST_SHARE * self.full_rate * round.span } else { 0.0 };
        self.shortfall = (self.shortfall + due - round.count).max(0.0);
        self.base = self.base.min(round.least);
        let target = target(self.base, round);
        let error = (target - round.least) / target.max(round.least);
        let change = GAIN * error * self.size + if error > -NEAR { GROWTH / homes as f32 } else { 0.0 };
        // It shrinks only once it has drained, and grows only if it is used.
        let is_binding =
            if change < 0.0 { under_way as f32 <= self.size + 1.0 } else { self.is_filled_by(2 * under_way + 2) };
        if is_binding {
            self.size = (self.size + change * (round.span / round.mean).min(1.0)).max(1.0);
        }
    }
}
