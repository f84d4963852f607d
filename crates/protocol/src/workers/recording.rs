//! An external system's answer is recorded only by the worker that got it, also while that worker drains.
//!
//! What an answer means is known only to the code that made it. Neither manifests nor labels tell two builds apart, since both
//! miss the code that an effect calls.

use std::sync::Arc;

use super::{Body, ConnectionId, Origin, Reply, Ticket, WorkerInfo, Workers, connection::Connection, request::Request};
use crate::{HandlerId, StepId};

/// Where a step may be run.
#[derive(Clone, Default, PartialEq)]
pub enum Runner {
    #[default]
    Anyone,
    Only(Recorder),
    /// The code that got the answer has no `record`, so the answer is the step's output.
    Nobody,
}

/// The worker that got an answer.
#[derive(Clone)]
pub struct Recorder {
    worker: Arc<WorkerInfo>,
    /// A share of [`Connection::unrecorded`].
    _unrecorded: Option<Arc<()>>,
}

impl PartialEq for Recorder {
    fn eq(&self, other: &Recorder) -> bool {
        Arc::ptr_eq(&self.worker, &other.worker)
    }
}

impl Runner {
    /// The same runner, but a worker that drains does not wait for its step.
    pub fn letting_worker_go(&self) -> Runner {
        let unheld = |recorder: &Recorder| Recorder { worker: recorder.worker.clone(), _unrecorded: None };
        self.recorder().map(unheld).map_or_else(|| self.clone(), Runner::Only)
    }

    pub fn recorder(&self) -> Option<&Recorder> {
        if let Runner::Only(recorder) = self { Some(recorder) } else { None }
    }
}

impl Workers {
    /// For an answer that this worker has just given.
    pub fn runner_of_record(&self, effect: HandlerId, worker: &Arc<WorkerInfo>) -> Runner {
        if worker.effects_without_record.contains(&effect) {
            return Runner::Nobody;
        }
        let _unrecorded = self.connection_of(worker).map(|(_, connection)| connection.unrecorded.clone());
        Runner::Only(Recorder { worker: worker.clone(), _unrecorded })
    }

    /// Sends a `step` that only the recorder may run. It is [returned](Reply::Returned) if that worker goes.
    pub fn send_to(&mut self, recorder: &Recorder, origin: Origin, body: Body) -> Ticket {
        let ticket =
            self.add(Request { resendable: Some(body), recorder: Some(recorder.clone()), ..Request::new(origin) });
        if !self.try_to_send(ticket) {
            self.queues.retries.push(ticket);
        }
        ticket
    }

    pub fn has_gone(&self, recorder: &Recorder) -> bool {
        self.connection_of(&recorder.worker).is_none()
    }

    pub fn is_leaving(&self, recorder: &Recorder) -> bool {
        self.connection_of(&recorder.worker).is_none_or(|(_, connection)| connection.is_draining)
    }

    /// Has every worker asked about the step again.
    pub fn forget_refusals(&mut self, effect: HandlerId, step: StepId) {
        self.setbacks.of_step(effect, step, self.now).take_refusal();
    }

    /// Says whether a build other than the recorder's has the effect. If so, the step's next request goes to no worker of that one.
    pub fn keep_to_other_builds(&mut self, effect: HandlerId, step: StepId, recorder: &Recorder) -> bool {
        let holders = self.holders_of(effect).map(|(_, connection)| connection.worker.clone());
        let (alike, others): (Vec<_>, Vec<_>) = holders.partition(|worker| worker.build == recorder.worker.build);
        let history = self.setbacks.of_step(effect, step, self.now);
        for worker in alike.iter().filter(|_| !others.is_empty()) {
            history.note_refusal(worker, "its build could not record an earlier answer");
        }
        !others.is_empty()
    }

    pub fn is_responsive(&self, recorder: &Recorder) -> bool {
        self.connection_of(&recorder.worker).is_some_and(|(_, connection)| !connection.is_stalled(self.now))
    }

    /// `None` if a step of this size must wait.
    pub(super) fn way_to(&self, recorder: &Recorder, bytes: usize) -> Option<ConnectionId> {
        self.connection_of(&recorder.worker).filter(|(_, it)| it.has_room(bytes, self.now)).map(|(id, _)| id)
    }

    /// The reply for a step that its recorder will never run. A refusal is remembered, so that another worker is asked next.
    pub(super) fn dead_end(&self, recorder: &Recorder, ticket: Ticket, origin: &Origin) -> Option<Reply<'static>> {
        if self.has_gone(recorder) {
            return Some(Reply::Returned);
        }
        let history = self.setbacks.of(ticket, origin).filter(|history| !history.allows(&recorder.worker))?;
        history.harm().map(|harm| Reply::Harmful(harm.into())).or(history.refusal.clone().map(Reply::Unfit))
    }

    fn connection_of(&self, worker: &Arc<WorkerInfo>) -> Option<(ConnectionId, &Connection)> {
        self.connections.iter().rev().find(|(_, it)| Arc::ptr_eq(&it.worker, worker)).map(|(&id, it)| (id, it))
    }
}
