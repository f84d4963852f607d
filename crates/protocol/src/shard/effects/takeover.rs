//! How calls pass from one leader to the next.

use bytes::Bytes;

use super::{
    Call, Effects, IntentId, PastCalls, Testimony,
    inquiries::{Finding, Inquiry},
    recalling::reason_not_to_repeat,
    remote::check_input,
};
use crate::{
    Failure, NodeId, OutsideKind, ShardId,
    catalog::StepKind,
    code_host::InputFault,
    context::{Context, Environment},
    message::{Handoff, LeaderMessage},
    shard::{
        chain::next_hop,
        executor::{Executor, Then},
        refusals::{report_attempts, report_defect, report_refusal},
    },
    speculation::Tag,
    state_machine::Caller,
};

impl Effects {
    /// Gives up the calls that have not been made, logs that, and logs no more intents.
    pub fn withdraw(&mut self, past: &mut PastCalls, executor: &mut Executor, env: &Environment) {
        let uncalled = self.open.iter().filter(|(_, call)| call.is_unmade());
        let intents: Vec<_> =
            uncalled.filter_map(|(&step, call)| Some(IntentId { step, point: call.intent?.point })).collect();
        for &intent in &intents {
            self.end(intent.step);
            past.add(intent, None);
        }
        self.is_withdrawn = true;
        self.is_withdrawn_for_good |= !intents.is_empty();
        executor.log_never_called(intents, env);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn
    }

    /// Says whether it logs intents again.
    pub fn try_to_go_on(&mut self) -> bool {
        self.is_withdrawn = self.is_withdrawn_for_good;
        !self.is_withdrawn
    }

    /// Whether a call may still be queued in this process, so that `resolve` would close it.
    pub fn has_calls_under_way(&self) -> bool {
        let is_first = |call: &Call| call.intent.is_some() && call.unclear_answers == 0;
        self.tickets.values().any(|step| is_first(&self.open[step]))
    }

