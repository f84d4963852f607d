//! A handler's view of its shard: tables, and the escrow types for what strangers share.

use std::marker::PhantomData;

use bytes::Bytes;

use super::Value;
use crate::{StepId, value};

/// Values by key. An action that reads or writes a key depends on the action that last wrote it.
pub struct Table<V> {
    name: &'static str,
    values: PhantomData<fn() -> V>,
}

/// How much of something is in use, by key, starting from zero. Takes that fit do not depend on one another.
pub struct Counter {
    name: &'static str,
}

/// Which numbered items are taken, by key, starting from none. Takes of different items do not depend on one another.
pub struct Pool {
    name: &'static str,
}

impl<V: Value> Table<V> {
    /// Declares a table. Its rows are stored under this name.
    pub const fn new(name: &'static str) -> Self {
        Table { name, values: PhantomData }
    }

    /// The name that it was declared with.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}

impl Counter {
    /// Declares a family of counters, one for each key.
    pub const fn new(name: &'static str) -> Counter {
        Counter { name }
    }
}

impl Pool {
    /// Declares a family of pools, one for each key.
    pub const fn new(name: &'static str) -> Pool {
        Pool { name }
    }
}

/// The untyped side of [`State`], which tracks what an action depends on.
pub(crate) trait Access {
    fn get(&mut self, key: &Bytes) -> Option<Bytes>;
    fn set(&mut self, key: Bytes, value: Option<Bytes>);
    fn take(&mut self, key: Bytes, amount: i64, limit: i64) -> bool;
    fn give_back(&mut self, key: Bytes, amount: i64);
    fn used(&mut self, key: &Bytes) -> i64;
    fn take_any(&mut self, key: Bytes, count: usize, capacity: u32) -> Option<Vec<u32>>;
    fn take_these(&mut self, key: Bytes, items: &[u32]) -> bool;
    fn put_back(&mut self, key: Bytes, items: &[u32]);
    fn taken(&mut self, key: &Bytes) -> u64;
}

/// What a handler reads and writes through.
pub struct State<'a> {
    pub(crate) access: &'a mut dyn Access,
    pub(crate) step: Option<StepId>,
}

impl State<'_> {
    /// The step being carried out, or `None` in a query. No other step in the cluster's life has the same id.
    pub fn step(&self) -> Option<StepId> {
        self.step
    }

    /// Reads a row. If it is not settled yet, this action comes to depend on whoever wrote it.
    pub fn get<V: Value>(&mut self, table: &Table<V>, key: &str) -> Option<V> {
        let bytes = self.access.get(&row_key(table.name, Kind::Table, key))?;
        Some(value::decode(&bytes).unwrap_or_else(|error| panic!("a row of `{}` is {error}", table.name)))
    }

    /// Writes a row, in place of any that has this key.
    pub fn put<V: Value>(&mut self, table: &Table<V>, key: &str, value: &V) {
        let row = value::encode(value).unwrap_or_else(|error| panic!("cannot write to `{}`: {error}", table.name));
        self.access.set(row_key(table.name, Kind::Table, key), Some(row));
    }

    /// Removes a row, if there is one.
    pub fn delete<V: Value>(&mut self, table: &Table<V>, key: &str) {
        self.access.set(row_key(table.name, Kind::Table, key), None);
    }

    /// Adds `amount` to what is in use, unless that would pass `limit`.
    #[must_use]
    pub fn take(&mut self, counter: &Counter, key: &str, amount: u64, limit: u64) -> bool {
        let limit = i64::try_from(limit).unwrap_or(i64::MAX);
        i64::try_from(amount)
            .is_ok_and(|amount| self.access.take(row_key(counter.name, Kind::Counter, key), amount, limit))
    }

    /// Subtracts `amount` from what is in use, which may go below zero.
    pub fn give_back(&mut self, counter: &Counter, key: &str, amount: u64) {
        self.access.give_back(
            row_key(counter.name, Kind::Counter, key),
            i64::try_from(amount).expect("an amount fits 63 bits"),
        );
    }

    /// The exact amount in use. This depends on every unsettled take, so it suits queries best.
    pub fn used(&mut self, counter: &Counter, key: &str) -> i64 {
        self.access.used(&row_key(counter.name, Kind::Counter, key))
    }

    /// Takes `count` free items from 1 to `capacity`, all or none.
    #[must_use]
    pub fn take_any(&mut self, pool: &Pool, key: &str, count: usize, capacity: u32) -> Option<Vec<u32>> {
        self.access.take_any(row_key(pool.name, Kind::Pool, key), count, capacity)
    }

    /// Takes exactly these items, all or none.
    #[must_use]
    pub fn take_these(&mut self, pool: &Pool, key: &str, items: &[u32]) -> bool {
        self.access.take_these(row_key(pool.name, Kind::Pool, key), items)
    }

    /// Frees those of the items that are taken.
    pub fn put_back(&mut self, pool: &Pool, key: &str, items: &[u32]) {
        self.access.put_back(row_key(pool.name, Kind::Pool, key), items);
    }

    /// How many items are taken. This depends on every unsettled take, so it suits queries best.
    pub fn taken(&mut self, pool: &Pool, key: &str) -> u64 {
        self.access.taken(&row_key(pool.name, Kind::Pool, key))
    }
}

/// The longest key. The store has a limit of its own, and must never be the one to find it.
pub const KEY_BYTES: usize = 1024;

/// Stands between a name and a key, so that a table, a counter and a pool of one name never meet.
enum Kind {
    Table,
    Counter,
    Pool,
}

fn row_key(name: &str, kind: Kind, key: &str) -> Bytes {
    // With a kind's byte in its name, a table could write to a counter's row, which no replica could then add to.
    let is_usable = name.bytes().next().is_some_and(|first| first.is_ascii_graphic())
        && name.bytes().all(|byte| byte > Kind::Pool as u8);
    assert!(is_usable, "`{name}` is not a usable name");
    assert!(name.len().max(key.len()) <= KEY_BYTES, "a key of `{name}` is longer than {KEY_BYTES} bytes");
    [name.as_bytes(), &[kind as u8], key.as_bytes()].concat().into()
}

/// Takes apart the key of a table's row, as a [`Transcript`](super::Transcript) gives it.
pub fn table_and_key(row: &[u8]) -> Option<(&str, &str)> {
    std::str::from_utf8(row).ok()?.split_once(Kind::Table as u8 as char)
}

/// The name of the table, counter or pool that a row is of.
pub(crate) fn name_in(row: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(row.split(|&byte| byte <= Kind::Pool as u8).next().unwrap_or(row))
}

pub(crate) fn table_prefix(name: &str) -> Vec<u8> {
    [name.as_bytes(), &[Kind::Table as u8]].concat()
}
