//! Part of promise 3: what a leader logs of a worker's step is what some run of its handler truly saw and did.
//!
//! A leader's transcript of such a step is of its own replay, and so agrees with the state whatever the worker was told. The
//! other checkers go by that transcript. This one ties it to the handler's own.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Action, Event, HandlerId, Request, RunOrder, StepId, Trace, Transcript, Use, row_key::Prefix,
};

use super::{demand, evidence::Evidence};
use crate::Observation;

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    // Another node, or the same one after a restart, may have the code linked.
    let mut runs_by_node = FxHashMap::<_, FxHashMap<_, Vec<&Transcript>>>::default();
    for (moment, sighting) in evidence.history.iter().enumerate() {
        let runs = runs_by_node.entry(sighting.node).or_default();
        let (handler, step, logged) = match &sighting.observation {
            Observation::Started => {
                runs.clear();
                continue;
            }
            Observation::HandlerRan(run) => {
                runs.entry(subject(run.handler, run.step, &run.transcript)).or_default().push(&run.transcript);
                continue;
            }
            Observation::Reported(Event::Trace(Trace::Queried { handler, transcript, .. })) => {
                (handler, None, transcript)
            }
            Observation::Reported(Event::Trace(Trace::Acted { action, .. })) => {
                let Action::Step { step, handler, transcript, .. } = &**action else { continue };
                (handler, Some(*step), transcript)
            }
            _ => continue,
        };
        if let Some(runs) = runs.get(&subject(*handler, step, logged)).filter(|_| !may_be_the_leaders_own(logged)) {
            let is_logged = |run: &&Transcript| gist(run) == gist(logged);
            demand!(
                runs.iter().any(is_logged) || is_settlement(step, logged, evidence),
                "at {}, no worker had seen {logged:?}",
                evidence.when(moment)
            );
        }
    }
    Ok(())
}

/// A query is known only by its input.
fn subject(handler: HandlerId, step: Option<StepId>, transcript: &Transcript) -> (HandlerId, Result<StepId, &Bytes>) {
    (handler, step.ok_or(&transcript.input))
}

/// Whether an operator has given this outcome to a step at this position, or to the tries that follow an earlier one.
fn is_settlement(step: Option<StepId>, logged: &Transcript, evidence: &Evidence) -> bool {
    let Some(step) = step else { return false };
    let gives_it = |request: &Request| {
        let Request::Shard(_, request) = request else { return false };
        let Some(RunOrder::Settle { position, outcome, next_try }) = request.run_order() else { return false };
        *outcome == logged.outcome
            && if next_try.is_some() { *position < step.position } else { *position == step.position }
    };
    logged.uses.is_empty() && evidence.exchanges.iter().any(|it| gives_it(it.request))
}

/// A leader fails some steps without a worker, and rewords some failures.
fn may_be_the_leaders_own(logged: &Transcript) -> bool {
    logged.outcome.as_ref().is_err_and(|it| logged.uses.is_empty() || it.is_over_limit() || it.is_in_doubt())
}

/// All of a transcript that validation keeps. It drops the order of different rows' uses, and reads of a row that the step
/// knows already.
fn gist(transcript: &Transcript) -> impl PartialEq {
    let mut rows = BTreeMap::<_, Vec<Use>>::new();
    for (row, used) in &transcript.uses {
        // A worker is told neither its service's prefix nor the slot, which follows a nested row's name.
        let row = &row[Prefix::of_row(row).as_bytes().len()..];
        let uses = rows.entry(row.split(|&byte| byte == 0xff).next()).or_default();
        match used.clone() {
            Use::Get(_) if !uses.is_empty() => {}
            Use::TakeAny { granted: Some(items), .. } => uses.push(Use::TakeThese { items, granted: true }),
            Use::TakeAny { count, capacity, .. } if count > capacity as usize => {}
            used => uses.push(used),
        }
    }
    rows.retain(|_, uses| !uses.is_empty());
    (&transcript.input, &transcript.answer, &transcript.outcome, rows)
}
