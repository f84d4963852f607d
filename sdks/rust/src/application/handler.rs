//! A service's typed operations.

use std::time::Duration;

use super::{Failure, State, Value, failure::encode};
use crate::{HandlerId, Layout, Request, ShardId, ShardRequest, Slot, step_keys::carried_part};

/// One operation of a service. It runs atomically, over the rows of the key that it is sent to.
///
/// The function must do nothing but use `state`: it may run again, and a run may be discarded. If it fails or
/// panics, its writes are dropped.
pub struct Handler<Input, Output> {
    pub(crate) id: HandlerId,
    pub(crate) service: &'static str,
    pub(crate) name: &'static str,
    pub(crate) run: fn(&mut State, Input) -> Result<Output, Failure>,
    pub(crate) pace: Pace,
}

/// What a handler has declared about its running in a worker.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    pub time_limit: Option<Duration>,
    pub reads_outside: bool,
}

impl Pace {
    pub fn is_slow(self) -> bool {
        self.time_limit.is_some() || self.reads_outside
    }
}

impl<Input: Value, Output: Value> Handler<Input, Output> {
    /// Declares a handler. Logs refer to it by its service and name, so keep them once it has run.
    pub const fn new(
        service: &'static str,
        name: &'static str,
        run: fn(&mut State, Input) -> Result<Output, Failure>,
    ) -> Self {
        Handler {
            id: HandlerId::of(service, name),
            service,
            name,
            run,
            pace: Pace { time_limit: None, reads_outside: false },
        }
    }

    /// Says that the function may block, or compute for long. A worker then gives it a thread of its own, and an attempt
    /// that passes the limit is made again. Its service must be [remote](super::Application::remote) for that: linked into
    /// a node, it holds up its shard like any other.
    pub const fn slow(self, time_limit: Duration) -> Self {
        Handler { pace: Pace { time_limit: Some(time_limit), ..self.pace }, ..self }
    }

    /// Says that the function reads from an external system. It must change nothing there, since it may run several times,
    /// and for work that is rolled back. It is [slow](Self::slow), by default with a limit of 30 s. In a worker, a panic in it
    /// does not fail the step, which is tried again after a growing pause.
    pub const fn reading_outside(self) -> Self {
        Handler { pace: Pace { reads_outside: true, ..self.pace }, ..self }
    }

    /// What messages and logs call it. It follows from the service and the name.
    pub const fn id(&self) -> HandlerId {
        self.id
    }

    /// The service whose shards run it.
    pub const fn service(&self) -> &'static str {
        self.service
    }

    /// Its name within its service.
    pub const fn name(&self) -> &'static str {
        self.name
    }

    /// The request that runs this handler as a read, from outside any workflow.
    pub fn try_query(&self, layout: &Layout, key: &str, input: &Input) -> Result<Request, Failure> {
        Ok(Request::query(layout, self.service, self.id, key, encode(input)?))
    }

    /// [`try_query`](Self::try_query) for tests: it panics if the input cannot be encoded.
    pub fn query(&self, layout: &Layout, key: &str, input: &Input) -> Request {
        self.try_query(layout, key, input).expect("the input can be encoded")
    }
}

impl Request {
    /// Runs a handler of this service as a read. It panics if the layout lacks the service.
    pub fn query(layout: &Layout, service: &str, handler: HandlerId, key: &str, input: bytes::Bytes) -> Request {
        let (shard, slot) = address(layout, service, key);
        Request::Shard(shard, ShardRequest::Query { handler, key: carried_part(key).into(), slot, input })
    }
}

pub(super) fn address(layout: &Layout, service: &str, key: &str) -> (ShardId, Slot) {
    layout.address_of(service, key).unwrap_or_else(|| no_service(service))
}

pub(super) fn no_service(service: &str) -> ! {
    panic!("this cluster has no service named `{service}`")
}
