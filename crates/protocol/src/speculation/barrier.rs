//! The wait until a tag is all durable, or is known never to be.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::{Fate, Fates, Point, Tag};
use crate::{Micros, ShardId, prefetch};

struct Waiter<Then> {
    tag: Tag,
    since: Micros,
    then: Then,
}

/// The waiters under one point, each with its place in the order of arrival. Under load a point has dozens.
type Group<Then> = SmallVec<[(u64, Box<Waiter<Then>>); 2]>;

/// Each waiter is filed under one undecided point of its tag, so a notice touches only those that it may free.
pub struct Barrier<Then> {
    groups: BTreeMap<Point, Group<Then>>,
    waiting: usize,
    /// Those under whose points anyone may be filed. Every leader on a thread is shown every notice, and most notices
    /// are for the others.
    shards: SmallVec<[ShardId; 16]>,
    arrivals: u64,
    released: Vec<(Box<Waiter<Then>>, Fate)>,
}

/// Waits that are over. Each stays where it lay until its turn comes.
pub struct Released<Then>(Vec<(Box<Waiter<Then>>, Fate)>);

impl<Then> Released<Then> {
    pub fn iter(&self) -> impl Iterator<Item = &Then> {
        self.0.iter().map(|(waiter, _)| &waiter.then)
    }

    pub fn with_fates(self) -> impl Iterator<Item = (Then, Fate)> {
        self.0.into_iter().map(|(waiter, fate)| (waiter.then, fate))
    }
}

impl<Then> Default for Barrier<Then> {
    fn default() -> Self {
        Barrier { groups: BTreeMap::new(), waiting: 0, shards: SmallVec::new(), arrivals: 0, released: vec![] }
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
                self.groups.entry(latest.entry()).or_default().push((arrival, waiter));
                self.waiting += 1;
            }
            (fate, _) => self.released.push((waiter, fate)),
        }
    }

    fn file_again(&mut self, mut group: Group<Then>, fates: &Fates) {
        group.sort_unstable_by_key(|&(arrival, _)| arrival);
        group.iter().for_each(|(_, waiter)| prefetch(&**waiter));
        self.waiting -= group.len();
        group.into_iter().for_each(|(arrival, waiter)| self.file(arrival, waiter, fates));
    }

    /// More of this shard is known durable.
    pub fn advance(&mut self, shard: ShardId, fates: &Fates) {
        let Some(place) = self.shards.iter().position(|&awaited| awaited == shard) else { return };
        let first = Point { shard, incarnation: 0, index: 0 };
        while let Some((&point, _)) = self.groups.range(first..).next()
            && point.shard == shard
        {
            if fates.of_point(point) == Fate::Undecided {
                return;
            }
            let group = self.groups.remove(&point).expect("it was just found");
            self.file_again(group, fates);
        }
        self.shards.swap_remove(place);
    }

    /// A cut may decide any point of any waiter, not only the one that it is filed under.
    pub fn review(&mut self, fates: &Fates) {
        std::mem::take(&mut self.groups).into_values().for_each(|group| self.file_again(group, fates));
    }

    /// Those whose wait is over, each with its tag's final fate.
    pub fn take_released(&mut self) -> Released<Then> {
        Released(std::mem::take(&mut self.released))
    }

    pub fn has_released(&self) -> bool {
        !self.released.is_empty()
    }

    /// All that is awaited by those who came before `time`.
    pub fn awaited_since(&self, time: Micros) -> Tag {
        let mut awaited = Tag::default();
        let waiters = self.groups.values().flatten().map(|(_, waiter)| waiter);
        waiters.filter(|waiter| waiter.since < time).for_each(|waiter| awaited.merge(&waiter.tag));
        awaited
    }

    /// Drops, without a fate, those who came before `time` and need not be kept.
    pub fn abandon(&mut self, time: Micros, may_go: impl Fn(&Then) -> bool) {
        self.groups.retain(|_, group| {
            group.retain(|(_, waiter)| waiter.since >= time || !may_go(&waiter.then));
            !group.is_empty()
        });
        self.waiting = self.groups.values().map(Group::len).sum();
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }
}
