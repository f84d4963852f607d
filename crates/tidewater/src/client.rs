//! Typed requests to the cluster, through the node that this process runs.

use std::{
    marker::PhantomData,
    sync::{Arc, Mutex},
};

use axum::body::Bytes;
use futures_util::FutureExt;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_node::{Counters, Handle};
use tidewater_protocol::{
    Failure, Handler, HandlerId, Itinerary, Layout, Leftovers, NotOverridden, Recovery, Request, Response, RowName,
    RunOrder, ShardId, ShardRequest, ShardStatus, Signal, Table, Unavailable, Until, Value, View, Workflow,
    application::proxy::Names, value,
};

use crate::{questions::are_equal, telemetry::Tracer};

/// Every answer shows only durable state, and every request is safe to send again. Clones are cheap.
#[derive(Clone)]
pub struct Client {
    node: Handle,
    tracer: Option<Tracer>,
    /// The workflows that this node's [`Api`](crate::http::Api) exposes.
    pub(crate) exposed_workflows: Arc<Mutex<Vec<HandlerId>>>,
    pub(crate) exposed_streams: Arc<Mutex<Vec<(HandlerId, &'static str)>>>,
}

/// Where a workflow stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress<Output> {
    /// Its start is durable, so it will end.
    Running,
    /// Its end, and all that led to it, is durable.
    Ended {
        /// What its function returned.
        result: Result<Output, Failure>,
        /// The times that its work was discarded and done again.
        rollbacks: u32,
    },
}

/// What became of a signal or a cancellation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Delivery {
    /// It is in the workflow's journal for good. A signal is then either taken, or listed in the [`Leftovers`].
    Durable,
    /// The workflow has ended. An earlier try of the same request may have reached it.
    Ended,
}

/// Why a [`Client`] has no answer to give.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The outcome is not known. The same request may be sent again.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    /// The id was started with another input, or a signal's or a question's id was used for another value.
    #[error("this id belongs to a workflow with another input, or to a signal with another value; pick a new id")]
    Conflict,
    /// No workflow has this id.
    #[error("no such workflow has been started under this id")]
    NotFound,
    /// A query's handler said no, a workflow cannot take an order, or the value given cannot be encoded.
    #[error(transparent)]
    Refused(Failure),
    /// The answer could not be decoded.
    #[error("the answer is not of the declared type; check that every node runs the same build")]
    Mismatch,
}

impl Client {
    pub(crate) fn new(node: Handle) -> Client {
        Client { node, tracer: None, exposed_workflows: Arc::default(), exposed_streams: Arc::default() }
    }

    pub(crate) fn traced_by(self, tracer: Option<Tracer>) -> Client {
        Client { tracer, ..self }
    }

    pub(crate) fn node(&self) -> &Handle {
        &self.node
    }

    /// The services, shards and nodes, as this node knows them. It changes when the cluster grows, and has no manifests or tokens.
    pub fn layout(&self) -> &Layout {
        self.node.placement()
    }

