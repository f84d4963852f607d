//! Which of a successful run's work a loser's undo may have reversed, where one of the two is a child.
//!
//! A parent cannot hold back its child's undos, nor see a child's steps until that has ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    StandingMarks,
    child_twins::{ANY_KEY, ChildInput, Mark, Undone},
    flow::Exchange,
    ledger::{Entry, Moment, SentStep},
    standing_marks::LEAVES_SPAWN,
};

/// From when each loser was sent until it was undone, by its marks.
#[derive(Default)]
struct Spans(BTreeMap<Mark, Vec<Range<Moment>>>);

impl Spans {
    fn add<'a>(&mut self, marks: impl IntoIterator<Item = &'a Mark>, span: &Range<Moment>) {
        marks.into_iter().for_each(|&mark| self.0.entry(mark).or_default().push(span.clone()));
    }

    fn meet(&self, entry: &Entry, marks: impl IntoIterator<Item = Mark>) -> bool {
        marks.into_iter().filter_map(|mark| self.0.get(&mark)).flatten().any(|span| entry.overlaps(span.clone()))
    }
}

impl Exchange {
    pub(super) fn steps_reversed_across_runs(&self) -> Vec<SentStep<'_>> {
        let (mut against_steps, mut against_children) = (Spans::default(), Spans::default());
        // All that is known to have been undone, under its keys and under none.
        let (mut undone, mut any_undone) = (Spans::default(), Spans::default());
        for step in self.ledger.steps_of(|entry| self.debts.has_lost(entry.position)) {
            if let Some(undone_at) = self.debts.undone_at(step.place()) {
                let span = step.entry.position..undone_at;
                against_children.add([&step.owner.1], &span);
                undone.add([&step.owner.1], &span);
                any_undone.add([&ANY_KEY], &span);
            }
        }
        let has_undone_chains = !against_children.0.is_empty();
        let losers: Vec<_> = self.ledger.steps_of(Entry::has_wound_up).collect();
        if losers.is_empty() && !has_undone_chains {
            return vec![];
        }
        let own_keys: BTreeSet<Mark> = self.ledger.steps().map(|step| step.owner.1).chain([ANY_KEY]).collect();
        for SentStep { entry, .. } in losers {
            let child = entry.child().expect("only a child is cancelled");
            let (told, span) = (child.marks(), entry.position..entry.over_at);
            against_steps.add(told.intersection(&own_keys), &span);
            against_children.add([&child.own_mark()], &span);
            if let Some(Undone { keys, steps }) = self.ledger.rare.undone_by_children.get(&entry.position) {
                against_steps.add(keys.union(steps), &span);
                against_children.add(keys, &span);
                undone.add(keys, &span);
                any_undone.add([&ANY_KEY], &span);
            }
        }
        let by_input = |step: &SentStep, child: &ChildInput| match child.may_have_any_key() {
            true => against_children.meet(step.entry, against_children.0.keys().copied()),
            false => against_children.meet(step.entry, child.marks().into_iter().chain([ANY_KEY, step.owner.1])),
        };
        // A child that was spawned tells of its steps when it is joined.
        let told = |step: SentStep| {
            Some(((step.handler, step.owner), self.ledger.rare.standing_in_children.get(&step.position)?))
        };
        let told: BTreeMap<_, _> = self.ledger.steps().filter_map(told).collect();
        let has_failed = |(_, join): &(SentStep, Option<SentStep>)| join.is_some_and(|join| !join.has_succeeded());
        let failed: BTreeSet<u32> = self.ledger.spawns().filter(has_failed).map(|(spawn, _)| spawn.position).collect();
        let last_undone_at = any_undone.0.values().flatten().map(|span| span.end).max().unwrap_or(0);
        let is_reversed = |step: &SentStep| {
            let Some(child) = step.entry.child() else {
                return against_steps.meet(step.entry, [self.mark_of(step), ANY_KEY]);
            };
            let by_steps = match told.get(&(step.handler, step.owner)) {
                Some(StandingMarks(marks)) if marks.is_empty() => return false,
                // Its spawn may have any key, and may outlast it.
                Some(StandingMarks(marks)) if marks.contains(&LEAVES_SPAWN) => step.position < last_undone_at,
                Some(StandingMarks(marks)) if !marks.contains(&ANY_KEY) => {
                    undone.meet(step.entry, marks.iter().copied().chain([ANY_KEY]))
                }
                None if failed.contains(&step.position) => false,
                _ => any_undone.meet(step.entry, [ANY_KEY]),
            };
            by_steps || (step.entry.has_passed_losers && has_undone_chains) || by_input(step, &child)
        };
        let steps = self.ledger.steps_of(|entry| !entry.is_accounted_for);
        steps.filter(|step| self.stands(step) && is_reversed(step)).collect()
    }

    /// Any undo of its key may reverse a step that has an undo. Another is reversed only by the undo of a try of the same step.
    pub(super) fn mark_of(&self, step: &SentStep) -> Mark {
        if step.has_own_undo() || self.debts.rare.named_keys.contains(&step.owner.1) {
            step.owner.1
        } else {
            step.mark()
        }
    }
}
