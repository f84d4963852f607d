//! What a run leaves for someone to put right. A failure that names any of it is in doubt.
//!
//! Every result is entered here as it is journaled, so nothing depends on what the code does with a `Failure`.

use smallvec::SmallVec;

use super::{Application, Command, Failure, branch::Branch, flow::Exchange, shorten};
use crate::{HandlerId, message::ChainResult};

/// All the lists together must fit in an ending, which may be as large as any output.
const LIST_BYTES: usize = 200 << 10;

#[derive(Default)]
pub(super) struct Ledger {
    /// The steps and children that ended in doubt, by position.
    doubts: Vec<(u32, HandlerId, Failure)>,
    /// The successes that the code has not received, in the order of their positions.
    unheard: SmallVec<[Done; 1]>,
    /// The successes that it received on one side of a race. If that side loses, the rest of the code never learns of them.
    in_races: Vec<(Branch, Done)>,
}

/// The steps of one chain that have succeeded, or one child that has.
struct Done {
    position: u32,
    steps: SmallVec<[HandlerId; 10]>,
}

impl Done {
    fn steps(&self) -> impl Iterator<Item = (u32, HandlerId)> {
        (self.position..).zip(self.steps.iter().copied())
    }
}

impl Ledger {
    pub fn enter(&mut self, position: u32, command: &Command, result: &ChainResult) {
        if command.is_accounted_for {
            return;
        }
        if let Err(failure) = &result.outcome
            && (failure.is_in_doubt() || failure.is_killed())
        {
            self.doubts.push((position + result.succeeded, result.last, failure.clone()));
        }
        if result.succeeded > 0 {
            let steps = command.hops.iter().take(result.succeeded as usize).map(|hop| hop.handler).collect();
            let place = self.unheard.partition_point(|done| done.position < position);
            self.unheard.insert(place, Done { position, steps });
        }
    }

    /// The workflow's own code, on this `branch`, has received the result of the chain at this position.
    pub fn hear(&mut self, position: u32, branch: &Branch) {
        let Ok(place) = self.unheard.binary_search_by_key(&position, |done| done.position) else { return };
        let done = self.unheard.remove(place);
        self.in_races.extend(branch.is_in_race().then(|| (branch.clone(), done)));
    }
}

impl Exchange {
    /// For a run whose code has failed, and whose steps and undos are all back.
    pub(super) fn with_leftovers(&self, failure: Failure, application: &Application) -> Failure {
        let doubts = match &self.ledger.doubts[..] {
            // The failure says so itself.
            [(.., passed_on)] if *passed_on == failure => &[],
            all => all,
        };
        let not_run = self.debts.not_run().map(|undo| format!("`{}`", application.name_of(undo)));
        let lists = [
            list("In doubt", doubts.iter().map(|&(position, step, _)| name(position, step, application))),
            list("Undos not run", not_run),
            self.failed_undos(application),
            self.unheard_steps(application),
        ];
        failure.leaving(&lists.concat(), self.debts.failures().any(|(.., why)| why.is_defect()))
    }

    fn failed_undos(&self, application: &Application) -> String {
        let failures = self.debts.failures();
        let failed =
            failures.map(|(position, undo, why)| format!("{} ({why:.200})", name(position, undo, application)));
        list("Undos that failed", failed)
    }

    /// An undo that was named apart from its chain may be for any step, so it clears none of these.
    fn unheard_steps(&self, application: &Application) -> String {
        // A loop that polls a handler is often raced against a timer, and its reads are nothing to put right.
        let lost = self.ledger.in_races.iter().filter(|(branch, _)| branch.has_lost()).flat_map(|(_, it)| it.steps());
        let lost = lost.filter(|&(_, step)| application.is_effect(step) || application.is_workflow(step));
        let steps = self.ledger.unheard.iter().flat_map(Done::steps).chain(lost);
        let standing = steps.filter(|&(position, _)| !self.debts.has_sent_undo_of(position));
        let heading = if self.usage.is_breached() {
            "Done too late for the code to name their undos"
        } else {
            "Done, though the code gave up waiting"
        };
        list(heading, standing.map(|(position, step)| name(position, step, application)))
    }
}

fn name(position: u32, step: HandlerId, application: &Application) -> String {
    format!("step {position} `{}`", application.name_of(step))
}

/// Counts them all, and names as many as fit.
pub(crate) fn list(heading: &str, items: impl IntoIterator<Item = String>) -> String {
    let items: Vec<_> = items.into_iter().collect();
    if items.is_empty() {
        return String::new();
    }
    format!(" {heading} ({}): {}.", items.len(), shorten(items.join(", "), LIST_BYTES))
}
