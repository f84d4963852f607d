//! What a shard can tell of when a workflow's actions happened. It is for operators, and may show unsaved work.

use serde::{Deserialize, Serialize};

use crate::{HandlerId, RunId, ShardId, WallTime};

/// One action, by the wall clock of the leader that ran it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    pub run: RunId,
    pub kind: BeatKind,
    pub ran: WallTime,
    /// When the leader's own disk had it. Its followers may make it durable sooner.
    pub flushed: Option<WallTime>,
    pub durable: Option<WallTime>,
    /// When the barrier let it out. Only an intent and an end wait there.
    pub passed: Option<WallTime>,
    pub discarded: Option<WallTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BeatKind {
    Start,
    Step {
        position: u32,
        handler: HandlerId,
    },
    Intent {
        position: u32,
        handler: HandlerId,
    },
    Advance,
    /// The refusal of a step whose run was killed.
    Recalled {
        position: u32,
        handler: HandlerId,
    },
    End,
}

/// A step that a home has sent, and that has run or may have. Children are left out, having timelines of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentStep {
    pub run: RunId,
    pub position: u32,
    /// The position of its chain's first step.
    pub chain: u32,
    pub handler: HandlerId,
    pub is_effect: bool,
    pub shard: ShardId,
    /// `None` until its chain is back.
    pub has_succeeded: Option<bool>,
}
