//! What a journal keeps for the sake of [repairs](crate::repair). Logs and rows store these, so variants may only be appended.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StepDigest;
use crate::{CallKey, HandlerId, Outcome, RunId, WallTime, message::ChainResult};

/// A longer journal is not kept with its run's ending.
pub const KEPT_JOURNAL_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Repair {
    Settled(Settlement),
    /// Follows the start of a fork, and of each of its successors.
    Forked(Fork),
    /// Comes just before the end of a run whose journal is to be kept with its ending.
    Kept(LastLine),
}

/// An operator's outcome for a step that is stuck.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settlement {
    pub position: u32,
    pub outcome: Outcome,
    /// It is for the last step of a chain that a fork holds back, and stands for all of that chain.
    pub is_for_chain: bool,
    /// The step has been refused, and the outcome is for its later tries.
    pub next_try: Option<NextTry>,
}

/// The tries of one idempotent call, which are steps of their own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NextTry {
    pub key: CallKey,
    /// The tries before this position had ended when the operator spoke.
    pub from: u32,
}

/// What the journal of an ended run lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastLine {
    /// The chain's result on which the code ended, if it ended on one.
    pub result: Option<(u32, ChainResult)>,
    pub step_digest: StepDigest,
    /// The id that the run was started under, from which its idempotency keys follow.
    pub original: RunId,
    /// A cluster that was lost may have made calls for the run, of which its journal knows nothing.
    pub is_restored: bool,
}

/// What a fork has of the runs before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fork {
    pub origin: ForkOrigin,
    /// The id of the first run in a line of forks, which the code takes for its own.
    pub first_id: String,
    /// How many forks that line has, with this one.
    pub number: u32,
    pub chains: Vec<EarlierChain>,
    /// Of a worker's random values.
    pub seed: Option<[u8; 16]>,
    /// Linked code's random numbers, in order.
    pub draws: Vec<u64>,
}

/// The request that made a fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkOrigin {
    pub id: String,
    /// When that run began. Its id may be used again after the retention.
    pub started: Option<WallTime>,
    pub from_step: Option<u32>,
    pub undone: Option<Vec<u32>>,
}

/// A chain or a child of an earlier run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierChain {
    /// Of its steps' handlers and keys.
    pub digest: u64,
    pub input: Bytes,
    /// The steps that ran, or may have.
    pub steps: Vec<HandlerId>,
    /// Those among them that must never run again: at-most-once calls, and children, which may have made such calls.
    pub unrepeatable: Vec<HandlerId>,
    /// The idempotency key of its first call, if that may have acted or was refused for now.
    pub key: Option<CallKey>,
    pub reuse: Reuse,
}

/// What a fork does when its code asks for an [`EarlierChain`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reuse {
    Result(ChainResult),
    RunAgain,
    /// It cannot run again and has no result to give, so it waits to be settled.
    Hold,
}
