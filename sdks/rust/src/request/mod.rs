//! What a client can ask of any node. Every request is safe to send again.

mod search;
mod stream_read;

use bytes::Bytes;
pub use search::{Position, Search, Standing};
use serde::{Deserialize, Serialize};
pub use stream_read::{EventWriter, ReadMode, StreamEvent, StreamPage, StreamRead};

use crate::{
    Failure, HandlerId, Incarnation, Layout, Micros, NodeId, RowName, RunId, ShardId, Slot, application::check_size,
    codec, row_key::KEY_BYTES, value::BodyDigest,
};

/// The encoded result of a handler or a workflow.
pub type Outcome = Result<Bytes, Failure>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// For one shard's leader. Build it with [`Workflow::start`](crate::Workflow::start) and its like.
    Shard(ShardId, ShardRequest),
    /// Asks every node about its replicas, and answers `Response::Cluster`. It needs no coordinator.
    Inspect,
    /// Lets a stalled shard restart from the best log of all replicas that answer, with a quorum of its members.
    /// Whatever only a missing replica and a bad disk held is lost, acknowledged or not. Answers `Response::Done`
    /// once the order is sent, or else `Response::NotOverridden`.
    Override(ShardId),
    /// The same, but it goes ahead where that answers `NotOverridden::InDoubt` or
    /// `NotOverridden::WouldBeginEmpty`.
    OverrideInDoubt(ShardId),
    /// Asks every shard to hand over to its preferred leader. Answers `Response::Done` once the orders are sent.
    Rebalance,
    /// Orders a new cluster to begin, if all its nodes are up and none knows of an earlier one. Answers as `Inspect`
    /// does. The order soon lapses, so send it again until the coordinator has a leader.
    Init,
    /// As `Shard`, but the leader refuses it if it knows that the client's token with this id is revoked.
    WithToken { token: u32, shard: ShardId, request: ShardRequest },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardRequest {
    /// Starts a workflow, or joins the one with this id. Answers `Ended`, `Running` or `Conflict`.
    Start { workflow: HandlerId, id: String, input: StartInput, until: Until },
    /// Answers `Ended`, `Running` or `NotFound`.
    Look { workflow: HandlerId, id: String, until: Until },
    /// Answers `Done` once the order is durable, or else `Ended`, `NotFound`, `SignalIdTaken`, or an `Answer` that refuses it.
    /// A client leaves the `aim` out.
    Order { workflow: HandlerId, id: String, order: Box<RunOrder>, aim: Option<Aim> },
    /// Answers `Runs`, without their histories.
    List(Box<Search>),
    /// Answers `Timeline` or `SentSteps`.
    Timeline(TimelineOf),
    /// Runs a handler and drops its writes. Answers `Answer`.
    Query { handler: HandlerId, key: String, slot: Slot, input: Bytes },
    /// Answers `Page`.
    Scan(Scan),
    /// For the coordinator. Answers `Recoveries`.
    Recoveries,
    /// For the coordinator: moves all replicas off these nodes, or lets them come back.
    /// Answers `Done` once the request is saved, or `Conflict` if a node that is to come back has been decommissioned.
    Drain { nodes: Vec<NodeId>, drained: bool },
    /// For the coordinator: drains these nodes for good, so that its restart never waits for them.
    /// Answers `Done` once that is so, and until then `Running`, after which it must be sent again.
    Decommission { nodes: Vec<NodeId> },
    /// For the coordinator. Answers `Drained`.
    Drained,
    /// For the coordinator: proposes the host's description of the layout's next version. The first proposal for an
    /// version wins, and all get the newest winner as their `Answer`.
    Grow { layout_version: u32, proposal: Bytes },
    /// For any shard but the coordinator. Answers `Answer`.
    Backup(BackupStep),
    /// For the coordinator. Its `Answer` is the proposal that won the newest version of the layout, if that is later than
    /// this one. Otherwise it answers `Done`.
    LayoutAfter(u32),
    /// Answers `Activity`, at once.
    Activity,
    /// For the coordinator. Answers `Incidents`.
    Incidents,
    /// A `Drain` or a `Decommission` that acts only if no other has come since it fetched its aim.
    AimedDrain { nodes: Vec<NodeId>, change: DrainChange, aim: Option<Aim> },
}

/// What a [`ShardRequest::AimedDrain`] does to its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainChange {
    Drain { drained: bool },
    Decommission,
}

/// Asks for a table's rows that come `after` this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// As it is stored, with its service's prefix.
    pub table: String,
    pub is_nested: bool,
    pub after: Option<RowName>,
}

impl Scan {
    /// The same scan, of the table that this service has under that name.
    pub fn in_service(self, service: &str, layout: &Layout) -> Scan {
        Scan { table: layout.row_prefix(service).table(&self.table), ..self }
    }
}

