//! Requests that wait for a place. Nothing of them is logged, so they cost the other shards nothing.
//!
//! The newest goes first. After a burst all get in either way. In an overload, those who get in have hardly waited, and
//! those who have waited are the ones refused.

use std::{collections::BTreeMap, ops::RangeInclusive};

use rustc_hash::FxHashSet;

use super::Route;
use crate::{
    MILLISECOND, Micros, SECOND, ShardId, ShardRequest,
    message::ClientId,
    shard::queue::{MOST_BYTES, MOST_WAITING},
};

/// Enough for a backlog that takes about a second to work off, and less than a client is likely to wait.
const PATIENCE: Micros = 1_500 * MILLISECOND;

pub struct Waiter {
    pub client: ClientId,
    pub request: ShardRequest,
    pub bytes: usize,
    /// Empty if it was not worth finding.
    pub route: Route,
    pub since: Micros,
}

/// The whole seconds for which its client has been trying, and its number. The highest goes first.
pub type Rank = (u64, u64);

#[derive(Default)]
pub struct Waitlist {
    /// By the shard whose lane is full.
    waiters: BTreeMap<(ShardId, Rank), Waiter>,
    clients: FxHashSet<ClientId>,
    bytes: usize,
    added: u64,
}

fn all_for(shard: ShardId) -> RangeInclusive<(ShardId, Rank)> {
    (shard, (0, 0))..=(shard, (u64::MAX, u64::MAX))
}

impl Waitlist {
    pub fn add(&mut self, shard: ShardId, has_tried_for: Micros, waiter: Waiter) {
        self.added += 1;
        self.put_back(shard, (has_tried_for / SECOND, self.added), waiter);
    }

    pub fn put_back(&mut self, shard: ShardId, rank: Rank, waiter: Waiter) {
        self.bytes += waiter.bytes;
        self.clients.insert(waiter.client);
        self.waiters.insert((shard, rank), waiter);
    }

    pub fn holds(&self, client: ClientId) -> bool {
        self.clients.contains(&client)
    }

    pub fn is_overfull(&self) -> bool {
        self.waiters.len() > MOST_WAITING || self.bytes > MOST_BYTES
    }

    pub fn any_for(&self, shard: ShardId) -> bool {
        self.waiters.range(all_for(shard)).next().is_some()
    }

    /// The next shard that someone waits for.
    pub fn next_shard(&self, after: Option<ShardId>) -> Option<ShardId> {
        let from = after.map_or((ShardId(0), (0, 0)), |shard| *all_for(shard).end());
        self.waiters.range(from..).next().map(|(&(shard, _), _)| shard)
    }

    pub fn take_first(&mut self, shard: ShardId) -> (Rank, Waiter) {
        let (&key, _) = self.waiters.range(all_for(shard)).next_back().expect("someone waits for it");
        (key.1, self.take(key))
    }

    pub fn take_last(&mut self, shard: ShardId) -> Waiter {
        let (&key, _) = self.waiters.range(all_for(shard)).next().expect("someone waits for it");
        self.take(key)
    }

    pub fn take_expired(&mut self, now: Micros) -> Vec<(ShardId, Waiter)> {
        let expired = self.waiters.iter().filter(|(_, waiter)| now - waiter.since >= PATIENCE);
        let keys: Vec<_> = expired.map(|(&key, _)| key).collect();
        keys.into_iter().map(|key| (key.0, self.take(key))).collect()
    }

    fn take(&mut self, key: (ShardId, Rank)) -> Waiter {
        let waiter = self.waiters.remove(&key).expect("it is listed");
        self.bytes -= waiter.bytes;
        self.clients.remove(&waiter.client);
        waiter
    }
}
