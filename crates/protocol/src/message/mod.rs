//! Everything that one node sends another. Hosts encode it with [`codec`] and need not look inside.

mod coordinator;
mod raft;
mod raft_batch;
mod replica;
mod replica_status;
mod testimony;
mod watermark;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
pub use tidewater_sdk::{ChainResult, Hop, Hops};

pub use self::{
    coordinator::{Bookmark, Life, Order, Registration, Status, StatusReply},
    raft::{RaftKind, RaftMessage},
    raft_batch::RaftBatch,
    replica::{CatchUp, Chunk, Contents, Grant, InitOrder, OverrideOrder, RecoveryElection, ReplicaMessage, Report},
    replica_status::{Holdings, ReplicaStatus},
    testimony::{IntentId, Testimony},
    watermark::LowWatermark,
};
pub(crate) use self::{
    raft_batch::{BatchPart, BatchedEntry},
    replica::End,
    watermark::HeardWatermarks,
};
use crate::{
    Layout, Micros, NodeId, Point, Response, RunId, ShardId, ShardRequest, StepId, ThreadId,
    backup::{Ancestors, Doubt, Terms},
    codec,
    history::CallAttempts,
};
pub use crate::{
    detour::Parcel,
    health::{Ping, Pong},
    log::{Entry, EntryId, Members, Payload},
    quarantine::Verdicts,
    shard::{Recall, Recalled, Round, SplitMessage, Subscription, Unsupported},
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
    Status(Status),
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

/// A chain on its way from one service to the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handoff {
    pub trail: Trail,
    /// The steps that remain, last first.
    pub ahead: Hops,
    pub keys: Keys,
    /// How many steps have succeeded.
    pub done: u32,
    /// From step to step so far. Each of those values stays in a dedup record.
    pub bytes_handed_on: u32,
    pub input: Bytes,
    /// No earlier run of the same home shard needs its steps remembered.
    pub watermark: RunId,
    /// How often the workflow has sent this chain before without an answer.
    pub resends: u8,
    /// When it reached the leader that has it, by that node's clock. An effect's deadline counts from then.
    #[serde(skip)]
    pub arrived: Micros,
    /// Its step has been run here, and had to wait for stale work.
    #[serde(skip)]
    pub has_waited: bool,
    /// Its run has been killed, so its step may only be closed.
    #[serde(skip)]
    pub is_recalled: bool,
    /// It stands for a step of a paused run, whose key is not known.
    #[serde(skip)]
    pub lacks_key: bool,
}

impl Handoff {
    /// A chain that is leaving its home.
    pub fn new(trail: Trail, (ahead, keys): (Hops, Keys), input: Bytes, watermark: RunId) -> Handoff {
        Handoff {
            trail,
            ahead,
            keys,
            done: 0,
            bytes_handed_on: 0,
            input,
            watermark,
            resends: 0,
            arrived: 0,
            has_waited: false,
            is_recalled: false,
            lacks_key: false,
        }
    }

    pub fn step(&self) -> StepId {
        StepId { run: self.trail.run, position: self.trail.position.wrapping_add(self.done) }
    }

    pub(crate) fn retries_in_place(&self) -> bool {
        self.trail.kin.as_ref().is_some_and(|kin| kin.retries_in_place)
    }

    /// The step as applications and external systems know it, by the id that its run was started under.
    pub fn original_step(&self) -> StepId {
        StepId { run: self.trail.kin.as_ref().map_or(self.trail.run, |kin| kin.original), ..self.step() }
    }
}

/// A chain's result on its way back to the workflow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Return {
    pub trail: Trail,
    pub result: ChainResult,
}

