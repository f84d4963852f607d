//! A limit on what is sent again after a silence.
//!
//! A silence is more often a queue than a loss, and copies only lengthen a queue. So, as in Finagle's and gRPC's retry
//! budgets, copies are paid for with answers.

/// In eighths of a copy. The most is what a quiet sender may lose at once without being held up.
const COPY: u32 = 8;
const MOST: u32 = 256 * COPY;
const EACH_TICK: u32 = 2 * COPY;
/// So many are sent whatever the budget, so that copies for a stopped shard cannot use it up for all the others.
const ONE_IN: u8 = 16;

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

    /// Whether one more copy may be sent now.
    pub fn spend(&mut self, random: &mut fastrand::Rng) -> bool {
        let left = self.0.checked_sub(COPY);
        self.0 = left.unwrap_or(self.0);
        left.is_some() || random.u8(..ONE_IN) == 0
    }

    fn earn(&mut self, eighths: u32) {
        self.0 = MOST.min(self.0 + eighths);
    }
}
