//! The home's side of a retry that has no end, once its journal is long.
//!
//! The step is then tried again *in place*: its refusal is [provisional](crate::Failure::is_provisional), and is not journaled.
//! The service runs the step afresh for each copy that is marked so. A copy that is not, or a recall, first makes the refusal
//! final. So no late copy can run a step after its code has been told that it failed.

use super::{Workflows, sent::Refusals};
use crate::{Micros, RunId, context::Context, message::ChainResult, shard::executor::Executor};

impl Workflows {
    pub(super) fn take_provisional_refusal(
        &mut self,
        (id, position): (RunId, u32),
        result: &ChainResult,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let retry = self.live[&id].progress.phase.execution().and_then(|execution| execution.retry_in_place(position));
        let (Some(sent), Err(failure)) = (self.sent_at(id, position), &result.outcome) else { return };
        let Some((retry, journaled_tries)) = retry else {
            return self.send_chain((id, position), |_| true, executor, context);
        };
        let count = sent.refusals.as_ref().map_or(0, |it| it.count);
        let pause = retry.pause_after(journaled_tries.saturating_add(count)).as_micros().min(1 << 60) as Micros;
        let pause =
            context.random.u64(pause / 2..=pause).max(context.catalog.least_pause_between_attempts(result.last));
        let period = context.catalog.rate_of(result.last).map_or(0, |(_, period)| period);
        // A permit counts as one use in each period, so a try that comes sooner needs its own. If the journal cannot spare that, the
        // try still comes sooner: a period may be a day.
        if pause < period && self.live[&id].progress.phase.execution().is_some_and(|it| it.journal_try(position)) {
            return self.send_chain((id, position), |_| true, executor, context);
        }
        let Some(sent) = self.sent_at(id, position) else { return };
        let pause = pause.max(context.catalog.least_pause_between_tries(result.last));
        let refusals = Refusals { count: count.saturating_add(1), last_reason: failure.reason().into() };
        (sent.refusals, sent.resends, sent.due) = (Some(Box::new(refusals)), 0, context.now + pause);
        self.agenda.insert((context.now + pause, id));
        self.carry_on(id, executor, context);
    }
}