    /// Starts a workflow under `id`, or joins the one that has that id and an equal input.
    pub fn start<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
        until: Until,
    ) -> impl Future<Output = Result<Progress<Output>, ClientError>> + Send + use<'_, Input, Output> {
        let request = workflow.try_start(self.layout(), id, input, until);
        let names = (workflow.service(), workflow.name());
        let request = request.map_err(ClientError::Refused);
        async move { progress(self.send_start(names, request?).await?) }
    }

    /// It is no `async fn`, whose future would hold the request once more.
    pub(crate) fn send_start(
        &self,
        (service, name): (&str, &str),
        request: Request,
    ) -> impl Future<Output = Result<Response, ClientError>> + use<'_> {
        match self.tracer.as_ref().and_then(Tracer::sample) {
            // Boxed, so that the few that are traced do not make every request's future larger.
            Some(trace) => Box::pin(trace.start(self, format!("{service}/{name}"), request)).left_future(),
            None => self.ask(request).right_future(),
        }
    }

    /// Polls the workflow with this id, or waits for its end. `None` if there is none.
    pub async fn look<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        until: Until,
    ) -> Result<Option<Progress<Output>>, ClientError> {
        match self.ask(workflow.look(self.layout(), id, until)).await? {
            Response::NotFound => Ok(None),
            response => progress(response).map(Some),
        }
    }

    /// What the workflow with this id has left behind, such as signals that it never read. `None` while it runs.
    pub async fn leftovers<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<Option<Leftovers>, ClientError> {
        let report = report::<Output>(self.ask(workflow.look(self.layout(), id, Until::Accepted)).await?)?;
        Ok(matches!(report.0, Progress::Ended { .. }).then_some(report.1))
    }

    /// Sends the workflow with this id a signal, unless it has had one of this kind with this `signal_id`. If that one had
    /// another value, the error is [`ClientError::Conflict`].
    pub fn signal<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> impl Future<Output = Result<Delivery, ClientError>> + Send + use<'_, Input, Output, V> {
        let request = workflow.try_signal(self.layout(), id, signal, signal_id, value);
        async move { self.deliver_signal::<V>(request.map_err(ClientError::Refused)?).await }
    }

    /// Like [`signal`](Self::signal), but if nothing has this id, it first starts the workflow with `input`, in one durable step.
    /// A workflow that exists gets the signal whatever its input was.
    pub fn signal_with_start<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
        signal: &Signal<V>,
        signal_id: &str,
        value: &V,
    ) -> impl Future<Output = Result<Delivery, ClientError>> + Send + use<'_, Input, Output, V> {
        let request = workflow.try_signal_with_start(self.layout(), (id, input), signal, signal_id, value);
        async move { self.deliver_signal::<V>(request.map_err(ClientError::Refused)?).await }
    }

    /// What the running workflow with this id has last published as this view, if anything. One that has ended or is paused
    /// gives [`ClientError::Refused`].
    pub async fn view<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        view: &View<V>,
    ) -> Result<Option<V>, ClientError> {
        self.read_view(workflow.view(self.layout(), id, view)).await?.map(|value| decode(&value)).transpose()
    }

    pub(crate) async fn read_view(&self, request: Request) -> Result<Option<Bytes>, ClientError> {
        match self.ask(request).await? {
            Response::Answer(outcome) => Ok(Some(outcome.map_err(ClientError::Refused)?).filter(|it| !it.is_empty())),
            Response::Ended { .. } => {
                Err(ClientError::Refused(Failure::new("the workflow has ended, and has only its result to show")))
            }
            Response::NotFound => Err(ClientError::NotFound),
            _ => Err(ClientError::Mismatch),
        }
    }

    /// The run's home compares only bytes, which differ for equal values that hold a set. So the type decides here.
    pub(crate) async fn deliver_signal<V: Value>(&self, signal: Request) -> Result<Delivery, ClientError> {
        let is_equal = |first: &[u8], sent: Option<&[u8]>| are_equal::<V>(first, sent.unwrap_or_default());
        self.deliver_signal_with(signal, is_equal).await
    }

    /// If the signal's id is taken, `is_same` compares that signal's value with this one's, unless this was unreadable.
    pub(crate) async fn deliver_signal_with(
        &self,
        signal: Request,
        is_same: impl FnOnce(&[u8], Option<&[u8]>) -> Result<bool, Unavailable>,
    ) -> Result<Delivery, ClientError> {
        let sent = match &signal {
            Request::Shard(_, request)
                if let Some(RunOrder::Signal { value, .. } | RunOrder::SignalWithStart { value, .. }) =
                    request.run_order() =>
            {
                Some(value.clone())
            }
            _ => None,
        };
        let tracer = self.tracer.as_ref();
        let response = if let Request::Shard(_, ShardRequest::Order { workflow, order, .. }) = &signal
            && matches!(**order, RunOrder::SignalWithStart { .. })
            && let Some(trace) = tracer.and_then(Tracer::sample)
        {
            let name = self.node.catalog().name_of(*workflow).to_string();
            Box::pin(trace.start(self, name, signal)).await
        } else {
            self.ask(signal).await
        };
        let first = match response? {
            Response::SignalIdTaken(first) => first,
            response => return delivery(response),
        };
        if is_same(&first, sent.as_deref())? { Ok(Delivery::Durable) } else { Err(ClientError::Conflict) }
    }

    /// For a sender that has no type for the signal.
    pub(crate) async fn deliver_json_signal(&self, signal: Request) -> Result<Delivery, ClientError> {
        let named = match &signal {
            Request::Shard(_, request @ ShardRequest::Order { workflow, .. })
                if let Some(RunOrder::Signal { name, .. } | RunOrder::SignalWithStart { name, .. }) =
                    request.run_order() =>
            {
                Some((*workflow, name.clone()))
            }
            _ => None,
        };
        let is_same = |first: &[u8], sent: Option<&[u8]>| {
            let (catalog, shape) = (self.node.catalog(), self.node.shape());
            let names = Names { catalog: &catalog, layout: &shape.layout };
            Ok(named
                .zip(sent)
                .is_some_and(|((workflow, name), sent)| names.is_same_signal(workflow, &name, first, sent)))
        };
        self.deliver_signal_with(signal, is_same).await
    }

    /// Fails the workflow's waits and all its later steps, so that it compensates and ends.
    pub async fn cancel<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<Delivery, ClientError> {
        self.deliver(workflow.cancel(self.layout(), id)).await
    }

    /// For a route that overwrites a value, and has no id by which to know a request that its client gave up long ago.
    ///
    /// It fails as unavailable if a request that reached any ingress over 200 ms later has passed this call with the same
    /// workflow and `name`, or may have. It touches no run: those two only choose the shard that keeps the order.
    ///
    /// If the write with the highest `turn` wins, give that. Then it also fails if a request that is so much older has passed
    /// with a higher one. The next try must take a new turn.
    pub async fn supersede<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        name: &str,
        turn: Option<u64>,
    ) -> Result<(), ClientError> {
        self.deliver(workflow.order(self.layout(), name, RunOrder::Supersede { age: 0, turn })).await?;
        Ok(())
    }

    /// Runs a handler on the shard that owns `key`, and drops its writes.
    pub fn query<Input: Value, Output: Value>(
        &self,
        handler: &Handler<Input, Output>,
        key: &str,
        input: &Input,
    ) -> impl Future<Output = Result<Output, ClientError>> + Send + use<'_, Input, Output> {
        let request = handler.try_query(self.layout(), key, input);
        async move { decode(&self.send_query(request.map_err(ClientError::Refused)?).await?) }
    }

    pub(crate) async fn send_query(&self, query: Request) -> Result<Bytes, ClientError> {
        let Response::Answer(outcome) = self.ask(query).await? else { return Err(ClientError::Mismatch) };
        outcome.map_err(ClientError::Refused)
    }

    /// Reads a table from every shard of a service. Panics if the cluster has no such service.
    pub fn scan<V: Value>(&self, service: &str, table: &Table<V>) -> Scan<V> {
        let found = self.layout().service(service).unwrap_or_else(|| panic!("no service is named `{service}`"));
        self.scan_from(&found.shards[..found.roots], table.scan_after(None).in_service(service, self.layout()))
    }

    pub(crate) fn scan_from<V: Value>(&self, roots: &[ShardId], table: tidewater_protocol::Scan) -> Scan<V> {
        Scan { client: self.clone(), table, itinerary: Itinerary::from_roots(roots), values: PhantomData }
    }

    /// The state of every shard, as its replicas tell it. It needs no coordinator.
    pub async fn inspect(&self) -> Result<Vec<ShardStatus>, ClientError> {
        let Response::Cluster(shards) = self.ask(Request::Inspect).await? else { return Err(ClientError::Mismatch) };
        Ok(shards)
    }

    /// What the end of each incarnation cost, from the coordinator.
    pub async fn recoveries(&self) -> Result<Vec<Recovery>, ClientError> {
        let answer = self.ask_coordinator(ShardRequest::Recoveries).await?;
        let Response::Recoveries(all) = answer else { return Err(ClientError::Mismatch) };
        Ok(all)
    }

    /// Every node's counters in the layout's order, with `None` for a node that does not answer within a second.
    pub async fn counters(&self) -> Result<Vec<Option<Counters>>, ClientError> {
        Ok(self.node.counters().await?)
    }

    pub(crate) async fn override_shard(
        &self,
        shard: ShardId,
        even_in_doubt: bool,
    ) -> Result<Result<(), NotOverridden>, ClientError> {
        match self.ask(if even_in_doubt { Request::OverrideInDoubt(shard) } else { Request::Override(shard) }).await? {
            Response::Done => Ok(Ok(())),
            Response::NotOverridden(why) => Ok(Err(why)),
            _ => Err(ClientError::Mismatch),
        }
    }

    pub(crate) async fn deliver(&self, order: Request) -> Result<Delivery, ClientError> {
        delivery(self.ask(order).await?)
    }

    pub(crate) async fn ask_coordinator(&self, request: ShardRequest) -> Result<Response, ClientError> {
        self.ask(Request::Shard(ShardId::COORDINATOR, request)).await
    }

    pub(crate) fn ask(&self, request: Request) -> impl Future<Output = Result<Response, ClientError>> {
        self.node.request(request).map(|response| match response {
            Response::Unavailable(why) => Err(why.into()),
            response => Ok(response),
        })
    }
}

