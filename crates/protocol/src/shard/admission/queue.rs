//! The requests that wait for a permit, until a deadline. Nothing of them is logged, so they cost other shards nothing.
//!
//! While the queue shrinks, all will get in, so the oldest goes first. While it grows, the newest does: then those who
//! get in have hardly waited, and those who have waited are the ones refused. It is Maurer's adaptive LIFO (2015).
//! A client that has been retrying for seconds longer goes ahead of them all.

use std::{collections::BTreeMap, ops::Bound};

use rustc_hash::FxHashSet;

use super::{
    lanes::{LaneId, Route},
    retry_ages::{RetryAges, StartDigest},
};
use crate::{
    MILLISECOND, Micros, SECOND, ShardRequest,
    message::ClientId,
    shard::queue::{MOST_BYTES, MOST_WAITING},
};

/// Enough for a backlog that takes about a second to work off, and less than a client is likely to wait.
pub const DEADLINE: Micros = 1_500 * MILLISECOND;
/// A client gains one step of seniority for each such span since its first refusal.
const SENIORITY_STEP: Micros = 3 * SECOND;
/// They take up to 9 MB. A start that got in stays among them, and a client that it pushes out loses its seniority.
const REMEMBERED_STARTS: u64 = 220_000;

pub struct Waiter {
    pub client: ClientId,
    pub request: ShardRequest,
    pub bytes: usize,
    /// Empty if it was not worth finding.
    pub route: Route,
    pub since: Micros,
}

impl Waiter {
    fn start(&self) -> Option<StartDigest> {
        self.request.subject().map(|(workflow, id)| StartDigest::of(workflow, id))
    }
}

/// A waiter's seniority, and its number in the order of arrival.
pub type Rank = (u64, u64);

#[derive(Default)]
pub struct Queue {
    /// By the lane that is full, so that nobody waits behind a request for another. No line is empty.
    lines: BTreeMap<LaneId, BTreeMap<Rank, Box<Waiter>>>,
    clients: FxHashSet<ClientId>,
    bytes: usize,
    added: u64,
    /// Its mean over the last few ticks. A queue that is longer than that is growing.
    recent_length: f32,
    retry_ages: RetryAges<REMEMBERED_STARTS>,
}

impl Queue {
    /// A copy that its ingress has sent again is dropped.
    pub fn add(&mut self, lane: LaneId, waiter: Waiter, now: Micros) {
        if !self.clients.contains(&waiter.client) {
            let retry_age = waiter.start().map_or(0, |start| self.retry_ages.of(start, now));
            self.added += 1;
            self.put_back(lane, (retry_age / SENIORITY_STEP, self.added), waiter);
        }
    }

    pub fn put_back(&mut self, lane: LaneId, rank: Rank, waiter: Waiter) {
        self.bytes += waiter.bytes;
        self.clients.insert(waiter.client);
        self.lines.entry(lane).or_default().insert(rank, Box::new(waiter));
    }

    #[inline]
    pub fn has_lines(&self) -> bool {
        !self.lines.is_empty()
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

    /// The last in line, if more than so many wait for this lane or the whole queue is too long.
    pub fn take_last_beyond(&mut self, most: usize, lane: LaneId) -> Option<Waiter> {
        let line = self.lines.get(&lane)?;
        let is_too_long = line.len() > most || self.clients.len() > MOST_WAITING || self.bytes > MOST_BYTES;
        let last = *line.keys().next().filter(|_| is_too_long)?;
        Some(self.take(lane, last))
    }

    pub fn note_refusal(&mut self, waiter: &Waiter, now: Micros) {
        waiter.start().into_iter().for_each(|start| self.retry_ages.note_refusal(start, now));
    }

    /// Gives those whose deadline has passed.
    pub fn tick(&mut self, now: Micros) -> Vec<(LaneId, Waiter)> {
        self.retry_ages.tick(now);
        self.recent_length += (self.clients.len() as f32 - self.recent_length) / 4.0;
        let mut expired = vec![];
        for (&lane, line) in &self.lines {
            let mut from = 0;
            while let Some((&(seniority, _), _)) = line.range((from, 0)..).next() {
                from = seniority + 1;
                let late = line.range((seniority, 0)..(from, 0)).take_while(|(_, it)| now - it.since >= DEADLINE);
                expired.extend(late.map(|(&rank, _)| (lane, rank)));
            }
        }
        expired.into_iter().map(|(lane, rank)| (lane, self.take(lane, rank))).collect()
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

#[cfg(test)]
mod tests {
    use std::{
        collections::VecDeque,
        hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    };

    use super::*;
    use crate::{HandlerId, NodeId, ThreadId, Until};

    /// An eighth of the limit of a home that takes one start a millisecond.
    const LINE: usize = 38;

    fn waiter(number: u64, now: Micros) -> Waiter {
        let client = ClientId { node: NodeId(0), thread: ThreadId::MAIN, boot: 0, ticket: number };
        let request = ShardRequest::Look { workflow: HandlerId(1), id: number.to_string(), until: Until::Ended };
        Waiter { client, request, bytes: 0, route: Route::default(), since: now }
    }

    /// A home takes one start a millisecond, and as many new clients come. A backlog of 10,000 tries once a second. So the
    /// mean wait is 10 s whoever goes first, and a lottery keeps some for 90 s.
    #[test]
    fn nobody_in_a_standing_backlog_waits_for_more_than_four_times_the_mean() {
        const BACKLOG: u64 = 1_000_000;
        let came = |number: u64| if number < BACKLOG { number } else { (number - BACKLOG) / 10 };
        let mut due: VecDeque<Vec<_>> =
            (0..1_000).map(|millis| (0..10).map(|it| BACKLOG + 10 * millis + it).collect()).collect();
        let (mut queue, mut longest_wait, mut taken) = (Queue::default(), 0, 0);
        for millis in 0..60_000 {
            let (now, mut clients, mut refused) = (millis * MILLISECOND, due.pop_front().unwrap(), vec![]);
            clients.push(millis);
            clients.sort_by_cached_key(|&it| BuildHasherDefault::<DefaultHasher>::default().hash_one((it, millis)));
            for number in clients {
                queue.add(LaneId::HOME, waiter(number, now), now);
                refused.extend(queue.take_last_beyond(LINE, LaneId::HOME));
            }
            if millis % 50 == 0 {
                refused.extend(queue.tick(now).into_iter().map(|(_, waiter)| waiter));
            }
            let admitted = queue.next_lane(None).map(|lane| queue.take_first(lane, true).1);
            taken += admitted.iter().count();
            for waiter in refused.iter().chain(&admitted) {
                longest_wait = longest_wait.max(millis - came(waiter.client.ticket));
            }
            refused.iter().for_each(|waiter| queue.note_refusal(waiter, now));
            due.push_back(refused.iter().map(|waiter| waiter.client.ticket).collect());
        }
        println!("{longest_wait} ms at most");
        assert!(longest_wait <= 40_000 && taken > 54_000, "{taken} were taken, and one waited {longest_wait} ms");
    }
}
