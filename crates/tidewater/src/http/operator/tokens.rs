//! Making, listing and revoking clients' tokens.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use axum::{
    Json, Router,
    http::StatusCode,
    routing::{get, post},
};
use serde::{Deserialize, Serialize};
use tidewater_node::wall_time;
use tidewater_protocol::{ClientToken, Layout, SECOND, WallTime, frames::is_name};
use tokio::time::sleep;

use super::{Operator, json_body::JsonBody};
use crate::{
    Client, ClientError,
    cluster::Topology,
    http::{
        Ingress, Problem, clients_aim,
        cluster_clock::{cluster_time, middle_clocks},
        look_for_a_hang_up, token,
    },
};

pub const TOKENS: &str = "/v1/cluster/tokens";
pub const REVOKE: &str = "/v1/cluster/tokens/revoke";

/// The client of the token that derives from the secret.
const SHARED: &str = "shared";
/// Every version of the layout holds them all, and goes to every node.
const MOST_TOKENS: usize = 256;
const MOST_WORKFLOWS: usize = 64;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// `POST /v1/cluster/tokens`
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenOrder {
    pub client: String,
    #[serde(default)]
    pub workflows: Option<BTreeSet<String>>,
}

/// `POST /v1/cluster/tokens/revoke`
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub client: String,
    /// Without one, all of the client's tokens.
    pub id: Option<u32>,
    #[serde(default)]
    pub after_s: u32,
}

#[derive(Serialize, Deserialize)]
pub struct NewToken {
    pub id: u32,
    pub token: String,
}

#[derive(Serialize, Deserialize)]
pub struct Revoked {
    pub ids: Vec<u32>,
    /// The nodes that have not confirmed it. They hear of it as soon as they reach another.
    pub silent: Vec<String>,
}

/// `GET /v1/cluster/tokens` gives a list of these.
#[derive(Serialize, Deserialize)]
pub struct TokenReport {
    pub id: u32,
    pub client: String,
    pub workflows: Option<BTreeSet<String>>,
    pub expires_in_s: Option<u64>,
}

pub fn routes() -> Router<Ingress> {
    Router::new().route(TOKENS, get(list).post(create)).route(REVOKE, post(revoke))
}

async fn list(Operator(client): Operator) -> Result<Json<Vec<TokenReport>>, Problem> {
    client.node().catch_up().await.map_err(ClientError::from)?;
    let layout = &client.node().shape().layout;
    let has_overlap = layout.client_tokens.iter().any(|(&id, it)| it.expires.is_some() && !layout.has_revoked(id));
    Ok(Json(valid_tokens(layout, if has_overlap { cluster_time(&client).await? } else { wall_time() })))
}

