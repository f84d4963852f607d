//! Fetching a cluster's layout from its other machines, for a machine that has none or has missed a growth.

use std::{net::SocketAddr, sync::mpsc, thread};

use serde::{Deserialize, Serialize};

use super::{Folder, Plan, Topology};
use crate::{
    NodeId,
    http::operator::reshaping::{DRAINED, FOUNDED},
    remote::Remote,
};

/// What a machine must be told in order to take part in a cluster that exists.
#[derive(Serialize, Deserialize)]
pub struct Founded {
    pub cluster: String,
    pub shape: Topology,
    /// That of the machine which answered. A shard whose replicas are all on new machines has no other source for it.
    #[serde(default)]
    pub retention_hours: Option<u64>,
    /// Where each node last ran. The shape's places follow the answering machine's file, which may have been edited since.
    #[serde(default)]
    pub claimed_addresses: Vec<(NodeId, SocketAddr)>,
}

impl Founded {
    pub fn extends(&self, plan: &Plan) -> bool {
        self.cluster == plan.cluster && self.shape.layout.extends(&plan.layout)
    }
}

/// The nodes that the coordinator calls drained, which includes the decommissioned. None, if it does not answer.
pub fn drained_nodes(plan: &Plan, folder: &Folder) -> Vec<NodeId> {
    Remote::new(plan, folder).and_then(|remote| remote.get(DRAINED)).unwrap_or_default()
}

/// The first answer that `is_wanted`. Every ingress is asked at once, since any may be down, paused or behind.
pub fn ask(remote: &Remote, is_wanted: impl Fn(&Founded) -> bool) -> Option<Founded> {
    let (sender, answers) = mpsc::channel();
    for ingress in remote.each_ingress() {
        let sender = sender.clone();
        // An ingress for which no thread can be had counts as silent.
        thread::Builder::new().spawn(move || ingress.get(FOUNDED).map(|founded| sender.send(founded).ok())).ok();
    }
    drop(sender);
    answers.into_iter().find(is_wanted)
}