/// A walk through a table, shard by shard. A table that is not nested comes in key order within each. The walk meets each row once, even while a shard
/// is being split.
pub struct Scan<V> {
    client: Client,
    table: tidewater_protocol::Scan,
    itinerary: Itinerary,
    values: PhantomData<fn() -> V>,
}

impl<V: Value> Scan<V> {
    /// The next rows' names and values, which may be none, or `None` at the end. After an error, calling again tries the
    /// same page.
    pub async fn next_page(&mut self) -> Result<Option<Vec<(String, V)>>, ClientError> {
        let rows = self.next_rows().await?;
        Ok(rows.map(|rows| rows.into_iter().map(|(row, value)| (row.name().into(), value)).collect()))
    }

    /// Like [`next_page`](Self::next_page), and also says which key each row of a nested table belongs to.
    pub async fn next_rows(&mut self) -> Result<Option<Vec<(RowName, V)>>, ClientError> {
        let Some((shard, after)) = self.itinerary.current().cloned() else { return Ok(None) };
        let request = ShardRequest::Scan(tidewater_protocol::Scan { after, ..self.table.clone() });
        let Response::Page { rows, next, children } = self.client.ask(Request::Shard(shard, request)).await? else {
            return Err(ClientError::Mismatch);
        };
        let rows = rows.into_iter().map(|(key, value)| Ok((key, decode(&value)?)));
        let rows = rows.collect::<Result<Vec<_>, ClientError>>()?;
        self.itinerary.pass(next, &children);
        Ok(Some(rows))
    }
}

