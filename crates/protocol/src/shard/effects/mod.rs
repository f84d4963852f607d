//! Outside calls: log the intent, wait until it is settled, call once, log the answer.
//!
//! Only the incarnation that logged an intent may make its call, and it does so from the barrier alone. When it ends,
//! its calls become [`past`] ones. In a [`takeover`], the next leader holds [`inquiries`], and logs an intent of its own
//! if [`Testimony`] shows that the call was never made. A leader that sees its end coming logs that testimony beforehand.
//! Every other path leads to `resolve`, and so does a call that a
//! restore has [`listed`]. A kill closes a call by [`recalling`] it, and a lost race by [`interrupting`] it. A worker makes the calls that are [`remote`].
//! Operators hear of [`attempts`] that fail, and the next leader of their [`progress`]. A clear answer goes on to its [`recording`],
//! which may be [`refused`]. The call of an [`abandoned`] run still counts against its limit. Retries keep their [`keys`].
//! What a call is [`emitting`] goes to its run's home.
//! An operator ends a call by [`settling`] it.

mod abandoned;
mod attempts;
mod emitting;
mod inquiries;
mod interrupting;
mod keys;
mod listed;
mod past;
mod progress;
mod recalling;
mod recording;
mod refused;
mod remote;
mod rooms;
mod settling;
mod slow_calls;
mod splitting;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use self::{
    attempts::Tally,
    inquiries::Inquiries,
    recalling::reason_not_to_repeat,
    recording::KeptAnswer,
    remote::{Unsent, check_input},
    rooms::Rooms,
};
pub use self::{attempts::repeat_attempts, past::PastCalls, slow_calls::REPORTED_AFTER};
use super::{
    chain::{listener, next_hop, origin},
    executor::{Executor, Footprint, Then},
    refusals::because_of_defect,
};
pub use crate::message::{IntentId, Testimony};
use crate::{
    Action, CallAnswer, Failure, HandlerId, Input, MILLISECOND, Micros, Outcome, Output, OutsideCall, OutsideKind,
    Point, RunId, SECOND, ShardId, Slots, StepId,
    backup::Listing,
    catalog::StepKind,
    code_host::{Consequence, InputFault, Withheld},
    context::{Context, Environment},
    message::{Handoff, Hop},
    speculation::Tag,
    state_machine::{Caller, DedupRecord, Header, PartWriter},
    value,
    visit::Errand,
    workers::Runner,
};

#[derive(Default)]
pub struct Effects {
    open: FxHashMap<StepId, Call>,
    tickets: FxHashMap<u64, StepId>,
    /// Calls whose outcome is unclear, and when to ask about them.
    unclear: Vec<(Micros, StepId)>,
    unsent: Vec<Unsent>,
    /// Unsent attempts whose slots a split has frozen.
    frozen: Vec<Unsent>,
    kept: FxHashMap<StepId, KeptAnswer>,
    /// When each inherited call that has a limit on its rate may be repeated.
    repeats_due: BTreeMap<StepId, Micros>,
    rooms: Rooms,
    emitters: emitting::Emitters,
    inquiries: Inquiries,
    tallies: BTreeMap<HandlerId, Tally>,
    /// The longest that a call has taken to be answered at its first attempt, since a split last began.
    longest: Micros,
    /// Homes have been told of the slow calls that began before this.
    reported_before: Micros,
    /// The leader or its quorum is about to stop, so a step that needs an intent is dropped. It will be sent again.
    is_withdrawn: bool,
    /// It has given up an intent, and an incarnation logs no second one for a step.
    is_withdrawn_for_good: bool,
}

#[derive(Clone, Copy)]
struct Intent {
    number: u64,
    point: Point,
    /// Whether its call waits for anything but this point.
    is_dependent: bool,
}

struct Call {
    chain: Box<Handoff>,
    /// The action that logged the intent, if this incarnation did.
    intent: Option<Intent>,
    /// Of the input, as the intent has it.
    digest: u64,
    /// As in [`Caller`].
    is_restored: bool,
    /// When the outside was first called.
    called: Option<Micros>,
    unclear_answers: u32,
    /// The cause of the latest of those.
    last_error: Option<String>,
    /// How many may have been made before this call was opened.
    inherited_attempts: u32,
    /// Those of them that are known to have been made, and so count against the effect's limit.
    used_attempts: u32,
    /// A clear answer has come, and waits to be recorded.
    is_answered: bool,
    /// How the application's code failed in the latest attempt. The first is let off, since `resolve` may yet work.
    defect: Option<Failure>,
    /// Its next attempt is put off, since its code keeps crashing on other inputs.
    is_held_back: bool,
    /// When the latest attempt began, and the longest that an earlier one took.
    attempted: Micros,
    longest_attempt: Micros,
    /// The rest is for a remote effect. This is of its latest attempt.
    kind: OutsideKind,
    /// Of the step that records its answer.
    runner: Runner,
    /// That attempt waits for a worker.
    is_unsent: bool,
    /// Why it is getting nowhere. It completes a sentence that begins with the effect's name.
    obstacle: Option<String>,
}

