//! The answers to a client's [requests](crate::Request).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Aim, Beat, Failure, HealthFault, Incarnation, Incident, Leftovers, Loss, Micros, NodeId, NotOverridden, Outcome,
    RowName, SentStep, ShardId, WallTime,
    history::{Activity, Labels, Position, RunHistory, Standing},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// Such as `checkout/put-stock`.
    pub workflow: String,
    pub id: String,
    pub position: Position,
    pub state: RunState,
    pub is_sleeping: bool,
    pub why_stuck: Option<String>,
    pub awaited_signals: Vec<String>,
    /// Those that an operator may settle, by position and name.
    pub stuck_steps: Vec<(u32, String)>,
    pub started: Option<WallTime>,
    pub ended: Option<WallTime>,
    pub labels: Labels,
    pub rollbacks: u32,
    pub journal: Vec<JournalLine>,
    /// `None` in a list, and for a run that ended in folder format 13.
    pub history: Option<RunHistory>,
    /// Empty until it has ended.
    pub leftovers: Leftovers,
}

impl RunReport {
    pub fn standing(&self) -> Standing {
        match &self.state {
            RunState::Running { is_cancelled: false, .. } => Standing::Running,
            RunState::Running { is_cancelled: true, .. } => Standing::Cancelling,
            RunState::Paused { .. } => Standing::Paused,
            RunState::Killing { .. } => Standing::Killing,
            RunState::Ended { failure } => Standing::of_end(failure.as_ref()),
        }
    }

    /// Says whether it is sleeping or stuck.
    pub fn detail(&self) -> Option<Standing> {
        self.why_stuck.as_ref().map(|_| Standing::Stuck).or(self.is_sleeping.then_some(Standing::Sleeping))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunState {
    Running { waiting_for: Vec<String>, is_cancelled: bool },
    Paused { why: String },
    Killing { waiting_for: Vec<String> },
    Ended { failure: Option<Failure> },
}

/// One thing that a workflow's journal holds, in words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalLine {
    /// For a chain's result, the position of the step that gave it.
    pub step: Option<u32>,
    pub what: String,
    pub failure: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Running,
    /// `rollbacks` counts the times that the workflow's work was discarded and done again.
    Ended {
        outcome: Outcome,
        rollbacks: u32,
        leftovers: Option<Box<Leftovers>>,
    },
    /// The id is taken by a workflow with another input.
    Conflict,
    NotFound,
    Answer(Outcome),
    /// Rows with their encoded values. There may be none, even if more follow.
    Page {
        rows: Vec<(RowName, Bytes)>,
        /// What to ask for rows `after`, unless this is the last page.
        next: Option<RowName>,
        /// The shards split from this one. From the first page that names one, the rest of its rows are there.
        children: Vec<ShardId>,
    },
    Runs {
        runs: Vec<RunReport>,
        /// What to search `after`, unless this is the last page.
        next: Option<Box<Position>>,
        /// The shards split from this one, which have the rest of its runs.
        children: Vec<ShardId>,
    },
    /// Each with a name for what was done.
    Timeline(Vec<(String, Beat)>),
    /// Each with its handler's name.
    SentSteps(Vec<(String, SentStep)>),
    Cluster(Vec<ShardStatus>),
    Recoveries(Vec<Recovery>),
    Drained(Vec<NodeId>),
    Done,
    /// The outcome is not known. The same request may be sent again.
    Unavailable(Unavailable),
    /// Only for the host: the order has done nothing yet. It must be [aimed](crate::Request::aimed) and asked again, but only if
    /// its client is still waiting. One that has left may since have been refused elsewhere.
    TakeAim(Aim),
    /// Only for the ingress: a conflict with a run that ended so long ago that the id may soon be free.
    PassingConflict,
    NotOverridden(NotOverridden),
    /// The run has had a signal with this name and id, whose value was these other bytes. Only the sender has the type
    /// that tells whether the two values are equal all the same.
    SignalIdTaken(Bytes),
    Activity(Box<Activity>),
    Incidents(Vec<Incident>),
    /// As `TakeAim`, but the same order was refused so long ago. A try that had reached the ingress by then must not be aimed,
    /// since its client may have given it up unheard.
    TakeAimAfterRefusal {
        aim: Aim,
        since: Micros,
    },
    /// As `Runs`, from a home whose clock is so far behind the search's fence that runs may yet end behind that. From runtime
    /// version 23.
    RunsOfSlowHome {
        runs: Vec<RunReport>,
        next: Option<Box<Position>>,
        children: Vec<ShardId>,
    },
    /// What a run has made of a question.
    Answered(crate::Answer),
    Stream(Box<crate::StreamPage>),
}

/// Why a request got no answer. It may be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Unavailable {
    /// One of a node's own queues is full.
    #[error("this node has more requests than it can hold; try again shortly, or at another node")]
    Overloaded,
    #[error("no durable answer came in time; send the same request again")]
    TimedOut,
    #[error("this node is restarting or stuck, or its disk has failed; try again, or at another node")]
    NodeDown,
    #[error("this node hears from no other machine; send the same request to another node")]
    CutOff,
    /// The home is refusing workflows wherever they are bound.
    #[error("the cluster has more work than it can take; try again shortly")]
    Saturated,
    #[error("a shard that this workflow needs has more work than it can take; try again shortly")]
    SlowShard,
    #[error("a shard that this workflow needs does not answer, and many wait for it already; try again later")]
    SilentShard,
    #[error("this workflow's shard holds as many unfinished runs as it may; try again once some have ended")]
    Full,
    #[error(
        "this id is taken, and this build cannot tell whether by the same input; look at its run, or try again under a build that reads both"
    )]
    UnreadableInput,
    #[error(
        "a value has a filled field that this build would drop; try again under a build that has the field, or declares it `Removed`"
    )]
    UnknownField,
    #[error("the cluster's disks are nearly full, so it starts no new workflow; try again once they have room")]
    DisksFull,
    #[error("the request's token was revoked before an answer came; send it again with another")]
    TokenRevoked,
    #[error("the workflow is paused, and takes signals again once it is mended; try again then")]
    Paused,
    #[error("this query's code has just cost a node a restart, and is held back; try again later")]
    Quarantined,
    #[error("this node has just started or woken, and is catching up; send the same request to another node")]
    Recovering,
}

