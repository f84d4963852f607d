//! Keeping a chain to the limits of its single steps, though it takes all their permits before it leaves.
//!
//! A slow chain is sent again. A limited step that the copy finds settled is reported, and the home gives its permit back.
//!
//! A chain that has a step more often than its rate allows is sent cut short, and longer after each period. Dedup records answer
//! for the steps that have run, so the journal has only the time at which each part came home, and none of its values.

use super::{Workflows, sent::Sent};
use crate::{
    StepId,
    application::Occurrence,
    context::Context,
    message::{ChainResult, Trail},
    shard::executor::Executor,
};

impl Workflows {
    /// Says whether the result is that of a chain which was cut short.
    pub(super) fn take_part(
        &mut self,
        trail: &Trail,
        result: &ChainResult,
        executor: &mut Executor,
        context: &mut Context,
    ) -> bool {
        let (id, chain, steps) = (trail.run, trail.position, result.succeeded);
        let is_cut_short = |sent: &&mut Sent| result.outcome.is_ok() && (steps as usize) < sent.command.hops.len();
        let Some(sent) = self.sent_at(id, chain).filter(is_cut_short) else { return false };
        let is_news = sent.steps_done() < steps as usize;
        let visited = Vec::from_iter(sent.command.hops[..steps as usize].iter().map(|&hop| context.routed(hop)));
        self.admission.places.lanes.hear(visited.into_iter(), context);
        let progress = &mut self.run(id).progress;
        if is_news && progress.phase.running().is_some() {
            progress.tag.merge(&trail.tag);
            progress.unannounced = true;
            // No copy reports these steps while the chain rests. Their lines come first, so that no rest is saved without them.
            for position in chain..chain + steps {
                self.release_permit_of(StepId { run: id, position }, executor, context);
            }
            self.occur(id, Occurrence::PartOver { chain, steps, age: self.age(context) }, executor, context);
            self.send_chain((id, chain), |sent| !sent.is_put_off, executor, context);
        }
        true
    }

    /// A report that cannot be acted on now comes again with the chain's next copy.
    pub fn release_permit_of(&mut self, step: StepId, executor: &mut Executor, context: &mut Context) {
        if !self.catch_up(step.run, executor, context) || !self.live.contains_key(&step.run) {
            return;
        }
        let progress = &mut self.run(step.run).progress;
        let Some(sent) = progress.sent.iter().rfind(|sent| sent.position <= step.position) else { return };
        let Some([hop, later @ ..]) = sent.command.hops.get((step.position - sent.position) as usize..) else { return };
        let (chain, code) = (sent.position, hop.handler);
        if later.iter().all(|hop| hop.handler != code)
            && progress.phase.running().is_some_and(|running| running.execution.holds_permit(chain, code))
        {
            self.occur(step.run, Occurrence::StepOver { chain, code }, executor, context);
        }
    }
}
