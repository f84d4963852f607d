//! A workflow's declaration, and the requests that start it and look at it.

use std::marker::PhantomData;

use super::{Failure, Signal, Value, failure::encode_from_client, handler::address};
use crate::{HandlerId, Layout, Request, RunOrder, ShardRequest, StartInput, Until};

/// Names a workflow, and the service whose shards run it. [`Application::workflow`](super::Application::workflow)
/// gives it its code.
pub struct Workflow<Input, Output> {
    #[doc(hidden)]
    pub id: HandlerId,
    pub(crate) service: &'static str,
    pub(crate) name: &'static str,
    types: PhantomData<fn(Input) -> Output>,
}

impl<Input, Output> Clone for Workflow<Input, Output> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Input, Output> Copy for Workflow<Input, Output> {}

impl<Input: Value, Output: Value> Workflow<Input, Output> {
    /// Declares a workflow, whose runs have their homes on the shards of `service`.
    pub const fn new(service: &'static str, name: &'static str) -> Self {
        Workflow { id: HandlerId::of(service, name), service, name, types: PhantomData }
    }

    /// The request that starts this workflow under `id`, or joins the one that has that id and an equal input.
    pub fn try_start(&self, layout: &Layout, id: &str, input: &Input, until: Until) -> Result<Request, Failure> {
        Ok(self.start_encoded(layout, id, StartInput { value: Some(encode_from_client(input)?), body: None }, until))
    }

    #[doc(hidden)]
    pub fn start_encoded(&self, layout: &Layout, id: &str, input: StartInput, until: Until) -> Request {
        self.about(layout, id, ShardRequest::Start { workflow: self.id, id: id.into(), input, until })
    }

    /// [`try_start`](Self::try_start) for tests: it panics if the input cannot be encoded.
    pub fn start(&self, layout: &Layout, id: &str, input: &Input, until: Until) -> Request {
        self.try_start(layout, id, input, until).expect("the input can be encoded")
    }

    /// The request that polls, or waits for, the workflow with this id.
    pub fn look(&self, layout: &Layout, id: &str, until: Until) -> Request {
        self.about(layout, id, ShardRequest::Look { workflow: self.id, id: id.into(), until })
    }

    /// The request that sends the workflow with this id a signal, unless it has had one of this kind with this `signal_id`.
    pub fn try_signal<V: Value>(
        &self,
        layout: &Layout,
        id: &str,
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> Result<Request, Failure> {
        let (name, value) = (signal.name().into(), encode_from_client(value)?);
        Ok(self.order(layout, id, RunOrder::Signal { name, id: signal_id.into(), value, body: None }))
    }

    /// [`try_signal`](Self::try_signal) for tests: it panics if the value cannot be encoded.
    pub fn signal<V: Value>(
        &self,
        layout: &Layout,
        id: &str,
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> Request {
        self.try_signal(layout, id, signal, signal_id, value).expect("the value can be encoded")
    }

    /// Like [`try_signal`](Self::try_signal), but it first starts the workflow with `input` if nothing has this id.
    pub fn try_signal_with_start<V: Value>(
        &self,
        layout: &Layout,
        (id, input): (&str, &Input),
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> Result<Request, Failure> {
        let (input, name, value) = (encode_from_client(input)?, signal.name().into(), encode_from_client(value)?);
        Ok(self.order(layout, id, RunOrder::SignalWithStart { input, name, id: signal_id.into(), value, body: None }))
    }

    /// The request that reads what the workflow with this id has last published as this view.
    pub fn view<V: Value>(&self, layout: &Layout, id: &str, view: &super::View<V>) -> Request {
        self.order(layout, id, RunOrder::view(view.name()))
    }

    /// The request that cancels the run with this id.
    pub fn cancel(&self, layout: &Layout, id: &str) -> Request {
        self.order(layout, id, RunOrder::Cancel)
    }

    /// The request that gives the run with this id an order.
    pub fn order(&self, layout: &Layout, id: &str, order: RunOrder) -> Request {
        self.about(layout, id, ShardRequest::order(self.id, id.into(), order))
    }

    fn about(&self, layout: &Layout, id: &str, request: ShardRequest) -> Request {
        Request::Shard(address(layout, self.service, id).0, request)
    }

    /// The service whose shards run it.
    pub const fn service(&self) -> &'static str {
        self.service
    }

    /// Its name within its service.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}
