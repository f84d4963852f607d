//! An operator who grows, drains, rebalances and restarts the cluster in the middle of the storm.

use tidewater_protocol::{Growth, Layout, MILLISECOND, Micros, NodeId, Request, ShardId, ShardRequest};

use super::{Fault, Plan, Run, Sequel};
use crate::Workload;

pub(super) enum Change {
    Grow,
    Drain { drained: bool },
    Rebalance,
    Leave,
    Ambush(ShardId),
}

impl<W: Workload> Run<W> {
    pub(super) fn plan_changes(&mut self, storm: Micros) {
        self.ambushes = self.dice.within(0..=20);
        let mut changes: Vec<Change> = (0..self.dice.within(1..=3)).map(|_| Change::Grow).collect();
        for _ in 0..self.dice.within(0..=4) {
            changes.push(match self.dice.below(5) {
                0 | 1 => Change::Drain { drained: self.dice.chance(0.7) },
                2 => Change::Rebalance,
                _ => Change::Leave,
            });
        }
        for change in changes {
            let delay = self.dice.within(0..=storm * 3 / 4);
            self.plan(delay, Plan::Change(change));
        }
    }

    pub(super) fn change(&mut self, change: Change) {
        let (layout, node) = (self.cluster.layout().clone(), self.dice.pick(&self.cluster.nodes()));
        match change {
            Change::Grow => self.grow(&layout, node),
            Change::Drain { drained } => {
                let nodes = layout.node_ids().filter(|&it| layout.node(it).machine == layout.node(node).machine);
                self.send(Request::Shard(
                    ShardId::COORDINATOR,
                    ShardRequest::Drain { nodes: nodes.collect(), drained },
                ));
            }
            Change::Rebalance => self.send(Request::Rebalance),
            Change::Leave => {
                self.cluster.leave(node);
                let delay = self.fault_span();
                self.plan(delay, Plan::FollowUp(Sequel::Crash(vec![node])));
            }
            Change::Ambush(shard) => {
                self.unlucky_shard = shard;
                let fault = self.dice.pick(&Fault::MENU);
                self.strike(fault);
            }
        }
    }

    fn grow(&mut self, layout: &Layout, first: NodeId) {
        let mut growth = Growth::default();
        growth.machines.extend(self.dice.chance(0.4).then(|| format!("m{}", layout.machines.len())));
        if layout.has_zones() {
            growth
                .zones
                .extend(growth.machines.iter().map(|machine| (machine.clone(), format!("z{}", self.dice.below(4)))));
            growth.leader_zone = self.dice.pick(&[None, None, Some(""), Some("z0"), Some("z1")]).map(Into::into);
        }
        let surely = 1 + self.dice.below(layout.services.len() - 1);
        for (number, service) in layout.services.iter().enumerate().skip(1) {
            if number == surely || self.dice.chance(0.25) {
                growth
                    .shards
                    .push((service.name.clone(), layout.instance_count(service) + self.dice.pick(&[1, 1, 2, 3])));
            }
        }
        self.cluster.grow(&growth, first).expect("the growth is within the limits");
        self.bad_disks.note_new_shards(&self.cluster, layout.shards.len());
    }

    /// A stage of a split lasts a few flushes, so neither work nor faults would often meet it by chance.
    pub(super) fn ambush_split(&mut self, child: ShardId) {
        let Some((parent, _)) = self.cluster.layout().parent(child).filter(|_| self.ambushes > 0) else { return };
        self.ambushes -= 1;
        let span = 3 * self.cluster.settings().flush + 3 * MILLISECOND;
        for _ in 0..self.dice.within(2..=12) {
            let delay = self.dice.within(0..=span);
            self.plan(delay, Plan::SendNew);
        }
        if self.dice.chance(0.5) {
            let (delay, victim) = (self.dice.magnitude(1..=span), self.dice.pick(&[parent, child]));
            self.plan(delay, Plan::Change(Change::Ambush(victim)));
        }
    }
}
