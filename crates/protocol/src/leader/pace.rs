//! When the open entry must be sealed, on a network whose hops take time.
//!
//! A barrier opens when the last of its chain's entries commits, so the earlier ones have time to spare: an action
//! with seven hops still ahead can wait for company for a few hops' time, and nobody is the later for it. Entries are
//! what a large cluster's messages and flushes go on, and this shares them most when the network is slowest. Where a
//! hop takes microseconds it does next to nothing.

use crate::{Micros, context::Context, message::Hop};

/// Longer waits would leave more work unsaved than they spare messages.
const LONGEST_WAIT: Micros = 4_000;

#[derive(Default)]
pub struct Pace {
    /// To the nearer follower, lately.
    round_trip: Micros,
    pub quickest: Option<Micros>,
    /// When the heartbeats that nobody has answered yet were sent.
    probed: Option<Micros>,
    last_seal: Micros,
}

impl Pace {
    pub fn sent_heartbeat(&mut self, now: Micros) {
        self.probed = Some(now);
    }

    pub fn heartbeat_answered(&mut self, now: Micros) {
        if let Some(probed) = self.probed.take() {
            self.quickest = Some(self.quickest.map_or(now - probed, |it| it.min((3 * it + now - probed) / 4)));
            // One stall must not slow the entries after it.
            let took = (now - probed).min(2 * self.round_trip + 200);
            self.round_trip = (7 * self.round_trip + took) / 8;
        }
    }

    pub fn sealed(&mut self, now: Micros) {
        self.last_seal = now;
    }

    /// For an action whose result travels this many hops before it waits at a barrier. The action's notice needs one
    /// hop too, and only half of the rest is spent, because hops vary. No entry follows another within a hop's time.
    pub fn due(&self, hops_ahead: usize, now: Micros) -> Micros {
        let hop = self.round_trip / 2;
        let spare = hop * hops_ahead.saturating_sub(1) as u64 / 2;
        (now + spare).max(self.last_seal + hop).min(now + LONGEST_WAIT)
    }
}

/// How far a result travels through these steps before a barrier waits for it: an effect's, or else its workflow's.
pub fn hops_to_barrier<'a>(steps: impl Iterator<Item = &'a Hop>, context: &Context) -> usize {
    match context.settings.speculate {
        true => 1 + steps.take_while(|step| !context.application.is_effect(step.handler)).count(),
        false => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_round_trips(times: impl IntoIterator<Item = Micros>) -> Pace {
        let mut pace = Pace::default();
        for time in times {
            pace.sent_heartbeat(0);
            pace.heartbeat_answered(time);
            pace.heartbeat_answered(50 * time);
        }
        pace
    }

    #[test]
    fn an_early_step_waits_for_company_and_the_last_before_a_barrier_does_not() {
        let (pace, now) = (after_round_trips([2_000; 100]), 1_000_000);
        assert!((2_900..=3_000).contains(&(pace.due(7, now) - now)));
        assert_eq!(pace.due(1, now), now);
    }

    #[test]
    fn one_stall_does_not_make_a_fast_network_look_slow() {
        let (pace, now) = (after_round_trips([50, 50, 50, 90_000]), 1_000_000);
        assert!(pace.due(7, now) - now < 100);
    }
}
