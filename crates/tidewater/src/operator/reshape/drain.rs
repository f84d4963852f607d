//! `drain`, `undrain` and `decommission`.

use std::collections::BTreeSet;

use super::{Session, unreadiness};
use crate::{
    Error,
    cluster::zones,
    operator::{printable, workflows::encode},
};

fn path(machine: &str, order: &str) -> String {
    format!("/v1/machines/{}/{order}", encode(machine))
}

impl Session {
    pub(super) fn drain(&self, machine: &str) -> Result<(), Error> {
        let (layout, nodes, drained) = (&self.shape.layout, self.nodes_on(machine)?, self.drained()?);
        let left_out = layout.left_out_nodes();
        let staying = || {
            layout
                .node_ids()
                .filter(|node| !nodes.contains(node) && !left_out.contains(node) && !drained.contains(node))
        };
        if staying().map(|node| layout.node(node).machine).collect::<BTreeSet<_>>().len() < layout.replicas.most() {
            return Err(Error::NoRoomToDrain(
                machine.into(),
                if layout.replicas.most() == 3 { "three" } else { "five" },
            ));
        }
        layout.check_room_for_coordinator(staying())?;
        let names: BTreeSet<_> = nodes.iter().map(|&node| &layout.node(node).name).collect();
        self.remote.post::<()>(&path(machine, "drain"))?;
        self.wait_until(&format!("draining {machine}"), || {
            let shards = self.shards()?;
            let obstacles = shards.iter().map(|shard| {
                let left = shard.replicas.iter().find(|replica| names.contains(replica));
                (&shard.name, left.map(|node| format!("still has a replica on {node}")).or_else(|| unreadiness(shard)))
            });
            Ok(obstacles.collect())
        })?;
        let shards = self.shards().unwrap_or_default();
        zones::warnings(layout, &shards).iter().for_each(|warning| eprintln!("{}", printable(warning)));
        Ok(())
    }

    pub(super) fn decommission(&self, machine: &String) -> Result<(), Error> {
        self.drain(machine)?;
        self.wait_until(&format!("decommissioning {machine}"), || {
            let is_done: bool = self.remote.post(&path(machine, "decommission"))?;
            Ok([(machine, (!is_done).then(|| "is not struck off yet".into()))].into_iter().collect())
        })
    }

    pub(super) fn undrain(&mut self, machine: &str) -> Result<(), Error> {
        let nodes = self.nodes_on(machine)?;
        self.remote.post::<()>(&path(machine, "undrain"))?;
        while self.is_local && nodes.iter().any(|node| self.shape.layout.unused_nodes().contains(node)) {
            if self.take_back_undrained_nodes()? {
                break;
            }
        }
        self.rebalance()
    }
}
