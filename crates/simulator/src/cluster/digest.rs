//! A hash of all that a cluster's nodes did and when, to show that a change of the code changes no behaviour.
//!
//! It goes by encoded bytes and by the order of variants, so that no name is part of it.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    mem::discriminant,
};

use tidewater_protocol::{Input, Micros, NodeId, Output, StoreChange, codec};

/// Prints itself when its cluster is dropped, so that every test gives one without asking.
pub struct Digest {
    seed: u64,
    outputs: u64,
    hasher: DefaultHasher,
}

impl Digest {
    pub fn new(seed: u64) -> Digest {
        Digest { seed, outputs: 0, hasher: DefaultHasher::new() }
    }

    pub fn add(&mut self, now: Micros, node: NodeId, output: &Output) {
        self.outputs += 1;
        let hasher = &mut self.hasher;
        (now, node, discriminant(output)).hash(hasher);
        match output {
            Output::Send { to, message } => (to, codec::encode(message)).hash(hasher),
            Output::Local { input: Input::Message { message, .. }, thread } => {
                (thread.0, codec::encode(message)).hash(hasher);
            }
            Output::Flush { number, bytes } => (number, bytes).hash(hasher),
            Output::TrimLog { before } => before.hash(hasher),
            Output::Store { shard, change: StoreChange::Checkpoint { rows, head } } => {
                (shard, head).hash(hasher);
                rows.iter().for_each(|row| row.hash(hasher));
            }
            // A snapshot's bytes were hashed as messages.
            Output::Fetch { shard, key, ticket } => (shard, key, ticket).hash(hasher),
            Output::Store { shard, change } => (shard, discriminant(change)).hash(hasher),
            Output::CallOutside { ticket, call } => (ticket, discriminant(&call.kind), &call.input).hash(hasher),
            Output::Worker { connection, action } => (connection, action).hash(hasher),
            Output::Respond { ticket, response } => (ticket, codec::encode(response)).hash(hasher),
            Output::Event(event) => discriminant(event).hash(hasher),
            Output::Local { .. } | Output::Apply(_) | Output::Dispose(_) => {}
        }
    }
}

impl Drop for Digest {
    fn drop(&mut self) {
        println!("digest {:016x} of {} outputs, seed {}", self.hasher.finish(), self.outputs, self.seed);
    }
}
