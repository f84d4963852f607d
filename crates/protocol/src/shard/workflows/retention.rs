//! Forgetting workflows that ended long ago.
//!
//! An ending is what keeps an id from running twice, so no wall clock may decide this: one that jumped would forget
//! everything. A monotonic clock can jump too, as when a virtual machine is moved. So a shard counts its own age, tick
//! by tick, and a tick that is suddenly long counts for nothing. None counts for more than any peer would say, as a clock
//! may also run fast. Limits on rate go by the same age.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{
    holders::{HolderNews, ask_about, ask_about_last_joiner},
    sleepers::log,
};
use crate::{
    MILLISECOND, Micros, RunId, SECOND, codec,
    context::{Context, Environment},
    message::LeaderMessage,
    shard::executor::Executor,
    state_machine::{
        Aging, DedupRecord, EndedRun, Eviction, Head, Holder, INDEX, Item, Start, StateMachine, key_after,
    },
};

/// The most age that a change of leader loses.
const LOG_INTERVAL: Micros = 60 * SECOND;

/// Ticks are this far apart at most, unless their thread is held up.
pub const USUAL_TICK: Micros = 50 * MILLISECOND;
/// The most age that passes between two ticks.
const LONGEST_TICK: Micros = 200 * MILLISECOND;

const LONG: Micros = 3_600 * SECOND;

/// A tick looks at this many endings, and a few more for each run started since the last, so that it keeps up.
const LEAST_ROWS: u64 = 64;
const ROWS_FOR_A_RUN: u64 = 4;
/// In place of the least, during a pass that has a backlog. That is 20,000 runs a second, for a few milliseconds of each tick.
const HURRIED_ROWS: u64 = 1_024;

pub struct Retention {
    /// The shard's age at the last tick, and when that was.
    counted: Micros,
    ticked: Micros,
    /// The time between the last two ticks.
    last_gap: Micros,
    /// How much later than usual the next tick may come, since the shard is idle.
    pub pause: Micros,
    /// How far this leader has got, which may be ahead of the log.
    aging: Aging,
    next_log: Micros,
    runs_started: u64,
    /// The pass through the endings has a backlog: the retention has been shortened, or it has met rows that are long overdue.
    is_hurried: bool,
    /// With the version of the layout that it was found for, since a manifest may bring a service's first workflow.
    keeps_endings: Option<(u32, bool)>,
    /// How many rows of answers and streams have been written since the last tick. They lie among the endings.
    pub new_kept_rows: u64,
    pub holders: HolderNews,
    pub index: IndexPass,
}

/// The pass through the index's rows, which goes beside that through the endings. Deleting each ending's rows with it would
/// cost every replica a read of the store for each.
#[derive(Default)]
pub struct IndexPass {
    /// `None` until this leader has read any.
    cursor: Option<Bytes>,
    next_pass: Micros,
    /// About how many have been written since the last tick.
    pub new_rows: u64,
    is_hurried: bool,
}

impl IndexPass {
    /// `horizon` is the latest stamp that has expired at this `age`.
    fn find_expired(
        &mut self,
        (age, horizon): (Micros, Micros),
        most: usize,
        state_machine: &StateMachine,
        context: &mut Context,
    ) -> Vec<Bytes> {
        let cursor = self.cursor.get_or_insert_with(|| state_machine.head.resident.index.last_expired.clone());
        let old = read_on(INDEX, cursor, (most, horizon), state_machine, context);
        self.is_hurried = !cursor.is_empty() && (self.is_hurried || are_many_overdue(&old, (age, horizon)));
        if cursor.is_empty() {
            self.next_pass = age + (age - horizon) / 8;
        }
        old.into_iter().map(|(key, _)| key).filter(|key| state_machine.rows.unsaved(key).is_none()).collect()
    }
}

/// The old ones among the next `most` stored rows with this prefix. The cursor is left empty at the end of a pass.
fn read_on(
    prefix: &[u8],
    cursor: &mut Bytes,
    (most, horizon): (usize, Micros),
    state_machine: &StateMachine,
    context: &mut Context,
) -> Vec<(Bytes, Bytes)> {
    let stored = context.store.view(state_machine.shard, (&cursor[..]).max(prefix)).entries;
    let rows = stored.map_while(|row| context.store.check(row)).take_while(|(key, _)| key.starts_with(prefix));
    let rows: Vec<_> = rows.take(most).collect();
    *cursor = rows.last().filter(|_| rows.len() == most).map_or_else(Bytes::new, |(last, _)| key_after(last).into());
    rows.into_iter().filter_map(|(key, row)| Some((key, row.filter(|row| is_old(row, horizon))?))).collect()
}

impl Retention {
    pub fn new(aging: &Aging, next_serial: u64, env: &Environment) -> Retention {
        let (ticked, next_log) = (env.now, env.now + log_interval(env));
        Retention {
            counted: aging.age,
            ticked,
            last_gap: 0,
            pause: 0,
            aging: aging.clone(),
            next_log,
            runs_started: next_serial,
            is_hurried: false,
            keeps_endings: None,
            new_kept_rows: 0,
            holders: HolderNews::default(),
            index: IndexPass::default(),
        }
    }

