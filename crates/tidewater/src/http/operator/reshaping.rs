//! The operator's routes that change a running cluster. Each only gives an order, and is safe to send again.

use axum::{
    Extension, Json, Router,
    extract::{Path, rejection::PathRejection},
    http::StatusCode,
    routing::{get, post},
};
use tidewater_protocol::{NodeId, Request, Response, RuntimeVersion, ShardRequest};

use super::{Operator, json_body::JsonBody};
use crate::{
    Client, ClientError,
    cluster::{Proposal, Topology, peers::Founded},
    http::{Ingress, Problem, look_for_a_hang_up, reports::ClusterReport},
};

pub const INIT: &str = "/v1/cluster/init";
pub const FOUNDED: &str = "/v1/cluster/founded";
pub const SHAPE: &str = "/v1/cluster/shape";
pub const DRAINED: &str = "/v1/cluster/drained";
pub const REBALANCE: &str = "/v1/cluster/rebalance";
pub const FINISH_UPGRADE: &str = "/v1/cluster/finish-upgrade";
pub const RESTART: &str = "/v1/cluster/restart";

/// Each node, with the `started_micros` of the process that is to restart.
pub type RestartOrder = Vec<(NodeId, u64)>;

pub fn routes() -> Router<Ingress> {
    Router::new()
        .route(INIT, post(init))
        .route(FOUNDED, get(founded))
        .route(SHAPE, get(async |Operator(client): Operator| Json(Topology::clone(&client.node().shape()))).post(grow))
        .route(DRAINED, get(drained))
        .route("/v1/machines/{name}/drain", post(|operator, name| drain(operator, name, true)))
        .route("/v1/machines/{name}/undrain", post(|operator, name| drain(operator, name, false)))
        .route("/v1/machines/{name}/decommission", post(decommission))
        .route(REBALANCE, post(rebalance))
        .route(FINISH_UPGRADE, post(finish_upgrade))
        .route(RESTART, post(restart))
}

/// What the routes need to know of this machine's plan.
#[derive(Clone, Copy, Default)]
pub struct LocalPlan {
    /// The cluster's id names a backup that this machine was not restored from. Its layout is then a draft, whose shard
    /// ids need not be the backup's, so the id cannot keep the backup's shards from starting empty.
    pub has_missed_restore: bool,
    pub retention_hours: Option<u64>,
}

/// Answers as `GET /v1/cluster` does. It must be sent again until the coordinator has a leader.
async fn init(
    Operator(client): Operator,
    Extension(plan): Extension<LocalPlan>,
) -> Result<Json<ClusterReport>, Problem> {
    if plan.has_missed_restore && client.node().founded_cluster().is_none() {
        let machine = &client.node().shape().places[usize::from(client.node().id().0)].machine;
        let why = format!(
            "nothing was changed: the cluster's id names a backup, and `restore` has missed {machine}. Stop `up` there, \
             restore into a new folder, and run `up` on that. For an empty cluster, take the restore's mark off the id"
        );
        return Err(Problem::new(StatusCode::CONFLICT, why));
    } else if client.node().founded_cluster().is_none()
        && let Some(why) = crate::cluster::shared_hosts::objection_to_init(&client.node().shape())
    {
        return Err(Problem::new(StatusCode::CONFLICT, why));
    }
    look_for_a_hang_up().await;
    let Response::Cluster(shards) = client.ask(Request::Init).await? else { return Err(mismatch()) };
    Ok(Json(ClusterReport::new(&client.node().shape(), &shards)))
}

/// It needs no coordinator, since that may be waiting for the very machine that asks.
async fn founded(Operator(client): Operator, Extension(plan): Extension<LocalPlan>) -> Result<Json<Founded>, Problem> {
    let cluster =
        client.node().founded_cluster().ok_or_else(|| Problem::not_found("this node knows of no cluster yet"))?;
    Ok(Json(Founded {
        cluster: cluster.into(),
        shape: Topology::clone(&client.node().shape()),
        retention_hours: plan.retention_hours,
        claimed_addresses: client.node().claimed_addresses(),
    }))
}

