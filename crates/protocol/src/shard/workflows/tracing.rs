//! What the trace says of a workflow's action.

use super::{progress::Progress, sent::Sent};
use crate::{
    Action, Cause, Failure, Outcome, RunId, StepId,
    application::StandingMarks,
    codec,
    context::Environment,
    message::ChainResult,
    state_machine::{Start, Write},
};

/// Between running a workflow's code and sending what it asked for.
pub fn trace_advance(
    run: RunId,
    (start, parent): (&Start, Option<StepId>),
    cause: Option<&Write>,
    ending: Option<Outcome>,
    progress: &Progress,
    env: &Environment,
) -> Action {
    let cause = match cause {
        Some(Write::Start(_)) if let Some(lineage) = progress.lineage => Cause::Succession { of: lineage.predecessor },
        Some(Write::Start(_)) => match parent {
            Some(by) => Cause::Adoption { by, input: start.input.clone() },
            None => Cause::Start { input: start.input.clone() },
        },
        Some(Write::Occurred(occurrence)) => Cause::Occurrence((**occurrence).clone()),
        Some(Write::Journal { position, result: ChainResult { succeeded, outcome, .. } }) => {
            let position = position + succeeded - u32::from(outcome.is_ok());
            let mut outcome = outcome.clone().or_else(Failure::into_output);
            outcome.iter_mut().for_each(|answer| _ = StandingMarks::take_from(answer));
            Cause::Result { position, outcome: outcome.map_err(|failure| failure.for_client().of_step()) }
        }
        Some(Write::Killed(_)) => Cause::Kill,
        _ => Cause::Replay,
    };
    let unsent = progress.sent.unsent();
    let child = |sent: &Sent| {
        let hop = Some(sent.command.hops[0]).filter(|hop| env.catalog.is_workflow(hop.handler))?;
        Some((sent.position, hop, codec::decode(&sent.command.input).ok()?))
    };
    let children = unsent.clone().filter_map(child).collect();
    let sent = unsent.map(|sent| (sent.position, sent.command.input.clone())).collect();
    let ending = ending.map(|outcome| outcome.map_err(Failure::for_client));
    Action::Advance { run, id: start.id().into(), cause, sent, children, ending }
}
