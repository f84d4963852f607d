//! What a leader asks about an intent that an earlier one logged, and what it is told.

use serde::{Deserialize, Serialize};

use crate::{Point, StepId};

/// Names one intent of a step. What is said of it says nothing of a later intent, or of another incarnation's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IntentId {
    pub step: StepId,
    pub point: Point,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// The call has not been made, and never will be. Mostly it is the node that logged the intent that knows this.
    NeverCalled,
    /// From that node: the call has left its shard, and may still be queued in its process.
    UnderWay,
    /// From one of its followers: it has not acknowledged the intent's entry to that leader, and never will.
    NeverAcknowledged,
    /// From either, which has nothing to add.
    Unknown,
    /// From the node that logged the intent: the call has been answered, so `resolve` closes nothing.
    Ended,
}
