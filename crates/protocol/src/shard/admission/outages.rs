//! The shards that have stopped, once so many runs wait that more would leave no room for those that could end.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Micros, SECOND, ShardId};

/// A shard has stopped if this many chains have set out for it since the last came back from it. Older ones may be
/// waiting for another shard.
const LEAST_WAITING: usize = 1_000;
/// A review visits every run.
const REVIEW_EVERY: Micros = SECOND;
const MOST_SCOUTS_A_REVIEW: usize = 64;

#[derive(Default)]
pub struct Outages {
    last_return: FxHashMap<ShardId, Micros>,
    stopped: Vec<ShardId>,
    /// For each workflow that was let through since the last review, the stopped shards that it needed.
    scouted: FxHashSet<BTreeSet<ShardId>>,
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
        self.scouted.clear();
    }

    pub fn forget(&mut self) {
        self.stopped.clear();
    }

    pub fn is_any(&self) -> bool {
        !self.stopped.is_empty()
    }

    /// A well shard looks stopped too if only chains for a stopped one have passed it, and only a chain that comes
    /// back can clear it. So the first workflow to need each combination of them goes ahead, as a scout.
    pub fn lets_through(&mut self, stops: &[ShardId]) -> bool {
        let needed: BTreeSet<ShardId> = stops.iter().copied().filter(|shard| self.stopped.contains(shard)).collect();
        needed.is_empty() || (self.scouted.len() < MOST_SCOUTS_A_REVIEW && self.scouted.insert(needed))
    }
}
