//! A run's history shows no discarded step as done, and once the run has ended it leaves nothing out.

use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Action, Awaitable, Cause, Occurrence, Outcome, Response, RunId, RunReport,
    history::{RunEvent, RunHistory, StepOutcome, StepRecord},
};

use super::{
    demand,
    evidence::{Evidence, Verdict},
};

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    let answers = evidence.exchanges.iter().filter_map(|exchange| match exchange.answered? {
        (moment, Response::Runs { runs, .. }) => Some((moment, runs.first()?, runs.first()?.history.as_ref()?)),
        _ => None,
    });
    let (mut actions, mut runs) =
        (FxHashMap::<RunId, Vec<&Action>>::default(), FxHashMap::<&str, Vec<RunId>>::default());
    let lasting = evidence
        .acts
        .iter()
        .filter(|act| act.was(Verdict::Settled) || (act.is_durable && !act.was(Verdict::Discarded)));
    for (run, action) in lasting.filter_map(|act| act.run().zip(act.action())) {
        actions.entry(run).or_default().push(action);
        if let Action::Advance {
            id,
            cause: Cause::Start { .. } | Cause::Adoption { .. } | Cause::Succession { .. },
            ..
        } = action
        {
            runs.entry(id).or_default().push(run);
        }
    }
    for (moment, report, history) in answers {
        // A run that was restored from a backup has done some of its work in another cluster.
        let Some(runs) = runs.get(&*report.id) else { continue };
        let of_id = || runs.iter().flat_map(|run| &actions[run]);
        let causes =
            || of_id().filter_map(|it| if let Action::Advance { cause, .. } = it { Some(cause) } else { None });
        let began_here = causes().any(|cause| matches!(cause, Cause::Start { .. } | Cause::Adoption { .. }));
        let events = history.read().map(|(_, events)| events).unwrap_or_default();
        for (_, inherited) in &events[..first_own(&events)] {
            let has_happened = causes().any(|cause| event_of(cause).as_ref() == Some(inherited));
            demand!(has_happened || !began_here, "no earlier run of {} had {inherited:?}", report.id);
        }
        // A report does not say which of its id's runs it is about.
        let mut fits = runs.iter().rev().map(|run| compare(report, history, &actions[run]));
        if let Some(Err(why)) = fits.next().filter(|_| fits.all(|fit| fit.is_err())) {
            return Err(format!("at {}, the history of {} {why}", evidence.when(moment), report.id));
        }
    }
    Ok(())
}

/// The events before a successor's start are those of earlier runs.
fn first_own<Time>(events: &[(Time, RunEvent)]) -> usize {
    events.iter().position(|(_, event)| *event == RunEvent::Continued).unwrap_or(0)
}

fn compare(report: &RunReport, history: &RunHistory, actions: &[&Action]) -> Result<(), String> {
    let (steps, events) = history.read().map_err(|why| format!("cannot be read: {why}"))?;
    let (has_ended, mut outcomes, mut happened) = (report.standing().has_ended(), FxHashMap::default(), vec![]);
    for action in actions {
        match action {
            Action::Step { step, handler, transcript, .. } => {
                let shown = steps.get(step.position as usize).map(|step| step.handler);
                demand!(shown.map_or(!has_ended, |shown| shown == *handler), "lacks step {}", step.position);
                outcomes.insert(step.position, &transcript.outcome);
            }
            Action::Advance { cause, children, ending, .. } => {
                demand!(cause.first_input().is_none_or(|input| *input == history.input), "has another input");
                let output = ending.as_ref().filter(|_| has_ended).map(|ending| ending.as_ref().ok());
                demand!(output.is_none_or(|output| output == history.output.as_ref()), "has another output");
                for (position, _, child) in children {
                    let shown = steps.get(*position as usize).map(|step| step.child.as_ref());
                    let fits = |(id, purpose): &(String, _)| is_part_of(id, &child.id) && *purpose == child.purpose;
                    demand!(
                        shown.map_or(!has_ended, |shown| shown.is_some_and(fits)),
                        "lacks the child at step {position}"
                    );
                }
                if let Cause::Result { position, outcome } = cause
                    && steps.get(*position as usize).is_some_and(|step| step.child.is_some())
                {
                    outcomes.insert(*position, outcome);
                }
                happened.extend(event_of(cause));
            }
            _ => {}
        }
    }
    for (position, step) in (0..).zip(&steps) {
        let outcome = outcomes.get(&position).copied();
        demand!(is_true(step, outcome, has_ended), "has {step:?} at step {position}, which came to {outcome:?}");
    }

    let kinds = events.iter().map(|(_, event)| event);
    let rollbacks = kinds.clone().filter(|event| matches!(event, RunEvent::RolledBack { .. })).count() as u32;
    demand!(
        rollbacks == report.rollbacks || (!has_ended && rollbacks < report.rollbacks),
        "has {rollbacks} rollbacks of {}",
        report.rollbacks
    );
    let is_traced =
        |event: &&RunEvent| matches!(event, RunEvent::Signal { .. } | RunEvent::Timer | RunEvent::Cancelled { .. });
    let shown: Vec<_> = kinds.skip(first_own(&events)).filter(is_traced).collect();
    let is_same = |(shown, real): (&&RunEvent, &RunEvent)| match (shown, real) {
        (RunEvent::Signal { name, id }, RunEvent::Signal { name: whole_name, id: whole_id }) => {
            is_part_of(name, whole_name) && is_part_of(id, whole_id)
        }
        _ => *shown == real,
    };
    let has_enough = shown.len() == happened.len() || (!has_ended && shown.len() < happened.len());
    demand!(has_enough && shown.iter().zip(&happened).all(is_same), "has the events {shown:?}, and not {happened:?}");
    Ok(())
}

/// `outcome` is that of the step's own action or, for a child, the one that its parent was given.
fn is_true(step: &StepRecord, outcome: Option<&Outcome>, has_ended: bool) -> bool {
    match (step.outcome, outcome) {
        // A fork must not have sent a step whose outcome it took over.
        (_, outcome) if step.is_reused => outcome.is_none(),
        (StepOutcome::UnderWay, _) => !has_ended,
        (StepOutcome::InDoubt, _) | (StepOutcome::Succeeded, Some(Ok(_))) | (StepOutcome::NotRun, None) => true,
        (StepOutcome::Failed, Some(Err(failure))) => {
            step.error.as_ref().is_some_and(|shown| is_part_of(shown, failure.reason()))
        }
        (StepOutcome::NotRun, Some(Err(refusal))) => refusal.is_killed(),
        // A kill or a cancellation has ended the wait for it. `true_kills` checks what a kill says of children.
        (_, None) => step.child.is_some(),
        _ => false,
    }
}

/// A history cuts long texts short.
fn is_part_of(shown: &str, whole: &str) -> bool {
    shown == whole || shown.strip_suffix('…').is_some_and(|start| whole.starts_with(start))
}

fn event_of(cause: &Cause) -> Option<RunEvent> {
    let Cause::Occurrence(occurrence) = cause else { return None };
    match occurrence {
        Occurrence::Signal { name, id, .. } => Some(RunEvent::Signal { name: name.clone(), id: id.clone() }),
        Occurrence::Granted { awaitable: Awaitable::Alarm(_), .. } => Some(RunEvent::Timer),
        Occurrence::Cancelled { by } => Some(RunEvent::Cancelled { by_parent: by.is_some() }),
        _ => None,
    }
}