impl Call {
    fn is_unmade(&self) -> bool {
        self.called.is_none()
            || (self.is_unsent
                && (self.kind == OutsideKind::Call || crate::mutant("a-waiting-resolve-is-testified-as-never-called")))
    }

    fn is_on(&self, slots: Slots) -> bool {
        slots.contains(next_hop(&self.chain).slot)
    }

    /// All that is left for it is `resolve` or a repeat, which any leader can do as well.
    fn is_unclear(&self) -> bool {
        (self.unclear_answers > 0 || self.is_held_back) && !self.is_answered
    }

    fn is_dependent(&self) -> bool {
        self.intent.is_some_and(|intent| intent.is_dependent)
    }

    fn reason_to_give_up(&self, env: &Environment) -> Option<Failure> {
        if let Some(failure) = reason_not_to_repeat(&self.chain, env) {
            return Some(failure);
        }
        let (effect, attempts) =
            (next_hop(&self.chain).handler, self.inherited_attempts.saturating_add(self.unclear_answers));
        let limits = env.catalog.call_limits(effect);
        let used = self.used_attempts.saturating_add(self.unclear_answers);
        (!limits.allows_more_than(used) || limits.is_late(self.chain.arrived, env.now)).then(|| {
            let effect = env.catalog.name_of(effect);
            Failure::in_doubt(format!(
                "`{effect}` got no clear answer in {attempts} attempts, and gave up; the outside may have acted"
            ))
        })
    }
}

/// For a step that has made no attempt yet.
fn lateness(chain: &Handoff, env: &Environment) -> Option<Failure> {
    let effect = next_hop(chain).handler;
    env.catalog.call_limits(effect).is_late(chain.arrived, env.now).then(|| {
        let why = format!("`{}` passed its deadline, waiting behind other calls or steps", env.catalog.name_of(effect));
        if chain.may_have_called() { Failure::in_doubt(why) } else { Failure::retryable(why) }
    })
}

impl Effects {
    fn begin(&mut self, chain: Box<Handoff>, intent: Option<Intent>, digest: u64, env: &Environment) {
        let call = Call {
            is_restored: chain.may_have_called(),
            chain,
            intent,
            digest,
            called: None,
            unclear_answers: 0,
            last_error: None,
            inherited_attempts: 0,
            used_attempts: 0,
            is_answered: false,
            defect: None,
            is_held_back: false,
            attempted: 0,
            longest_attempt: 0,
            kind: OutsideKind::Call,
            runner: Runner::Anyone,
            is_unsent: false,
            obstacle: None,
        };
        self.kept.remove(&call.chain.step());
        self.rooms.enter(next_hop(&call.chain).handler, call.is_dependent(), env);
        // After a rollback, the step's earlier call may not have left the barrier yet.
        if let Some(earlier) = self.open.insert(call.chain.step(), call) {
            self.rooms.leave(next_hop(&earlier.chain).handler, earlier.is_dependent(), earlier.called.is_some());
        }
    }

    fn end(&mut self, step: StepId) -> Call {
        let call = self.open.remove(&step).expect("a call ends once");
        self.emitters.end_try(step, &mut self.rooms);
        self.rooms.leave(next_hop(&call.chain).handler, call.is_dependent(), call.called.is_some());
        call
    }

    pub fn waiting_runs(&self) -> BTreeSet<RunId> {
        self.rooms.waiting_runs()
    }

    #[inline]
    pub fn has_backlog(&self) -> bool {
        self.rooms.has_backlog()
    }

    /// A step that need wait no longer.
    pub fn next_from_backlog(&mut self, shard: ShardId, context: &mut Context) -> Option<Box<Handoff>> {
        self.rooms.next_due(shard, context)
    }

    pub fn longest_call(&self) -> Micros {
        self.longest
    }

    pub fn forget_longest_call(&mut self) {
        self.longest = 0;
    }

