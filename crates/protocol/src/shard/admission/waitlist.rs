//! Requests that wait for a place. Nothing of them is logged, so they cost the other shards nothing.
//!
//! While the list shrinks, all will get in, so the oldest goes first. While it grows, the newest does: then those who
//! get in have hardly waited, and those who have waited are the ones refused. It is Maurer's adaptive LIFO (2015).
//! That orders requests of equal seniority. A client that has been retrying for seconds longer goes ahead of them all.

use std::{collections::BTreeMap, iter::successors, ops::Bound};

use rustc_hash::FxHashSet;

use super::{LaneId, Route, StartDigest};
use crate::{
    MILLISECOND, Micros, SECOND, ShardRequest,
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
    /// By the lane that is full. No line is empty.
    lines: BTreeMap<LaneId, BTreeMap<Rank, Box<Waiter>>>,
    clients: FxHashSet<ClientId>,
    bytes: usize,
    added: u64,
    /// Its mean over the last few ticks. A list that is longer than that is growing.
    recent_length: f32,
}

impl Waitlist {
    pub fn add(&mut self, lane: LaneId, retry_age: Micros, waiter: Waiter) {
        self.added += 1;
        self.put_back(lane, (retry_age / SENIORITY_STEP, self.added), waiter);
    }

    pub fn put_back(&mut self, lane: LaneId, rank: Rank, waiter: Waiter) {
        self.bytes += waiter.bytes;
        self.clients.insert(waiter.client);
        self.lines.entry(lane).or_default().insert(rank, Box::new(waiter));
    }

    pub fn holds(&self, client: ClientId) -> bool {
        self.clients.contains(&client)
    }

    pub fn has_any_for(&self, lane: LaneId) -> bool {
        self.lines.contains_key(&lane)
    }

    /// The next lane that someone waits for.
    pub fn next_lane(&self, after: Option<LaneId>) -> Option<LaneId> {
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.lines.range((from, Bound::Unbounded)).next().map(|(&lane, _)| lane)
    }

    pub fn take_first(&mut self, lane: LaneId, is_refusing: bool) -> (Rank, Waiter) {
        let line = &self.lines[&lane];
        let &(seniority, _) = line.keys().next_back().expect("no line is empty");
        let mut ranks = line.range((seniority, 0)..).map(|(rank, _)| rank);
        let is_growing = self.clients.len() as f32 > self.recent_length;
        let rank = *if is_refusing || is_growing { ranks.next_back() } else { ranks.next() }.expect("no line is empty");
        (rank, self.take(lane, rank))
    }

    /// The last in line, if more than so many wait for this lane or the whole list is too long.
    pub fn take_last_beyond(&mut self, most: usize, lane: LaneId) -> Option<Waiter> {
        let line = self.lines.get(&lane)?;
        let last @ (seniority, _) = *line.keys().next()?;
        // However short a line must be, it has room for one senior.
        let most = most.max(usize::from(seniority > 0));
        let is_too_long = line.len() > most || self.clients.len() > MOST_WAITING || self.bytes > MOST_BYTES;
        is_too_long.then(|| self.take(lane, last))
    }

    /// Gives those who have waited too long.
    pub fn tick(&mut self, now: Micros) -> Vec<(LaneId, Waiter)> {
        self.recent_length += (self.clients.len() as f32 - self.recent_length) / 4.0;
        let expired = self.lines.iter().flat_map(|(&lane, line)| {
            let seniority_from = |least| line.range((least, 0)..).next().map(|(&(seniority, _), _)| seniority);
            successors(seniority_from(0), move |seniority| seniority_from(seniority + 1))
                .flat_map(move |seniority| {
                    line.range((seniority, 0)..(seniority + 1, 0))
                        .take_while(move |(_, waiter)| now - waiter.since >= PATIENCE)
                })
                .map(move |(&rank, _)| (lane, rank))
        });
        Vec::from_iter(expired).into_iter().map(|(lane, rank)| (lane, self.take(lane, rank))).collect()
    }

    fn take(&mut self, lane: LaneId, rank: Rank) -> Waiter {
        let line = self.lines.get_mut(&lane).expect("someone waits for it");
        let waiter = line.remove(&rank).expect("it is listed");
        if line.is_empty() {
            self.lines.remove(&lane);
        }
        self.bytes -= waiter.bytes;
        self.clients.remove(&waiter.client);
        *waiter
    }
}