/// Whose chain this is, and what it has gathered on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trail {
    pub run: RunId,
    /// Of the chain's first step.
    pub position: u32,
    pub tag: Tag,
    /// The shard that sent it on last.
    pub previous: ShardId,
    /// That shard's, for the report on its recovery.
    pub action_count: ActionCount,
    /// The shard whose barrier comes next: that of the next effect, or else the workflow's.
    pub listener: ShardId,
    /// Whether every point in the tag will reach the listener as a notice, unasked.
    pub announced: bool,
    /// The run's, which decides how much room its children have.
    pub tier: u8,
    /// Whether it is served although memory is short, so that some run can end.
    pub goes_first: bool,
    /// Whether the chain is in doubt since a restore, so that its effects may only be resolved.
    pub doubt: Doubt,
    /// The calls that are listed for the run, with marks on those that it has met.
    pub terms: Terms,
    /// Only if the step is a child, the run has been reloaded, or a call has needed several attempts.
    pub kin: Option<Box<Kin>>,
    /// Goes up whenever the workflow hears of a cut that may have touched it.
    pub attempt: u8,
    /// One bit for each attempt of which some service has discarded work.
    pub discarded: u64,
    /// When this copy was sent, by the workflow's clock and wrapping around.
    #[serde(with = "postcard::fixint::le")]
    pub sent_at: u32,
    /// How long it has waited for outside calls since.
    pub outside: u32,
}

/// What few chains need: their run's earlier ids, the runs above it, and their calls that went badly.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kin {
    /// The id that the step's run was started under.
    pub original: RunId,
    /// The step's own run, or the first of those that it continues. Their children are its own.
    pub first_run: RunId,
    /// Those of the child that the step would start.
    pub ancestors: Ancestors,
    /// The runs that wait for the end of the step's own run, by their original ids.
    pub waiters: Vec<RunId>,
    /// Whether the step asks to be notified of the child's end, so that its run can be evicted.
    pub wants_to_subscribe: bool,
    /// Whether a retryable refusal is provisional, so that the next such copy runs the step again.
    pub retries_in_place: bool,
    /// For the run's history.
    pub calls: Vec<CallAttempts>,
}

impl Kin {
    /// For a step that starts no workflow.
    pub(crate) fn of_plain_step(run: RunId, original: RunId) -> Option<Box<Kin>> {
        (run != original && !(crate::mutant("show-the-new-run-id") && run > original)).then(|| Kin::of_run(original))
    }

    pub(crate) fn of_run(original: RunId) -> Box<Kin> {
        let (ancestors, waiters, wants_to_subscribe, retries_in_place, calls) = Default::default();
        Box::new(Kin { original, first_run: original, ancestors, waiters, wants_to_subscribe, retries_in_place, calls })
    }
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
            Message::PullNotices { .. } => true,
            Message::Parcel(parcel) => parcel.may_wait,
            _ => false,
        }
    }

    /// Whether a busy link may keep it for a hop's time or two. The barrier that a notice opens also waits for an entry
    /// that was logged at least one hop later, and no work in the cluster waits for a response.
    pub fn has_slack(&self) -> bool {
        matches!(self, Message::Durable(_) | Message::Response { .. })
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
            LeaderMessage::Chain(chain) => chain.input.len() + chain.keys.size(),
            LeaderMessage::Return(back) => back.result.size(),
            LeaderMessage::Request { request, .. } | LeaderMessage::Delegated { request, .. } => codec::size(request),
            _ => 0,
        }
    }

    fn fits(&self, to: ShardId, layout: &Layout) -> bool {
        let trail_fits = |trail: &Trail| {
            let named = trail.tag.points().iter().map(|point| point.shard);
            let named = named.chain(trail.kin.as_ref().map(|kin| kin.original.home));
            named.chain([trail.run.home, trail.previous, trail.listener]).all(|shard| layout.has_shard(shard))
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
            LeaderMessage::Kills(kills) => layout.has_shard(kills.1.below.home),
            LeaderMessage::Recalled(answer) => answer.ask_also.iter().all(|&shard| layout.has_shard(shard)),
            LeaderMessage::Subscription(message) => message.fits(layout),
            LeaderMessage::Order(order) => order.fits(layout),
            LeaderMessage::Register(registration) => registration.descriptor.fits(layout),
        }
    }
}
