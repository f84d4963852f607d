//! How long each refused start has been retried, so that those who have tried longest can go first.
//!
//! Without it every retry is a new lottery, and in a long overload a few clients wait for minutes. It is a set-associative
//! cache with LRU eviction, in which an id lasts the longer the longer its client has kept trying.
//! Forgetting an id, or mistaking it for another, changes only its place in a queue.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{HandlerId, Micros, SECOND};

/// Several times the longest `Retry-After`, since a client may try other ingresses in between.
const REMEMBERED_FOR: Micros = 60 * SECOND;
const SLOTS_IN_A_SET: usize = 4;

/// Stands for a workflow and an id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct StartDigest(u64);

impl StartDigest {
    pub fn of(workflow: HandlerId, id: &str) -> StartDigest {
        StartDigest(xxh3_64_with_seed(id.as_bytes(), workflow.0.into()))
    }
}

/// Only the sets that are in use take memory.
#[derive(Default)]
pub struct RetryAges<const SLOTS: u64> {
    sets: FxHashMap<u64, SmallVec<[Refusals; SLOTS_IN_A_SET]>>,
    last_refusal: Micros,
}

#[derive(Clone, Copy)]
struct Refusals {
    start: StartDigest,
    first: Micros,
    last: Micros,
}

impl<const SLOTS: u64> RetryAges<SLOTS> {
    /// The time since its first refusal, or zero if none is remembered.
    pub fn of(&self, start: StartDigest, now: Micros) -> Micros {
        let known = self.sets.get(&Self::set_of(start)).and_then(|set| set.iter().find(|it| it.start == start));
        known.filter(|it| now < it.last + REMEMBERED_FOR).map_or(0, |it| now.saturating_sub(it.first))
    }

    pub fn note_refusal(&mut self, start: StartDigest, now: Micros) {
        let new = Refusals { start, first: now - self.of(start, now), last: now };
        let set = self.sets.entry(Self::set_of(start)).or_default();
        set.retain(|it| it.start != start);
        if set.len() == SLOTS_IN_A_SET {
            set.sort_by_key(|it| it.last + (2 * (it.last - it.first)).min(REMEMBERED_FOR));
            set.swap_remove(0);
        }
        set.push(new);
        self.last_refusal = now;
    }

    fn set_of(start: StartDigest) -> u64 {
        start.0 % (SLOTS / SLOTS_IN_A_SET as u64)
    }

    /// Gives the memory back once an overload is long over.
    pub fn tick(&mut self, now: Micros) {
        if now >= self.last_refusal + REMEMBERED_FOR {
            self.sets = FxHashMap::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(id: &str) -> StartDigest {
        StartDigest::of(HandlerId(1), id)
    }

    #[test]
    fn a_client_that_keeps_trying_keeps_its_age_and_one_that_stops_is_forgotten() {
        let mut ages = RetryAges::<1_000>::default();
        ages.note_refusal(start("gave up"), 0);
        for now in (0..=10).map(|tries| tries * 10 * SECOND) {
            assert_eq!(ages.of(start("insists"), now), now);
            ages.note_refusal(start("insists"), now);
        }
        assert_eq!(ages.of(start("gave up"), 100 * SECOND), 0);
    }

    #[test]
    fn a_flood_takes_bounded_memory_and_pushes_out_clients_that_tried_once_first() {
        let mut ages = RetryAges::<1_000>::default();
        [0, SECOND].into_iter().for_each(|now| ages.note_refusal(start("insists"), now));
        (0..20_000).for_each(|number| ages.note_refusal(start(&number.to_string()), 2 * SECOND));
        assert_eq!(
            (ages.of(start("insists"), 10 * SECOND), ages.sets.values().flatten().count()),
            (10 * SECOND, 1_000)
        );
        ages.tick(2 * SECOND + REMEMBERED_FOR);
        assert_eq!(ages.sets.capacity(), 0);
    }
}
