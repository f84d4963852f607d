//! The life of each action, told without tags, so that a checker can work out for itself who depends on whom.

use bytes::Bytes;

use crate::{
    ChildStep, ConnectionId, HandlerId, NodeId, Occurrence, Outcome, OutsideCall, Point, RunId, ShardId, Slot, StepId,
    Transcript, codec,
    log::{DiskRecord, Payload},
    message::Hop,
};

/// A shard numbers its actions in log order, so a lost action's number is used again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trace {
    Acted {
        point: Point,
        number: u64,
        action: Box<Action>,
    },
    /// A verdict is traced by the leader that logs it. If that entry is lost, the next leader traces it again.
    Settled {
        point: Point,
        number: u64,
    },
    Discarded {
        point: Point,
        number: u64,
    },
    /// A handler ran for a client, whose answer now waits at the barrier.
    Queried {
        point: Point,
        handler: HandlerId,
        transcript: Box<Transcript>,
    },
    /// This replica takes the entry to be in the committed log.
    Committed(Point),
    /// A read waits for this round, or for the commit of the entry that was open.
    Read {
        open: Point,
        round: u64,
    },
    ReadConfirmed {
        open: Point,
        round: u64,
    },
    /// A worker's run of this handler did not pass validation.
    Conflict(HandlerId),
    /// An outside call was written to a worker's connection, in the frame with this id.
    CalledWorker {
        connection: ConnectionId,
        id: u32,
        call: Box<OutsideCall>,
    },
    /// The action just traced is a step's provisional refusal, so the step may run again.
    RefusedProvisionally,
    /// The action just traced has answered the question that came as the signal with this name and id.
    Answered {
        question: (String, String),
        answer: crate::Answer,
    },
    /// The action just traced has written this event, with this id, to its run's stream.
    Streamed {
        stream: String,
        id: u64,
        event: crate::StreamEvent,
    },
    /// By its original id.
    Evicted(RunId),
    /// An evicted run goes on under this id.
    Reloaded {
        run: RunId,
        original: RunId,
    },
    /// The action just traced rides with its chain. The `record` is its exact point.
    Stamped {
        record: Point,
        carrier: ShardId,
    },
    /// The entry at `point` carries the records with these exact points.
    Carried {
        point: Point,
        records: Vec<Point>,
    },
    /// The entry at `point` refuses the records of this shard's incarnations before `below`.
    Fenced {
        point: Point,
        shard: ShardId,
        below: crate::Incarnation,
    },
    /// A new leader has proposed the entry at `point`, which closes all earlier incarnations. It logs the `rescued` records again,
    /// each given by its exact point and its new number.
    Closed {
        point: Point,
        rescued: Vec<(Point, u64)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A workflow's code ran.
    Advance {
        run: RunId,
        id: String,
        cause: Cause,
        /// The position and input of each chain that it asked for.
        sent: Vec<(u32, Bytes)>,
        /// Those among them that are workflows.
        children: Vec<(u32, Hop, ChildStep)>,
        ending: Option<Outcome>,
    },
    /// A handler ran; for an effect, the one that records its answer.
    Step {
        step: StepId,
        handler: HandlerId,
        slot: Slot,
        transcript: Box<Transcript>,
    },
    Intent {
        step: StepId,
        handler: HandlerId,
        input: Bytes,
    },
    /// The coordinator's own bookkeeping.
    Note,
}

/// Why a workflow's code ran.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    Start {
        input: Bytes,
    },
    /// This step of its parent started it.
    Adoption {
        by: StepId,
        input: Bytes,
    },
    /// This run called `continue_as`.
    Succession {
        of: RunId,
    },
    Occurrence(Occurrence),
    /// A chain came back, with the outcome of the step at this position.
    Result {
        position: u32,
        outcome: Outcome,
    },
    /// New code found the journal complete, or a kill ended the run.
    Replay,
    /// One of its calls emitted items. The code did not run.
    Items,
    /// An operator killed the run while it had steps under way.
    Kill,
}

impl Cause {
    /// The workflow's input, if this is its start.
    pub fn first_input(&self) -> Option<&Bytes> {
        match self {
            Cause::Start { input } | Cause::Adoption { input, .. } => Some(input),
            _ => None,
        }
    }
}

/// The log entries in the bytes of a flush.
pub fn points_in_flush(bytes: &[u8]) -> Vec<Point> {
    let mut points = vec![];
    for DiskRecord { shard, entries, .. } in codec::decode_all::<DiskRecord>(bytes).map_while(Result::ok) {
        points.extend(entries.iter().map(|entry| Point { shard, incarnation: entry.id.term, index: entry.id.index }));
    }
    points
}

/// Those among them that leave no learner, each with the last voter, which may just have been promoted or reinstated.
pub fn promotions_in_flush(bytes: &[u8]) -> Vec<(Point, NodeId)> {
    let mut promotions = vec![];
    for DiskRecord { shard, entries, .. } in codec::decode_all::<DiskRecord>(bytes).map_while(Result::ok) {
        for entry in entries.iter() {
            let Payload::Members(members) = &entry.payload else { continue };
            let point = Point { shard, incarnation: entry.id.term, index: entry.id.index };
            promotions.extend(members.voters.last().filter(|_| members.joining.is_none()).map(|&last| (point, last)));
        }
    }
    promotions
}
