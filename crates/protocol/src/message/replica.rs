//! What the replicas of one shard send one another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    coordinator::Registration,
    raft::RaftMessage,
    stamped::{Fence, FenceAnswer},
    testimony::IntentId,
};
use crate::{
    Incarnation, Layout, Micros, NodeId, ShardId,
    log::{EntryId, Members},
    speculation::ShardDescriptor,
};

/// The large and rare ones are boxed, since every message is moved as if it were the largest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaMessage {
    /// Sent and heeded only by replicas that may vote.
    Raft(RaftMessage),
    Report(Box<Report>),
    /// From the winner of a recovery election, which has entries for its voters and need not wait for their next
    /// reports.
    AskReport,
    CatchUp(Box<CatchUp>),
    RecoveryElection(Box<RecoveryElection>),
    Granted(Grant),
    /// To the one replica that is to call a recovery election without those that do not answer.
    Override(OverrideOrder),
    /// The leader's log starts after `base`, and the receiver seems to need more than that.
    Offer {
        term: Incarnation,
        base: u64,
        /// As in `CatchUp`.
        overridden: Incarnation,
    },
    Pull {
        transfer: u64,
        number: u64,
        /// From asking for the chunk before to getting it, which leaves out any wait for the store.
        last_took: Micros,
    },
    /// The receiver's store is still writing, and the next pull will follow.
    StillPulling {
        transfer: u64,
    },
    Chunk(Chunk),
    /// These members are committed, and the receiver is not among them. The cuts tell it whether its data may go, which is too
    /// grave to leave to gossip: that may be lost, or come by another route.
    Retire(Box<Members>, Box<ShardDescriptor>),
    /// From the coordinator.
    Registered(Box<Registration>),
    /// From the leader of `asker`, which has inherited the intent and wants testimony.
    Inquire {
        intent: IntentId,
        asker: ShardId,
    },
    /// From the leader's host: the process is alive, and is busy with this shard's slow code.
    Excuse,
    /// A Raft message that may go by a relay: a request for a vote or its answer, or any between a pair that is stuck.
    Ballot(RaftMessage),
    /// To the coordinator's first founder, which may then begin the cluster.
    Init(InitOrder),
    /// From a follower of five that has been told to stop, to its leader.
    Stopping,
    /// The answer: it may, once it has saved the leader's log this far.
    MayStop(EntryId),
    /// This and the next go between the replicas of two shards.
    Fence(Fence),
    FenceAnswer(Box<FenceAnswer>),
    /// From a leader that has saved a checkpoint, to followers that may only log.
    OfferIncrement(Increment),
    /// In place of the first [`Pull`](Self::Pull): asks only for what has been added to the checkpoint at `base`.
    PullIncrement {
        transfer: u64,
        base: u64,
    },
    /// From a leader whose reads wait to hear that it is still followed.
    ReadRound {
        term: Incarnation,
        round: u64,
    },
    ReadRoundAnswer {
        term: Incarnation,
        round: u64,
    },
}

/// From a replica that may not vote, or has no leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub boot: u64,
    pub may_vote: bool,
    /// Its disk is known to have lost something, and it has not caught up since.
    pub is_damaged: bool,
    /// A flush has taken so long that it cannot be expected to save a vote.
    pub is_disk_hung: bool,
    pub has_leader: bool,
    /// It may vote, and has working links to enough others that may, for an ordinary election.
    pub reaches_quorum: bool,
    /// It began this boot with nothing or as a restore left it, or has dropped what it had, and has been given no term since.
    pub is_empty: bool,
    /// It has stopped, because a leader lacked its commits.
    pub has_diverged: bool,
    pub term: Incarnation,
    pub last: EntryId,
    pub commit: EntryId,
    /// The term of its first entry.
    pub first_term: Incarnation,
    /// The newest in its log.
    pub members: Members,
}

