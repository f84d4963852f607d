//! Closing the outside call of a step that is [recalled](crate::shard::recall).
//!
//! A call that has not been made is refused at the barrier. One that may have been made goes to `resolve`, after which
//! the outside refuses it however late it comes. An idempotent call has no such fence: it is only not repeated.

use super::{Call, Effects};
use crate::{
    Failure, OutsideKind, StepId,
    catalog::StepKind,
    context::{Context, Environment},
    message::Handoff,
    shard::{chain::next_hop, executor::Executor},
};

impl Effects {
    /// Does nothing unless this leader is at work on the step.
    pub fn recall_open_call(&mut self, step: StepId, executor: &mut Executor, context: &mut Context) {
        self.inquiries.recall(step);
        let Some(call) = self.open.get_mut(&step).filter(|call| !call.chain.is_recalled) else { return };
        call.chain.is_recalled = true;
        // The call may still be queued in this process, for as long as its outside is slow, and `resolve` overtakes it.
        if call.awaits_first_answer() && !is_idempotent(&call.chain, context) {
            self.tickets.retain(|_, other| *other != step);
            self.call_outside(step, OutsideKind::Resolve, executor, context);
        } else if call.is_unsent {
            self.end_pause_of(step);
        }
    }
}

impl Call {
    fn awaits_first_answer(&self) -> bool {
        self.called.is_some() && !self.is_unsent && self.unclear_answers == 0 && !self.is_answered
    }
}

fn is_idempotent(chain: &Handoff, env: &Environment) -> bool {
    env.catalog.kind_of(next_hop(chain).handler) == Some(StepKind::Idempotent)
}

/// For a call that may have been made, and has no clear answer.
pub fn reason_not_to_repeat(chain: &Handoff, env: &Environment) -> Option<Failure> {
    (chain.is_recalled && is_idempotent(chain, env)).then(|| Failure::in_doubt("its call got no clear answer"))
}

/// For an answer that `record` cannot take, for want of the step's key or of a build that fits. The operator is given it.
pub fn unrecorded(answer: &[u8]) -> Failure {
    Failure::in_doubt(format!("not recorded, but the outside answered {}", String::from_utf8_lossy(answer)))
}
