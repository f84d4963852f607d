//! The operator's routes for a backup. An ingress makes the cut, since shards wait while it does; the command then
//! fetches the parts at its own pace.

use axum::{
    Json, Router,
    extract::{Path, rejection::PathRejection},
    http::StatusCode,
    routing::{get, post},
};
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_protocol::{BackupStep, Capture, Request, Response, ShardId, ShardRequest, codec};

use super::Operator;
use crate::{
    Client, ClientError,
    cluster::Topology,
    http::{Ingress, Problem},
};

pub const BACKUP: &str = "/v1/cluster/backup";

/// One consistent state of the whole cluster, which its leaders keep for a while.
#[derive(Serialize, Deserialize)]
pub struct Captured {
    pub shape: Topology,
    /// Each with the ticket under which to read it.
    pub captures: Vec<(Capture, u64)>,
}

pub fn routes() -> Router<Ingress> {
    Router::new()
        .route(BACKUP, post(capture))
        .route("/v1/cluster/backup/{shard}/{ticket}/{part}", get(read))
        .route("/v1/cluster/backup/{shard}/{ticket}/files/{file}/{part}", get(read_file))
        .route("/v1/cluster/backup/{shard}/{ticket}/release", post(release))
}

async fn capture(Operator(client): Operator) -> Result<Json<Captured>, Problem> {
    // The captures show whether this node's layout is out of date, but only if it has a shard to capture.
    if client.layout().shard_ids().all(|shard| shard == ShardId::COORDINATOR) && client.node().catch_up().await.is_err()
    {
        return Err(try_again("this node knows of no service, and the coordinator does not answer"));
    }
    let shape = Topology::clone(&client.node().shape());
    // The coordinator holds nothing that a new one cannot gather again.
    let shards: Vec<ShardId> = shape.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR).collect();
    // Everyone would hold for a shard that cannot answer.
    if let Some(down) = client.inspect().await?.iter().find(|it| it.leader.is_none() && shards.contains(&it.shard)) {
        return Err(try_again(&format!("{} has no leader", shape.layout.shard(down.shard).name)));
    }
    crate::http::look_for_a_hang_up().await;
    let backup = getrandom::u64().expect("the system supplies randomness");
    let holds = shards.iter().map(|&shard| ask::<u64>(&client, shard, BackupStep::Hold { backup }));
    let held: Vec<(ShardId, u64)> = shards.iter().copied().zip(try_join_all(holds).await?).collect();

    let captures = held.iter().map(|&(shard, ticket)| ask::<Capture>(&client, shard, BackupStep::Capture { ticket }));
    let failure = match try_join_all(captures).await {
        Ok(captures) if captures.iter().all(|capture| capture.layout_version == shape.layout.version) => {
            let captures = captures.into_iter().zip(held.iter().map(|&(_, ticket)| ticket)).collect();
            return Ok(Json(Captured { shape, captures }));
        }
        Ok(_) => try_again("the cluster's machines, services or tokens have just changed"),
        Err(problem) => problem,
    };
    join_all(held.iter().map(|&(shard, ticket)| ask::<()>(&client, shard, BackupStep::Release { ticket }))).await;
    Err(failure)
}

async fn read(
    Operator(client): Operator,
    path: Result<Path<(ShardId, u64, u64)>, PathRejection>,
) -> Result<Vec<u8>, Problem> {
    let Path((shard, ticket, number)) = path?;
    send(&client, shard, BackupStep::Read { ticket, number }).await
}

async fn read_file(
    Operator(client): Operator,
    path: Result<Path<(ShardId, u64, u32, u64)>, PathRejection>,
) -> Result<Vec<u8>, Problem> {
    let Path((shard, ticket, file, number)) = path?;
    send(&client, shard, BackupStep::ReadFile { ticket, file, number }).await
}

async fn release(
    Operator(client): Operator,
    path: Result<Path<(ShardId, u64)>, PathRejection>,
) -> Result<Json<()>, Problem> {
    let Path((shard, ticket)) = path?;
    ask(&client, shard, BackupStep::Release { ticket }).await.map(Json)
}

async fn ask<T: DeserializeOwned>(client: &Client, shard: ShardId, step: BackupStep) -> Result<T, Problem> {
    codec::decode(&send(client, shard, step).await?).map_err(|_| ClientError::Mismatch.into())
}

async fn send(client: &Client, shard: ShardId, step: BackupStep) -> Result<Vec<u8>, Problem> {
    match client.ask(Request::Shard(shard, ShardRequest::Backup(step))).await? {
        Response::Answer(Ok(answer)) => Ok(answer.into()),
        Response::Answer(Err(why)) => Err(try_again(&format!("{}: {why}", client.layout().shard(shard).name))),
        _ => Err(Problem::not_found("there is no such shard to back up")),
    }
}

/// The command tells this status from that of an ingress that cannot answer, and makes a new cut.
fn try_again(why: &str) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why.to_owned())
}
