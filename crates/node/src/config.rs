//! What a process must know in order to be one node of a cluster.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
};

use tidewater_protocol::{Application, NodeId, Settings};

use crate::{Shape, Tls};

pub type SaveShape = Box<dyn Fn(&Shape) -> io::Result<()>>;

pub struct NodeConfig {
    pub id: NodeId,
    pub key: ClusterKey,
    /// Keeps a grown shape durably, for the node's next start.
    pub save_shape: SaveShape,
    /// Once this is set, the node hands its work over and stops.
    pub stop: Arc<AtomicBool>,
    pub data: PathBuf,
    /// Its `flush` is also the delay that the disk adds to every flush.
    pub settings: Settings,
    /// How many threads run shards. `None` suits them to the cores that the node has.
    pub threads: Option<usize>,
    pub application: Arc<Application>,
}

/// What makes a node a member. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone)]
pub struct ClusterKey {
    /// Public. It marks disks and connections, so that those of another cluster are refused.
    pub cluster: String,
    pub secret: [u8; 32],
    /// Without it, links and the ingress are not encrypted.
    pub tls: Option<Tls>,
}
