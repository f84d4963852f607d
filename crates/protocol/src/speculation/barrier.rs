//! The wait until a tag is all durable, or is known never to be.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::{Fate, Fates, Point, Tag};
use crate::{Micros, ShardId};

struct Waiter<Then> {
    tag: Tag,
    since: Micros,
    then: Then,
}

/// Each waiter is filed under one undecided point of its tag, so a notice touches only those that it may free.
pub struct Barrier<Then> {
    waiters: BTreeMap<(Point, u64), Box<Waiter<Then>>>,
    /// Those under whose points anyone may be filed. Every leader on a thread is shown every notice, and most notices
    /// are for the others.
    shards: SmallVec<[ShardId; 16]>,
    arrivals: u64,
    released: Vec<(Then, Fate)>,
}

impl<Then> Default for Barrier<Then> {
    fn default() -> Self {
        Barrier { waiters: BTreeMap::new(), shards: SmallVec::new(), arrivals: 0, released: vec![] }
    }
}

impl<Then> Barrier<Then> {
    pub fn wait(&mut self, tag: Tag, then: Then, now: Micros, fates: &Fates) {
        self.arrivals += 1;
        self.file(self.arrivals, Box::new(Waiter { tag, since: now, then }), fates);
    }

    fn file(&mut self, arrival: u64, mut waiter: Box<Waiter<Then>>, fates: &Fates) {
        match (fates.prune(&mut waiter.tag), waiter.tag.points().last()) {
            // The latest work is usually the last to be saved, so most waiters are filed once or twice.
            (Fate::Undecided, Some(&latest)) => {
                if !self.shards.contains(&latest.shard) {
                    self.shards.push(latest.shard);
                }
                self.waiters.insert((latest, arrival), waiter);
            }
            (fate, _) => self.released.push((waiter.then, fate)),
        }
    }

    /// More of this shard is known durable.
    pub fn advance(&mut self, shard: ShardId, fates: &Fates) {
        let Some(place) = self.shards.iter().position(|&awaited| awaited == shard) else { return };
        let first = (Point { shard, incarnation: 0, index: 0 }, 0);
        while let Some((&key @ (point, arrival), _)) = self.waiters.range(first..).next()
            && point.shard == shard
        {
            if fates.of_point(point) == Fate::Undecided {
                return;
            }
            let waiter = self.waiters.remove(&key).expect("it was just found");
            self.file(arrival, waiter, fates);
        }
        self.shards.swap_remove(place);
    }

    /// A cut may decide any point of any waiter, not only the one that it is filed under.
    pub fn review(&mut self, fates: &Fates) {
        for ((_, arrival), waiter) in std::mem::take(&mut self.waiters) {
            self.file(arrival, waiter, fates);
        }
    }

    /// Those whose wait is over, each with its tag's final fate.
    pub fn take_released(&mut self) -> Vec<(Then, Fate)> {
        std::mem::take(&mut self.released)
    }

    pub fn has_released(&self) -> bool {
        !self.released.is_empty()
    }

    /// All that is awaited by those who came before `time`.
    pub fn awaited_since(&self, time: Micros) -> Tag {
        let mut awaited = Tag::default();
        self.waiters.values().filter(|waiter| waiter.since < time).for_each(|waiter| awaited.merge(&waiter.tag));
        awaited
    }

    /// Drops, without a fate, those who came before `time` and need not be kept.
    pub fn abandon(&mut self, time: Micros, may_go: impl Fn(&Then) -> bool) {
        self.waiters.retain(|_, waiter| waiter.since >= time || !may_go(&waiter.then));
    }

    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }
}
