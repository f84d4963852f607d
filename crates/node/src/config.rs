//! What a process must know in order to be one node of a cluster.

use std::{
    io,
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use tidewater_protocol::{Application, NodeId, Settings};

use crate::{Boots, Generations, Tls, Topology};

pub type Save<T> = Box<dyn Fn(&T) -> io::Result<()>>;
pub type SaveShape = Arc<dyn Fn(&Topology) -> io::Result<()> + Send + Sync>;

pub struct NodeConfig {
    pub id: NodeId,
    pub key: ClusterKey,
    pub membership: Membership,
    pub stop: Stop,
    /// The IP address to listen on, if it is not that of the node's place.
    pub listen_on: Option<IpAddr>,
    pub data: PathBuf,
    /// See [`DiskConfig::witness`](tidewater_storage::DiskConfig::witness).
    pub witness: Option<PathBuf>,
    /// Its `flush` is also the delay that the disk adds to every flush.
    pub settings: Settings,
    /// How many threads run shards. `None` suits them to the cores that the node has.
    pub threads: Option<usize>,
    pub application: Arc<Application>,
}

/// How a node is told to stop.
#[derive(Clone, Default)]
pub struct Stop {
    /// Once this is set, the node hands its work over and stops.
    pub is_asked: Arc<AtomicBool>,
    /// For how long it then still takes requests, so that a load balancer can see that it is not ready. Likewise for a restart.
    pub notice: Duration,
    pub is_without_notice: Arc<AtomicBool>,
}

/// What a node learns of its cluster outside any shard's log, and must still know at its next start.
pub struct Membership {
    /// The cluster is known to have been founded, with the node's shape or an earlier version of it.
    pub is_founded: bool,
    /// Keeps the shape of a founded cluster durably, beside the node's data. It must wait for no other process.
    pub save_shape: SaveShape,
    /// Likewise in the plan, which the machine's other processes share.
    pub save_plan: SaveShape,
    pub tenancies: Generations,
    pub save_tenancies: Save<Generations>,
    pub boots: Boots,
    /// It must not wait for the disk.
    pub save_boots: Box<dyn Fn(&Boots)>,
}

/// For a cluster that never grows, and whose nodes never move.
impl Default for Membership {
    fn default() -> Membership {
        Membership {
            is_founded: true,
            save_shape: Arc::new(|_| Ok(())),
            save_plan: Arc::new(|_| Ok(())),
            tenancies: Generations::default(),
            save_tenancies: Box::new(|_| Ok(())),
            boots: Boots::new(),
            save_boots: Box::new(|_| {}),
        }
    }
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