async fn create(Operator(client): Operator, JsonBody(order): JsonBody<TokenOrder>) -> Result<Json<NewToken>, Problem> {
    client.node().catch_up().await.map_err(ClientError::from)?;
    order.check(&client).map_err(|why| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    let stored =
        ClientToken { client: order.client, workflows: order.workflows.unwrap_or_default(), ..Default::default() };
    loop {
        let shape = client.node().shape();
        // A late try would make a token that nobody gets. The client's tokens would not do as the aim, since revoked ones vanish.
        clients_aim::check(&shape.layout.version)?;
        let id = shape.layout.version + 1;
        let (token, digest) = token::generate(id);
        let stored = ClientToken { digest, ..stored.clone() };
        propose(&client, &shape, shape.layout.with_token(stored.clone())).await?;
        if client.node().shape().layout.client_tokens.get(&id) == Some(&stored) {
            return Ok(Json(NewToken { id, token }));
        }
    }
}

async fn revoke(Operator(client): Operator, JsonBody(order): JsonBody<Revocation>) -> Result<Json<Revoked>, Problem> {
    client.node().catch_up().await.map_err(ClientError::from)?;
    let mut meant = stored_tokens(&client.node().shape().layout);
    meant.retain(|&id, token| token.client == order.client && order.id.is_none_or(|only| only == id));
    let ids = Vec::from_iter(meant.into_keys());
    if ids.is_empty() {
        return Err(Problem::not_found(
            "this client has no such token, or it was revoked some time ago; `tokens list` shows them",
        ));
    }
    // A late try must not revoke a newer token.
    clients_aim::check(&ids)?;
    if order.after_s == 0 {
        expire(&client, &ids, ClientToken::REVOKED).await?;
    } else {
        let now = cluster_time(&client).await?;
        expire(&client, &ids, now + u64::from(order.after_s) * SECOND).await?;
        // The clocks may be put back meanwhile, so this node counts the overlap too.
        let (client, ids) = (client.clone(), ids.clone());
        tokio::spawn(async move {
            sleep(Duration::from_secs(order.after_s.into())).await;
            while expire(&client, &ids, ClientToken::REVOKED).await.is_err() {
                sleep(RETRY_AFTER).await;
            }
        });
    }
    Ok(Json(Revoked { ids, silent: silent_nodes(&client).await? }))
}

/// Revokes each token whose overlap has ended, so that a node whose clock is slow, or is put back, refuses it too. Every
/// ingress does so, since the one that counts an overlap may restart.
pub async fn revoke_expired(client: Client) {
    let expired_at = |now| {
        let layout = &client.node().shape().layout;
        let expired = layout.client_tokens.iter().filter(|&(&id, it)| !it.is_valid_at(now) && !layout.has_revoked(id));
        Vec::from_iter(expired.map(|(&id, _)| id))
    };
    loop {
        sleep(RETRY_AFTER).await;
        if !expired_at(wall_time()).is_empty()
            && let Ok(Some([earlier, _])) = middle_clocks(&client).await
        {
            _ = expire(&client, &expired_at(earlier), ClientToken::REVOKED).await;
        }
    }
}

async fn expire(client: &Client, ids: &[u32], expires: WallTime) -> Result<(), ClientError> {
    loop {
        let shape = client.node().shape();
        let outlasts = |&id: &u32| {
            shape.layout.client_tokens.get(&id).map_or(id == ClientToken::SHARED, |token| token.is_valid_at(expires))
        };
        let left = Vec::from_iter(ids.iter().copied().filter(outlasts));
        if left.is_empty() {
            return Ok(());
        }
        propose(client, &shape, shape.layout.with_tokens_expiring(&left, expires)).await?;
    }
}

/// Another proposal may win. Any command that is given after this one's client has left therefore voids it.
async fn propose(client: &Client, shape: &Topology, layout: Layout) -> Result<(), ClientError> {
    look_for_a_hang_up().await;
    Ok(client.node().propose(&Topology { layout, places: shape.places.clone() }).await?)
}

/// A link carries the layout ahead of the question, so a node that answers has it.
async fn silent_nodes(client: &Client) -> Result<Vec<String>, Problem> {
    let nodes = client.layout().nodes.iter().zip(client.counters().await?);
    Ok(nodes.filter(|(_, counters)| counters.is_none()).map(|(node, _)| node.name.clone()).collect())
}

/// It includes the shared token, and those that were revoked last.
fn stored_tokens(layout: &Layout) -> BTreeMap<u32, ClientToken> {
    let mut tokens = layout.client_tokens.clone();
    tokens.entry(ClientToken::SHARED).or_default().client = SHARED.into();
    tokens
}

fn valid_tokens(layout: &Layout, now: WallTime) -> Vec<TokenReport> {
    let tokens = stored_tokens(layout);
    let report = |(id, token): (u32, ClientToken)| TokenReport {
        id,
        client: token.client,
        workflows: Some(token.workflows).filter(|names| !names.is_empty()),
        expires_in_s: token.expires.map(|expires| (expires - now).div_ceil(SECOND)),
    };
    tokens.into_iter().filter(|(_, token)| token.is_valid_at(now)).map(report).collect()
}

impl TokenOrder {
    fn check(&self, client: &Client) -> Result<(), String> {
        let catalog = client.node().catalog();
        let is_known = |name: &&String| name.split_once('/').is_some_and(|(service, name)| catalog.has(service, name));
        if !is_name(&self.client) || self.client == SHARED {
            Err(format!("a client is named by 1 to 64 characters of `A-Za-z0-9._-`, and not `{SHARED}`"))
        } else if self.workflows.as_ref().is_some_and(|names| !(1..=MOST_WORKFLOWS).contains(&names.len())) {
            Err(format!("name 1 to {MOST_WORKFLOWS} workflows, or leave the list out for all"))
        } else if let Some(name) = self.workflows.iter().flatten().find(|name| !is_known(name)) {
            Err(format!("there is no workflow or query `{name}`; write SERVICE/NAME, as `services` lists them"))
        } else if valid_tokens(&client.node().shape().layout, wall_time()).len() >= MOST_TOKENS {
            Err(format!("a cluster has {MOST_TOKENS} tokens at most; revoke one first"))
        } else {
            Ok(())
        }
    }
}
