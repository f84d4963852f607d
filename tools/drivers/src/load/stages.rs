//! Where checkouts spent their time inside the cluster, from `GET /v1/stages`.

use std::time::Duration;

use tidewater::http::reports::{StageReport, StagesReport};

use crate::client::{Call, Client};

/// For the course that most checkouts took. Empty if the cluster did not answer: this is not worth failing a run for.
pub async fn of_checkouts(client: &Client) -> Vec<StageReport> {
    let answer = client.send(client.any_ingress(), Call::get("/v1/stages").within(Duration::from_secs(3))).await;
    let report: StagesReport = answer.ok().and_then(|answer| answer.json().ok()).unwrap_or_default();
    let mut courses = report.courses.into_iter();
    courses.find(|course| course.workflow == "checkout/checkout").map_or(vec![], |course| course.stages)
}
