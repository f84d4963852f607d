//! `GET /v1/workers`: the workers that are connected, and the services that lack one.

use std::collections::BTreeMap;

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewater_node::ConnectedWorker;

use super::Operator;
use crate::http::{Problem, reports::CountersReport};

/// `GET /v1/workers`
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkersReport {
    /// Every process that is connected to an endpoint.
    pub workers: Vec<WorkerReport>,
    /// Steps wait at these endpoints whenever they lead.
    pub unserved: Vec<UnservedEndpoint>,
    /// The nodes that did not answer.
    pub silent: Vec<String>,
}

/// One worker's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// Random, and chosen by the worker.
    pub id: String,
    /// Such as `python/0.1.0`.
    pub sdk: String,
    /// The label of its code.
    pub build: String,
    /// What it serves.
    pub services: Vec<String>,
    /// The nodes' threads that it is connected to, such as `node-0/1`.
    pub endpoints: Vec<String>,
}

/// An endpoint that holds a replica of a service, and has no worker for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnservedEndpoint {
    /// The service's name.
    pub service: String,
    /// Such as `node-0/1`.
    pub endpoint: String,
}

pub(super) async fn workers(operator: Operator) -> Result<Json<WorkersReport>, Problem> {
    Ok(Json(WorkersReport::new(&super::counters(operator).await?.0)))
}

impl WorkersReport {
    pub(crate) fn new(counters: &CountersReport) -> WorkersReport {
        let (mut workers, mut unserved) = (BTreeMap::<_, Vec<_>>::new(), vec![]);
        for (name, endpoint) in counters.nodes.values().flatten().flat_map(|node| &node.endpoints) {
            endpoint.workers.iter().for_each(|worker| workers.entry(worker.clone()).or_default().push(name.clone()));
            let lacking = endpoint.services.iter().filter(|service| endpoint.workers_for(service) == 0);
            unserved.extend(lacking.map(|it| UnservedEndpoint { service: it.clone(), endpoint: name.clone() }));
        }
        let report = |(ConnectedWorker { id, sdk, build, services }, endpoints)| WorkerReport {
            id,
            sdk,
            build,
            services: services.into_iter().collect(),
            endpoints,
        };
        let silent = counters.nodes.iter().filter(|(_, counters)| counters.is_none()).map(|(node, _)| node.clone());
        WorkersReport { workers: workers.into_iter().map(report).collect(), unserved, silent: silent.collect() }
    }
}
