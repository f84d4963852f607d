//! Requests that wait for a place. Nothing of them is logged, so they cost the other shards nothing.
//!
//! While the list shrinks, all will get in, so the oldest goes first. While it grows, the newest does: then those who
//! get in have hardly waited, and those who have waited are the ones refused. It is Maurer's adaptive LIFO (2015).

use std::{collections::BTreeMap, ops::Bound};

use rustc_hash::FxHashSet;

use super::Route;
use crate::{
    MILLISECOND, Micros, ShardId, ShardRequest,
    message::ClientId,
    shard::queue::{MOST_BYTES, MOST_WAITING},
};

/// Enough for a backlog that takes about a second to work off, and less than a client is likely to wait.
pub const PATIENCE: Micros = 1_500 * MILLISECOND;

pub struct Waiter {
    pub client: ClientId,
    pub request: ShardRequest,
    pub bytes: usize,
    /// Empty if it was not worth finding.
    pub route: Route,
    pub since: Micros,
}

/// A waiter's number, in the order of arrival.
pub type Rank = u64;

#[derive(Default)]
pub struct Waitlist {
    /// By the shard whose lane is full. No line is empty.
    lines: BTreeMap<ShardId, BTreeMap<Rank, Box<Waiter>>>,
    clients: FxHashSet<ClientId>,
    bytes: usize,
    added: Rank,
    /// Its mean over the last few ticks. A list that is longer than that is growing.
    recent_length: f32,
}

impl Waitlist {
    pub fn add(&mut self, shard: ShardId, waiter: Waiter) {
        self.added += 1;
        self.put_back(shard, self.added, waiter);
    }

    pub fn put_back(&mut self, shard: ShardId, rank: Rank, waiter: Waiter) {
        self.bytes += waiter.bytes;
        self.clients.insert(waiter.client);
        self.lines.entry(shard).or_default().insert(rank, Box::new(waiter));
    }

    pub fn holds(&self, client: ClientId) -> bool {
        self.clients.contains(&client)
    }

    pub fn has_any_for(&self, shard: ShardId) -> bool {
        self.lines.contains_key(&shard)
    }

    /// The next shard that someone waits for.
    pub fn next_shard(&self, after: Option<ShardId>) -> Option<ShardId> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.lines.range((from, Bound::Unbounded)).next().map(|(&shard, _)| shard)
    }

    pub fn take_first(&mut self, shard: ShardId, is_refusing: bool) -> (Rank, Waiter) {
        let mut ranks = self.lines[&shard].keys();
        let is_growing = self.clients.len() as f32 > self.recent_length;
        let rank = *if is_refusing || is_growing { ranks.next_back() } else { ranks.next() }.expect("no line is empty");
        (rank, self.take(shard, rank))
    }

    /// The last in line, if more than so many wait for this shard or the whole list is too long.
    pub fn take_last_beyond(&mut self, most: usize, shard: ShardId) -> Option<Waiter> {
        let line = self.lines.get(&shard)?;
        let is_too_long = line.len() > most || self.clients.len() > MOST_WAITING || self.bytes > MOST_BYTES;
        let oldest = *line.keys().next().filter(|_| is_too_long)?;
        Some(self.take(shard, oldest))
    }

    /// Gives those who have waited too long.
    pub fn tick(&mut self, now: Micros) -> Vec<(ShardId, Waiter)> {
        self.recent_length += (self.clients.len() as f32 - self.recent_length) / 4.0;
        let expired = self.lines.iter().flat_map(|(&shard, line)| {
            line.iter()
                .take_while(move |(_, waiter)| now - waiter.since >= PATIENCE)
                .map(move |(&rank, _)| (shard, rank))
        });
        Vec::from_iter(expired).into_iter().map(|(shard, rank)| (shard, self.take(shard, rank))).collect()
    }

    fn take(&mut self, shard: ShardId, rank: Rank) -> Waiter {
        let line = self.lines.get_mut(&shard).expect("someone waits for it");
        let waiter = line.remove(&rank).expect("it is listed");
        if line.is_empty() {
            self.lines.remove(&shard);
        }
        self.bytes -= waiter.bytes;
        self.clients.remove(&waiter.client);
        *waiter
    }
}
