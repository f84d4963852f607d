//! Everything that one node sends another. Hosts encode it with [`codec`] and need not look inside.

mod chain;
mod chain_encoding;
mod coordinator;
mod items;
mod raft;
mod raft_batch;
mod recall;
mod replica;
mod replica_status;
mod stamped;
mod testimony;
mod watermark;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
pub use tidewater_sdk::{ChainResult, Hop, Hops};

pub use self::items::{ItemBatch, ItemsSaved, Piece, TryId};
pub use self::{
    chain::{Handoff, Kin, Return, Trail},
    coordinator::{Bookmark, Life, Order, Registration, Status, StatusReply},
    raft::{RaftKind, RaftMessage},
    raft_batch::RaftBatch,
    recall::{Finding, Recall, Recalled},
    replica::{
        CatchUp, Chunk, Contents, Grant, Increment, InitOrder, OverrideOrder, RecoveryElection, ReplicaMessage, Report,
    },
    replica_status::{Holdings, ReplicaStatus},
    stamped::{Fence, FenceAnswer, StampedRecord},
    testimony::{IntentId, Testimony},
    watermark::LowWatermark,
};
pub(crate) use self::{
    raft_batch::{BatchPart, BatchedEntry},
    replica::End,
    watermark::HeardWatermarks,
};
use crate::{Layout, Micros, NodeId, Point, Response, RunId, ShardId, ShardRequest, StepId, ThreadId, codec};
pub use crate::{
    detour::Parcel,
    health::{Ping, Pong},
    log::{Entry, EntryId, Members, Payload},
    quarantine::Verdicts,
    shard::{Round, SplitMessage, Subscription, Unsupported},
    speculation::{ShardDescriptor, Tag},
    step_keys::Keys,
    tallies::ActionCount,
};

/// No link carries a longer encoded message, whether it is real or simulated. Whatever can grow must go in pieces.
pub const MAX_MESSAGE_BYTES: usize = 96 << 20;
/// While this much of one [`Class`](crate::Class) waits to go to one peer, a link drops any more of it.
pub const BACKLOG_BYTES: usize = 32 << 20;
/// A message that [may wait](Message::may_wait) does so until this long after its link's last write, and a flush likewise.
/// Counted from then, the waits of an entry, its flush and its answer fall into step, and don't add up.
pub const LONGEST_WAIT: Micros = 3_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// For the shard's leader. A follower passes it on once, and names the `sender`.
    ForLeader {
        shard: ShardId,
        sender: Option<NodeId>,
        message: LeaderMessage,
    },
    /// Between the replicas of one shard.
    ForReplica {
        shard: ShardId,
        message: ReplicaMessage,
    },
    Durable(SmallVec<[Notice; 2]>),
    /// Asks the leader of a well-informed `listener` for the notices that it has had from these shards.
    PullNotices {
        asker: ShardId,
        listener: ShardId,
        shards: Vec<ShardId>,
    },
    /// Cuts and routes. A node sends a peer the recent ones that it has not yet told it, ahead of any other message.
    Gossip(Vec<ShardDescriptor>),
    /// Asks for this shard's descriptor.
    Locate(ShardId),
    Response {
        client: ClientId,
        response: Response,
    },
    Inspect {
        round: u64,
    },
    /// From each of the node's threads.
    Inspected {
        round: u64,
        thread: ThreadId,
        threads: u8,
        replicas: Vec<ReplicaStatus>,
    },
    StatusReply(StatusReply),
    Ping(Ping),
    Pong(Pong),
    /// All that the sender has in its [`Quarantine`](crate::Quarantine).
    Verdicts(Verdicts),
    /// Asks what the node knows of the coordinator's shard, before its voters hold a recovery election.
    CommitProbe {
        round: u64,
    },
    /// The furthest entry of that shard that the sender knows to be committed.
    CommitProbed {
        round: u64,
        boot: u64,
        committed: EntryId,
    },
    /// For a node's [`Detours`](crate::Detours), and not for its threads.
    Parcel(Box<Parcel>),
    RaftBatch(RaftBatch),
    /// For a node's host, and not for its threads.
    Space(SpaceMessage),
}

/// Whom a piece of [work](crate::Class::Work) is for. A host that sends this ahead can leave the decoding to that thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Addressee {
    Shard(ShardId),
    Thread(ThreadId),
}

