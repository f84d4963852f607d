//! Passing floors from workflows to services, which forget the steps of runs that are over.

use std::collections::BTreeMap;

use super::Leader;
use crate::{
    Micros, RunId, SECOND, ShardId, StepId,
    context::Context,
    ledger::{Floor, Item},
    message::LeaderMessage,
};

/// A run that lasts this long is stepped over, and a memory that lasts this long is asked about.
const LONG: Micros = 2 * SECOND;

/// Among more homes, each one's chains come more seldom, and asking as often would cost two messages for every step.
/// So the patience grows with their number, for as long as memories do not pile up.
const FEW_HOMES: usize = 8;
const FEW_MEMORIES_A_HOME: usize = 16;

#[derive(Default)]
pub struct Floors {
    /// Heard, and not logged yet.
    heard: BTreeMap<ShardId, Floor>,
    /// The oldest run of each home shard that was remembered at the last look.
    oldest: BTreeMap<ShardId, RunId>,
    last_look: Micros,
}

impl Leader {
    pub(super) fn note_floor(&mut self, floor: Floor) {
        let home = floor.below.home;
        self.floors.heard.entry(home).or_insert_with(|| Floor::at(RunId::first(home))).raise(floor);
    }

    pub(super) fn log_floors(&mut self, context: &mut Context) {
        for (home, mut floor) in std::mem::take(&mut self.floors.heard) {
            let logged = self.ledger.head.floors.get(&home);
            if logged.is_some_and(|logged| logged.outruns(&floor)) {
                continue;
            }
            logged.into_iter().for_each(|logged| floor.raise(logged.clone()));
            if logged != Some(&floor) {
                self.log(Item::Floor(floor), context);
            }
        }
    }

    /// Chains carry a plain floor. It stalls when they stop coming, or behind one long run, and then this asks.
    pub(super) fn ask_for_floors(&mut self, context: &mut Context) {
        let head = &self.ledger.head;
        let (homes, held) = (head.floors.len(), head.memories.len() + head.discarded.len());
        let stretch = if held > FEW_MEMORIES_A_HOME * homes { 1 } else { homes.div_ceil(FEW_HOMES) };
        if context.now < self.floors.last_look + LONG * stretch as u64 || held == 0 {
            return;
        }
        self.floors.last_look = context.now;
        let before = std::mem::take(&mut self.floors.oldest);
        // A step that waits for room has no memory yet. If its run is killed, it must not make its call hours later.
        let waiting = self.calls.waiting_runs();
        for home in context.layout.shard_ids() {
            let first = RunId::first(home);
            let remembered = head.memories.range(StepId { run: first, position: 0 }..).next().map(|(step, _)| step.run);
            let discarded = head.discarded.range(first..).next().map(|(run, _)| *run);
            let runs = [remembered, discarded, waiting.range(first..).next().copied()];
            let Some(oldest) = runs.into_iter().flatten().filter(|run| run.home == home).min() else {
                continue;
            };
            self.floors.oldest.insert(home, oldest);
            if before.get(&home) == Some(&oldest) {
                context.send_to_leader(home, LeaderMessage::AskFloor { asker: self.shard });
            }
        }
    }

    pub(super) fn tell_floor(&mut self, asker: ShardId, context: &mut Context) {
        let mut floor = Floor::at(self.next_run());
        for (&id, run) in &self.runs.live {
            if context.now - run.since < LONG {
                floor.below = id;
                break;
            }
            floor.except.insert(id);
        }
        context.send_to_leader(asker, LeaderMessage::Floor(floor));
    }

    /// No run below this one is live.
    pub(super) fn plain_floor(&self) -> RunId {
        self.runs.live.first_key_value().map_or(self.next_run(), |(&id, _)| id)
    }
}
