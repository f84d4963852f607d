//! Running a step's handler, logging what it did, and handing its result on.

use bytes::Bytes;

use super::{
    Executor, Saving, Then,
    large_results::size_of,
    remote::Subject,
    transaction::{Footprint, Transaction},
};
use crate::{
    Action, Failure, HandlerId, Outcome, ShardId, Slot, StepId, Transcript,
    application::check_size,
    code_host::{Access, Consequence, Refusal, StepCall, Withheld},
    context::{Context, Environment},
    message::{ChainResult, Handoff, LeaderMessage, Return},
    shard::{
        chain::{listener, next_hop, origin, trail_of},
        queue::MOST_WAITING,
        refusals::because_of_defect,
    },
    speculation::Tag,
    state_machine::{DedupRecord, Header, Item, PartWriter, Undecided},
    workers::Runner,
};

/// What a handler is run for.
pub struct Job<'a> {
    pub handler: HandlerId,
    pub key: &'a str,
    pub slot: Slot,
    pub subject: Subject,
    pub has_waited: bool,
    /// For a handler that is in workers.
    pub runner: Runner,
}

impl Job<'_> {
    pub fn step(chain: &Handoff) -> Job<'_> {
        let (hop, key) = (next_hop(chain), chain.keys.first());
        Job {
            handler: hop.handler,
            key,
            slot: hop.slot,
            subject: Subject::Step(chain.original_step()),
            has_waited: chain.has_waited,
            runner: Runner::Anyone,
        }
    }
}

impl Executor {
    /// A step comes twice only after trouble, so an undecided record of it may well be an orphan. Gives what must be
    /// decided to find out.
    pub fn doubt_about_step(&self, step: StepId) -> Option<Tag> {
        self.undecided_record_of(step).map(Undecided::full_tag)
    }

    /// Whether a handler or an effect has left a dedup record at this position, settled or not.
    pub fn has_run(&self, step: StepId) -> bool {
        let is_of_a_step = |(_, record)| DedupRecord::joined_key_in(record).is_none();
        self.head().dedup_records.get(&step).is_some_and(|record| !matches!(record, DedupRecord::Joined { .. }))
            || self
                .undecided_record_of(step)
                .is_some_and(|action| action.view().parts.dedup_records().any(is_of_a_step))
    }

