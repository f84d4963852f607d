//! The steps that wait at the barrier. That can last as long as another shard is stopped, and their homes keep sending
//! them, so a step is kept once. Dropping one is as safe as losing a message.

use rustc_hash::FxHashSet;

use crate::{
    StepId,
    context::Environment,
    message::Handoff,
    shard::queue::{counted_bytes, has_bytes_for},
};

#[derive(Default)]
pub struct Parked {
    /// With their attempts, since a copy from an earlier one may be an orphan.
    steps: FxHashSet<(StepId, u8)>,
    bytes: usize,
}

impl Parked {
    pub fn has_room_for(&self, chain: &Handoff, env: &Environment) -> bool {
        has_bytes_for(chain.input.len(), self.bytes, env) && !self.steps.contains(&(chain.step(), chain.trail.attempt))
    }

    pub fn add(&mut self, chain: &Handoff) {
        self.steps.insert((chain.step(), chain.trail.attempt));
        self.bytes += counted_bytes(chain.input.len());
    }

    pub fn remove(&mut self, chain: &Handoff) {
        self.steps.remove(&(chain.step(), chain.trail.attempt));
        self.bytes -= counted_bytes(chain.input.len());
    }
}
