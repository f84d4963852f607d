//! The window for all of a shard's workflows. It goes by the majority of the chains that no bottleneck answers for.
//!
//! What counts as late depends on the network. On a slow one every chain takes long, and refusing work would not help.
//! It must not depend on the load, or the shard that expected least would make room for all the others, and starve.

use std::cmp::Ordering;

use super::window::{MOST_ALLOWANCE, Window, is_late_on_any_network, spent_of};
use crate::{MILLISECOND, Micros, Settings};

/// A chain may always spend this long outside flushes before it is late.
const LEAST_ALLOWANCE: Micros = 40 * MILLISECOND;
/// In the network's quickest round trips: 0.1 ms gives the least allowance, and 0.45 ms the most.
const ROUND_TRIPS_ALLOWED: Micros = 400;

#[derive(Default)]
pub struct Overall {
    window: Window,
    /// Chains were late even through the narrowest window, so the cause is no queue of this shard's.
    is_patient: bool,
    /// Chains that came back since the last tick: in the usual allowance, and later.
    prompt: usize,
    slow: usize,
}

pub fn is_prompt(took: Micros, quickest_round_trip: Micros, settings: &Settings) -> bool {
    spent_of(took, settings) <= (ROUND_TRIPS_ALLOWED * quickest_round_trip).clamp(LEAST_ALLOWANCE, MOST_ALLOWANCE)
}

impl Overall {
    pub fn chain_returned(&mut self, took: Micros, quickest_round_trip: Micros, settings: &Settings) {
        let is_prompt = is_prompt(took, quickest_round_trip, settings);
        *if is_prompt { &mut self.prompt } else { &mut self.slow } += 1;
        self.window.chain_returned(if self.is_patient { is_late_on_any_network(took, settings) } else { !is_prompt });
    }

    pub fn tick(&mut self) {
        self.is_patient = match self.prompt.cmp(&self.slow) {
            Ordering::Less => self.is_patient || self.window.is_narrowest(),
            Ordering::Greater => false,
            Ordering::Equal => self.is_patient,
        };
        (self.prompt, self.slow) = (0, 0);
        self.window.tick();
    }

    pub fn is_full_after(&self, waited: Micros, moving: usize, settings: &Settings) -> bool {
        self.window.is_full_after(waited, moving, settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_ticks(overall: &mut Overall, ticks: usize, chains: &[Micros]) {
        after_ticks_on(50, overall, ticks, chains);
    }

    fn after_ticks_on(round_trip: Micros, overall: &mut Overall, ticks: usize, chains: &[Micros]) {
        for _ in 0..ticks {
            for took in chains {
                overall.chain_returned(took * MILLISECOND, round_trip, &Settings::default());
            }
            overall.tick();
        }
    }

    #[test]
    fn the_window_closes_while_most_chains_are_late_and_opens_again_after() {
        let (mut overall, settings) = (Overall::default(), Settings::default());
        after_ticks(&mut overall, 20, &[10, 10, 500]);
        assert!(!overall.is_full_after(0, 1_000, &settings), "one slow shard must not turn the others' work away");

        after_ticks(&mut overall, 20, &[10, 500, 500]);
        assert!(overall.is_full_after(0, 1_000, &settings));

        after_ticks(&mut overall, 40, &[10]);
        assert!(!overall.is_full_after(0, 1_000, &settings));
    }

    #[test]
    fn a_network_that_is_always_slow_closes_no_window_but_overload_on_it_still_does() {
        let (mut overall, settings) = (Overall::default(), Settings::default());
        after_ticks_on(MILLISECOND, &mut overall, 40, &[90]);
        assert!(!overall.is_full_after(0, 1_000, &settings));

        after_ticks_on(MILLISECOND, &mut overall, 20, &[250]);
        assert!(overall.is_full_after(0, 1_000, &settings));
    }

    #[test]
    fn chains_that_are_slow_though_the_followers_are_near_close_the_window_only_for_a_moment() {
        let (mut overall, settings) = (Overall::default(), Settings::default());
        after_ticks(&mut overall, 60, &[90]);
        assert!(!overall.is_full_after(0, 1_000, &settings));

        after_ticks(&mut overall, 1, &[10]);
        after_ticks(&mut overall, 10, &[90]);
        assert!(overall.is_full_after(0, 1_000, &settings), "once they have been quick again, that is late again");
    }

    #[test]
    fn a_queue_of_the_shards_own_making_is_not_taken_for_a_slow_network() {
        let (mut overall, settings) = (Overall::default(), Settings::default());
        after_ticks(&mut overall, 200, &[10]);
        after_ticks(&mut overall, 200, &[50]);
        after_ticks(&mut overall, 10, &[70]);
        assert!(overall.is_full_after(0, 1_000, &settings));
    }
}
