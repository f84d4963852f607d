//! Which ingress leads each checkout shard. Going straight there saves a hop each way.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tidewater::{ClusterInfo, NodeInfo, grown_shard_number};
use tokio::sync::Notify;

use crate::{
    client::Client,
    contract::{ClusterView, Role},
};

const REFRESH: Duration = Duration::from_secs(2);
const SOONEST_REFRESH: Duration = Duration::from_millis(50);
const CALMEST_REFRESH: Duration = Duration::from_secs(1);
const UNKNOWN: usize = usize::MAX;
/// How many shards one can be split into.
const MOST_PARTS: usize = 256;

pub struct Routes {
    ingress_of_node: HashMap<String, usize>,
    ingresses: usize,
    ingress_of_shard: Vec<AtomicUsize>,
    roots: usize,
    shards: AtomicUsize,
    doubt: Notify,
}

impl Routes {
    pub fn new(cluster: &ClusterInfo, roots: usize) -> Routes {
        let position = |node: &NodeInfo| cluster.ingress.iter().position(|url| Some(url) == node.ingress.as_ref());
        let listed = cluster.nodes.iter().filter_map(|node| Some((node.name.clone(), position(node)?)));
        Routes {
            ingress_of_node: listed.collect(),
            ingresses: cluster.ingress.len(),
            ingress_of_shard: (0..roots * MOST_PARTS).map(|_| UNKNOWN.into()).collect(),
            roots,
            shards: roots.into(),
            doubt: Notify::new(),
        }
    }

    /// `None` while the checkout's shard has no known leader.
    pub fn ingress(&self, checkout: &str) -> Option<usize> {
        let shard = grown_shard_number(checkout, self.roots, self.shards.load(Relaxed));
        Some(self.ingress_of_shard[shard].load(Relaxed)).filter(|&ingress| ingress != UNKNOWN)
    }

    /// Brings the next refresh forward.
    pub fn doubt(&self) {
        self.doubt.notify_one();
    }

    /// Says whether every shard has a leader, and the same one as before.
    pub fn update(&self, view: &ClusterView) -> bool {
        let mut is_steady = true;
        for shard in &view.shards {
            if let Some((Role::Checkout, number)) = Role::of_shard(&shard.name)
                && let Some(route) = self.ingress_of_shard.get(number)
            {
                let ingress = shard.leader.as_ref().and_then(|leader| self.ingress_of(leader));
                is_steady &= Some(route.swap(ingress.unwrap_or(UNKNOWN), Relaxed)) == ingress;
                self.shards.fetch_max(number + 1, Relaxed);
            }
        }
        is_steady
    }

    /// On real machines the file lists only local nodes, but every ingress, in the order of the nodes' numbers. A wrong
    /// guess costs only a hop.
    fn ingress_of(&self, node: &str) -> Option<usize> {
        let number = || node.rsplit(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok();
        self.ingress_of_node.get(node).copied().or_else(number).filter(|&ingress| ingress < self.ingresses)
    }

    /// Never returns.
    pub async fn keep_fresh(&self, client: &Client) {
        let (mut informant, mut pause) = (0, SOONEST_REFRESH);
        loop {
            let was_in_doubt = tokio::time::timeout(REFRESH, self.doubt.notified()).await.is_ok();
            let view = client.glance_at(informant).await;
            let is_steady = view.as_ref().is_some_and(|view| self.update(view));
            if view.is_none() {
                self.doubt();
            }
            // An overloaded cluster raises doubts without end, and each look asks all its nodes.
            pause = if was_in_doubt && is_steady { CALMEST_REFRESH.min(pause * 3 / 2) } else { SOONEST_REFRESH };
            // An ingress that is cut off answers too, and sees no leaders.
            let led = |view: &ClusterView| view.shards.iter().filter(|shard| shard.leader.is_some()).count();
            if view.is_none_or(|view| 2 * led(&view) < view.shards.len()) {
                informant = client.any_ingress();
            }
            tokio::time::sleep(pause).await;
        }
    }
}
