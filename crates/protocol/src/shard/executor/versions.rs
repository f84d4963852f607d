//! A leader's index of the undecided actions, by the rows and the steps that they wrote.
//!
//! A table's row or a dedup record is indexed by where it lies in the log's tail, and no key is copied. The index is a queue in the
//! order of the log, so settling only moves its front. Only [counters and pools](super::writers) cost work when they settle.
//! After a rollback the index is built anew.

use std::{collections::VecDeque, hash::BuildHasher};

use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    touched::MOST_INDEXED,
    writers::{Escrow, Writers},
};
use crate::{
    Micros, RunId, StepId,
    hash_chains::HashChains,
    state_machine::{Change, Head, Part, Parts, RowWrite, Tail, hash_of_step},
};

const GROUPS: usize = 32;

#[derive(Default)]
pub struct Versions {
    parts: HashChains<Version>,
    /// For each [group](group_of) of rows, the number after that of the last action which wrote one. Most reads are of tables that
    /// are seldom written, and need no search.
    written_until: [u64; GROUPS],
    /// No undecided action is older.
    oldest: u64,
    escrow: Escrow,
}

/// A dedup record, or the newest write of a table's row. Each write built on the one before, so they settle in order.
pub struct Version {
    /// The number of its action.
    pub newest: u64,
    /// How many bytes of that action are left where the part begins.
    from_end: u32,
    /// The actions that wrote the row before, oldest first. Those at the front may have settled.
    #[expect(clippy::box_collection, reason = "most rows have one version, and the index should stay small")]
    earlier: Option<Box<VecDeque<u64>>>,
}

#[inline]
fn hash_of_row(key: &[u8]) -> u32 {
    xxh3_64(key) as u32
}

/// It goes by the start of the key, which is the table's name.
#[inline]
fn group_of(key: &[u8]) -> usize {
    key.first_chunk().map_or(0, |&start| FxBuildHasher.hash_one(u64::from_le_bytes(start)) as usize % GROUPS)
}

impl Version {
    /// `None` if it has been decided.
    #[inline]
    fn part<'a>(&self, tail: &'a Tail) -> Option<Part<'a>> {
        tail.get(self.newest)?.last_parts(self.from_end as usize).next()
    }

    /// `None` if all versions have settled.
    #[inline]
    pub fn newest_write<'a>(&self, tail: &'a Tail) -> Option<RowWrite<'a>> {
        if let Part::Row(write) = self.part(tail)? { Some(write) } else { None }
    }

    fn is_of_row(&self, key: &[u8], tail: &Tail) -> bool {
        self.newest_write(tail).is_some_and(|write| write.key == key)
    }

    fn is_of_step(&self, step: StepId, tail: &Tail) -> bool {
        matches!(self.part(tail), Some(Part::DedupRecord { position, .. }) if position == step.position)
            && tail.at(self.newest).view().origin.is_some_and(|origin| origin.run == step.run)
    }

    /// The newest version but for the very newest, that is undecided and was logged before `time`.
    pub fn last_earlier_before(&self, time: Micros, tail: &Tail) -> Option<u64> {
        let earlier = self.earlier.as_ref()?;
        let old = earlier.partition_point(|&number| tail.get(number).is_none_or(|action| action.since < time));
        Some(earlier[old.checked_sub(1)?]).filter(|&number| tail.contains(number))
    }
}

impl Versions {
    pub fn of(tail: &Tail) -> Versions {
        let mut versions = Versions::default();
        for (number, action) in tail.iter() {
            let action = action.view();
            versions.insert((number, action.origin.map(|origin| origin.run)), action.parts, tail);
        }
        versions
    }

    /// The undecided versions of a table's row, if it has any.
    #[inline]
    pub fn of_row(&self, key: &[u8], tail: &Tail) -> Option<&Version> {
        let may_have_any = self.written_until[group_of(key)] > self.oldest;
        may_have_any.then(|| self.parts.find(hash_of_row(key), |version| version.is_of_row(key, tail)))?
    }

    #[inline]
    pub fn prefetch_row(&self, key: &[u8]) {
        self.parts.prefetch(hash_of_row(key));
    }

    #[inline]
    pub fn writers(&self, key: &[u8]) -> Option<&Writers> {
        self.escrow.get(key)
    }

    /// The newest undecided action that has a dedup record of the step.
    #[inline]
    pub fn dedup(&self, step: StepId, tail: &Tail) -> Option<u64> {
        self.parts.find(hash_of_step(step), |version| version.is_of_step(step, tail)).map(|version| version.newest)
    }

    /// For an action that is newer than all in the index.
    pub fn insert(&mut self, (number, run): (u64, Option<RunId>), all: Parts, tail: &Tail) {
        let marked = |row: RowWrite| if let Change::Mark { items, .. } = row.change { items.count as usize } else { 0 };
        // An item takes a byte at least.
        let is_large = all.size() > MOST_INDEXED && all.rows().map(marked).sum::<usize>() > MOST_INDEXED;
        let mut parts = all;
        while let (from_end, Some(part)) = (parts.size() as u32, parts.next()) {
            let (hash, earlier) = match (part, run) {
                (Part::Row(RowWrite { key, change: Change::Set(_), .. }), _) => {
                    let hash = hash_of_row(key);
                    self.written_until[group_of(key)] = number + 1;
                    (hash, self.take_versions((hash, key), number, tail))
                }
                (Part::Row(write), _) => {
                    self.escrow.insert(number, write, is_large);
                    continue;
                }
                (Part::DedupRecord { position, .. }, Some(run)) => (hash_of_step(StepId { run, position }), None),
                _ => continue,
            };
            if self.parts.is_full() {
                self.parts.retain(|version| tail.contains(version.newest));
            }
            self.parts.push(hash, Version { newest: number, from_end, earlier });
            self.parts.link();
        }
    }

    /// Takes the row out of the index, and gives the undecided actions before `number` that wrote it.
    #[expect(clippy::box_collection, reason = "a version keeps it")]
    #[inline]
    fn take_versions(&mut self, (hash, key): (u32, &[u8]), number: u64, tail: &Tail) -> Option<Box<VecDeque<u64>>> {
        let replaced = self.parts.take_out(hash, |version| version.is_of_row(key, tail))?;
        if replaced.newest != number {
            let earlier = replaced.earlier.get_or_insert_default();
            while earlier.pop_front_if(|number| !tail.contains(*number)).is_some() {}
            earlier.push_back(replaced.newest);
        }
        replaced.earlier.take()
    }

    /// For each change of a counter or a pool by an action that has settled.
    #[inline]
    pub fn release(&mut self, number: u64, write: RowWrite) {
        self.escrow.remove(number, write);
    }

    /// Drops all that is older than the oldest undecided action.
    pub fn catch_up_with(&mut self, head: &Head) {
        self.oldest = head.undecided.first_from(0).unwrap_or(head.next_number);
        self.parts.pop_while(|version| version.newest < self.oldest);
    }
}