impl Request {
    /// The same order, for when it has been answered `Response::TakeAim`.
    pub fn aimed(mut self, taken: Aim) -> Request {
        if let Request::Shard(_, ShardRequest::Order { aim, .. } | ShardRequest::AimedDrain { aim, .. }) = &mut self {
            *aim = Some(taken);
        }
        self
    }
}

impl ShardRequest {
    /// An order as a client sends it, with no aim.
    pub fn order(workflow: HandlerId, id: String, order: RunOrder) -> ShardRequest {
        ShardRequest::Order { workflow, id, order: Box::new(order), aim: None }
    }

    /// What it asks of a run, if it is an order.
    pub fn run_order(&self) -> Option<&RunOrder> {
        if let ShardRequest::Order { order, .. } = self { Some(order) } else { None }
    }

    /// Whether it takes an aim, and has not been given this one.
    pub fn lacks_aim(&self, given: Aim) -> bool {
        matches!(self, ShardRequest::Order { aim, .. } | ShardRequest::AimedDrain { aim, .. } if *aim != Some(given))
    }

    /// The same request, in the form that must fetch an aim if it has one.
    pub fn with_need_of_aim(self) -> ShardRequest {
        let (nodes, change) = match self {
            ShardRequest::Drain { nodes, drained } => (nodes, DrainChange::Drain { drained }),
            ShardRequest::Decommission { nodes } => (nodes, DrainChange::Decommission),
            other => return other,
        };
        ShardRequest::AimedDrain { nodes, change, aim: None }
    }

    /// The reverse of [`with_need_of_aim`](Self::with_need_of_aim).
    pub fn without_need_of_aim(self) -> ShardRequest {
        let ShardRequest::AimedDrain { nodes, change, .. } = self else { return self };
        match change {
            DrainChange::Drain { drained } => ShardRequest::Drain { nodes, drained },
            DrainChange::Decommission => ShardRequest::Decommission { nodes },
        }
    }

    /// The workflow that it is about, and its id.
    pub fn subject(&self) -> Option<(HandlerId, &str)> {
        match self {
            ShardRequest::Start { workflow, id, .. }
            | ShardRequest::Look { workflow, id, .. }
            | ShardRequest::Timeline(TimelineOf::Workflow { workflow, id } | TimelineOf::Coming { workflow, id })
            | ShardRequest::Order { workflow, id, .. } => Some((*workflow, id)),
            ShardRequest::List(_)
            | ShardRequest::Activity
            | ShardRequest::Timeline(TimelineOf::Runs(_) | TimelineOf::StepsOf(_) | TimelineOf::Latest { .. })
            | ShardRequest::Query { .. }
            | ShardRequest::Scan(_)
            | ShardRequest::Recoveries
            | ShardRequest::Incidents
            | ShardRequest::Drain { .. }
            | ShardRequest::AimedDrain { .. }
            | ShardRequest::Drained
            | ShardRequest::LayoutAfter(_)
            | ShardRequest::Decommission { .. }
            | ShardRequest::Backup(_)
            | ShardRequest::Grow { .. } => None,
        }
    }

    /// Fails if it is too large to send or log.
    pub fn check_size(&self) -> Result<(), Failure> {
        match self {
            ShardRequest::Start { id, .. } if id.len() > KEY_BYTES => {
                Err(Failure::over_limit(format!("an id may have {KEY_BYTES} bytes at most")))
            }
            ShardRequest::Start { input: StartInput { value: Some(input), .. }, .. }
            | ShardRequest::Query { input, .. } => check_size("the input", input.len()),
            // It describes the whole cluster.
            ShardRequest::Grow { .. } => Ok(()),
            _ => check_size("the request", codec::size(self)),
        }
    }

    /// `None` if it is for the shard as a whole. Otherwise it follows its slot through any splits.
    pub fn slot(&self, shard: ShardId, layout: &Layout) -> Option<Slot> {
        match self {
            ShardRequest::Query { slot, .. } => Some(*slot),
            _ => self.subject().map(|(_, id)| layout.slot_of(shard, id)),
        }
    }
}

/// What a client starts a workflow with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartInput {
    /// `None` if the ingress's build cannot read the body. That starts nothing, but may still join.
    pub value: Option<Bytes>,
    /// Of the JSON that it was read from, if it was.
    pub body: Option<BodyDigest>,
}

