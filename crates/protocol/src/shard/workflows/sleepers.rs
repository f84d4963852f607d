//! The runs that sleep: when each may be [evicted](super::eviction), which have been reloaded, and who waits for those that are out.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{
    memory_lines::Shortages,
    run::{Clients, Run},
};
use crate::{
    Awaitable, HandlerId, Micros, RunId, Slots,
    context::{Context, Environment},
    shard::executor::Executor,
    state_machine::{Eviction, Head, Item, Start},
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

    #[inline]
    pub fn has_reviews(&self) -> bool {
        !self.due.is_empty()
    }

    /// The run that has slept longest, if it is time to [`review`](Self::review) it.
    pub fn first_due(&self, now: Micros) -> Option<RunId> {
        self.due.first().filter(|(due, _)| *due <= now).map(|&(_, id)| id)
    }

    /// Says whether the run should be evicted now. If it sleeps and must stay, it is reviewed again later.
    pub fn review(
        &mut self,
        (id, run): (RunId, &mut Run),
        (shortages, is_crowded): (&Shortages, bool),
        is_open: impl FnOnce(&Run) -> bool,
        head: &Head,
        env: &Environment,
    ) -> bool {
        self.look_again(id, run, None);
        if !run.is_asleep(env) || !run.progress.joins.allow_eviction() {
            // Its next action, replay or subscription has it looked at again.
            return false;
        }
        let stay = self.stay(shortages, env);
        let stays = match run.progress.work / UNITS_OF_A_STAY {
            _ if is_crowded => 1,
            _ if run.has_met_cut => MOST_STAYS,
            more => MOST_STAYS.min(1 + more),
        };
        let least_sleep = if stay == 0 { 0 } else { env.settings.evict_after };
        let may_go = env.now >= run.idle_since.saturating_add(stay.saturating_mul(stays as u64))
            && (env.now >= run.pinned_until || shortages.is_exempt(id))
            && run.alarm.is_none_or(|alarm| alarm > env.wall_time().saturating_add(least_sleep))
            && run
                .progress
                .newest
                .is_none_or(|action| !head.undecided.contains(action) || crate::mutant("evict-unsettled-work"))
            && run.progress.obstacle().is_none()
            && shortages.line_of(id).is_none()
            && is_open(run);
        if !may_go {
            self.look_again(id, run, Some(env.now.saturating_add(stay.max(env.settings.tick()))));
        }
        may_go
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

    /// Takes over the clients of a run that is being evicted.
    pub fn keep_clients(&mut self, run: &mut Run) {
        if !run.clients.is_empty() {
            self.clients.insert(run.start.key.clone(), std::mem::take(&mut run.clients));
        }
    }

    pub fn take_clients(&mut self, key: &[u8]) -> Clients {
        self.clients.remove(key).unwrap_or_default()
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
