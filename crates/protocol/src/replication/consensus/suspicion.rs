//! How long a follower gives a silent leader. On a slow network or a crowded host, it learns to give longer.

use crate::{Incarnation, Micros, SECOND, Settings};

const MOST_STRETCH: u64 = 6;

/// A silence this long says nothing about the network's usual ways. Learning from it would only slow the next failover.
const OUTAGE: Micros = 2 * SECOND;

/// A long silence is half forgotten after about this long.
const MEMORY: Micros = 40 * SECOND;

#[derive(Default)]
pub struct Suspicion {
    term: Incarnation,
    silence: Micros,
    /// The longest silence lately that ended with the same leader speaking again.
    longest: Micros,
}

impl Suspicion {
    /// The length of one of Raft's ticks, such that the timeout is twice the longest harmless silence.
    pub fn tick(&self, settings: &Settings) -> Micros {
        (2 * self.longest / Settings::ELECTION_TICKS as u64).clamp(settings.tick(), MOST_STRETCH * settings.tick())
    }

    pub fn pass(&mut self, tick: Micros) {
        self.silence += tick;
        self.longest -= self.longest * tick.min(MEMORY) / (MEMORY * 3 / 2);
    }

    pub fn hear_leader(&mut self, term: Incarnation) {
        let silence = std::mem::take(&mut self.silence);
        if std::mem::replace(&mut self.term, term) == term && silence < OUTAGE {
            self.longest = self.longest.max(silence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_silence(suspicion: &mut Suspicion, ticks: usize, term: Incarnation) -> Micros {
        (0..ticks).for_each(|_| suspicion.pass(Settings::default().tick()));
        suspicion.hear_leader(term);
        suspicion.tick(&Settings::default())
    }

    #[test]
    fn a_leader_that_was_only_slow_is_given_longer_for_a_while_but_one_that_died_teaches_nothing() {
        let (mut suspicion, usual) = (Suspicion::default(), Settings::default().tick());
        assert_eq!(after_silence(&mut suspicion, 20, 1), usual);
        assert_eq!(after_silence(&mut suspicion, 6, 1), 2 * usual);
        (0..1_000).for_each(|_| _ = after_silence(&mut suspicion, 2, 1));
        assert_eq!(after_silence(&mut suspicion, 2, 1), usual);
    }

    #[test]
    fn a_follower_that_was_cut_off_for_ten_seconds_is_as_quick_as_ever_afterwards() {
        let (mut suspicion, usual) = (Suspicion::default(), Settings::default().tick());
        after_silence(&mut suspicion, 1, 1);
        assert_eq!(after_silence(&mut suspicion, 200, 1), usual);
    }
}
