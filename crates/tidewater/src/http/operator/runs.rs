//! The operator's routes about workflows. They reach every workflow, exposed or not, but can start none.

use axum::{
    Json, Router,
    extract::{Path, rejection::PathRejection},
    routing::{get, post},
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Cursor, HandlerId, JournalLine, Request, Response, RunOrder, RunReport, RunState, ShardId, ShardRequest, codec,
};

use super::{Operator, OperatorWith};
use crate::{
    Client, ClientError, Delivery,
    http::{Ingress, Problem, no_body::NoBody},
};

/// `GET /v1/runs?ended=BOOL&from=NEXT`
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowsReport {
    /// One page. It may be empty though more follow.
    pub workflows: Vec<WorkflowReport>,
    /// Where the next page begins, if there may be one.
    pub next: Option<String>,
}

/// `GET /v1/runs/{service}/{name}/{id}`, and `POST /v1/runs/{service}/{name}/{id}/kill`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowReport {
    /// Its service and name, such as `orders/place`.
    pub workflow: String,
    /// The id that it was started under.
    pub id: String,
    /// `running`, `cancelling`, `paused`, `succeeded`, `failed` or `cancelled`.
    pub state: String,
    /// Why it is paused, or has failed.
    pub reason: Option<String>,
    /// Its steps, timers and signals that are outstanding, in words.
    pub waiting_for: Vec<String>,
    /// The times that its work was discarded and done again.
    pub rollbacks: u32,
    /// Empty in a list, and once the workflow has ended.
    pub journal: Vec<JournalLine>,
}

/// `POST /v1/runs/{service}/{name}/{id}/{cancel or resume}`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderReport {
    /// Whether the order came in time.
    pub delivery: Delivery,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    #[serde(default)]
    ended: bool,
    from: Option<String>,
}

pub(super) fn routes() -> Router<Ingress> {
    Router::new()
        .route("/v1/runs", get(list))
        .route("/v1/runs/{service}/{name}/{id}", get(show))
        .route("/v1/runs/{service}/{name}/", get(show_unnamed))
        .route("/v1/runs/{service}/{name}/{id}/kill", post(kill))
        .route("/v1/runs/{service}/{name}/{id}/{order}", post(give_order))
}

async fn list(
    OperatorWith(client, Page { ended, from }): OperatorWith<Page>,
) -> Result<Json<WorkflowsReport>, Problem> {
    let beginning = if ended { Cursor::Ended(Default::default()) } else { Cursor::Live(None) };
    let from = match from {
        Some(text) => hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok()),
        None => Some((ShardId(1), beginning.clone())),
    };
    let (shard, cursor) = from.ok_or_else(|| Problem::bad_request("`from` must be the `next` of an earlier page"))?;
    let Response::Runs { runs, next } = client.ask(Request::Shard(shard, ShardRequest::List(cursor))).await? else {
        return Err(Problem::bad_request("`from` names no shard"));
    };
    let next_shard = client.layout().shard_ids().find(|&other| other > shard).map(|other| (other, beginning));
    let next = next.map(|cursor| (shard, cursor)).or(next_shard).map(|next| hex::encode(codec::encode(&next)));
    Ok(Json(WorkflowsReport { workflows: runs.into_iter().map(WorkflowReport::from).collect(), next }))
}

type RunPath = Result<Path<(String, String, String)>, PathRejection>;

async fn show(Operator(client): Operator, path: RunPath) -> Result<Json<WorkflowReport>, Problem> {
    report_after(RunOrder::Describe, client, path).await
}

/// A child's id may be empty, which the last segment of a route may not.
async fn show_unnamed(
    Operator(client): Operator,
    path: Result<Path<(String, String)>, PathRejection>,
) -> Result<Json<WorkflowReport>, Problem> {
    let path = path.map(|Path((service, name))| Path((service, name, String::new())));
    report_after(RunOrder::Describe, client, path).await
}

async fn kill(Operator(client): Operator, path: RunPath, _: NoBody) -> Result<Json<WorkflowReport>, Problem> {
    report_after(RunOrder::Kill, client, path).await
}

async fn report_after(order: RunOrder, client: Client, path: RunPath) -> Result<Json<WorkflowReport>, Problem> {
    let Path((service, name, id)) = path?;
    let run = match client.ask(request(&client, &service, &name, &id, order)?).await? {
        Response::Runs { mut runs, .. } => runs.pop().ok_or(ClientError::Mismatch)?,
        Response::Ended { outcome, rollbacks } => {
            let state = RunState::Ended { failure: outcome.err() };
            RunReport { workflow: format!("{service}/{name}"), id, state, rollbacks, journal: vec![] }
        }
        _ => return Err(ClientError::NotFound.into()),
    };
    Ok(Json(run.into()))
}

async fn give_order(
    Operator(client): Operator,
    path: Result<Path<(String, String, String, String)>, PathRejection>,
    _: NoBody,
) -> Result<Json<OrderReport>, Problem> {
    let Path((service, name, id, order)) = path?;
    let order = match order.as_str() {
        "cancel" => RunOrder::Cancel,
        "resume" => RunOrder::Resume,
        _ => return Err(Problem::not_found("the orders are `cancel`, `resume` and `kill`")),
    };
    Ok(Json(OrderReport { delivery: client.deliver(request(&client, &service, &name, &id, order)?).await? }))
}

fn request(client: &Client, service: &str, name: &str, id: &str, order: RunOrder) -> Result<Request, ClientError> {
    let (shard, _) = client.layout().address_of(service, id).ok_or(ClientError::NotFound)?;
    Ok(Request::Shard(
        shard,
        ShardRequest::Order { workflow: HandlerId::of(service, name), id: id.into(), order, aim: None },
    ))
}

impl From<RunReport> for WorkflowReport {
    fn from(RunReport { workflow, id, state, rollbacks, journal }: RunReport) -> WorkflowReport {
        let (state, reason, waiting_for) = match state {
            RunState::Running { waiting_for, is_cancelled: false } => ("running", None, waiting_for),
            RunState::Running { waiting_for, is_cancelled: true } => ("cancelling", None, waiting_for),
            RunState::Paused { why } => ("paused", Some(why), vec![]),
            RunState::Ended { failure: None } => ("succeeded", None, vec![]),
            RunState::Ended { failure: Some(failure) } if failure.is_cancelled() => ("cancelled", None, vec![]),
            RunState::Ended { failure: Some(failure) } => ("failed", Some(failure.to_string()), vec![]),
        };
        WorkflowReport { workflow, id, state: state.into(), reason, waiting_for, rollbacks, journal }
    }
}
