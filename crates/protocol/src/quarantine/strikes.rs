//! Exponential backoff for code that keeps costing restarts: a circuit breaker that all nodes share.
//!
//! A strike is a verdict on a made-up subject, of which each count has a few that it uses in turn. So strikes spread, merge,
//! outlast restarts and are taken back just as verdicts are.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Entry, Offence, REFUSED_FOR, SECOND_TRY_AFTER, SUSPECTED_FOR, Standing};
use crate::{Micros, visit::Errand};

/// Enough for either count to reach its longest wait.
const MOST_STRIKES: u64 = 5;
const BACKOFF_FACTOR: Micros = 4;
/// A strike counts for so many of the longest waits.
const REMEMBERED_WAITS: Micros = 10;

type Entries = BTreeMap<u64, Entry>;

/// One count of crashes.
#[derive(Clone, Copy)]
pub struct Strikes {
    key: u64,
    /// So many bring no wait.
    tolerated: u32,
    longest_wait: Micros,
}

impl Strikes {
    /// Counts the different errands of one class that have crashed their code, on any shard.
    pub fn of_class(errand: Errand) -> Strikes {
        Strikes {
            key: u64::from(errand.code.0) << 16 | u64::from(errand.class),
            tolerated: 2,
            longest_wait: REFUSED_FOR,
        }
    }

    /// Counts the kills at which one errand was taking much memory.
    pub fn of_greed(errand: Errand) -> Strikes {
        Strikes { key: errand.subject, tolerated: 0, longest_wait: SUSPECTED_FOR }
    }

    /// The counts that this offence adds to.
    pub fn earned_by(
        errand: Errand,
        offence: Offence,
        entries: &Entries,
        now: Micros,
    ) -> impl Iterator<Item = Strikes> {
        let has_offended = |errand: Errand| {
            entries
                .get(&errand.subject)
                .is_some_and(|it| it.verdict.standing != Standing::Released && it.age(now) < SUSPECTED_FOR)
        };
        let is_new = !has_offended(errand) && !has_offended(errand.on_unsaved_rows());
        is_new
            .then(|| Strikes::of_class(errand))
            .into_iter()
            .chain((offence == Offence::Greed).then(|| Strikes::of_greed(errand)))
    }

    /// The latest strike's offence and age, while the wait after it lasts.
    pub fn in_force(self, entries: &Entries, now: Micros) -> Option<(Offence, Micros)> {
        let strikes = || self.subjects().filter_map(|subject| self.strike(subject, entries, now));
        let excess = (strikes().count() as u32).checked_sub(self.tolerated + 1)?;
        let wait = self.longest_wait.min(SECOND_TRY_AFTER * BACKOFF_FACTOR.pow(excess));
        strikes().min_by_key(|&(_, age)| age).filter(|&(_, age)| age < wait)
    }

    /// One that is free, or else that of the oldest strike.
    pub fn next_subject(self, entries: &Entries, now: Micros) -> u64 {
        let age = |subject: &u64| self.strike(*subject, entries, now).map_or(Micros::MAX, |(_, age)| age);
        self.subjects().max_by_key(age).expect("there are several")
    }

    fn subjects(self) -> impl Iterator<Item = u64> {
        (0..MOST_STRIKES).map(move |number| xxh3_64_with_seed(&self.key.to_le_bytes(), number))
    }

    fn strike(self, subject: u64, entries: &Entries, now: Micros) -> Option<(Offence, Micros)> {
        let entry = entries.get(&subject).filter(|entry| entry.age(now) < REMEMBERED_WAITS * self.longest_wait)?;
        let Standing::Guilty(offence) = entry.verdict.standing else { return None };
        Some((offence, entry.age(now)))
    }
}
