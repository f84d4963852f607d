//! The `rooms` service. It counts each of its steps, so that one that is lost or done twice shows.

use std::collections::HashSet;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Counter, Failure, Handler, Pool, Table};

/// The key of the counter that all guests share.
pub const LODGE: &str = "lodge";

const LEDGERS: Table<Ledger> = Table::new("ledgers");
const BEDS: Counter = Counter::new("beds");
const LOCKERS: Pool = Pool::new("lockers");
const SUITES: Table<u64> = Table::new("suites");

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Ledger {
    holds: u64,
    releases: u64,
    rings: u64,
    trunks: u64,
    lockers: u64,
}

/// Large enough that five of them take a run's inputs past what a journal keeps whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trunk {
    pub guest: String,
    pub contents: String,
    pub labels: HashSet<String>,
}

pub static HOLD: Handler<String, String> = Handler::new("rooms", "hold", |state, guest| {
    let ledger = state.get(&LEDGERS, &guest).unwrap_or_default();
    state.put(&LEDGERS, &guest, &Ledger { holds: ledger.holds + 1, ..ledger });
    state.take_any(&LOCKERS, &guest, 2, 100).ok_or_else(|| Failure::new("there is no locker"))?;
    Ok(guest)
});

pub static RELEASE: Handler<String, ()> = Handler::new("rooms", "release", |state, guest| {
    let ledger = state.get(&LEDGERS, &guest).unwrap_or_default();
    state.put(&LEDGERS, &guest, &Ledger { releases: ledger.releases + 1, ..ledger });
    state.put_back(&LOCKERS, &guest, &[1, 2]);
    Ok(())
});

pub static TAKE_BED: Handler<String, String> = Handler::new("rooms", "take-bed", |state, guest| {
    state.take(&BEDS, LODGE, 1, 1_000_000).then_some(guest).ok_or_else(|| Failure::new("there is no bed"))
});

pub static FREE_BED: Handler<String, ()> = Handler::new("rooms", "free-bed", |state, _| {
    state.give_back(&BEDS, LODGE, 1);
    Ok(())
});

/// Answers at the third try.
pub static RING: Handler<String, ()> = Handler::new("rooms", "ring", |state, guest| {
    let ledger = state.get(&LEDGERS, &guest).unwrap_or_default();
    state.put(&LEDGERS, &guest, &Ledger { rings: ledger.rings + 1, ..ledger });
    if ledger.rings < 2 { Err(Failure::retryable("nobody answers").keeping_writes()) } else { Ok(()) }
});

pub static STORE: Handler<Trunk, ()> = Handler::new("rooms", "store", |state, trunk| {
    let ledger = state.get(&LEDGERS, &trunk.guest).unwrap_or_default();
    state.put(&LEDGERS, &trunk.guest, &Ledger { trunks: ledger.trunks + 1, ..ledger });
    Ok(())
});

/// Breaks the rule for rows: it is sent to the guest's key, and all guests use one row.
pub static TAKE_SUITE: Handler<String, u64> = Handler::new("rooms", "take-suite", |state, _| {
    let guests = state.get(&SUITES, "suite").unwrap_or(0) + 1;
    state.put(&SUITES, "suite", &guests);
    Ok(guests)
});

/// The same step in a later build, which keeps to the rule.
pub static TAKE_OWN_SUITE: Handler<String, u64> = Handler::new("rooms", "take-suite", |state, guest| {
    state.put(&SUITES, &guest, &1);
    Ok(1)
});

pub static SUITE: Handler<String, Option<u64>> =
    Handler::new("rooms", "suite", |state, key| Ok(state.get(&SUITES, &key)));

pub static LEDGER: Handler<String, Ledger> = Handler::new("rooms", "ledger", |state, guest| {
    Ok(Ledger { lockers: state.taken(&LOCKERS, &guest), ..state.get(&LEDGERS, &guest).unwrap_or_default() })
});

pub static BEDS_TAKEN: Handler<String, i64> = Handler::new("rooms", "beds", |state, key| Ok(state.used(&BEDS, &key)));
