//! A bound on a lane's runs under way, sized by the work that gets done, as in BBR (Cardwell and others, 2016).
//!
//! It narrows towards a short wait, but never at the price of the rate that the lane reached while it had a queue.

use crate::SECOND;

/// The wait that it aims for, against the usual one.
const TARGET: f32 = 2.0;
/// The share of the best rate that it keeps, however long the wait.
const KEPT: f32 = 0.92;
/// While that share is all that keeps it open, it asks for this much more each second: the rate may have been measured
/// at a bad moment. If it was not, a queue forms, and it is measured again.
const PROBE: f32 = 0.15;

#[derive(Debug)]
pub struct Window {
    size: f32,
    /// Runs in a microsecond.
    least_rate: f32,
}

impl Window {
    /// For a lane that has a queue, and so is doing all that it can.
    pub fn new(rate: f32, usual: f32) -> Window {
        Window { size: (rate * TARGET * usual).max(1.0), least_rate: KEPT * rate }
    }

    pub fn is_filled_by(&self, under_way: usize) -> bool {
        under_way as f32 >= self.size
    }

    /// In the last `span` of time, runs were done at this `rate`, and took this `mean` time.
    pub fn adjust(&mut self, rate: f32, (least, mean): (f32, f32), usual: f32, span: f32, under_way: usize) {
        let (for_wait, for_rate) = (knob!("TW_TARGET", TARGET) * usual / least, self.least_rate / rate);
        if for_rate > for_wait.max(knob!("TW_BIND", 0.95)) {
            self.least_rate *= 1.0 + knob!("TW_PROBE", PROBE) * span / SECOND as f32;
        }
        let is_in_use = 2.0 * (under_way + 1) as f32 >= self.size;
        let factor = for_wait.max(for_rate).clamp(0.5, if is_in_use { 2.0 } else { 1.0 });
        // A change shows only after a run's time, so no more than the whole factor is applied in that time.
        self.size = (self.size * (1.0 + (factor - 1.0) * (span / mean).min(1.0))).max(1.0);
    }
}
