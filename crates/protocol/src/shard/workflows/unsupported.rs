//! A run whose step is getting nowhere: its shard has sent a [refusal](crate::shard::refusals). The run shows as paused, and goes
//! on sending the step.

use super::{Workflows, sent::Obstacle};
use crate::{
    Event,
    context::Context,
    shard::refusals::{Cause, Unsupported, is_because_of_defect},
};

impl Workflows {
    pub fn note_unsupported(&mut self, refusal: Unsupported, context: &mut Context) {
        let Some(run) = self.live.get_mut(&refusal.run) else { return };
        let Some(sent) = run.progress.sent.at_mut(refusal.position) else { return };
        let (shard, step) = (&context.layout.shard(refusal.by).name, context.catalog.name_of(refusal.handler));
        let is_defect = matches!(&refusal.cause, Cause::Refused(why) if is_because_of_defect(why));
        let why = match refusal.cause {
            Cause::Calling(attempts) => return sent.call = Some(Box::new((attempts, context.now))),
            Cause::Refused(why) => format!("on {shard}, `{step}` {why}"),
            Cause::CannotResolve(defect) => {
                format!("the build that leads {shard} cannot learn what came of `{step}`: {defect}")
            }
            Cause::LacksStep => {
                format!("the build that leads {shard} lacks `{step}`, or has it as another kind of step than began")
            }
        };
        run.summary.note_pause();
        if sent.obstacle.replace(Obstacle::new(why.clone(), refusal.step, false)).is_none() {
            context.report(Event::Paused { run: refusal.run, id: run.start.id().into(), why });
        }
        // A defect may meet any number of runs and last for days, and must not keep the others out.
        if is_defect {
            self.leave_place(refusal.run, context);
        }
    }
}