/// How one shard stands, as its replicas tell it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub leader: Option<NodeId>,
    pub incarnation: Incarnation,
    pub replicas: Vec<NodeId>,
    /// Every replica is up, may vote, and holds all that was committed a second ago.
    pub caught_up: bool,
    /// The nodes that keep it from being caught up or, if it has no leader, from restarting.
    pub waiting_for: Vec<NodeId>,
    /// The replicas that have not yet found their saved rows sound, since they last started.
    pub unchecked: Vec<NodeId>,
    /// The replicas that hold commits which the others lack.
    pub diverged: Vec<NodeId>,
    /// The replicas that can make no sense of their log or their state, and why.
    pub stopped: Vec<(NodeId, String)>,
    /// Why it waits for an operator, although its replicas answer.
    pub halted: Option<Loss>,
    /// The replicas that the others find unwell, and why.
    pub unwell: Vec<(NodeId, HealthFault)>,
    /// For how long its leader has had something to commit and has committed nothing, if that is over a second or so.
    pub stalled_for: Option<Micros>,
    /// Log entries that the leader has acted on and that are not durable yet.
    pub unsaved_entries: u64,
    /// Actions that are neither settled nor discarded yet.
    pub undecided_actions: u64,
    /// The lines whose records it keeps for other shards.
    #[serde(default)]
    pub carried_lines: u64,
    /// The carriers without whose answers its new leader cannot serve.
    #[serde(default)]
    pub awaited_carriers: Vec<ShardId>,
    /// Its runs that cannot go on until it, or a service, has more memory.
    pub waiting_for_memory: u64,
    /// For a new shard that does not serve yet, the rows that it has got from its parent.
    pub filling: Option<u64>,
}

impl ShardStatus {
    /// Each node that is unwell in any of these shards, with the gravest ailment found.
    pub fn unwell_nodes(shards: &[ShardStatus]) -> Vec<(NodeId, HealthFault)> {
        let mut unwell: Vec<_> = shards.iter().flat_map(|shard| &shard.unwell).copied().collect();
        unwell.sort_unstable();
        unwell.dedup_by_key(|(node, _)| *node);
        unwell
    }
}

/// What the end of one incarnation cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub shard: ShardId,
    /// The incarnation that ended.
    pub incarnation: Incarnation,
    /// Its last durable index.
    pub cut: u64,
    /// Lost actions, up to the last message of that incarnation that reached a survivor. Later ones left no trace.
    pub actions_lost: u64,
    /// Actions discarded because they used the lost work, on each shard that had any.
    pub actions_discarded: Vec<(ShardId, u64)>,
    /// The same actions, by the shard whose result they acted on and the shard that ran them.
    pub dependencies: Vec<(ShardId, ShardId, u64)>,
    pub workflows_rewound: u64,
    /// The same workflows, by their homes.
    pub homes_rewound: Vec<(ShardId, u64)>,
    /// When the next leader began to serve, by the coordinator's clock.
    pub ended: Option<WallTime>,
    /// From when the shard was last seen at work until then. If the next leader has restarted since, it is the
    /// coordinator's figure, which is up to a second too long. `None` if both have.
    pub took: Option<Micros>,
}
