//! Translation between our types and the Raft library's.

use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{self, ConfState, EntryType, HardState, MessageType},
};

use crate::{
    NodeId, codec,
    log::{Entry, EntryId, Log, Payload},
    message::{RaftKind, RaftMessage},
};

const KINDS: [(RaftKind, MessageType); 9] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// The library keeps zero for "nobody".
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|node| NodeId(node as u16))
}

pub fn to_raft_entry(entry: &Entry) -> eraftpb::Entry {
    let mut converted = eraftpb::Entry { term: entry.id.term, index: entry.id.index, ..Default::default() };
    match &entry.payload {
        Payload::Items(items) => converted.data = items.clone(),
        Payload::Members(members) => {
            (converted.entry_type, converted.context) = (EntryType::EntryConfChangeV2, codec::encode(members));
        }
    }
    converted
}

pub fn from_raft_entry(entry: eraftpb::Entry) -> Entry {
    let payload = match entry.entry_type {
        EntryType::EntryNormal => Payload::Items(entry.data),
        _ => Payload::Members(codec::decode(&entry.context).expect("this process encoded it")),
    };
    Entry { id: EntryId { term: entry.term, index: entry.index }, payload }
}

pub fn to_raft_message(from: NodeId, to: u64, message: &RaftMessage) -> eraftpb::Message {
    eraftpb::Message {
        msg_type: KINDS[message.kind as usize].1,
        from: raft_id(from),
        to,
        term: message.term,
        log_term: message.at.term,
        index: message.at.index,
        entries: message.entries.iter().map(to_raft_entry).collect(),
        commit: message.commit.index,
        commit_term: message.commit.term,
        reject: message.rejection.is_some(),
        reject_hint: message.rejection.unwrap_or(0),
        context: if message.is_handover { raft::CAMPAIGN_TRANSFER.into() } else { Default::default() },
        ..Default::default()
    }
}

pub fn from_raft_message(message: eraftpb::Message) -> Option<(NodeId, RaftMessage)> {
    let converted = RaftMessage {
        kind: KINDS.iter().find(|(_, known)| *known == message.msg_type)?.0,
        term: message.term,
        at: EntryId { term: message.log_term, index: message.index },
        entries: message.entries.into_iter().map(from_raft_entry).collect(),
        commit: EntryId { term: message.commit_term, index: message.commit },
        rejection: message.reject.then_some(message.reject_hint),
        is_handover: message.context == raft::CAMPAIGN_TRANSFER,
        // The library has no use for this field in a vote.
        candidate_boot: message.request_snapshot,
        may_wait: false,
    };
    Some((node_id(message.to)?, converted))
}

/// The log, as the library reads it.
pub struct Storage {
    pub log: Log,
    initial: RaftState,
}

impl Storage {
    pub fn new(log: Log, term: u64, commit: u64, conf_state: ConfState) -> Storage {
        let hard_state = HardState { term, commit, ..Default::default() };
        Storage { log, initial: RaftState { hard_state, conf_state } }
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        most_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base().index {
            return Err(StorageError::Compacted.into());
        }
        let (most_bytes, mut bytes) = (most_bytes.into().unwrap_or(u64::MAX), 0);
        let has_room = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.size() as u64;
            before <= most_bytes
        };
        Ok(self
            .log
            .entries_after(low - 1)
            .take((high - low) as usize)
            .take_while(has_room)
            .map(to_raft_entry)
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = if index < self.log.base().index { StorageError::Compacted } else { StorageError::Unavailable };
        self.log.id_at(index).map(|id| id.term).ok_or(missing.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last().index)
    }

    /// Snapshots are far larger than a message, and travel outside the library.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
