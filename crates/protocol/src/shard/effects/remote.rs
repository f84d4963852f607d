//! Outside calls that a worker makes. The intent, the barrier and the counting of attempts are the same as for linked code.
//!
//! An attempt counts as made once it is written to a connection, unless the worker says that it did nothing. While no worker
//! takes it, it waits *unsent*, and a first call that is unsent is still testified as never made.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::{Effects, lateness};
use crate::{
    Failure, HandlerId, Micros, OutsideCall, OutsideKind, SECOND, StepId, Trace, Unclear,
    catalog::StepKind,
    code_host::{InputFault, Site},
    context::Context,
    frames::{self, ToNode, ToWorker, Value},
    message::Handoff,
    shard::{
        chain::next_hop,
        executor::{Executor, Then},
        refusals::{because_of_defect, report_refusal},
    },
    wire_uses::owned,
    workers::{Body, Kind, NEXT_TRY, Origin, Reply},
};

/// Before a call that no worker fits is offered to them again, unless another connects.
const UNFIT_PAUSE: Micros = SECOND;

/// An attempt that waits for a worker.
pub struct Unsent {
    pub step: StepId,
    effect: HandlerId,
    pub(super) not_before: Micros,
}

/// Whether the effect's outside could be given this input. Only a worker knows whether its own code can read one.
pub fn check_input(site: Site, input: &[u8], context: &Context) -> Result<(), InputFault> {
    if !context.catalog.is_remote(site.1) {
        return context.code.check_input(site, input, context);
    }
    Value::new(input).map(drop).map_err(|error| InputFault::Defect(unsendable(error)))
}

fn unsendable(error: frames::Error) -> Failure {
    Failure::defect(format!("the call cannot be sent to a worker: {error}"))
}

impl Effects {
    pub(super) fn call_through_worker(
        &mut self,
        (step, ticket): (StepId, u64),
        attempt: OutsideCall,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (call, effect) = (self.open.get_mut(&step).expect("the call is open"), attempt.effect);
        call.kind = attempt.kind;
        let is_idempotent = context.catalog.kind_of(effect) == Some(StepKind::Idempotent);
        let idempotency_key = is_idempotent.then(|| frames::Text(attempt.idempotency_key().into()));
        let name = context.catalog.remote(effect).map_or("", |code| &code.name).into();
        let (key, time_limit) = (call.chain.keys.first().into(), attempt.time_limit.as_micros().min(1 << 53) as Micros);
        let time_limit_ms = time_limit.div_ceil(1_000);
        let body = Value::new(&attempt.input).and_then(|input| {
            Body::new(&match is_idempotent || attempt.kind == OutsideKind::Call {
                true => ToWorker::Call { name, key, input, time_limit_ms, idempotency_key },
                false => ToWorker::Resolve {
                    name,
                    key: (!call.chain.lacks_key).then_some(key),
                    input,
                    time_limit_ms,
                    after_restore: attempt.is_restored,
                },
            })
        });
        let kind = Kind::Call { may_repeat: is_idempotent || attempt.kind == OutsideKind::Resolve, time_limit };
        let origin = Origin { shard: executor.shard(), kind, handler: effect, step: Some(attempt.step), note: ticket };
        context.workers.inherit_harm(effect, attempt.step, || xxh3_64(&attempt.input));
        match body.map(|body| context.workers.call(origin, body)) {
            Ok(Some(sent)) => {
                self.tickets.insert(ticket, step);
                call.log_progress(executor, context);
                if let Some((connection, id)) = context.workers.place_of(sent) {
                    context.trace(|| Trace::CalledWorker { connection, id, call: Box::new(attempt) });
                }
            }
            Ok(None) => self.keep_unsent(step, 0),
            // Linked code has logged the intent, and only linked code can close it.
            Err(error) => {
                call.obstacle = Some(format!("is held up, since {}", unsendable(error)));
                self.keep_unsent(step, context.now + UNFIT_PAUSE);
            }
        }
    }

    pub(super) fn keep_unsent(&mut self, step: StepId, not_before: Micros) {
        let call = self.open.get_mut(&step).expect("the call is open");
        call.is_unsent = true;
        self.unsent.push(Unsent { step, effect: next_hop(&call.chain).handler, not_before });
    }

    /// Sends the attempts that some worker now has room for.
    pub fn send_unsent(&mut self, is_new_worker: bool, executor: &mut Executor, context: &mut Context) {
        let mut full = SmallVec::<[HandlerId; 4]>::new();
        for unsent @ Unsent { step, effect, not_before } in std::mem::take(&mut self.unsent) {
            let is_due = (is_new_worker || not_before <= context.now) && !full.contains(&effect);
            if is_due && context.workers.has_room(executor.shard(), effect) {
                self.take_up_unsent(step, true, executor, context);
            } else {
                full.extend(is_due.then_some(effect));
                self.unsent.push(unsent);
            }
        }
    }

