//! Deciding actions: settling those whose tags are all durable, and discarding those whose tags cross a cut.
//!
//! Rollback is nothing more than this. Tags are transitive, so every dependent of a lost point holds that point
//! itself, and each shard decides alone.

use std::collections::{BTreeSet, VecDeque};

use super::Executor;
use crate::{
    Event, MILLISECOND, Micros, Point, RunId, Trace,
    context::{Context, Environment},
    speculation::Fate,
    state_machine::{Aging, Item, Record, Undecided, Write},
};

/// Nobody waits for these verdicts, so they are gathered: by time when the shard is quiet, by count when it is busy.
const SWEEP_INTERVAL: Micros = 200 * MILLISECOND;
const SWEEP_ACTIONS: u64 = 32;
/// Of actions, past which a sweep ends. A pool's items take about 20 ms a mebibyte.
const SWEEP_BYTES: usize = 256 << 10;
const QUESTION_INTERVAL: Micros = 15 * MILLISECOND;

/// Young actions are left for later: most runs are then over before their steps settle, and those steps need never be
/// remembered.
pub(super) fn ripe_age(env: &Environment) -> Micros {
    2 * env.settings.flush + 20 * MILLISECOND
}

#[derive(Default)]
pub struct Sweeps {
    due_at: Micros,
    due_at_number: u64,
    next_question: Micros,
}

impl Sweeps {
    /// Few, to keep the turn short. But a node with long turns sweeps once in each, and must still keep up.
    fn most_to_settle(&self, next_number: u64) -> usize {
        (3 * SWEEP_ACTIONS as usize).max(self.to_keep_up(next_number))
    }

    fn to_keep_up(&self, next_number: u64) -> usize {
        2 * next_number.saturating_sub(self.due_at_number) as usize
    }
}

impl Executor {
    pub fn is_sweep_due(&self, now: Micros) -> bool {
        now >= self.sweeps.due_at
    }

    /// A sweep would hold up the results of the turn that it ran in, so it waits for a spare one while it can.
    pub fn is_crowded(&self, env: &Environment) -> bool {
        let is_overdue = self.state_machine.head.next_number >= self.sweeps.due_at_number + SWEEP_ACTIONS;
        self.wants_sweep() && (env.has_time_to_spare || is_overdue)
    }

    pub fn wants_sweep(&self) -> bool {
        self.state_machine.head.next_number >= self.sweeps.due_at_number
    }

    pub fn sweep_and_ask(&mut self, context: &mut Context) {
        let ripe = context.now.saturating_sub(ripe_age(context));
        let most = self.sweeps.most_to_settle(self.state_machine.head.next_number);
        let candidates = self.state_machine.head.undecided.iter().take_while(|(_, action)| action.since <= ripe);
        candidates.clone().take(most).for_each(|(_, action)| action.prefetch());
        let is_durable = |action: &Undecided| context.fates.of(&action.full_tag()) == Fate::Durable;
        let (least, mut settled, mut bytes) = (self.sweeps.to_keep_up(self.head().next_number), vec![], 0);
        let is_behind = candidates.filter(|(_, action)| is_durable(action)).any(|(number, action)| {
            settled.push(number);
            bytes += action.size();
            settled.len() == most || (bytes >= SWEEP_BYTES && settled.len() >= least)
        });
        self.settle(settled, context);
        if context.now >= self.sweeps.next_question {
            self.sweeps.next_question = context.now + QUESTION_INTERVAL;
            self.ask_about_undecided(context);
        }
        // While another shard is down, actions pile up here, and looking at them all must not become the main work.
        let actions =
            if is_behind { 0 } else { SWEEP_ACTIONS.max(self.state_machine.head.undecided.len() as u64 / 32) };
        self.sweeps.due_at = context.now + SWEEP_INTERVAL;
        self.sweeps.due_at_number = self.state_machine.head.next_number + actions;
    }

