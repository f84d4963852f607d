//! Steps that a shard's build cannot carry out, as happens in the middle of an upgrade, if `resolve` panics, or if a handler
//! uses another key's row.
//!
//! Such a step has no outcome: another build may have begun it, and the next may finish it. So nothing is logged, and
//! its workflow shows as paused and goes on sending it.

use serde::{Deserialize, Serialize};

use super::Workflows;
use crate::{
    Event, Failure, HandlerId, RunId, ShardId,
    context::Context,
    history::CallAttempts,
    message::{Handoff, LeaderMessage},
    shard::chain::next_hop,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unsupported {
    run: RunId,
    /// Of the chain's first step.
    position: u32,
    handler: HandlerId,
    pub by: ShardId,
    cause: Cause,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Cause {
    LacksStep,
    /// The effect's outside cannot be asked, for this defect.
    CannotResolve(String),
    /// The handler began, and its [`State`](crate::State) stopped it. Or the step is a child that waits for its parent.
    Refused(String),
    /// Its call is slow or failing. That is no obstacle, and pauses nothing.
    Calling(CallAttempts),
}

/// Why a chain is getting nowhere.
pub struct Obstacle {
    why: String,
    was_sent_again: bool,
}

impl Obstacle {
    pub fn why(&self) -> &str {
        &self.why
    }

    /// Called as the chain is sent again. Says whether the copy before went unrefused, so that the obstacle is gone.
    pub fn note_resend(&mut self) -> bool {
        std::mem::replace(&mut self.was_sent_again, true)
    }
}

pub fn refuse_unsupported(by: ShardId, chain: &Handoff, context: &mut Context) {
    tell_home(by, chain, Cause::LacksStep, context);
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
    LeaderMessage::Unsupported(Unsupported { run, position, handler, by, cause })
}

impl Workflows {
    pub fn note_unsupported(&mut self, refusal: Unsupported, context: &mut Context) {
        let Some(run) = self.live.get_mut(&refusal.run) else { return };
        let Some(sent) = run.progress.sent.iter_mut().find(|sent| sent.position == refusal.position) else { return };
        let (shard, step) = (&context.layout.shard(refusal.by).name, context.catalog.name_of(refusal.handler));
        let why = match refusal.cause {
            Cause::Calling(attempts) => return sent.call = Some(Box::new((attempts, context.now))),
            Cause::Refused(why) => format!("on {shard}, `{step}` {why}"),
            Cause::CannotResolve(defect) => {
                format!("the build that leads {shard} cannot learn what came of `{step}`: {defect}")
            }
            Cause::LacksStep => {
                format!("the build that leads {shard} lacks `{step}`, or has it as another kind of step than began")
            }
        };
        run.summary.note_pause();
        if sent.obstacle.replace(Box::new(Obstacle { why: why.clone(), was_sent_again: false })).is_none() {
            context.report(Event::Paused { run: refusal.run, id: run.start.id().into(), why });
        }
    }
}
