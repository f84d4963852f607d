//! The shards that have stopped, once so many runs wait that more would leave no room for those that could end.

use rustc_hash::FxHashMap;

use crate::{Micros, SECOND, ShardId};

/// A shard has stopped if this many chains are bound for it, and none has come back from it for this long.
const LEAST_WAITING: usize = 1_000;
const LEAST_SILENCE: Micros = 2 * SECOND;
/// A review visits every run.
const REVIEW_EVERY: Micros = SECOND;

#[derive(Default)]
pub struct Outages {
    last_return: FxHashMap<ShardId, Micros>,
    stopped: Vec<ShardId>,
    next_review: Micros,
}

impl Outages {
    pub fn chain_returned(&mut self, route: &[ShardId], now: Micros) {
        self.last_return.extend(route.iter().map(|&shard| (shard, now)));
        self.stopped.retain(|shard| !route.contains(shard));
    }

    /// `bound_for` names a shard once for each chain that needs it.
    pub fn review(&mut self, bound_for: impl Iterator<Item = ShardId>, now: Micros) {
        if now < self.next_review {
            return;
        }
        let mut waiting = FxHashMap::<ShardId, usize>::default();
        bound_for.for_each(|shard| *waiting.entry(shard).or_default() += 1);
        let is_silent = |shard: &ShardId| self.last_return.get(shard).is_none_or(|last| now - last >= LEAST_SILENCE);
        waiting.retain(|shard, chains| *chains >= LEAST_WAITING && is_silent(shard));
        (self.stopped, self.next_review) = (waiting.into_keys().collect(), now + REVIEW_EVERY);
    }

    pub fn forget(&mut self) {
        self.stopped.clear();
    }

    pub fn stopped(&self) -> &[ShardId] {
        &self.stopped
    }
}
