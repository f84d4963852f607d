//! What a call under way has emitted, on its way from the effect's shard to the run's home.
//!
//! One try's pieces are numbered from zero. The effect's leader sends them again until the home says that they are durable, and
//! the home takes each number once.

use serde::{Deserialize, Serialize};

use crate::{Emitted, Incarnation, ShardId, StepId};

/// Names one try of a call. Of one step's tries, the later has the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TryId {
    /// A shard that is split off has a higher number than its parent.
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    Item(Emitted),
    /// An item for this stream was too large, or too far ahead of the log. The try's items end here.
    Overflow(String),
    /// The call has its answer.
    End,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ItemBatch {
    pub step: StepId,
    pub by: TryId,
    /// The number of the first piece.
    pub first: u64,
    pub pieces: Vec<Piece>,
}

/// The try's pieces before `next` are durable, or are of no use any more.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ItemsSaved {
    pub step: StepId,
    pub by: TryId,
    pub next: u64,
}

impl Piece {
    /// About what it takes in memory.
    pub fn size(&self) -> usize {
        size_of::<Piece>() + if let Piece::Item(item) = self { item.stream.len() + item.value.len() } else { 0 }
    }
}
