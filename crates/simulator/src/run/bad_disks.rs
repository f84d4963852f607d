//! Old, empty and corrupt disks, within what the design promises to survive: one in a replica group at a time.
//!
//! Former members' disks are fair game.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{Event, NodeId, ShardId};

use crate::{Cluster, Dice, DiskCopy};

#[derive(Default)]
pub(super) struct BadDisks {
    backups: BTreeMap<NodeId, DiskCopy>,
    /// Disks just as a boot left them, when the next boot began on a copy. Nothing on them tells of that one.
    left_behind: BTreeMap<NodeId, DiskCopy>,
    /// Replicas that got a bad disk, and have been neither trusted nor retired since.
    unhealed: BTreeSet<(ShardId, NodeId)>,
}

/// A learner counts once its promotion is on a member's disk, since that member cannot know that it has not committed.
fn may_vote(cluster: &Cluster, node: NodeId, shard: ShardId) -> bool {
    cluster.members(shard).contains(&node) || cluster.half_promoted(shard) == Some(node)
}

impl BadDisks {
    /// Takes a backup of some nodes, to put back later.
    pub fn back_up(&mut self, cluster: &Cluster, dice: &mut Dice) {
        for node in cluster.nodes().into_iter().filter(|_| dice.chance(0.15)) {
            self.backups.insert(node, cluster.copy_disk(node));
        }
    }

    /// Moves a node that is down to a copy of its disk, as to another host, and keeps the original to put back later.
    pub fn leave_behind(&mut self, cluster: &Cluster, node: NodeId) {
        self.left_behind.entry(node).or_insert_with(|| cluster.copy_disk(node));
    }

    /// Spoils the disk of a node that is down, unless another in one of its groups is still bad.
    pub fn spoil(&mut self, cluster: &mut Cluster, dice: &mut Dice, node: NodeId) {
        let mut groups = cluster.layout().shard_ids().filter(|&shard| may_vote(cluster, node, shard));
        if groups.any(|shard| self.is_another_bad(cluster, node, shard)) {
            return;
        }
        // It may be on its way into any group.
        self.unhealed.extend(cluster.layout().shard_ids().map(|shard| (shard, node)));
        if let Some(original) = self.left_behind.remove(&node) {
            cluster.coverage.mark("disk that missed a boot");
            cluster.replace_disk(node, original);
        } else if let Some(backup) = self.backups.remove(&node) {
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

    /// A disk that is still bad when shards are added is bad in their groups too, since its mark of damage covers them.
    pub fn note_new_shards(&mut self, cluster: &Cluster, earlier_shards: usize) {
        let unhealed = self.unhealed.iter().filter(|(shard, node)| cluster.members(*shard).contains(node));
        for node in BTreeSet::from_iter(unhealed.map(|&(_, node)| node)) {
            self.unhealed.extend(cluster.layout().shard_ids().skip(earlier_shards).map(|shard| (shard, node)));
        }
    }

    /// Damages one shard's saved rows, unless another disk in its group is still bad.
    pub fn damage_table(&self, cluster: &mut Cluster, node: NodeId, shard: ShardId) {
        if cluster.members(shard).contains(&node) && !self.is_another_bad(cluster, node, shard) {
            cluster.damage_table(node, shard);
        }
    }

    fn is_another_bad(&self, cluster: &Cluster, node: NodeId, shard: ShardId) -> bool {
        let is_unhealed = |other| self.unhealed.contains(&(shard, other)) && may_vote(cluster, other, shard);
        let mut others = cluster.nodes().into_iter().filter(|&other| other != node);
        others.any(|other| is_unhealed(other) || cluster.has_damaged_table(other, shard))
    }

    pub fn notice(&mut self, cluster: &Cluster, node: NodeId, event: &Event) {
        match event {
            Event::Damaged { shard, .. } => self.unhealed.insert((*shard, node)),
            // An old disk may obey a late notice from before the node was a member again. That mends nothing.
            Event::Retired { shard } if cluster.members(*shard).contains(&node) => false,
            Event::Trusted { shard } | Event::Retired { shard } => self.unhealed.remove(&(*shard, node)),
            _ => false,
        };
    }
}
