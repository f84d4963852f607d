//! What a step is told before it asks: the rows, totals and free items that its handler has lately needed of its key.
//!
//! A hint creates no dependency, and an offer reserves nothing. A wrong guess costs a read or a conflict, and no more.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Key;
use crate::{
    HandlerId, Use,
    code_host::Access,
    frames::{Found, Hints, Value},
    row_key::{self, KEY_BYTES, Kind},
    shard::executor::transaction::Transaction,
    state_machine::Taken,
    wire_uses::RowUse,
};

const LARGEST_ROW: usize = 4 << 10;
const MOST_HABITS: usize = 16;
/// For one step.
const MOST_ITEMS: usize = 64;

/// Each row that a worker has been told of, with its bytes as last told. A counter or a pool has none.
pub type Told = FxHashMap<Bytes, Option<Bytes>>;

/// The items that one step or line has been offered, by the key of their pool.
pub type Offer = Vec<(Bytes, Vec<u32>)>;

/// What each handler reads of the rows that its step's key names.
#[derive(Default)]
pub struct Habits(FxHashMap<HandlerId, Vec<Habit>>);

struct Habit {
    table: Box<str>,
    kind: Kind,
    /// The most that one step has taken of a pool.
    items: usize,
    /// It is forgotten after so many more steps that do not need it.
    steps_left: u8,
}

impl Habits {
    pub fn learn(&mut self, handler: HandlerId, uses: &[RowUse]) {
        let habits = self.0.entry(handler).or_default();
        habits.retain_mut(|habit| {
            habit.steps_left -= 1;
            habit.steps_left > 0
        });
        let mut taken = [0; MOST_HABITS];
        for (row, used) in uses {
            let (kind, items) = match *used {
                Use::Get(_) => (Kind::Table, 0),
                Use::Take { .. } | Use::Used(_) => (Kind::Counter, 0),
                Use::TakeAny { count, .. } if count <= MOST_ITEMS => (Kind::Pool, count),
                _ => continue,
            };
            let (table, None) = row_key::names_of(row) else { continue };
            let place = habits.iter().position(|it| it.kind == kind && *it.table == *table).unwrap_or(habits.len());
            if place == habits.len() && place < MOST_HABITS {
                habits.push(Habit { table: table.into(), kind, items: 0, steps_left: 0 });
            }
            if let Some(habit) = habits.get_mut(place) {
                taken[place] = MOST_ITEMS.min(taken[place] + items);
                (habit.items, habit.steps_left) = (habit.items.max(taken[place]), u8::MAX);
            }
        }
    }

    /// Looks up the hints for steps of these handlers that are sent together.
    pub fn look_up(
        &self,
        handlers: impl Iterator<Item = HandlerId>,
        (Key { prefix, text: key }, may_wait_for_disk): (&Key, bool),
        offers: &mut Offers,
        state: &mut Transaction,
    ) -> Hinted {
        let (mut wanted, mut hinted) = (SmallVec::<[(&str, Kind, usize); 4]>::new(), Hinted::default());
        for habit in handlers.filter_map(|handler| self.0.get(&handler)).flatten().filter(|_| key.len() <= KEY_BYTES) {
            match wanted.iter_mut().find(|(table, kind, _)| (*table, *kind) == (&habit.table, habit.kind)) {
                Some((.., items)) => *items += habit.items,
                None => wanted.push((&habit.table, habit.kind, habit.items)),
            }
        }
        for (table, kind, items) in wanted {
            let (row, mut found) = (prefix.flat(table, kind, key), None);
            if !may_wait_for_disk && !state.state_machine.rows.try_to_load(&row, kind == Kind::Pool, state.store) {
                return Hinted { cold_key: Some(row), ..hinted };
            }
            match kind {
                Kind::Table => found = state.get(&row),
                Kind::Counter => hinted.totals.push((row.clone(), state.likely_total(&row))),
                Kind::Pool => {
                    let items = offers.find_unoffered(&row, items, u32::MAX, state);
                    offers.add(&mut hinted.offer, &row, items);
                }
            }
            if found.as_ref().is_none_or(|value| value.len() <= LARGEST_ROW) {
                hinted.told.insert(row, found);
            }
        }
        hinted
    }
}

#[derive(Default)]
pub struct Hinted {
    pub told: Told,
    pub offer: Offer,
    /// If set, the look-up stopped at this row, which is not in memory.
    pub cold_key: Option<Bytes>,
    totals: SmallVec<[(Bytes, i64); 1]>,
}

impl Hinted {
    pub fn to_frame(&self) -> Hints<'_> {
        let name = |row| row_key::names_of(row).0.into();
        let rows = self.told.iter().filter(|(row, _)| row_key::is_of_table(row));
        Hints {
            rows: rows
                .filter_map(|(row, found)| Some((name(row), Found(found.as_deref().map(Value::new).transpose().ok()?))))
                .collect(),
            counters: self.totals.iter().map(|(row, total)| (name(row), *total)).collect(),
            pools: self.offer.iter().map(|(row, items)| (name(row), items.clone())).collect(),
        }
    }
}

/// The items of each pool that steps which are away may be taking. No two steps are offered the same.
#[derive(Default)]
pub struct Offers(FxHashMap<Bytes, Taken>);

impl Offers {
    /// Gives fewer than `count` if there are no more.
    pub fn find_unoffered(&self, pool: &Bytes, count: usize, capacity: u32, state: &mut Transaction) -> Vec<u32> {
        state.untouched_items(pool, count, capacity, self.0.get(pool))
    }

    pub fn add(&mut self, offer: &mut Offer, pool: &Bytes, items: Vec<u32>) {
        self.0.entry(pool.clone()).or_default().mark(&items, true);
        offer.push((pool.clone(), items));
    }

    pub fn withdraw(&mut self, offer: &mut Offer) {
        for (pool, items) in offer.drain(..) {
            if let Entry::Occupied(mut offered) = self.0.entry(pool) {
                offered.get_mut().mark(&items, false);
                if offered.get().iter().next().is_none() {
                    offered.remove();
                }
            }
        }
    }
}
