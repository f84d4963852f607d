//! The idempotent calls that a run is between two tries of. Each try is a step of its own, and they share a key.

use super::{Build, RunJournal};
use crate::{CallKey, HandlerId, shard::AskedChain};

/// A try that was refused for a reason that may pass, and whose call has had no other outcome since.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefusedTry {
    pub position: u32,
    pub step: HandlerId,
    pub key: CallKey,
}

impl RunJournal {
    /// The latest come first.
    pub fn refused_tries(&self, build: Build) -> Vec<RefusedTry> {
        let mut tries: Vec<RefusedTry> = vec![];
        for AskedChain { position, command, result } in self.reread(build).chains {
            let Some((_, result)) = result else { continue };
            let next_key = result.outcome.err().and_then(|mut failure| failure.take_next_key());
            if let Some(earlier) = command.earlier_key.filter(|earlier| Some(&**earlier) != next_key.as_ref()) {
                tries.retain(|it| it.key != *earlier);
            }
            tries.extend(next_key.map(|key| RefusedTry {
                position: position + result.succeeded,
                step: result.last,
                key,
            }));
        }
        tries.reverse();
        tries
    }
}
