//! The operator's routes about workflows. They reach every workflow, exposed or not, but can start none.

use std::time::Duration;

use axum::{
    Json, Router,
    extract::{Path, rejection::PathRejection},
    http::StatusCode,
    routing::{get, post},
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Cursor, HandlerId, JournalLine, Request, Response, RunOrder, RunReport, RunState, ShardId, ShardRequest, Until,
    codec,
};

use super::{Operator, OperatorWith};
use crate::{
    Client, ClientError, Delivery, Leftovers, SignalId,
    http::{Ingress, Problem, no_body::NoBody},
};

/// A kill waits this long for its run's end, which is ample unless a shard or an outside is away.
const KILL_WAITS: Duration = Duration::from_secs(2);

/// `GET /v1/runs?ended=BOOL&from=NEXT`
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowsReport {
    /// One page. It may be empty though more follow.
    pub workflows: Vec<WorkflowReport>,
    /// Where the next page begins, if there may be one.
    pub next: Option<String>,
}

/// `GET /v1/runs/{service}/{name}/{id}`, and `POST /v1/runs/{service}/{name}/{id}/kill?abandon=BOOL`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowReport {
    /// Its service and name, such as `orders/place`.
    pub workflow: String,
    /// The id that it was started under.
    pub id: String,
    /// `running`, `cancelling`, `paused`, `killing`, `succeeded`, `failed` or `cancelled`.
    pub state: String,
    /// Why it is paused, or has failed.
    pub reason: Option<String>,
    /// Its steps, timers and signals that are outstanding, in words. If it is being killed, the steps not yet closed.
    pub waiting_for: Vec<String>,
    /// The times that its work was discarded and done again.
    pub rollbacks: u32,
    /// Empty in a list, and once the workflow has ended.
    pub journal: Vec<JournalLine>,
    /// Once it has ended, the signals that were acknowledged and that it never took.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread_signals: Vec<SignalId>,
    /// Of a success: its steps in doubt, its undos that failed, and what was done after it gave up waiting.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub leftovers: String,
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Killing {
    #[serde(default)]
    abandon: bool,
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
    if from.is_none() && !client.layout().has_shard(ShardId(1)) {
        return Ok(Json(WorkflowsReport::default()));
    }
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

/// A service, a workflow and an id.
type RunName = (String, String, String);
type RunPath = Result<Path<RunName>, PathRejection>;

async fn show(Operator(client): Operator, path: RunPath) -> Result<Json<WorkflowReport>, Problem> {
    Ok(Json(describe(&client, &path?.0).await?.into()))
}

/// A child's id may be empty, which the last segment of a route may not.
async fn show_unnamed(
    Operator(client): Operator,
    path: Result<Path<(String, String)>, PathRejection>,
) -> Result<Json<WorkflowReport>, Problem> {
    let Path((service, name)) = path?;
    Ok(Json(describe(&client, &(service, name, String::new())).await?.into()))
}

/// Answers 202 if the kill is durable but the run has not ended yet.
async fn kill(
    OperatorWith(client, Killing { abandon }): OperatorWith<Killing>,
    path: RunPath,
    _: NoBody,
) -> Result<(StatusCode, Json<WorkflowReport>), Problem> {
    let Path(run) = path?;
    let ((service, name, id), order) = (&run, if abandon { RunOrder::Abandon } else { RunOrder::Kill });
    let mut response = client.ask(request(&client, service, name, id, order)?).await?;
    if response == Response::Done {
        let look = ShardRequest::Look { workflow: HandlerId::of(service, name), id: id.clone(), until: Until::Ended };
        let end = client.ask(Request::Shard(home(&client, service, id)?, look));
        response = match tokio::time::timeout(KILL_WAITS, end).await {
            Ok(Ok(ended @ Response::Ended { .. })) => ended,
            _ => client.ask(request(&client, service, name, id, RunOrder::Describe)?).await?,
        };
    }
    let report = report_in(response, &run)?;
    let status = if matches!(report.state, RunState::Ended { .. }) { StatusCode::OK } else { StatusCode::ACCEPTED };
    Ok((status, Json(report.into())))
}

async fn describe(client: &Client, run @ (service, name, id): &RunName) -> Result<RunReport, ClientError> {
    report_in(client.ask(request(client, service, name, id, RunOrder::Describe)?).await?, run)
}

fn report_in(response: Response, (service, name, id): &RunName) -> Result<RunReport, ClientError> {
    match response {
        Response::Runs { mut runs, .. } => runs.pop().ok_or(ClientError::Mismatch),
        Response::Ended { outcome, rollbacks, leftovers } => {
            let (workflow, state) = (format!("{service}/{name}"), RunState::Ended { failure: outcome.err() });
            Ok(RunReport {
                workflow,
                id: id.clone(),
                state,
                rollbacks,
                journal: vec![],
                leftovers: *leftovers.unwrap_or_default(),
            })
        }
        _ => Err(ClientError::NotFound),
    }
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

fn home(client: &Client, service: &str, id: &str) -> Result<ShardId, ClientError> {
    Ok(client.layout().address_of(service, id).ok_or(ClientError::NotFound)?.0)
}

fn request(client: &Client, service: &str, name: &str, id: &str, order: RunOrder) -> Result<Request, ClientError> {
    Ok(Request::Shard(
        home(client, service, id)?,
        ShardRequest::Order { workflow: HandlerId::of(service, name), id: id.into(), order, aim: None },
    ))
}

impl From<RunReport> for WorkflowReport {
    fn from(RunReport { workflow, id, state, rollbacks, journal, leftovers }: RunReport) -> WorkflowReport {
        let (state, reason, waiting_for) = match state {
            RunState::Running { waiting_for, is_cancelled: false } => ("running", None, waiting_for),
            RunState::Running { waiting_for, is_cancelled: true } => ("cancelling", None, waiting_for),
            RunState::Killing { waiting_for } => ("killing", None, waiting_for),
            RunState::Paused { why } => ("paused", Some(why), vec![]),
            RunState::Ended { failure: None } => ("succeeded", None, vec![]),
            RunState::Ended { failure: Some(failure) } if failure.is_cancelled() => ("cancelled", None, vec![]),
            RunState::Ended { failure: Some(failure) } => ("failed", Some(failure.to_string()), vec![]),
        };
        let Leftovers { unread_signals, notes: leftovers } = leftovers;
        WorkflowReport {
            workflow,
            id,
            state: state.into(),
            reason,
            waiting_for,
            rollbacks,
            journal,
            unread_signals,
            leftovers,
        }
    }
}