    fn undecided_record_of(&self, step: StepId) -> Option<Undecided<'_>> {
        let tail = &self.head().undecided;
        self.versions.dedup(step, tail).map(|number| tail.at(number))
    }

    /// For a step that has not run before. Only a built-in handler is `given` anything beside its input. If the chain's next
    /// step is on this shard too, it is given back for that.
    #[must_use]
    pub fn run_handler(
        &mut self,
        mut chain: Box<Handoff>,
        given: &Bytes,
        context: &mut Context,
    ) -> Option<Box<Handoff>> {
        let mut made = Footprint::default();
        let outcome = self.execute_into(&mut made, Job::step(&chain), (&chain.input, given), context);
        match made {
            Footprint { task: Some(task), .. } => self.await_worker(task, Then::Step(chain), context),
            Footprint { cold_key: Some(key), .. } => self.fetch(key, Then::Step(chain), context),
            Footprint { wait_for: Some(tag), .. } => {
                chain.has_waited = true;
                self.park(chain, tag, context);
            }
            Footprint { refusal: Some(refusal), tag, .. } => self.report_refusal(&chain, refusal.why, tag, context),
            _ if !self.has_memory_for(&chain, size_of(&outcome), context) => {}
            _ => {
                // What a built-in handler or a worker has read may not all be in its footprint.
                let may_ride = context.settings.logs_once()
                    && given.is_empty()
                    && !context.catalog.is_remote(next_hop(&chain).handler);
                let outcome = self.log_outcome(&mut chain, (outcome, may_ride), &mut made, context);
                let resends = chain.resends;
                match self.advance(chain, outcome, context) {
                    (to, LeaderMessage::Chain(chain)) if to == self.shard && context.settings.speculate => {
                        return Some(chain);
                    }
                    (to, message) => self.pass_on(to, message, resends, context),
                }
            }
        }
        None
    }

    /// Runs a handler on its input and, for an effect, the outside's answer. Its action is not logged yet.
    pub fn execute(&mut self, job: Job, given: (&Bytes, &Bytes), context: &mut Context) -> (Outcome, Footprint) {
        let mut made = Footprint::default();
        (self.execute_into(&mut made, job, given, context), made)
    }

    /// A footprint is large, so a step fills in an empty one where it lies.
    #[inline]
    fn execute_into(
        &mut self,
        made: &mut Footprint,
        job: Job,
        (input, answer): (&Bytes, &Bytes),
        context: &mut Context,
    ) -> Outcome {
        if context.catalog.is_remote(job.handler) {
            let outcome;
            (outcome, *made) = self.execute_remotely(job, (input, answer), context);
            return outcome;
        }
        let Job { handler, key, slot, subject, .. } = job;
        let call = StepCall { site: (self.shard, handler), step: subject.step(), key, slot, input, answer };
        let needs_saved_rows = context.code.needs_saved_rows(call, context);
        let fence = self.fence_of(&job, needs_saved_rows, context);
        if let Some(tag) = fence.filter(|_| needs_saved_rows || subject.step().is_some()) {
            (made.wait_for, made.tag) = (Some(tag.clone()), tag);
            return Err(Failure::retryable(
                "this input has cost a node a restart, so it waits for its rows to be saved",
            ));
        }
        made.cold_key = self.row_to_fetch_for(&job, context);
        if made.cold_key.is_some() {
            return Ok(Bytes::new());
        }
        context.store.list_cold_keys();
        let code = |access: &mut dyn Access, env: &Environment| env.code.run_step(call, access, env);
        let outcome = self.transact((&job, made), (input, answer), context, code);
        let cold_keys = context.store.take_cold_keys();
        if !cold_keys.is_empty() {
            self.cold_reads.learn(&job, cold_keys);
        }
        outcome
    }

    /// Gives `code` a transaction, and holds what it does there to a step's limits. The footprint must be empty.
    #[inline]
    pub(super) fn transact(
        &mut self,
        (&Job { handler, has_waited, subject, .. }, footprint): (&Job, &mut Footprint),
        (input, answer): (&Bytes, &Bytes),
        context: &mut Context,
        code: impl FnOnce(&mut dyn Access, &Environment) -> Result<Outcome, Withheld>,
    ) -> Outcome {
        std::mem::swap(&mut footprint.writes, &mut self.spare_parts);
        let mut transaction = Transaction::new((&mut self.state_machine, &self.versions), footprint, context);
        (transaction.has_waited, transaction.age) = (has_waited, self.counted_age);
        let env = transaction.env;
        let mut withheld: Option<Withheld> = None;
        let run = |access: &mut dyn Access| {
            // Withheld code fails as if it had panicked. Unless that is final, the outcome is not used.
            let outcome = code(access, env).unwrap_or_else(|reason| {
                Err(Failure::defect(format!("`{}` {}", env.catalog.name_of(handler), withheld.insert(reason).why)))
            });
            outcome.map_err(|failure| failure_of(handler, failure, env))
        };
        let mut outcome = if env.settings.trace {
            let transcript = Transcript::record((input, answer), &mut transaction, run);
            transaction.footprint.transcript.insert(Box::new(transcript)).outcome.clone()
        } else {
            run(&mut transaction)
        };
        transaction.build_on_overwritten_rows();
        let written = transaction.written;
        for (table, seconds) in transaction.new_lifetimes {
            self.log(Item::Lifetime { table, seconds }, context);
        }
        if let Some(Withheld { why, consequence }) = withheld {
            *footprint = Footprint::of_refusal(input, &outcome, context);
            footprint.is_put_off = consequence != Consequence::Fails;
            match consequence {
                Consequence::Waits => footprint.wait_for = Some(self.fresh_point(context).into()),
                Consequence::Pauses => footprint.refusal = Some(Refusal { why, is_loss: false }),
                Consequence::Fails => {}
            }
            return outcome;
        }

        let returned = outcome.as_ref().map_or(0, |output| output.len());
        let checked = match &footprint.refusal {
            Some(Refusal { why, .. }) => Err(Failure::defect(format!("`{}` {why}", context.catalog.name_of(handler)))),
            None => check_size("what the step writes and returns", written + returned),
        };
        if let Err(failure) = checked {
            outcome = Err(failure_of(handler, failure, context));
            footprint.transcript.iter_mut().for_each(|transcript| transcript.outcome = outcome.clone());
        }
        if let Some(failure) = outcome.as_ref().err().filter(|failure| !failure.keeps_writes()) {
            footprint.writes.clear();
            if subject.step().is_some() && pauses(handler, failure, context) {
                footprint.refusal.get_or_insert_with(|| Refusal { why: because_of_defect(failure), is_loss: false });
            }
        }
        outcome
    }

    /// Logs a step's writes together with the dedup record of its outcome, and makes the chain depend on that action.
    /// Gives the outcome to hand on.
    pub fn log_step(
        &mut self,
        chain: &mut Handoff,
        outcome: Outcome,
        mut made: Footprint,
        context: &mut Context,
    ) -> Outcome {
        self.log_outcome(chain, (outcome, false), &mut made, context)
    }

    fn log_outcome(
        &mut self,
        chain: &mut Handoff,
        (outcome, may_ride): (Outcome, bool),
        made: &mut Footprint,
        context: &mut Context,
    ) -> Outcome {
        let outcome =
            outcome.map_err(|failure| if chain.retries_in_place() { failure.provisionally() } else { failure });
        let (step, handler) = (chain.step(), next_hop(chain).handler);
        let Footprint { writes, used, tag: inherited, transcript, .. } = made;
        if !inherited.points().is_empty() {
            context.fates.prune(inherited);
            // A key that is read while undecided is hot, and its next reader should not find it stale for want of asking.
            context.watch(inherited, self.shard);
            chain.trail.announced &= inherited.points().iter().all(|point| point.shard == self.shard);
            chain.trail.tag.merge(inherited);
        }

        self.large_results.note(step, handler, &outcome);
        let (after, slot) = (if crate::mutant("settle-out-of-order") { &[] } else { &used[..] }, next_hop(chain).slot);
        let saving = match &outcome {
            Ok(output) if may_ride => {
                self.saving_for(&chain.trail, (used, writes.parts().size() + output.len()), context)
            }
            _ => Saving::Eager,
        };
        let header = Header { tag: &chain.trail.tag, after, origin: Some(origin(&chain.trail)), slot };
        let mut size = 0;
        let parts = |parts: &mut PartWriter| {
            let before = parts.0.len();
            parts.copy(writes.parts());
            if !(crate::mutant("forget-refusals") && outcome.is_err()) {
                parts.outcome(step.position, handler, &outcome);
            }
            size = parts.0.len() - before;
        };
        let traced =
            || Action::Step { step, handler, slot, transcript: transcript.take().expect("it was made for the trace") };
        let number = self.act_lazily(header, parts, traced, context);
        writes.clear();
        std::mem::swap(&mut self.spare_parts, writes);
        if let Saving::Stamped(point) = saving {
            let parts = self.head().undecided.at(number).last_parts(size);
            self.stamp(&mut chain.trail.stamped, point, (header, parts), context);
            chain.trail.tag.add(point);
        } else {
            if saving == Saving::Eager {
                // The announcement hurries it, if another shard waits.
                self.open.hurry_soon(context.now);
            }
            chain.trail.tag.add(self.point());
            self.announce(self.point().index, chain.trail.listener, context);
        }
        if outcome.as_ref().is_err_and(Failure::is_provisional) {
            context.trace(|| crate::Trace::RefusedProvisionally);
        }
        outcome
    }

    /// Fails a step that has not run. That is remembered, or a late copy might run it after its workflow was told so.
    pub fn refuse_step(&mut self, mut chain: Box<Handoff>, failure: Failure, context: &mut Context) {
        let outcome = Err(failure);
        let footprint = Footprint::of_refusal(&chain.input, &outcome, context);
        let outcome = self.log_step(&mut chain, outcome, footprint, context);
        chain.trail.announced = false;
        self.hand_on(chain, outcome, context);
    }

    pub fn hand_on(&mut self, chain: Box<Handoff>, outcome: Outcome, context: &mut Context) {
        let resends = chain.resends;
        let (to, message) = self.advance(chain, outcome, context);
        self.pass_on(to, message, resends, context);
    }

    /// Moves the chain past a step, and says where it goes next.
    fn advance(&self, mut chain: Box<Handoff>, outcome: Outcome, context: &Context) -> (ShardId, LeaderMessage) {
        let hop = chain.ahead.pop().expect("a chain on its way has a step ahead");
        chain.keys.drop_first();
        (chain.trail.previous, chain.trail.action_count) = (self.shard, self.action_count());
        chain.has_waited = false;
        chain.done += u32::from(outcome.is_ok());
        if context.catalog.is_effect(hop.handler) {
            chain.trail.listener = listener(&chain.ahead, chain.trail.run.home, context);
        }
        match (outcome, chain.ahead.last()) {
            (Ok(output), Some(&next)) => {
                chain.bytes_handed_on = chain.bytes_handed_on.saturating_add(output.len() as u32);
                chain.input = output;
                (next.shard, LeaderMessage::Chain(chain))
            }
            (outcome, _) => {
                let Handoff { done: succeeded, bytes_handed_on, .. } = *chain;
                let outcome = outcome.map_err(|it| if succeeded > 0 { it.part_way(&chain.input) } else { it });
                let result = ChainResult { succeeded, bytes_handed_on, last: hop.handler, outcome };
                (chain.trail.run.home, LeaderMessage::Return(Box::new(Return { trail: chain.trail, result })))
            }
        }
    }

    /// The heart of speculation: the result leaves before its action is saved.
    pub fn pass_on(&mut self, to: ShardId, mut message: LeaderMessage, resends: u8, context: &mut Context) {
        if resends > 1 {
            context.locate(to);
        }
        // A home shows a provisional refusal to operators and journals none, so no rollback could take one back.
        let is_provisional = matches!(&message, LeaderMessage::Return(back) if back.result.outcome.as_ref().is_err_and(Failure::is_provisional));
        match trail_of(&mut message).filter(|_| is_provisional || !context.settings.speculate) {
            Some(trail) => self.wait(trail.tag.clone(), false, Then::PassOn { to, message }, context),
            None => context.send_to_leader(to, message),
        }
    }

    pub fn park(&mut self, chain: Box<Handoff>, until_decided: Tag, context: &mut Context) {
        if self.barrier.waiting() < MOST_WAITING && self.parked.has_room_for(&chain, context) {
            self.wait(until_decided, false, Then::Step(chain), context);
        }
    }
}

/// An effect is recorded after its call, so a defect there must not say that nothing was done.
fn failure_of(handler: HandlerId, failure: Failure, env: &Environment) -> Failure {
    if env.catalog.is_effect(handler) { failure.after_call() } else { failure }
}

/// Whether the failure is a defect of the application's, for which the step waits until that is mended.
fn pauses(handler: HandlerId, failure: &Failure, env: &Environment) -> bool {
    failure.is_defect()
        && !env.settings.fails_on_defects
        && env.catalog.service_of(handler) != Some(crate::BUILT_IN_SERVICE)
}
