//! What is written down about a cluster.

mod certificates;
mod file;
mod folder;
mod info;
mod pid_file;
mod plan;
mod private_file;
mod proposal;
mod secret;

pub(crate) use certificates::Certificates;
pub(crate) use file::ClusterFile;
pub(crate) use folder::Folder;
pub use info::{ClusterInfo, NodeInfo};
pub(crate) use pid_file::PidFile;
pub(crate) use plan::{Plan, Tuning, digest};
pub(crate) use proposal::{Newcomer, Proposal};
pub(crate) use secret::{Secret, random_hex};
pub(crate) use tidewater_node::{Place, Shape};