    pub fn intend(&mut self, mut chain: Box<Handoff>, kind: StepKind, executor: &mut Executor, context: &mut Context) {
        let (handler, trail) = (next_hop(&chain).handler, &chain.trail);
        if self.is_withdrawn {
            return;
        } else if chain.is_unwanted() && kind == StepKind::Idempotent {
            return Self::refuse_unwanted(chain, executor, context);
        } else if let Some(failure) = lateness(&chain, context) {
            let failure = chain.earlier_key(executor).into_iter().fold(failure, Failure::passing_on);
            return executor.refuse_step(chain, failure, context);
        } else if self.is_behind_abandoned_call(handler, executor, context) {
            let why = "is at its limit until the open call of an abandoned run ends".into();
            return executor.report_refusal(&chain, why, Tag::default(), context);
        } else if self.rooms.is_full((executor.shard(), handler), context) {
            self.report_obstacle(&chain, executor, context);
            return self.rooms.queue(chain, context);
        } else if !trail.tag.points().is_empty() && self.rooms.is_crowded(handler, context) {
            // Intents that wait for one slow shard must not take the last places from those that need not.
            let unsaved = trail.tag.clone();
            return executor.park(chain, unsaved, context);
        }
        let site = (executor.shard(), handler);
        match check_input(site, &chain.input, context) {
            Err(InputFault::Withheld(Withheld { why, consequence: Consequence::Fails })) => {
                let why = format!("`{}` {why}", context.catalog.name_of(handler));
                let failure = if chain.may_have_called() { Failure::in_doubt(why) } else { Failure::defect(why) };
                return executor.refuse_step(chain, failure, context);
            }
            Err(InputFault::Withheld(Withheld { why, consequence: Consequence::Pauses })) => {
                return executor.report_refusal(&chain, why, Tag::default(), context);
            }
            Err(InputFault::Withheld(_)) => {
                let soon = executor.fresh_point(context);
                return executor.park(chain, soon.into(), context);
            }
            Err(InputFault::Loss(loss)) => return executor.report_refusal(&chain, loss.why, Tag::default(), context),
            // Now is the last time at which the step can simply wait or fail. With an intent, it would need the outside's word.
            Err(InputFault::Defect(failure)) if !context.settings.fails_on_defects => {
                return executor.report_refusal(&chain, because_of_defect(failure), Tag::default(), context);
            }
            Err(InputFault::Defect(failure)) if !chain.may_have_called() => {
                return executor.refuse_step(chain, failure, context);
            }
            _ => {}
        }
        // Once it has an intent, a first attempt cannot wait: the next crash would close it.
        let first_attempt = Errand::of_call(site.0, handler, chain.step(), OutsideKind::Call, &chain.input);
        if let Some(why) = context.code.reason_to_put_off(first_attempt, context) {
            return executor.report_refusal(&chain, why, Tag::default(), context);
        }
        if !executor.set_memory_aside_for(&chain, context) {
            return;
        }
        let digest = match kind {
            StepKind::Idempotent if context.catalog.is_remote(handler) => value::untyped_digest(&chain.input),
            StepKind::Idempotent => context.code.digest_for_key(site, &chain.input),
            _ => 0,
        };
        let digest = chain.digest_for_intent(digest, executor);
        executor.carry(&mut chain.trail, context);
        let tag = std::mem::take(&mut chain.trail.tag);
        let intent = Self::log_intent(&chain, tag, (kind, digest), executor, context);
        chain.trail.announced = true;
        self.begin(chain, Some(intent), digest, context);
    }

    /// Its call is made once it is durable, and all of `tag` too.
    fn log_intent(
        chain: &Handoff,
        tag: Tag,
        (kind, digest): (StepKind, u64),
        executor: &mut Executor,
        context: &mut Context,
    ) -> Intent {
        let (step, Hop { handler, slot, .. }, point) = (chain.step(), next_hop(chain), executor.point());
        let (caller, is_dependent) =
            (Caller { node: context.id, point, is_restored: chain.may_have_called() }, !tag.points().is_empty());
        let refusal = attempts::keep_refusal(chain, executor.head());
        let parts = |parts: &mut PartWriter| {
            let input = serde_bytes::Bytes::new(&chain.input);
            parts.dedup_record(step.position, &DedupRecord::Intent { handler, kind, input, digest, caller });
            refusal.iter().for_each(|refusal| parts.write(refusal));
        };
        let header = Header { tag: &tag, after: &[], origin: Some(origin(&chain.trail)), slot };
        let traced = || Action::Intent { step, handler, input: chain.input.clone() };
        let intent = executor.act_in_place(header, parts, traced, context);
        let tag = if crate::mutant("call-before-the-barrier") { Tag::default() } else { tag };
        executor.wait(tag.with(point), chain.trail.announced, Then::Call { step, intent }, context);
        Intent { number: intent, point, is_dependent }
    }

