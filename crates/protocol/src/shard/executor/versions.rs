//! A leader's index of the undecided actions, by what they wrote.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::touched::{MOST_INDEXED, TouchedItems};
use crate::{
    StepId,
    state_machine::{Origin, Record, Write},
};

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

    pub fn insert(&mut self, number: u64, Record { origin, writes, .. }: Record) {
        let marked = writes.iter().map(|write| {
            if let Write::Mark { items, .. } | Write::MarkOwn { items, .. } = write { items.len() } else { 0 }
        });
        let is_large = marked.sum::<usize>() > MOST_INDEXED;
        for write in writes {
            let amount = escrow_amount(&write);
            match write {
                Write::Set { key, .. }
                | Write::SetOwn { key, .. }
                | Write::Add { key, .. }
                | Write::AddOwn { key, .. } => self.keys.entry(key).or_default().add(number, amount),
                Write::Mark { key, items, taken } | Write::MarkOwn { key, items, taken } => {
                    let writers = self.keys.entry(key).or_default();
                    writers.add(number, amount);
                    writers.items.get_or_insert_default().insert(number, &items, taken, is_large);
                }
                write => self.steps.extend(remembered_step(origin, &write).map(|step| (step, number))),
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
pub fn escrow_amount(write: &Write) -> i64 {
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
