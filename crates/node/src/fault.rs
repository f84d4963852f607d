//! Why a boot of a node ends, while its process goes on.

use std::io;

use tidewater_protocol::StoreError;
use tidewater_storage::DiskError;

use crate::start_error::StartError;

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the cluster's layout cannot be saved: {0}")]
    Topology(io::Error),
    #[error("a node has a new host, and that cannot be saved: {0}")]
    Generations(io::Error),
    #[error("its machine has run in another folder since this one, so it has claimed its place again")]
    ClaimedAgain,
    #[error(
        "another process has spoken for this node: its machine has been copied or resumed from a snapshot, or its clock has gone back; if this recurs, switch the copy off"
    )]
    Superseded,
    #[error("its machine is decommissioned, so it will run no replica; switch the machine off")]
    Decommissioned,
    #[error("the operating system refused a resource: {0}")]
    System(#[from] io::Error),
    #[error("it panicked, which is a bug; please report the message above")]
    Panic,
}
