//! The words of a killed run's ending: what became of each of its steps, and what is left to mend.

use std::collections::{BTreeMap, BTreeSet};

use super::journal::journal_of;
use crate::{
    Catalog, Failure, HandlerId, Occurrence, RunId,
    application::{VALUE_BYTES, list, shorten},
    catalog::StepKind,
    history::{Line, StepOutcome},
    message::Finding,
    state_machine::{Head, Kill, Start, Write},
};

/// All that a run's journal says it has sent.
#[derive(Default)]
pub struct Steps {
    /// By the position of their first steps.
    chains: BTreeMap<u32, Vec<HandlerId>>,
    /// What became of each step of the chains that have come back.
    returned: BTreeMap<u32, Finding>,
    /// The positions whose outside calls are known to have been made.
    pub called: BTreeSet<u32>,
    /// The positions that gave no value, as the start and the cancellation of a child do.
    receipts: BTreeSet<u32>,
    /// The names and ids of the signals that it has been sent or has inherited.
    signals: Vec<(String, String)>,
    left_by_earlier_runs: String,
}

/// The lists of an ending, each of steps in the order of their positions.
#[derive(Default)]
struct Lists {
    may_still_happen: Vec<String>,
    in_doubt: Vec<String>,
    children: BTreeSet<String>,
    failed: Vec<String>,
    happened: Vec<String>,
    not_done: Vec<String>,
}

impl Steps {
    pub fn of(id: RunId, head: &Head) -> Steps {
        let (mut steps, mut next) = (Steps::default(), 0);
        let mut cancelled_waits = BTreeMap::new();
        for (write, _) in journal_of(head, id) {
            match write {
                Write::Chain { steps: handlers, .. } => {
                    steps.chains.insert(next, handlers.to_vec());
                    next += handlers.len() as u32;
                }
                Write::History(lines) => {
                    for line in Line::all_in(&lines) {
                        if let Line::Child { position, awaited_at: Some(wait), .. } = line {
                            cancelled_waits.insert(position, wait);
                        } else if let Line::Attempts(call) = line {
                            steps.called.insert(call.position);
                        }
                    }
                }
                Write::Journal { position, result } => {
                    // The wait for a child that was only joined ends with its cancellation, and has no line of its own.
                    if let Some(&wait) = cancelled_waits.get(&position)
                        && result.outcome.as_ref().is_err_and(Failure::is_cancelled)
                    {
                        steps.returned.entry(wait).or_insert_with(|| Finding::of(&result.outcome));
                    }
                    let findings = std::iter::repeat_n(Finding::Succeeded, result.succeeded as usize)
                        .chain([Finding::of(&result.outcome)])
                        .chain(std::iter::repeat(Finding::NotDone));
                    let length = steps.chains.get(&position).map_or(0, Vec::len);
                    steps.returned.extend((position..).zip(findings).take(length));
                    steps.receipts.extend(result.outcome.is_ok_and(|value| value.is_empty()).then_some(position));
                }
                Write::Occurred(occurrence) => {
                    if let Occurrence::Signal { name, id, .. } = *occurrence {
                        steps.signals.push((name, id));
                    }
                }
                Write::Inherit(inheritance) => {
                    steps.left_by_earlier_runs = inheritance.handover.leftovers();
                    steps.signals.extend(inheritance.handover.unread.into_iter().map(|it| (it.name, it.id)));
                }
                _ => {}
            }
        }
        steps
    }

    /// The chains that must be recalled, with their positions. The wait for a child that was only joined ends with no
    /// line of its own, so running code knows better than the journal.
    pub fn open_chains(&self, kill: &Kill) -> impl Iterator<Item = (u32, &[HandlerId])> {
        let chains = self.chains.iter().map(|(&first, handlers)| (first, &handlers[..]));
        chains.filter(move |&(first, _)| match kill {
            Kill::OfPausedRun => !self.returned.contains_key(&first),
            Kill::OfRunningCode { .. } => kill.address_of(first).is_some(),
        })
    }

    /// `found` has the answers to the recalls. A step of an open chain that has none was abandoned. What became of
    /// such steps is also added to the `history`.
    pub fn report(
        &self,
        start: &Start,
        kill: &Kill,
        found: &BTreeMap<u32, Finding>,
        catalog: &Catalog,
        history: &mut Vec<u8>,
    ) -> String {
        let findings = self.findings(start, kill, found, catalog);
        let mut lists = Lists::default();
        for (&position, (handler, finding)) in &findings {
            if finding.is_none() || self.returned.get(&position) != finding.as_ref() {
                line_of(position, finding.as_ref()).append_to(history);
            }
            if self.receipts.contains(&position) && catalog.is_workflow(*handler) {
                lists
                    .happened
                    .push(format!("{} (its start or cancellation)", name_step((position, *handler), catalog)));
            } else {
                lists.add((position, *handler), finding.as_ref(), kill, catalog);
            }
        }
        let Lists { may_still_happen, in_doubt, children, failed, happened, not_done } = lists;
        // Running code has said which it had not read, and the ending lists those apart.
        let maybe_unread = self.signals.iter().filter(|_| matches!(kill, Kill::OfPausedRun));
        let parts = [
            format!("`{:.100}` was killed by an operator.", start.id()),
            if may_have_called(start, u32::MAX) { AFTER_A_RESTORE.into() } else { String::new() },
            list("In doubt, and may still happen", may_still_happen),
            list("In doubt", in_doubt),
            undos(kill, |position| findings.get(&position)?.1.as_ref(), catalog),
            list("Children left running", children),
            list("Signals that it may not have read", maybe_unread.map(|(name, id)| format!("`{name}` `{id}`"))),
            self.left_by_earlier_runs.clone(),
            list("Failed", failed),
            list("Happened", happened),
            list("Did not happen", not_done),
        ];
        shorten(parts.concat(), VALUE_BYTES)
    }

