//! Requests that wait for a place. Nothing of them is logged, so they cost the other shards nothing.
//!
//! While the list shrinks, all will get in, so the oldest goes first. While it grows, the newest does: then those who
//! get in have hardly waited, and those who have waited are the ones refused. It is Maurer's adaptive LIFO (2015).
//! That orders requests of equal seniority. A client that has been retrying for seconds longer goes ahead of them all.

use std::{collections::BTreeMap, iter::successors, ops::Bound};

use rustc_hash::FxHashSet;

use super::{Route, StartDigest};
use crate::{
    MILLISECOND, Micros, SECOND, ShardId, ShardRequest,
    message::ClientId,
    shard::queue::{MOST_BYTES, MOST_WAITING},
};

/// Enough for a backlog that takes about a second to work off, and less than a client is likely to wait.
pub const PATIENCE: Micros = 1_500 * MILLISECOND;
/// A client gains one step of seniority for each such span since its first refusal.
const SENIORITY_STEP: Micros = 3 * SECOND;

pub struct Waiter {
    pub client: ClientId,
    pub request: ShardRequest,
    pub bytes: usize,
    /// Empty if it was not worth finding.
    pub route: Route,
    pub since: Micros,
}

impl Waiter {
    pub fn start(&self) -> Option<StartDigest> {
        self.request.subject().map(|(workflow, id)| StartDigest::of(workflow, id))
    }
}

/// A waiter's seniority, and its number in the order of arrival.
pub type Rank = (u64, u64);

#[derive(Default)]
pub struct Waitlist {
    /// By the shard whose lane is full. No line is empty.
    lines: BTreeMap<ShardId, BTreeMap<Rank, Box<Waiter>>>,
    clients: FxHashSet<ClientId>,
    bytes: usize,
    added: u64,
    /// Its mean over the last few ticks. A list that is longer than that is growing.
    recent_length: f32,
}

impl Waitlist {
    pub fn add(&mut self, shard: ShardId, retry_age: Micros, waiter: Waiter) {
        self.added += 1;
        self.put_back(shard, (retry_age / SENIORITY_STEP, self.added), waiter);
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
        let line = &self.lines[&shard];
        let &(seniority, _) = line.keys().next_back().expect("no line is empty");
        let mut ranks = line.range((seniority, 0)..).map(|(rank, _)| rank);
        let is_growing = self.clients.len() as f32 > self.recent_length;
        let rank = *if is_refusing || is_growing { ranks.next_back() } else { ranks.next() }.expect("no line is empty");
        (rank, self.take(shard, rank))
    }

    /// The last in line, if more than so many wait for this shard or the whole list is too long.
    pub fn take_last_beyond(&mut self, most: usize, shard: ShardId) -> Option<Waiter> {
        let line = self.lines.get(&shard)?;
        let last @ (seniority, _) = *line.keys().next()?;
        // However short a line must be, it has room for one senior.
        let most = most.max(usize::from(seniority > 0));
        let is_too_long = line.len() > most || self.clients.len() > MOST_WAITING || self.bytes > MOST_BYTES;
        is_too_long.then(|| self.take(shard, last))
    }

    /// Gives those who have waited too long.
    pub fn tick(&mut self, now: Micros) -> Vec<(ShardId, Waiter)> {
        self.recent_length += (self.clients.len() as f32 - self.recent_length) / 4.0;
        let expired = self.lines.iter().flat_map(|(&shard, line)| {
            let seniority_from = |least| line.range((least, 0)..).next().map(|(&(seniority, _), _)| seniority);
            successors(seniority_from(0), move |seniority| seniority_from(seniority + 1))
                .flat_map(move |seniority| {
                    line.range((seniority, 0)..(seniority + 1, 0))
                        .take_while(move |(_, waiter)| now - waiter.since >= PATIENCE)
                })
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