    pub fn make_call(
        &mut self,
        step: StepId,
        intent: u64,
        is_durable: bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // After a rollback, the step may already have a newer intent, with a wait of its own.
        let Some(call) = self.open.get(&step).filter(|call| call.intent.is_some_and(|it| it.number == intent)) else {
            return;
        };
        if is_durable {
            let kind = if call.chain.may_have_called() { OutsideKind::Resolve } else { OutsideKind::Call };
            executor.settle_released(step.run, intent, context);
            let refusal = call.chain.is_recalled.then(Failure::recalled).or_else(|| lateness(&call.chain, context));
            match refusal.filter(|_| !executor.head().is_over(step.run)) {
                Some(failure) => self.give_up(step, failure, executor, context),
                None => self.call_outside(step, kind, executor, context),
            }
        } else {
            self.end(step);
        }
    }

    fn note_attempt(&mut self, step: StepId, env: &Environment) -> &mut Call {
        let call = self.open.get_mut(&step).expect("the call is open");
        call.attempted = env.now;
        if call.called.is_none() {
            call.called = Some(env.now);
            self.rooms.called(next_hop(&call.chain).handler, call.is_dependent(), env);
        }
        call
    }

    fn call_outside(&mut self, step: StepId, kind: OutsideKind, executor: &mut Executor, context: &mut Context) {
        if executor.head().is_over(step.run) {
            // It was abandoned, and nobody wants the answer.
            return drop(self.end(step));
        }
        let Call { chain, digest, is_restored, longest_attempt, .. } = self.note_attempt(step, context);
        let (effect, is_restored) = (next_hop(chain).handler, *is_restored);
        if is_restored && chain.listing() == Listing::OtherTerms {
            return self.refuse_other_terms(step, effect, executor, context);
        } else if is_restored && let Some(failure) = chain.lost_key(context) {
            return self.give_up(step, failure, executor, context);
        }
        let ticket = context.new_ticket(executor.shard());
        let limits = context.catalog.call_limits(effect);
        let (time_limit, begin_within) =
            (limits.time_limit(*longest_attempt), limits.time_left(chain.arrived, context.now));
        let errand = Errand::of_call(executor.shard(), effect, step, kind, &chain.input);
        let call = OutsideCall {
            effect,
            step: chain.original_step(),
            kind,
            input: chain.input.clone(),
            digest: *digest,
            listed_key: chain.given_key(*digest, is_restored),
            is_restored,
            errand,
            time_limit,
            begin_within,
        };
        if context.catalog.is_remote(effect) {
            return self.call_through_worker((step, ticket), call, executor, context);
        }
        if kind == OutsideKind::Resolve && self.hold_back(step, errand, context) {
            return;
        }
        self.tickets.insert(ticket, step);
        self.open[&step].log_progress(executor, context);
        context.emit(match context.code.allow_call(&call, context) {
            Ok(()) => Output::CallOutside { ticket, call },
            Err(failure) => {
                Output::Local { thread: context.thread, input: Input::OutsideAnswered { ticket, answer: Err(failure) } }
            }
        });
    }

    /// Says whether the attempt is put off. Then it does not count as one.
    fn hold_back(&mut self, step: StepId, attempt: Errand, context: &Context) -> bool {
        let call = self.open.get_mut(&step).expect("the call is open");
        call.obstacle = context.code.reason_to_put_off(attempt, context);
        call.is_held_back = call.obstacle.is_some();
        self.unclear.extend(call.is_held_back.then_some((context.now + SECOND, step)));
        call.is_held_back
    }

    /// Whatever the outside said, it would be about the lost cluster's call and not about this one.
    fn refuse_other_terms(&mut self, step: StepId, effect: HandlerId, executor: &mut Executor, context: &mut Context) {
        if let Some(answer) = context.catalog.answer_to_other_terms(effect) {
            // This answer is the node's own, so no worker has got it.
            let records = context.catalog.remote(effect).is_none_or(|code| code.records);
            let runner = if records { Runner::Anyone } else { Runner::Nobody };
            self.open.entry(step).and_modify(|call| (call.is_answered, call.runner) = (true, runner));
            return executor.wait(Tag::default(), true, Then::Record { step, answer }, context);
        }
        let why = format!("`{}` was called with another input before the restore", context.catalog.name_of(effect));
        self.give_up(step, Failure::in_doubt(why), executor, context);
    }

