//! Old, empty and corrupt disks, within what the design promises to survive: one in a replica group at a time.
//!
//! Former members' disks are fair game.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{Event, NodeId, ShardId};

use crate::{Cluster, Dice, DiskCopy};

#[derive(Default)]
pub(super) struct BadDisks {
    backups: BTreeMap<NodeId, DiskCopy>,
    /// Replicas that got a bad disk, and have been neither trusted nor retired since.
    unhealed: BTreeSet<(ShardId, NodeId)>,
}

impl BadDisks {
    /// Takes a backup of some nodes, to put back later.
    pub fn back_up(&mut self, cluster: &Cluster, dice: &mut Dice) {
        for node in cluster.nodes().into_iter().filter(|_| dice.chance(0.15)) {
            self.backups.insert(node, cluster.copy_disk(node));
        }
    }

    /// Spoils the disk of a node that is down, unless another in one of its groups is still bad.
    pub fn spoil(&mut self, cluster: &mut Cluster, dice: &mut Dice, node: NodeId) {
        let groups = cluster.layout().shard_ids().map(|shard| (shard, cluster.members(shard)));
        let is_bad = |shard, member| member != node && self.unhealed.contains(&(shard, member));
        if groups
            .filter(|(_, voters)| voters.contains(&node))
            .any(|(shard, voters)| voters.iter().any(|&voter| is_bad(shard, voter)))
        {
            return;
        }
        // It may be on its way into any group.
        self.unhealed.extend(cluster.layout().shard_ids().map(|shard| (shard, node)));
        if let Some(backup) = self.backups.remove(&node) {
            cluster.coverage.mark("old disk");
            cluster.replace_disk(node, backup);
        } else if dice.chance(0.5) {
            cluster.coverage.mark("empty disk");
            cluster.replace_disk(node, DiskCopy::default());
        } else {
            cluster.coverage.mark("corrupt log");
            cluster.corrupt_log(node);
        }
    }

    pub fn notice(&mut self, node: NodeId, event: &Event) {
        if let Event::Trusted { shard } | Event::Retired { shard } = event {
            self.unhealed.remove(&(*shard, node));
        }
    }
}
