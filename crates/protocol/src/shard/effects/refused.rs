//! Answers that their own build cannot record, for a defect or in an effect whose attempts are limited.
//!
//! Another build must call again for an answer of its own, which is an attempt. So that call waits until there is another build
//! and the limit allows it. Meanwhile the run is paused, and the first build keeps trying its `record`.

use super::{Effects, recalling::unrecorded, recording::KeptAnswer};
use crate::{
    OutsideKind,
    context::Context,
    message::Handoff,
    shard::{chain::next_hop, executor::Executor, refusals::report_refusal},
};

const NO_ATTEMPT_LEFT: &str = "was answered in its last attempt, but that build could not record the answer. \
                               Deploy more `attempts` to have it asked for again, or kill the run";

impl Effects {
    pub(super) fn take_up_refused_answer(
        &mut self,
        mut chain: Box<Handoff>,
        (kept, digest): (KeptAnswer, u64),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (step, effect) = (chain.step(), next_hop(&chain).handler);
        if chain.is_recalled {
            self.begin(chain, None, digest, context);
            return self.give_up(step, unrecorded(&kept.answer), executor, context);
        }
        let Some(recorder) = kept.runner.recorder() else {
            return self.record_again(chain, (kept, digest), executor, context);
        };
        let made = kept.unclear_answers.saturating_add(1);
        let may_call = context.catalog.call_limits(effect).allows_more_than(kept.used_attempts.saturating_add(made));
        let is_leaving = context.workers.is_leaving(recorder);
        context.workers.forget_refusals(effect, step);
        if may_call && (context.workers.keep_to_other_builds(effect, step, recorder) || is_leaving) {
            // The external system has answered, and the wait for a build that fits is not its fault.
            chain.arrived = context.now;
            self.begin(chain, None, digest, context);
            let call = self.open.get_mut(&step).expect("it has just been opened");
            call.is_restored = kept.is_restored;
            call.used_attempts = kept.used_attempts.saturating_add(made);
            call.inherited_attempts = kept.inherited_attempts.saturating_add(made);
            self.call_outside(step, OutsideKind::Resolve, executor, context);
        } else if is_leaving {
            report_refusal(executor.shard(), &chain, NO_ATTEMPT_LEFT.into(), context);
            self.kept.insert(step, kept);
        } else {
            self.record_again(chain, (kept, digest), executor, context);
        }
    }
}
