//! Evicting sleeping runs from memory to the store, and reloading them when something is about them.
//!
//! A run may go when all of its actions have settled, and it waits only for timers, signals, and children to which it
//! has [subscribed](super::subscriptions). No rollback can reach it then, and no step of it can be under way. It comes
//! back by an ordinary replay. [The stored form](crate::state_machine::EvictedRun) has the rest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{
    Clients, Run, Workflows,
    phase::Phase,
    progress::Progress,
    shortage::{Shortage, Shortages},
};
use crate::{
    Awaitable, HandlerId, Micros, RunId, Slots, Trace,
    context::{Context, Environment},
    shard::executor::{Executor, Then},
    state_machine::{Eviction, Item, Sleep, Start},
};

/// While there is room, a run stays for one more [`evict_after`](crate::Settings::evict_after) for each so many units
/// that its replay would take. Otherwise one that is signalled every few seconds would do little but replay.
const UNITS_OF_A_STAY: usize = 200;
const MOST_STAYS: usize = 30;
/// So many sleepers in memory take about 10 MB.
const FLOOD: usize = 1_000;

#[derive(Default)]
pub struct Evictions {
    /// When to look at each run that sleeps in memory.
    due: BTreeSet<(Micros, RunId)>,
    /// The live runs that have been reloaded, by their original ids.
    reloaded: BTreeMap<RunId, RunId>,
    /// How many of those each workflow has.
    counts: BTreeMap<HandlerId, usize>,
    /// Those that wait for the ends of evicted runs.
    clients: BTreeMap<Bytes, Clients>,
    next_pruning: Micros,
}

impl Evictions {
    /// For how long a run sleeps before it is evicted. In a flood of sleepers that is less, and while others wait for
    /// memory it goes at once.
    pub fn stay(&self, shortages: &Shortages, env: &Environment) -> Micros {
        match env.settings.evict_after {
            _ if shortages.waiting() > 0 => 0,
            usual if self.due.len() > FLOOD => usual / 4,
            usual => usual,
        }
    }

    pub fn look_again(&mut self, id: RunId, run: &mut Run, when: Option<Micros>) {
        std::mem::replace(&mut run.eviction_due, when).into_iter().for_each(|due| _ = self.due.remove(&(due, id)));
        self.due.extend(when.map(|due| (due, id)));
    }

    pub fn note(&mut self, id: RunId, run: &Run) {
        if run.original != id {
            self.reloaded.insert(run.original, id);
            *self.counts.entry(run.start.workflow()).or_default() += 1;
        }
    }

    pub fn reloaded_of(&self, workflow: HandlerId) -> usize {
        self.counts.get(&workflow).copied().unwrap_or(0)
    }

    pub fn forget(&mut self, id: RunId, run: &mut Run) {
        self.look_again(id, run, None);
        if run.original != id && self.reloaded.get(&run.original) == Some(&id) {
            self.reloaded.remove(&run.original);
            self.counts.entry(run.start.workflow()).and_modify(|count| *count -= 1);
        }
    }

    pub fn clients_of(&mut self, key: Bytes) -> &mut Clients {
        self.clients.entry(key).or_default()
    }

    pub fn forget_clients_that_gave_up(&mut self, env: &Environment) {
        if env.now >= self.next_pruning {
            let timeout = env.settings.request_timeout();
            self.next_pruning = env.now + timeout;
            self.clients.retain(|_, clients| clients.last().is_some_and(|(_, since)| env.now - since < timeout));
        }
    }
}

impl Run {
    /// Keeps the run in memory for a request or a message that is about to come, until it next has an occurrence.
    pub(super) fn pin(&mut self, env: &Environment) {
        self.pinned_until = env.now + env.settings.request_timeout();
    }

    fn is_asleep(&self, env: &Environment) -> bool {
        let is_long =
            |wait: &Awaitable| matches!(wait, Awaitable::Alarm(_) | Awaitable::Signal(_) | Awaitable::Permit(_));
        self.progress.sent.iter().rev().all(|sent| sent.is_subscribed)
            && !self.is_busy(env)
            && self.progress.phase.execution().is_some_and(|it| it.open_waits(usize::MAX).iter().all(is_long))
    }
}

/// A split must know which runs are rows and which stay behind, so none comes or goes while its slot is frozen.
pub fn is_open(key: &[u8], open: Slots, executor: &Executor, env: &Environment) -> bool {
    Start::try_id_in(key).is_some_and(|id| {
        open.contains(executor.state_machine().label_for(id, &env.layout)) || crate::mutant("reload-in-a-frozen-slot")
    })
}

pub fn log(change: Eviction, executor: &mut Executor, context: &mut Context) {
    executor.log(Item::Eviction(Box::new(change)), context);
}

