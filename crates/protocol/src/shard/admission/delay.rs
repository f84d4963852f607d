//! Telling an overload from the other things that make chains late: a stall, which passes, and distance, which no
//! refusal would shorten.

use crate::{MILLISECOND, Micros, SECOND};

/// Fewer chains than this could be late by chance.
const LEAST_ROUND: usize = 16;
/// A queue shorter than this is not worth a refusal, which costs its client a second.
const LONG_QUEUE: Micros = 100 * MILLISECOND;
/// Time for a stall's backlog to be worked off, or for a slow machine to lose its leaders.
const WAIT_OUT: Micros = 2 * SECOND;
/// Chains that are all equally late for this long have further to go.
const LEVEL_FOR: Micros = 500 * MILLISECOND;

/// One chain's way, from its home and back.
#[derive(Clone, Copy)]
pub struct Trip {
    pub sent: Micros,
    pub away: Micros,
    /// The part of that which was not spent in outside calls, or before the chain was sent again.
    pub delay: Micros,
    /// Whether it was its run's first.
    pub is_first: bool,
    pub went_all_the_way: bool,
}

/// The delays of the chains that came back in one tick, or in as many as it took for enough of them.
#[derive(Clone, Copy)]
pub struct Round {
    quickest: Micros,
    /// The upper quartile.
    pub typical: Micros,
    /// The runs under way when it ended.
    backlog: usize,
}

#[derive(Default)]
pub struct Delay {
    samples: Vec<Micros>,
    /// What chains take with no queue, if that has been found to be past the target.
    distance: Option<Micros>,
    /// Their typical delays.
    last_rounds: [Option<Micros>; 2],
    last_prompt: Option<Micros>,
    late: Option<LateSpell>,
}

/// Rounds in a row that were late.
struct LateSpell {
    /// The round before them counts too.
    least_typical: Micros,
    /// That of the last.
    backlog: usize,
    quickest: Micros,
    quickest_since: Micros,
    long_queue_since: Option<Micros>,
}

impl LateSpell {
    /// After a hiccup chains are late too, but the backlog is shrinking by the time that they show it.
    fn is_growing(&mut self, round: Round, target: Micros) -> bool {
        self.least_typical = self.least_typical.min(round.typical);
        std::mem::replace(&mut self.backlog, round.backlog) < round.backlog
            && round.typical > self.least_typical + target
    }

    fn has_been_level(&mut self, round: Round, now: Micros) -> bool {
        self.quickest = self.quickest.min(round.quickest);
        if now - self.quickest_since < LEVEL_FOR {
            return false;
        }
        self.quickest_since = now;
        round.typical - std::mem::replace(&mut self.quickest, Micros::MAX) < LONG_QUEUE
    }
}

impl Delay {
    pub fn late_after(&self, target: Micros) -> Micros {
        self.distance.map_or(target, |distance| target.max(distance + distance / 4))
    }

    pub fn add(&mut self, delay: Micros) {
        self.samples.push(delay);
    }

    pub fn end_round(&mut self, backlog: usize, target: Micros) -> Option<Round> {
        let count = Some(self.samples.len()).filter(|&count| count >= LEAST_ROUND)?;
        let (quicker, &mut typical, _) = self.samples.select_nth_unstable(count * 3 / 4);
        let round = Round { quickest: *quicker.iter().min()?, typical, backlog };
        self.samples.clear();
        self.last_rounds = [self.last_rounds[1], Some(typical)];
        // A round that is only a little quicker is chance.
        if self.distance.is_some_and(|distance| typical < distance * 2 / 3) {
            self.distance = Some(typical).filter(|&typical| typical > target);
        }
        Some(round)
    }

    /// For a lane without a window. In a surge of demand, a queue that grows will go on growing.
    pub fn is_overload(&mut self, round: Round, is_surge: bool, target: Micros, now: Micros) -> bool {
        if round.typical <= self.late_after(target) {
            (self.last_prompt, self.late) = (Some(round.typical), None);
            return false;
        }
        let spell = self.late.get_or_insert(LateSpell {
            least_typical: self.last_prompt.unwrap_or(round.typical),
            backlog: usize::MAX,
            quickest: round.quickest,
            quickest_since: now,
            long_queue_since: None,
        });
        // Only once: a queue that grows slowly looks level too.
        if spell.has_been_level(round, now) && self.distance.is_none() {
            self.distance = Some(round.typical);
        }
        let is_long = round.typical > self.distance.unwrap_or(0) + LONG_QUEUE.max(2 * target);
        spell.long_queue_since = spell.long_queue_since.or(Some(now)).filter(|_| is_long);
        (spell.is_growing(round, target) && is_surge)
            || spell.long_queue_since.is_some_and(|since| now - since >= WAIT_OUT)
    }

    /// It goes by the quicker of the last two rounds, since one may have met the end of a backlog.
    pub fn take_for_distance(&mut self) {
        if let [Some(earlier), Some(later)] = self.last_rounds {
            self.distance = self.distance.max(Some(earlier.min(later)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Micros = 26 * MILLISECOND;

    /// The first of a minute's milliseconds at which chains that take `millis_at` that time are an overload.
    fn overload_at(is_surge: bool, millis_at: impl Fn(u64) -> u64) -> Option<u64> {
        let mut delay = Delay::default();
        (0..60_000).step_by(50).find(|&now| {
            (0..LEAST_ROUND).for_each(|_| delay.add(millis_at(now) * MILLISECOND));
            let round = delay.end_round(millis_at(now) as usize, TARGET).unwrap();
            delay.is_overload(round, is_surge, TARGET, now * MILLISECOND)
        })
    }

    #[test]
    fn a_growing_queue_is_an_overload_at_once_in_a_surge_and_otherwise_after_a_while() {
        assert_eq!(overload_at(true, |now| 10 + now / 2), Some(100));
        assert_eq!(overload_at(false, |now| 10 + now / 2), Some(2_200));
    }

    #[test]
    fn a_queue_that_grows_slowly_is_not_taken_for_distance_again_and_again() {
        assert!(overload_at(false, |now| 10 + now / 50).is_some_and(|at| at < 10_000));
    }

    #[test]
    fn neither_distance_nor_the_backlog_of_a_stall_is_an_overload() {
        for is_surge in [false, true] {
            assert_eq!(overload_at(is_surge, |_| 700), None);
            assert_eq!(overload_at(is_surge, |now| 10 + 900u64.saturating_sub(now / 2)), None);
        }
    }
}
