//! Telling a home about steps that a shard's build cannot carry out, as happens in the middle of an upgrade, if the step has a defect, or if a
//! handler uses another key's row.
//!
//! Such a step has no outcome: another build may have begun it, and the next may finish it. So nothing is logged, and
//! its workflow shows as paused and goes on sending it.

use serde::{Deserialize, Serialize};

use crate::{
    Failure, HandlerId, RunId, ShardId,
    context::Context,
    history::CallAttempts,
    message::{Handoff, LeaderMessage},
    shard::chain::next_hop,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unsupported {
    pub(super) run: RunId,
    /// Of the chain's first step.
    pub(super) position: u32,
    /// Of the step that is refused.
    pub(super) step: u32,
    pub(super) handler: HandlerId,
    pub by: ShardId,
    pub(super) cause: Cause,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Cause {
    LacksStep,
    /// The effect's outside cannot be asked, for this defect.
    CannotResolve(String),
    /// The handler began, and its [`State`](crate::State) stopped it. Or the step is a child that waits for its parent.
    Refused(String),
    /// Its call is slow or failing. That is no obstacle, and pauses nothing.
    Calling(CallAttempts),
}

const HAS_A_DEFECT: &str = "has a defect: ";

/// The reason for which a step with a defect is refused.
pub fn because_of_defect(defect: impl std::fmt::Display) -> String {
    format!("{HAS_A_DEFECT}{defect}")
}

pub fn is_because_of_defect(why: &str) -> bool {
    why.starts_with(HAS_A_DEFECT)
}

/// An orphan may find another handler's record at its position, so this must wait at the barrier.
pub fn missing_step_message(by: ShardId, chain: &Handoff) -> LeaderMessage {
    message(by, chain, Cause::LacksStep)
}

pub fn report_defect(by: ShardId, chain: &Handoff, defect: &Failure, context: &mut Context) {
    tell_home(by, chain, Cause::CannotResolve(defect.reason().into()), context);
}

pub fn report_refusal(by: ShardId, chain: &Handoff, why: String, context: &mut Context) {
    tell_home(by, chain, Cause::Refused(why), context);
}

pub fn report_attempts(by: ShardId, chain: &Handoff, attempts: CallAttempts, context: &mut Context) {
    tell_home(by, chain, Cause::Calling(attempts), context);
}

/// For a reason that may quote unsaved work, and so must wait at the barrier.
pub fn refusal_message(by: ShardId, chain: &Handoff, why: String) -> LeaderMessage {
    message(by, chain, Cause::Refused(why))
}

fn tell_home(by: ShardId, chain: &Handoff, cause: Cause, context: &mut Context) {
    context.send_to_leader(chain.trail.run.home, message(by, chain, cause));
}

fn message(by: ShardId, chain: &Handoff, cause: Cause) -> LeaderMessage {
    let (run, position, handler) = (chain.trail.run, chain.trail.position, next_hop(chain).handler);
    LeaderMessage::Unsupported(Unsupported { run, position, step: chain.step().position, handler, by, cause })
}

/// For a chain whose next step has a settled success. If the step has a limit, its home can give the permit back.
pub fn report_limited_step(chain: &Handoff, context: &mut Context) {
    if chain.ahead.len() > 1 && context.catalog.limit_on(next_hop(chain).handler).is_some() {
        context.send_to_leader(chain.trail.run.home, LeaderMessage::StepOver(chain.step()));
    }
}
