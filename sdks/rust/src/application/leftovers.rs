//! What a run leaves for someone to put right. A failure that names any of it is in doubt.
//!
//! Every result is entered here as it is journaled, so nothing depends on what the code does with a `Failure`.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Command, Failure, branch::Branch, flow::Exchange, shorten};
use crate::{Catalog, ChainResult, HandlerId};

/// All the lists together must fit in an ending, which may be as large as any output.
const LIST_BYTES: usize = 200 << 10;

/// Of the lists that a run hands to its successor. A workflow may continue for ever.
const INHERITED_BYTES: usize = 4 << 10;

/// What a workflow that has ended has left behind, beside its outcome.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftovers {
    /// The signals that were acknowledged and that its code never took, oldest first.
    pub unread_signals: Vec<SignalId>,
    /// For a success, the lists that a failure has in its reason: its doubts, its undos that failed, and the steps that
    /// succeeded after its code gave up waiting. Empty if there are none.
    pub notes: String,
}

/// One signal that was sent to a workflow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignalId {
    /// The name that its kind was declared with.
    pub name: String,
    /// The id that its sender chose, cut short at 1 KiB.
    pub id: String,
}

impl Leftovers {
    /// `None` if there are none, as is usual.
    #[doc(hidden)]
    pub fn boxed(self) -> Option<Box<Leftovers>> {
        (!self.unread_signals.is_empty() || !self.notes.is_empty()).then(|| Box::new(self))
    }

    /// About how many bytes they take.
    #[doc(hidden)]
    pub fn size(&self) -> usize {
        self.notes.len() + self.unread_signals.iter().map(|it| it.name.len() + it.id.len()).sum::<usize>()
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    /// The lists that the run's predecessors have left.
    pub inherited: String,
    /// Set if the code has succeeded, and the run fails all the same because its output cannot be kept.
    pub is_output_refused: bool,
    /// How many steps and children have succeeded.
    successes: usize,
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
        self.successes += result.succeeded as usize;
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
    pub(super) fn with_leftovers(&self, failure: Failure, catalog: &Catalog) -> Failure {
        let doubts = match &self.ledger.doubts[..] {
            // The failure says so itself.
            [(.., passed_on)] if *passed_on == failure => &[],
            all => all,
        };
        let not_run = self.debts.not_run().map(|undo| format!("`{}`", catalog.name_of(undo)));
        let lists = [
            list_doubts(doubts, catalog),
            list("Undos not run", not_run),
            self.failed_undos(catalog),
            self.unheard_steps(catalog),
            self.steps_of_refused_success(),
            of_earlier_runs(&self.ledger.inherited),
        ];
        failure.leaving(&lists.concat(), self.debts.failures().any(|(.., why)| why.is_defect()))
    }

    /// For a run that has ended. A failure has its lists in its reason.
    pub(super) fn leftovers(&self, has_succeeded: bool, catalog: &Catalog) -> Leftovers {
        let notes = if has_succeeded {
            self.own_lists(catalog) + &of_earlier_runs(&self.ledger.inherited)
        } else {
            String::new()
        };
        Leftovers { unread_signals: self.inbox.unread_ids(), notes: notes.trim_start().into() }
    }

    pub(super) fn lists_for_successor(&self, catalog: &Catalog) -> String {
        shorten(self.own_lists(catalog) + &self.ledger.inherited, INHERITED_BYTES)
    }

    /// Of a run whose code has not failed, and so owes no undos.
    fn own_lists(&self, catalog: &Catalog) -> String {
        let doubts = list_doubts(&self.ledger.doubts, catalog);
        doubts + &self.failed_undos(catalog) + &self.unheard_steps(catalog)
    }

    /// Code names no undo for a step after which it cannot fail, so such steps are not its own affair.
    fn steps_of_refused_success(&self) -> String {
        match self.ledger.successes.saturating_sub(self.debts.undone_steps()) {
            standing @ 1.. if self.ledger.is_output_refused => {
                format!(" Its code had succeeded, and {standing} of its steps may still stand.")
            }
            _ => String::new(),
        }
    }

    fn failed_undos(&self, catalog: &Catalog) -> String {
        let failures = self.debts.failures();
        let failed = failures.map(|(position, undo, why)| format!("{} ({why:.200})", name(position, undo, catalog)));
        list("Undos that failed", failed)
    }

    /// An undo that was named apart from its chain may be for any step, so it clears none of these.
    fn unheard_steps(&self, catalog: &Catalog) -> String {
        // A loop that polls a handler is often raced against a timer, and its reads are nothing to put right.
        let lost = self.ledger.in_races.iter().filter(|(branch, _)| branch.has_lost()).flat_map(|(_, it)| it.steps());
        let lost = lost.filter(|&(_, step)| catalog.is_effect(step) || catalog.is_workflow(step));
        let steps = self.ledger.unheard.iter().flat_map(Done::steps).chain(lost);
        let standing = steps.filter(|&(position, _)| !self.debts.has_sent_undo_of(position));
        let heading = if self.usage.is_breached() {
            "Done too late for the code to name their undos"
        } else {
            "Done, though the code gave up waiting"
        };
        list(heading, standing.map(|(position, step)| name(position, step, catalog)))
    }
}

/// Takes the lists that a run's predecessors have left.
pub(super) fn of_earlier_runs(lists: &str) -> String {
    if lists.is_empty() { String::new() } else { format!(" Before `continue_as`:{lists}") }
}

fn list_doubts(doubts: &[(u32, HandlerId, Failure)], catalog: &Catalog) -> String {
    list("In doubt", doubts.iter().map(|&(position, step, _)| name(position, step, catalog)))
}

fn name(position: u32, step: HandlerId, catalog: &Catalog) -> String {
    format!("step {position} `{}`", catalog.name_of(step))
}

/// Counts them all, and names as many as fit.
#[doc(hidden)]
pub fn list(heading: &str, items: impl IntoIterator<Item = String>) -> String {
    let items: Vec<_> = items.into_iter().collect();
    if items.is_empty() {
        return String::new();
    }
    format!(" {heading} ({}): {}.", items.len(), shorten(items.join(", "), LIST_BYTES))
}