    /// Decides every action that can be decided. `on_discard` gets the record of each orphan, and the point that it
    /// lost.
    pub fn decide(&mut self, on_discard: impl FnMut(&Record, Point, &mut Context), context: &mut Context) {
        let (mut settled, mut orphans) = (vec![], vec![]);
        for (number, action) in self.state_machine.head.undecided.iter() {
            match context.fates.of(&action.tag()) {
                Fate::Durable if context.fates.of_point(action.point) == Fate::Durable => settled.push(number),
                Fate::Lost(lost) => orphans.push((number, lost)),
                _ if crate::mutant("roll-back-everything-after") => {
                    orphans.extend(orphans.last().map(|&(_, lost)| (number, lost)))
                }
                _ => {}
            }
        }
        self.settle(settled, context);
        // An override can give up a point that was known durable. What was built on it since has then settled, and has
        // taken the orphan with it.
        orphans.retain(|&(number, _)| self.state_machine.head.undecided.contains(number));
        if !orphans.is_empty() {
            self.discard(orphans, on_discard, context);
        }
    }

    /// For an action of this run that the barrier has just released.
    pub fn settle_released(&mut self, run: RunId, number: u64, context: &mut Context) {
        self.settle(vec![number], context);
        self.timeline.passed_barrier(run, number, context);
    }

    /// Settles these actions, if they are not yet, after all that they built on.
    ///
    /// A point is dropped from a tag once *someone* knows it durable, so an action can look settled here while one that
    /// it built on does not. That one is settled too, and its writes must land first.
    fn settle(&mut self, numbers: Vec<u64>, context: &mut Context) {
        let (mut next, mut due) = (VecDeque::from(numbers), Vec::with_capacity(16));
        while let Some(number) = next.pop_front() {
            if let Some(action) = self.state_machine.head.undecided.remove(number) {
                next.extend(action.view().after);
                due.push((number, action));
            }
        }
        if !due.is_empty() && self.age > self.head().aging.age + Aging::MOST_LAG {
            let aging = Aging { age: self.age, ..self.head().aging.clone() };
            self.log(Item::Aged { aging, expired: vec![] }, context);
        }
        // An action builds only on earlier ones.
        due.sort_unstable_by_key(|(number, _)| *number);
        for &(number, ref action) in &due {
            let record = action.view();
            let unindex = |write: &Write<&[u8]>| self.versions.remove(number, record.origin, write);
            self.state_machine.settle(&record, unindex, &mut context.for_applying()).expect("this leader holds it");
            context.trace(|| Trace::Settled { point: action.point, number });
        }
        if !due.is_empty() {
            self.open.append(&Item::Settled(due.iter().map(|(number, _)| *number).collect()), context.now);
        }
    }

    fn discard(
        &mut self,
        mut orphans: Vec<(u64, Point)>,
        mut on_discard: impl FnMut(&Record, Point, &mut Context),
        context: &mut Context,
    ) {
        let mut slots = BTreeSet::new();
        for &(number, lost) in &orphans {
            let action = &self.state_machine.head.undecided[number];
            let record = action.record();
            record.writes.iter().for_each(|write| self.versions.remove(number, record.origin, write));
            context.trace(|| Trace::Discarded { point: action.point, number });
            record.origin.into_iter().for_each(|origin| self.timeline.discarded(origin.run, number, context));
            slots.insert(record.slot);
            on_discard(&record, lost, context);
        }
        self.remote.note_rollback(&slots, context);
        context.report(Event::RolledBack { shard: self.shard, actions: orphans.len() });
        while let Some(&(_, cut)) = orphans.first() {
            let of_cut = orphans.extract_if(.., |(_, lost)| lost.shares_incarnation_with(&cut));
            self.log(Item::DiscardedByCut(of_cut.map(|(number, _)| number).collect()), context);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_settles_more_than_came_in_since_the_last_however_long_the_turns_are() {
        let sweeps = Sweeps { due_at_number: 1_000 + SWEEP_ACTIONS, ..Sweeps::default() };
        for came_in in [0, 32, 96, 97, 5_000] {
            assert!(sweeps.most_to_settle(1_000 + came_in) > came_in as usize, "{came_in}");
        }
    }
}
