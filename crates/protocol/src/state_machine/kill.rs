//! The journal's record of a kill. It holds all that only the run's code could tell, so no later leader runs that code.

use serde::{Deserialize, Serialize};

use crate::{ShardId, SignalId, Slot, application::UndosLeft};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Kill {
    /// The code was not running, so the journal alone says what is under way: which handlers, but not their keys.
    OfPausedRun,
    OfRunningCode {
        /// Every step of the chains that were under way, by position.
        open_steps: Vec<(u32, Address)>,
        undos: UndosLeft,
        unread_signals: Vec<SignalId>,
    },
}

/// Where a step was sent. A child's key is its id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Address {
    /// The key's shard before any split.
    pub root: ShardId,
    pub slot: Slot,
    pub key: String,
}

impl Kill {
    pub fn address_of(&self, position: u32) -> Option<&Address> {
        let Kill::OfRunningCode { open_steps, .. } = self else { return None };
        open_steps.binary_search_by_key(&position, |(at, _)| *at).ok().map(|found| &open_steps[found].1)
    }
}
