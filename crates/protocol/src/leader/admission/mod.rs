//! How many workflows a shard lets move at once. Past what the cluster can do, more would only queue, time out and be
//! sent again, until nothing else got done. So the window shrinks while most chains come back late.
//!
//! What counts as late depends on the [`round_trip`]. On a slow network every chain takes long, and refusing work would not help.
//! It must not depend on the load, or the shard that expected least would make room for all the others, and starve.
//! A full shard lets in first those who were [`turned_away`] longest.

mod round_trip;
mod turned_away;

use std::cmp::Ordering;

pub use self::{round_trip::RoundTrip, turned_away::TurnedAway};
use crate::{MILLISECOND, Micros, Settings};

/// With an 8 ms flush. The widest rides out a hiccup of a tenth of a second at full speed.
const NARROWEST: usize = 128;
const WIDEST: usize = 4_096;

/// Runs that wait for a dead shard or a slow outside cost only memory, and have a limit of their own.
const MOST_LIVE_RUNS: usize = 50_000;

/// A chain may spend this long outside flushes before it is late.
const LEAST_ALLOWANCE: Micros = 40 * MILLISECOND;
/// Any more, and chains would be sent again before they counted as late.
const MOST_ALLOWANCE: Micros = 180 * MILLISECOND;
/// Between the two, in the network's quickest round trips: 0.1 ms gives the least, and 0.45 ms the most.
const ROUND_TRIPS_ALLOWED: Micros = 400;

/// How long a refused client tries to earn a place beyond the window. It can earn a thousand.
const WAIT_FOR_A_PLACE: Micros = 16 * MILLISECOND;
const LONGEST_COUNTED_WAIT: Micros = 16_000 * MILLISECOND;

pub struct Admission {
    window: usize,
    /// Chains were late even through the narrowest window, so the cause is no queue of this shard's.
    is_patient: bool,
    /// Chains that came back since the last tick: in the usual allowance, in the most, and later.
    prompt: usize,
    slow: usize,
    late: usize,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission { window: WIDEST, is_patient: false, prompt: 0, slow: 0, late: 0 }
    }
}

/// The flushes that a chain waits for, one after another.
fn flush_time(settings: &Settings) -> Micros {
    settings.flush * if settings.speculate { 1 } else { 10 }
}

fn scale(settings: &Settings) -> usize {
    ((flush_time(settings) / (8 * MILLISECOND)).max(1) * settings.stretch()) as usize
}

impl Admission {
    /// `took` leaves out the time spent in outside calls, which says nothing about the cluster.
    pub fn chain_returned(&mut self, took: Micros, quickest_round_trip: Micros, settings: &Settings) {
        let usual = (ROUND_TRIPS_ALLOWED * quickest_round_trip).clamp(LEAST_ALLOWANCE, MOST_ALLOWANCE);
        match took.saturating_sub(2 * flush_time(settings)) / settings.stretch() {
            spent if spent <= usual => self.prompt += 1,
            spent if spent <= MOST_ALLOWANCE && self.is_patient => self.slow += 1,
            _ => self.late += 1,
        }
    }

    /// One slow shard delays only some chains. It is the majority that tells of overload.
    pub fn tick(&mut self) {
        let Admission { window, is_patient, prompt, slow, late } = *self;
        let is_patient = match prompt.cmp(&(slow + late)) {
            Ordering::Less => is_patient || window == NARROWEST,
            Ordering::Greater => false,
            Ordering::Equal => is_patient,
        };
        let window = match late.cmp(&(prompt + slow)) {
            Ordering::Greater => window - window / 6,
            Ordering::Less => window + window / 10,
            Ordering::Equal => window,
        };
        *self = Admission { window: window.clamp(NARROWEST, WIDEST), is_patient, ..Admission::default() };
    }

    /// A child is work that was admitted with its parent. It has room to spare, or parents could fill every place.
    pub fn has_room_for_child(&self, live: usize) -> bool {
        live < 2 * MOST_LIVE_RUNS
    }

