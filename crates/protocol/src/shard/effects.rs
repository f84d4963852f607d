//! Outside calls: log the intent, wait until it is settled, call once, log the answer.
//!
//! Only the incarnation that logged an intent may make its call, and it does so from the barrier alone. Every other
//! path leads to `resolve`, and so does any run that a restore has put in doubt.

use std::collections::BTreeSet;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{
    Leader, Then,
    rooms::Rooms,
    steps::{listener, next_hop, origin, wait_policy},
    transaction::Footprint,
};
use crate::{
    Action, Failure, MILLISECOND, Micros, Outcome, Output, OutsideCall, OutsideKind, RunId, Slots, StepId,
    application::StepKind,
    context::Context,
    message::Handoff,
    speculation::Tag,
    state_machine::{DedupRecord, Record, Write},
};

#[derive(Default)]
pub struct Calls {
    open: FxHashMap<StepId, Call>,
    tickets: FxHashMap<u64, StepId>,
    /// Calls whose outcome is unclear, and when to ask about them.
    unclear: Vec<(Micros, StepId)>,
    rooms: Rooms,
    /// The longest that an answered call has taken, since a split last began.
    pub longest: Micros,
}

struct Call {
    chain: Box<Handoff>,
    /// The action that logged the intent, if this incarnation did.
    intent: Option<u64>,
    /// When the step reached this leader.
    since: Micros,
    /// When the outside was first called.
    called: Option<Micros>,
    unclear_answers: u32,
}

impl Call {
    fn reason_to_give_up(&self, context: &Context) -> Option<Failure> {
        let (effect, attempts) = (next_hop(&self.chain).handler, self.unclear_answers);
        let limits = context.application.call_limits(effect);
        (!limits.allows_more_than(attempts) || limits.is_late(self.since, context.now)).then(|| {
            let effect = context.application.name_of(effect);
            Failure::in_doubt(format!(
                "`{effect}` got no clear answer in {attempts} attempts, and gave up; the outside may have acted"
            ))
        })
    }
}

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn begin(&mut self, since: Micros, chain: Box<Handoff>, intent: Option<u64>) {
        self.rooms.enter(next_hop(&chain).handler);
        let call = Call { chain, intent, since, called: None, unclear_answers: 0 };
        // After a rollback, the step's earlier call may not have left the barrier yet.
        if let Some(earlier) = self.open.insert(call.chain.step(), call) {
            self.rooms.leave(next_hop(&earlier.chain).handler);
        }
    }

    fn end(&mut self, step: StepId) -> Call {
        let call = self.open.remove(&step).expect("a call ends once");
        self.rooms.leave(next_hop(&call.chain).handler);
        call
    }

    pub fn waiting_runs(&self) -> BTreeSet<RunId> {
        self.rooms.waiting_runs()
    }

    pub fn any_on(&self, slots: Slots) -> bool {
        self.open.values().any(|call| slots.contains(next_hop(&call.chain).slot))
    }
}

impl Leader {
    pub(super) fn resume_backlog(&mut self, context: &mut Context) {
        while self.takes_work(context)
            && let Some((since, chain)) = self.calls.rooms.next_due(context)
        {
            self.run_step_since(since, chain, 0, context);
        }
    }

    pub(super) fn intend(&mut self, since: Micros, chain: Box<Handoff>, kind: StepKind, context: &mut Context) {
        let (step, handler, trail) = (chain.step(), next_hop(&chain).handler, &chain.trail);
        if context.application.call_limits(handler).is_late(since, context.now) {
            let why =
                format!("`{}` passed its deadline, waiting behind other calls", context.application.name_of(handler));
            let failure = if trail.is_in_doubt { Failure::in_doubt(why) } else { Failure::retryable(why) };
            return self.refuse_step(chain, failure, context);
        } else if self.calls.rooms.is_full(handler, context) {
            return self.calls.rooms.queue(since, chain);
        }
        let dedup = DedupRecord::Intent { handler, kind, input: chain.input.clone() };
        let writes = vec![Write::Remember { position: step.position, dedup }];
        let (tag, slot) = (trail.tag.clone(), next_hop(&chain).slot);
        let record = Record { tag, origin: Some(origin(trail)), writes, slot, ..Record::default() };
        let intent = self.act(record, || Action::Intent { step, handler, input: chain.input.clone() }, context);
        self.wait(trail.tag.clone().with(self.point()), trail.announced, Then::Call { step, intent }, context);
        self.calls.begin(since, chain, Some(intent));
    }

