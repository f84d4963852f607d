//! Deciding actions: settling those whose tags are all durable, and discarding those whose tags cross a cut.
//!
//! Rollback is nothing more than this. Tags are transitive, so every dependent of a lost point holds that point
//! itself, and each shard decides alone.
//!
//! A sweep settles from the oldest action onward, and stops at the first whose fate is still on its way. So it looks at most
//! actions once, however long fates take to arrive. It steps over only those that are overdue.

use std::collections::{BTreeSet, BinaryHeap};

use super::{Executor, versions::Versions};
use crate::{
    Event, MILLISECOND, Micros, Point, RunId, Trace,
    context::{Context, Environment},
    speculation::{Fate, Fates},
    state_machine::{Aging, Item, Record, Undecided},
};

/// Nobody waits for these verdicts, so they are gathered: by time when the shard is quiet, by count when it is busy.
const SWEEP_INTERVAL: Micros = 200 * MILLISECOND;
const SWEEP_ACTIONS: u64 = 32;
/// Of actions, past which a sweep ends. A pool's items take about 20 ms a mebibyte.
const SWEEP_BYTES: usize = 256 << 10;
const QUESTION_INTERVAL: Micros = 15 * MILLISECOND;
/// For a deferred flush, and then for a chain that brings the news of it.
const LAZY_NEWS: Micros = 120 * MILLISECOND;

/// How long an action's fate is hoped for before a listener is asked.
pub(super) fn question_age(env: &Environment) -> Micros {
    2 * env.settings.flush + if env.settings.logs_once() { LAZY_NEWS } else { 20 * MILLISECOND }
}

/// By this age a question has been asked and answered, after a commit and a notice.
fn overdue_age(env: &Environment) -> Micros {
    question_age(env) + QUESTION_INTERVAL + 3 * env.round_trip
}

#[derive(Default)]
pub struct Sweeps {
    due_at: Micros,
    due_at_number: u64,
    next_question: Micros,
    /// The actions to settle next, in order. Kept for its capacity.
    due: Vec<u64>,
    /// Those that they built on, and that have yet to be added. Likewise.
    built_on: BinaryHeap<u64>,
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

#[inline]
fn is_durable(action: Undecided, fates: &Fates) -> bool {
    fates.of_point(action.point) == Fate::Durable && action.points().all(|point| fates.of_point(point) == Fate::Durable)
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
        let (next_number, overdue) = (self.head().next_number, context.now.saturating_sub(overdue_age(context)));
        let (least, most) = (self.sweeps.to_keep_up(next_number), self.sweeps.most_to_settle(next_number));
        let (due, mut bytes, mut stepped_over, mut is_behind) = (&mut self.sweeps.due, 0, 0, false);
        let tail = &self.state_machine.head.undecided;
        for (number, action) in tail.iter() {
            tail.prefetch_after(number);
            if is_durable(action, &context.fates) {
                due.push(number);
                bytes += action.size();
                is_behind = due.len() == most || (bytes >= SWEEP_BYTES && due.len() >= least);
            } else if action.since <= overdue {
                stepped_over += 1;
            } else {
                break;
            }
            if is_behind {
                break;
            }
        }
        match self.sweeps.due[..] {
            // The usual case: no undecided action is older, so none can be missing that these built on.
            [first, .., last] if stepped_over == 0 => {
                self.sweeps.due.clear();
                self.settle_stretch((first, last), context);
            }
            _ => self.settle_due(context),
        }
        self.versions.catch_up_with(&self.state_machine.head);
        self.release_lines(overdue, context);
        if context.now >= self.sweeps.next_question {
            self.sweeps.next_question = context.now + QUESTION_INTERVAL;
            self.ask_about_undecided(context);
        }
        // While another shard is down, actions pile up here, and looking at them all must not become the main work.
        let actions = if is_behind { 0 } else { SWEEP_ACTIONS.max(stepped_over / 32) };
        (self.sweeps.due_at, self.sweeps.due_at_number) = (context.now + SWEEP_INTERVAL, next_number + actions);
    }