    /// For a client that has been trying for `waited`. Those who have waited longest fill the shard past the window,
    /// which keeps newcomers out until their own turn comes.
    pub fn is_full_after(&self, waited: Micros, live: usize, stalled: usize, settings: &Settings) -> bool {
        let earned = (waited.min(LONGEST_COUNTED_WAIT) / WAIT_FOR_A_PLACE) as usize;
        live >= MOST_LIVE_RUNS || live.saturating_sub(stalled) >= (self.window + earned) * scale(settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_ticks(admission: &mut Admission, ticks: usize, chains: &[Micros]) {
        after_ticks_on(50, admission, ticks, chains);
    }

    fn after_ticks_on(round_trip: Micros, admission: &mut Admission, ticks: usize, chains: &[Micros]) {
        for _ in 0..ticks {
            for took in chains {
                admission.chain_returned(took * MILLISECOND, round_trip, &Settings::default());
            }
            admission.tick();
        }
    }

    #[test]
    fn the_window_closes_while_most_chains_are_late_and_opens_again_after() {
        let (mut admission, settings) = (Admission::default(), Settings::default());
        after_ticks(&mut admission, 20, &[10, 10, 500]);
        assert!(!admission.is_full_after(0, 1_000, 0, &settings), "one slow shard must not turn the others' work away");

        after_ticks(&mut admission, 20, &[10, 500, 500]);
        assert!(admission.is_full_after(0, 1_000, 0, &settings));
        assert!(!admission.is_full_after(0, 1_000, 950, &settings), "stalled runs take no room");

        after_ticks(&mut admission, 40, &[10]);
        assert!(!admission.is_full_after(0, 1_000, 0, &settings));
    }

    #[test]
    fn a_network_that_is_always_slow_closes_no_window_but_overload_on_it_still_does() {
        let (mut admission, settings) = (Admission::default(), Settings::default());
        after_ticks_on(MILLISECOND, &mut admission, 40, &[90]);
        assert!(!admission.is_full_after(0, 1_000, 0, &settings));

        after_ticks_on(MILLISECOND, &mut admission, 20, &[250]);
        assert!(admission.is_full_after(0, 1_000, 0, &settings));
    }

    #[test]
    fn chains_that_are_slow_though_the_followers_are_near_close_the_window_only_for_a_moment() {
        let (mut admission, settings) = (Admission::default(), Settings::default());
        after_ticks(&mut admission, 60, &[90]);
        assert!(!admission.is_full_after(0, 1_000, 0, &settings));

        after_ticks(&mut admission, 1, &[10]);
        after_ticks(&mut admission, 10, &[90]);
        assert!(admission.is_full_after(0, 1_000, 0, &settings), "once they have been quick again, that is late again");
    }

    #[test]
    fn the_wait_for_a_shared_packet_closes_no_window_on_a_quick_network() {
        let (mut admission, settings) =
            (Admission::default(), Settings { holds_messages: true, ..Settings::default() });
        for _ in 0..40 {
            admission.chain_returned(90 * MILLISECOND, 50, &settings);
            admission.tick();
        }
        assert!(!admission.is_full_after(0, 1_000, 0, &settings));
    }

    #[test]
    fn held_messages_may_take_half_a_second_on_a_slow_network_but_overload_there_still_closes_the_window() {
        let (mut admission, settings) =
            (Admission::default(), Settings { holds_messages: true, ..Settings::default() });
        let mut is_full_after_chains_of = |took: Micros| {
            for _ in 0..40 {
                admission.chain_returned(took * MILLISECOND, MILLISECOND, &settings);
                admission.tick();
            }
            admission.is_full_after(0, 10_000, 0, &settings)
        };
        assert!(!is_full_after_chains_of(500), "20,000 a second for half a second are 10,000 at once");
        assert!(is_full_after_chains_of(600));
        assert!(settings.resend_after() > 600 * MILLISECOND, "chains must count as late before they count as lost");
    }

    #[test]
    fn a_queue_of_the_shards_own_making_is_not_taken_for_a_slow_network() {
        let (mut admission, settings) = (Admission::default(), Settings::default());
        after_ticks(&mut admission, 200, &[10]);
        after_ticks(&mut admission, 200, &[50]);
        after_ticks(&mut admission, 10, &[70]);
        assert!(admission.is_full_after(0, 1_000, 0, &settings));
    }
}