    pub(super) fn make_call(&mut self, step: StepId, intent: u64, is_durable: bool, context: &mut Context) {
        // After a rollback, the step may already have a newer intent, with a wait of its own.
        let Some(call) = self.calls.open.get_mut(&step).filter(|call| call.intent == Some(intent)) else { return };
        if is_durable {
            call.chain.trail.tag = Tag::default();
            call.chain.trail.announced = true;
            let kind = if call.chain.trail.is_in_doubt { OutsideKind::Resolve } else { OutsideKind::Call };
            self.settle(&[intent], context);
            self.timeline.passed_barrier(step.run, intent, context);
            self.call_outside(step, kind, context);
        } else {
            self.calls.end(step);
        }
    }

    /// The step has a settled intent and no answer. Unless this incarnation is still at it, nobody knows what happened.
    pub(super) fn take_over_call(&mut self, mut chain: Box<Handoff>, intended: Bytes, context: &mut Context) {
        let step = chain.step();
        if self.calls.open.contains_key(&step) {
            return;
        }
        chain.input = intended;
        chain.trail.announced = false;
        self.calls.begin(context.now, chain, None);
        self.call_outside(step, OutsideKind::Resolve, context);
    }

    fn call_outside(&mut self, step: StepId, kind: OutsideKind, context: &mut Context) {
        if self.state_machine.head.is_over(step.run) {
            // It was killed, and nobody wants the answer.
            return drop(self.calls.end(step));
        }
        let Call { chain, called, .. } = self.calls.open.get_mut(&step).expect("the call is open");
        called.get_or_insert(context.now);
        let ticket = context.new_ticket(self.shard);
        let call = OutsideCall { effect: next_hop(chain).handler, step, kind, input: chain.input.clone() };
        self.calls.tickets.insert(ticket, step);
        context.outputs.push(Output::CallOutside { ticket, call });
    }

    /// Does nothing if the ticket is not this leader's.
    pub fn outside_answered(&mut self, ticket: u64, answer: Option<&Bytes>, context: &mut Context) {
        let Some(step) = self.calls.tickets.remove(&ticket) else { return };
        if let Some(answer) = answer {
            return self.pass_barrier(Then::Record { step, answer: answer.clone(), waits: 0 }, true, context);
        }
        let call = self.calls.open.get_mut(&step).expect("a call stays open until its answer is logged");
        let pause = (20 * MILLISECOND) << call.unclear_answers.min(6);
        call.unclear_answers += 1;
        self.calls.unclear.push((context.now + context.random.u64(pause / 2..pause), step));
    }

    pub(super) fn resolve_unclear_calls(&mut self, context: &mut Context) {
        for (at, step) in std::mem::take(&mut self.calls.unclear) {
            if let Some(failure) = self.calls.open[&step].reason_to_give_up(context) {
                let (call, outcome) = (self.calls.end(step), Err(failure));
                let footprint = Footprint::of_refusal(&call.chain.input, &outcome, context);
                self.conclude(call, outcome, footprint, context);
            } else if at <= context.now {
                self.call_outside(step, OutsideKind::Resolve, context);
            } else {
                self.calls.unclear.push((at, step));
            }
        }
    }

    pub(super) fn record_answer(&mut self, step: StepId, answer: Bytes, waits: u8, context: &mut Context) {
        let chain = &self.calls.open.get(&step).expect("a call stays open until its answer is logged").chain;
        let (handler, input) = (next_hop(chain).handler, chain.input.clone());
        match self.execute(handler, Some(step), (&input, &answer), wait_policy(waits), context) {
            (_, Footprint { wait_for: Some(tag), .. }) => {
                self.wait(tag, false, Then::Record { step, answer, waits: waits.saturating_add(1) }, context);
            }
            (outcome, footprint) => {
                let call = self.calls.end(step);
                self.conclude(call, outcome, footprint, context);
            }
        }
    }

    fn conclude(
        &mut self,
        Call { mut chain, called, .. }: Call,
        outcome: Outcome,
        made: Footprint,
        context: &mut Context,
    ) {
        // The outcome belongs to the settled intent, not to whichever message came asking for it.
        let asker = std::mem::take(&mut chain.trail.tag);
        let outside = called.map_or(0, |called| context.now - called);
        self.calls.longest = self.calls.longest.max(outside);
        chain.trail.stopwatch = chain.trail.stopwatch.wrapping_add(outside as u32);
        chain.trail.previous = self.shard;
        chain.trail.listener = listener(&chain.ahead[..chain.ahead.len() - 1], chain.trail.run.home, context);
        self.log_step(&mut chain, &outcome, made, context);
        chain.trail.tag.merge(&asker);
        self.hand_on(chain, outcome, context);
    }
}
