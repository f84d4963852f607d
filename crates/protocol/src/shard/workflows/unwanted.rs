//! Telling the shard of an interruptible call that its run no longer waits for it: it has lost a race, or the run is cancelled.
//!
//! Nothing is journaled for this. It follows from the journal, so after a rollback or a failover the copies of the step say it again.

use super::{Run, Workflows, sent::Sent};
use crate::{
    RunId,
    context::{Context, Environment},
    shard::executor::Executor,
};

impl Run {
    pub(super) fn is_unwanted(&self, sent: &Sent, env: &Environment) -> bool {
        self.progress.phase.execution().is_some_and(|execution| execution.can_do_without(sent.position, &sent.command))
            && env.catalog.call_limits(sent.command.hops[0].handler).is_interruptible
    }
}

impl Workflows {
    /// Sends each step that has just become unwanted again, at once.
    pub(super) fn send_unwanted(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let run = &self.live[&id];
        let is_news = |sent: &&Sent| !sent.is_marked_unwanted && !sent.is_put_off && run.is_unwanted(sent, context);
        let positions: Vec<_> =
            run.progress.sent.of_steps(&context.catalog).filter(is_news).map(|sent| sent.position).collect();
        for position in positions {
            let mark = |sent: &mut Sent| !std::mem::replace(&mut sent.is_marked_unwanted, true);
            self.send_chain((id, position), mark, executor, context);
        }
    }
}
