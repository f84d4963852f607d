//! A digest of the steps that a run has asked for, with their keys.
//!
//! A service remembers a step by its position, and only on the shard that it was sent to. So a position must never go
//! anywhere else, whatever code replays the run. Results alone cannot ensure that: a step under way has none.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepDigest {
    /// How many were asked for, which is also the position of the next.
    pub steps: u32,
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
    /// The lines at the journal's end that no code has got through, because the run was paused. Only on these may a
    /// replay ask for more steps, or end.
    pub lines_not_run: u32,
}

impl StepDigest {
    pub fn add(&mut self, steps: usize, route: u64) {
        self.digest = xxh3_64_with_seed(&route.to_le_bytes(), self.digest);
        self.steps += steps as u32;
    }

    /// Whether it can no longer turn out to be the journaled one.
    pub fn strays_from(self, journaled: StepDigest) -> bool {
        if crate::mutant("replay-runs-ahead") && self.steps > journaled.steps {
            return false;
        }
        self.steps >= journaled.steps && (self.steps, self.digest) != (journaled.steps, journaled.digest)
    }
}
