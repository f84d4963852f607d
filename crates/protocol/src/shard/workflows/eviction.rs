//! Evicting sleeping runs from memory to the store, and reloading them when something is about them.
//!
//! A run may go when all of its actions have settled, and it waits only for timers, signals, and children to which it
//! has [subscribed](super::subscriptions). No rollback can reach it then, and no step of it can be under way. It comes
//! back by an ordinary replay. [The stored form](crate::state_machine::EvictedRun) has the rest.

use bytes::Bytes;

use super::{
    Run, Workflows,
    memory_lines::Shortage,
    phase::Phase,
    progress::Progress,
    sleepers::{is_open, log},
};
use crate::{
    RunId, Slots, Trace,
    context::{Context, Environment},
    shard::executor::{Executor, Then},
    state_machine::{Eviction, Sleep},
};

impl Workflows {
    /// Whether any run may be due to be evicted, or to notify one that was.
    #[inline]
    pub fn may_have_sleepers(&self) -> bool {
        self.evictions.has_reviews() || !self.notifications.is_empty()
    }

    /// Looks at the run that has slept longest, and says whether one was due.
    pub fn evict_one(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        let Some(id) = self.evictions.first_due(context.now) else { return false };
        let is_crowded = 2 * self.places_taken(context) >= context.settings.live_runs;
        let run = self.live.get_mut(&id).expect("a run that leaves is forgotten");
        self.slice.spend(1, context);
        let is_open = |run: &Run| is_open(&run.start.key, open, executor, context);
        if self.evictions.review((id, run), (&self.shortages, is_crowded), is_open, executor.head(), context) {
            self.evict(id, executor, context);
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
        self.evictions.keep_clients(run);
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
        let clients = self.evictions.take_clients(key);
        let run = self.run(id);
        // A rollback is counted by its attempt's bit, so the attempts go on above those that have one.
        (run.clients, run.attempt) = (clients, (u64::BITS - run.discarded.leading_zeros()) as u8);
        Some(id)
    }
}
