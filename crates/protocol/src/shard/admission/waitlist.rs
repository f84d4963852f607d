//! Requests that wait for a place. Nothing of them is logged, so they cost the other shards nothing.
//!
//! While the list shrinks, all will get in, so the oldest goes first. While it grows, the newest does: then those who
//! get in have hardly waited, and those who have waited are the ones refused. It is Maurer's adaptive LIFO (2015).

use std::{collections::BTreeMap, ops::RangeInclusive};

use rustc_hash::FxHashSet;

use super::Route;
use crate::{
    MILLISECOND, Micros, SECOND, ShardId, ShardRequest,
    message::ClientId,
    shard::queue::{MOST_BYTES, MOST_WAITING},
};

/// Enough for a backlog that takes about a second to work off, and less than a client is likely to wait.
pub const PATIENCE: Micros = 1_500 * MILLISECOND;
/// A client that has been trying for this much longer than another goes ahead of it.
const SENIOR_AFTER: Micros = 3 * SECOND;

pub struct Waiter {
    pub client: ClientId,
    pub request: ShardRequest,
    pub bytes: usize,
    /// Empty if it was not worth finding.
    pub route: Route,
    pub since: Micros,
}

pub type Seniority = u64;

pub fn seniority(has_tried_for: Micros) -> Seniority {
    has_tried_for / SENIOR_AFTER
}

/// However short a line must be, there is room for one who has been trying for long.
pub fn room_for(seniority: Seniority, room: usize) -> usize {
    room.max(usize::from(seniority > 0))
}

/// Its client's seniority, and its own number. The highest goes first.
pub type Rank = (Seniority, u64);

#[derive(Default)]
pub struct Waitlist {
    /// By the shard whose lane is full.
    waiters: BTreeMap<(ShardId, Rank), Waiter>,
    clients: FxHashSet<ClientId>,
    bytes: usize,
    added: u64,
    /// Its mean over the last few ticks. A list that is longer than that is growing.
    recent_length: f32,
}

fn all_for(shard: ShardId) -> RangeInclusive<(ShardId, Rank)> {
    (shard, (0, 0))..=(shard, (u64::MAX, u64::MAX))
}

impl Waitlist {
    pub fn add(&mut self, shard: ShardId, has_tried_for: Micros, waiter: Waiter) {
        self.added += 1;
        self.put_back(shard, (seniority(has_tried_for), self.added), waiter);
    }

    pub fn put_back(&mut self, shard: ShardId, rank: Rank, waiter: Waiter) {
        self.bytes += waiter.bytes;
        self.clients.insert(waiter.client);
        self.waiters.insert((shard, rank), waiter);
    }

    pub fn holds(&self, client: ClientId) -> bool {
        self.clients.contains(&client)
    }

    pub fn has_any_for(&self, shard: ShardId) -> bool {
        self.waiters.range(all_for(shard)).next().is_some()
    }

    /// How many wait for this shard who have at least this seniority.
    pub fn as_senior_as(&self, seniority: Seniority, shard: ShardId) -> usize {
        self.waiters.range((shard, (seniority, 0))..=*all_for(shard).end()).count()
    }

    /// The next shard that someone waits for.
    pub fn next_shard(&self, after: Option<ShardId>) -> Option<ShardId> {
        let from = after.map_or((ShardId(0), (0, 0)), |shard| *all_for(shard).end());
        self.waiters.range(from..).next().map(|(&(shard, _), _)| shard)
    }

    pub fn take_first(&mut self, shard: ShardId, is_refusing: bool) -> (Rank, Waiter) {
        let (&newest, _) = self.waiters.range(all_for(shard)).next_back().expect("someone waits for it");
        let (_, (seniority, _)) = newest;
        let (&oldest, _) = self.waiters.range((shard, (seniority, 0))..).next().expect("there is the newest");
        let key = if is_refusing || self.waiters.len() as f32 > self.recent_length { newest } else { oldest };
        (key.1, self.take(key))
    }

    /// The last in line, if more than so many wait for this shard or the whole list is too long.
    pub fn take_last_beyond(&mut self, most: usize, shard: ShardId) -> Option<Waiter> {
        let mut line = self.waiters.range(all_for(shard));
        let is_overfull = self.waiters.len() > MOST_WAITING || self.bytes > MOST_BYTES;
        let last @ (_, (seniority, _)) = *line.clone().next()?.0;
        let most = room_for(seniority, most);
        (is_overfull || (self.waiters.len() > most && line.nth(most).is_some())).then(|| self.take(last))
    }

    /// Gives those who have waited too long.
    pub fn tick(&mut self, now: Micros) -> Vec<(ShardId, Waiter)> {
        self.recent_length += (self.waiters.len() as f32 - self.recent_length) / 4.0;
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
