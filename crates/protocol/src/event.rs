//! What a node tells its host about itself: for logs, metrics and the simulator's checks.

use crate::{HealthFault, Incarnation, Loss, NodeId, RunId, ShardId, Trace};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// This node began to serve the shard.
    Leading {
        shard: ShardId,
        incarnation: Incarnation,
    },
    Deposed {
        shard: ShardId,
        incarnation: Incarnation,
    },
    /// A restarted replica has caught up, and may vote again.
    Trusted {
        shard: ShardId,
    },
    /// A replica has had no leader for some seconds, and cannot restart its shard without these nodes. It repeats.
    Waiting {
        shard: ShardId,
        nodes: Vec<NodeId>,
    },
    /// A replica could restart its shard, but has reason to think that work would be lost. It repeats.
    Halted {
        shard: ShardId,
        loss: Loss,
    },
    /// These nodes are decommissioned, and hold no replica.
    Decommissioned {
        nodes: Vec<NodeId>,
    },
    /// A replica has dropped its state, and rejoins like one with an empty disk.
    Damaged {
        shard: ShardId,
        reason: String,
    },
    /// A replica has committed entries, up to this index, that its leader lacks. It has stopped, and kept its disk.
    Diverged {
        shard: ShardId,
        leader: NodeId,
        commit: u64,
    },
    /// A replica can make no sense of its log or its state. It has kept its disk.
    Stopped {
        shard: ShardId,
        reason: String,
        /// Until the node's next boot. Otherwise it soon tries again.
        is_for_good: bool,
    },
    /// This much has been logged while checkpoints wait to be saved, so their replicas are held back. It repeats.
    StoreBehind {
        bytes: usize,
    },
    /// This node has changed its mind about a peer. `None` is well.
    PeerHealth {
        node: NodeId,
        ailment: Option<HealthFault>,
    },
    /// This node now reaches another through a relay, or else directly again.
    Detour {
        to: NodeId,
        via: Option<NodeId>,
    },
    /// A follower that only logs has taken its leader's checkpoint.
    IncrementTaken {
        shard: ShardId,
        index: u64,
    },
    SnapshotInstalled {
        shard: ShardId,
        index: u64,
    },
    /// The shard's rows change faster than this replica takes its copy of them, so that begins again.
    SnapshotOutrun {
        shard: ShardId,
        to: NodeId,
    },
    /// The change in the log entry with this index has committed.
    MembersChanged {
        shard: ShardId,
        index: u64,
        voters: Vec<NodeId>,
        /// A replica that has no vote until it answers again.
        suspended: Option<NodeId>,
        /// Whether the voters can restart without that replica yet.
        is_recorded: bool,
    },
    /// This node no longer holds a replica of the shard.
    Retired {
        shard: ShardId,
    },
    /// A leader discarded this many actions on learning of a cut.
    RolledBack {
        shard: ShardId,
        actions: usize,
    },
    /// A new leader has heard from so many carriers, and logs so many records that only they held.
    Rescued {
        shard: ShardId,
        carriers: usize,
        records: usize,
    },
    /// A new leader has waited for seconds for these carriers, and serves nothing until they answer. It repeats.
    AwaitingCarriers {
        shard: ShardId,
        carriers: Vec<ShardId>,
    },
    /// The split that makes this shard has come to a new stage.
    Split {
        child: ShardId,
        stage: SplitStage,
    },
    /// A shard holds so many runs that children wait to start. It repeats.
    ChildrenPutOff {
        shard: ShardId,
        times: usize,
    },
    /// Whether new workflows are refused from now on, since most of some shard's replicas are short of disk space.
    DisksAreShort(bool),
    /// So many of a home's runs wait for memory, until those with these ids have ended or others make room. It repeats.
    ShortOfMemory {
        shard: ShardId,
        runs: usize,
        first: Vec<String>,
    },
    /// A workflow cannot go on, because its code panicked or no longer matches its journal.
    Paused {
        run: RunId,
        id: String,
        why: String,
    },
    /// So many of a home's runs have long waited for a step or a worker. It repeats.
    Stuck {
        shard: ShardId,
        runs: usize,
        oldest: String,
        why: String,
    },
    /// So many attempts of an effect have been unclear since it was last said, the latest for this reason.
    CallsUnclear {
        shard: ShardId,
        effect: String,
        attempts: u64,
        why: String,
    },
    /// Only with [`Settings::trace`](crate::Settings::trace).
    Trace(Trace),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SplitStage {
    Copying,
    /// The parent goes on from where an earlier attempt had got to.
    Resumed,
    /// The parent no longer knows which rows have changed since the child was given them.
    StartedOver,
    /// The parent holds the moving keys' work back.
    Frozen,
    /// That took too long, so the parent serves them again, and will try later.
    Thawed,
    Released,
    Serving,
}
