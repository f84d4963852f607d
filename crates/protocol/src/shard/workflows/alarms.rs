//! Giving workflows the time and random numbers, and waking those that sleep.
//!
//! A timer is no state of its own: it follows from the journal, so a rollback or a new leader sets it again by
//! replaying. Whichever leader first sees its time pass journals that, once.

use super::Workflows;
use crate::{
    RunId,
    application::{Awaitable, Occurrence},
    context::{Context, Environment},
    shard::executor::Executor,
    state_machine::{Origin, Write},
};

/// So that many timers for one moment do not keep the node from everything else.
const ALARMS_IN_A_TICK: usize = 1_000;

impl Workflows {
    /// Files the run under whichever of its awaitables is due first.
    pub(super) fn set_alarm(&mut self, id: RunId) {
        let run = self.run(id);
        let next = run.progress.execution.as_ref().and_then(|it| it.inbox().next_due().map(|(time, ..)| time));
        let before = std::mem::replace(&mut run.alarm, next);
        if before != next {
            before.into_iter().for_each(|time| _ = self.alarms.remove(&(time, id)));
            self.alarms.extend(next.map(|time| (time, id)));
        }
    }

    /// A run whose alarm may ring now.
    pub fn due_alarm(&self, env: &Environment) -> Option<RunId> {
        let &(time, id) = self.alarms.first()?;
        (time <= env.wall_time() && (time == 0 || self.alarms_rung < ALARMS_IN_A_TICK)).then_some(id)
    }

    pub fn ring_alarm(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.alarms_rung += 1;
        let progress = &self.run(id).progress;
        let due = progress.execution.as_ref().and_then(|it| it.inbox().next_due().map(|it| (it.1, it.2.clone())));
        let (number, awaitable) = due.expect("a run with an alarm has an awaitable");
        let value = if awaitable == Awaitable::Random { context.random.u64(..) } else { context.wall_time() };
        self.occur(id, Occurrence::Granted { number, awaitable, value }, executor, context);
    }

    /// Journals the occurrence, and lets the code go on from it.
    pub(super) fn occur(&mut self, id: RunId, occurrence: Occurrence, executor: &mut Executor, context: &mut Context) {
        self.run(id).progress.witness(&occurrence);
        let origin = self.own_origin(id);
        self.advance(origin, Some(Write::Occurred(Box::new(occurrence))), executor, context);
    }

    /// For an action that no other shard brought about.
    pub(super) fn own_origin(&mut self, id: RunId) -> Origin {
        Origin { run: id, attempt: self.run(id).attempt, previous: self.shard, listener: self.shard }
    }
}
