//! What a node reports of the workers that are connected to its threads.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// One of a node's threads, as workers see it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointCounters {
    /// Those of which it holds a replica.
    pub services: BTreeSet<String>,
    pub workers: BTreeSet<ConnectedWorker>,
}

/// A worker's process, as it describes itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectedWorker {
    pub services: BTreeSet<String>,
    pub build: String,
    pub id: String,
    pub sdk: String,
}

impl EndpointCounters {
    pub fn workers_for(&self, service: &str) -> usize {
        self.workers.iter().filter(|worker| worker.services.contains(service)).count()
    }
}
