//! The routes of [repairs](super::repairs), and those from which `check` gets what it replays.

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Path},
    routing::{get, post},
};
use bytes::Bytes;
use tidewater_protocol::codec;

use super::{
    Operator, OperatorWith,
    repairs::{Repair, RepairReport, RepairsReport, Settlement},
    runs::{RunName, Segments},
    search::read_filter,
};
use crate::{
    ClientError, RunFilter,
    http::{
        Ingress, Problem,
        api::{Body, LARGEST_BODY_BYTES},
        look_for_a_hang_up,
    },
};

pub(super) fn routes() -> Router<Ingress> {
    let one = |word: &'static str| post(move |operator, path, body| repair_one(operator, path, word, body));
    Router::new()
        .route("/v1/runs/{order}", post(repair_page))
        .route("/v1/runs/{service}/{name}/{id}/retry", one("retry"))
        .route("/v1/runs/{service}/{name}/{id}/settle", one("settle"))
        .route("/v1/runs/{service}/{name}/{id}/fork", one("fork"))
        .route("/v1/runs/{service}/{name}/{id}/journal", get(journal))
        .route("/v1/cluster/layout", get(layout))
        .layer(DefaultBodyLimit::max(LARGEST_BODY_BYTES))
}

async fn read_repair(word: &str, body: Body) -> Result<Repair, Problem> {
    look_for_a_hang_up().await;
    let without_body =
        |repair| body.parse::<()>().map(|()| repair).map_err(|_| Problem::bad_request("it takes no body"));
    match word {
        "retry" => without_body(Repair::Retry),
        "cancel" => without_body(Repair::Cancel),
        "kill" => without_body(Repair::Kill),
        "fork" => Ok(Repair::Fork(body.parse::<Option<_>>()?.unwrap_or_default())),
        "settle" => {
            let settlement: Settlement = body.parse()?;
            settlement.check().map(|()| Repair::Settle(settlement)).map_err(Problem::bad_request)
        }
        _ => Err(Problem::not_found("the orders for many runs are `retry`, `settle`, `fork`, `cancel` and `kill`")),
    }
}

async fn repair_one(
    Operator(client): Operator,
    path: Segments<RunName>,
    word: &str,
    body: Body,
) -> Result<Json<RepairReport>, Problem> {
    let (Path(run), repair) = (path?, read_repair(word, body).await?);
    Ok(Json(client.repair(&format!("{}/{}", run.service, run.name), &run.id, &repair).await?))
}

async fn repair_page(
    OperatorWith(client, parameters): OperatorWith<Vec<(String, String)>>,
    word: Segments<String>,
    body: Body,
) -> Result<Json<RepairsReport>, Problem> {
    let (repair, filter) =
        (read_repair(&word?.0, body).await?, read_filter(&parameters).map_err(Problem::bad_request)?);
    // A listing with no filter has every unfinished run, which is too much to act on by oversight.
    let ended = filter.ended.filter(|_| parameters.iter().any(|(name, _)| name == "ended"));
    match client.repair_page(&RunFilter { ended, ..filter }, &repair).await {
        Err(ClientError::Refused(why)) => Err(Problem::bad_request(why.to_string())),
        page => Ok(Json(page?)),
    }
}

/// This and the next are in the node's own encoding, which only the same release reads.
async fn journal(Operator(client): Operator, path: Segments<RunName>) -> Result<Bytes, Problem> {
    Ok(path?.journal(&client).await?.map_err(ClientError::Refused)?)
}

async fn layout(Operator(client): Operator) -> Result<Bytes, Problem> {
    client.node().catch_up().await.map_err(ClientError::from)?;
    Ok(codec::encode(&client.node().shape().layout))
}
