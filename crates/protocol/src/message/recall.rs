//! A home's question about one step of a killed run, and the answer.

use serde::{Deserialize, Serialize};

use super::Handoff;
use crate::{Failure, ShardId, StepId, application::shorten};

/// A kill's ending may quote thousands of reasons.
const REASON_BYTES: usize = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    /// The step as a chain of one. Its input is its run's key, by which a child's home knows the run's own children.
    pub chain: Box<Handoff>,
    /// A paused run does not know its steps' keys, so it asks every shard of their services.
    pub has_key: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recalled {
    pub step: StepId,
    pub by: ShardId,
    pub finding: Finding,
    /// The shards that have been split from this one, and may have the step.
    pub ask_also: Vec<ShardId>,
    /// The run's attempts that this shard has discarded work of, which a chain would have brought home.
    pub discarded: u64,
}

/// What became of a step. Several shards may answer for one, and [`Finding::with`] combines their answers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    /// It has not run on this shard, and never will.
    NotDone,
    InDoubt(String),
    Failed(String),
    ChildRunning,
    Succeeded,
}

impl Finding {
    /// The greatest answer is the owner's, with one exception. A split leaves the refusal of an endless retry on both
    /// sides, and the owner may have made later tries.
    pub fn with(self, other: Finding) -> Finding {
        match (self, other) {
            (doubt @ Finding::InDoubt(_), Finding::Failed(_)) | (Finding::Failed(_), doubt @ Finding::InDoubt(_)) => {
                doubt
            }
            (one, other) => one.max(other),
        }
    }

    pub fn of<Output>(outcome: &Result<Output, Failure>) -> Finding {
        let reason = |failure: &Failure| shorten(failure.reason().into(), REASON_BYTES);
        match outcome {
            Ok(_) => Finding::Succeeded,
            Err(failure) if *failure == Failure::recalled() => Finding::NotDone,
            Err(failure) if failure.is_in_doubt() || failure.is_killed() => Finding::InDoubt(reason(failure)),
            Err(failure) => Finding::Failed(reason(failure)),
        }
    }
}
