//! A limit on what is sent again after a silence.
//!
//! A silence is more often a queue than a loss, and copies only lengthen a queue. So, as in Finagle's and gRPC's retry
//! budgets, copies are paid for with answers. One that cannot be paid for is only put off, so that copies for a stopped
//! shard or a dead outside cannot keep back the few that are needed.

use crate::{Micros, SECOND};

/// In eighths of a copy. The most is what a quiet sender may lose at once without being held up.
const COPY: u32 = 8;
const MOST: u32 = 256 * COPY;
const EACH_TICK: u32 = 2 * COPY;
/// A copy is put off for as long as its answer had been awaited already, within these limits.
const LEAST_DELAY: Micros = 2 * SECOND;
const MOST_DELAY: Micros = 8 * SECOND;

pub struct ResendBudget(u32);

impl Default for ResendBudget {
    fn default() -> ResendBudget {
        ResendBudget(MOST)
    }
}

impl ResendBudget {
    /// An answer has come. If it `was_to_a_copy`, the first was really lost, and others are likely to have been.
    pub fn answered(&mut self, was_to_a_copy: bool) {
        self.earn(if was_to_a_copy { 2 * COPY } else { 1 });
    }

    pub fn tick(&mut self) {
        self.earn(EACH_TICK);
    }

    /// Whether one more copy may be sent now, of what was `first_sent` then, and was `due` to be sent again then.
    pub fn spend(&mut self, first_sent: Micros, due: Micros, now: Micros) -> bool {
        let left = self.0.checked_sub(COPY);
        self.0 = left.unwrap_or(self.0);
        left.is_some() || now >= due + (due - first_sent).clamp(LEAST_DELAY, MOST_DELAY)
    }

    fn earn(&mut self, eighths: u32) {
        self.0 = MOST.min(self.0 + eighths);
    }
}
