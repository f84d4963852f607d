//! A route's request to start a workflow, with the function that writes its answer.

use std::borrow::Cow;

use axum::{
    http::{HeaderValue, header::CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt};
use serde::Serialize;
use tidewater_protocol::{Request, ShardRequest};

use super::{Body, Problem, Response, StatusCode, api::start_and_report};
use crate::{Client, ClientError, Progress, Until, Value, Workflow, client::report};

/// Enough for a usual answer.
const ANSWER_BYTES: usize = 512;

/// What the cluster said to a start.
type Outcome = Result<tidewater_protocol::Response, ClientError>;
type Write = Box<dyn FnOnce(&Client, Outcome) -> Result<JsonAnswer, Problem> + Send>;

/// A start that has not been sent yet, and the function that writes its answer. See [`Routes::start`](super::Routes::start).
#[must_use = "nothing is started until it is returned or answered"]
pub struct Start {
    pub(super) unsent: Unsent,
    pub(super) write: Write,
}

pub(super) struct Unsent {
    pub service: Cow<'static, str>,
    pub name: Cow<'static, str>,
    request: Request,
    asks_again: bool,
}

/// A status, and a value as its body.
#[derive(Clone, Debug)]
pub struct JsonAnswer {
    status: StatusCode,
    json: Vec<u8>,
}

impl Start {
    /// Like [`Client::start`]. What that would give goes to `write`, which runs on a thread that serves HTTP.
    pub fn new<Input: Value, Output: Value>(
        client: &Client,
        workflow: &Workflow<Input, Output>,
        (id, input, until): (&str, &Input, Until),
        write: impl FnOnce(&Client, Result<Progress<Output>, ClientError>) -> Result<JsonAnswer, Problem> + Send + 'static,
    ) -> Result<Start, ClientError> {
        let request = workflow.try_start(client.layout(), id, input, until).map_err(ClientError::Refused)?;
        let write = |client: &Client, outcome: Outcome| write(client, outcome.and_then(report).map(|it| it.0));
        Ok(Start::of_request((workflow.service().into(), workflow.name().into()), request, write))
    }

    pub(super) fn of_request(
        (service, name): (Cow<'static, str>, Cow<'static, str>),
        request: Request,
        write: impl FnOnce(&Client, Outcome) -> Result<JsonAnswer, Problem> + Send + 'static,
    ) -> Start {
        Start { unsent: Unsent { service, name, request, asks_again: false }, write: Box::new(write) }
    }

    /// Has a run that outlasts the wait for its end reported as running, and not as unavailable.
    pub fn or_running(mut self) -> Start {
        self.unsent.asks_again = true;
        self
    }

    /// Sends it from an ordinary route.
    pub async fn answer(self, client: &Client) -> Response {
        let outcome = self.unsent.send(client).await;
        whole((self.write)(client, outcome)).map(Body::from)
    }
}

impl Unsent {
    pub fn send(self, client: &Client) -> impl Future<Output = Outcome> + use<'_> {
        match self.request {
            // Boxed, so that other starts do not carry the room for it.
            Request::Shard(_, ShardRequest::Start { until, .. }) if self.asks_again => {
                Box::pin(async move { start_and_report(|until| self.try_once(client, until), until).await })
                    .left_future()
            }
            request => client.send_start((&self.service, &self.name), request).right_future(),
        }
    }

    fn try_once<'a>(&self, client: &'a Client, wait: Until) -> impl Future<Output = Outcome> + use<'a> {
        let mut request = self.request.clone();
        if let Request::Shard(_, ShardRequest::Start { until, .. }) = &mut request {
            *until = wait;
        }
        client.send_start((&self.service, &self.name), request).and_then(async |response| match response {
            tidewater_protocol::Response::Conflict => Err(ClientError::Conflict),
            response => Ok(response),
        })
    }
}

impl JsonAnswer {
    /// A value that has no JSON gives a 500.
    pub fn new(status: StatusCode, value: &impl Serialize) -> Result<JsonAnswer, Problem> {
        let mut json = Vec::with_capacity(ANSWER_BYTES);
        serde_json::to_writer(&mut json, value).map_err(|why| defect(format!("the answer has no JSON: {why}")))?;
        Ok(JsonAnswer { status, json })
    }
}

impl IntoResponse for JsonAnswer {
    fn into_response(self) -> Response {
        whole(Ok(self)).map(Body::from)
    }
}

pub(super) fn whole(answer: Result<JsonAnswer, Problem>) -> hyper::Response<Bytes> {
    let status = answer.as_ref().map_or_else(|problem| problem.status, |answer| answer.status);
    match answer {
        _ if matches!(status.as_u16(), ..200 | 204 | 304) => {
            defect(format!("the route gave a body with {status}, which can have none")).into_whole()
        }
        Ok(JsonAnswer { status, json }) => {
            let mut response = hyper::Response::new(json.into());
            *response.status_mut() = status;
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
            response
        }
        Err(problem) => problem.into_whole(),
    }
}

fn defect(detail: String) -> Problem {
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, detail)
}