    /// Decides every action that can be decided. `on_discard` gets the record of each orphan, and the point that it
    /// lost.
    pub fn decide(&mut self, on_discard: impl FnMut(&Record, Point, &mut Context), context: &mut Context) {
        let (mut orphans, fates) = (Vec::<(u64, Point)>::new(), &context.fates);
        for (number, action) in self.state_machine.head.undecided.iter() {
            if is_durable(action, fates) {
                self.sweeps.due.push(number);
            } else if let Some(lost) = action.points().find(|&point| fates.of_point(point).is_lost()) {
                orphans.push((number, lost.entry()));
            } else if crate::mutant("roll-back-everything-after") {
                orphans.extend(orphans.last().map(|&(_, lost)| (number, lost)));
            }
        }
        self.settle_due(context);
        // An override can give up a point that was known durable. What was built on it since has then settled, and has
        // taken the orphan with it.
        orphans.retain(|&(number, _)| self.state_machine.head.undecided.contains(number));
        if !orphans.is_empty() {
            self.discard(orphans, on_discard, context);
        }
    }

    /// For an action of this run that the barrier has just released.
    pub fn settle_released(&mut self, run: RunId, number: u64, context: &mut Context) {
        if self.head().undecided.contains(number) {
            self.sweeps.due.push(number);
            self.settle_due(context);
        }
        self.timeline.passed_barrier(run, number, context);
    }

    /// Adds to the actions that are due all that they built on.
    ///
    /// A point is dropped from a tag once *someone* knows it durable, so an action can look settled here while one that
    /// it built on does not. That one is settled too, and its writes must land first.
    fn add_dependencies(&mut self) {
        let (Sweeps { due, built_on: next, .. }, tail) = (&mut self.sweeps, &self.state_machine.head.undecided);
        let listed = due.len();
        let is_missing = |number: &u64, due: &[u64]| tail.contains(*number) && due.binary_search(number).is_err();
        due.iter().for_each(|&number| next.extend(tail.at(number).after().filter(|it| is_missing(it, due))));
        // An action builds only on earlier ones, so the copies of a number leave the heap together.
        while let Some(number) = next.pop() {
            if due[listed..].last() != Some(&number) {
                next.extend(tail.at(number).after().filter(|it| is_missing(it, &due[..listed])));
                due.push(number);
            }
        }
        if due.len() > listed {
            due.sort_unstable();
        }
    }

    /// Logs one verdict for each stretch of the tail in which all actions settle.
    fn settle_due(&mut self, context: &mut Context) {
        self.add_dependencies();
        let mut due = std::mem::take(&mut self.sweeps.due);
        let mut rest = &due[..];
        while let Some(&first) = rest.first() {
            let follows = |pair: &&[u64]| self.head().undecided.first_from(pair[0] + 1) == Some(pair[1]);
            let more = rest.windows(2).take_while(follows).count();
            self.settle_stretch((first, rest[more]), context);
            rest = &rest[more + 1..];
        }
        due.clear();
        self.sweeps.due = due;
    }

    /// Settles all undecided actions from the first through the last, with one verdict.
    fn settle_stretch(&mut self, (first, last): (u64, u64), context: &mut Context) {
        if self.age > self.head().aging.age + Aging::MOST_LAG {
            let aging = Aging { age: self.age, ..self.head().aging.clone() };
            self.log(Item::Aged { aging, expired: vec![] }, context);
        }
        if context.settings.trace {
            let tail = &self.state_machine.head.undecided;
            let numbers = std::iter::successors(Some(first), |&number| tail.first_from(number + 1));
            for number in numbers.take_while(|&number| number <= last) {
                context.trace(|| Trace::Settled { point: tail.at(number).point, number });
            }
        }
        self.state_machine
            .settle((first, last), |number, write| self.versions.release(number, write), &mut context.for_applying())
            .expect("this leader holds them");
        self.state_machine.head.dedup_records.index();
        self.write_item(&Item::Settled { first, more: last - first }, context.now);
    }

    fn discard(
        &mut self,
        mut orphans: Vec<(u64, Point)>,
        mut on_discard: impl FnMut(&Record, Point, &mut Context),
        context: &mut Context,
    ) {
        let mut slots = BTreeSet::new();
        for &(number, lost) in &orphans {
            let action = self.state_machine.head.undecided.at(number);
            let record = action.record();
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
        self.versions = Versions::of(&self.head().undecided);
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