/// About the free space on a node's disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SpaceMessage {
    Ask,
    Short,
    Enough,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaderMessage {
    Chain(Box<Handoff>),
    Return(Box<Return>),
    /// Work of this attempt at the run used the `lost` point, and was discarded or refused.
    Rewind {
        run: RunId,
        attempt: u8,
        lost: Point,
    },
    /// To a workflow whose step the sender's build cannot carry out.
    Unsupported(Unsupported),
    /// To a workflow whose step has not happened, since the sender has no room for its result, or whose child waits for memory.
    NoMemory {
        run: RunId,
        /// Of the chain's first step.
        position: u32,
        by: ShardId,
    },
    /// Asks for a notice once this point is durable, or for the cut if its incarnation has ended.
    Watch(Notice),
    AskWatermark {
        asker: ShardId,
    },
    LowWatermark(LowWatermark),
    Request {
        client: ClientId,
        request: ShardRequest,
    },
    /// About a workflow that stayed behind when its slot moved to the sender.
    Delegated {
        client: ClientId,
        request: ShardRequest,
    },
    Split(Box<SplitMessage>),
    /// To the coordinator.
    Status(Box<Status>),
    /// From the coordinator.
    Order(Order),
    /// To the coordinator.
    Register(Box<Registration>),
    /// About an intent that an earlier leader logged.
    Testimony(Box<(IntentId, Testimony)>),
    /// From a home, to every shard: a low watermark that passes the runs that were abandoned there.
    Kills(Box<(Round, LowWatermark)>),
    KillsHeard {
        round: Round,
        by: ShardId,
    },
    /// From the home of a killed run, to the shard of a step that was under way.
    Recall(Recall),
    Recalled(Box<Recalled>),
    /// Between the homes of a child and of a parent that may be evicted.
    Subscription(Box<Subscription>),
    /// A `Request`, with the id of its client's token.
    RequestWithToken {
        client: ClientId,
        request: ShardRequest,
        token: u32,
    },
    /// To a workflow whose chain is still under way: this limited step has succeeded for good.
    StepOver(StepId),
    /// To a home: these runs only wait for a slow external system.
    SlowCalls(Vec<RunId>),
    /// To a home, and its answer to the shard of the call that has emitted them.
    Items(Box<ItemBatch>),
    ItemsSaved(Box<ItemsSaved>),
}

/// The point, and all before it in its incarnation, is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub point: Point,
    /// The shard that waits to hear it.
    pub listener: ShardId,
}

/// One request of one boot of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientId {
    pub node: NodeId,
    pub thread: ThreadId,
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    pub ticket: u64,
}

impl Message {
    /// For a host to send while the application's code keeps this shard's leader.
    pub fn excuse(shard: ShardId) -> Message {
        Message::ForReplica { shard, message: ReplicaMessage::Excuse }
    }

    /// Whether a link should keep it for the next write to the same peer. A write costs as much as a dozen messages.
    pub fn may_wait(&self) -> bool {
        match self {
            Message::ForReplica { message: ReplicaMessage::Raft(message), .. } => message.may_wait,
            Message::RaftBatch(batch) => batch.may_wait,
            Message::PullNotices { .. } | Message::Ping(_) | Message::Pong(_) => true,
            Message::Parcel(parcel) => parcel.may_wait,
            _ => false,
        }
    }

    /// Whether a busy link may keep it for a hop's time or two. The barrier that a notice opens also waits for an entry
    /// that was logged at least one hop later, and no work in the cluster waits for a response.
    pub fn has_slack(&self) -> bool {
        matches!(self, Message::Durable(_) | Message::Response { .. })
    }

    /// `None` unless it is work for one of the receiver's threads.
    pub fn addressee(&self) -> Option<Addressee> {
        match self {
            Message::ForLeader { shard, .. } if self.class() == crate::Class::Work => Some(Addressee::Shard(*shard)),
            Message::Response { client, .. } => Some(Addressee::Thread(client.thread)),
            _ => None,
        }
    }

    /// The tag that travels with it, if one does.
    pub fn tag(&self) -> Option<&Tag> {
        match self {
            Message::ForLeader { message: LeaderMessage::Chain(chain), .. } => Some(&chain.trail.tag),
            Message::ForLeader { message: LeaderMessage::Return(back), .. } => Some(&back.trail.tag),
            _ => None,
        }
    }