    pub fn has_open_calls(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn earlier_callers(&self) -> impl Iterator<Item = NodeId> {
        self.inquiries.callers()
    }

    /// After this, no barrier can release a call of this incarnation's.
    pub fn leave_calls_to(&mut self, past: &mut PastCalls) {
        let Effects { open, tickets, .. } = std::mem::take(self);
        let intent_of = |step| Some(IntentId { step, point: open[&step].intent?.point });
        let uncalled = open.iter().filter(|(_, call)| call.is_unmade()).map(|(&step, _)| (step, None));
        // After an unclear answer there is only `resolve`, which the successor can do as well.
        let under_way = tickets.into_iter().filter(|(_, step)| open[step].unclear_answers == 0);
        for (step, ticket) in uncalled.chain(under_way.map(|(ticket, step)| (step, Some(ticket)))) {
            intent_of(step).into_iter().for_each(|intent| past.add(intent, ticket));
        }
    }

    /// The step has a settled intent and no answer. Unless this incarnation is still at it, it must ask what happened.
    pub fn take_over_call(
        &mut self,
        mut chain: Box<Handoff>,
        (intended, digest): (Bytes, u64),
        (kind, caller): (StepKind, Caller),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let step = chain.step();
        if chain.is_unwanted() && kind == StepKind::Idempotent && self.is_unanswered(step) {
            return self.interrupt(chain, digest, executor, context);
        } else if let Some(call) = self.open.get(&step) {
            self.report_obstacle(&chain, executor, context);
            call.news(context).into_iter().for_each(|news| report_attempts(executor.shard(), &chain, news, context));
            return call.defect.iter().for_each(|defect| report_defect(executor.shard(), &chain, defect, context));
        } else if self.inquiries.is_open(step) {
            return;
        }
        // A build that would drop part of the input must not use up the effect's attempts, nor have its call closed.
        // A recalled call that is not to be repeated needs no input.
        let effect = (executor.shard(), next_hop(&chain).handler);
        if reason_not_to_repeat(&chain, context).is_none()
            && let Err(InputFault::Loss(loss)) = check_input(effect, &intended, context)
        {
            return report_refusal(executor.shard(), &chain, loss.why, context);
        }
        let is_recorded = self.kept.get(&step).is_some_and(|kept| kept.read.is_some());
        if kind == StepKind::Idempotent && !is_recorded && self.is_too_soon_to_repeat(&chain, context) {
            return;
        }
        chain.input = intended;
        chain.trail.announced = false;
        if let Some(kept) = self.kept.remove(&step) {
            return match kept.read {
                Some(_) => self.record_again(chain, (kept, digest), executor, context),
                None => self.take_up_refused_answer(chain, (kept, digest), executor, context),
            };
        }
        // An idempotent call can simply be repeated, and nobody here knows what was called before a restore. If the
        // intent is this incarnation's and was not withdrawn, it has called, and no code could record the answer.
        let is_uncalled = executor.head().never_called.contains(&IntentId { step, point: caller.point });
        let is_own = (caller.point.shard, caller.point.incarnation) == (executor.shard(), executor.incarnation());
        if kind == StepKind::Idempotent
            || caller.is_restored
            || chain.trail.doubt().is_some()
            || (is_own && !is_uncalled)
        {
            self.begin(chain, None, digest, context);
            let call = self.open.get_mut(&step).expect("it has just been opened");
            call.is_restored = caller.is_restored;
            call.inherit(executor.head(), context);
            // The external system has answered, and the wait for a build that fits is not its fault.
            if is_own {
                (call.chain.arrived, call.used_attempts) = (context.now, 0);
            }
            return match call.reason_to_give_up(context) {
                Some(failure) => self.give_up(step, failure, executor, context),
                None => self.call_outside(step, OutsideKind::Resolve, executor, context),
            };
        }
        let shard = (executor.shard(), executor.head());
        if let Some((inquiry, finding)) = self.inquiries.begin(chain, digest, caller, shard, context) {
            self.act_on(inquiry, finding, executor, context);
        }
    }

    /// The earlier attempt may have been made just now, under the same permit. Its home sends the step again meanwhile.
    fn is_too_soon_to_repeat(&mut self, chain: &Handoff, context: &Context) -> bool {
        let pause = context.catalog.least_pause_between_attempts(next_hop(chain).handler);
        let due = self.repeats_due.remove(&chain.step()).unwrap_or(context.now + pause);
        let is_too_soon = context.now < due && !chain.is_recalled;
        self.repeats_due.extend(is_too_soon.then_some((chain.step(), due)));
        is_too_soon
    }

    pub fn hear(&mut self, from: NodeId, said: (IntentId, Testimony), executor: &mut Executor, context: &mut Context) {
        if let (intent, Testimony::NeverCalled) = said {
            executor.log_never_called(vec![intent], context);
        }
        if let Some((inquiry, finding)) = self.inquiries.hear(from, said, context) {
            self.act_on(inquiry, finding, executor, context);
        }
    }

    /// Those who made these calls may have stopped. An intent does not know its slot, so the child of a split is told of all.
    pub fn pass_testimony_to(&self, child: ShardId, context: &mut Context) {
        for said in self.inquiries.volunteered() {
            context.send_to_leader(child, LeaderMessage::Testimony(Box::new(said)));
        }
    }

    pub fn tend_inquiries(&mut self, executor: &mut Executor, context: &mut Context) {
        for inquiry in self.inquiries.tick(executor.shard(), context) {
            self.act_on(inquiry, Finding::InDoubt, executor, context);
        }
    }

    fn act_on(&mut self, inquiry: Inquiry, finding: Finding, executor: &mut Executor, context: &mut Context) {
        let Inquiry { mut chain, digest, since, intent, .. } = inquiry;
        let step = chain.step();
        chain.trail.outside = chain.trail.outside.saturating_add((context.now - since) as u32);
        match finding {
            Finding::NeverCalled if chain.is_recalled => {
                self.begin(chain, None, digest, context);
                self.give_up(step, Failure::recalled(), executor, context);
            }
            Finding::NeverCalled if self.is_withdrawn => executor.log_never_called(vec![intent], context),
            // A new intent may be large, so the step comes again when there is room. Its witness may be gone by then.
            Finding::NeverCalled if executor.is_entry_full() => {
                executor.log_never_called(vec![intent], context);
                executor.wait(Tag::default(), true, Then::Step(chain), context);
            }
            // With an intent of its own, or the next leader would be told the same and call again. That rests on
            // the settled one alone, and not on whichever message came asking.
            Finding::NeverCalled if crate::mutant("call-under-anothers-intent") => {
                self.begin(chain, None, digest, context);
                self.call_outside(step, OutsideKind::Call, executor, context);
            }
            Finding::NeverCalled => {
                let intent =
                    Self::log_intent(&chain, Tag::default(), (StepKind::AtMostOnce, digest), executor, context);
                self.begin(chain, Some(intent), digest, context);
            }
            Finding::InDoubt => {
                self.begin(chain, None, digest, context);
                self.open.entry(step).and_modify(|call| call.inherit(executor.head(), context));
                let kind = if crate::mutant("call-again") { OutsideKind::Call } else { OutsideKind::Resolve };
                self.call_outside(step, kind, executor, context);
            }
        }
    }
}
