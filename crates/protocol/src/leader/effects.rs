//! Outside calls: log the intent, wait until it is settled, call once, log the answer.
//!
//! Only the incarnation that logged an intent may make its call, and it does so from the barrier alone. Every other
//! path leads to `resolve`, and so does any run that a restore has put in doubt.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{
    Leader, MOST_WAITING, Then,
    steps::{listener, next_hop, origin, patience},
    transaction::Footprint,
};
use crate::{
    Action, MILLISECOND, Micros, Output, OutsideCall, OutsideKind, Slots, StepId,
    application::StepKind,
    context::Context,
    ledger::{Memory, Record, Write},
    message::Handoff,
    speculation::Tag,
};

/// Any open call may be left in doubt by a failover, so a backlog must wait before its intents are logged, not after.
const MOST_OPEN_CALLS: usize = 1_024;

#[derive(Default)]
pub struct Calls {
    open: FxHashMap<StepId, Call>,
    tickets: FxHashMap<u64, StepId>,
    /// Calls whose outcome is unclear, and when to ask about them.
    unclear: Vec<(Micros, StepId)>,
    /// Steps that found no room for their calls. Nothing of them is logged yet.
    backlog: VecDeque<Box<Handoff>>,
    /// The longest that an answered call has taken, since a split last began.
    pub longest: Micros,
}

struct Call {
    chain: Box<Handoff>,
    /// The action that logged the intent, if this incarnation did.
    intent: Option<u64>,
    /// When the outside was first called.
    called: Option<Micros>,
    unclear_answers: u32,
}

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// A call stays open for at least a flush, so a very slow disk needs more of them.
    fn has_room(&self, context: &Context) -> bool {
        self.open.len() < MOST_OPEN_CALLS * (context.settings.flush / (100 * MILLISECOND)).max(1) as usize
    }

    pub fn any_on(&self, slots: Slots) -> bool {
        self.open.values().any(|call| slots.contains(next_hop(&call.chain).slot))
    }
}

impl Leader {
    pub(super) fn resume_backlog(&mut self, context: &mut Context) {
        while !self.calls.backlog.is_empty() && self.calls.has_room(context) && self.takes_work(context) {
            self.calls.backlog.pop_front().into_iter().for_each(|chain| self.run_step(chain, 0, context));
        }
    }

    pub(super) fn intend(&mut self, chain: Box<Handoff>, kind: StepKind, context: &mut Context) {
        if !self.calls.has_room(context) {
            let is_kept = self.calls.backlog.len() < MOST_WAITING;
            return self.calls.backlog.extend(is_kept.then_some(chain));
        }
        let (step, handler, trail) = (chain.step(), next_hop(&chain).handler, &chain.trail);
        let memory = Memory::Intent { handler, kind, input: chain.input.clone() };
        let writes = vec![Write::Remember { position: step.position, memory }];
        let (tag, slot) = (trail.tag.clone(), next_hop(&chain).slot);
        let record = Record { tag, origin: Some(origin(trail)), writes, slot, ..Record::default() };
        let intent = self.act(record, || Action::Intent { step, handler, input: chain.input.clone() }, context);
        self.wait(trail.tag.clone().with(self.point()), trail.announced, Then::Call { step, intent }, context);
        self.calls.open.insert(step, Call { chain, intent: Some(intent), called: None, unclear_answers: 0 });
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
            self.calls.open.remove(&step);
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
        self.calls.open.insert(step, Call { chain, intent: None, called: None, unclear_answers: 0 });
        self.call_outside(step, OutsideKind::Resolve, context);
    }

    fn call_outside(&mut self, step: StepId, kind: OutsideKind, context: &mut Context) {
        let Call { chain, called, .. } = self.calls.open.get_mut(&step).expect("the call is open");
        called.get_or_insert(context.now);
        let ticket = context.new_ticket();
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
        let due: Vec<_> = self.calls.unclear.extract_if(.., |(at, _)| *at <= context.now).collect();
        due.into_iter().for_each(|(_, step)| self.call_outside(step, OutsideKind::Resolve, context));
    }

    pub(super) fn record_answer(&mut self, step: StepId, answer: Bytes, waits: u8, context: &mut Context) {
        let mut call = self.calls.open.remove(&step).expect("a call stays open until its answer is logged");
        let chain = &mut call.chain;
        match self.execute(next_hop(chain).handler, Some(step), (&chain.input, &answer), patience(waits), context) {
            (_, Footprint { wait_for: Some(tag), .. }) => {
                self.calls.open.insert(step, call);
                self.wait(tag, false, Then::Record { step, answer, waits: waits.saturating_add(1) }, context);
            }
            (outcome, footprint) => {
                // The answer belongs to the settled intent, not to whichever message came asking for it.
                let asker = std::mem::take(&mut chain.trail.tag);
                let outside = call.called.map_or(0, |called| context.now - called);
                self.calls.longest = self.calls.longest.max(outside);
                chain.trail.stopwatch = chain.trail.stopwatch.wrapping_add(outside as u32);
                chain.trail.previous = self.shard;
                chain.trail.listener = listener(&chain.ahead[..chain.ahead.len() - 1], step.run.home, context);
                self.log_step(chain, &outcome, footprint, context);
                chain.trail.tag.merge(&asker);
                self.hand_on(call.chain, outcome, context);
            }
        }
    }
}
