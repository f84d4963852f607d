//! Carrying out one step of a chain, at most once, and handing its result on.

use super::{
    Leader, MOST_WAITING, Then,
    transaction::{Footprint, Transaction, WaitPolicy},
};
use crate::{
    Action, Failure, HandlerId, Micros, Outcome, Point, ShardId, State, StepId, Transcript,
    application::{StepKind, check_size},
    context::Context,
    message::{ChainResult, Handoff, Hop, LeaderMessage, Return, Trail},
    speculation::{Fate, Tag},
    state_machine::{DedupRecord, LowWatermark, Origin, Record, Write},
};

/// How often a step waits for strangers' takes before it depends on them instead.
const MOST_WAITS: u8 = 3;

impl Leader {
    pub(super) fn run_step(&mut self, chain: Box<Handoff>, waits: u8, context: &mut Context) {
        self.run_step_since(context.now, chain, waits, context);
    }

    /// `since` is when the step reached this shard, from which an effect's deadline counts.
    pub(super) fn run_step_since(&mut self, since: Micros, mut chain: Box<Handoff>, waits: u8, context: &mut Context) {
        let (step, handler) = (chain.step(), next_hop(&chain).handler);
        if let Fate::Lost(lost) = context.fates.prune(&mut chain.trail.tag) {
            return match chain.done {
                // The workflow itself is the orphan. A rewind would only have it send the same again: it needs the cut.
                0 => context.tell_descriptor(context.leader_of(step.run.home), lost.shard),
                _ => self.refuse_orphan(&chain.trail, lost, context),
            };
        }
        if !self.is_open_for(next_hop(&chain).slot) {
            return self.divert_step(chain, context);
        }
        self.note_watermark(LowWatermark::at(chain.watermark));
        if self.state_machine.head.is_over(step.run) {
            return;
        }
        chain.trail.discarded |= self.state_machine.head.discarded.get(&step.run).unwrap_or(&0);

        if let Some(number) = self.versions.dedup(step) {
            // A step comes twice only after trouble, so its dedup record may well be an orphan. Find out first.
            let tag = self.state_machine.head.undecided[number].full_tag();
            return self.park(chain, tag, waits, context);
        }
        match (self.state_machine.head.dedup_records.get(&step).cloned(), context.application.kind_of(handler)) {
            (Some(DedupRecord::Done { handler: remembered, outcome }), _) if remembered == handler => {
                self.hand_on(chain, outcome, context);
            }
            (Some(DedupRecord::Intent { handler: remembered, kind: began, input }), Some(kind))
                if (remembered, began) == (handler, kind) =>
            {
                self.take_over_call(chain, input, context);
            }
            (Some(_), _) | (None, None) => self.refuse_unsupported(&chain, context),
            (None, Some(StepKind::Workflow)) => self.run_child(chain, context),
            (None, Some(kind @ (StepKind::AtMostOnce | StepKind::Idempotent))) => {
                self.intend(since, chain, kind, context)
            }
            (None, Some(StepKind::Handler)) => {
                match self.execute(handler, Some(step), (&chain.input, &[]), wait_policy(waits), context) {
                    (_, Footprint { wait_for: Some(tag), .. }) => self.park(chain, tag, waits + 1, context),
                    (outcome, footprint) => {
                        self.log_step(&mut chain, &outcome, footprint, context);
                        self.hand_on(chain, outcome, context);
                    }
                }
            }
        }
    }

    /// Runs a handler on its input and, for an effect, the outside's answer. Nothing is logged yet.
    pub(super) fn execute(
        &mut self,
        handler: HandlerId,
        step: Option<StepId>,
        (input, answer): (&[u8], &[u8]),
        wait_policy: WaitPolicy,
        context: &mut Context,
    ) -> (Outcome, Footprint) {
        let (application, is_traced) = (context.application.clone(), context.settings.trace);
        let (state_machine, versions) = (&mut self.state_machine, &self.versions);
        let mut transaction =
            Transaction { state_machine, versions, context, wait_policy, footprint: Footprint::default() };
        let mut outcome = if is_traced {
            let transcript = Transcript::record(&application, handler, step, (input, answer), &mut transaction);
            transaction.footprint.transcript.insert(Box::new(transcript)).outcome.clone()
        } else {
            application.run_step(handler, &mut State { access: &mut transaction, step }, input, answer)
        };
        let mut footprint = transaction.footprint;
        let written: usize = footprint.writes.iter().map(Write::size).sum();
        let returned = outcome.as_ref().map_or(0, |output| output.len());
        if let Err(failure) = check_size("what the step writes and returns", written + returned) {
            outcome = Err(failure);
            footprint.transcript.iter_mut().for_each(|transcript| transcript.outcome = outcome.clone());
        }
        if outcome.as_ref().is_err_and(|failure| !failure.keeps_writes()) {
            footprint.writes.clear();
        }
        (outcome, footprint)
    }

