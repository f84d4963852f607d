//! Recording an external system's answer, by the code that got it.
//!
//! A record may read unsaved rows, and be rolled back with them. Its answer is kept until then, so that the external system is not
//! asked again, nor the effect's attempts and deadline begun anew.

use bytes::Bytes;

use super::{Call, Effects, recalling::unrecorded};
use crate::{
    Micros, StepId,
    context::Context,
    message::Handoff,
    shard::{
        chain::next_hop,
        executor::{Executor, Footprint, Job, Then},
        refusals::is_because_of_defect,
    },
    speculation::{Fate, Tag},
    workers::Runner,
};

/// An answer whose record rests on another shard's unsaved work, or was refused.
pub struct KeptAnswer {
    pub(super) answer: Bytes,
    pub(super) runner: Runner,
    /// `None` if it was refused.
    pub(super) read: Option<Tag>,
    arrived: Micros,
    pub(super) unclear_answers: u32,
    last_error: Option<String>,
    pub(super) inherited_attempts: u32,
    pub(super) used_attempts: u32,
    pub(super) is_restored: bool,
}

impl KeptAnswer {
    fn of(call: &Call, answer: Bytes, read: Option<Tag>) -> KeptAnswer {
        let &Call { unclear_answers, inherited_attempts, used_attempts, is_restored, .. } = call;
        let (runner, last_error, arrived) = (call.runner.clone(), call.last_error.clone(), call.chain.arrived);
        KeptAnswer {
            answer,
            runner,
            read,
            arrived,
            unclear_answers,
            last_error,
            inherited_attempts,
            used_attempts,
            is_restored,
        }
    }
}

impl Effects {
    pub fn record_answer(&mut self, step: StepId, answer: Bytes, executor: &mut Executor, context: &mut Context) {
        if self.emitters.hold_answer(step, &answer, context) {
            return;
        }
        let Call { chain, runner, .. } =
            self.open.get_mut(&step).expect("a call stays open until its answer is logged");
        if chain.lacks_key {
            return self.give_up(step, unrecorded(&answer), executor, context);
        }
        let (handler, input) = (next_hop(chain).handler, chain.input.clone());
        match executor.execute(Job { runner: runner.clone(), ..Job::step(chain) }, (&input, &answer), context) {
            (_, Footprint { has_lost_recorder: true, .. }) => {
                self.note_unclear(step, "the worker that got the answer left before recording it".into(), None, context)
            }
            (_, Footprint { task: Some(task), .. }) => {
                executor.await_worker(task, Then::Record { step, answer }, context)
            }
            (_, Footprint { cold_key: Some(key), .. }) => executor.fetch(key, Then::Record { step, answer }, context),
            (_, Footprint { wait_for: Some(tag), .. }) => {
                chain.has_waited = true;
                executor.wait(tag, false, Then::Record { step, answer }, context);
            }
            (outcome, footprint) => {
                let call = self.end(step);
                self.rooms.answered(handler, call.called.map_or(0, |called| context.now - called));
                match footprint.refusal {
                    Some(_) if call.chain.is_recalled => {
                        let outcome = Err(unrecorded(&answer));
                        let footprint = Footprint::of_refusal(&input, &outcome, context);
                        self.conclude(call, outcome, footprint, executor, context);
                    }
                    // The intent stays, so the step's next copy asks the outside for the answer again.
                    Some(refusal) => {
                        if context.catalog.call_limits(handler).attempts.is_some() || is_because_of_defect(&refusal.why)
                        {
                            let runner = call.runner.letting_worker_go();
                            self.kept.insert(step, KeptAnswer { runner, ..KeptAnswer::of(&call, answer, None) });
                        }
                        executor.report_refusal(&call.chain, refusal.why, footprint.tag, context);
                    }
                    None => {
                        if footprint.tag.points().iter().any(|point| point.shard != executor.shard()) {
                            self.kept.insert(step, KeptAnswer::of(&call, answer, Some(footprint.tag.clone())));
                        }
                        self.conclude(call, outcome, footprint, executor, context);
                    }
                }
            }
        }
    }

    /// For a step whose record has been rolled back.
    pub(super) fn record_again(
        &mut self,
        mut chain: Box<Handoff>,
        (kept, digest): (KeptAnswer, u64),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let step = chain.step();
        chain.arrived = kept.arrived;
        self.begin(chain, None, digest, context);
        let call = self.note_attempt(step, context);
        (call.is_answered, call.runner) = (true, kept.runner);
        (call.unclear_answers, call.last_error) = (kept.unclear_answers, kept.last_error);
        (call.inherited_attempts, call.is_restored) = (kept.inherited_attempts, kept.is_restored);
        call.used_attempts = kept.used_attempts;
        executor.wait(Tag::default(), true, Then::Record { step, answer: kept.answer }, context);
    }

    pub fn forget_saved_answers(&mut self, executor: &Executor, context: &Context) {
        let is_saved = |kept: &KeptAnswer| kept.read.as_ref().is_some_and(|it| context.fates.of(it) == Fate::Durable);
        self.kept.retain(|step, kept| !is_saved(kept) && !executor.head().is_over(step.run));
    }
}
