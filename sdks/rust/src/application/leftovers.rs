//! What a run leaves for someone to put right. A failure that names any of it is in doubt.

use serde::{Deserialize, Serialize};

use super::{Failure, flow::Exchange, inbox::Inbox, shorten, standing::Ground};
use crate::{Catalog, HandlerId};

/// All the lists together must fit in an ending, which may be as large as any output.
const LIST_BYTES: usize = 200 << 10;

/// Of the lists that a run hands to its successor. A workflow may continue for ever.
const INHERITED_BYTES: usize = 4 << 10;

/// Ends those lists if an earlier run has left an effect or a child standing. Only a last run that is stopped shows it.
const EARLIER_WORK_STANDS: &str = " Done, with no undo: at least one effect or child.";

const UNSENT: &str = "Never awaited, and so not sent";

/// Begins the lists for a successor if there is unsent work, and follows the names of that, which are a JSON array.
const AROUND_UNSENT: char = '\0';

/// Of the names of unsent work that a run hands to its successor.
const MOST_INHERITED_UNSENT: usize = 16;
const UNSENT_NAME_BYTES: usize = 200;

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

    /// Whether the notes have any list but that of unsent work, which has done nothing.
    #[doc(hidden)]
    pub fn names_standing_work(&self) -> bool {
        let has_one_list = !self.notes.contains("`. ");
        !(self.notes.is_empty() || (self.notes.starts_with(UNSENT) && has_one_list))
    }

    /// About how many bytes they take.
    #[doc(hidden)]
    pub fn size(&self) -> usize {
        self.notes.len() + self.unread_signals.iter().map(|it| it.name.len() + it.id.len()).sum::<usize>()
    }
}

impl Exchange {
    /// For a run whose code has failed, and whose steps and undos are all back.
    pub(super) fn with_leftovers(&self, failure: Failure, catalog: &Catalog) -> Failure {
        // A worker that passes on a child's cancellation in doubt gives back only the doubt.
        let as_cancelled = failure.clone().still_cancelled();
        let is_of_child = self.ledger.rare.doubts.iter().any(|(.., doubt)| *doubt == as_cancelled);
        let failure = if is_of_child { as_cancelled } else { failure };
        let doubts = match &self.ledger.rare.doubts[..] {
            // The failure says so itself.
            [(.., passed_on)] if *passed_on == failure => &[],
            all => all,
        };
        let not_run = self.debts.not_run().map(|undo| format!("`{}`", catalog.name_of(undo)));
        let [unheard, after_undos, _, with_no_undo] = self.standing_steps(Some(&failure), catalog);
        let lists = [
            list_doubts(doubts, catalog),
            list("Undos not run", not_run),
            self.failed_undos(catalog),
            unheard,
            after_undos,
            self.steps_of_refused_success(),
        ];
        let inherited = if self.is_stopped_by(&failure) { &self.ledger.rare.inherited } else { self.inherited_lists() };
        let (lists, earlier) = (lists.concat(), of_earlier_runs(inherited));
        let is_cancelled = failure.is_cancelled() && lists.is_empty() && self.inherited_lists().is_empty();
        let failure = if self.would_repeat_steps(&failure) { failure.for_good() } else { failure };
        let has_defect = self.debts.failures().any(|(.., why)| why.is_defect());
        let failure = failure.leaving(&[lists, with_no_undo, earlier].concat(), has_defect);
        let failure = if is_cancelled { failure.still_cancelled() } else { failure };
        if self.inbox.is_cancelled { failure.after_undos(self.undone()) } else { failure }
    }

    /// For a run that has ended. A failure has its lists in its reason.
    pub(super) fn leftovers(&self, has_succeeded: bool, catalog: &Catalog) -> Leftovers {
        let may_have_notes = has_succeeded && !(self.ledger.is_all_heard() && self.debts.rare.is_unused());
        let notes = if may_have_notes {
            let unsent = list(UNSENT, self.ledger.rare.unsent.iter().map(|name| format!("`{name}`")));
            (self.own_lists(catalog) + &of_earlier_runs(self.inherited_lists()) + &unsent).trim_start().into()
        } else {
            String::new()
        };
        Leftovers { unread_signals: self.inbox.if_used().map(Inbox::unread_ids).unwrap_or_default(), notes }
    }