impl Workflows {
    /// Looks at the run that has slept longest, and says whether one was due.
    pub fn evict_one(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        let Some(&(_, id)) = self.evictions.due.first().filter(|(due, _)| *due <= context.now) else { return false };
        let is_crowded = 2 * self.places_taken(context) >= context.settings.live_runs;
        let run = self.live.get_mut(&id).expect("a run that leaves is forgotten");
        self.evictions.look_again(id, run, None);
        self.slice.spend(1, context);
        if !run.is_asleep(context) || !run.progress.joins.allow_eviction() {
            // Its next action, replay or subscription has it looked at again.
            return true;
        }
        let stay = self.evictions.stay(&self.shortages, context);
        let stays = match run.progress.work / UNITS_OF_A_STAY {
            _ if is_crowded => 1,
            _ if run.has_met_cut => MOST_STAYS,
            more => MOST_STAYS.min(1 + more),
        };
        let least_sleep = if stay == 0 { 0 } else { context.settings.evict_after };
        let may_go = context.now >= run.idle_since.saturating_add(stay.saturating_mul(stays as u64))
            && (context.now >= run.pinned_until || self.shortages.is_exempt(id))
            && run.alarm.is_none_or(|alarm| alarm > context.wall_time().saturating_add(least_sleep))
            && run.progress.newest.is_none_or(|action| {
                !executor.head().undecided.contains(action) || crate::mutant("evict-unsettled-work")
            })
            && run.progress.obstacle().is_none()
            && self.shortages.line_of(id).is_none()
            && is_open(&run.start.key, open, executor, context);
        if may_go {
            self.evict(id, executor, context);
        } else {
            self.evictions.look_again(id, run, Some(context.now.saturating_add(stay.max(context.settings.tick()))));
        }
        true
    }

    fn evict(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let run = self.live.get_mut(&id).expect("the run is live");
        let children = run.progress.sent.iter().map(|sent| sent.position).collect();
        let (key, is_cancelled, summary) =
            (run.start.key.clone(), run.progress.is_cancelled, std::mem::take(&mut run.summary));
        let sleep = Sleep { alarm: run.alarm, children, discarded: run.discarded, is_cancelled, summary };
        run.alarm.into_iter().for_each(|alarm| self.stored_alarms.add(alarm, run.original, &run.start));
        self.slice.spend(run.progress.work, context);
        run.progress = Progress { phase: Phase::Evicted, ..Progress::default() };
        self.evictions.forget(id, run);
        context.trace(|| Trace::Evicted(run.original));
        self.shortages.forget(id);
        self.by_key.remove(&key);
        if !run.clients.is_empty() {
            self.evictions.clients.insert(key, std::mem::take(&mut run.clients));
        }
        self.set_alarm(id, context);
        log(Eviction::Evict { run: id, sleep }, executor, context);
        let point = executor.fresh_point(context);
        let tag = if crate::mutant("forget-an-unsaved-eviction") { Default::default() } else { point.into() };
        executor.wait(tag, true, Then::Evicted(id), context);
    }

    /// The eviction is durable, so no leader will use this id of the run again, and low watermarks may pass it.
    pub fn finish_eviction(&mut self, id: RunId, env: &Environment) {
        self.remove_run(id, env);
    }

    /// The runs in memory never wait for an evicted one, so they make room in time. Their children have the room above this.
    pub(super) fn has_room_to_reload(&self, env: &Environment) -> bool {
        self.live.len().max(self.room.places_taken_by_starts(env)) < 2 * env.settings.live_runs
            && !self.is_short(Shortage::ForSmall, env)
    }

    /// Makes an evicted run live, and leaves it in the backlog. `None` if the store has failed.
    pub(super) fn reload(&mut self, key: &Bytes, executor: &mut Executor, context: &mut Context) -> Option<RunId> {
        let evicted = executor.state_machine().evicted(key, &mut context.store)?;
        let id = executor.timeline.choose_new_id(self.next_run(), evicted.original);
        self.next_serial = id.serial + 1;
        log(Eviction::Reload { key: key.clone(), as_run: id }, executor, context);
        executor.head().runs.contains_key(&id).then_some(())?;
        context.trace(|| Trace::Reloaded { run: id, original: evicted.original });
        evicted
            .sleep
            .alarm
            .into_iter()
            .for_each(|alarm| self.stored_alarms.remove(alarm, evicted.original, evicted.start().workflow()));
        self.list(id, &[], executor.head(), context);
        self.backlog.insert(id);
        let clients = self.evictions.clients.remove(key).unwrap_or_default();
        let run = self.run(id);
        // A rollback is counted by its attempt's bit, so the attempts go on above those that have one.
        (run.clients, run.attempt) = (clients, (u64::BITS - run.discarded.leading_zeros()) as u8);
        Some(id)
    }
}
