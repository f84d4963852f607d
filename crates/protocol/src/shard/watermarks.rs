//! Passing low watermarks from workflows to services, which forget the steps of runs that are over.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{effects::Effects, executor::Executor};
use crate::{
    MILLISECOND, Micros, RunId, SECOND, ShardId,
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

/// Plain low watermarks are logged together, once there have been this many actions for each, or after this long. Among many
/// homes there would otherwise be nearly one for each action.
const ACTIONS_A_WATERMARK: u64 = 16;
const LONGEST_GATHERING: Micros = 200 * MILLISECOND;

#[derive(Default)]
pub struct Watermarks {
    /// Answers to this shard's questions, not logged yet.
    heard: BTreeMap<ShardId, LowWatermark>,
    /// For each home: the first and the last run that has had a step here, and is not logged as over.
    awaited: FxHashMap<ShardId, (RunId, RunId)>,
    /// When plain ones were last logged, and the number of the action that came next.
    last_logged: (Micros, u64),
    /// The oldest run of each home shard that was remembered at the last look.
    oldest: BTreeMap<ShardId, RunId>,
    last_look: Micros,
}

impl Watermarks {
    pub fn note(&mut self, watermark: LowWatermark) {
        let home = watermark.below.home;
        self.heard.entry(home).or_insert_with(|| LowWatermark::at(RunId::first(home))).raise(watermark);
    }

    #[inline]
    pub fn note_step_of(&mut self, run: RunId) {
        let (first, last) = self.awaited.entry(run.home).or_insert((run, run));
        (*first, *last) = (run.min(*first), run.max(*last));
    }

    /// Logs those that chains have brought, if they pass a run that matters here.
    pub fn log_plain(&mut self, executor: &mut Executor, context: &mut Context) {
        let ((time, number), next_number) = (self.last_logged, executor.head().next_number);
        let is_worth_it = next_number - number >= ACTIONS_A_WATERMARK * self.awaited.len() as u64;
        if !is_worth_it && context.now < time + LONGEST_GATHERING && !executor.has_large_results() {
            return;
        }
        self.last_logged = (context.now, next_number);
        self.awaited.retain(|_, (first, last)| {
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
        let (homes, held) = (head.watermarks.homes(), head.dedup_records.count() + head.discarded.len());
        let stretch = if held > FEW_RECORDS_A_HOME * homes { 1 } else { homes.div_ceil(FEW_HOMES) };
        if context.now < self.last_look + LONG * stretch as u64 || held == 0 {
            return;
        }
        self.last_look = context.now;
        let before = std::mem::take(&mut self.oldest);
        // A step that waits for room has no dedup record yet. If its run is abandoned, it must not make its call hours
        // later.
        let (waiting, remembered) = (effects.waiting_runs(), head.dedup_records.oldest_runs());
        for home in context.layout.shard_ids() {
            let first = RunId::first(home);
            let discarded = head.discarded.range(first..).next().map(|(run, _)| *run);
            let runs = [remembered.get(&home).copied(), discarded, waiting.range(first..).next().copied()];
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
