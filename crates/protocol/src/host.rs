//! The boundary between the protocol and whatever runs it: a real process, or the simulator.
//!
//! The host has the [`Node`](crate::Node) route each [`Input`] to its threads. It feeds each
//! [`ShardThread`](crate::ShardThread) its inputs, then polls it and carries out the [`Output`]s. It keeps the order of
//! both, except as their [`Class`](crate::Class) says.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    BlockPacker, BlocksOfView, CallAnswer, ChangedRows, ConnectionId, Event, Layout, Message, Micros, NodeId,
    OutsideCall, Request, Response, RowBlocks, RowQuery, ShardId, StoredFiles, ThreadId, WallTime, WorkerAction,
    WorkerEvent, health::Health,
};

#[derive(Debug)]
pub enum Input {
    /// Messages may be lost, late, repeated or reordered.
    Message { from: NodeId, message: Message },
    /// A connection with this peer broke or was refused. Only a hint, which makes failover quick.
    LinkLost(NodeId),
    /// The peer's machine says that nothing listens there. Only a hint, which ends the wait for its testimony.
    Gone(NodeId),
    /// Gets exactly one [`Output::Respond`] with the same ticket, in bounded time.
    Request { ticket: u64, request: Request },
    /// This flush and all before it are on disk.
    Flushed { number: u64 },
    /// Another thread has added to the log, so a flush may be due.
    Appended,
    /// From the main thread, which has changed its verdict on the node's peers.
    Health(Arc<Health>),
    /// Likewise its measure of the network's round trip.
    RoundTrip(Micros),
    /// From the node's [`Detours`](crate::Detours): a probe has been to this node and back.
    Echo { from: NodeId, took: Micros },
    /// Some thread of the node has lately had no time to spare. Give it every 50 ms, for as long as that lasts.
    Busy,
    /// The oldest unanswered [`Output::Store`] of this shard is on disk, and visible to reads.
    Stored { shard: ShardId },
    /// The answer to an [`Output::Fetch`].
    Fetched { shard: ShardId, ticket: u64 },
    /// A copy of the shard that was not [ready](ShardCopy::is_ready) has another piece. Likewise for its [`RowBlocks`] and its
    /// [`FilePieces`](crate::FilePieces).
    CopyRead { shard: ShardId },
    /// The store has met damage in the shard's rows. It answers that shard's checkpoints without saving them, until an
    /// install has replaced the rows.
    Damaged { shard: ShardId, reason: String },
    /// How far the wall clock is ahead of the node's own, wrapping around. Unlike a time, that stays true while it waits
    /// for a busy thread. Give it at the start, and again now and then, since the clock may be set.
    WallClock { ahead: WallTime },
    /// A failure is that of the application's own code.
    OutsideAnswered { ticket: u64, answer: CallAnswer },
    /// A call under way has [emitted](crate::take_emitted) these. Give them in order, and ahead of its answer.
    OutsideEmitted { ticket: u64, items: Vec<crate::Emitted> },
    /// The host keeps the order of one connection's events.
    Worker { connection: ConnectionId, event: WorkerEvent },
    /// A later version of the layout. The host must give it ahead of any message from a node that has it, and must
    /// never again boot this node with an earlier one.
    Grow(Arc<Layout>),
    /// The process is about to stop, so the node hands over what it leads. It goes on working as a follower.
    Leave,
    /// All the nodes whose free disk space is under their reserve.
    ShortOfSpace(Vec<NodeId>),
    /// All the nodes that the host knows to be decommissioned. It keeps that list apart from the coordinator's disks.
    Decommissioned(Vec<NodeId>),
}

pub enum Output {
    /// Best effort: the host may drop it.
    Send {
        to: NodeId,
        message: Message,
    },
    /// For another thread of this node.
    Local {
        thread: ThreadId,
        input: Input,
    },
    /// Start this flush now. Numbers are consecutive, and the node has already paced them.
    Flush {
        number: u64,
        bytes: Vec<u8>,
    },
    /// Flushes numbered below this are no longer needed.
    TrimLog {
        before: u64,
    },
    /// A shard's changes are carried out in order, each atomically, away from the node's thread.
    Store {
        shard: ShardId,
        change: StoreChange,
    },
    /// Read this stored row away from the node's threads, so that it is no longer [cold](Store::try_get).
    Fetch {
        shard: ShardId,
        key: Bytes,
        ticket: u64,
    },
    /// Make this call once, through [`LinkedCode::call_outside`](crate::LinkedCode::call_outside).
    CallOutside {
        ticket: u64,
        call: OutsideCall,
    },
    Worker {
        connection: ConnectionId,
        action: WorkerAction,
    },
    Respond {
        ticket: u64,
        response: Response,
    },
    Event(Event),
    /// For an [`Applier`](crate::Applier), away from the node's thread.
    Apply(crate::Batch),
    /// Something large, to be freed away from the node's thread.
    Dispose(Box<dyn Send>),
}

pub type Row = (Bytes, Bytes);

/// A row, or the key of a deleted one.
pub type StoredEntry = (Bytes, Option<Bytes>);

