//! A handler's view of the rows that belong to its step's key: tables, and the escrow types for what strangers share.
//!
//! A row is named by that key, or nested under it. No step can reach another key's row, so no answer depends on which
//! keys share a shard.

use std::{fmt::Display, marker::PhantomData, time::Duration};

use super::{Failure, Value};
use crate::{
    RowName, Scan, Slot, StepId,
    access::{Access, Refusal},
    door,
    row_key::{self, KEY_BYTES, Kind, Prefix},
    value,
};

/// Values by name. An action that reads or writes a row depends on the action that last wrote it.
pub struct Table<V> {
    declared: Declared,
    lifetime_seconds: Option<u32>,
    values: PhantomData<fn() -> V>,
}

/// How much of something is in use, by name, starting from zero. Takes that fit do not depend on one another.
pub struct Counter(Declared);

/// Which numbered items are taken, by name, starting from none. Takes of different items do not depend on one another.
pub struct Pool(Declared);

#[derive(Clone, Copy)]
struct Declared {
    table: &'static str,
    kind: Kind,
    is_nested: bool,
    /// The name is judged once, and not at each use.
    is_usable: bool,
}

impl Declared {
    const fn new(table: &'static str, kind: Kind, is_nested: bool) -> Declared {
        Declared { table, kind, is_nested, is_usable: row_key::is_usable_table_name(table) && table.len() <= KEY_BYTES }
    }
}

impl<V: Value> Table<V> {
    /// Declares a table with one row for each key. A step may name only the row of its own key: any other pauses its run.
    pub const fn new(name: &'static str) -> Self {
        Table { declared: Declared::new(name, Kind::Table, false), lifetime_seconds: None, values: PhantomData }
    }

    /// Declares a table in which each key has rows of its own, under any names. Two keys that use one name have a row each.
    pub const fn nested(name: &'static str) -> Self {
        Table { declared: Declared::new(name, Kind::Table, true), lifetime_seconds: None, values: PhantomData }
    }

    /// Has each row deleted some time after it has gone unwritten for this long. It can be read until then.
    ///
    /// A row keeps the lifetime that it was last written with, or none. Panics unless it is from a second to 100 years.
    pub const fn with_lifetime(self, lifetime: Duration) -> Self {
        let seconds = lifetime.as_secs().saturating_add((lifetime.subsec_nanos() > 0) as u64);
        assert!(lifetime.as_secs() > 0 && seconds <= 36_500 * 86_400, "a lifetime is from a second to 100 years");
        Table { lifetime_seconds: Some(seconds as u32), ..self }
    }

    /// The name that it was declared with, and that its rows are stored under.
    pub const fn name(&self) -> &'static str {
        self.declared.table
    }

    /// Asks a shard for the rows that follow this one.
    #[doc(hidden)]
    pub fn scan_after(&self, after: Option<RowName>) -> Scan {
        Scan { table: self.name().into(), is_nested: self.declared.is_nested, after }
    }
}

impl Counter {
    /// Declares one counter for each key. A step may name only that of its own key: any other pauses its run.
    pub const fn new(name: &'static str) -> Counter {
        Counter(Declared::new(name, Kind::Counter, false))
    }

    /// Declares counters of which each key has its own, under any names. Two keys that use one name have a counter each.
    pub const fn nested(name: &'static str) -> Counter {
        Counter(Declared::new(name, Kind::Counter, true))
    }
}

impl Pool {
    /// Declares one pool for each key. A step may name only that of its own key: any other pauses its run.
    pub const fn new(name: &'static str) -> Pool {
        Pool(Declared::new(name, Kind::Pool, false))
    }

    /// Declares pools of which each key has its own, under any names. Two keys that use one name have a pool each.
    pub const fn nested(name: &'static str) -> Pool {
        Pool(Declared::new(name, Kind::Pool, true))
    }
}

impl Refusal {
    pub(super) fn of_loss(what: impl Display, error: &value::Error) -> Refusal {
        Refusal { why: format!("waits for another build, since {what} is {error}"), is_loss: true }
    }
}

/// What a handler reads and writes through. It reaches only the rows of the key that the step was sent to.
pub struct State<'a> {
    #[doc(hidden)]
    pub access: &'a mut dyn Access,
    #[doc(hidden)]
    pub step: Option<StepId>,
    #[doc(hidden)]
    pub key: &'a str,
    #[doc(hidden)]
    pub slot: Slot,
    #[doc(hidden)]
    pub prefix: Prefix,
}

impl<'a> State<'a> {
    /// The step being carried out, or `None` in a query. No other step in the cluster's life has the same id.
    pub fn step(&self) -> Option<StepId> {
        self.step
    }

