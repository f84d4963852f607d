//! What the coordinator is told by nodes and replicas, and what it tells them.

use serde::{Deserialize, Serialize};

use crate::{
    Incarnation, Layout, Micros, NodeId, ShardId, ThreadId, WallTime,
    log::EntryId,
    speculation::ShardDescriptor,
    tallies::{Tally, TallyId},
};

/// From the coordinator, or an operator, to a shard's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Applies only to the members of this version.
    Replace {
        version: EntryId,
        leaving: NodeId,
        joining: NodeId,
    },
    HandOver {
        to: NodeId,
    },
    /// These nodes are never to be members again. It applies only once none of them is one.
    Decommission(Vec<NodeId>),
    /// The learner among the members of this version is not coming.
    GiveUp(EntryId),
}

impl Order {
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        match self {
            Order::Replace { joining: node, .. } | Order::HandOver { to: node } => layout.has_node(*node),
            Order::Decommission(nodes) => nodes.iter().all(|&node| layout.has_node(node)),
            Order::GiveUp(_) => true,
        }
    }
}

/// Goes to the coordinator with what the sender knows, and comes back with what the coordinator has saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub descriptor: ShardDescriptor,
    /// A digest of boot ids. They are random, so an answer that repeats it was given after all those boots began.
    pub boot_ids: u64,
}

/// How far into one coordinator's changes of descriptor a node has been told.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bookmark {
    pub coordinator: Incarnation,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub boot: u64,
    pub thread: ThreadId,
    /// How many the node has. Each speaks for itself alone.
    pub threads: u8,
    /// A node that saves nothing is of no more use to a shard than a dead one.
    pub is_disk_hung: bool,
    pub is_store_behind: bool,
    /// Its replicas have caught up, and its store has not fallen behind lately.
    pub is_ready_to_lead: bool,
    /// The voters that its leaders find behind. One whose entries are held up on the way cannot tell that itself.
    pub laggards: Vec<NodeId>,
    /// How long coordinators have answered this thread without a break, while its store kept up. A new one cannot know.
    pub steady_for: Micros,
    pub life: Life,
    /// By this the coordinator moves the times in the tallies to its own clock.
    pub sent: WallTime,
    /// Shards of which this node holds an empty replica.
    pub empty: Vec<ShardId>,
    /// Of the shards that it leads.
    pub descriptors: Vec<ShardDescriptor>,
    /// For each of those, the incarnation that it last saw at work, and how long ago.
    pub served: Vec<(ShardId, Incarnation, Micros)>,
    pub bookmark: Bookmark,
    pub tallies: Vec<(TallyId, Tally)>,
    /// Goes back in the reply, to say which tallies are safe.
    pub tallied: u64,
}

/// What a thread knows of its own absences. These are spans, so that no two clocks need agree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Life {
    pub up_for: Micros,
    /// Before this boot, if its disk shows that.
    pub down_for: Option<Micros>,
    /// If it has lately stood still: how long ago that began, and ended.
    pub last_pause: Option<(Micros, Micros)>,
    /// `None` unless all its replicas are caught up.
    pub caught_up_for: Option<Micros>,
    pub is_leaving: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusReply {
    pub boot: u64,
    pub thread: ThreadId,
    /// Those of the empty shards that have never had a leader. Empty disks alone must not found a shard.
    pub may_found: Vec<ShardId>,
    /// What changed between the status's bookmark and this one.
    pub descriptors: Vec<ShardDescriptor>,
    pub bookmark: Bookmark,
    pub tallied: u64,
}

impl Status {
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        let tallied = self.tallies.iter().flat_map(|(id, _)| [id.shard, id.reporter.0, id.previous]);
        self.empty
            .iter()
            .copied()
            .chain(self.served.iter().map(|it| it.0))
            .chain(tallied)
            .all(|shard| layout.has_shard(shard))
            && self.descriptors.iter().all(|descriptor| descriptor.fits(layout))
    }
}
