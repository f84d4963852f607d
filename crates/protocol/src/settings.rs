//! The protocol's few settings, and every time limit that follows from them.
//!
//! No limit here decides what is true. A wrong one costs time or memory, never an answer.

use serde::{Deserialize, Serialize};

use crate::{MILLISECOND, Micros, SECOND, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How long a flush is expected to take.
    pub flush: Micros,
    /// How many flushes a node may have in flight.
    pub flush_depth: usize,
    /// Whether a result may move on before it is durable.
    pub speculate: bool,
    /// Whether a step's record may ride with its chain, to be made durable in the log of the shard that has the chain's barrier.
    /// It saves most flushes and all notices. It is off, since a shard that loses its leader then waits for other shards. Turn it on
    /// where many lightly loaded nodes spend their time on writes and wake-ups. See `journal/log-once.md`.
    pub log_once: bool,
    /// How long a replica with no leader waits before it stands. The limits on a node's silence are shares of it.
    pub election_timeout: Micros,
    /// How long a voter stays silent before the others take its vote away, so that they can restart without it.
    pub suspend_after: Micros,
    /// How long a node stays dead before its replicas are rebuilt elsewhere.
    pub replace_after: Micros,
    /// The longest that a changed shard goes without a checkpoint.
    pub checkpoint_interval: Micros,
    /// Changed rows that bring a checkpoint forward.
    pub checkpoint_rows: usize,
    /// On a node with few replicas, each waits for its share of this many instead, up to eight times as long. Larger
    /// checkpoints are merged fewer times.
    pub node_checkpoint_rows: usize,
    /// Whether the followers of a busy shard take their leader's checkpoints as files, and apply no entries. That spares 5 to 8
    /// per cent of the CPU, and is off because a failover must first apply the log, and the network carries more. Turn it on where
    /// cores are what limits a cluster. See `journal/cost-by-stage.md`.
    pub log_only_followers: bool,
    /// Bytes of log that a leader keeps for a lagging follower, before leaving it to a snapshot.
    pub retained_log_bytes: usize,
    /// Bytes of log or snapshot in one catch-up message. A page of a scan is half as long.
    pub chunk_bytes: usize,
    /// The runs that a shard may hold in memory before it refuses clients.
    pub live_runs: usize,
    /// How long a run sleeps in memory before it is evicted to the store. One whose timer is as near as that stays.
    pub evict_after: Micros,
    /// How much a shard's workflows may do in one turn. A wait or a journal's line is one unit.
    pub slice_units: usize,
    /// The least time for which an ended workflow is kept. After that its id is free again.
    pub retention: Micros,
    /// Whether the operator gave it for this start. If not, it shortens no shard's.
    pub is_retention_given: bool,
    /// Whether a few workflows a second are timed, for their timelines.
    pub timelines: bool,
    /// Whether to report every action as an [`Event`](crate::Event).
    pub trace: bool,
    /// If the cluster was restored, how many shards the backup had. They are never founded, whatever the disks lack.
    pub restored_shards: usize,
    /// When the cluster began, if that was from a backup.
    pub restored_at: Option<crate::WallTime>,
    /// The restored cluster had not begun when this node started, so that time moves on until it does.
    pub is_just_restored: bool,
    /// Whether a defect in a step fails the step. It is off, since the run could then not be mended by a deploy. It is for code that
    /// catches such failures (`journal/repair.md`).
    pub fails_on_defects: bool,
    /// Whether a run that succeeds keeps its steps' values, as others do. It is off, since each ending would grow by its journal.
    /// Turn it on to inspect or fork successes (`journal/repair.md`).
    pub keeps_values: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            flush: 8 * MILLISECOND,
            flush_depth: 16,
            speculate: true,
            log_once: false,
            election_timeout: 300 * MILLISECOND,
            suspend_after: 5 * SECOND,
            replace_after: 30 * SECOND,
            checkpoint_interval: 5 * SECOND,
            checkpoint_rows: 16_000,
            node_checkpoint_rows: 512_000,
            log_only_followers: false,
            retained_log_bytes: 128 << 20,
            chunk_bytes: 512 << 10,
            live_runs: 50_000,
            evict_after: SECOND,
            slice_units: 20_000,
            retention: 7 * 24 * 3_600 * SECOND,
            is_retention_given: false,
            timelines: true,
            trace: false,
            restored_shards: 0,
            restored_at: None,
            is_just_restored: false,
            fails_on_defects: false,
            keeps_values: false,
        }
    }
}

impl Settings {
    pub(crate) const ELECTION_TICKS: usize = 6;

    /// A shard that logs once asks followers what they carry, so they must keep up with its log.
    pub(crate) fn has_log_only_followers(&self) -> bool {
        self.log_only_followers && !self.log_once
    }

    /// Whether the shard's state must come from a backup. Only the coordinator's is not in one.
    pub fn is_restored(&self, shard: ShardId) -> bool {
        (1..=self.restored_shards).contains(&usize::from(shard.0))
    }

    /// With no speculation every step is durable before its chain moves on, so none is worth carrying.
    pub(crate) fn logs_once(&self) -> bool {
        self.log_once && self.speculate
    }

    /// Raft's clock. An election takes two flushes, so a slow disk stretches it.
    pub(crate) fn tick(&self) -> Micros {
        self.election_timeout.max(4 * self.flush) / Self::ELECTION_TICKS as u64
    }

    /// The election timeout, as stretched.
    pub(crate) fn election_span(&self) -> Micros {
        self.tick() * Self::ELECTION_TICKS as u64
    }

    /// The bytes that a node's replicas may log while they wait for their checkpoints to be saved.
    pub(crate) fn most_backlog(&self) -> usize {
        self.retained_log_bytes.max(self.chunk_bytes) / 2
    }

    /// How often a busy node pings its peers.
    pub(crate) fn ping_interval(&self) -> Micros {
        (self.election_timeout / 15).max(MILLISECOND)
    }

    /// The least silence of a node after which its followers replace it.
    pub(crate) fn least_silence(&self) -> Micros {
        6 * self.ping_interval()
    }

    /// Past this age, unsaved work is waited for instead of built upon, if the network adds nothing.
    pub(crate) fn speculation_window(&self) -> Micros {
        (3 * self.flush).max(self.flush + 17 * MILLISECOND)
    }

    /// How long a barrier waits for a notice before it asks.
    pub(crate) fn ask_after(&self) -> Micros {
        2 * self.flush + 30 * MILLISECOND
    }

    /// How long a sender first waits for an answer before it sends again.
    pub(crate) fn resend_after(&self) -> Micros {
        250 * MILLISECOND + self.flush * if self.speculate { 3 } else { 14 }
    }

    /// How long a new leader waits for a silent one to say what became of a call, before it closes it. Only that call's
    /// client waits, so this is most of what a client will.
    pub(crate) fn testimony_timeout(&self) -> Micros {
        4 * SECOND
    }

    /// How long a client waits before it is told to try again.
    pub fn request_timeout(&self) -> Micros {
        5 * SECOND + self.flush * if self.speculate { 8 } else { 24 }
    }
}
