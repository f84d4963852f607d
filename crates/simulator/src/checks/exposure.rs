//! The moments at which work showed outside the cluster: replies, and outside calls.

use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Action, Application, Cause, Occurrence, Outcome, OutsideKind, Request, Response, RunOrder, ShardRequest,
};

use super::{
    evidence::{Act, ActId, Exchange, Work},
    is_same_input,
    lineage::Source,
    one_answer::question_in,
    whole_streams::durable_read_in,
};
use crate::{History, Moment, Observation};

pub(super) struct Exposure {
    pub moment: Moment,
    /// What was shown. Empty if nothing that had happened could account for it.
    pub source: Source,
}

pub(super) fn find_exposures(
    history: &History,
    acts: &[Act],
    exchanges: &[Exchange],
    application: &Application,
) -> Vec<Exposure> {
    let (mut by_workflow, mut queries, mut intents) = (FxHashMap::<&str, Vec<ActId>>::default(), vec![], vec![]);
    for (id, act) in acts.iter().enumerate() {
        match act.work {
            Work::Action(Action::Advance { id: workflow, .. }) => by_workflow.entry(workflow).or_default().push(id),
            Work::Action(Action::Intent { .. }) => intents.push(id),
            Work::Query(..) => queries.push(id),
            Work::Action(_) => {}
        }
    }

    let mut exposures = vec![];
    let mut expose = |moment, candidates: &[ActId], accounts_for: &dyn Fn(&Act) -> bool| {
        let source = candidates.iter().copied().filter(|&id| acts[id].moment < moment && accounts_for(&acts[id]));
        exposures.push(Exposure { moment, source: source.collect() });
    };
    for exchange in exchanges {
        let (Request::Shard(shard, request), Some((moment, response))) = (exchange.request, exchange.answered) else {
            continue;
        };
        match (request, response) {
            (_, Response::Unavailable(_) | Response::NotFound) => {}
            (ShardRequest::Start { id, .. } | ShardRequest::Look { id, .. }, _) => {
                let advances = by_workflow.get(id.as_str()).map_or(&[][..], Vec::as_slice);
                expose(moment, advances, &|act| is_the_start_shown(act, request, response, application));
                if let Response::Ended { outcome, .. } = response {
                    expose(moment, advances, &|act| ends_with(act, outcome));
                }
            }
            (ShardRequest::Order { id, .. }, Response::Ended { outcome, .. }) => {
                let advances = by_workflow.get(id.as_str()).map_or(&[][..], Vec::as_slice);
                expose(moment, advances, &|act| ends_with(act, outcome));
            }
            (ShardRequest::Order { id, order, .. }, Response::Done)
                if !matches!(**order, RunOrder::Resume | RunOrder::Retry) =>
            {
                let advances = by_workflow.get(id.as_str()).map_or(&[][..], Vec::as_slice);
                expose(moment, advances, &|act| carries_out(act, order));
            }
            (ShardRequest::Order { id, order, .. }, Response::Answered(answer)) => {
                let (advances, asked) =
                    (by_workflow.get(id.as_str()).map_or(&[][..], Vec::as_slice), question_in(order));
                expose(moment, advances, &|act| {
                    act.answers.iter().any(|it| (Some(it.0), it.1) == (asked.as_ref(), answer))
                });
            }
            (ShardRequest::Order { id, order, .. }, Response::Stream(page))
                if let Some(read) = durable_read_in(order) =>
            {
                let advances = by_workflow.get(id.as_str()).map_or(&[][..], Vec::as_slice);
                for (id, (event, writer)) in (page.first..).zip(&page.events) {
                    let is_its_writer = |act: &Act| act.point.incarnation == writer.incarnation;
                    expose(moment, advances, &|act| {
                        is_its_writer(act) && act.events.contains(&(&read.stream, id, event))
                    });
                }
            }
            (ShardRequest::Query { handler, input, .. }, Response::Answer(outcome)) => {
                expose(moment, &queries, &|act| {
                    let Work::Query(queried, transcript) = act.work else { return false };
                    (act.root, queried, &transcript.input, &transcript.outcome) == (*shard, *handler, input, outcome)
                        && act.moment > exchange.asked
                })
            }
            _ => {}
        }
    }
    for (moment, sighting) in history.iter().enumerate() {
        if let Observation::CalledOutside(call) = &sighting.observation {
            let is_its_intent = |act: &Act| {
                let Some(Action::Intent { step, handler, input }) = act.action() else { return false };
                (*step, *handler, input) == (call.step, call.effect, &call.input)
            };
            // A call rests on the last intent that its own node logged. That an earlier leader's is saved will not do.
            let is_own = |&id: &ActId| acts[id].moment < moment && acts[id].node == sighting.node;
            let own = intents.iter().copied().rfind(|id| is_own(id) && is_its_intent(&acts[*id]));
            expose(moment, if call.kind == OutsideKind::Call { own.as_slice() } else { &intents }, &is_its_intent);
        }
    }
    exposures
}

/// A conflict shows that the workflow was started with another input; any other reply to a start, with the same.
fn is_the_start_shown(act: &Act, request: &ShardRequest, response: &Response, application: &Application) -> bool {
    let Some(Action::Advance { cause, .. }) = act.action() else { return false };
    let Some(started) = cause.first_input() else { return false };
    match request {
        ShardRequest::Start { workflow, input, .. } => {
            let is_same = input.value.as_ref().is_some_and(|it| is_same_input(application, *workflow, it, started));
            is_same != (*response == Response::Conflict)
        }
        _ => true,
    }
}

fn ends_with(act: &Act, outcome: &Outcome) -> bool {
    matches!(act.action(), Some(Action::Advance { ending: Some(ending), .. }) if ending == outcome)
}

fn carries_out(act: &Act, order: &RunOrder) -> bool {
    let Some(Action::Advance { cause, .. }) = act.action() else { return false };
    match (order, cause) {
        (
            RunOrder::Signal { name, id, .. } | RunOrder::SignalWithStart { name, id, .. },
            Cause::Occurrence(Occurrence::Signal { name: kind, id: taken, .. }),
        ) => (name, id) == (kind, taken),
        (RunOrder::Settle { .. }, Cause::Replay) | (RunOrder::Fork { .. }, Cause::Start { .. }) => true,
        (RunOrder::Cancel, Cause::Occurrence(Occurrence::Cancelled { .. })) | (RunOrder::Kill, Cause::Kill) => true,
        _ => false,
    }
}
