//! Why a node cannot start.

use std::{io, net::SocketAddr};

use tidewater_protocol::{Layout, NodeId, RuntimeVersion};
use tidewater_storage::OpenError;

/// Each table stays open, and a merge opens one of each run again.
const FILES_FOR_A_REPLICA: usize = 32;
const OTHER_FILES: usize = 128;

/// Something that an operator must put right before the node can start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0} is in use; stop whatever listens there, which may be this very node")]
    PortInUse(SocketAddr),
    #[error("cannot listen on {address} ({source}); check that the address is one of this machine's")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(
        "this node's {replicas} replicas need {needed} open files, and it may have {limit}; raise the hard limit \
         (`ulimit -Hn`, or systemd's `LimitNOFILE`), or use fewer shards"
    )]
    TooFewFiles { replicas: usize, needed: usize, limit: usize },
    #[error(
        "the cluster has runtime version {0}, and this build has {own}; a finished upgrade cannot be undone",
        own = RuntimeVersion::OWN
    )]
    RuntimeVersion(RuntimeVersion),
    #[error(transparent)]
    Folder(#[from] OpenError),
    #[error("the operating system refused a resource: {0}")]
    System(#[from] io::Error),
}

/// Tables are added over minutes, and a node that ran out then would step down again and again, on every machine at once.
pub(crate) fn check_file_limit(limit: usize, node: NodeId, layout: &Layout) -> Result<usize, StartError> {
    let replicas = layout.shards.iter().filter(|shard| shard.founders.contains(&node)).count();
    let needed = FILES_FOR_A_REPLICA * replicas + 2 * layout.nodes.len() + OTHER_FILES;
    if limit < needed { Err(StartError::TooFewFiles { replicas, needed, limit }) } else { Ok(limit) }
}
