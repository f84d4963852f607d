//! Passing low watermarks from workflows to services, which forget the steps of runs that are over.

use std::collections::BTreeMap;

use super::{effects::Effects, executor::Executor};
use crate::{
    Micros, RunId, SECOND, ShardId,
    context::Context,
    message::LeaderMessage,
    state_machine::{Item, LowWatermark},
};

/// A run that lasts this long is stepped over, and a dedup record that lasts this long is asked about.
pub const LONG: Micros = 2 * SECOND;

/// Among more homes, each one's chains come more seldom, and asking as often would cost two messages for every step.
/// So the timeout grows with their number, for as long as dedup records do not pile up.
const FEW_HOMES: usize = 8;
const FEW_RECORDS_A_HOME: usize = 16;

#[derive(Default)]
pub struct Watermarks {
    /// Answers to this shard's questions, not logged yet.
    heard: BTreeMap<ShardId, LowWatermark>,
    /// For each home, in order: the first and the last run that has had a step here, and is not logged as over.
    awaited: Vec<(RunId, RunId)>,
    /// The oldest run of each home shard that was remembered at the last look.
    oldest: BTreeMap<ShardId, RunId>,
    last_look: Micros,
}

impl Watermarks {
    pub fn note(&mut self, watermark: LowWatermark) {
        let home = watermark.below.home;
        self.heard.entry(home).or_insert_with(|| LowWatermark::at(RunId::first(home))).raise(watermark);
    }

    pub fn note_step_of(&mut self, run: RunId) {
        match self.awaited.binary_search_by_key(&run.home, |(first, _)| first.home) {
            Ok(place) => {
                let (first, last) = self.awaited[place];
                self.awaited[place] = (first.min(run), last.max(run));
            }
            Err(place) => self.awaited.insert(place, (run, run)),
        }
    }

    /// Logs those that chains have brought, if they pass a run that matters here.
    pub fn log_plain(&mut self, executor: &mut Executor, context: &mut Context) {
        self.awaited.retain_mut(|(first, last)| {
            let below = context.watermarks.of(first.home);
            if *first < below {
                log_if_higher(LowWatermark::at(below), executor, context);
                *first = below;
            }
            first <= last
        });
    }

    pub fn log_answers(&mut self, executor: &mut Executor, context: &mut Context) {
        std::mem::take(&mut self.heard).into_values().for_each(|it| log_if_higher(it, executor, context));
    }

    /// Chains carry a plain low watermark. It stalls when they stop coming, or behind one long run, and then this asks.
    pub fn ask_if_stalled(&mut self, executor: &Executor, effects: &Effects, context: &mut Context) {
        if context.now < self.last_look + LONG {
            return;
        }
        let head = executor.head();
        let (homes, held) = (head.watermarks.len(), head.dedup_records.count() + head.discarded.len());
        let stretch = if held > FEW_RECORDS_A_HOME * homes { 1 } else { homes.div_ceil(FEW_HOMES) };
        if context.now < self.last_look + LONG * stretch as u64 || held == 0 {
            return;
        }
        self.last_look = context.now;
        let before = std::mem::take(&mut self.oldest);
        // A step that waits for room has no dedup record yet. If its run is abandoned, it must not make its call hours
        // later.
        let waiting = effects.waiting_runs();
        for home in context.layout.shard_ids() {
            let first = RunId::first(home);
            let remembered = head.dedup_records.oldest_run_of(home);
            let discarded = head.discarded.range(first..).next().map(|(run, _)| *run);
            let runs = [remembered, discarded, waiting.range(first..).next().copied()];
            let Some(oldest) = runs.into_iter().flatten().filter(|run| run.home == home).min() else {
                continue;
            };
            self.oldest.insert(home, oldest);
            if before.get(&home) == Some(&oldest) {
                context.send_to_leader(home, LeaderMessage::AskWatermark { asker: executor.shard() });
            }
        }
    }
}

pub fn log_if_higher(mut watermark: LowWatermark, executor: &mut Executor, context: &mut Context) {
    let logged = executor.head().watermarks.get(&watermark.below.home);
    if logged.is_some_and(|logged| logged.outruns(&watermark)) {
        return;
    }
    logged.into_iter().for_each(|logged| watermark.raise(logged.clone()));
    if logged != Some(&watermark) {
        executor.log(Item::LowWatermark(watermark), context);
    }
}
