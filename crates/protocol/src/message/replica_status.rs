//! What a replica answers when the cluster is inspected.

use serde::{Deserialize, Serialize};

use crate::{
    Depth, HealthFault, Incarnation, Layout, Loss, Micros, NodeId, ShardId,
    log::{EntryId, Lineage, Members},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub is_trusted: bool,
    pub has_diverged: bool,
    /// Why it has stopped, if it can make no sense of its log or its state.
    pub stopped: Option<String>,
    pub is_serving: bool,
    /// Its saved rows may hide damage.
    pub is_unchecked: bool,
    pub term: Incarnation,
    pub members: Members,
    pub unsaved_entries: u64,
    pub undecided_actions: u64,
    /// How many lines' records its leader keeps for other shards.
    pub carried_lines: u64,
    /// The carriers whose answers it awaits, if it has won an election and cannot serve without them.
    pub awaited_carriers: Vec<ShardId>,
    pub waiting_for_memory: u64,
    pub filling: Option<u64>,
    /// From a leader: how often its shard has been split.
    pub depth: Depth,
    /// From a leader: the voters whose disks are not known to hold all that was committed a second ago, and
    /// the former members that still have outside calls under way. Also the successors, if it must leave and none can be elected.
    /// From a replica with no leader: the nodes that it must hear from.
    pub waiting_for: Vec<NodeId>,
    pub stalled_for: Option<Micros>,
    /// What its node finds wrong with the other members. It names itself if its disk hangs.
    pub unwell: Vec<(NodeId, HealthFault)>,
    /// The term of the last commit that it knows of.
    pub committed_in: Incarnation,
    /// From a replica with the best log and no leader: why it does not restart the shard.
    pub halted: Option<Loss>,
    /// Unless it has a leader, or is swapping its store.
    pub holdings: Option<Box<Holdings>>,
    /// From the coordinator's leader: what it knows of the shards that have had a leader.
    pub register: Vec<(ShardId, Incarnation, Members)>,
}

/// What a replica could bring to a restart of its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub boot: u64,
    /// By its own clock.
    pub at: Micros,
    pub last: EntryId,
    pub commit: EntryId,
    pub lineage: Lineage,
    pub newest_members: Members,
    pub last_override: Incarnation,
    pub may_start: bool,
    /// The version of the members that last left it out. It votes under no earlier ones.
    pub removal: Option<EntryId>,
    /// The other replicas whose reports reach it.
    pub hears: Vec<NodeId>,
}

impl ReplicaStatus {
    pub(crate) fn takes_no_part(&self) -> bool {
        self.has_diverged || self.stopped.is_some()
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        layout.has_shard(self.shard)
            && self.members.fits(layout)
            && self.waiting_for.iter().all(|&node| layout.has_node(node))
            && self.awaited_carriers.iter().all(|&shard| layout.has_shard(shard))
            && self.register.iter().all(|(_, _, members)| members.fits(layout))
            && self
                .holdings
                .iter()
                .all(|it| it.newest_members.fits(layout) && it.hears.iter().all(|&node| layout.has_node(node)))
    }
}
