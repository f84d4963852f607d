//! Ending an interruptible call that its run no longer waits for, so that the run can end.
//!
//! The home [marks the step's next copies](crate::shard::workflows) as unwanted. Once all that led to the mark is durable, the
//! step fails in doubt and its code is told to stop. Nobody waits for that code, so the run's result names the call as still
//! open. The mark is only a request: a call whose answer has come is recorded as usual.

use super::Effects;
use crate::{
    Failure, StepId,
    context::{Context, Environment},
    message::Handoff,
    shard::{chain::next_hop, executor::Executor},
};

fn still_open(chain: &Handoff, env: &Environment) -> Failure {
    Failure::still_open(&env.catalog.name_of(next_hop(chain).handler))
}

/// A rollback may yet take back the race that the step has lost. Gives the chain back unless it must wait for that.
fn once_saved(chain: Box<Handoff>, executor: &mut Executor, context: &mut Context) -> Option<Box<Handoff>> {
    if chain.trail.tag.points().is_empty() || crate::mutant("interrupt-on-an-unsaved-loss") {
        return Some(chain);
    }
    let unsaved = chain.trail.tag.clone();
    executor.park(chain, unsaved, context);
    None
}

impl Effects {
    /// For an unwanted step that has no intent. An earlier try of it may have acted, so it is named all the same.
    pub(super) fn refuse_unwanted(chain: Box<Handoff>, executor: &mut Executor, context: &mut Context) {
        if let Some(chain) = once_saved(chain, executor, context) {
            let failure = still_open(&chain, context);
            executor.refuse_step(chain, failure, context);
        }
    }

    pub(super) fn is_unanswered(&self, step: StepId) -> bool {
        !self.kept.contains_key(&step) && self.open.get(&step).is_none_or(|call| !call.is_answered)
    }

    /// For an unwanted step that has a settled intent, and no answer.
    pub(super) fn interrupt(
        &mut self,
        chain: Box<Handoff>,
        digest: u64,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let Some(chain) = once_saved(chain, executor, context) else { return };
        let (step, failure) = (chain.step(), still_open(&chain, context));
        if !self.open.contains_key(&step) {
            self.begin(chain, None, digest, context);
            self.open.entry(step).and_modify(|call| {
                call.chain.trail.announced = false;
                call.inherit(executor.head(), context);
            });
        }
        let call = &self.open[&step];
        for (ticket, _) in self.tickets.extract_if(|_, other| *other == step) {
            context.workers.interrupt_call(executor.shard(), ticket);
            context.code.interrupt_call(&call.chain.call_key(call.digest, call.is_restored).text);
        }
        self.unclear.retain(|&(_, other)| other != step);
        self.unsent.retain(|unsent| unsent.step != step);
        self.frozen.retain(|unsent| unsent.step != step);
        self.repeats_due.remove(&step);
        self.give_up(step, failure, executor, context);
    }
}