    /// Logs a step's writes together with the dedup record of its outcome, and makes the chain depend on that action.
    pub(super) fn log_step(&mut self, chain: &mut Handoff, outcome: &Outcome, made: Footprint, context: &mut Context) {
        let (step, handler) = (chain.step(), next_hop(chain).handler);
        let Footprint { mut writes, used, tag: mut inherited, transcript, .. } = made;
        context.fates.prune(&mut inherited);
        // A key that is read while undecided is hot, and its next reader should not find it stale for want of asking.
        context.watch(&inherited, self.shard);
        chain.trail.announced &= inherited.points().iter().all(|point| point.shard == self.shard);
        chain.trail.tag.merge(&inherited);

        let dedup = DedupRecord::Done { handler, outcome: outcome.clone() };
        writes.push(Write::Remember { position: step.position, dedup });
        let (tag, slot) = (chain.trail.tag.clone(), next_hop(chain).slot);
        let record = Record { tag, after: used, origin: Some(origin(&chain.trail)), writes, slot };
        self.act(
            record,
            || Action::Step { step, handler, slot, transcript: transcript.expect("it was made for the trace") },
            context,
        );
        chain.trail.tag.add(self.point());
        self.announce(self.point().index, chain.trail.listener, context);
    }

    /// Fails a step that has not run. That is remembered, or a late copy might run it after its workflow was told so.
    pub(super) fn refuse_step(&mut self, mut chain: Box<Handoff>, failure: Failure, context: &mut Context) {
        let outcome = Err(failure);
        let footprint = Footprint::of_refusal(&chain.input, &outcome, context);
        self.log_step(&mut chain, &outcome, footprint, context);
        chain.trail.announced = false;
        self.hand_on(chain, outcome, context);
    }

    pub(super) fn hand_on(&mut self, mut chain: Box<Handoff>, outcome: Outcome, context: &mut Context) {
        let hop = chain.ahead.pop().expect("a chain on its way has a step ahead");
        (chain.trail.previous, chain.trail.action_count) = (self.shard, self.action_count());
        chain.done += u32::from(outcome.is_ok());
        if context.application.is_effect(hop.handler) {
            chain.trail.listener = listener(&chain.ahead, chain.trail.run.home, context);
        }
        let resends = chain.resends;
        let (to, message) = match (outcome, chain.ahead.last()) {
            (Ok(output), Some(&next)) => {
                chain.input = output;
                (next.shard, LeaderMessage::Chain(chain))
            }
            (outcome, _) => {
                let result = ChainResult { succeeded: chain.done, last: hop.handler, outcome };
                (chain.trail.run.home, LeaderMessage::Return(Box::new(Return { trail: chain.trail, result })))
            }
        };
        self.pass_on(to, message, resends, context);
    }

    /// The heart of speculation: the result leaves before its action is saved.
    pub(super) fn pass_on(&mut self, to: ShardId, mut message: LeaderMessage, resends: u8, context: &mut Context) {
        if resends > 1 {
            context.locate(to);
        }
        match trail_of(&mut message).filter(|_| !context.settings.speculate) {
            Some(trail) => self.wait(trail.tag.clone(), false, Then::PassOn { to, message }, context),
            None => context.send_to_leader(to, message),
        }
    }

    pub(super) fn park(&mut self, chain: Box<Handoff>, until_decided: Tag, waits: u8, context: &mut Context) {
        if self.barrier.waiting() < MOST_WAITING {
            self.wait(until_decided, false, Then::Step { chain, waits: waits.min(MOST_WAITS) }, context);
        }
    }

    /// A refused chain would otherwise leave its workflow waiting for its timer.
    pub(super) fn refuse_orphan(&mut self, trail: &Trail, lost: Point, context: &mut Context) {
        self.report_orphan(origin(trail), &trail.tag, lost, 0, context);
    }
}

pub(super) fn next_hop(chain: &Handoff) -> Hop {
    *chain.ahead.last().expect("a chain on its way has a step ahead")
}

pub(super) fn origin(trail: &Trail) -> Origin {
    Origin { run: trail.run, attempt: trail.attempt, previous: trail.previous, listener: trail.listener }
}

pub(super) fn wait_policy(waits: u8) -> WaitPolicy {
    if waits < MOST_WAITS { WaitPolicy::Full } else { WaitPolicy::Spent }
}

/// The shard whose barrier a chain meets next.
pub(super) fn listener(ahead: &[Hop], home: ShardId, context: &Context) -> ShardId {
    ahead.iter().rfind(|hop| context.application.is_effect(hop.handler)).map_or(home, |hop| hop.shard)
}

pub(super) fn trail_of(message: &mut LeaderMessage) -> Option<&mut Trail> {
    match message {
        LeaderMessage::Chain(chain) => Some(&mut chain.trail),
        LeaderMessage::Return(back) => Some(&mut back.trail),
        _ => None,
    }
}

/// For a message whose tag has turned out all durable.
pub(super) fn without_tag(mut message: LeaderMessage) -> LeaderMessage {
    trail_of(&mut message).into_iter().for_each(|trail| trail.tag = Tag::default());
    message
}