/// Answers with the shape in force afterwards, which is another's if that was proposed first.
async fn grow(Operator(client): Operator, JsonBody(proposal): JsonBody<Proposal>) -> Result<Json<Topology>, Problem> {
    let shape = client.node().shape();
    if proposal.layout_version > shape.layout.version + 1 {
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "this node lacks the edition before; try again"));
    } else if proposal.layout_version > shape.layout.version {
        let grown = proposal.apply_to(&shape).map_err(|error| Problem::bad_request(error.to_string()))?;
        if grown.places.len() != grown.layout.nodes.len() {
            return Err(Problem::bad_request("each new node needs one place; use the `grow` command"));
        }
        look_once_in_touch(&client).await?;
        client.node().propose(&grown).await.map_err(ClientError::from)?;
    }
    Ok(Json(Topology::clone(&client.node().shape())))
}

async fn drained(Operator(client): Operator) -> Result<Json<Vec<NodeId>>, Problem> {
    match client.ask_coordinator(ShardRequest::Drained).await? {
        Response::Drained(nodes) => Ok(Json(nodes)),
        _ => Err(mismatch()),
    }
}

async fn drain(
    Operator(client): Operator,
    machine: Result<Path<String>, PathRejection>,
    drained: bool,
) -> Result<Json<()>, Problem> {
    look_once_in_touch(&client).await?;
    let nodes = nodes_on(&client, &machine?.0)?;
    match client.ask_coordinator(ShardRequest::Drain { nodes, drained }).await? {
        Response::Done => Ok(Json(())),
        Response::Conflict => {
            Err(Problem::new(StatusCode::CONFLICT, "it was decommissioned; `grow` adds a new machine"))
        }
        _ => Err(mismatch()),
    }
}

/// Answers whether it is done. Until then it must be sent again.
async fn decommission(
    Operator(client): Operator,
    machine: Result<Path<String>, PathRejection>,
) -> Result<Json<bool>, Problem> {
    look_once_in_touch(&client).await?;
    let nodes = nodes_on(&client, &machine?.0)?;
    match client.ask_coordinator(ShardRequest::Decommission { nodes }).await? {
        Response::Done => Ok(Json(true)),
        Response::Running => Ok(Json(false)),
        _ => Err(mismatch()),
    }
}

/// A command may wait for seconds in a node that is cut off. Its client must still be there after that wait.
async fn look_once_in_touch(client: &Client) -> Result<(), ClientError> {
    client.node().catch_up().await?;
    look_for_a_hang_up().await;
    Ok(())
}

fn nodes_on(client: &Client, machine: &str) -> Result<Vec<NodeId>, Problem> {
    let nodes = client.node().shape().nodes_on(machine);
    if nodes.is_empty() { Err(Problem::not_found("there is no such machine")) } else { Ok(nodes) }
}

async fn rebalance(Operator(client): Operator) -> Result<Json<()>, Problem> {
    look_for_a_hang_up().await;
    client.ask(Request::Rebalance).await?;
    Ok(Json(()))
}

async fn restart(Operator(client): Operator, JsonBody(order): JsonBody<RestartOrder>) -> Result<Json<()>, Problem> {
    Ok(Json(client.node().restart(order).await.map_err(ClientError::from)?))
}

/// Answers with the version in force. A drained node may be off, and must then be upgraded before it is started.
async fn finish_upgrade(Operator(client): Operator) -> Result<Json<RuntimeVersion>, Problem> {
    look_for_a_hang_up().await;
    let Json(drained) = drained(Operator(client.clone())).await?;
    loop {
        let shape = client.node().shape();
        for (node, counters) in shape.layout.node_ids().zip(client.counters().await?) {
            let obstacle = match counters.map(|it| it.runtime_version) {
                Some(RuntimeVersion::OWN) => continue,
                None if drained.contains(&node) => continue,
                None => "does not answer; start it, or drain its machine".into(),
                Some(other) => format!("has runtime version {other}, and another node {}", RuntimeVersion::OWN),
            };
            let detail = format!("nothing was changed: {} {obstacle}", shape.layout.node(node).name);
            return Err(Problem::new(StatusCode::CONFLICT, detail));
        }
        if shape.layout.runtime_version < RuntimeVersion::OWN {
            let next = Topology { layout: shape.layout.upgraded_to(RuntimeVersion::OWN), places: shape.places.clone() };
            look_for_a_hang_up().await;
            client.node().propose(&next).await.map_err(ClientError::from)?;
        }
        if client.layout().runtime_version == RuntimeVersion::OWN {
            return Ok(Json(RuntimeVersion::OWN));
        }
    }
}

fn mismatch() -> Problem {
    ClientError::Mismatch.into()
}
