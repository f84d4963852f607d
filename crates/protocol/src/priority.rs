//! What may wait behind what, on a link and at a thread. An overload queues work alone, so it looks like no fault.
//!
//! Hosts keep the order within a class. Nothing relies on more, since gossip is urgent, and so is never overtaken by
//! what was decided in its light.

use serde::{Deserialize, Serialize};

use crate::{
    Input, Message, Micros,
    message::{LeaderMessage, RaftKind, ReplicaMessage},
};

/// After this much [work](Class::Work), a thread ends its turn and looks for what is more pressing.
pub const LONGEST_TURN: Micros = 2_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Pings and their answers. On a narrow link even acknowledgements queue, and these must not wait behind them.
    Ping,
    /// Votes, acknowledgements, notices and gossip: small, and bounded by what has been done already.
    Urgent,
    /// Entries, snapshots and testimony. They share a full link with work, so that a follower's catching up holds up no
    /// chain. A thread takes them at once, since Raft's window bounds them and commits wait for them.
    Log,
    /// Chains and clients' requests, of which there can be any number.
    Work,
}

impl Message {
    pub fn class(&self) -> Class {
        use LeaderMessage::{Kills, Order, Recall, Register, Status, Testimony, Watch};
        match self {
            Message::ForLeader { message: Watch(_) | Status(_) | Order(_) | Register(_), .. } => Class::Urgent,
            // A call is closed if this is late, and the open calls bound it. It may hold a large answer, though.
            Message::ForLeader { message: Testimony(_), .. } => Class::Log,
            // It must pass the chains that it is to stop.
            Message::ForLeader { message: Kills(_) | Recall(_), .. } => Class::Log,
            Message::ForLeader { .. } | Message::Response { .. } => Class::Work,
            Message::ForReplica { message, .. } => match message {
                ReplicaMessage::Raft(raft) | ReplicaMessage::Ballot(raft) if raft.kind == RaftKind::Append => {
                    Class::Log
                }
                ReplicaMessage::CatchUp(_) | ReplicaMessage::Chunk(_) | ReplicaMessage::FenceAnswer(_) => Class::Log,
                _ => Class::Urgent,
            },
            Message::RaftBatch(batch) if batch.has_entries => Class::Log,
            Message::Ping(_) | Message::Pong(_) => Class::Ping,
            Message::Parcel(parcel) => parcel.class(),
            _ => Class::Urgent,
        }
    }
}

impl Input {
    /// Whether it waits while the thread has other inputs, and for another turn if this one has been long.
    pub fn is_work(&self) -> bool {
        match self {
            Input::Message { message, .. } => message.class() == Class::Work,
            Input::Request { .. } => true,
            _ => false,
        }
    }
}
