//! Gives the next try of a refused idempotent call the same idempotency key.
//!
//! A refusal that may pass, such as a proxy's 502, does not show that the external system did nothing. So the refusal brings
//! its key home, in the journal, and the run's next call of that effect with the same step key and input takes it over.
//! That covers `Flow::retry`, a worker's retries and a loop that is written by hand.

use std::collections::{BTreeMap, VecDeque};

use super::Command;
use crate::{CallKey, ChainResult, Failure, HandlerId, value::Reader};

/// By effect and step key, and then by the input's digest. A key is taken once, so two calls never share it.
#[derive(Default)]
pub(super) struct RefusedCalls(BTreeMap<(HandlerId, String), BTreeMap<u64, VecDeque<CallKey>>>);

impl RefusedCalls {
    /// Takes the key out of a chain's result, if it has one.
    pub fn note(&mut self, command: &Command, result: &mut ChainResult) {
        let Some(key) = result.outcome.as_mut().err().and_then(Failure::take_next_key) else { return };
        let digest = match result.outcome.as_ref().err().and_then(Failure::input_to_resume) {
            Some(input) => Reader::of::<serde_json::Value>().digest(input),
            None => digest_of(command),
        };
        let step_key = command.keys.iter().nth(result.succeeded as usize).unwrap_or_default();
        self.0.entry((result.last, step_key.into())).or_default().entry(digest).or_default().push_back(key);
    }

    /// Gives a new chain the key of an earlier try of its first step.
    pub fn pass_on(&mut self, command: &mut Command) {
        let Some(hop) = command.hops.first().filter(|_| !self.0.is_empty()) else { return };
        let Some(by_input) = self.0.get_mut(&(hop.handler, command.keys.first().into())) else { return };
        command.earlier_key = by_input.get_mut(&digest_of(command)).and_then(VecDeque::pop_front).map(Box::new);
    }
}

/// Equal bytes would not do: a replay may write a set in another order, and must pass on the same keys.
fn digest_of(command: &Command) -> u64 {
    let (input, reader) = command.value();
    reader.digest(&input)
}
