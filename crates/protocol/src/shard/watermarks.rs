//! Passing low watermarks from workflows to services, which forget the steps of runs that are over.

use std::collections::BTreeMap;

use super::Leader;
use crate::{
    Micros, RunId, SECOND, ShardId, StepId,
    context::Context,
    message::LeaderMessage,
    state_machine::{Item, LowWatermark},
};

/// A run that lasts this long is stepped over, and a dedup record that lasts this long is asked about.
const LONG: Micros = 2 * SECOND;

/// Among more homes, each one's chains come more seldom, and asking as often would cost two messages for every step.
/// So the timeout grows with their number, for as long as dedup records do not pile up.
const FEW_HOMES: usize = 8;
const FEW_RECORDS_A_HOME: usize = 16;

#[derive(Default)]
pub struct Watermarks {
    /// Heard, and not logged yet.
    heard: BTreeMap<ShardId, LowWatermark>,
    /// The oldest run of each home shard that was remembered at the last look.
    oldest: BTreeMap<ShardId, RunId>,
    last_look: Micros,
}

impl Leader {
    pub(super) fn note_watermark(&mut self, watermark: LowWatermark) {
        let home = watermark.below.home;
        self.watermarks.heard.entry(home).or_insert_with(|| LowWatermark::at(RunId::first(home))).raise(watermark);
    }

    pub(super) fn log_watermarks(&mut self, context: &mut Context) {
        for (home, mut watermark) in std::mem::take(&mut self.watermarks.heard) {
            let logged = self.state_machine.head.watermarks.get(&home);
            if logged.is_some_and(|logged| logged.outruns(&watermark)) {
                continue;
            }
            logged.into_iter().for_each(|logged| watermark.raise(logged.clone()));
            if logged != Some(&watermark) {
                self.log(Item::LowWatermark(watermark), context);
            }
        }
    }

    /// Chains carry a plain low watermark. It stalls when they stop coming, or behind one long run, and then this asks.
    pub(super) fn ask_for_watermarks(&mut self, context: &mut Context) {
        let head = &self.state_machine.head;
        let (homes, held) = (head.watermarks.len(), head.dedup_records.len() + head.discarded.len());
        let stretch = if held > FEW_RECORDS_A_HOME * homes { 1 } else { homes.div_ceil(FEW_HOMES) };
        if context.now < self.watermarks.last_look + LONG * stretch as u64 || held == 0 {
            return;
        }
        self.watermarks.last_look = context.now;
        let before = std::mem::take(&mut self.watermarks.oldest);
        // A step that waits for room has no dedup record yet. If its run is killed, it must not make its call hours
        // later.
        let waiting = self.calls.waiting_runs();
        for home in context.layout.shard_ids() {
            let first = RunId::first(home);
            let remembered =
                head.dedup_records.range(StepId { run: first, position: 0 }..).next().map(|(step, _)| step.run);
            let discarded = head.discarded.range(first..).next().map(|(run, _)| *run);
            let runs = [remembered, discarded, waiting.range(first..).next().copied()];
            let Some(oldest) = runs.into_iter().flatten().filter(|run| run.home == home).min() else {
                continue;
            };
            self.watermarks.oldest.insert(home, oldest);
            if before.get(&home) == Some(&oldest) {
                context.send_to_leader(home, LeaderMessage::AskWatermark { asker: self.shard });
            }
        }
    }

    pub(super) fn tell_watermark(&mut self, asker: ShardId, context: &mut Context) {
        let mut watermark = LowWatermark::at(self.next_run());
        for (&id, run) in &self.runs.live {
            if context.now - run.since < LONG {
                watermark.below = id;
                break;
            }
            watermark.except.insert(id);
        }
        context.send_to_leader(asker, LeaderMessage::LowWatermark(watermark));
    }

    /// No run below this one is live.
    pub(super) fn plain_watermark(&self) -> RunId {
        self.runs.live.first_key_value().map_or(self.next_run(), |(&id, _)| id)
    }
}
