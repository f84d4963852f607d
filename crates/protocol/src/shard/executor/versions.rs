//! A leader's index of the undecided actions, by the rows and the steps that they wrote.
//!
//! A table's row or a step is indexed by the number of its action, and no key is copied. Settling leaves that in the index, since
//! the log's tail says which numbers are still undecided, and the stale ones are dropped in bulk. So only counters and pools
//! cost work when they settle. After a rollback the index is built anew.

use std::collections::VecDeque;

use hashbrown::HashTable;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::touched::{MOST_INDEXED, TouchedItems};
use crate::{
    Micros, StepId,
    state_machine::{ActionView, Change, Part, RowWrite, Tail},
};

/// An index is cleaned when it has doubled, and grown by this much more.
const FEW_STALE: usize = 128;

#[derive(Default)]
pub struct Versions {
    rows: HashTable<RowVersions>,
    /// The action that holds each step's newest dedup record.
    steps: FxHashMap<StepId, u64>,
    escrow: FxHashMap<SmallVec<[u8; 48]>, Writers>,
    /// How many rows and steps were left by the last cleaning.
    kept: usize,
}

/// The actions that wrote one row of a table. Each built on the one before, so they settle in order.
pub struct RowVersions {
    hash: u64,
    pub newest: u64,
    /// How many bytes of the newest action's parts are left where its write begins.
    from_end: u32,
    /// Oldest first. Those at the front may have settled.
    #[expect(clippy::box_collection, reason = "most rows have one version, and the index should stay small")]
    earlier: Option<Box<VecDeque<u64>>>,
}

/// The undecided actions that changed one counter or pool.
#[derive(Default)]
pub struct Writers {
    /// Oldest first.
    pub writes: VecDeque<Written>,
    /// How much they take, and how much they give back.
    pub takes: i128,
    pub returns: i128,
    pub items: Option<Box<TouchedItems>>,
}

pub struct Written {
    /// Of the action.
    pub number: u64,
    /// How much it takes; negative if it gives back.
    pub amount: i64,
}

impl RowVersions {
    /// `None` if all versions have settled.
    pub fn newest_write<'a>(&self, tail: &'a Tail) -> Option<RowWrite<'a>> {
        tail.get(self.newest)?.view().parts.last_bytes(self.from_end as usize).rows().next()
    }

    fn is_of(&self, hash: u64, key: &[u8], tail: &Tail) -> bool {
        self.hash == hash && self.newest_write(tail).is_some_and(|write| write.key == key)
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
        tail.iter().for_each(|(number, _)| versions.insert(number, tail));
        versions
    }

    /// The undecided versions of a table's row, if it has any.
    #[inline]
    pub fn of_row(&self, key: &[u8], tail: &Tail) -> Option<&RowVersions> {
        let hash = xxh3_64(key);
        self.rows.find(hash, |row| row.is_of(hash, key, tail))
    }

    pub fn writers(&self, key: &[u8]) -> Option<&Writers> {
        self.escrow.get(key)
    }

    /// The action with the step's newest dedup record, if that is undecided.
    pub fn dedup(&self, step: StepId, tail: &Tail) -> Option<u64> {
        self.steps.get(&step).copied().filter(|&number| tail.contains(number))
    }

    /// For an action that is newer than all in the index.
    pub fn insert(&mut self, number: u64, tail: &Tail) {
        let ActionView { origin, parts: all, .. } = tail.at(number).view();
        let marked = |row: RowWrite| if let Change::Mark { items, .. } = row.change { items.count as usize } else { 0 };
        // An item takes a byte at least.
        let is_large = all.size() > MOST_INDEXED && all.rows().map(marked).sum::<usize>() > MOST_INDEXED;
        let mut parts = all;
        while let (from_end, Some(part)) = (parts.size() as u32, parts.next()) {
            match part {
                Part::Row(RowWrite { key, change: Change::Set(_), .. }) => {
                    self.add_version(key, number, from_end, tail)
                }
                Part::Row(RowWrite { key, change, .. }) => {
                    let writers = self.escrow.entry(SmallVec::from_slice(key)).or_default();
                    writers.writes.push_back(Written { number, amount: change.escrow_amount() });
                    writers.count(change.escrow_amount(), 1);
                    if let Change::Mark { items, taken } = change {
                        writers.items.get_or_insert_default().insert(number, &items.decode(), taken, is_large);
                    }
                }
                Part::DedupRecord { position, .. } => {
                    origin
                        .into_iter()
                        .for_each(|origin| _ = self.steps.insert(StepId { run: origin.run, position }, number));
                }
                Part::JournalLine(_) | Part::RunChange(_) => {}
            }
        }
        if self.rows.len() + self.steps.len() > 2 * self.kept + FEW_STALE {
            self.drop_stale(tail);
        }
    }

    fn add_version(&mut self, key: &[u8], number: u64, from_end: u32, tail: &Tail) {
        let hash = xxh3_64(key);
        let first = RowVersions { hash, newest: number, from_end, earlier: None };
        if let Some(row) = self.rows.find_mut(hash, |row| row.is_of(hash, key, tail)) {
            if row.newest != number {
                let earlier = row.earlier.get_or_insert_default();
                while earlier.pop_front_if(|number| !tail.contains(*number)).is_some() {}
                earlier.push_back(row.newest);
            }
            (row.newest, row.from_end) = (number, from_end);
        } else if let Some(stale) = self.rows.find_mut(hash, |row| row.hash == hash && !tail.contains(row.newest)) {
            *stale = first;
        } else {
            self.rows.insert_unique(hash, first, |row| row.hash);
        }
    }

    fn drop_stale(&mut self, tail: &Tail) {
        self.rows.retain(|row| tail.contains(row.newest));
        self.steps.retain(|_, number| tail.contains(*number));
        self.kept = self.rows.len() + self.steps.len();
        // Cleaning takes time for all of a table's room, which a backlog may have left far too large.
        let room = 4 * (self.kept + FEW_STALE);
        self.rows.shrink_to(room, |row| row.hash);
        self.steps.shrink_to(room);
    }

    /// For each change of a counter or a pool by an action that has settled.
    pub fn release(&mut self, number: u64, RowWrite { key, change, .. }: RowWrite) {
        let writers = self.escrow.get_mut(key).expect("it was indexed");
        if writers.writes.len() == 1 {
            return drop(self.escrow.remove(key));
        }
        let is_first = writers.writes[0].number == number;
        let place = if is_first { 0 } else { writers.writes.partition_point(|earlier| earlier.number < number) };
        let removed = writers.writes.remove(place).expect("it was indexed");
        writers.count(removed.amount, -1);
        if let (Change::Mark { items, .. }, Some(touched)) = (change, &mut writers.items) {
            touched.remove(number, &items.decode());
        }
    }
}

impl Writers {
    fn count(&mut self, amount: i64, sign: i128) {
        let amount = i128::from(amount);
        self.takes += sign * amount.max(0);
        self.returns += sign * (-amount).max(0);
    }
}
