//! What is written down about a cluster, and the counts and ports that go into it.

mod boot_list;
mod certificates;
mod counts;
pub(crate) mod expiry;
mod file;
mod folder;
mod host_list;
mod info;
pub(crate) mod membership;
pub(crate) mod peers;
mod pid_file;
mod plan;
mod port_owners;
mod ports;
pub(crate) mod private_file;
mod proposal;
mod renewal;
mod replicas;
pub(crate) mod restored;
mod secret;
pub mod shared_hosts;
pub mod zones;

pub(crate) use certificates::Certificates;
pub use counts::Counts;
pub(crate) use counts::resize;
pub(crate) use file::ClusterFile;
pub(crate) use folder::Folder;
pub use info::{ClusterInfo, NodeInfo, WorkerInfo};
pub(crate) use pid_file::PidFile;
pub(crate) use plan::{Plan, Stage, Tuning, check_services, digest, is_ingress, new_services};
pub(crate) use ports::Ports;
pub(crate) use proposal::{Newcomer, Proposal, is_ingress_like};
pub(crate) use renewal::Renewal;
pub use replicas::ReplicaArgs;
pub(crate) use secret::{Secret, random_hex};
pub(crate) use tidewater_node::{Place, Topology};