    /// For a call that is about to be made.
    pub fn prefetch_call(&self, step: StepId) {
        self.open.get(&step).into_iter().for_each(|call| crate::prefetch(&*call.chain));
    }

    /// Gives a clear answer back, as work that is ready to be recorded. Does nothing if the ticket is not this
    /// leader's.
    #[must_use]
    pub fn outside_answered(&mut self, ticket: u64, answer: CallAnswer, context: &mut Context) -> Option<Then> {
        let step = self.tickets.remove(&ticket)?;
        let call = self.open.get_mut(&step).expect("a call stays open until its answer is logged");
        crate::prefetch(&*call.chain);
        match answer {
            Ok(Ok(answer)) => {
                self.tallies.entry(next_hop(&call.chain).handler).or_default().count_answer();
                call.is_answered = true;
                return Some(Then::Record { step, answer });
            }
            Ok(Err(unclear)) => self.note_unclear(step, unclear.to_string(), None, context),
            Err(defect) => self.note_unclear(step, defect.to_string(), Some(defect), context),
        }
        None
    }

    /// Has the external system asked again after a pause.
    fn note_unclear(&mut self, step: StepId, cause: String, defect: Option<Failure>, context: &mut Context) {
        self.emitters.end_try(step, &mut self.rooms);
        let call = self.open.get_mut(&step).expect("the call is open");
        let tally = self.tallies.entry(next_hop(&call.chain).handler).or_default();
        (call.is_answered, call.runner) = (false, Runner::Anyone);
        call.last_error = Some(tally.count_unclear(cause, context));
        self.rooms.got_no_answer(next_hop(&call.chain).handler);
        call.defect = defect.filter(|_| call.unclear_answers > 0);
        let pause = (20 * MILLISECOND) << call.unclear_answers.min(6);
        call.unclear_answers += 1;
        call.longest_attempt = call.longest_attempt.max(context.now - call.attempted);
        let effect = next_hop(&call.chain).handler;
        let calls_again = context.catalog.kind_of(effect) == Some(StepKind::Idempotent);
        let least = if calls_again { context.catalog.least_pause_between_attempts(effect) } else { 0 };
        self.unclear.push((context.now + context.random.u64(pause / 2..pause).max(least), step));
    }

    pub fn resolve_unclear_calls(&mut self, executor: &mut Executor, context: &mut Context) {
        for (at, step) in std::mem::take(&mut self.unclear) {
            if let Some(failure) = self.open[&step].reason_to_give_up(context) {
                self.give_up(step, failure, executor, context);
            } else if at <= context.now {
                self.call_outside(step, OutsideKind::Resolve, executor, context);
            } else {
                self.unclear.push((at, step));
            }
        }
    }

    fn give_up(&mut self, step: StepId, failure: Failure, executor: &mut Executor, context: &mut Context) {
        let failure = attempts::allow_for_earlier_tries(failure, step, executor.head());
        let (call, outcome) = (self.end(step), Err(failure));
        let footprint = Footprint::of_refusal(&call.chain.input, &outcome, context);
        self.conclude(call, outcome, footprint, executor, context);
    }

    fn conclude(
        &mut self,
        mut call: Call,
        outcome: Outcome,
        mut made: Footprint,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        made.writes.extend(call.conclude_attempts());
        let Call { mut chain, called, unclear_answers, digest, is_restored, .. } = call;
        let outcome = outcome.map_err(|failure| {
            let failure = chain.doubt_refused_repeat(failure, context);
            let has_key = context.catalog.kind_of(next_hop(&chain).handler) == Some(StepKind::Idempotent);
            if has_key { failure.passing_on(chain.call_key(digest, is_restored)) } else { failure }
        });
        // The outcome belongs to the settled intent, not to whichever message came asking for it.
        let asker = std::mem::take(&mut chain.trail.tag);
        let outside = called.map_or(0, |called| context.now - called);
        if unclear_answers == 0 {
            self.longest = self.longest.max(outside);
        }
        chain.trail.outside = chain.trail.outside.saturating_add(outside as u32);
        chain.trail.previous = executor.shard();
        chain.trail.listener = listener(&chain.ahead[..chain.ahead.len() - 1], chain.trail.run.home, context);
        let outcome = executor.log_step(&mut chain, outcome, made, context);
        chain.trail.tag.merge(&asker);
        executor.hand_on(chain, outcome, context);
    }
}