/// From a leader to one boot of a replica that may not vote yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    pub boot: u64,
    pub append: RaftMessage,
    /// Once its disk holds the leader's log this far, it may vote.
    pub may_vote_at: Option<u64>,
    /// The term of the shard's last override, or zero.
    pub overridden: Incarnation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryElection {
    pub boot: u64,
    /// The only boot that may grant it.
    pub voter_boot: u64,
    pub term: Incarnation,
    pub last: EntryId,
    pub members: Members,
    /// The recovery voter that is not asked: any one of five, or the fourth during a move.
    pub skipped: Option<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub candidate_boot: u64,
    pub voter_boot: u64,
    pub term: Incarnation,
    /// Of the voter's log, which no earlier leader can add to any more.
    pub last: EntryId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub transfer: u64,
    /// Of the checkpoint that the transfer began with.
    pub index: u64,
    pub number: u64,
    pub contents: Contents,
}

/// Part of a checkpoint, as a sequence of fields: the pieces of the store's copy, and at last the checkpoint's metadata.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    pub(crate) fields: Vec<Bytes>,
    pub(crate) end: End,
}

impl Contents {
    pub fn is_last(&self) -> bool {
        self.end == End::OfCheckpoint
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum End {
    BetweenFields,
    /// The next chunk's first field is the rest of this one's last.
    WithinField,
    OfCheckpoint,
}

/// An order holds only for the replica as it was when it was compared with the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OverrideOrder {
    pub boot: u64,
    pub last: EntryId,
    /// The furthest entry of its log that anyone knows to be committed.
    pub committed: EntryId,
    /// By that replica's own clock.
    pub seen_at: Micros,
    /// Of all replicas that answered, members or not.
    pub highest_term: Incarnation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InitOrder {
    /// The boot id of each of the coordinator's replicas, as they answered the node that gave the order, sorted by node.
    pub boots: Vec<(NodeId, u64)>,
    /// When the receiver answered, by its own clock.
    pub seen_at: Micros,
}

/// What the checkpoint at `index` adds to the one before it, at `base`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Increment {
    pub base: u64,
    pub index: u64,
}

impl ReplicaMessage {
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        let log_fits = |members: &Members, term, last: EntryId| {
            members.fits(layout) && term < EntryId::LIMIT && last.is_plausible()
        };
        match self {
            ReplicaMessage::Raft(message) | ReplicaMessage::Ballot(message) => message.fits(layout),
            ReplicaMessage::CatchUp(catch_up) => catch_up.append.fits(layout),
            ReplicaMessage::Report(report) => log_fits(&report.members, report.term, report.last),
            ReplicaMessage::RecoveryElection(election) => log_fits(&election.members, election.term, election.last),
            ReplicaMessage::Offer { term, .. } => (1..EntryId::LIMIT).contains(term),
            ReplicaMessage::Granted(grant) => grant.last.is_plausible(),
            ReplicaMessage::Override(order) => order.highest_term < EntryId::LIMIT,
            ReplicaMessage::Retire(members, descriptor) => members.fits(layout) && descriptor.fits(layout),
            ReplicaMessage::Registered(registration) => registration.descriptor.fits(layout),
            ReplicaMessage::Fence(fence) => layout.has_shard(fence.shard) && layout.has_node(fence.asker),
            _ => true,
        }
    }

    /// The sender's term, if it claims to lead and takes the receiver for a follower that may vote.
    pub(crate) fn leaders_term(&self) -> Option<Incarnation> {
        match self {
            ReplicaMessage::Raft(message) if message.is_from_leader() => Some(message.term),
            ReplicaMessage::Offer { term, .. } => Some(*term),
            _ => None,
        }
    }

    /// The term of the last override that the sender, a leader, tells of, or zero.
    pub(crate) fn tells_of_override(&self) -> Incarnation {
        match self {
            ReplicaMessage::CatchUp(catch_up) => catch_up.overridden,
            ReplicaMessage::Offer { overridden, .. } => *overridden,
            ReplicaMessage::Retire(members, _) => members.overridden,
            _ => 0,
        }
    }

    /// Whether the sender takes the receiver for a member, under members newer than `known`.
    pub(crate) fn invites(&self, receiver: NodeId, known: EntryId) -> bool {
        match self {
            ReplicaMessage::Raft(message) => message.is_from_leader() && message.term >= known.term,
            ReplicaMessage::Report(report) => report.members.version > known && report.members.includes(receiver),
            _ => false,
        }
    }
}
