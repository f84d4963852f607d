//! A bound on a lane's runs under way, which follows the wait of the quickest, as FAST TCP's follows its round trip.
//!
//! If all runs wait alike, they share one queue, and it can be short without its server ever being idle. If their waits
//! differ, the queues are many and each is often empty: only more runs keep them busy, and fill their batches.

use super::lane::Round;
use crate::{MILLISECOND, SECOND};

/// The most that uneven waits may raise the target to, and the most that anything may.
const ROOM_FOR_JITTER: f32 = (120 * MILLISECOND) as f32;
const LONGEST_TARGET: f32 = SECOND as f32;
/// The share of its error that the size makes up in the time of one run. More would overshoot.
const GAIN: f32 = 0.5;
/// The share of its first size that it gains in that time whatever the wait, so that no home is crowded out by others.
const FAIRNESS: f32 = 0.05;

#[derive(Debug)]
pub struct Window {
    size: f32,
    first_size: f32,
    /// What the quickest runs take with no queue.
    base: f32,
    /// Runs done in a microsecond while there was a queue, and for how long it has been under half of that.
    full_rate: f32,
    starved_for: f32,
}

fn target(base: f32, round: &Round) -> f32 {
    let jitter = round.mean - round.least;
    (2.0 * base).min(LONGEST_TARGET + base).max((2.0 * jitter).min(knob!("TW_JITTER", ROOM_FOR_JITTER)))
}

impl Window {
    /// For a lane that has a queue, and so is doing all that it can.
    pub fn new(base: f32, rate: f32, round: &Round) -> Window {
        let size = (rate * (target(base, round) + round.mean - round.least)).max(1.0);
        Window { size, first_size: size, base, full_rate: rate, starved_for: 0.0 }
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
        let change = knob!("TW_GAIN", GAIN) * error * self.size + knob!("TW_FAIR", FAIRNESS) * self.first_size;
        // It shrinks only once it has drained, and grows only if it is used.
        let is_binding =
            if change < 0.0 { under_way as f32 <= self.size + 1.0 } else { self.is_filled_by(2 * under_way + 2) };
        if is_binding {
            self.size = (self.size + change * (round.span / round.mean).min(1.0)).max(1.0);
        }
    }
}
