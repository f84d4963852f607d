//! Which workflows a full shard has refused lately, and since when.
//!
//! Without this, each retry would be a new lottery, and in a long overload a few unlucky clients would never get in.
//! Forgetting one, or mistaking it for another, changes only its place in the queue.
//!
//! There are two memories. One never forgets a client that keeps trying, and so takes no more when it is full. The other
//! takes the rest, and forgets the sooner the more come. Each try is another chance to move from the second to the first.

use rustc_hash::FxHashMap;

use crate::{IdDigest, Micros, SECOND};

/// A client keeps its place if it tries again within this time. It outlasts the longest `Retry-After`, with the wait for
/// the refusal that bore it.
const GENERATION: Micros = 15 * SECOND;
const MOST_KEPT: usize = 100_000;
/// One that is not kept must also try again before this many others have been refused.
const GENERATION_SIZE: usize = 100_000;
const SWEEP_EVERY: Micros = SECOND;

#[derive(Default)]
pub struct TurnedAway {
    /// Each with its first try and its last.
    kept: FxHashMap<IdDigest, (Micros, Micros)>,
    next_sweep: Micros,
    recent: FxHashMap<IdDigest, Micros>,
    older: FxHashMap<IdDigest, Micros>,
    generation_began: Micros,
}

impl TurnedAway {
    /// Notes that this id found the shard full, and says for how long it has been trying.
    pub fn note(&mut self, id: IdDigest, now: Micros) -> Micros {
        if let Some((first, last)) = self.kept.get_mut(&id) {
            *last = now;
            return now - *first;
        }
        let first = self.recent.get(&id).or(self.older.get(&id)).copied().unwrap_or(now);
        if self.kept.len() < MOST_KEPT {
            self.kept.insert(id, (first, now));
        } else {
            if self.recent.len() >= GENERATION_SIZE {
                self.begin_generation(now);
            }
            self.recent.insert(id, first);
        }
        now - first
    }

    pub fn tick(&mut self, now: Micros) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.kept.retain(|_, (_, last)| now - *last < GENERATION);
            self.kept.shrink_to(2 * self.kept.len());
        }
        if now - self.generation_began >= GENERATION {
            self.begin_generation(now);
        }
    }

    fn begin_generation(&mut self, now: Micros) {
        (self.older, self.generation_began) = (std::mem::take(&mut self.recent), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HandlerId;

    fn id(id: &str) -> IdDigest {
        IdDigest::of(HandlerId(1), id)
    }

    #[test]
    fn a_client_that_keeps_trying_keeps_its_place_and_one_that_stops_is_forgotten() {
        let mut turned_away = TurnedAway::default();
        turned_away.note(id("gave up"), 0);
        for now in (0..=30).map(|second| second * SECOND) {
            turned_away.tick(now);
            assert_eq!(turned_away.note(id("insists"), now), now);
        }
        assert_eq!(turned_away.note(id("gave up"), 30 * SECOND), 0);
    }

    #[test]
    fn a_client_keeps_its_place_however_many_others_are_refused_between_its_tries() {
        let mut turned_away = TurnedAway::default();
        turned_away.note(id("patient"), 0);
        (0..200_000).for_each(|number| _ = turned_away.note(id(&number.to_string()), SECOND));
        assert_eq!(turned_away.note(id("patient"), 10 * SECOND), 10 * SECOND, "it counts as a newcomer");
    }

    /// 25,000 strangers come each second. A client comes in the eighth, and then every ten. Gives what each try was credited.
    fn tries_in_a_flood(count: u64) -> Vec<Micros> {
        let (mut turned_away, mut tries) = (TurnedAway::default(), vec![]);
        for second in 0..10 * count {
            turned_away.tick(second * SECOND);
            tries.extend((second % 10 == 7).then(|| turned_away.note(id("patient"), second * SECOND)));
            (0..25_000).for_each(|number| _ = turned_away.note(id(&format!("{second} {number}")), second * SECOND));
        }
        tries
    }

    #[test]
    fn one_that_comes_in_the_middle_of_a_flood_gets_a_place_in_the_end_and_keeps_it() {
        assert_eq!(tries_in_a_flood(4)[2..], [10 * SECOND, 20 * SECOND]);
    }

    #[test]
    #[should_panic(expected = "it counts as a newcomer")] // Known issue: journal/bugs/seniority.md
    fn and_that_place_is_from_its_first_try() {
        assert_eq!(tries_in_a_flood(2)[1], 10 * SECOND, "it counts as a newcomer");
    }

    #[test]
    fn a_flood_of_strangers_takes_bounded_room() {
        let mut turned_away = TurnedAway::default();
        (0..3 * GENERATION_SIZE).for_each(|number| _ = turned_away.note(id(&number.to_string()), 0));
        assert!(turned_away.recent.len() + turned_away.older.len() <= 2 * GENERATION_SIZE);
        (0..3 * GENERATION_SIZE).for_each(|number| _ = turned_away.note(id(&format!("more {number}")), 0));
        assert!(turned_away.recent.len() + turned_away.older.len() <= 2 * GENERATION_SIZE);
        assert!(turned_away.kept.len() <= MOST_KEPT);
    }
}
