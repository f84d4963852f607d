//! The idempotency key of a call that is tried again. It keeps its key, unless its refusal asks for a new one.
//!
//! A refusal carries the key for the next try. The run's home hands that to a try that is a new step, and a try in place finds
//! it in the step's dedup record.

use xxhash_rust::xxh3::xxh3_64;

use crate::{
    CallKey, Failure, codec,
    message::Handoff,
    shard::{chain::next_hop, executor::Executor},
};

impl Handoff {
    /// The key that the home has handed to the next step.
    fn key_from_home(&self) -> Option<&CallKey> {
        self.trail.kin.as_ref()?.earlier_key.as_ref().filter(|_| self.done == 0)
    }

    fn refusal_in_place(&self, executor: &Executor) -> Option<Failure> {
        let dedup = self.retries_in_place().then(|| executor.head().dedup_records.get(&self.step()));
        dedup.flatten()?.finalised()
    }

    /// The key that the next step takes over, if it has no intent yet.
    pub(super) fn earlier_key(&self, executor: &Executor) -> Option<CallKey> {
        match self.refusal_in_place(executor) {
            Some(mut refusal) => refusal.take_next_key(),
            None => self.key_from_home().cloned(),
        }
    }

    /// The digest for the next step's intent, given that of its input.
    pub(super) fn digest_for_intent(&self, of_input: u64, executor: &Executor) -> u64 {
        match self.earlier_key(executor) {
            Some(key) => key.digest,
            // A try in place has the id of the one before, so only its digest can make its key a new one.
            None if self.refusal_in_place(executor).is_some() => xxh3_64(&codec::encode(&(of_input, executor.point()))),
            None => of_input,
        }
    }

    /// The key of a call whose intent has this digest, unless it follows from the step.
    pub(super) fn given_key(&self, digest: u64, is_restored: bool) -> Option<String> {
        let from_home = || self.key_from_home().filter(|key| key.digest == digest).map(|key| key.text.clone());
        is_restored.then(|| self.listed_key()).flatten().or_else(from_home)
    }

    /// The key of a call whose intent has this digest.
    pub(super) fn call_key(&self, digest: u64, is_restored: bool) -> CallKey {
        match self.given_key(digest, is_restored) {
            Some(text) => CallKey { text, digest },
            None => CallKey::of(self.original_step(), next_hop(self).handler, digest),
        }
    }
}
