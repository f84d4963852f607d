//! `/healthz` and `/readyz`, for supervisors and load balancers. They need no token, and tell nothing but yes or no.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Router, extract::State, http::StatusCode, routing::get};
use futures_util::future::select_ok;
use tidewater_protocol::TimelineOf;
use tokio::{sync::Mutex, time::timeout};

use crate::{
    Client,
    http::{
        Ingress, Problem,
        reports::{ClusterReport, ShardReport},
    },
    timelines::{beats, homes},
};

const TIMEOUT: Duration = Duration::from_millis(500);
/// Anyone may ask, so a finding is shared for this long, and asking more often puts no more load on the cluster.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// For so long after a start, a shard with no leader keeps the node unready. If that had no end, one halted shard would
/// take every ingress that restarts out of the load balancer.
const WAIT_FOR_LEADERS: Duration = Duration::from_secs(30);

struct Readiness {
    started: Instant,
    /// It stays so for the life of the process: a node that lags later on is still a good ingress.
    has_caught_up: bool,
    /// When the node was last looked at, and why it was not ready then.
    finding: Option<(Instant, Option<&'static str>)>,
}

pub fn routes() -> Router<Ingress> {
    let readiness = Arc::new(Mutex::new(Readiness { started: Instant::now(), has_caught_up: false, finding: None }));
    Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(async move |State(ingress): State<Ingress>| ready(&ingress.client, &readiness).await))
}

async fn ready(client: &Client, readiness: &Mutex<Readiness>) -> Result<&'static str, Problem> {
    let obstacle = match client.node().is_leaving() {
        true => Some(crate::http::reports::ABOUT_TO_STOP),
        false => readiness.lock().await.obstacle(client).await,
    };
    obstacle.map_or(Ok("ready\n"), |why| Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)))
}

impl Readiness {
    async fn obstacle(&mut self, client: &Client) -> Option<&'static str> {
        if let Some((_, obstacle)) = self.finding.filter(|(made, _)| made.elapsed() <= FRESH_FOR) {
            return obstacle;
        }
        let obstacle = if !reaches_a_home(client).await {
            Some("this node reaches no leader that runs workflows")
        } else {
            self.has_caught_up = self.has_caught_up || self.is_caught_up(client).await;
            (!self.has_caught_up).then_some("this node has not caught up yet")
        };
        self.finding = Some((Instant::now(), obstacle));
        obstacle
    }

    /// Whether its shards could now do without another node.
    async fn is_caught_up(&self, client: &Client) -> bool {
        let Ok(shards) = client.inspect().await else { return false };
        let own = &client.layout().node(client.node().id()).name;
        let lags_in = |shard: &ShardReport| match shard.leader {
            Some(_) => shard.waiting_for.contains(own) || shard.unchecked.contains(own),
            None => shard.replicas.contains(own) && self.started.elapsed() < WAIT_FOR_LEADERS,
        };
        !ClusterReport::new(&client.node().shape(), &shards).shards.iter().any(lags_in)
    }
}

/// Any will do: if one shard's trouble made every ingress unready, a load balancer would turn it into an outage.
async fn reaches_a_home(client: &Client) -> bool {
    let (mut homes, catalog) = (homes(client), client.node().catalog());
    homes.retain(|&shard| client.layout().holds_any(shard, |service| catalog.has_homes_in(service)));
    // A server with no workflow yet must be ready, or a load balancer would keep its first worker away.
    if homes.is_empty() {
        return matches!(timeout(TIMEOUT, client.node().catch_up()).await, Ok(Ok(())));
    }
    let questions = homes.into_iter().map(|home| Box::pin(beats(client, home, TimelineOf::Latest { most: 0 })));
    matches!(timeout(TIMEOUT, select_ok(questions)).await, Ok(Ok(_)))
}
