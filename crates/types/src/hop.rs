//! The steps of a chain.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{HandlerId, ShardId, Slot};

/// One step of a chain, and where it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    pub handler: HandlerId,
    /// The key's root, until the chain is sent.
    pub shard: ShardId,
    pub slot: Slot,
}

pub type Hops = SmallVec<[Hop; 10]>;
