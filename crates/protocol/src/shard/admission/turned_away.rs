//! Which workflows a full shard has refused lately, and since when.
//!
//! Without this, each retry would be a new lottery, and in a long overload a few unlucky clients would never get in.
//! Forgetting one, or mistaking it for another, changes only its place in the queue.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Micros, SECOND};

/// A client keeps its place if it tries again within this time, and before this many others have been refused.
const GENERATION: Micros = 10 * SECOND;
const GENERATION_SIZE: usize = 100_000;

#[derive(Default)]
pub struct TurnedAway {
    recent: FxHashMap<u64, Micros>,
    older: FxHashMap<u64, Micros>,
    generation_began: Micros,
}

impl TurnedAway {
    /// Notes that this key found the shard full, and says for how long it has been trying.
    pub fn note(&mut self, key: &[u8], now: Micros) -> Micros {
        if self.recent.len() >= GENERATION_SIZE {
            self.begin_generation(now);
        }
        let hash = xxh3_64(key);
        now - *self.recent.entry(hash).or_insert_with(|| self.older.get(&hash).copied().unwrap_or(now))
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

    #[test]
    fn a_client_that_keeps_trying_keeps_its_place_and_one_that_stops_is_forgotten() {
        let mut turned_away = TurnedAway::default();
        turned_away.note(b"gave up", 0);
        for now in (0..=30).map(|second| second * SECOND) {
            turned_away.tick(now);
            assert_eq!(turned_away.note(b"insists", now), now);
        }
        assert_eq!(turned_away.note(b"gave up", 30 * SECOND), 0);
    }

    #[test]
    fn a_flood_of_strangers_takes_bounded_room() {
        let mut turned_away = TurnedAway::default();
        (0..3 * GENERATION_SIZE).for_each(|number| _ = turned_away.note(&number.to_le_bytes(), 0));
        assert!(turned_away.recent.len() + turned_away.older.len() <= 2 * GENERATION_SIZE);
    }
}