    /// Whether all the shards and nodes named exist. Everything past this check indexes by them freely.
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        let shard = |shard: &ShardId| layout.has_shard(*shard);
        match self {
            Message::ForLeader { shard: to, sender, message } => {
                shard(to) && sender.is_none_or(|node| layout.has_node(node)) && message.fits(*to, layout)
            }
            Message::ForReplica { shard: to, message } => shard(to) && message.fits(layout),
            Message::Durable(notices) => notices.iter().all(|notice| shard(&notice.point.shard)),
            Message::PullNotices { shards, .. } => shards.iter().all(shard),
            Message::Gossip(gossip) => gossip.iter().all(|descriptor| descriptor.fits(layout)),
            Message::Locate(sought) => shard(sought),
            Message::Parcel(_) | Message::Space(_) => false,
            // Each part is checked as it is taken out.
            Message::RaftBatch(_) => true,
            Message::Inspected { replicas, .. } => replicas.iter().all(|replica| replica.fits(layout)),
            Message::StatusReply(reply) => reply.descriptors.iter().all(|descriptor| descriptor.fits(layout)),
            Message::Response { .. }
            | Message::Inspect { .. }
            | Message::Ping(_)
            | Message::Pong(_)
            | Message::Verdicts(_)
            | Message::CommitProbe { .. }
            | Message::CommitProbed { .. } => true,
        }
    }
}

impl LeaderMessage {
    /// How many bytes of an application's own it holds.
    pub(crate) fn size(&self) -> usize {
        match self {
            LeaderMessage::Chain(chain) => chain.input.len() + chain.keys.size() + chain.trail.stamped.len(),
            LeaderMessage::Return(back) => back.result.size() + back.trail.stamped.len(),
            LeaderMessage::Items(batch) => batch.pieces.iter().map(Piece::size).sum(),
            LeaderMessage::Request { request, .. } | LeaderMessage::Delegated { request, .. } => codec::size(request),
            _ => 0,
        }
    }

    fn fits(&self, to: ShardId, layout: &Layout) -> bool {
        let trail_fits = |trail: &Trail| {
            let named = trail.tag.points().iter().map(|point| point.shard);
            let named = named.chain(trail.kin.as_ref().map(|kin| kin.original.home));
            named.chain([trail.run.home, trail.previous, trail.listener]).all(|shard| layout.has_shard(shard))
                && StampedRecord::all_fit(&trail.stamped, layout)
        };
        match self {
            LeaderMessage::Chain(chain) | LeaderMessage::Recall(Recall { chain, .. }) => {
                trail_fits(&chain.trail)
                    && chain.watermark.home == chain.trail.run.home
                    && chain.ahead.last().is_some_and(|hop| hop.shard == to)
                    && chain.ahead.iter().all(|hop| layout.has_shard(hop.shard))
            }
            LeaderMessage::Return(back) => trail_fits(&back.trail),
            LeaderMessage::Rewind { lost, .. } => layout.has_shard(lost.shard),
            LeaderMessage::Unsupported(refusal) => layout.has_shard(refusal.by),
            LeaderMessage::NoMemory { by, .. } => layout.has_shard(*by),
            LeaderMessage::Watch(notice) => notice.point.shard == to,
            LeaderMessage::AskWatermark { asker } => layout.has_shard(*asker),
            LeaderMessage::LowWatermark(watermark) => layout.has_shard(watermark.below.home),
            LeaderMessage::Request { client, .. }
            | LeaderMessage::RequestWithToken { client, .. }
            | LeaderMessage::Delegated { client, .. } => layout.has_node(client.node),
            LeaderMessage::Split(message) => message.fits(layout),
            LeaderMessage::Status(status) => status.fits(layout),
            LeaderMessage::Testimony(_) | LeaderMessage::KillsHeard { .. } | LeaderMessage::StepOver(_) => true,
            LeaderMessage::SlowCalls(_) | LeaderMessage::ItemsSaved(_) => true,
            LeaderMessage::Items(batch) => layout.has_shard(batch.by.shard),
            LeaderMessage::Kills(kills) => layout.has_shard(kills.1.below.home),
            LeaderMessage::Recalled(answer) => answer.ask_also.iter().all(|&shard| layout.has_shard(shard)),
            LeaderMessage::Subscription(message) => message.fits(layout),
            LeaderMessage::Order(order) => order.fits(layout),
            LeaderMessage::Register(registration) => registration.descriptor.fits(layout),
        }
    }
}
