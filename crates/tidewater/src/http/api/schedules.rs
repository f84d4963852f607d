//! The routes of schedules. The operator's token reaches those of every workflow, and the client token those of exposed ones.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{FromRequestParts, Path, Query, State, rejection::QueryRejection},
    http::{HeaderMap, request::Parts},
    routing::{get, post, put},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_protocol::schedules::{SCHEDULES, ScheduleChange, parts_of_schedule_key};

use super::{body::Body, of_workers::Exposed};
use crate::{
    ClientError, Missed, Overlap, Schedule, ScheduleHandle, ScheduleReport,
    http::{Caller, Problem, Token, no_body::NoBody, parameters::NoParameters, staleness::Judged},
    schedules::check_trigger_id,
};

pub const PATH: &str = "/v1/schedules";
const PAGE: usize = 500;

/// When to start a workflow, and with which input.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSchedule {
    /// Minute, hour, day, month and day of the week, with seconds in front if there are six. Or a name such as `@daily`.
    cron: String,
    /// A name from the IANA database. The default is `UTC`.
    time_zone: Option<String>,
    /// It must fit the workflow's input. The default is null.
    #[schemars(with = "Option<serde_json::Value>")]
    input: Option<Box<RawValue>>,
    /// What to do at a time when the last run has not ended.
    #[serde(default)]
    #[schemars(with = "String", extend("enum" = ["skip", "queue", "cancel", "allow"]))]
    overlap: Overlap,
    /// What to do about the times that could not be kept to within a minute.
    #[serde(default)]
    #[schemars(with = "String", extend("enum" = ["latest", "all", "skip"]))]
    missed: Missed,
}

/// `GET /v1/schedules?from=NEXT`
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SchedulesReport {
    /// One page, by workflow and id.
    pub schedules: Vec<ScheduleReport>,
    /// Where the next page begins, if there is one.
    pub next: Option<String>,
}

/// `PUT /v1/schedules/{service}/{name}/{id}/triggers/{trigger_id}`
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct TriggerReport {
    /// The run may not have started yet.
    pub run_id: String,
}

/// `DELETE /v1/schedules/{service}/{name}/{id}`
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct DeletionReport {
    /// It is false too if an earlier try of the same request has deleted it.
    pub existed: bool,
    /// There, and true, if no schedule has ever had this id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unknown: bool,
}

type Shared = (Token, Arc<Exposed>);
type Answer<T> = Result<Json<T>, Problem>;

pub fn routes() -> Router<Shared> {
    let one = format!("{PATH}/{{service}}/{{name}}/{{id}}");
    Router::new()
        .route(&one, put(create).get(show).delete(delete))
        .route(&format!("{one}/pause"), post(async |named: Named, _: NoBody| found(named.handle().pause().await)))
        .route(&format!("{one}/resume"), post(async |named: Named, _: NoBody| found(named.handle().resume().await)))
        .route(&format!("{one}/triggers/{{trigger_id}}"), put(trigger))
        .route_layer(NoParameters::layer())
        .route(PATH, get(list))
}

#[derive(Deserialize)]
struct Segments {
    service: String,
    name: String,
    id: String,
    #[serde(default)]
    trigger_id: String,
}

/// A schedule of a workflow that exists, and that the caller may start.
struct Named(Arc<Exposed>, Segments);

impl FromRequestParts<Shared> for Named {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, (token, exposed): &Shared) -> Result<Named, Problem> {
        let caller = token.caller(&request.headers)?;
        let Path(segments) = Path::<Segments>::from_request_parts(request, &()).await?;
        let Segments { service, name, .. } = &segments;
        let is_known = || exposed.is_workflow(service, name) && may_see(caller, exposed, service, name);
        // This node may have been cut off while the workflow was deployed or exposed.
        if !is_known() {
            exposed.client.node().catch_up().await.map_err(ClientError::from)?;
        }
        if !is_known() {
            return Err(Problem::not_found(format!("there is no workflow `{service}/{name}`, or it is not exposed")));
        }
        Ok(Named(exposed.clone(), segments))
    }
}

impl Named {
    fn handle(&self) -> ScheduleHandle<'_, ()> {
        ScheduleHandle::new(&self.0.client, [&self.1.service, &self.1.name, &self.1.id])
    }
}

fn may_see(caller: Caller, exposed: &Exposed, service: &str, name: &str) -> bool {
    caller == Caller::Operator || exposed.is_exposed_workflow(service, name)
}

fn found<T>(answer: Result<T, ClientError>) -> Answer<T> {
    match answer {
        Err(ClientError::NotFound) => Err(Problem::not_found("this workflow has no schedule with this id")),
        answer => Ok(Json(answer?)),
    }
}

async fn create(named: Named, body: Body) -> Answer<ScheduleReport> {
    let NewSchedule { cron, time_zone, input, overlap, missed } = body.parse()?;
    let judged = Judged::now(&named.0.client);
    let input = named.0.read_input(&named.1.service, &named.1.name, Body::of_field("the input", input));
    let input = judged.confirm(input).await?;
    let schedule = Schedule { cron, time_zone: time_zone.unwrap_or("UTC".into()), input: (), overlap, missed };
    let checked = named.handle().checked(&schedule, &input).map_err(Problem::bad_request)?;
    found(named.handle().change(ScheduleChange::Put(checked)).await)
}

async fn show(named: Named) -> Answer<ScheduleReport> {
    found(named.handle().show().await)
}

async fn trigger(named: Named, _: NoBody) -> Answer<TriggerReport> {
    check_trigger_id(&named.1.trigger_id).map_err(Problem::bad_request)?;
    found(named.handle().trigger(&named.1.trigger_id).await.map(|run_id| TriggerReport { run_id }))
}

async fn delete(named: Named, _: NoBody) -> Answer<DeletionReport> {
    let existed = named.handle().delete().await?;
    Ok(Json(DeletionReport { existed, unknown: !existed && !named.handle().has_ever_existed().await? }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    #[serde(default)]
    from: String,
}

async fn list(
    State((token, exposed)): State<Shared>,
    headers: HeaderMap,
    page: Result<Query<Page>, QueryRejection>,
) -> Answer<SchedulesReport> {
    let (caller, Query(Page { from })) = (token.caller(&headers)?, page?);
    let wanted = |key: &str, _: &_| {
        let [service, name, _] = parts_of_schedule_key(key);
        *key >= *from && may_see(caller, &exposed, service, name)
    };
    let mut rows = exposed.client.built_in_rows(&SCHEDULES, PAGE + 1, wanted).await?.into_iter();
    let schedules =
        rows.by_ref().take(PAGE).map(|(key, stored)| ScheduleReport::new(&key, stored)).collect::<Result<_, _>>()?;
    Ok(Json(SchedulesReport { schedules, next: rows.next().map(|(key, _)| key) }))
}
