//! All that a leader waits for at its barrier, and what it does when each wait is over.

use bytes::Bytes;

use super::{Leader, steps};
use crate::{
    Message, NodeId, Response, RunId, ShardId, ShardRequest, StepId,
    context::Context,
    message::{ClientId, Handoff, LeaderMessage},
    speculation::Tag,
};

/// What happens when a wait at the barrier is over.
pub(super) enum Then {
    /// A step that waited for someone else's fate runs now, whatever that fate was.
    Step {
        chain: Box<Handoff>,
        waits: u8,
    },
    /// Likewise the recording of an outside answer.
    Record {
        step: StepId,
        answer: Bytes,
        waits: u8,
    },
    /// Without speculation, a result moves on only now.
    PassOn {
        to: ShardId,
        message: LeaderMessage,
    },
    Call {
        step: StepId,
        intent: u64,
    },
    Finish {
        run: RunId,
        end: u64,
    },
    /// Sends a client its answer, or starts over if what the answer was read from is lost.
    Respond {
        client: ClientId,
        response: Response,
        request: Option<ShardRequest>,
    },
    /// A request about a run whose start or end was in doubt is looked at again.
    Ask {
        client: ClientId,
        request: ShardRequest,
    },
    Scan {
        client: ClientId,
        table: String,
        after: Option<String>,
    },
    Send {
        to: NodeId,
        message: Message,
    },
}

impl Then {
    /// Whether it looks at the shard's state once more, and so must find the verdicts up to date.
    pub fn reads_again(&self) -> bool {
        matches!(self, Then::Step { .. } | Then::Record { .. } | Then::Scan { .. } | Then::Ask { .. })
    }

    fn is_for_client(&self) -> bool {
        matches!(self, Then::Respond { .. } | Then::Ask { .. } | Then::Scan { .. })
    }
}

impl Leader {
    /// Unless the tag's points were `announced` to this shard, their owners must be asked for notices.
    pub(super) fn wait(&mut self, tag: Tag, announced: bool, then: Then, context: &mut Context) {
        if !announced {
            context.watch(&tag, self.shard);
        }
        self.barrier.wait(tag, then, context.now, &context.fates);
    }

    pub fn send_once_saved(&mut self, to: NodeId, message: Message, context: &mut Context) {
        let point = self.fresh_point(context);
        self.wait(point.into(), true, Then::Send { to, message }, context);
    }

    /// More of these shards is known durable. Says whether that ended any wait.
    pub fn learn_durable(&mut self, shards: &[ShardId], context: &Context) -> bool {
        if self.barrier.waiting() > 0 {
            shards.iter().for_each(|&shard| self.barrier.advance(shard, &context.fates));
        }
        self.barrier.has_released()
    }

    pub(super) fn pass_barrier(&mut self, then: Then, is_durable: bool, context: &mut Context) {
        match (then, is_durable) {
            // One notice can release any number of these, and each may log a large value.
            (then @ (Then::Step { .. } | Then::Record { .. } | Then::Ask { .. }), _) if self.open.is_full() => {
                self.wait(self.point().into(), true, then, context);
            }
            (Then::Step { chain, waits }, _) => self.run_step(chain, waits, context),
            (Then::Record { step, answer, waits }, _) => self.record_answer(step, answer, waits, context),
            (Then::PassOn { to, message }, true) => context.send_to_leader(to, steps::without_tag(message)),
            (Then::Call { step, intent }, _) => self.make_call(step, intent, is_durable, context),
            (Then::Finish { run, end }, true) => self.finish(run, end, context),
            (Then::Respond { client, response, .. }, true) => context.respond(client, response),
            (Then::Respond { client, request: Some(request), .. }, false) => {
                self.pass_barrier(Then::Ask { client, request }, false, context);
            }
            (Then::Ask { client, request }, _) => self.answer(client, request, context),
            (Then::Scan { client, table, after }, true) if !self.has_unsaved_release(context) => {
                self.answer_scan(client, &table, after, context);
            }
            (Then::Scan { client, table, after }, _) => {
                self.answer(client, ShardRequest::Scan { table, after }, context);
            }
            (Then::Send { to, message }, true) => context.send(to, message),
            // The rollback that the same cut caused has dealt with the rest.
            (_, false) => {}
        }
    }

    /// Asks again for the notices that are overdue.
    pub(super) fn tend_waiters(&mut self, context: &mut Context) {
        // Their ingresses have given up by now. Kept, they would pile up for as long as a shard upstream is down.
        self.barrier.abandon(context.now.saturating_sub(context.settings.request_timeout()), Then::is_for_client);
        let overdue = self.barrier.awaited_since(context.now.saturating_sub(context.settings.ask_after()));
        context.chase(overdue, self.shard);
    }
}