    /// For a new leader. Its retention goes into the log ahead of any ending that it promises to keep. Even the default
    /// does, or a later leader with a shorter one could act on that before it had heard from any other voter.
    pub fn take_over(first_serial: u64, executor: &mut Executor, context: &mut Context) -> Retention {
        let (aging, given_retention) = (&executor.head().aging, context.settings.retention);
        if given_retention > aging.given_retention {
            executor.log(Item::Aged { aging: Aging { given_retention, ..aging.clone() }, expired: vec![] }, context);
        }
        Retention::new(&executor.head().aging, first_serial, context)
    }

    pub fn age(&self, env: &Environment) -> Micros {
        let gap = env.now - self.ticked;
        if crate::mutant("age-by-the-clock") {
            return self.counted + gap;
        }
        let may_be_jump = gap > self.last_gap.max(USUAL_TICK + self.pause) * 3 / 2;
        self.counted + if may_be_jump { 0 } else { env.health.agreed_time(gap.min(LONGEST_TICK + self.pause)) }
    }

    fn tick(&mut self, env: &Environment) -> Micros {
        (self.counted, self.last_gap, self.ticked) = (self.age(env), env.now - self.ticked, env.now);
        self.pause = 0;
        self.counted
    }

    /// The age to mark an ending with, in seconds, rounded up.
    pub fn stamp(&self, env: &Environment) -> u32 {
        self.age(env).div_ceil(SECOND) as u32
    }

    /// Whether an ending with this stamp will outlast any copy of a request that is on its way now, as a live run does.
    pub fn keeps_for_long(&self, stamp: u32, env: &Environment) -> bool {
        let (retention, ended) = (self.aging.retention(&env.settings), Micros::from(stamp) * SECOND);
        retention.saturating_sub(self.age(env).saturating_sub(ended)) >= LONG.max(retention / 2)
    }

    /// What the shard should keep to, if that has changed. Any one voter can lengthen it. What a shorter one lets expire
    /// is gone for good, and one machine's file may be old, so that takes them all.
    fn agreed_change(&self, head: &Head, env: &Environment) -> Option<Micros> {
        let mut others = head.members.replicas().filter(|&voter| voter != env.id);
        let said = others.clone().map(|voter| env.health.retention(voter));
        let longest = said.flatten().fold(env.settings.retention, Micros::max);
        let kept = self.aging.retention(&env.settings);
        let may_shorten = env.settings.is_retention_given && others.all(|voter| env.health.was_given_retention(voter));
        (longest > kept || (longest < kept && may_shorten)).then_some(longest)
    }

    /// The age is counted whether or not it `may_log`. `started` is the serial of the next run.
    pub fn expire_endings(&mut self, started: u64, may_log: bool, executor: &mut Executor, context: &mut Context) {
        let new_runs =
            started - std::mem::replace(&mut self.runs_started, started) + std::mem::take(&mut self.new_kept_rows);
        let (age, new_index_rows) = (self.tick(context), std::mem::take(&mut self.index.new_rows));
        let may_log = may_log && executor.state_machine().is_serving(&context.layout);
        if let Some(retention) = self.agreed_change(executor.head(), context).filter(|_| may_log) {
            if retention < self.aging.retention(&context.settings) {
                // The next passes were set by the longer retention, and a full disk cannot wait for them.
                (self.aging.next_pass, self.index.next_pass) = (0, 0);
                (self.is_hurried, self.index.is_hurried) = (true, true);
            }
            self.aging.given_retention = retention;
            executor.log(Item::Aged { aging: self.aging.clone(), expired: vec![] }, context);
        }
        let horizon = age.checked_sub(self.aging.retention(&context.settings));
        let [horizon, index_horizon] =
            [self.aging.next_pass, self.index.next_pass].map(|due| horizon.filter(|_| age >= due));
        let is_home = || context.layout.holds_any(executor.shard(), |service| context.catalog.has_homes_in(service));
        let version = context.layout.version;
        self.keeps_endings.take_if(|(found_for, _)| *found_for != version);
        if !self.keeps_endings.get_or_insert_with(|| (version, is_home())).1 {
            return;
        }
        executor.age = age;
        if may_log && !self.holders.ended.is_empty() {
            self.release_endings(age, executor, context);
        }
        let is_log_due = context.now >= self.next_log;
        if !(horizon.or(index_horizon).is_some() || is_log_due) || !may_log {
            return;
        }
        self.aging.age = age;
        let least = |is_hurried| if is_hurried { HURRIED_ROWS } else { LEAST_ROWS };
        let rows = least(self.is_hurried) + ROWS_FOR_A_RUN * new_runs;
        let mut expired = horizon
            .map_or(vec![], |horizon| self.find_expired(horizon, rows as usize, executor.state_machine(), context));
        if let Some(horizon) = index_horizon {
            let rows = ROWS_FOR_A_RUN * (least(self.index.is_hurried) + new_index_rows);
            expired.extend(self.index.find_expired((age, horizon), rows as usize, executor.state_machine(), context));
        }
        if is_log_due || !expired.is_empty() {
            self.next_log = context.now + log_interval(context);
            executor.log(Item::Aged { aging: self.aging.clone(), expired }, context);
        }
    }

