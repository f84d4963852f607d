//! The operator's route that lists the cluster's services and their code.

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewater_protocol::frames::ServiceManifest;

use super::Operator;
use crate::{ClientError, http::Problem};

/// `GET /v1/services`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServicesReport {
    /// In the order in which they were added.
    pub services: Vec<ServiceReport>,
}

/// One service, as the node that answered knows it. Names that only earlier workers had are listed too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceReport {
    /// As its code gives it.
    pub name: String,
    /// How many parts its keys are divided into.
    pub shards: usize,
    /// Where its code is: `linked`, `workers`, or `nowhere` if neither the node's build nor any worker has declared it.
    pub code: String,
    /// The names of its workflows.
    pub workflows: Vec<String>,
    /// The names of its handlers.
    pub handlers: Vec<String>,
    /// The names of its effects.
    pub effects: Vec<String>,
}

pub(super) async fn list(Operator(client): Operator) -> Result<Json<ServicesReport>, Problem> {
    client.node().catch_up().await.map_err(ClientError::from)?;
    let catalog = client.node().catalog();
    let services = client.layout().services[1..].iter().map(|service| {
        let ServiceManifest { workflows, handlers, effects, .. } = catalog.manifest_of(&service.name);
        let code = match (catalog.is_linked_service(&service.name), catalog.is_remote_service(&service.name)) {
            (true, _) => "linked",
            (_, true) => "workers",
            _ => "nowhere",
        };
        ServiceReport {
            name: service.name.clone(),
            shards: client.layout().instance_count(service),
            code: code.into(),
            workflows: workflows.into_keys().collect(),
            handlers: handlers.into_keys().collect(),
            effects: effects.into_keys().collect(),
        }
    });
    Ok(Json(ServicesReport { services: services.collect() }))
}
