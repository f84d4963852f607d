//! `/v1/checkouts/{id}`.

use axum::response::IntoResponse;
use compact_str::ToCompactString;
use hyper::{HeaderMap, header::HeaderName};
use serde_json::json;
use tidewater::{
    Client, ClientError, Layout, Progress, Until,
    http::{JsonAnswer, Problem, Start, StatusCode},
};

use super::{Reply, validate};
use crate::{
    order::Booking,
    wire::{CheckoutReply, CheckoutRequest, Id, Status},
    workflows::checkout::{CHECKOUT, Ending},
};

const PREFER: HeaderName = HeaderName::from_static("prefer");

pub fn start(client: &Client, id: Id, until: Until, request: CheckoutRequest) -> Result<Start, Problem> {
    let (order, own_id) = (validate::order(request)?, id.clone());
    Ok(Start::new(client, &CHECKOUT, (&id, &order, until), |client, progress| {
        let progress = progress.map_err(|error| match error {
            ClientError::Conflict => Problem::new(StatusCode::CONFLICT, "this id has another order; pick a new id"),
            other => other.into(),
        })?;
        let status = if matches!(progress, Progress::Running) { StatusCode::ACCEPTED } else { StatusCode::OK };
        reply(status, client.layout(), own_id, progress)
    })?)
}

pub async fn get(client: &Client, id: Id) -> Reply {
    let progress = client.look(&CHECKOUT, &id, Until::Accepted).await?;
    let progress = progress.ok_or_else(|| Problem::not_found("no checkout has this id"))?;
    Ok(reply(StatusCode::OK, client.layout(), id, progress)?.into_response())
}

/// `Prefer` may come more than once, each time with a list of preferences that may have parameters (RFC 7240).
pub fn wait_asked_for(headers: &HeaderMap) -> Until {
    let lists = headers.get_all(PREFER).into_iter().filter_map(|list| list.to_str().ok());
    let mut names = lists.flat_map(|list| list.split(',')).filter_map(|preference| preference.split(';').next());
    if names.any(|name| name.trim().eq_ignore_ascii_case("respond-async")) { Until::Accepted } else { Until::Ended }
}

fn reply(status: StatusCode, layout: &Layout, id: Id, progress: Progress<Ending>) -> Result<JsonAnswer, Problem> {
    match progress {
        Progress::Running => JsonAnswer::new(status, &CheckoutReply::running(id)),
        Progress::Ended { result: Ok(ending), rollbacks } => {
            JsonAnswer::new(status, &describe(layout, id, ending, rollbacks))
        }
        // Neither an error nor `failed` would do: both say that the card was not charged.
        Progress::Ended { result: Err(failure), rollbacks } => {
            let detail = failure.reason();
            JsonAnswer::new(
                status,
                &json!({"id": id, "status": Status::InDoubt, "detail": detail, "rollbacks": rollbacks}),
            )
        }
    }
}

fn describe(layout: &Layout, id: Id, ending: Ending, rollbacks: u32) -> CheckoutReply {
    let running = CheckoutReply::running(id);
    let shards = ending.route(&running.id).map(|(role, key)| instance_name(layout, role, key)).collect();
    let ended = CheckoutReply { shards, rollbacks: Some(rollbacks), ..running };
    match ending.result {
        Ok(Booking { code, seats, amount }) => {
            CheckoutReply { status: Status::Confirmed, seats, amount: Some(amount), booking: Some(code), ..ended }
        }
        Err(reason) => CheckoutReply { status: Status::Failed, reason: Some(reason), ..ended },
    }
}

fn instance_name(layout: &Layout, role: &str, key: &str) -> Id {
    let mut name = Id::from(role);
    name.push('/');
    name.push_str(&layout.instance_of(role, key).expect("the checkout ran there").to_compact_string());
    name
}
