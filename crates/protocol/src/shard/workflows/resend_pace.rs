//! How soon, and how many, chains are sent again after a silence.

use super::sent::Sent;
use crate::{MILLISECOND, Micros, context::Environment, resend_budget::ResendBudget};

/// A chain that took longer was held up by an outage, which says nothing about the next.
const LONGEST_COUNTED: Micros = 1_500 * MILLISECOND;

#[derive(Default)]
pub struct Resending {
    pub(super) budget: ResendBudget,
    /// The longest that a chain has been away lately. It fades in a few seconds.
    slowest: Micros,
}

impl Resending {
    pub fn chain_returned(&mut self, chain: &Sent, sent_at: u32, now: Micros) {
        self.budget.answered(sent_at != chain.first_sent as u32);
        self.slowest = self.slowest.max(Micros::from((now as u32).wrapping_sub(sent_at)).min(LONGEST_COUNTED));
    }

    /// How much longer than the settings say to wait, which allows for a tenth of their time already.
    pub fn delay(&self, env: &Environment) -> Micros {
        2 * self.slowest.saturating_sub(env.settings.resend_after() / 10)
    }

    pub(super) fn tick(&mut self) {
        self.budget.tick();
        self.slowest -= self.slowest / 48;
    }
}
