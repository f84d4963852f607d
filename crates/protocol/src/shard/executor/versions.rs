//! A leader's index of the undecided actions, by what they wrote.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::touched::{MOST_INDEXED, TouchedItems};
use crate::{
    StepId,
    state_machine::{Origin, Undecided, Write},
};

const MOST_KEPT_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Versions {
    keys: FxHashMap<Bytes, Writers>,
    /// The action that holds each step's newest dedup record.
    steps: FxHashMap<StepId, u64>,
}

/// The undecided actions that wrote one key.
#[derive(Default)]
pub struct Writers {
    /// Oldest first.
    pub writes: SmallVec<[Written; 2]>,
    /// For a counter or a pool: how much they take, and how much they give back.
    pub takes: i128,
    pub returns: i128,
    pub items: Option<Box<TouchedItems>>,
}

pub struct Written {
    /// Of the action.
    pub number: u64,
    /// How much it takes of a counter or a pool; negative if it gives back.
    pub amount: i64,
}

impl Versions {
    pub fn writers(&self, key: &[u8]) -> Option<&Writers> {
        self.keys.get(key)
    }

    pub fn dedup(&self, step: StepId) -> Option<u64> {
        self.steps.get(&step).copied()
    }

    pub fn insert(&mut self, number: u64, action: &Undecided) {
        let record = action.view();
        let marked = |(write, _): (Write<&[u8]>, _)| {
            if let Write::Mark { items, .. } | Write::MarkOwn { items, .. } = write { items.len() } else { 0 }
        };
        // An item takes a byte at least.
        let is_large = action.size() > MOST_INDEXED && record.writes().map(marked).sum::<usize>() > MOST_INDEXED;
        for (write, _) in record.writes() {
            let Some(key) = written_key(&write) else {
                self.steps.extend(remembered_step(record.origin, &write).map(|step| (step, number)));
                continue;
            };
            // The action is in the cache when its key is next compared. But a hot key outlasts it, and must not keep a large one.
            let key = if action.size() <= MOST_KEPT_BYTES { action.share(key) } else { Bytes::copy_from_slice(key) };
            let writers = self.keys.entry(key).or_default();
            writers.add(number, escrow_amount(&write));
            if let Write::Mark { items, taken, .. } | Write::MarkOwn { items, taken, .. } = &write {
                writers.items.get_or_insert_default().insert(number, items, *taken, is_large);
            }
        }
    }

    /// For each write of an action that has got its verdict.
    pub fn remove(&mut self, number: u64, origin: Option<Origin>, write: &Write<impl AsRef<[u8]>>) {
        if let Some(key) = written_key(write) {
            let writers = self.keys.get_mut(key).expect("it was indexed");
            if writers.writes.len() == 1 {
                return drop(self.keys.remove(key));
            }
            let removed = writers.writes.remove(writers.writes.partition_point(|earlier| earlier.number < number));
            writers.count(removed.amount, -1);
            if let (Write::Mark { items, .. } | Write::MarkOwn { items, .. }, Some(touched)) =
                (write, &mut writers.items)
            {
                touched.remove(number, items);
            }
        } else if let Some(step) = remembered_step(origin, write)
            && let Entry::Occupied(newest) = self.steps.entry(step)
            && *newest.get() == number
        {
            newest.remove();
        }
    }
}

impl Writers {
    fn add(&mut self, number: u64, amount: i64) {
        self.writes.push(Written { number, amount });
        self.count(amount, 1);
    }

    fn count(&mut self, amount: i64, sign: i128) {
        let amount = i128::from(amount);
        self.takes += sign * amount.max(0);
        self.returns += sign * (-amount).max(0);
    }
}

pub fn written_key(write: &Write<impl AsRef<[u8]>>) -> Option<&[u8]> {
    match write {
        Write::Set { key, .. } | Write::Add { key, .. } | Write::Mark { key, .. } => Some(key.as_ref()),
        Write::SetOwn { key, .. } | Write::AddOwn { key, .. } | Write::MarkOwn { key, .. } => Some(key.as_ref()),
        _ => None,
    }
}

/// How much a write takes; negative if it gives back.
pub fn escrow_amount<B>(write: &Write<B>) -> i64 {
    match write {
        Write::Add { amount, .. } | Write::AddOwn { amount, .. } => *amount,
        Write::Mark { items, taken, .. } | Write::MarkOwn { items, taken, .. } => {
            items.len() as i64 * if *taken { 1 } else { -1 }
        }
        _ => 0,
    }
}

fn remembered_step<B>(origin: Option<Origin>, write: &Write<B>) -> Option<StepId> {
    let Write::Remember { position, .. } = write else { return None };
    Some(StepId { run: origin?.run, position: *position })
}
