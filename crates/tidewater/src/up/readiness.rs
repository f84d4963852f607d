//! Waits until a starting cluster takes requests.

use std::{
    net::{SocketAddr, TcpStream},
    thread,
    time::{Duration, Instant},
};

use super::say;
use crate::{
    cluster::{Plan, restored},
    http::reports::ClusterReport,
    remote::Remote,
};

const ASK_EVERY: Duration = Duration::from_millis(50);
const EXPLAIN_EVERY: Duration = Duration::from_secs(10);

/// It never gives up, because the cluster's other machines may be started at any time.
pub fn wait(plan: &Plan, remote: &Remote, mut not_listening: Vec<SocketAddr>) {
    let mut explained = Instant::now();
    while let Some(obstacle) = obstacle(plan, remote, &mut not_listening) {
        if explained.elapsed() >= EXPLAIN_EVERY {
            say(format_args!("still waiting: {obstacle}"));
            explained = Instant::now();
        }
        thread::sleep(ASK_EVERY);
    }
}

fn obstacle(plan: &Plan, remote: &Remote, not_listening: &mut Vec<SocketAddr>) -> Option<String> {
    not_listening.retain(|address| TcpStream::connect_timeout(address, Duration::from_secs(1)).is_err());
    if let Some(address) = not_listening.first() {
        return Some(format!("nothing listens on {address} yet"));
    }
    match remote.get::<ClusterReport>("/v1/cluster") {
        Ok(report) => report.unhealthy().next().map(|shard| {
            let (count, replicas) = (report.unhealthy().count(), shard.replicas.join(", "));
            let look = || format!("{count} shards are not ready, such as {}; see the logs of {replicas}", shard.name);
            restored::advice(plan, &report).unwrap_or_else(look)
        }),
        Err(error) => Some(error.to_string()),
    }
}
