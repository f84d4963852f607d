//! Checks reads of held counts and balances that were made while checkouts were running, and perhaps nodes failing.
//!
//! A read must count every booking confirmed before it was sent, and nothing that had not been asked for by the time
//! it ended. And what it showed must last: a later read may be lower only by what failed checkouts gave back.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use super::{
    Ledger, Rule,
    record::{Ask, Time},
};
use crate::contract::{Role, STARTING_POINTS};

#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// An item or a traveler.
    pub of: Ask,
    pub sent: Time,
    pub ended: Time,
    /// Places held, or points left.
    pub value: i64,
}

/// Whose checkouts draw on the stock that was read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Buyers {
    LedgerAlone,
    /// Other generators' takings are unknown, so a read can be shown to be too low, but not too high.
    OthersToo,
}

/// `lifetime` runs from when a checkout was first sent to when its outcome was first seen, or to [`Time::MAX`].
pub fn check_reads(
    ledger: &Ledger,
    reads: impl IntoIterator<Item = Read>,
    lifetime: impl Fn(usize) -> RangeInclusive<Time>,
    buyers: Buyers,
) {
    let mut keys = FxHashMap::<Ask, Key>::default();
    reads.into_iter().for_each(|read| keys.entry(read.of).or_default().reads.push(read));
    for number in 0..ledger.checkouts() {
        let (order, ending) = (ledger.order(number), ledger.ending(number));
        let holds = order.holds().map(|(step, item, places)| (step, Ask::Item(item), places));
        for (step, ask, amount) in holds.chain([(Role::Loyalty, Ask::Traveler(order.traveler), order.points)]) {
            // A checkout without an outcome may hold its takings or not.
            if let Some(key) = keys.get_mut(&ask).filter(|_| ending.is_none_or(|ending| ending.passed(step))) {
                let is_kept = ending.is_some_and(|ending| ending.is_confirmed());
                if is_kept { &mut key.kept } else { &mut key.fleeting }.push((lifetime(number), amount.into()));
            }
        }
    }
    keys.into_values().for_each(|key| key.check(ledger, buyers));
}

/// What one checkout took of an item or a balance.
type Taking = (RangeInclusive<Time>, i64);

#[derive(Default)]
struct Key {
    reads: Vec<Read>,
    kept: Vec<Taking>,
    fleeting: Vec<Taking>,
}

impl Key {
    fn check(self, ledger: &Ledger, buyers: Buyers) {
        let sums = |takings: &[Taking], time: fn(&RangeInclusive<Time>) -> &Time| {
            Running::of(takings.iter().map(|(lifetime, amount)| (*time(lifetime), *amount)), |sum, more| sum + more)
        };
        let [(kept_sent, kept_ended), (fleeting_sent, fleeting_ended)] = [&self.kept, &self.fleeting]
            .map(|takings| (sums(takings, RangeInclusive::start), sums(takings, RangeInclusive::end)));
        let fleeting = |read: &Read| fleeting_sent.before(read.ended + 1) - fleeting_ended.before(read.sent);
        let shown = Running::of(self.reads.iter().map(|read| (read.ended, read.in_use() - fleeting(read))), i64::max);
        for read in &self.reads {
            let confirmed = kept_ended.before(read.sent);
            let allowed = match buyers {
                Buyers::LedgerAlone => {
                    confirmed.max(shown.before(read.sent))..=kept_sent.before(read.ended + 1) + fleeting(read)
                }
                Buyers::OthersToo => confirmed..=i64::MAX,
            };
            let example = || format!("{read:?} shows {} in use, outside {allowed:?}", read.in_use());
            ledger.findings.require(allowed.contains(&read.in_use()), Rule::DurableReads, example);
        }
    }
}

impl Read {
    fn in_use(&self) -> i64 {
        if matches!(self.of, Ask::Traveler(_)) { i64::from(STARTING_POINTS) - self.value } else { self.value }
    }
}

/// A sum or a maximum as it stood at each time, starting from zero.
struct Running(Vec<(Time, i64)>);

impl Running {
    fn of(events: impl Iterator<Item = (Time, i64)>, combine: fn(i64, i64) -> i64) -> Running {
        let (mut events, mut so_far) = (events.collect::<Vec<_>>(), 0);
        events.sort_unstable();
        for (_, value) in &mut events {
            so_far = combine(so_far, *value);
            *value = so_far;
        }
        Running(events)
    }

    fn before(&self, time: Time) -> i64 {
        self.0[..self.0.partition_point(|&(at, _)| at < time)].last().map_or(0, |&(_, value)| value)
    }
}
