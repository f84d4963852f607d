//! The node's threads: what each does, how it sleeps, and how the others reach it.

#[cfg_attr(not(target_os = "linux"), path = "no_affinity.rs")]
pub mod affinity;
pub mod applying;
pub mod async_side;
pub mod calls;
pub mod clock;
pub mod coalescing;
pub mod cores;
pub mod mailbox;
pub mod poller;
pub mod reply;
pub mod resting;
pub mod sending;
pub mod shards;
pub mod utilization;
