//! Deleting the rows of tables that have a lifetime.
//!
//! Each row has its own deadline, by the shard's own count of its age, so no clock that jumps can delete one early. The head
//! lists the tables, and a leader passes through each eight times in its lifetime. A deletion is no action: a step that has
//! written the row meanwhile settles after it, and one that has read the row comes before it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;

use super::executor::Executor;
use crate::{
    Micros, RowQuery, SECOND, Slots,
    context::Context,
    state_machine::{Aging, Item, Walk, slot_if_expired},
};

const PASSES_IN_A_LIFETIME: u64 = 8;
const BLOCKS_IN_A_TICK: usize = 4;
/// The most age that a change of leader loses.
const LOG_INTERVAL: Micros = 60 * SECOND;

#[derive(Default)]
pub struct Lifetimes {
    /// With the age in seconds at which it began.
    pass: Option<(Walk, u32)>,
    /// The age at which each table's last pass began.
    last_passes: BTreeMap<Bytes, Micros>,
}

impl Lifetimes {
    /// Only rows of the `open` slots may change.
    pub fn tick(&mut self, age: Micros, open: Slots, executor: &mut Executor, context: &mut Context) {
        let Some(&shortest) = executor.head().resident.lifetimes.values().min() else { return };
        if age > executor.head().aging.age + LOG_INTERVAL.min(time_between_passes(shortest)) {
            let aging = Aging { age, ..executor.head().aging.clone() };
            executor.log(Item::Aged { aging, expired: vec![] }, context);
        }
        for _ in 0..BLOCKS_IN_A_TICK {
            self.pass = self.pass.take().or_else(|| self.begin_pass(age, executor, context));
            let Some((walk, began)) = &mut self.pass else { return };
            let Some(block) = walk.next(&executor.state_machine().rows, &mut context.store) else { return };
            let slot_of = |row| slot_if_expired(row, *began).filter(|&slot| open.contains(slot));
            let expired = block.iter().filter_map(|(key, row)| Some((Bytes::copy_from_slice(key), slot_of(row)?)));
            let expired = Vec::from_iter(expired);
            self.pass.take_if(|(walk, _)| walk.cursor().is_none());
            if !expired.is_empty() {
                executor.log(Item::ExpiredRows(expired), context);
            }
        }
    }

    /// Through the table that has been due for longest.
    fn begin_pass(&mut self, age: Micros, executor: &Executor, context: &Context) -> Option<(Walk, u32)> {
        let due = |table, seconds| self.last_passes.get(table).map_or(0, |last| last + time_between_passes(seconds));
        let tables = executor.head().resident.lifetimes.iter().map(|(table, &seconds)| (due(table, seconds), table));
        let prefix = tables.min().filter(|&(due, _)| due <= age)?.1.clone();
        self.last_passes.insert(prefix.clone(), age);
        let seconds = (age / SECOND) as u32;
        let filter = Arc::new(move |_: &[u8], row: &[u8]| slot_if_expired(row, seconds).is_some());
        let query = RowQuery { prefix, first: Bytes::new(), filter, block_bytes: context.settings.chunk_bytes / 4 };
        Some((executor.state_machine().rows.walk(query), seconds))
    }
}

fn time_between_passes(lifetime_seconds: u32) -> Micros {
    SECOND.max(Micros::from(lifetime_seconds) * SECOND / PASSES_IN_A_LIFETIME)
}
