//! The routes that every ingress serves to operators, whatever the application.
//!
//! A route that changes the cluster first looks for a hang-up, so that a command which waited in a frozen node does not act
//! long after its operator gave up.

pub mod backup;
mod json_body;
pub(super) mod limits;
mod paging;
mod repair_routes;
pub(crate) mod repairs;
pub mod reshaping;
pub(super) mod run_reports;
pub(super) mod runs;
pub(crate) mod search;
pub(super) mod services;
pub mod tokens;
pub(super) mod trouble;
pub(super) mod watching;
pub(super) mod workers;

use axum::{
    Json, Router,
    extract::{FromRequestParts, Path, Query, rejection::PathRejection},
    http::{StatusCode, request::Parts},
    routing::{get, post},
};
use serde::de::{DeserializeOwned, IgnoredAny};

use super::{
    Ingress, Problem, look_for_a_hang_up,
    parameters::NoParameters,
    reports::{ClusterReport, CountersReport, RecoveriesReport, RecoveryReport},
};
use crate::Client;

pub fn owns(path: &str) -> bool {
    watching::owns(path)
        || matches!(
            path,
            "/v1/cluster"
                | "/v1/recoveries"
                | "/v1/counters"
                | "/v1/limits"
                | "/v1/runs"
                | "/v1/services"
                | "/v1/trouble"
                | "/v1/workers"
        )
        || ["/v1/cluster/", "/v1/shards/", "/v1/runs/", "/v1/machines/"].iter().any(|prefix| path.starts_with(prefix))
}

pub fn routes(ingress: Ingress) -> Router {
    Router::new()
        .route("/v1/cluster", get(cluster))
        .route("/v1/recoveries", get(recoveries))
        .route("/v1/counters", get(counters))
        .route("/v1/limits", get(limits::list))
        .route("/v1/services", get(services::list))
        .route("/v1/trouble", get(trouble::trouble))
        .route("/v1/workers", get(workers::workers))
        .route("/v1/shards/{service}/{number}/override", post(override_shard))
        .merge(backup::routes())
        .merge(repair_routes::routes())
        .merge(reshaping::routes())
        .merge(runs::routes())
        .merge(tokens::routes())
        .merge(watching::routes())
        .fallback(async |_: OperatorWith<IgnoredAny>| Problem::not_found("there is no such route"))
        .method_not_allowed_fallback(async |_: OperatorWith<IgnoredAny>| {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method")
        })
        .with_state(ingress)
}

/// This and [`OperatorWith`] are the only ways to the client from here, so that no route can forget to check the token,
/// or ignore a query parameter.
struct Operator(pub Client);

impl FromRequestParts<Ingress> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, ingress: &Ingress) -> Result<Operator, Problem> {
        ingress.token.check(&request.headers)?;
        NoParameters::from_request_parts(request, ingress).await?;
        Ok(Operator(ingress.client.clone()))
    }
}

/// [`Operator`], for a route with query parameters. Their struct must deny unknown fields.
struct OperatorWith<Parameters>(pub Client, pub Parameters);

impl<Parameters: DeserializeOwned> FromRequestParts<Ingress> for OperatorWith<Parameters> {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, ingress: &Ingress) -> Result<Self, Problem> {
        ingress.token.check(&request.headers)?;
        Ok(OperatorWith(ingress.client.clone(), Query::try_from_uri(&request.uri)?.0))
    }
}

async fn cluster(Operator(client): Operator) -> Result<Json<ClusterReport>, Problem> {
    let shards = client.inspect().await?;
    Ok(Json(ClusterReport::new(&client.node().shape(), &shards)))
}

async fn recoveries(Operator(client): Operator) -> Result<Json<RecoveriesReport>, Problem> {
    let recoveries = client.recoveries().await?.iter().map(|one| RecoveryReport::new(client.layout(), one)).collect();
    Ok(Json(RecoveriesReport { recoveries }))
}

async fn counters(Operator(client): Operator) -> Result<Json<CountersReport>, Problem> {
    let names = client.layout().nodes.iter().map(|node| node.name.clone());
    Ok(Json(CountersReport { nodes: names.zip(client.counters().await?).collect() }))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Consent {
    #[serde(default)]
    even_in_doubt: bool,
}

async fn override_shard(
    OperatorWith(client, consent): OperatorWith<Consent>,
    path: Result<Path<(String, usize)>, PathRejection>,
) -> Result<(StatusCode, Json<serde_json::Value>), Problem> {
    let layout = client.layout();
    let shard = path.ok().and_then(|Path((service, number))| layout.shard_named(&format!("{service}/{number}")));
    let shard = shard.ok_or_else(|| Problem::not_found("there is no such shard; `GET /v1/cluster` lists them"))?;
    let name = &layout.shard(shard).name;
    look_for_a_hang_up().await;
    let (code, status) = match client.override_shard(shard, consent.even_in_doubt).await? {
        Ok(()) => (StatusCode::ACCEPTED, "ordered"),
        Err(tidewater_protocol::NotOverridden::HasLeader) => (StatusCode::OK, "has_leader"),
        Err(why) => {
            let detail = format!("{name} was not overridden: {}", why.describe(client.layout()));
            return Err(Problem::new(StatusCode::CONFLICT, detail));
        }
    };
    Ok((code, Json(serde_json::json!({"shard": name, "status": status}))))
}
