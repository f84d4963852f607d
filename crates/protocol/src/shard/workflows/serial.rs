//! Acknowledging the start of a serial workflow.
//!
//! Its runs begin in the order in which their key's queue has heard of them, and any message may be lost or overtaken. So whoever
//! started a run is told only once it has its place there: a client when that is durable, and a parent at once, with its tag.

use super::{Workflows, phase::Phase, progress::Progress};
use crate::{
    Response, RunId, ShardRequest, Until,
    application::QUEUE_STEP,
    context::{Context, Environment},
    message::{ClientId, Handoff},
    shard::executor::{Executor, Then},
    speculation::Tag,
};

/// For one run. The oldest is dropped, and has asked again by then.
const MOST_HELD: usize = 16;

/// What waits for a run to have its place.
pub(super) enum Unacknowledged {
    Client(ClientId, ShardRequest),
    Spawn(Box<Handoff>),
}

impl Progress {
    /// The request for a place is the run's first step.
    fn lacks_place(&self) -> bool {
        match self.phase {
            Phase::Running(_) => self.sent.at(0).is_some_and(|sent| sent.command.hops[0].handler == QUEUE_STEP),
            Phase::Paused(_) => self.journaled_digest.steps <= 1 && self.lines == 0,
            Phase::Unloaded(_) | Phase::Loading => true,
            _ => false,
        }
    }
}

impl Workflows {
    #[inline]
    pub(super) fn is_serial(&self, id: RunId, env: &Environment) -> bool {
        env.catalog.limits().is_some() && env.catalog.serial_by(self.live[&id].start.workflow()).is_some()
    }

    pub(super) fn lacks_place(&self, id: RunId, env: &Environment) -> bool {
        self.is_serial(id, env)
            && self.live[&id].progress.lacks_place()
            && !crate::mutant("acknowledge-before-the-place")
    }

    pub(super) fn hold_for_place(&mut self, id: RunId, waiter: Unacknowledged) {
        let held = &mut self.run(id).rare.unacknowledged;
        held.drain(..(held.len() + 1).saturating_sub(MOST_HELD));
        held.push(waiter);
    }

    /// Tells a client that a serial run goes on.
    pub(super) fn acknowledge(&mut self, id: RunId, client: ClientId, executor: &mut Executor, context: &mut Context) {
        let start = &self.live[&id].start;
        let look = ShardRequest::Look { workflow: start.workflow(), id: start.id().into(), until: Until::Accepted };
        if self.lacks_place(id, context) {
            self.hold_for_place(id, Unacknowledged::Client(client, look));
        } else {
            self.respond_once_durable(id, client, (look, Response::Running), executor, context);
        }
    }

    /// After an action of a run that has any.
    pub(super) fn release_unacknowledged(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        if self.live[&id].progress.lacks_place() {
            return;
        }
        for waiter in std::mem::take(&mut self.run(id).rare.unacknowledged) {
            match waiter {
                Unacknowledged::Client(client, request) => {
                    executor.wait(Tag::default(), true, Then::Ask { client, request }, context);
                }
                Unacknowledged::Spawn(chain) => {
                    self.answer_parent(id, chain, Ok(Default::default()), executor, context)
                }
            }
        }
    }
}
