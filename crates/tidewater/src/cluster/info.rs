//! `cluster.json`: what `up` tells clients and operators about the cluster that it runs.

use std::{
    fmt,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::Error;

/// What `up` writes down for the programs that use a cluster.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterInfo {
    /// The URL of every ingress in the cluster.
    pub ingress: Vec<String>,
    /// The operator's bearer token.
    pub token: String,
    /// The bearer token for clients. It reaches no route of the operator's.
    #[serde(default)]
    pub client_token: String,
    /// Where workers dial first: `host:port` of every node.
    #[serde(default)]
    pub worker_addresses: Vec<String>,
    /// A worker's token for all services.
    #[serde(default)]
    pub worker_token: String,
    /// The certificate that clients must trust, in PEM, if the ingresses serve HTTPS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<PathBuf>,
    /// The nodes that this `up` runs.
    pub nodes: Vec<NodeInfo>,
    /// The workers that it runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<WorkerInfo>,
    /// What the application added with [`Up::publish`](crate::Up::publish).
    #[serde(flatten)]
    pub extra: serde_json::Map<String, serde_json::Value>,
}

/// One node's process, and how to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// As in reports and logs.
    pub name: String,
    /// `mixed`, or the service that it is dedicated to.
    pub role: String,
    /// The name of its machine.
    pub machine: String,
    /// Its machine's zone, if the cluster has zones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Its process id.
    pub pid: u32,
    /// Where other nodes reach it.
    pub listen: SocketAddr,
    /// Where it serves HTTP, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ingress: Option<String>,
    /// All that the node saves, and nothing that it needs in order to start.
    pub data: PathBuf,
    /// Starts this node again.
    pub command: Vec<String>,
}

/// One worker's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerInfo {
    /// Its log is named so.
    pub name: String,
    /// Those whose code it has.
    pub services: Vec<String>,
    /// Such as `rust`, `python` or `typescript`.
    pub language: String,
    /// Its process id.
    pub pid: u32,
    /// Starts this worker again.
    pub command: Vec<String>,
}

impl ClusterInfo {
    /// Its name in the cluster's folder.
    pub const FILE_NAME: &str = "cluster.json";

    /// Reads the file in a cluster's folder. It is there only once the cluster takes requests.
    pub fn read(dir: &Path) -> Result<ClusterInfo, Error> {
        let path = dir.join(Self::FILE_NAME);
        let read = || Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().map_err(Error::file(&path))
    }
}

/// Leaves the tokens out.
impl fmt::Debug for ClusterInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = formatter.debug_struct("ClusterInfo");
        fields.field("ingress", &self.ingress).field("nodes", &self.nodes).finish_non_exhaustive()
    }
}
