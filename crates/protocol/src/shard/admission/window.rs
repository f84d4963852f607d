//! A narrower bound, for a lane whose runs all wait in one long queue. It follows the wait of the quickest, as FAST
//! TCP's window follows its round trip.
//!
//! One queue can be kept short without its server ever being idle. But if waits differ, the queues are many and each is
//! often empty: only more runs keep them all busy, and fill their batches. So uneven waits are left to be long.

use super::lane::Round;
use crate::{MILLISECOND, SECOND};

/// The target for the least wait, against what it is with no queue, and against how much longer the mean is.
const TIMES_BASE: f32 = 1.5;
const TIMES_JITTER: f32 = 3.0;
const MOST_FOR_JITTER: f32 = (400 * MILLISECOND) as f32;
/// The share of its error that the size makes up in the time of one run. More would overshoot.
const GAIN: f32 = 0.5;
/// What it gains in that time whatever the wait. That is the same for every home, and so evens out their shares.
const GROWTH: f32 = 0.15;

pub struct Window {
    size: f32,
    /// What the quickest runs take with no queue.
    base: f32,
    /// Runs done in a microsecond while there was a queue, and for how long it has been under half of that.
    full_rate: f32,
    starved_for: f32,
}

fn target(base: f32, round: &Round) -> f32 {
    (TIMES_BASE * base.max(round.common)).max((TIMES_JITTER * (round.mean - round.least)).min(MOST_FOR_JITTER))
}

impl Window {
    /// For a lane that has a queue, and so is doing all that it can. `None` unless it would take two thirds off the wait.
    pub fn new(base: f32, rate: f32, round: &Round) -> Option<Window> {
        let target = target(base, round);
        let size = (rate * target * round.mean / round.least).max(1.0);
        (round.least > 3.0 * target).then_some(Window { size, base, full_rate: rate, starved_for: 0.0 })
    }

    pub fn is_filled_by(&self, under_way: usize) -> bool {
        under_way as f32 >= self.size
    }

    /// Whether it gets much less done than no window did. Then what it took for a queue was something else.
    pub fn is_harmful(&self) -> bool {
        self.starved_for >= SECOND as f32
    }

    pub fn adjust(&mut self, rate: f32, round: &Round, under_way: usize) {
        self.starved_for =
            if 2.0 * rate < self.full_rate { self.starved_for + round.span.min(round.mean) } else { 0.0 };
        self.base = self.base.min(round.least);
        let target = target(self.base, round);
        let error = (target - round.least) / target.max(round.least);
        let change = GAIN * error * self.size + GROWTH;
        // It shrinks only once it has drained, and grows only if it is used.
        let is_binding =
            if change < 0.0 { under_way as f32 <= self.size + 1.0 } else { self.is_filled_by(2 * under_way + 2) };
        if is_binding {
            self.size = (self.size + change * (round.span / round.mean).min(1.0)).max(1.0);
        }
    }
}
