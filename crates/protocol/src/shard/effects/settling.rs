//! An operator's [repairs](crate::repair) of a step, on the shard that has the step.
//!
//! A settlement is logged as the step's outcome, unless the step has one. So whichever comes first holds, and no copy of the step
//! runs or calls after it.

use super::{Effects, attempts::second_record_of};
use crate::{
    Micros, Outcome, OutsideKind, StepId,
    context::Context,
    history::CallAttempts,
    message::Handoff,
    shard::executor::{Executor, Footprint},
};

impl Effects {
    /// For a step that has no outcome. Gives the chain back unless it brings a settlement for that step.
    #[cold]
    pub fn repair(
        &mut self,
        chain: Box<Handoff>,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<Box<Handoff>> {
        let (step, Some(kin)) = (chain.step(), &chain.trail.kin) else { return Some(chain) };
        if let Some((_, outcome)) = kin.settlements.iter().find(|(position, _)| *position == step.position) {
            let outcome = outcome.clone();
            self.settle(chain, outcome, executor, context);
            return None;
        } else if kin.is_retried {
            self.end_pause_of(step);
        }
        Some(chain)
    }

    /// The call's next attempt is made at the next tick, if it is waiting for one.
    pub(super) fn end_pause_of(&mut self, step: StepId) {
        self.unclear.iter_mut().filter(|(_, other)| *other == step).for_each(|(at, _)| *at = 0);
        self.unsent.iter_mut().filter(|unsent| unsent.step == step).for_each(|unsent| unsent.not_before = 0);
    }

    /// For a call that was answered, by code that cannot write the answer. Asking again is of use only once a worker has
    /// connected, or an operator says so.
    pub(super) fn await_other_code(&mut self, step: StepId, why: String) {
        let call = self.open.get_mut(&step).expect("the call is open");
        (call.kind, call.last_error, call.obstacle) = (OutsideKind::Resolve, Some(why.clone()), Some(why));
        call.unclear_answers += 1;
        self.keep_unsent(step, Micros::MAX);
    }

    fn settle(&mut self, mut chain: Box<Handoff>, outcome: Outcome, executor: &mut Executor, context: &mut Context) {
        let step = chain.step();
        // Either ends within moments, and the home sends the settlement again.
        if self.open.get(&step).is_some_and(|call| call.is_answered) || self.inquiries.is_open(step) {
            return;
        }
        self.tickets.retain(|_, other| *other != step);
        self.unclear.retain(|(_, other)| *other != step);
        self.unsent.retain(|unsent| unsent.step != step);
        self.frozen.retain(|unsent| unsent.step != step);
        self.kept.remove(&step);
        self.repeats_due.remove(&step);
        let so_far = self.open.contains_key(&step).then(|| self.end(step).attempts());
        let mut footprint = Footprint::of_refusal(&chain.input, &outcome, context);
        footprint.writes.extend([second_record_of(&mut chain, CallAttempts::of_settled(step.position, so_far))]);
        let outcome = executor.log_step(&mut chain, outcome, footprint, context);
        chain.trail.announced = false;
        executor.hand_on(chain, outcome, context);
    }
}
