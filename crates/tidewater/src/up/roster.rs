//! The nodes that one `up` runs. There are more of them when the cluster grows.

use std::{thread, time::Duration};

use super::say;
use crate::{
    NodeId, NodeInfo,
    cluster::{Folder, Place, Plan, Ports},
};

const LOOK_EVERY: Duration = Duration::from_millis(200);

pub struct Roster {
    pub folder: Folder,
    pub program: String,
    pub node_arguments: Vec<String>,
    pub ports: Ports,
}

impl Roster {
    /// The plan's local nodes after the first `known`.
    pub fn nodes(&self, plan: &Plan, known: usize) -> Vec<NodeInfo> {
        plan.local_nodes().skip(known).map(|(node, place)| self.describe(plan, node, place)).collect()
    }

    /// A node whose port is taken keeps failing to start until the port is free, like any other.
    pub fn reclaim_ports(&mut self, plan: &Plan, known: usize) {
        let places = plan.local_nodes().skip(known).map(|(_, place)| place);
        for address in places.flat_map(Place::addresses) {
            self.ports.reclaim(address).unwrap_or_else(|error| say(format_args!("{error}")));
        }
        self.reserve_ports(plan);
    }

    pub fn reserve_ports(&self, plan: &Plan) {
        if plan.machine.is_none() {
            self.ports.reserve_for(self.folder.path());
        }
    }

    fn describe(&self, plan: &Plan, node: NodeId, place: &Place) -> NodeInfo {
        let (layout, dir) = (&plan.layout, self.folder.path().display().to_string());
        let zone = layout.has_zones().then(|| layout.zone_of(node).into());
        let (role, node) = (layout.role(node).into(), layout.node(node));
        let command = [&self.program, "node", "--dir", &dir, "--name", &node.name].map(String::from);
        NodeInfo {
            name: node.name.clone(),
            role,
            machine: place.machine.clone(),
            zone,
            pid: 0,
            listen: place.listen,
            ingress: plan.ingress_url(place),
            data: self.folder.data(&node.name),
            command: [&command[..], &self.node_arguments].concat(),
        }
    }
}

/// Whichever of the folder's nodes first hears that the cluster has grown rewrites the plan. This passes each version
/// on, for as long as `take` wants more.
pub fn watch_plan(folder: &Folder, mut take: impl FnMut(Plan) -> bool) {
    let mut seen = None;
    loop {
        let version = folder.plan_version();
        if version != seen
            && let Ok(plan) = folder.plan()
        {
            seen = version;
            if !take(plan) {
                return;
            }
        }
        thread::sleep(LOOK_EVERY);
    }
}
