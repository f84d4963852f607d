//! Promise 2: an acknowledged workflow ends, and does each step once, and each outside call at most once.

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{Action, Cause, Event, Occurrence, OutsideKind, Request, Response, ShardRequest, StepId};

use super::{demand, evidence::Evidence};
use crate::{Moment, Observation};

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    let paused = evidence.history.events(0).find(|(_, event)| matches!(event, Event::Paused { .. }));
    if let Some((_, paused)) = paused.filter(|_| !evidence.has_mixed_builds) {
        return Err(format!("a workflow cannot go on: {paused:?}"));
    }
    check_steps(evidence)?;
    check_calls(evidence)?;
    check_replies(evidence)
}

fn check_steps(evidence: &Evidence) -> Result<(), String> {
    let (mut starts, mut steps, mut intents) = (FxHashSet::default(), FxHashSet::default(), FxHashSet::default());
    let (mut signals, mut awaitables, mut succeeded) =
        (FxHashSet::default(), FxHashSet::default(), FxHashSet::default());
    for act in evidence.settled() {
        let is_first = match act.action() {
            Some(Action::Advance { id, cause, .. }) if cause.first_input().is_some() => starts.insert(id),
            Some(Action::Advance { run, id: workflow, cause: Cause::Occurrence(occurrence), .. }) => match occurrence {
                Occurrence::Signal { name, id, .. } => signals.insert((workflow, name, id)),
                Occurrence::Granted { number, .. } => awaitables.insert((run, number)),
                _ => true,
            },
            Some(Action::Advance { cause: Cause::Succession { of }, .. }) => succeeded.insert(of),
            Some(Action::Step { step, .. }) if act.is_provisional => {
                intents.retain(|&(other, _, _): &(&StepId, _, _)| other != step);
                !steps.contains(step)
            }
            Some(Action::Step { step, .. }) => steps.insert(step),
            Some(Action::Intent { step, .. }) => intents.insert((step, act.point.shard, act.point.incarnation)),
            _ => true,
        };
        demand!(is_first, "{act} had been done before");
    }
    Ok(())
}

/// A step is called once, however many leaders log an intent for it, and only by one that did. Each try in place that has
/// been refused for good allows one more call.
fn check_calls(evidence: &Evidence) -> Result<(), String> {
    let mut called = FxHashSet::default();
    let refusals: Vec<_> = evidence.settled().filter(|act| act.is_provisional).collect();
    for exposure in &evidence.exposures {
        let sighting = &evidence.history[exposure.moment];
        if matches!(&sighting.observation, Observation::CalledOutside(call) if call.kind == OutsideKind::Call) {
            let mut own = exposure.source.iter().map(|&id| &evidence.acts[id]).filter(|it| it.node == sighting.node);
            let earlier = refusals.iter().take_while(|act| act.moment < exposure.moment).filter_map(|act| act.action());
            let tries = |of| earlier.clone().filter(|it| matches!(it, Action::Step { step, .. } if step == of)).count();
            demand!(
                own.any(|intent| matches!(intent.action(), Some(Action::Intent { step, .. }) if called.insert((step, tries(step))))),
                "at {}, a call was made again, or by another node than intended it: {}",
                evidence.when(exposure.moment),
                sighting.observation
            );
        }
    }
    Ok(())
}

/// What clients have been told of one workflow, and when first.
#[derive(Default)]
struct Told<'a> {
    exists: Option<Moment>,
    ending: Option<&'a Response>,
}

/// After healing, every workflow is asked for its end, so one that was acknowledged and then vanished shows here.
fn check_replies(evidence: &Evidence) -> Result<(), String> {
    let mut workflows = FxHashMap::<&str, Told>::default();
    for exchange in &evidence.exchanges {
        let Request::Shard(_, ShardRequest::Start { id, .. } | ShardRequest::Look { id, .. }) = exchange.request else {
            continue;
        };
        let (told, Some((moment, response))) = (workflows.entry(id).or_default(), exchange.answered) else { continue };
        match response {
            Response::Unavailable(_) => continue,
            Response::NotFound => {
                let was_acknowledged = told.exists.is_some_and(|since| since < exchange.asked);
                demand!(!was_acknowledged, "{id} was acknowledged, and at {} not found", evidence.when(moment));
                continue;
            }
            Response::Ended { .. } => {
                let first = *told.ending.get_or_insert(response);
                demand!(first == response, "{id} ended as {first:?}, and also as {response:?}");
            }
            _ => {}
        }
        told.exists = Some(told.exists.map_or(moment, |since| since.min(moment)));
    }
    Ok(())
}
