//! Which of a successful run's work a loser's undo may have reversed, where one of the two is a child.
//!
//! A parent cannot hold back its child's undos, nor see whether a child has a twin of its own loser.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    child_twins::{ANY_KEY, Mark, Undone},
    flow::Exchange,
    ledger::{Entry, Moment, SentStep},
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
        for step in self.ledger.steps_of(|entry| self.debts.has_lost(entry.position)) {
            if let Some(undone_at) = self.debts.undone_at(step.place()) {
                against_children.add([&step.owner.1], &(step.entry.position..undone_at));
            }
        }
        let has_undone_chains = !against_children.0.is_empty();
        let losers: Vec<_> = self.ledger.steps_of(Entry::has_wound_up).collect();
        if losers.is_empty() && !has_undone_chains {
            return vec![];
        }
        let own_keys: BTreeSet<Mark> = self.ledger.steps().map(|step| step.owner.1).chain([ANY_KEY]).collect();
        for SentStep { entry, owner: (_, id), .. } in losers {
            let child = entry.child().expect("only a child is cancelled");
            let (told, span) = (child.marks(), entry.position..entry.over_at);
            against_steps.add(told.intersection(&own_keys), &span);
            against_children.add([&child.own_mark()], &span);
            if let Some(Undone { keys, steps }) = self.ledger.undone_by_children.get(&entry.position) {
                against_steps.add(keys.union(steps), &span);
                // Any other child may come by a key that this one was not told.
                let has_made_keys = keys.difference(&told).any(|&key| key != id);
                against_children.add(keys.iter().chain(has_made_keys.then_some(&ANY_KEY)), &span);
            }
        }
        let is_reversed = |step: &SentStep| match step.entry.child() {
            Some(_) if step.entry.has_passed_losers && has_undone_chains => true,
            Some(child) if child.may_have_any_key() => {
                against_children.meet(step.entry, against_children.0.keys().copied())
            }
            Some(child) => against_children.meet(step.entry, child.marks().into_iter().chain([ANY_KEY, step.owner.1])),
            None if step.has_own_undo() || self.debts.named_keys.contains(&step.owner.1) => {
                against_steps.meet(step.entry, [step.owner.1, ANY_KEY])
            }
            None => against_steps.meet(step.entry, [step.mark(), ANY_KEY]),
        };
        let steps = self.ledger.steps_of(|entry| !entry.is_accounted_for);
        steps.filter(|step| self.stands(step) && is_reversed(step)).collect()
    }
}
