//! A node's part in changes that an operator asks for: growing, rebalancing, and stopping without loss.

use std::sync::Arc;

use super::{ShardThread, inspection::Inspection};
use crate::{
    Layout, NodeId, ShardId,
    message::{LeaderMessage, Order},
    replication::{RecoveredLog, Replica},
};

impl ShardThread {
    pub(super) fn grow(&mut self, layout: Arc<Layout>) {
        let context = &mut self.context;
        if !layout.extends(&context.layout) {
            return;
        }
        let new_shards = layout.shard_ids().skip(context.layout.shards.len());
        context.grow(layout.clone());
        if let Some(inspection) = &mut self.inspection {
            let earlier = std::mem::replace(inspection, Inspection::begin(context));
            (inspection.tickets, inspection.overrides) = (earlier.tickets, earlier.overrides);
            inspection.orders_init = earlier.orders_init;
        }
        for shard in new_shards.filter(|_| !self.is_decommissioned) {
            if layout.shard(shard).founders.iter().any(|&node| context.is_here(node, shard)) {
                let replica = Replica::new(shard, None, RecoveredLog::default(), context).expect("it starts empty");
                self.replicas.insert(shard, replica);
            }
        }
    }

    /// Asks every shard to hand over to its preferred leader. One that cannot, or need not, ignores it.
    pub(super) fn rebalance(&mut self) {
        for shard in self.context.layout.shard_ids() {
            let to = self.context.layout.shard(shard).preferred[0];
            self.context.send_to_leader(shard, LeaderMessage::Order(Order::HandOver { to }));
        }
    }

    pub fn has_no_replica(&self) -> bool {
        self.replicas.iter().all(|(_, replica)| replica.is_retired())
    }

    /// A coordinator that has begun again on empty disks has forgotten who was decommissioned.
    pub(super) fn remind_coordinator(&mut self) {
        let listed = &self.context.fates.descriptor(ShardId::COORDINATOR).members.decommissioned;
        let is_forgotten = |node: &NodeId| self.context.layout.has_node(*node) && !listed.contains(node);
        let nodes: Vec<NodeId> = self.decommissioned.iter().copied().filter(is_forgotten).collect();
        if !nodes.is_empty() {
            self.with_coordinator(|coordinator, leader, context| coordinator.decommission(nodes, leader, context));
        }
    }

    /// After [`Input::Leave`](crate::Input::Leave): whether it leads nothing that another node could take over,
    /// and has told its successors what became of its outside calls.
    pub fn has_handed_over(&self) -> bool {
        self.replicas.iter().all(|(_, replica)| replica.has_handed_over(&self.context))
    }

    /// Whether it waits for the first answer to an outside call, which a stop could therefore close.
    pub fn has_calls_under_way(&self) -> bool {
        self.replicas.iter().any(|(_, replica)| replica.has_calls_under_way())
    }
}