    /// Drops the holders that have ended. Each of their endings expires, or its next holder is asked about.
    fn release_endings(&mut self, age: Micros, executor: &mut Executor, context: &mut Context) {
        let (ended, mut old) = (std::mem::take(&mut self.holders.ended), vec![]);
        let horizon = age.checked_sub(self.aging.retention(&context.settings));
        for (key, &run) in &ended {
            if executor.state_machine().holders_of(key, &mut context.store).next().is_some_and(|last| last.run == run) {
                log(Eviction::Release { key: key.clone() }, executor, context);
            }
            let row = executor.state_machine().rows.get_once(key, &mut context.store);
            match row
                .filter(|row| Start::try_id_in(key).is_some() && horizon.is_some_and(|horizon| is_old(row, horizon)))
            {
                Some(row) => old.push((key.clone(), row)),
                None => _ = ask_about_last_joiner(key, executor.state_machine(), context),
            }
        }
        let expired = spare_children_of_live_runs(old, &ended, executor.state_machine(), context);
        if !expired.is_empty() {
            expired.iter().for_each(|key| _ = self.holders.contested.remove(key));
            self.aging.age = age;
            executor.log(Item::Aged { aging: self.aging.clone(), expired }, context);
        }
    }

    /// Goes on with the pass through the endings. Those that have not reached the store yet wait for the next.
    fn find_expired(
        &mut self,
        horizon: Micros,
        most: usize,
        state_machine: &StateMachine,
        context: &mut Context,
    ) -> Vec<Bytes> {
        let aging = &mut self.aging;
        let mut old = read_on(Start::KEYS, &mut aging.cursor, (most, horizon), state_machine, context);
        self.is_hurried = !aging.cursor.is_empty() && (self.is_hurried || are_many_overdue(&old, (aging.age, horizon)));
        if aging.cursor.is_empty() {
            aging.next_pass = aging.age + aging.retention(&context.settings) / 8;
        }
        // The store lags: the id may have expired already, and have been used again since.
        old.retain(|(key, _)| {
            state_machine.rows.unsaved(key).is_none_or(|newer| newer.is_some_and(|it| is_old(&it, horizon)))
        });
        spare_children_of_live_runs(old, &BTreeMap::new(), state_machine, context)
    }
}

fn is_old(ending: &[u8], horizon: Micros) -> bool {
    codec::decode::<u32>(ending).is_ok_and(|at| Micros::from(at) * SECOND <= horizon)
}

/// Whether many of these rows should have gone two passes ago. A few may have been spared for their holders.
fn are_many_overdue(old: &[(Bytes, Bytes)], (age, horizon): (Micros, Micros)) -> bool {
    let earlier = horizon.saturating_sub((age - horizon) / 4);
    old.iter().filter(|(_, row)| is_old(row, earlier)).count() as u64 > LEAST_ROWS / 8
}

fn log_interval(env: &Environment) -> Micros {
    LOG_INTERVAL.min(env.settings.retention / 4)
}

/// A parent may be asleep, paused or cut off for any time, and then ask for its child again, which would start it anew.
/// `ended` has the holders that are known to have ended.
fn spare_children_of_live_runs(
    old: Vec<(Bytes, Bytes)>,
    ended: &BTreeMap<Bytes, RunId>,
    state_machine: &StateMachine,
    context: &mut Context,
) -> Vec<Bytes> {
    let (mut expired, mut homes) = (vec![], BTreeSet::new());
    let joined = if old.is_empty() { BTreeSet::new() } else { joined_keys(&state_machine.head) };
    for (key, row) in old.into_iter().filter(|(key, _)| !joined.contains(&key[..])) {
        if ask_about_last_joiner(&key, state_machine, context) {
            continue;
        }
        let child = codec::decode::<EndedRun>(&row).ok();
        match child.and_then(|child| Some(Holder { run: child.parent?.run, key: child.parent_key })) {
            Some(parent) if !state_machine.head.is_over(parent.run) => drop(homes.insert(parent.run.home)),
            Some(parent) if ended.get(&key) != Some(&parent.run) && !crate::mutant("expire-an-awaited-ending") => {
                ask_about(parent, key, state_machine.shard, context)
            }
            _ => expired.push(key),
        }
    }
    // The answers are for the next pass.
    let asker = state_machine.shard;
    homes.into_iter().for_each(|home| context.send_to_leader(home, LeaderMessage::AskWatermark { asker }));
    expired
}

/// The workflows that live runs have joined, or that evicted runs may wait for.
fn joined_keys(head: &Head) -> BTreeSet<&[u8]> {
    let settled = head.dedup_records.joins().map(|(_, key)| key);
    let records = head.undecided.values().flat_map(|action| action.view().parts.dedup_records());
    let undecided = records.filter_map(|(_, record)| DedupRecord::joined_key_in(record));
    settled.chain(undecided).chain(head.resident.subscribers.keys().map(|key| &key[..])).collect()
}
