//! What a thread's replicas may read and never change: the time, where they run, and what they run.

use std::sync::Arc;

use crate::{
    Boot, Catalog, Layout, Micros, NodeId, Quarantine, Router, Settings, ShardId, ThreadId, WallTime,
    code_host::CodeHost, health::Health,
};

pub struct Environment {
    pub now: Micros,
    /// What the wall clock is ahead of `now`, wrapping around.
    pub(super) wall_offset: WallTime,
    pub id: NodeId,
    pub thread: ThreadId,
    pub router: Arc<Router>,
    /// The boot id.
    pub boot: u64,
    pub layout: Arc<Layout>,
    /// It follows the layout, which has the workers' manifests.
    pub catalog: Arc<Catalog>,
    pub(super) built_in_catalog: Arc<Catalog>,
    pub(crate) code: Arc<dyn CodeHost>,
    pub quarantine: Arc<Quarantine>,
    pub settings: Settings,
    /// The node's share of its host's cores.
    pub cores: f32,
    /// Likewise of its memory, in bytes.
    pub memory: usize,
    /// How many share that memory, on all the node's threads, as of the last tick.
    pub replicas: usize,
    /// What this node and its peers think of each other.
    pub health: Arc<Health>,
    /// To the other nodes, on average. It is measured by messages that wait behind no work, so it is distance alone.
    pub round_trip: Micros,
    /// On this node's real disk, at present, up to a second. Unlike the round trip, it grows with the load.
    pub flush_takes: Micros,
    pub(super) busy_until: Micros,
    pub(super) this_thread_busy_until: Micros,
    /// Nothing has come in since the last poll, and the replica at hand may use the time.
    pub has_time_to_spare: bool,
    /// The process is about to stop.
    pub is_leaving: bool,
    /// The cluster has too little disk space for new workflows.
    pub are_disks_short: bool,
}

impl Environment {
    /// The changed rows at which a replica begins a checkpoint.
    pub fn checkpoint_rows(&self) -> usize {
        let least = self.settings.checkpoint_rows;
        (self.settings.node_checkpoint_rows / self.replicas.max(1)).clamp(least, least.saturating_mul(8))
    }

    /// The changed rows at which a leader takes no more work until its last checkpoint is saved.
    pub fn most_changed_rows(&self) -> usize {
        self.checkpoint_rows() + 7 * self.settings.checkpoint_rows
    }

    pub(super) fn new(now: Micros, boot: Boot, thread: ThreadId, quarantine: Arc<Quarantine>) -> Environment {
        let Boot { id, layout, router, catalog, code, settings, cores, memory, seed } = boot;
        let (wall_offset, has_time_to_spare, is_leaving) = Default::default();
        Environment {
            now,
            wall_offset,
            id,
            thread,
            router,
            boot: seed,
            layout,
            built_in_catalog: catalog.clone(),
            catalog,
            code,
            quarantine,
            settings,
            cores,
            memory,
            replicas: 0,
            health: Arc::default(),
            round_trip: 0,
            flush_takes: 0,
            busy_until: 0,
            this_thread_busy_until: 0,
            has_time_to_spare,
            is_leaving,
            are_disks_short: false,
        }
    }

    /// Whether some thread of this node has lately had no time to spare.
    pub fn is_busy(&self) -> bool {
        self.now < self.busy_until
    }

    pub fn is_this_thread_busy(&self) -> bool {
        self.now < self.this_thread_busy_until
    }

    /// Past this age, unsaved work is waited for instead of built upon. A commit takes one round trip, and learning of it another.
    pub fn speculation_window(&self) -> Micros {
        self.settings.speculation_window() + 2 * self.round_trip
    }

    pub fn wall_time(&self) -> WallTime {
        self.now.wrapping_add(self.wall_offset)
    }

    /// Whether this thread would get what is sent to the shard on that node.
    pub fn is_here(&self, node: NodeId, shard: ShardId) -> bool {
        node == self.id && self.router.thread_of(shard) == self.thread
    }
}
