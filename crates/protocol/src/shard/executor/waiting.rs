//! All that waits at a shard's barrier. The leader takes each wait that is over to the part that it belongs to.

use bytes::Bytes;

use super::Executor;
use crate::{
    Message, NodeId, Response, RunId, Scan, ShardId, ShardRequest, StepId,
    context::Context,
    message::{ClientId, Handoff, LeaderMessage, Recall},
    speculation::{Fates, Released, Tag},
};

/// What happens when a wait at the barrier is over.
pub enum Then {
    /// A step that waited for someone else's fate runs now, whatever that fate was.
    Step(Box<Handoff>),
    /// Likewise the recording of an outside answer.
    Record {
        step: StepId,
        answer: Bytes,
    },
    /// A result that is not speculated on moves on only now.
    PassOn {
        to: ShardId,
        message: LeaderMessage,
    },
    /// A home is told why its step is getting nowhere.
    Report {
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
    /// The run's kill is durable.
    BeginRecalls(RunId),
    /// A killed run's end is durable, so this request may start the run that gives its permits back.
    Forfeit(Box<ShardRequest>),
    /// A recall is looked at again, now that its step's record is decided.
    Recall(Recall),
    /// A run that has called `continue_as` hands its id on.
    Continue(RunId),
    /// The run's eviction is durable.
    Evicted(RunId),
    /// Sends a client its answer, or starts over if what the answer was read from is lost.
    Respond {
        client: ClientId,
        response: Response,
        request: Option<ShardRequest>,
    },
    /// A request about a run whose start or end was in doubt is looked at again, whatever that fate was.
    Ask {
        client: ClientId,
        request: ShardRequest,
    },
    Scan {
        client: ClientId,
        scan: Scan,
    },
    Send {
        to: NodeId,
        message: Message,
    },
}

impl Then {
    /// Whether it looks at the shard's state once more, and so must find the verdicts up to date.
    pub fn reads_again(&self) -> bool {
        matches!(
            self,
            Then::Step(_)
                | Then::Record { .. }
                | Then::Recall(_)
                | Then::Scan { .. }
                | Then::Ask { .. }
                | Then::Forfeit(_)
        )
    }

    /// Whether its sender asks again if it gets no answer.
    fn is_a_request(&self) -> bool {
        matches!(
            self,
            Then::Recall(_) | Then::Report { .. } | Then::Respond { .. } | Then::Ask { .. } | Then::Scan { .. }
        )
    }
}

impl Executor {
    /// Unless the tag's points were `announced` to this shard, their owners must be asked for notices.
    pub fn wait(&mut self, tag: Tag, announced: bool, then: Then, context: &mut Context) {
        match then {
            Then::Finish { .. } if self.defers_any(tag.points()) => self.open.hurry_soon(context.now),
            Then::Call { .. } => self.open.note_call(context.now),
            _ => self.flush_for(tag.points(), context.now),
        }
        if !announced {
            context.watch(&tag, self.shard);
        }
        if let Then::Step(chain) = &then {
            self.parked.add(chain);
        }
        self.barrier.wait(tag, then, context.now, &context.fates);
    }

    pub fn send_once_saved(&mut self, to: NodeId, message: Message, context: &mut Context) {
        let point = self.fresh_point(context);
        self.wait(point.into(), true, Then::Send { to, message }, context);
    }

    /// More of these shards is known durable. Says whether that ended any wait.
    pub fn learn_durable(&mut self, shards: &[ShardId], fates: &Fates) -> bool {
        if self.has_waiters() {
            shards.iter().for_each(|&shard| self.barrier.advance(shard, fates));
        }
        self.barrier.has_released()
    }

    /// Asks again for the notices that are overdue.
    pub fn tend_waiters(&mut self, context: &mut Context) {
        self.end_overdue_fetches(context);
        self.tend_unconfirmed_reads(context);
        // Their senders have given up by now. Kept, they would pile up for as long as a shard upstream is down.
        self.barrier.abandon(context.now.saturating_sub(context.settings.request_timeout()), Then::is_a_request);
        let overdue = self.barrier.awaited_since(context.now.saturating_sub(context.settings.ask_after()));
        context.chase(overdue, self.shard);
    }

    /// A cut may end any wait.
    pub fn learn_cuts(&mut self, fates: &Fates) {
        self.barrier.review(fates);
    }

    #[inline]
    pub fn has_released(&self) -> bool {
        self.barrier.has_released()
    }

    /// The waits that are over, each with its tag's fate.
    pub fn take_released(&mut self) -> Released<Then> {
        let released = self.barrier.take_released();
        for then in released.iter() {
            if let Then::Step(chain) = then {
                self.parked.remove(chain);
            }
        }
        released
    }

    pub fn has_waiters(&self) -> bool {
        self.barrier.waiting() > 0 || !self.unconfirmed.is_empty()
    }
}