fn delivery(response: Response) -> Result<Delivery, ClientError> {
    match response {
        Response::Done | Response::Answered(_) => Ok(Delivery::Durable),
        Response::Ended { .. } => Ok(Delivery::Ended),
        Response::NotFound => Err(ClientError::NotFound),
        Response::Answer(Err(failure)) => Err(ClientError::Refused(failure)),
        _ => Err(ClientError::Mismatch),
    }
}

fn progress<Output: Value>(response: Response) -> Result<Progress<Output>, ClientError> {
    report(response).map(|(progress, _)| progress)
}

/// Reads the answer to a start or a look.
pub(crate) fn report<Output: Value>(response: Response) -> Result<(Progress<Output>, Leftovers), ClientError> {
    report_with(response, decode)
}

pub(crate) fn report_with<Output>(
    response: Response,
    decode: impl FnOnce(&[u8]) -> Result<Output, ClientError>,
) -> Result<(Progress<Output>, Leftovers), ClientError> {
    match response {
        Response::Running => Ok((Progress::Running, Leftovers::default())),
        Response::Ended { outcome, rollbacks, leftovers } => {
            let leftovers = leftovers.map(|it| *it).unwrap_or_default();
            let result = match outcome {
                Ok(output) => Ok(decode(&output)?),
                Err(failure) => Err(failure),
            };
            Ok((Progress::Ended { result, rollbacks }, leftovers))
        }
        Response::Conflict => Err(ClientError::Conflict),
        Response::NotFound => Err(ClientError::NotFound),
        Response::Answer(Err(failure)) => Err(ClientError::Refused(failure)),
        _ => Err(ClientError::Mismatch),
    }
}

pub(crate) fn decode<V: Value>(bytes: &[u8]) -> Result<V, ClientError> {
    value::decode(bytes)
        .map_err(|why| if why.is_loss() { Unavailable::UnknownField.into() } else { ClientError::Mismatch })
}