/// A shard's saved state is its rows and one opaque *head*, which says how much of the log the rows reflect.
#[derive(Clone, Debug)]
pub enum StoreChange {
    /// Changes the rows and replaces the head.
    Checkpoint { rows: Arc<ChangedRows>, head: Bytes },
    /// Opens an empty staging area, dropping any earlier one. Reads do not see it, and a restart forgets it.
    BeginInstall,
    /// Adds rows to the staging area. Keys ascend within a call and from call to call.
    InstallRows(Vec<Row>),
    /// Adds the next pieces of another replica's [`ShardCopy`] to the staging area, which then takes no rows.
    InstallPieces(Vec<Bytes>),
    /// Replaces the shard's rows with the staged ones, and its head with this.
    FinishInstall { head: Bytes },
    /// Like a checkpoint, whose changes are the staged pieces of an [increment](Store::begin_increment).
    FinishIncrement { head: Bytes },
    /// Keeps the rows and the head as they are now, with the log that follows them, where no read or restart finds them.
    SetAside { why: String, log: Bytes },
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// The node cannot go on.
    #[error("the settled store failed: {0}")]
    Failed(String),
    /// What was read is not what was written. The shard's replica starts over, and the others go on.
    #[error("the saved state of shard {} is damaged: {reason}", shard.0)]
    Damaged { shard: ShardId, reason: String },
    /// It is what was written, but the replica can make nothing of it. It stops, and the others go on.
    #[error("the state of shard {} makes no sense: {reason}", shard.0)]
    Senseless { shard: ShardId, reason: String },
}

impl StoreError {
    pub(crate) fn shard(&self) -> Option<ShardId> {
        match self {
            StoreError::Failed(_) => None,
            StoreError::Damaged { shard, .. } | StoreError::Senseless { shard, .. } => Some(*shard),
        }
    }
}

/// Reads of the settled store. They may or may not see a change that has not been answered yet.
pub trait Store {
    fn get(&self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// `None` if the row is *cold*: finding it would mean waiting for the disk.
    fn try_get(&self, shard: ShardId, key: &[u8]) -> Option<Result<Option<Bytes>, StoreError>> {
        Some(self.get(shard, key))
    }

    /// One consistent view of a shard, unaffected by later changes: its head, and its rows from `first` upward.
    fn view(&self, shard: ShardId, first: &[u8]) -> Result<StoreView, StoreError>;

    /// Begins to read many of the shard's rows, as they were last saved. `None` if it cannot just now.
    fn read_ahead(&self, shard: ShardId, query: RowQuery) -> Result<Option<Box<dyn RowBlocks>>, StoreError> {
        Ok(Some(Box::new(BlocksOfView(self.view(shard, query.start())?, BlockPacker::new(query)))))
    }

    /// Holds on to the shard's files, as they were last saved. `None` if it has none.
    fn files(&self, _: ShardId) -> Result<Option<Box<dyn StoredFiles>>, StoreError> {
        Ok(None)
    }

    /// Begins a copy of the shard as it was last saved. `None` if it never was.
    fn begin_copy(&self, _: ShardId) -> Result<Option<Box<dyn ShardCopy>>, StoreError> {
        Ok(None)
    }

    /// Begins a copy of only what the shard's last checkpoint has changed. `None` if the store no longer has that apart.
    fn begin_increment(&self, _: ShardId) -> Result<Option<Box<dyn ShardCopy>>, StoreError> {
        Ok(None)
    }

    /// Room for a copy of the shard to be staged, until the result is dropped. `None` if the copy must wait.
    fn claim_room_for_copy(&self, _: ShardId) -> Option<Box<dyn Send>> {
        Some(Box::new(()))
    }

    /// Whether that copy is about to fill the disk all the same.
    fn is_copy_out_of_room(&self, _: ShardId) -> bool {
        false
    }

    /// Whether the shard's rows may hide damage: the store has yet to read them through, or has found some.
    fn is_unchecked(&self, _: ShardId) -> bool {
        false
    }
}

/// A shard's saved state, as pieces from which another replica's store makes the same. Only the store knows what is in them.
pub trait ShardCopy {
    /// Whether [`next_piece`](Self::next_piece) would not wait for the disk. If it would, an [`Input::CopyRead`] follows.
    fn is_ready(&mut self) -> bool {
        true
    }

    /// `None` once the pieces so far add up to the rows that go with the [`head`](Self::head).
    fn next_piece(&mut self) -> Result<Option<Bytes>, StoreError>;

    /// Adds the checkpoints that have been saved since the copy began or last moved on.
    fn move_on(&mut self) -> Result<(), StoreError>;

    fn head(&self) -> Bytes;

    /// About how large the pieces are that are still to come.
    fn unsent_bytes(&self) -> u64;
}

pub struct StoreView {
    /// `None` for a shard that was never saved.
    pub head: Option<Bytes>,
    /// In key order. A deleted row comes without a value until the store has merged it away, so that a reader can stop
    /// in the middle of a long stretch of them.
    pub entries: Box<dyn Iterator<Item = Result<StoredEntry, StoreError>>>,
}

/// What a node finds on its disk when it starts. It may be empty, or older than what the node once had.
#[derive(Debug, Default)]
pub struct Recovered {
    /// The valid flushes, oldest first, with consecutive numbers.
    pub flushes: Vec<(u64, Bytes)>,
    /// The number that the log expects next.
    pub next_flush: u64,
    pub heads: Vec<(ShardId, Bytes)>,
    /// Flushes that had ended were lost to damage, at this start or an earlier one, and the log went on from this number.
    pub damaged_at: Option<u64>,
    /// The logs of shards that were [set aside](StoreChange::SetAside), and that an operator has put back.
    pub put_back: Vec<(ShardId, Bytes)>,
    /// How long ago a node last ran on this disk, if that shows. It only dates incidents.
    pub down_for: Option<Micros>,
    /// The node has saved that it is decommissioned. It runs no replica, whatever its disk holds.
    pub is_decommissioned: bool,
}
