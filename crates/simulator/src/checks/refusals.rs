//! Part of promise 8: a request that got a final refusal has done nothing, and never does.

use tidewater_protocol::{Action, Cause, Occurrence, Request, Response, RunOrder, ShardRequest};

use super::{
    demand,
    evidence::{Act, Evidence, Exchange},
};

/// The same request may have been sent more than once. Another try is an excuse only if it was not refused, and was
/// not over before the refused one began: a client that is told to try again believes the answer that it then gets.
pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    for refused in evidence.exchanges.iter().filter(|exchange| is_refused(exchange)) {
        for act in evidence.settled().filter(|act| carries_out(act, refused.request)) {
            let is_excuse = |other: &Exchange| {
                let was_open = other.answered.is_none_or(|(moment, _)| moment > refused.asked);
                was_open && other.asked < act.moment && !is_refused(other) && carries_out(act, other.request)
            };
            demand!(
                evidence.exchanges.iter().any(is_excuse),
                "{act} carries out a request that was sent at {}, and refused",
                evidence.when(refused.asked)
            );
        }
    }
    Ok(())
}

fn is_refused(exchange: &Exchange) -> bool {
    matches!(exchange.request, Request::Shard(_, ShardRequest::Start { .. } | ShardRequest::Order { .. }))
        && matches!(exchange.answered, Some((_, Response::NotFound | Response::Conflict | Response::Answer(Err(_)))))
}

fn carries_out(act: &Act, request: &Request) -> bool {
    let (Some(Action::Advance { id: run, cause, ending, .. }), Request::Shard(_, request)) = (act.action(), request)
    else {
        return false;
    };
    match (request, cause) {
        (ShardRequest::Start { id, input, .. }, Cause::Start { input: started }) => {
            id == run && input.value.as_ref() == Some(started)
        }
        (ShardRequest::Order { id, order, .. }, _) if id == run => match (&**order, cause) {
            (
                RunOrder::Signal { name, id, .. } | RunOrder::SignalWithStart { name, id, .. },
                Cause::Occurrence(Occurrence::Signal { name: kind, id: taken, .. }),
            ) => (name, id) == (kind, taken),
            (RunOrder::Cancel, Cause::Occurrence(Occurrence::Cancelled { by: None })) => true,
            (RunOrder::Kill, Cause::Kill) => true,
            (RunOrder::Kill | RunOrder::Abandon, Cause::Replay) => {
                matches!(ending, Some(Err(failure)) if failure.is_killed())
            }
            _ => false,
        },
        _ => false,
    }
}