/// What can be asked of a workflow that has not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunOrder {
    /// A workflow takes one signal with each name and id. `body` is of the JSON that the value was read from, if it was.
    Signal { name: String, id: String, value: Bytes, body: Option<BodyDigest> },
    /// Stands for a signal that the ingress's build cannot read. It never gets in, but may find its id taken.
    UnreadableSignal { name: String, id: String, body: Option<BodyDigest> },
    /// Fails the workflow's waits and all its later steps, so that it compensates and ends.
    Cancel,
    /// Replays a paused workflow.
    Resume,
    /// Stops a workflow in any state, and undoes nothing. It ends once its steps under way are closed, with a failure that
    /// says what became of each. Answers `Ended` if it had none, and otherwise `Done`.
    Kill,
    /// Kills it and ends it at once, though a step under way may still happen. Answers `Ended`.
    Abandon,
    /// Answers `Runs`, with this one and its history, even if it has ended.
    Describe,
    /// Changes nothing. It is refused unless the run has had a signal with this name and id, or waits for one with this
    /// name and can read the value. It is for a sender that does not know the signal's type.
    CheckSignal { name: String, id: String, value: Bytes },
    /// A `Signal` that first starts the workflow with `input`, if nothing has its id.
    SignalWithStart { input: Bytes, name: String, id: String, value: Bytes, body: Option<BodyDigest> },
    /// Its `Answer` is what the workflow has last published under this name, or is empty.
    View {
        name: String,
        /// When the leader began to wait for a worker's decision.
        #[serde(skip)]
        waits_since: Option<Micros>,
    },
    /// Touches no run. Once it has answered `Done`, no ingress aims such an order for this id if its client's request is
    /// older. The ingress fills in the `age` of that request. It is also put off if an older one has passed with a later
    /// `turn`.
    Supersede { age: Micros, turn: Option<u64> },
    /// Answers `Stream`, even if the run has ended. It wakes no run that sleeps.
    ReadStream(StreamRead),
    /// Sends the steps that are stuck again now. For a run that is paused in its own code it is a `Resume`.
    Retry,
    /// Gives the stuck step at this position an outcome, unless the step gets its own first.
    ///
    /// With `next_try`, the step at that position was refused, and the outcome is for the tries that take over this key from it.
    Settle { position: u32, outcome: Outcome, next_try: Option<crate::CallKey> },
    /// Changes nothing, and wakes no run. Its `Answer` is a copy of the journal, if the run has not ended or its ending has kept that.
    Journal,
    /// Starts a fork under this id, by a plan that was made from such a copy. Answers `Done`, or `Running` if the id is taken.
    Fork { plan: Bytes },
}

impl RunOrder {
    /// A try counts as older than another, or than a refusal, only by this much. Less may be the time that a message took.
    pub const AGE_MARGIN: Micros = 200_000;

    pub fn view(name: &str) -> RunOrder {
        RunOrder::View { name: name.into(), waits_since: None }
    }
}

/// An order's precondition: the state that its leader was in when the order first reached it.
///
/// Copies of an order can be on their way for any time. Without an aim, one might be refused because its run has not
/// started or is paused, and another arrive later and act.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aim {
    pub home: ShardId,
    pub incarnation: Incarnation,
    /// Stands for that state. Only the leader can read it.
    pub execution: u64,
}

/// How long a request about a workflow waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// Until the start is durable.
    Accepted,
    /// Until the end, and all that it depends on, is durable.
    Ended,
}

/// Ask the workflow's home first. Its answer names the run, by which the other shards know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimelineOf {
    Workflow {
        workflow: HandlerId,
        id: String,
    },
    /// In rising order.
    Runs(Vec<RunId>),
    /// For their home, in rising order. Answers `SentSteps`, which tell what the other shards should remember.
    StepsOf(Vec<RunId>),
    /// The starts of this home's latest timed runs, newest first, each named `SERVICE/NAME/ID`.
    Latest {
        most: u16,
    },
    /// Asks the home to time this workflow, which is about to start. Answers with no beats.
    Coming {
        workflow: HandlerId,
        id: String,
    },
}

/// A request to one shard's leader. Each gets an `Answer`, which is a failure if the backup needs a new cut.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupStep {
    /// Answers with a ticket, which names this one unbroken hold. `backup` must be new for each try.
    Hold { backup: u64 },
    /// Send it only once every shard has answered `Hold`. Answers with a `Capture`, when that is durable.
    Capture { ticket: u64 },
    /// Answers with the encoded `Part` that has this number. They must be asked for in order.
    Read { ticket: u64, number: u64 },
    /// Ends the hold, or frees the capture.
    Release { ticket: u64 },
    /// Answers with the encoded `FilePart` that has this number, of one of the capture's files. Files may be left out, but
    /// they and their parts must be asked for in order.
    ReadFile { ticket: u64, file: u32, number: u64 },
}

impl BackupStep {
    /// Why a step fails once a later backup has taken the shard. Any other failure is worth another try, but two backups
    /// that both tried again would undo each other for ever.
    pub const SUPERSEDED: &str = "a later backup has taken this one's place";
}
