//! Reads a run's journal from a shard's head: the settled part, and then its undecided actions.

use std::collections::BTreeMap;

use crate::{
    RunId,
    speculation::Tag,
    state_machine::{Head, SavedRun, Write},
};

/// One write of a run, with the number and tag of its action if that is undecided.
pub type Line = (Write, Option<(u64, Tag)>);

pub fn journal_of(head: &Head, id: RunId) -> Vec<Line> {
    journal(head, id, &undecided_actions(head, |run| run == id).remove(&id).unwrap_or_default())
}

/// The numbers of those that advance each run.
pub(super) fn undecided_actions(head: &Head, wanted: impl Fn(RunId) -> bool) -> BTreeMap<RunId, Vec<u64>> {
    let mut actions = BTreeMap::<RunId, Vec<u64>>::new();
    for (number, action) in head.undecided.iter() {
        if let Some(origin) = action.view().origin.filter(|it| wanted(it.run) && action.record().advances_run()) {
            actions.entry(origin.run).or_default().push(number);
        }
    }
    actions
}

/// Those of the `actions` that have settled since they were listed are in the saved part.
pub(super) fn journal(head: &Head, id: RunId, actions: &[u64]) -> Vec<Line> {
    head.runs.get(&id).iter().flat_map(settled_lines).chain(undecided_lines(head, actions)).collect()
}

pub fn settled_lines(run: &SavedRun) -> impl Iterator<Item = Line> {
    let first = [Write::Start(Box::new(run.start.clone())), Write::Asked(run.step_digest)];
    first.into_iter().chain(run.journal()).map(|write| (write, None))
}

pub(super) fn undecided_lines(head: &Head, actions: &[u64]) -> impl DoubleEndedIterator<Item = Line> {
    let undecided = actions.iter().filter_map(|&number| Some((number, head.undecided.get(number)?)));
    undecided.flat_map(|(number, action)| {
        action.record().writes.into_iter().map(move |write| (write, Some((number, action.full_tag()))))
    })
}
