//! Part of promise 2: a question is answered once, and every client that asks it is told that answer.
//!
//! Each answer that a client gets is also an [exposure](super::exposure), so none may leave early or be rolled back.

use rustc_hash::FxHashMap;
use tidewater_protocol::{Action, Request, Response, RunOrder, ShardRequest, application::question_in_signal};

use super::{demand, evidence::Evidence};

/// The name and id of the signal that the order sends, if that is a question.
pub(super) fn question_in(order: &RunOrder) -> Option<(String, String)> {
    let (RunOrder::Signal { name, id, .. } | RunOrder::SignalWithStart { name, id, .. }) = order else { return None };
    question_in_signal(name).map(|_| (name.clone(), id.clone()))
}

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    let mut answers = FxHashMap::default();
    for act in evidence.settled() {
        let Some(Action::Advance { id, .. }) = act.action() else { continue };
        for &(question, answer) in &act.answers {
            let earlier = answers.insert((id, question.clone()), answer);
            demand!(earlier.is_none(), "{act} answers {question:?} a second time");
        }
    }
    for exchange in &evidence.exchanges {
        let (Request::Shard(_, ShardRequest::Order { id, order, .. }), Some((moment, told))) =
            (exchange.request, exchange.answered)
        else {
            continue;
        };
        let Some(question) = question_in(order) else { continue };
        let settled = answers.get(&(id, question.clone())).copied();
        let is_true = match told {
            Response::Answered(answer) => settled.is_none_or(|settled| settled == answer),
            Response::Ended { .. } => settled.is_none(),
            told => *told != Response::Done,
        };
        demand!(
            is_true,
            "`{id}` answered {question:?} with {settled:?}, but at {} a client got {told:?}",
            evidence.when(moment)
        );
    }
    Ok(())
}