    fn findings(
        &self,
        start: &Start,
        kill: &Kill,
        found: &BTreeMap<u32, Finding>,
        catalog: &Catalog,
    ) -> BTreeMap<u32, (HandlerId, Option<Finding>)> {
        let open: BTreeSet<u32> = self.open_chains(kill).map(|(first, _)| first).collect();
        let mut findings = BTreeMap::new();
        for (first, handlers) in &self.chains {
            let last_called = self.called.range(*first..first + handlers.len() as u32).next_back();
            for (position, &handler) in (*first..).zip(handlers) {
                let kind = catalog.kind_of(handler);
                let may_be_child = matches!(kind, Some(StepKind::Workflow) | None);
                let finding = match self.returned.get(&position).or(found.get(&position)) {
                    Some(Finding::NotDone) if may_have_called(start, position) && kind != Some(StepKind::Handler) => {
                        Some(Finding::InDoubt("not done since the restore".into()))
                    }
                    // Only its id could tell whether a child has started.
                    Some(Finding::NotDone)
                        if may_be_child && open.contains(first) && kill.address_of(position).is_none() =>
                    {
                        Some(Finding::InDoubt("it may be a child that has started".into()))
                    }
                    None if !open.contains(first) => Some(Finding::NotDone),
                    // A call is made only once the steps before it in its chain have succeeded and are durable.
                    None if Some(&position) < last_called => Some(Finding::Succeeded),
                    finding => finding.cloned(),
                };
                findings.insert(position, (handler, finding));
            }
        }
        findings
    }
}

fn line_of(position: u32, finding: Option<&Finding>) -> Line<'_> {
    let (outcome, reason) = match finding {
        None => (StepOutcome::InDoubt, Some("it was abandoned, and may still happen")),
        Some(Finding::InDoubt(why)) => (StepOutcome::InDoubt, Some(why.as_str())),
        Some(Finding::Failed(why)) => (StepOutcome::Failed, Some(why.as_str())),
        Some(Finding::ChildRunning) => (StepOutcome::LeftRunning, None),
        Some(Finding::Succeeded) => (StepOutcome::Succeeded, None),
        Some(Finding::NotDone) => (StepOutcome::NotRun, None),
    };
    Line::Closed { position, outcome, reason }
}

/// Whether a cluster that was lost may have made a call for the run's step at this position.
fn may_have_called(start: &Start, position: u32) -> bool {
    start.doubt.of_chain(position, false).is_some() || !start.terms.is_empty()
}

const AFTER_A_RESTORE: &str =
    " The cluster that this one was restored from may have made more calls for it: see the restore's list.";

impl Lists {
    fn add(&mut self, step: (u32, HandlerId), finding: Option<&Finding>, kill: &Kill, catalog: &Catalog) {
        let (name, kind) = (name_step(step, catalog), catalog.kind_of(step.1));
        let is_child = kind == Some(StepKind::Workflow);
        let id = kill.address_of(step.0).filter(|_| is_child).map_or(String::new(), |it| format!(" `{}`", it.key));
        // A child's own ending has its reason, which may be a list of steps like this one.
        let with = |why: &str| if is_child { format!("{name}{id}") } else { format!("{name} ({why})") };
        match finding {
            None => self.may_still_happen.push(format!("{name}{id}")),
            // An idempotent call has no `resolve`, so nothing fences an attempt that is still on its way.
            Some(Finding::InDoubt(why)) if matches!(kind, Some(StepKind::Idempotent) | None) => {
                self.may_still_happen.push(with(why));
            }
            Some(Finding::InDoubt(why)) => self.in_doubt.push(with(why)),
            Some(Finding::ChildRunning) => _ = self.children.insert(format!("`{}`{id}", catalog.name_of(step.1))),
            Some(Finding::Failed(why)) => self.failed.push(with(why)),
            Some(Finding::Succeeded) => self.happened.push(format!("{name}{id}")),
            Some(Finding::NotDone) => self.not_done.push(format!("{name}{id}")),
        }
    }
}

fn undos<'a>(kill: &Kill, finding_at: impl Fn(u32) -> Option<&'a Finding>, catalog: &Catalog) -> String {
    let Kill::OfRunningCode { undos, .. } = kill else {
        return " It was paused, so its undos and its children's ids are not known.".into();
    };
    let name = |undo| format!("`{}`", catalog.name_of(undo));
    let (mut not_run, mut maybe_owed, mut failed) = (undos.not_run.clone(), vec![], undos.failed.clone());
    for &(position, undo) in &undos.pending {
        match finding_at(position) {
            Some(Finding::Succeeded) => not_run.push(undo),
            Some(Finding::NotDone | Finding::Failed(_)) => {}
            _ => maybe_owed.push(format!("{} of step {position}", name(undo))),
        }
    }
    for &(position, undo) in &undos.sent {
        match finding_at(position) {
            Some(Finding::NotDone) => not_run.push(undo),
            Some(Finding::Failed(_)) => failed.push((position, undo)),
            _ => {}
        }
    }
    [
        list("Undos not run", not_run.into_iter().map(name)),
        list("Undos owed if their steps happened", maybe_owed),
        list("Undos that failed", failed.into_iter().map(|step| name_step(step, catalog))),
    ]
    .concat()
}

fn name_step((position, handler): (u32, HandlerId), catalog: &Catalog) -> String {
    format!("step {position} `{}`", catalog.name_of(handler))
}
