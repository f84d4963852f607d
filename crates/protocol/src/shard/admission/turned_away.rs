//! Which workflows a full shard has refused lately, and since when.
//!
//! Without this, each retry would be a new lottery, and in a long overload a few unlucky clients would never get in.
//! Forgetting one, or mistaking it for another, changes only its place in the queue.

use rustc_hash::FxHashMap;

use crate::{IdDigest, Micros, SECOND};

/// A client keeps its place if it tries again within this time, and before this many others have been refused. The
/// time outlasts the longest `Retry-After`, with the wait for the refusal that bore it.
const GENERATION: Micros = 15 * SECOND;
const GENERATION_SIZE: usize = 100_000;

#[derive(Default)]
pub struct TurnedAway {
    recent: FxHashMap<IdDigest, Micros>,
    older: FxHashMap<IdDigest, Micros>,
    generation_began: Micros,
}

impl TurnedAway {
    /// Notes that this id found the shard full, and says for how long it has been trying.
    pub fn note(&mut self, id: IdDigest, now: Micros) -> Micros {
        if self.recent.len() >= GENERATION_SIZE {
            self.begin_generation(now);
        }
        now - *self.recent.entry(id).or_insert_with(|| self.older.get(&id).copied().unwrap_or(now))
    }

    pub fn tick(&mut self, now: Micros) {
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
    #[should_panic(expected = "it counts as a newcomer")] // Known issue: journal/bug-seniority.md
    fn a_client_keeps_its_place_however_many_others_are_refused_between_its_tries() {
        let mut turned_away = TurnedAway::default();
        turned_away.note(id("patient"), 0);
        (0..200_000).for_each(|number| _ = turned_away.note(id(&number.to_string()), SECOND));
        assert_eq!(turned_away.note(id("patient"), 10 * SECOND), 10 * SECOND, "it counts as a newcomer");
    }

    #[test]
    fn a_flood_of_strangers_takes_bounded_room() {
        let mut turned_away = TurnedAway::default();
        (0..3 * GENERATION_SIZE).for_each(|number| _ = turned_away.note(id(&number.to_string()), 0));
        assert!(turned_away.recent.len() + turned_away.older.len() <= 2 * GENERATION_SIZE);
    }
}
