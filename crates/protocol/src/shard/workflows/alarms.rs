//! Giving workflows the time and random numbers, and waking those that sleep.
//!
//! A timer is no state of its own: it follows from the journal, so a rollback or a new leader sets it again by
//! replaying. Whichever leader first sees its time pass journals that, once. Only an evicted run's is [stored](super::stored_alarms),
//! and that row does no more than have the run reloaded.

use super::{
    Workflows,
    sleepers::is_open,
    stored_alarms::{is_stale, rows_of_a_page},
};
use crate::{
    HandlerId, RunId, SECOND, ShardId, Slots,
    application::{Awaitable, Execution, Occurrence},
    context::{Context, Environment},
    schedules::TIMER,
    shard::executor::Executor,
    state_machine::{Origin, Write},
};

/// So that many timers for one moment do not keep the node from everything else.
const ALARMS_IN_A_TICK: usize = 1_000;

/// Whether a schedule's timer has read a later time than the wall clock now does. Its row may have times to open again.
fn has_clock_gone_back(workflow: HandlerId, execution: &Execution, env: &Environment) -> bool {
    workflow == TIMER.id && execution.last_time() > env.wall_time().saturating_add(SECOND)
}

impl Workflows {
    /// Files the run under whichever of its awaitables is due first.
    pub(super) fn set_alarm(&mut self, id: RunId, env: &Environment) {
        let run = self.run(id);
        let workflow = run.start.workflow();
        let next = run.progress.phase.execution().and_then(|execution| {
            let (time, ..) = execution.next_due()?;
            let is_due = is_stale(workflow, time, env) || has_clock_gone_back(workflow, execution, env);
            Some(if is_due { time.min(env.wall_time()) } else { time })
        });
        let before = std::mem::replace(&mut run.alarm, next);
        if before != next {
            before.into_iter().for_each(|time| _ = self.alarms.remove(&(time, id)));
            self.alarms.extend(next.map(|time| (time, id)));
        }
    }

    /// When the next sleeping run wakes.
    pub fn next_timer(&self) -> Option<crate::WallTime> {
        let live = self.alarms.range((1, RunId::first(ShardId(0)))..).next().map(|&(time, _)| time);
        live.into_iter().chain(self.stored_alarms.earliest()).min()
    }

    /// If not, it has done all that [`ring_an_alarm`](Self::ring_an_alarm) would, which is to note the time.
    #[inline]
    pub fn may_have_alarms(&mut self, env: &Environment) -> bool {
        if self.alarms.is_empty() && self.stored_alarms.is_empty() && self.last_wall_time <= env.wall_time() {
            self.last_wall_time = env.wall_time();
            return false;
        }
        true
    }

    /// Says whether there was work. Timers go first, as many as a tick allows, since runs that ask for the time or a
    /// random number may never stop coming.
    ///
    /// Only evicted runs wait for the gate. If a short sleep did too, starts that begin with one would never meet a queue.
    pub fn ring_an_alarm(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        if std::mem::replace(&mut self.last_wall_time, context.wall_time()) > context.wall_time().saturating_add(SECOND)
        {
            Vec::from_iter(self.alarms.iter().map(|&(_, id)| id))
                .into_iter()
                .for_each(|id| self.set_alarm(id, context));
            self.stored_alarms.check_schedules();
        }
        let may_ring = self.alarms_rung < ALARMS_IN_A_TICK;
        let timer = self.alarms.range((1, RunId::first(ShardId(0)))..).next();
        let id = if let Some(&(_, id)) = timer.filter(|(time, _)| may_ring && *time <= context.wall_time()) {
            self.alarms_rung += 1;
            id
        } else if may_ring && self.admission.places.may_wake() && self.reload_for_alarm(open, executor, context) {
            return true;
        } else if let Some(&(0, id)) = self.alarms.first() {
            id
        } else {
            return false;
        };
        let due = self.run(id).progress.phase.execution().and_then(Execution::next_due);
        let (time, number, awaitable) = due.expect("a run with an alarm has an awaitable");
        if awaitable == Awaitable::Decision {
            // Its memory was counted when it was accepted, and it may end the run.
            self.journal_decision(id, executor, context);
            return true;
        }
        if let Some(shortage) = self.shortage_for(id, 0, context) {
            self.run(id).alarm.take().into_iter().for_each(|time| _ = self.alarms.remove(&(time, id)));
            self.join_line(id, shortage, context);
            return true;
        }
        let is_woken = time > 0 && self.run(id).place.is_none();
        let earlier_draw = self.run(id).progress.repairs.as_ref().and_then(|repairs| repairs.next_draw());
        let value = match awaitable {
            Awaitable::Random => earlier_draw.unwrap_or_else(|| context.random.u64(..)),
            _ => context.wall_time(),
        };
        self.occur(id, Occurrence::Granted { number, awaitable, value }, executor, context);
        if let Some(place) = self.live.get_mut(&id).and_then(|run| run.place.as_mut()).filter(|_| is_woken) {
            self.admission.places.note_woken(place);
        }
        true
    }

    /// Reloads a run whose timer is due, or reads more timers. Says whether it did either.
    fn reload_for_alarm(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        let due = self.stored_alarms.due(|key| is_open(key, open, executor, context), context);
        let due = due.map(|(workflow, key)| (self.evictions.reloaded_of(workflow), key));
        if let Some((_, key)) = due.min().filter(|&(reloaded, _)| self.has_room_for_timer(reloaded, context)) {
            let reloaded = self.reload(&key.clone(), executor, context);
            return reloaded.inspect(|&id| _ = self.catch_up(id, executor, context)).is_some();
        }
        let has_read = self.stored_alarms.read_on(executor.state_machine(), context);
        if has_read {
            self.slice.spend(rows_of_a_page(context), context);
        }
        has_read || self.reload_unchecked(open, executor, context)
    }

    /// Reloads the next timer of a schedule that is unchecked. Says whether there was work.
    fn reload_unchecked(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        if !self.stored_alarms.has_unchecked()
            || !self.has_room_for_timer(self.evictions.reloaded_of(TIMER.id), context)
        {
            return false;
        }
        self.slice.spend(1, context);
        // The end of a split has every row checked again.
        if let Some(key) = self.stored_alarms.take_unchecked(executor.state_machine(), context)
            && is_open(&key, open, executor, context)
            && let Some(id) = self.reload(&key, executor, context)
        {
            _ = self.catch_up(id, executor, context);
        }
        true
    }

    /// A workflow's timers stop once its `reloaded` runs have half of the room for starts, so that they keep no client out.
    fn has_room_for_timer(&self, reloaded: usize, env: &Environment) -> bool {
        2 * self.places_taken(env) * reloaded / self.live.len().max(1) < env.settings.live_runs
            && !self.notifications.is_backed_up(env)
            && self.has_room_to_reload(env)
    }

    /// Journals the occurrence, and lets the code go on from it.
    pub(super) fn occur(&mut self, id: RunId, occurrence: Occurrence, executor: &mut Executor, context: &mut Context) {
        let is_cancelled = matches!(occurrence, Occurrence::Cancelled { .. });
        self.run(id).pinned_until = 0;
        self.run(id).progress.witness(&occurrence);
        let origin = self.own_origin(id);
        self.advance(origin, Some(Write::Occurred(Box::new(occurrence))), executor, context);
        if is_cancelled {
            self.try_again(id, executor, context);
        }
        self.take_place(id, context);
    }

    /// For an action that no other shard brought about.
    pub(super) fn own_origin(&mut self, id: RunId) -> Origin {
        Origin { run: id, attempt: self.run(id).attempt, previous: self.shard, listener: self.shard }
    }
}
