//! How `skylark up --workers` divides a large host's cores between the nodes' threads and workers that poll.
//!
//! Polling shortens a round trip to a worker threefold, but only while each poller has a core to itself.
//! `journal/worker-speed.md` has the figures.

use tidewater::UpArgs;

use super::worker_programs::Languages;
use crate::{
    layout,
    services::{confirmation, payment, seat_hold},
    workflows,
};

/// Up to 22 threads poll. HTTP, the disk and the other workers need the rest.
const LEAST_CORES: usize = 26;
const MACHINES: u8 = 3;

/// Three are too few for 20,000 checkouts a second, which only Rust workers reach.
pub fn threads_of_a_node(languages: Languages) -> u8 {
    match languages {
        Languages::Rust => 4,
        Languages::Mixed => 3,
    }
}

/// One for each thread but the nodes' main ones.
pub fn homes(languages: Languages) -> usize {
    (MACHINES * (threads_of_a_node(languages) - 1)).into()
}

/// Whether the host is large enough, and the operator has left its division to `up`.
pub fn can_divide(up: &UpArgs) -> bool {
    has_default_nodes(up) && layout::cores_of_this_host() >= LEAST_CORES
}

/// Whether `up` starts three nodes on this host, and chooses their threads.
pub fn has_default_nodes(up: &UpArgs) -> bool {
    let needs_more = up.replicas.replicas > Some(MACHINES) || up.zones > Some(MACHINES);
    let has_three_machines = up.machines.map_or(!needs_more, |machines| machines == MACHINES);
    has_three_machines && up.config.is_none() && up.nodes.is_none() && up.threads.is_none()
}

pub fn polling_workers(languages: Languages, service: &str) -> u8 {
    match (languages, service) {
        // No charge waits for it.
        (_, confirmation::SERVICE) => 0,
        (Languages::Mixed, workflows::SERVICE) => 3,
        (Languages::Mixed, seat_hold::SERVICE) | (_, payment::SERVICE) => 2,
        _ => 1,
    }
}
