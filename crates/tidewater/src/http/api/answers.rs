//! What the exposed routes do.

use std::time::Duration;

use axum::{
    extract::{
        Path, Query, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::StatusCode,
    response::{IntoResponse, Response},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_protocol::Request;
use tokio::time::timeout;

use super::{
    Json,
    body::{Body, Sent},
};
use crate::{
    Client, ClientError, Delivery, Handler, Leftovers, Progress, Signal, Unavailable, Until, Workflow,
    client::report,
    http::{JsonAnswer, Problem, no_body::NoBody},
};

/// Ids often become keys, or parts of keys, which have a limit of their own.
pub const LONGEST_ID: usize = 200;

pub type Segments<T> = Result<Path<T>, PathRejection>;
pub type Answer = Result<Response, Problem>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaitOptions {
    wait: Option<bool>,
}

impl WaitOptions {
    pub fn until(&self, waits_by_default: bool) -> Until {
        if self.wait.unwrap_or(waits_by_default) { Until::Ended } else { Until::Accepted }
    }
}

/// Where a workflow stands.
#[derive(Serialize, JsonSchema)]
#[serde(tag = "status", rename_all = "lowercase")]
#[schemars(inline)]
pub enum Status<Output> {
    Running,
    Succeeded {
        output: Output,
        rollbacks: u32,
    },
    Failed {
        reason: String,
        /// Some of its work may have been done and not undone, so doing it again under another id may do that twice.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        in_doubt: bool,
        /// Only if the code gave its failure one.
        #[serde(skip_serializing_if = "Option::is_none")]
        class: Option<Box<Class>>,
        rollbacks: u32,
    },
    Cancelled {
        /// Only with `in_doubt`. It names the work that stands.
        #[serde(default, skip_serializing_if = "String::is_empty")]
        reason: String,
        /// It had done work that has no undo, so doing it again under another id does that twice.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        in_doubt: bool,
        rollbacks: u32,
    },
}

/// What code knows a failure by.
#[derive(Serialize, JsonSchema)]
#[schemars(inline)]
pub struct Class {
    /// The class's name, and then those of the classes that it extends.
    names: Vec<String>,
    /// Its fields.
    #[schemars(with = "serde_json::Value")]
    data: Option<Box<serde_json::value::RawValue>>,
}

/// A workflow's [`Status`], with what it has left behind if it has ended.
#[derive(Serialize, JsonSchema)]
#[schemars(inline)]
pub struct Report<Output> {
    #[serde(flatten)]
    status: Status<Output>,
    /// The signals that were acknowledged as durable, and that the workflow never took.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unread_signals: Vec<UnreadSignal>,
    /// Of a success: its steps in doubt, its undos that failed, and what was done after it gave up waiting.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    leftovers: String,
}

#[derive(Serialize, JsonSchema)]
struct UnreadSignal {
    name: String,
    id: String,
}

/// What became of a signal or a cancellation.
#[derive(Serialize, JsonSchema)]
pub struct Receipt {
    pub delivery: Delivery,
}

pub async fn start<Input: Json, Output: Json>(
    workflow: Workflow<Input, Output>,
    State(client): State<Client>,
    id: Segments<String>,
    options: Result<Query<WaitOptions>, QueryRejection>,
    body: Body,
) -> Answer {
    let (id, sent) = (checked(id?.0)?, Sent::read::<Input>(body)?);
    Ok(super::starts::start(workflow, &client, &id, options?.until(true), sent).answer(&client).await)
}

pub async fn look<Input: Json, Output: Json>(
    workflow: Workflow<Input, Output>,
    State(client): State<Client>,
    id: Segments<String>,
    options: Result<Query<WaitOptions>, QueryRejection>,
) -> Answer {
    let id = checked(id?.0)?;
    let look = |until| workflow.look(client.layout(), &id, until);
    Ok(reply(report::<Output>(look_and_report(&client, look, options?.until(false)).await?)?))
}

pub async fn cancel<Input: Json, Output: Json>(
    workflow: Workflow<Input, Output>,
    State(client): State<Client>,
    id: Segments<String>,
    _: NoBody,
) -> Answer {
    let delivery = client.cancel(&workflow, &checked(id?.0)?).await?;
    Ok(axum::Json(Receipt { delivery }).into_response())
}

pub async fn signal<Input: Json, Output: Json, V: Json>(
    workflow: Workflow<Input, Output>,
    signal: &Signal<V>,
    State(client): State<Client>,
    ids: Segments<(String, String)>,
    body: Body,
) -> Answer {
    let Path((id, signal_id)) = ids?;
    let (id, signal_id, sent) = (checked(id)?, checked(signal_id)?, Sent::read::<V>(body)?);
    let order = sent.as_signal(signal.name(), signal_id);
    let delivery = client.deliver_signal::<V>(workflow.order(client.layout(), &id, order)).await;
    let delivery = sent.explain(delivery)?;
    Ok(axum::Json(Receipt { delivery }).into_response())
}

pub async fn signal_with_start<Input: Json, Output: Json, V: Json>(
    workflow: Workflow<Input, Output>,
    signal: &Signal<V>,
    State(client): State<Client>,
    ids: Segments<(String, String)>,
    body: Body,
) -> Answer {
    let (Path((id, signal_id)), (input, value)) = (ids?, body.split_for_start()?);
    let (input, mut sent) = (Sent::read::<Input>(input)?.value, Sent::read::<V>(value)?);
    let order = sent.as_signal_with_start(input, signal.name(), checked(signal_id)?);
    let delivery = client.deliver_signal::<V>(workflow.order(client.layout(), &checked(id)?, order)).await;
    Ok(axum::Json(Receipt { delivery: sent.explain(delivery)? }).into_response())
}

/// What a running workflow has published.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub struct ViewReport<V> {
    /// If not, the value is null.
    pub published: bool,
    /// The latest.
    pub value: Option<V>,
}

pub async fn show_view(client: &Client, request: Request) -> Answer {
    let value = client.read_view(request).await?.map(|it| super::of_workers::raw(&it)).transpose()?;
    Ok(axum::Json(ViewReport { published: value.is_some(), value }).into_response())
}

pub async fn query<Output: Json>(
    handler: &Handler<String, Output>,
    State(client): State<Client>,
    key: Segments<String>,
) -> Answer {
    let key = checked(key?.0)?;
    Ok(axum::Json(client.query(handler, &key, &key).await?).into_response())
}

/// For a leader to say that a run exists, which takes one flush. A shard that has stopped must not double a client's wait.
const SECOND_WAIT: Duration = Duration::from_millis(2_500);

/// After a timeout, asks only whether it is running.
pub async fn look_and_report(
    client: &Client,
    look: impl Fn(Until) -> Request,
    until: Until,
) -> Result<tidewater_protocol::Response, ClientError> {
    let first = client.ask(look(until)).await;
    if !is_timeout(&first) || until == Until::Accepted {
        return first;
    }
    timeout(SECOND_WAIT, client.ask(look(Until::Accepted))).await.unwrap_or(first)
}

/// A workflow that outlasts one request's wait is not an error, and is reported as running.
fn is_timeout<T>(answer: &Result<T, ClientError>) -> bool {
    matches!(answer, Err(ClientError::Unavailable(Unavailable::TimedOut)))
}

/// After a timeout, asks only whether it has started. A copy of the first request may yet find the id free, so a
/// conflict is then not known to be final.
pub async fn start_and_report<T, Sending: Future<Output = Result<T, ClientError>>>(
    start: impl Fn(Until) -> Sending,
    until: Until,
) -> Result<T, ClientError> {
    let first = start(until).await;
    if !is_timeout(&first) || until == Until::Accepted {
        return first;
    }
    match Box::pin(timeout(SECOND_WAIT, start(Until::Accepted))).await {
        Ok(Err(ClientError::Conflict)) | Err(_) => first,
        Ok(second) => second,
    }
}

pub fn checked(id: String) -> Result<String, Problem> {
    if id.is_empty() {
        return Err(Problem::bad_request("an id or a key cannot be empty"));
    }
    let too_long = || Problem::bad_request(format!("an id or a key has at most {LONGEST_ID} characters"));
    if id.chars().count() <= LONGEST_ID { Ok(id) } else { Err(too_long()) }
}

pub fn reply<Output: Serialize>(report: (Progress<Output>, Leftovers)) -> Response {
    json_of(report).into_response()
}

pub fn json_of<Output: Serialize>((progress, leftovers): (Progress<Output>, Leftovers)) -> Result<JsonAnswer, Problem> {
    let Progress::Ended { result, rollbacks } = progress else {
        return JsonAnswer::new(StatusCode::ACCEPTED, &Status::<Output>::Running);
    };
    let status = match result {
        Ok(output) => Status::Succeeded { output, rollbacks },
        Err(failure) if failure.is_cancelled() => {
            let in_doubt = failure.is_in_doubt();
            Status::Cancelled { reason: if in_doubt { failure.reason() } else { "" }.into(), in_doubt, rollbacks }
        }
        Err(failure) => {
            let in_doubt = failure.is_in_doubt() || failure.is_killed();
            let class = failure
                .class()
                .map(|it| Box::new(Class { names: it.names().into(), data: serde_json::from_str(it.json()).ok() }));
            Status::Failed { reason: failure.reason().into(), in_doubt, class, rollbacks }
        }
    };
    let unread_signals = leftovers.unread_signals.into_iter().map(|it| UnreadSignal { name: it.name, id: it.id });
    JsonAnswer::new(
        StatusCode::OK,
        &Report { status, unread_signals: unread_signals.collect(), leftovers: leftovers.notes },
    )
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_start_that_has_timed_out_is_not_then_told_of_a_conflict() {
        let start = |until| {
            let timeout = ClientError::Unavailable(Unavailable::TimedOut);
            ready(Err::<(), _>(if until == Until::Ended { timeout } else { ClientError::Conflict }))
        };
        assert!(is_timeout(&start_and_report(start, Until::Ended).await));
        assert!(matches!(start_and_report(start, Until::Accepted).await, Err(ClientError::Conflict)));
    }
}
