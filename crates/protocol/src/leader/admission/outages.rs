//! The shards that have stopped, once so many runs wait that more would leave no room for those that could end.

use rustc_hash::FxHashMap;

use crate::{Micros, SECOND, ShardId};

/// A shard has stopped if this many chains have set out for it since the last came back from it. Older ones may be
/// waiting for another shard, and counting them would shut out the very chains that could show that.
const LEAST_WAITING: usize = 1_000;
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

    /// `bound_for` names a shard once for each chain that needs it, with the time at which that chain's run began.
    pub fn review(&mut self, bound_for: impl Iterator<Item = (ShardId, Micros)>, now: Micros) {
        if now < self.next_review {
            return;
        }
        let mut waiting = FxHashMap::<ShardId, usize>::default();
        for (shard, since) in bound_for {
            let is_newer = self.last_return.get(&shard).is_none_or(|&last| since > last);
            *waiting.entry(shard).or_default() += usize::from(is_newer);
        }
        waiting.retain(|_, chains| *chains >= LEAST_WAITING);
        (self.stopped, self.next_review) = (waiting.into_keys().collect(), now + REVIEW_EVERY);
    }

    pub fn forget(&mut self) {
        self.stopped.clear();
    }

    pub fn stopped(&self) -> &[ShardId] {
        &self.stopped
    }
}
