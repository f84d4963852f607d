//! The routes for watching a cluster. None of them changes anything, and none costs anything until it is asked.

mod console;
pub mod graph;
mod health;
pub mod incidents;
mod metrics;
mod overview;
pub mod stages;
pub mod timeline;
mod work_metrics;

use axum::{Json, Router, routing::get};
use serde_json::{Value, json};

use super::{Operator, OperatorWith};
use crate::{
    http::{Ingress, parameters::NoParameters},
    timelines::latest_starts,
};

const TIMELINES_LISTED: usize = 40;

pub fn owns(path: &str) -> bool {
    matches!(path, "/healthz" | "/readyz" | "/metrics" | "/console")
        || matches!(path, "/v1/incidents" | "/v1/overview" | "/v1/recoveries/graph" | "/v1/stages" | "/v1/timelines")
        || path.starts_with("/console/")
}

pub fn routes() -> Router<Ingress> {
    Router::new()
        .route("/metrics", get(metrics::metrics))
        .route("/v1/incidents", get(incidents::incidents))
        .route("/v1/overview", get(overview::overview))
        .route("/v1/recoveries/graph", get(graph::graph))
        .route("/v1/runs/{service}/{name}/{id}/timeline", get(timeline::timeline))
        .route("/v1/stages", get(stages::stages))
        .route("/v1/timelines", get(timelines))
        .merge(health::routes().merge(console::routes()).route_layer(NoParameters::layer()))
}

/// The latest workflows that have a timeline.
async fn timelines(Operator(client): Operator) -> Json<Value> {
    let starts = latest_starts(&client, TIMELINES_LISTED).await;
    let listed = starts.iter().take(TIMELINES_LISTED).map(|(name, start)| {
        let (workflow, id) = workflow_and_id(name);
        json!({"workflow": workflow, "id": id, "started_unix_micros": start.ran})
    });
    Json(json!({"timelines": listed.collect::<Value>()}))
}

/// Takes `SERVICE/NAME/ID` apart. The id may hold slashes of its own.
fn workflow_and_id(name: &str) -> (&str, &str) {
    name.match_indices('/').nth(1).map_or((name, ""), |(slash, _)| (&name[..slash], &name[slash + 1..]))
}
