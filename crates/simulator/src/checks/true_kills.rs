//! Part of promise 2: a killed run's ending is true of each of its steps, and no call takes effect after it unless it
//! says that one may.
//!
//! The ending is read as an operator reads it, from its words.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidewater_protocol::{Action, Cause, Failure, OutsideKind, RunId, StepId};

use super::{
    demand,
    evidence::{Act, Evidence, Verdict},
};
use crate::{Moment, Observation};

pub(super) const MAY_STILL_HAPPEN: &str = "In doubt, and may still happen";
const IN_DOUBT: &str = "In doubt";
pub(super) const FAILED: &str = "Failed";
pub(super) const HAPPENED: &str = "Happened";
pub(super) const DID_NOT_HAPPEN: &str = "Did not happen";
const OTHER_LISTS: [&str; 4] =
    ["Undos not run", "Undos owed if their steps happened", "Undos that failed", "Children left running"];

/// What the history has of one step.
#[derive(Default)]
struct Truth<'a> {
    /// Of its handler's run that lasted, unless that was only a recall's refusal.
    outcome: Option<Result<(), &'a Failure>>,
    is_child: bool,
    /// The outcome is that of a try in place, which a later one replaces.
    is_provisional: bool,
    has_started_child: bool,
    was_called: bool,
    /// When its call, or a `resolve`, first reached the outside. No later call takes effect.
    closed: Option<Moment>,
}

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    let kills: Vec<_> = evidence.settled().filter_map(|act| Some((act, ending_of_a_kill(act)?))).collect();
    let truths = if kills.is_empty() { FxHashMap::default() } else { gather(evidence) };
    let nothing = BTreeMap::new();
    for (end, reason) in kills {
        let (said, steps) = (verdicts_in(reason), end.run().and_then(|run| truths.get(&run)).unwrap_or(&nothing));
        for (&position, &verdict) in &said {
            let truth = steps.get(&position);
            let holds = is_true(verdict, truth.unwrap_or(&Truth::default()));
            demand!(holds, "{end} is wrong about step {position}");
        }
        // A long list is cut short.
        let is_whole = !reason.contains("….");
        for (position, truth) in steps {
            let verdict = said.get(position).copied();
            let is_owed = is_whole && (truth.outcome.is_some() || truth.was_called) && !truth.is_child;
            demand!(verdict.is_some() || !is_owed, "{end} leaves step {position} out");
            let is_open = truth.was_called && truth.closed.is_none_or(|closed| closed > end.moment);
            demand!(!is_open || verdict == Some(MAY_STILL_HAPPEN), "{end} came before step {position} was closed");
        }
    }
    Ok(())
}

/// A parent may fail with its killed child's reason, but then by its own code.
pub(super) fn ending_of_a_kill<'a>(act: &Act<'a>) -> Option<&'a str> {
    let Action::Advance { id, cause: Cause::Replay, ending: Some(Err(failure)), .. } = act.action()? else {
        return None;
    };
    (failure.is_killed() && failure.reason().starts_with(&format!("`{id:.100}` was killed"))).then(|| failure.reason())
}

/// The heading under which each step is listed, by its position.
pub(super) fn verdicts_in(reason: &str) -> BTreeMap<u32, &'static str> {
    let headings = [MAY_STILL_HAPPEN, IN_DOUBT, FAILED, HAPPENED, DID_NOT_HAPPEN].into_iter().chain(OTHER_LISTS);
    let starts: BTreeMap<usize, &str> =
        headings.filter_map(|it| Some((reason.find(&format!(". {it} ("))?, it))).collect();
    let verdict = |(at, word): (usize, &str)| {
        let (position, _) = reason[at + word.len()..].split_once(" `")?;
        let (_, &heading) = starts.range(..at).next_back()?;
        (!OTHER_LISTS.contains(&heading)).then_some((position.parse().ok()?, heading))
    };
    reason.match_indices("step ").filter_map(verdict).collect()
}

fn is_true(verdict: &str, truth: &Truth) -> bool {
    match verdict {
        HAPPENED => truth.is_child || truth.outcome == Some(Ok(())),
        FAILED => truth.is_child || truth.outcome.is_some_and(|it| it.is_err_and(|failure| !failure.is_in_doubt())),
        DID_NOT_HAPPEN => truth.outcome.is_none() && !truth.was_called && !truth.has_started_child,
        _ => true,
    }
}

fn gather<'a>(evidence: &Evidence<'a>) -> FxHashMap<RunId, BTreeMap<u32, Truth<'a>>> {
    let mut truths = FxHashMap::default();
    for act in &evidence.acts {
        // What an ending relies on is durable, but its own shard may not have ruled on it yet.
        let has_lasted = act.was(Verdict::Settled) || (act.lineage.saved_at.is_some() && !act.lineage.is_doomed);
        match act.action().filter(|_| has_lasted) {
            Some(Action::Step { step, transcript, .. })
                if !transcript.outcome.as_ref().is_err_and(Failure::is_killed) =>
            {
                let truth = truth_of(&mut truths, *step);
                // A shard that holds only a copy of an intent may give up on it, beside the one that owns the step.
                if truth.is_provisional || truth.outcome.is_none_or(|known| known.is_err_and(Failure::is_in_doubt)) {
                    truth.is_provisional = act.is_provisional;
                    truth.outcome = Some(transcript.outcome.as_ref().map(drop));
                }
            }
            Some(Action::Advance { run, cause, children, .. }) => {
                for &(position, ..) in children {
                    truth_of(&mut truths, StepId { run: *run, position }).is_child = true;
                }
                if let Cause::Adoption { by, .. } = cause {
                    truth_of(&mut truths, *by).has_started_child = true;
                }
            }
            _ => {}
        }
    }
    for (moment, sighting) in evidence.history.iter().enumerate() {
        match &sighting.observation {
            Observation::CalledOutside(call) => {
                truth_of(&mut truths, call.step).was_called |= call.kind == OutsideKind::Call
            }
            Observation::ReachedOutside(step) => _ = truth_of(&mut truths, *step).closed.get_or_insert(moment),
            _ => {}
        }
    }
    truths
}

fn truth_of<'a, 'b>(truths: &'b mut FxHashMap<RunId, BTreeMap<u32, Truth<'a>>>, step: StepId) -> &'b mut Truth<'a> {
    truths.entry(step.run).or_default().entry(step.position).or_default()
}
