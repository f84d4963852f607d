//! A leader's request for a worker, and what comes of it.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use super::{ConnectionId, Recorder, WorkerInfo};
use crate::{
    HandlerId, Micros, ShardId, StepId,
    frames::{self, ToNode, ToWorker},
    visit::Errand,
};

/// Only an external system's answer can be larger, since it is not logged.
const LARGE_ANSWER_BYTES: usize = 1 << 20;

/// Names a request until its final reply. A run's ticket also names the worker's copy of the run after that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(super) u64);

/// Who asks, and about what. It comes back with each reply.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub shard: ShardId,
    pub kind: Kind,
    pub handler: HandlerId,
    /// `None` for a query. A run gives position 0.
    pub step: Option<StepId>,
    /// For the sender's own use.
    pub note: u64,
}

impl Origin {
    /// Until the result is dropped, the watchdog treats work on a large answer as it does slow linked code, and keeps
    /// the shard's followers from electing a leader that would only ask for the same answer.
    #[must_use]
    pub fn work_on_answer(self, bytes: usize) -> impl Sized {
        (bytes > LARGE_ANSWER_BYTES).then(|| Errand::new(self.shard, self.handler, &[]).visit())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Also a query, or the recording of an effect's answer.
    Step,
    /// A `call` or a `resolve`. Only an at-most-once `call` may not repeat.
    Call { may_repeat: bool, time_limit: Micros },
    /// A `start` or an `activate`.
    Run,
}

/// An encoded [`ToWorker`], and how many activations it has the worker replay.
#[derive(Clone, Debug, Default)]
pub struct Body(pub(super) Bytes, pub(super) u64);

impl Body {
    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }

    pub(super) fn is_replay(&self) -> bool {
        self.1 > 0
    }

    pub fn new(message: &ToWorker) -> Result<Body, frames::Error> {
        let replayed = match message {
            ToWorker::Start { activations, .. } => activations.len().saturating_sub(1),
            _ => 0,
        };
        frames::write_body(message).map(|bytes| Body(bytes.into(), replayed as u64))
    }
}

#[derive(Debug)]
pub enum Reply<'a> {
    /// A `read`, an `overdue`, or a final reply that fits the request's kind. The registry itself deals with `unfit`, `busy`, `miss`,
    /// `cancelled` and `begun`.
    Message { message: ToNode<'a>, worker: Arc<WorkerInfo> },
    /// The next message is of another run of the same body, so the step's reads so far are void.
    Restarted,
    /// The request has waited a second, and no worker has its code. It stays queued.
    NoWorker,
    /// The request came to nothing, and its sender may send it anew. A call was not made.
    Returned,
    /// A call may have been made.
    Unknown(String),
    /// Every worker that has the code has refused the request.
    Unfit(String),
    /// The request was not sent, since its code has hung or killed workers of every build that is connected.
    Harmful(String),
}

impl Reply<'_> {
    pub fn is_final(&self) -> bool {
        !matches!(
            self,
            Reply::Message { message: ToNode::Read { .. } | ToNode::Emit { .. } | ToNode::Overdue { .. }, .. }
                | Reply::Restarted
                | Reply::NoWorker
        )
    }
}

/// Where a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Address {
    pub connection: ConnectionId,
    pub id: u32,
}

pub(super) struct Request {
    pub origin: Origin,
    /// `None` if only its sender can send it again.
    pub resendable: Option<Body>,
    pub preferred_build: Option<Arc<str>>,
    /// If set, no other worker may take it.
    pub recorder: Option<Recorder>,
    /// Two while it is hedged.
    pub attempts: SmallVec<[Address; 2]>,
    /// A request is hedged once, so that code which hangs takes no more than two workers with it.
    pub was_hedged: bool,
    /// The attempt whose reads the sender has had.
    pub reader: Option<Address>,
    /// The worker's copy of a run, between activations.
    pub kept_at: Option<Address>,
    /// When it began to wait, until its sender is told that there is no worker.
    pub queued_at: Option<Micros>,
}

impl Request {
    pub fn new(origin: Origin) -> Request {
        let (resendable, preferred_build, attempts, was_hedged, reader, kept_at, queued_at) = Default::default();
        Request {
            origin,
            resendable,
            preferred_build,
            recorder: None,
            attempts,
            was_hedged,
            reader,
            kept_at,
            queued_at,
        }
    }

    /// How long this worker may take. A replay gets as long for each activation as it had the first time.
    pub fn time_limit_at(&self, worker: &WorkerInfo) -> Micros {
        let replayed = self.resendable.as_ref().map_or(0, |body| body.1);
        worker.time_limits[&self.origin.handler].saturating_mul(1 + replayed)
    }
}
