//! `/healthz` and `/readyz`, for supervisors and load balancers. They need no token, and tell nothing but yes or no.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Router, extract::State, http::StatusCode, routing::get};
use futures_util::future::select_ok;
use tidewater_protocol::{ShardId, TimelineOf};
use tokio::{sync::Mutex, time::timeout};

use crate::{
    Client,
    http::{Ingress, Problem},
    timelines::{beats, homes},
};

const TIMEOUT: Duration = Duration::from_millis(500);
/// Anyone may ask, so a finding is shared for this long, and asking more often puts no more load on the cluster.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// When it was made, and whether the node was ready.
type Finding = Mutex<Option<(Instant, bool)>>;

pub fn routes() -> Router<Ingress> {
    let finding = Arc::new(Finding::default());
    Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(async move |State(ingress): State<Ingress>| ready(&ingress.client, &finding).await))
}

async fn ready(client: &Client, finding: &Finding) -> Result<&'static str, Problem> {
    let mut finding = finding.lock().await;
    if finding.is_none_or(|(made, _)| made.elapsed() > FRESH_FOR) {
        let is_ready = reaches_a_home(client).await;
        *finding = Some((Instant::now(), is_ready));
    }
    match *finding {
        Some((_, true)) => Ok("ready\n"),
        _ => Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "this node reaches no leader that runs workflows")),
    }
}

/// Any will do: if one shard's trouble made every ingress unready, a load balancer would turn it into an outage.
async fn reaches_a_home(client: &Client) -> bool {
    // A server with no service yet must be ready, or a load balancer would keep its first worker away.
    if !client.layout().has_shard(ShardId(1)) {
        return matches!(timeout(TIMEOUT, client.node().catch_up()).await, Ok(Ok(())));
    }
    let questions = homes(client).into_iter().map(|home| Box::pin(beats(client, home, TimelineOf::Latest { most: 0 })));
    matches!(timeout(TIMEOUT, select_ok(questions)).await, Ok(Ok(_)))
}
