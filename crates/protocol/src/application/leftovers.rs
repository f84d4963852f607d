//! What a failed run leaves for someone to mend. Its failure names all of it, and is then in doubt.

use std::collections::BTreeSet;

use super::{Application, Failure, flow::Exchange, shorten};
use crate::{HandlerId, message::ChainResult};

/// All the lists together must fit in an ending, which may be as large as any output.
const LIST_BYTES: usize = 200 << 10;

#[derive(Default)]
pub(super) struct Leftovers {
    /// The chains and children that ended in doubt: their positions, and the position and id of the step that did.
    doubts: Vec<(u32, u32, HandlerId)>,
    /// The positions of those whose results the code has taken, in that order.
    pub taken: Vec<u32>,
    /// Those among them that went to the loser of a race, and were dropped with it, or that a join may have hidden behind another.
    pub dropped: BTreeSet<u32>,
    /// Those that were under way when a limit stopped the code, which might have named undos for them.
    pub cut_off: BTreeSet<u32>,
}

impl Leftovers {
    pub fn note(&mut self, position: u32, result: &ChainResult) {
        self.doubts.extend(is_doubtful(result).then(|| (position, position + result.succeeded, result.last)));
    }

    pub fn note_taken(&mut self, position: u32, result: &ChainResult) {
        self.taken.extend(is_doubtful(result).then_some(position));
    }
}

fn is_doubtful(result: &ChainResult) -> bool {
    result.outcome.as_ref().is_err_and(|failure| failure.is_in_doubt() || failure.is_killed())
}

impl Exchange {
    /// For a run whose code is gone, and whose steps and undos are all back.
    pub(super) fn with_leftovers(&self, failure: Failure, application: &Application) -> Failure {
        let name = |position, step| format!("step {position} `{}`", application.name_of(step));
        // Code that has seen a doubt has dealt with it, unless a limit stopped it first.
        let mut unseen = self.leftovers.dropped.clone();
        unseen.extend(self.results.iter().map(|(position, _)| *position));
        let doubts = self.leftovers.doubts.iter().filter(|it| self.usage.is_breached() || unseen.contains(&it.0));
        let is_stranded = |(position, result): &&(u32, ChainResult)| {
            result.succeeded > 0 && self.leftovers.cut_off.contains(position)
        };
        let stranded = self.results.iter().filter(is_stranded).map(|(position, result)| {
            let ending = name(position + result.succeeded - u32::from(result.outcome.is_ok()), result.last);
            if result.outcome.is_ok() { ending } else { format!("the steps before {ending}") }
        });
        let failed =
            self.debts.failures().map(|(position, undo, why)| format!("{} ({why:.200})", name(position, undo)));
        let lists = [
            list("In doubt", doubts.map(|&(_, position, step)| name(position, step))),
            list("Undos not run", self.debts.not_run().map(|undo| format!("`{}`", application.name_of(undo)))),
            list("Undos that failed", failed),
            list("Done too late for the code to name their undos", stranded),
        ];
        failure.leaving(&lists.concat(), self.debts.failures().any(|(.., why)| why.is_defect()))
    }
}

/// Counts them all, and names as many as fit.
pub(crate) fn list(heading: &str, items: impl IntoIterator<Item = String>) -> String {
    let items: Vec<_> = items.into_iter().collect();
    if items.is_empty() {
        return String::new();
    }
    format!(" {heading} ({}): {}.", items.len(), shorten(items.join(", "), LIST_BYTES))
}
