//! What a workflow is told of a chain that it sent.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Failure, HandlerId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainResult<B = Bytes> {
    pub succeeded: u32,
    pub bytes_handed_on: u32,
    /// The step that the outcome came from.
    pub last: HandlerId,
    pub outcome: Result<B, Failure>,
}

impl ChainResult {
    pub fn size(&self) -> usize {
        self.outcome.as_ref().map_or_else(Failure::size, Bytes::len)
    }

    /// Keeps what compensation needs: which steps succeeded, and whether an undo has its permit.
    pub fn without_value(self) -> ChainResult {
        if self.last == crate::application::QUEUE_STEP {
            return self;
        }
        ChainResult { outcome: self.outcome.map(|_| Bytes::new()).map_err(Failure::without_value), ..self }
    }
}