    /// Also ends the unsent attempts that are recalled or late, which needs no worker.
    pub fn tend_unsent(&mut self, executor: &mut Executor, context: &mut Context) {
        (0..self.unsent.len()).for_each(|it| self.take_up_unsent(self.unsent[it].step, false, executor, context));
        self.unsent.retain(|unsent| self.open.get(&unsent.step).is_some_and(|call| call.is_unsent));
        let held_up = self.unsent.iter().filter(|unsent| self.open[&unsent.step].obstacle.is_some());
        self.rooms.count_held_up(held_up.map(|unsent| unsent.effect));
        self.send_unsent(false, executor, context);
    }

    fn take_up_unsent(&mut self, step: StepId, has_room: bool, executor: &mut Executor, context: &mut Context) {
        let Some(call) = self.open.get_mut(&step).filter(|call| call.is_unsent) else { return };
        let refusal = match call.kind {
            _ if executor.head().is_over(step.run) => return drop(self.end(step)),
            OutsideKind::Call => {
                call.chain.is_recalled.then(Failure::recalled).or_else(|| lateness(&call.chain, context))
            }
            OutsideKind::Resolve => call.reason_to_give_up(context),
        };
        if let Some(failure) = refusal {
            self.give_up(step, failure, executor, context);
        } else if has_room {
            call.is_unsent = false;
            let kind = call.kind;
            self.call_outside(step, kind, executor, context);
        }
    }

    /// Gives a clear answer back, as work that is ready to be recorded.
    #[must_use]
    pub fn worker_replied(
        &mut self,
        ticket: u64,
        reply: Reply,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<Then> {
        if let Reply::Message { message: ToNode::Emit { stream, value }, .. } = reply {
            let item = crate::Emitted { stream: stream.0.into(), value: owned(value) };
            self.take_emitted(ticket, vec![item], executor, context);
            return None;
        }
        let step = *self.tickets.get(&ticket)?;
        let call = self.open.get_mut(&step).expect("a call stays open until its answer is logged");
        if let Reply::Message { message: ToNode::Overdue { why, .. }, .. } = &reply {
            call.last_error = Some(Unclear::because(&**why).to_string());
        }
        if !reply.is_final() {
            return None;
        }
        let effect = next_hop(&call.chain).handler;
        let pauses = !context.settings.fails_on_defects && !call.chain.is_recalled;
        let (failure, not_before) = match reply {
            Reply::Message { message: ToNode::Failed { failure, .. }, .. }
                if pauses && failure.kind == frames::FailureKind::Defect =>
            {
                self.tickets.remove(&ticket);
                self.rooms.got_no_answer(effect);
                self.await_other_code(step, because_of_defect(Failure::from(failure).after_call()));
                return None;
            }
            Reply::Message { message: ToNode::NotCalled { why }, .. } if pauses => {
                call.obstacle = Some(because_of_defect(&*why));
                (None, context.now + UNFIT_PAUSE)
            }
            Reply::Message { message: ToNode::Failed { failure, .. }, .. } => {
                (Some(Failure::from(failure).after_call()), 0)
            }
            Reply::Message { message: ToNode::NotCalled { why }, .. } => match call.kind {
                OutsideKind::Call => (Some(Failure::defect(&*why)), 0),
                OutsideKind::Resolve => {
                    (Some(Failure::in_doubt(format!("an earlier call may have acted: {}", &*why))), 0)
                }
            },
            Reply::Returned => (None, 0),
            Reply::Harmful(why) => {
                context.workers.publish_harm(effect, call.chain.original_step(), xxh3_64(&call.chain.input));
                call.obstacle = Some(format!("{why}; {NEXT_TRY}"));
                (None, context.now + UNFIT_PAUSE)
            }
            Reply::Unfit(why) => {
                call.obstacle = Some(format!("fits no worker: {why}"));
                (None, context.now + UNFIT_PAUSE)
            }
            Reply::Message { message: ToNode::Answer { value }, worker } => {
                (call.obstacle, call.runner) = (None, context.workers.runner_of_record(effect, &worker));
                return self.outside_answered(ticket, Ok(Ok(owned(value))), context);
            }
            reply => {
                call.obstacle = None;
                let unclear = match &reply {
                    Reply::Message { message: ToNode::Unclear { why }, .. } => Unclear::because(&**why),
                    Reply::Unknown(why) => Unclear::because(why),
                    _ => Unclear,
                };
                return self.outside_answered(ticket, Ok(Err(unclear)), context);
            }
        };
        self.tickets.remove(&ticket);
        self.rooms.got_no_answer(effect);
        match failure {
            Some(failure) => self.give_up(step, failure, executor, context),
            None => {
                self.keep_unsent(step, not_before);
                self.send_unsent(false, executor, context);
            }
        }
        None
    }

    /// Tells the home why a remote effect's step is getting nowhere, if that is so.
    pub(super) fn report_obstacle(&self, copy: &Handoff, executor: &mut Executor, context: &mut Context) {
        match self.open.get(&copy.step()).and_then(|call| call.obstacle.clone()) {
            Some(why) => report_refusal(executor.shard(), copy, why, context),
            None if context.catalog.is_remote(next_hop(copy).handler) => executor.report_obstacle(copy, context),
            None => {}
        }
    }
}
