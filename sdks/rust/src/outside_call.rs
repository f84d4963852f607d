//! One attempt of an effect's call to an external system.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Failure, HandlerId, RunId, StepId, Unclear, visit::Errand};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutsideCall {
    pub effect: HandlerId,
    pub step: StepId,
    pub kind: OutsideKind,
    pub input: Bytes,
    /// Of what the input means, if the effect is idempotent.
    pub digest: u64,
    /// The key under which a restore's list says that it was made before, or else that of the try before.
    pub listed_key: Option<String>,
    /// Its run is in doubt since a restore, so whatever was called before may have had another input.
    pub is_restored: bool,
    /// Whom to blame if it ends the process.
    pub errand: Errand,
    /// After so long, the host drops the call and answers that it is unclear.
    pub time_limit: Duration,
    /// What is left of its deadline. A host that cannot begin it so soon does not, and answers likewise.
    pub begin_within: Option<Duration>,
}

impl OutsideCall {
    pub fn idempotency_key(&self) -> String {
        self.listed_key.clone().unwrap_or_else(|| CallKey::of(self.step, self.effect, self.digest).text)
    }
}

/// An idempotency key, as one try of a call hands it to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct CallKey {
    pub text: String,
    /// The digest in the call's intent.
    pub digest: u64,
}

impl CallKey {
    /// The step alone would not do: after a restore, a run may take another course and make another call at that step.
    pub fn of(step: StepId, effect: HandlerId, digest: u64) -> CallKey {
        let StepId { run: RunId { home, incarnation, serial }, position } = step;
        CallKey { text: format!("{}-{incarnation}-{serial}-{position}-{:08x}{digest:016x}", home.0, effect.0), digest }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutsideKind {
    /// The effect itself.
    Call,
    /// Finds out what became of the effect, and closes it if it never arrived.
    Resolve,
}

/// What came of one attempt of an outside call.
pub type CallAnswer = Result<Result<Bytes, Unclear>, Failure>;
