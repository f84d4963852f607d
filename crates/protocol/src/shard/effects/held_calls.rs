//! The steps and calls that wait for [`clearance`](super::clearance).

use super::{Effects, KillsAnswer, clearance::Need};
use crate::{
    Micros, SECOND, StepId,
    application::StepKind,
    context::{Context, Environment},
    message::Handoff,
    shard::{chain::next_hop, executor::Executor, watermarks::log_if_higher},
};

/// A crash would close a call that has a durable intent, so it waits no longer than this before it is withdrawn.
const LONGEST_WAIT: Micros = SECOND;

impl Effects {
    /// Gives the step back if it may go on to its intent. Otherwise it comes again, when its home has answered.
    pub(super) fn if_cleared(
        &mut self,
        chain: Box<Handoff>,
        executor: &Executor,
        context: &mut Context,
    ) -> Option<Box<Handoff>> {
        self.clearances.renew(&chain, (executor.shard(), executor.incarnation()), context);
        if self.clearances.allow(&chain, Need::Intent, context) {
            return Some(chain);
        }
        self.clearances.hold(chain, context);
        None
    }

    /// `resolve` never makes the outside act, but the repeat of an idempotent call may.
    pub(super) fn may_ask_again(&mut self, step: StepId, executor: &Executor, context: &mut Context) -> bool {
        let chain = &self.open[&step].chain;
        let is_repeat = context.application.kind_of(next_hop(chain).handler) == Some(StepKind::Idempotent);
        if !is_repeat || executor.head().is_over(step.run) {
            return true;
        }
        self.clearances.renew(chain, (executor.shard(), executor.incarnation()), context);
        self.clearances.allow(chain, Need::Call, context)
    }

    /// For all that has yet to call, so that a long wait at the barrier is not followed by one for the home.
    pub fn renew_clearances(&mut self, executor: &Executor, context: &mut Context) {
        if context.now < self.next_renewal {
            return;
        }
        self.next_renewal = context.now + context.settings.resend_after();
        let asker = (executor.shard(), executor.incarnation());
        for call in self.open.values().filter(|call| call.called.is_none()) {
            self.clearances.renew(&call.chain, asker, context);
        }
        self.clearances.tend(asker, context);
    }

    pub fn hear_of_kills(
        &mut self,
        KillsAnswer { home, question, kills, unsettled }: KillsAnswer,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // Another leader asked by another clock.
        if question.incarnation != executor.incarnation() {
            return;
        }
        kills.into_iter().for_each(|watermark| log_if_higher(watermark, executor, context));
        self.clearances.note_answer(home, question, unsettled, context);
        let own: Vec<_> = self.uncleared.extract_if(.., |(step, ..)| step.run.home == home).collect();
        own.into_iter().for_each(|(step, intent, _)| self.make_call(step, intent, true, executor, context));
    }

    pub fn has_stranded_calls(&self, env: &Environment) -> bool {
        self.uncleared.first().is_some_and(|&(.., since)| env.now - since > LONGEST_WAIT + 2 * env.settings.flush)
    }
}