    /// The key that the step or query was sent to. Panics if it has over 1,024 bytes, as any use of a row then does.
    pub fn key(&self) -> &'a str {
        assert!(self.key.len() <= KEY_BYTES, "the step's key is longer than {KEY_BYTES} bytes");
        self.key
    }

    /// Reads a row. If it is not settled yet, this action comes to depend on whoever wrote it.
    pub fn get<V: Value>(&mut self, table: &Table<V>, name: &str) -> Option<V> {
        let bytes = self.with_row(&table.declared, name, |access, row| access.get(row))?;
        match value::decode_row(&bytes) {
            Ok(value) => Some(value),
            // Some build has written the row, and so can read it.
            Err(error) => self.refuse(Refusal::of_loss(format!("a row of `{}`", table.name()), &error)),
        }
    }

    /// Writes a row, in place of any that has this name.
    pub fn put<V: Value>(&mut self, table: &Table<V>, name: &str, value: &V) {
        let written = value::with_encoded(value, |json| {
            self.with_row(&table.declared, name, |access, row| {
                if let Some(seconds) = table.lifetime_seconds {
                    access.give_lifetime(row, seconds);
                }
                access.set(row, Some(json));
            });
        });
        written.unwrap_or_else(|error| panic!("cannot write to `{}`: {error}", table.name()));
    }

    /// Removes a row, if there is one.
    pub fn delete<V: Value>(&mut self, table: &Table<V>, name: &str) {
        self.with_row(&table.declared, name, |access, row| access.set(row, None));
    }

    /// Adds `amount` to what is in use, unless that would pass `limit`.
    #[must_use]
    pub fn take(&mut self, counter: &Counter, name: &str, amount: u64, limit: u64) -> bool {
        let (amount, limit) = (i64::try_from(amount), i64::try_from(limit).unwrap_or(i64::MAX));
        self.with_row(&counter.0, name, |access, row| amount.is_ok_and(|amount| access.take(row, amount, limit)))
    }

    /// Subtracts `amount` from what is in use, which may go below zero.
    pub fn give_back(&mut self, counter: &Counter, name: &str, amount: u64) {
        self.with_row(&counter.0, name, |access, row| {
            access.give_back(row, i64::try_from(amount).expect("an amount fits 63 bits"))
        });
    }

    /// The exact amount in use. This depends on every unsettled take, so it suits queries best.
    pub fn used(&mut self, counter: &Counter, name: &str) -> i64 {
        self.with_row(&counter.0, name, |access, row| access.used(row))
    }

    /// Takes `count` free items from 1 to `capacity`, all or none.
    #[must_use]
    pub fn take_any(&mut self, pool: &Pool, name: &str, count: usize, capacity: u32) -> Option<Vec<u32>> {
        self.with_row(&pool.0, name, |access, row| access.take_any(row, count, capacity))
    }

    /// Takes exactly these items, all or none.
    #[must_use]
    pub fn take_these(&mut self, pool: &Pool, name: &str, items: &[u32]) -> bool {
        self.with_row(&pool.0, name, |access, row| access.take_these(row, items))
    }

    /// Frees those of the items that are taken.
    pub fn put_back(&mut self, pool: &Pool, name: &str, items: &[u32]) {
        self.with_row(&pool.0, name, |access, row| access.put_back(row, items));
    }

    /// How many items are taken. This depends on every unsettled take, so it suits queries best.
    pub fn taken(&mut self, pool: &Pool, name: &str) -> u64 {
        self.with_row(&pool.0, name, |access, row| access.taken(row))
    }

    /// Ends the handler with no outcome, for what only another build can do right. A step's run pauses, and a query fails.
    #[cold]
    pub(crate) fn refuse(&mut self, refusal: Refusal) -> ! {
        let failure = Failure::defect(&refusal.why);
        self.access.refuse(refusal);
        match door::pass_on::<std::convert::Infallible>(failure) {}
    }

    /// Lends the stored key of a row that the step may use.
    #[inline]
    fn with_row<T>(&mut self, declared: &Declared, name: &str, user: impl FnOnce(&mut dyn Access, &[u8]) -> T) -> T {
        let (&Declared { table, kind, is_nested, is_usable }, key) = (declared, self.key);
        let key = if crate::mutant("any-key-may-name-a-row") && !is_nested { name } else { key };
        if !is_usable || name.len().max(self.key.len()) > KEY_BYTES || !(is_nested || name == key) {
            self.refuse_row(declared, name);
        }
        self.prefix.with_row((table, kind), name, (self.slot, key), |row| user(self.access, row))
    }

    #[cold]
    fn refuse_row(&mut self, &Declared { table, kind, .. }: &Declared, name: &str) -> ! {
        let key = self.key;
        row_key::check(table, name, key).unwrap_or_else(|why| panic!("{why}"));
        let why = format!(
            "was sent to the key `{key}`, and uses the row `{name}` of `{table}`, which is another key's. If keys share \
             that row, send all of its steps to the key `{name}`. If each key has rows of its own, declare `{table}` \
             with `{kind:?}::nested`"
        );
        self.refuse(Refusal { why, is_loss: false })
    }
}