    pub(super) fn lists_for_successor(&self, catalog: &Catalog) -> String {
        let signals = self.inbox.discarded.iter().filter(|signal| super::question_in_signal(&signal.name).is_none());
        let signals = signals.map(|signal| format!("`{}` with id `{}`", signal.name, signal.id));
        let signals = list("Signals that only a dropped join had", signals);
        let lists = shorten(self.own_lists(catalog) + &signals + self.inherited_lists(), INHERITED_BYTES);
        let stands = self.leaves_work_standing(catalog);
        self.unsent_for_successor() + &lists + if stands { EARLIER_WORK_STANDS } else { "" }
    }

    /// These names are kept apart from the lists, since any of those puts a failure in doubt.
    fn unsent_for_successor(&self) -> String {
        if self.ledger.rare.unsent.is_empty() {
            return String::new();
        }
        let names = &self.ledger.rare.unsent[..self.ledger.rare.unsent.len().min(MOST_INHERITED_UNSENT)];
        format!("{AROUND_UNSENT}{}{AROUND_UNSENT}", serde_json::json!(names))
    }

    /// For work that a worker's code has made, and never awaited.
    pub(super) fn note_unsent(&mut self, name: &str) {
        let name = shorten(name.into(), UNSENT_NAME_BYTES);
        if !self.ledger.rare.unsent.iter().take(MOST_INHERITED_UNSENT).any(|it| *it == name) {
            self.ledger.rare.unsent.push(name);
        }
    }

    fn inherited_lists(&self) -> &str {
        self.ledger.rare.inherited.strip_suffix(EARLIER_WORK_STANDS).unwrap_or(&self.ledger.rare.inherited)
    }

    /// Whether this run, if it were stopped now, would name work that has no undo.
    fn leaves_work_standing(&self, catalog: &Catalog) -> bool {
        self.ledger.rare.inherited.ends_with(EARLIER_WORK_STANDS)
            || self
                .steps_to_name(Some(&Failure::over_limit("")), catalog)
                .iter()
                .any(|(ground, _)| *ground == Ground::NoUndo)
    }

    /// Of a run whose code has not failed, and so owes no undos.
    fn own_lists(&self, catalog: &Catalog) -> String {
        let doubts = list_doubts(&self.ledger.rare.doubts, catalog);
        doubts + &self.failed_undos(catalog) + &self.standing_steps(None, catalog).concat()
    }

    /// Code names no undo for a step after which it cannot fail, so such steps are not its own affair.
    fn steps_of_refused_success(&self) -> String {
        match self.ledger.steps().filter(|step| self.stands(step)).count() {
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

    fn standing_steps(&self, failure: Option<&Failure>, catalog: &Catalog) -> [String; 4] {
        let steps = self.steps_to_name(failure, catalog);
        let of_unheard = if self.usage.is_breached() {
            "Done too late for the code to name their undos"
        } else {
            "Done, though the code gave up waiting"
        };
        let headings = [
            (Ground::Unheard, of_unheard),
            (Ground::AfterUndo, "May have acted after their undos"),
            (Ground::Reversed, "May have been reversed by a loser's undo"),
            (Ground::NoUndo, "Done, with no undo"),
        ];
        headings.map(|(wanted, heading)| {
            let steps = steps.iter().filter(|(ground, _)| *ground == wanted);
            list(heading, steps.map(|(_, step)| name(step.position, step.handler, catalog)))
        })
    }
}

/// Splits what a run has handed to its successor into the names of unsent work, and the lists.
pub(super) fn split_unsent(handed: &str) -> (Vec<String>, &str) {
    let parts = handed.strip_prefix(AROUND_UNSENT).and_then(|rest| rest.split_once(AROUND_UNSENT));
    parts.map_or((vec![], handed), |(names, lists)| (serde_json::from_str(names).unwrap_or_default(), lists))
}

/// Takes the lists that a run's predecessors have left.
pub(super) fn of_earlier_runs(lists: &str) -> String {
    if lists.is_empty() { String::new() } else { format!(" Before `continue_as`:{lists}") }
}

fn list_doubts(doubts: &[(u32, HandlerId, Failure)], catalog: &Catalog) -> String {
    let names = |is_open| {
        let doubts = doubts.iter().filter(move |(.., why)| why.is_still_open() == is_open);
        doubts.map(|&(position, step, _)| name(position, step, catalog))
    };
    list("In doubt", names(false)) + &list("Still open when the code gave up waiting", names(true))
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
