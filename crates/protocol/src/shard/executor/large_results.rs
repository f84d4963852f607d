//! The large results that a node's leaders have given, and must remember until their runs are over.
//!
//! A handler's result is known before anything is logged, so a step for which there is no room simply does not happen
//! yet. An outside's answer cannot be put off, so an effect sets aside as much as its answers have lately had.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use super::{Executor, held_answers::HeldAnswers};
use crate::{
    HandlerId, Outcome, RunId, ShardId, StepId,
    context::Context,
    message::{Handoff, LeaderMessage},
    shard::chain::next_hop,
    state_machine::{DedupRecord, Head, LowWatermark, Write},
};

/// A result of this size counts only with its run, at its home.
pub const SMALL_RESULT_BYTES: usize = 1 << 10;
/// A node follows about twice as much as it leads, and each result is there about four times, with the checkpoints.
const PART_OF_MEMORY: usize = 32;

/// The bytes of all of a node's leaders, on all its threads.
#[derive(Clone, Default)]
pub struct ResultBytes {
    of_steps: Arc<AtomicUsize>,
    pub(super) of_queries: HeldAnswers,
}

pub struct LargeResults {
    of_node: ResultBytes,
    sizes: BTreeMap<StepId, usize>,
    /// Of the steps that have lately had large results.
    expected: BTreeMap<HandlerId, usize>,
}

impl LargeResults {
    pub fn new(head: &Head, of_node: ResultBytes) -> LargeResults {
        let mut results = LargeResults { of_node, sizes: BTreeMap::new(), expected: BTreeMap::new() };
        let mut note = |step, dedup: &DedupRecord| {
            if let DedupRecord::Done { handler, outcome } = dedup {
                results.note(step, *handler, outcome);
            }
        };
        head.dedup_records.iter().for_each(|(step, dedup)| note(step, &dedup));
        for record in head.undecided.iter().map(|(_, action)| action.record()) {
            for write in &record.writes {
                if let (Write::Remember { position, dedup }, Some(origin)) = (write, record.origin) {
                    note(StepId { run: origin.run, position: *position }, dedup);
                }
            }
        }
        results
    }

    pub fn is_empty(&self) -> bool {
        self.sizes.is_empty()
    }

    #[inline]
    pub fn note(&mut self, step: StepId, handler: HandlerId, outcome: &Outcome) {
        let bytes = size_of(outcome);
        if bytes <= SMALL_RESULT_BYTES && self.expected.is_empty() && self.sizes.is_empty() {
            return;
        }
        let expected = bytes.max(self.expected.remove(&handler).unwrap_or(0) * 7 / 8);
        self.expected.extend((expected > SMALL_RESULT_BYTES).then_some((handler, expected)));
        self.count(step, bytes);
    }

    fn count(&mut self, step: StepId, bytes: usize) {
        if let Some(before) = self.sizes.remove(&step) {
            self.of_node.of_steps.fetch_sub(before, Relaxed);
        }
        if bytes > SMALL_RESULT_BYTES {
            self.sizes.insert(step, bytes);
            self.of_node.of_steps.fetch_add(bytes, Relaxed);
        }
    }

    pub fn forget(&mut self, watermark: &LowWatermark) {
        let first_step = |run| StepId { run, position: 0 };
        let steps = first_step(RunId::first(watermark.below.home))..first_step(watermark.below);
        for (_, bytes) in self.sizes.extract_if(steps, |step, _| watermark.passes(step.run)) {
            self.of_node.of_steps.fetch_sub(bytes, Relaxed);
        }
    }

    /// It goes by the replica with the least memory.
    fn is_full(&self, shard: ShardId, context: &Context) -> bool {
        let holders = context.layout.shard(shard).preferred.iter();
        let memory = holders.filter_map(|&node| context.health.memory(node)).fold(context.memory, usize::min);
        self.of_node.of_steps.load(Relaxed) >= memory / PART_OF_MEMORY
    }
}

impl Drop for LargeResults {
    fn drop(&mut self) {
        self.of_node.of_steps.fetch_sub(self.sizes.values().sum(), Relaxed);
    }
}

impl Executor {
    /// Says whether the step may be logged. If not, its home has been told, and will send it again.
    pub(super) fn has_memory_for(&self, chain: &Handoff, bytes: usize, context: &mut Context) -> bool {
        let (by, run, position) = (self.shard, chain.trail.run, chain.trail.position);
        let has_memory =
            bytes <= SMALL_RESULT_BYTES || chain.trail.goes_first || !self.large_results.is_full(by, context);
        if !has_memory {
            context.send_to_leader(run.home, LeaderMessage::NoMemory { run, position, by });
        }
        has_memory
    }

    /// Likewise for an effect's intent.
    pub fn set_memory_aside_for(&mut self, chain: &Handoff, context: &mut Context) -> bool {
        let Some(&bytes) = self.large_results.expected.get(&next_hop(chain).handler) else { return true };
        let has_memory = self.has_memory_for(chain, bytes, context);
        if has_memory {
            self.large_results.count(chain.step(), bytes);
        }
        has_memory
    }
}

pub fn size_of(outcome: &Outcome) -> usize {
    outcome.as_ref().map_or_else(|failure| failure.reason().len(), |value| value.len())
}
