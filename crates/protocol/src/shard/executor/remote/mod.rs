//! Steps and queries whose handlers run in workers, by optimistic concurrency control (Kung and Robinson, 1981).
//!
//! Nothing is locked or logged for a step that is away. When it returns, it goes through the leader's checks again from the
//! top, and its uses are replayed in a [`Transaction`](super::transaction::Transaction) in place of the handler. So the step is
//! atomic at its return, and a rollback, a split or a dead worker leaves nothing to clean up.
//!
//! - [`hints`] guess what a handler will read, and [`sending`] sends a step with them.
//! - [`replies`] gathers its uses and answers its reads, and [`validation`] replays the uses.
//! - [`lines`] run the steps that keep conflicting over one key in order.
//! - A [`rollback`] gives another try to the steps that could not be validated.

mod hints;
mod lines;
mod replies;
mod rollback;
mod sending;
mod validation;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub use self::validation::Returned;
use self::{
    hints::{Habits, Offer, Offers, Told},
    lines::Line,
    rollback::Barred,
};
use super::{Executor, Footprint, Job, Then, unknown_reads::scope_of};
use crate::{
    HandlerId, MILLISECOND, Micros, Outcome, Response, SECOND, Slot, StepId, Unavailable,
    context::Context,
    message::{ClientId, Handoff},
    row_key::Prefix,
    shard::{
        chain::next_hop,
        queue::{MOST_WAITING, counted_bytes, has_bytes_for},
        refusals::report_refusal,
    },
    speculation::Fate,
    wire_uses::RowUse,
    workers::{Runner, Ticket},
};

/// A line ends honest conflicts, so more than these mean that the worker notes answers which it was not given.
const CONFLICTS_BEFORE_PAUSES: u32 = 32;
const FIRST_PAUSE: Micros = 50 * MILLISECOND;
const LONGEST_PAUSE: Micros = 10 * SECOND;
/// A return whose step has gone to wait at the barrier, or has been dropped, is kept so long in case the step comes back.
const UNCLAIMED_FOR: Micros = 2 * SECOND;

#[derive(Default)]
pub struct RemoteSteps {
    /// By a number that is never used again, so the queues below may name tasks that have gone.
    tasks: FxHashMap<u64, Task>,
    numbers: FxHashMap<Subject, u64>,
    last_number: u64,
    /// By service, so that one whose workers are gone leaves the others room.
    loads: FxHashMap<Prefix, Load>,
    /// Tasks to take up again as soon as the log has room.
    ready: VecDeque<u64>,
    lines: BTreeMap<Key, Line>,
    /// The keys of lines that may have nothing with a worker.
    due_lines: VecDeque<Key>,
    habits: Habits,
    offers: Offers,
    barred: Barred,
}

#[derive(Default)]
struct Load {
    tasks: usize,
    /// Of their inputs.
    bytes: usize,
}

/// Whom a handler is run for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Step(StepId),
    Query(ClientId),
}

impl Subject {
    pub fn step(self) -> Option<StepId> {
        if let Subject::Step(step) = self { Some(step) } else { None }
    }
}

/// A step's key, with its service.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    prefix: Prefix,
    text: Arc<str>,
}

/// One step or query, from its first sending until it has passed validation.
struct Task {
    subject: Subject,
    handler: HandlerId,
    key: Key,
    slot: Slot,
    input: Bytes,
    answer: Bytes,
    runner: Runner,
    /// What the leader does when the task is ready. `None` from then on, unless the task is sent again.
    then: Option<Then>,
    /// When `then` was last given or taken.
    touched: Micros,
    stage: Stage,
    offer: Offer,
    conflicts: u32,
    pauses: u32,
    /// The longest that a worker has had it.
    longest: Micros,
    /// Its next attempt goes by itself, since a line has given it back.
    shuns_line: bool,
    /// Its latest attempt may have seen writes that do not stand: a line's, or some that were rolled back.
    may_be_misled: bool,
    /// Why it is getting nowhere. It completes a sentence that begins with the handler's name.
    obstacle: Option<String>,
}

enum Stage {
    /// It is sent when the leader next comes to it.
    Unsent,
    /// There was no room for it. Only an answer that must be recorded is kept then.
    TurnedAway,
    Paused {
        until: Micros,
    },
    InLine,
    Away(Attempt),
    Returned(Returned),
}

struct Attempt {
    ticket: Ticket,
    /// `None` in a line, whose steps share what they are told.
    told: Option<Told>,
    uses: Vec<RowUse>,
    /// Of the uses.
    bytes: usize,
    reads: usize,
    /// The shard's [version](Executor::version) when the uses so far last held.
    held_at: Option<(u64, usize)>,
    /// When its last read came, and what the reads of that instant have cost.
    burst: (Micros, usize),
    /// `None` if it had to wait for a worker.
    began: Option<Micros>,
}

impl Attempt {
    fn new(ticket: Ticket, told: Option<Told>, began: Option<Micros>) -> Attempt {
        Attempt { ticket, told, uses: vec![], bytes: 0, reads: 0, held_at: None, burst: (0, 0), began }
    }
}

impl Task {
    fn pause(&mut self, why: String, now: Micros) {
        self.stage = Stage::Paused { until: now + (FIRST_PAUSE << self.pauses.min(16)).min(LONGEST_PAUSE) };
        (self.pauses, self.obstacle) = (self.pauses + 1, Some(why));
    }
}

impl RemoteSteps {
    /// After a rollback, a step may come again with another input. What a worker makes of the first is then of no use.
    fn task_for(&mut self, job: &Job, (input, answer): (&Bytes, &Bytes), context: &mut Context) -> u64 {
        let &Job { subject, handler, key, slot, .. } = job;
        if let Some(&number) = self.numbers.get(&subject) {
            let task = &self.tasks[&number];
            if ((task.handler, &*task.key.text, &task.input, &task.answer) == (handler, key, input, answer)
                || (crate::mutant("a-copy-takes-another-inputs-return") && task.handler == handler))
                && task.runner == job.runner
            {
                return number;
            }
            self.remove(number, context);
        }
        let prefix = context.catalog.row_prefix(handler);
        let load = self.loads.entry(prefix).or_default();
        let has_room = load.tasks < MOST_WAITING && has_bytes_for(input.len(), load.bytes, context);
        (load.tasks, load.bytes) = (load.tasks + 1, load.bytes + counted_bytes(input.len()));
        let task = Task {
            subject,
            handler,
            key: Key { prefix, text: key.into() },
            slot,
            input: input.clone(),
            answer: answer.clone(),
            runner: job.runner.clone(),
            then: None,
            touched: context.now,
            stage: if has_room { Stage::Unsent } else { Stage::TurnedAway },
            offer: Offer::new(),
            conflicts: 0,
            pauses: 0,
            longest: 0,
            shuns_line: false,
            may_be_misled: false,
            obstacle: None,
        };
        self.barred.pardon_if_changed(&task, context);
        if let Some(step) = subject.step() {
            context.workers.inherit_harm(handler, step, || rollback::digest_of(&task));
        }
        self.last_number += 1;
        self.numbers.insert(subject, self.last_number);
        self.tasks.insert(self.last_number, task);
        self.last_number
    }

    fn task(&mut self, number: u64) -> &mut Task {
        self.tasks.get_mut(&number).expect("the task is at hand")
    }

    fn remove(&mut self, number: u64, context: &mut Context) {
        self.give_up_attempt(number, context);
        let mut task = self.tasks.remove(&number).expect("the task is at hand");
        self.numbers.remove(&task.subject);
        let load = self.loads.get_mut(&task.key.prefix).expect("the task was counted");
        (load.tasks, load.bytes) = (load.tasks - 1, load.bytes - counted_bytes(task.input.len()));
        self.offers.withdraw(&mut task.offer);
    }

    /// Cancels the task at its worker, if it is away, and gives its uses so far.
    fn give_up_attempt(&mut self, number: u64, context: &mut Context) -> Vec<RowUse> {
        let task = self.task(number);
        let Stage::Away(attempt) = std::mem::replace(&mut task.stage, Stage::Unsent) else { return vec![] };
        context.workers.release(attempt.ticket);
        if attempt.told.is_none() {
            let key = task.key.clone();
            self.call_line_back(&key, number, context);
        }
        attempt.uses
    }
}

impl Executor {
    /// Validates what a worker has returned. If there is nothing yet, or a conflict, the footprint names a task to await.
    pub(super) fn execute_remotely(
        &mut self,
        job: Job,
        (input, answer): (&Bytes, &Bytes),
        context: &mut Context,
    ) -> (Outcome, Footprint) {
        if job.runner == Runner::Nobody {
            let (outcome, footprint, _) =
                self.validate(&job, (input, answer), &Returned::new(vec![], Ok(Ok(answer.clone()))), context);
            return (outcome, footprint);
        }
        let number = self.remote.task_for(&job, (input, answer), context);
        let task = self.remote.task(number);
        if task.then.is_none() {
            match std::mem::replace(&mut task.stage, Stage::Unsent) {
                Stage::Returned(returned) if returned.may_have_read.is_some() && task.may_be_misled => {
                    task.shuns_line = true;
                    job.subject.step().into_iter().for_each(|step| context.workers.pardon(job.handler, step));
                }
                Stage::Returned(returned) => {
                    let (outcome, footprint, holds) = self.validate(&job, (input, answer), &returned, context);
                    let must_wait = footprint.wait_for.is_some() && job.subject.step().is_some();
                    if let Some(step) = job.subject.step().filter(|_| returned.verdict.is_err() && !must_wait) {
                        context.workers.publish_harm(job.handler, step, rollback::digest_of(self.remote.task(number)));
                    }
                    match (holds, must_wait) {
                        (true, false) => self.remote.remove(number, context),
                        (true, true) => self.remote.task(number).stage = Stage::Returned(returned),
                        (false, _) => self.remote.note_conflict(number, &returned.uses, context),
                    }
                    if holds || must_wait {
                        return (outcome, footprint);
                    }
                }
                stage => task.stage = stage,
            }
            let task = self.remote.task(number);
            if matches!(task.stage, Stage::Unsent)
                && job.runner.recorder().is_some_and(|it| context.workers.has_gone(it))
            {
                self.remote.remove(number, context);
                return (Ok(Bytes::new()), Footprint { has_lost_recorder: true, ..Footprint::default() });
            }
            // A task that is put off begins anew, and would lose its counts.
            let may_put_off = task.conflicts + task.pauses == 0 && self.cold_reads.may_put_off(job.subject);
            if matches!(task.stage, Stage::Unsent)
                && let cold_key @ Some(_) = self.send_task(number, !may_put_off, context)
            {
                self.remote.remove(number, context);
                self.cold_reads.count(job.subject);
                return (Ok(Bytes::new()), Footprint { cold_key, ..Footprint::default() });
            }
        }
        (Ok(Bytes::new()), Footprint { task: Some(number), ..Footprint::default() })
    }

    /// Says what to do when the task that a footprint has named is ready.
    pub fn await_worker(&mut self, number: u64, then: Then, context: &mut Context) {
        if let Then::Step(chain) = &then {
            self.report_obstacle(chain, context);
        }
        let task = self.remote.task(number);
        task.touched = context.now;
        match (&task.stage, &mut task.then, &then) {
            (Stage::TurnedAway, _, Then::Step(_) | Then::Ask { .. }) => {
                if let Then::Ask { client, .. } = then {
                    context.respond(client, Response::Unavailable(Unavailable::Overloaded));
                }
                self.remote.remove(number, context);
            }
            // A home times its chain by the copy that comes back, so a mere repeat does not take the first one's place.
            (_, Some(Then::Step(first)), Then::Step(copy))
                if (first.trail.run, first.trail.attempt) == (copy.trail.run, copy.trail.attempt) =>
            {
                if let Fate::Lost(_) = context.fates.prune(&mut first.trail.tag) {
                    task.then = Some(then);
                }
            }
            _ => task.then = Some(then),
        }
    }

    /// Tells the home why its step is getting nowhere with the workers, if that is so.
    pub fn report_obstacle(&mut self, chain: &Handoff, context: &mut Context) {
        let (subject, handler) = (Job::step(chain).subject, next_hop(chain).handler);
        // By its second repeat a chain has waited for longer than a worker takes to restart.
        if chain.resends > 1 && !context.workers.has_worker(handler) {
            report_refusal(
                self.shard,
                chain,
                "waits for a worker, since none that has it is connected".into(),
                context,
            );
        } else if let Some(why) =
            self.remote.numbers.get(&subject).and_then(|it| self.remote.tasks[it].obstacle.clone())
        {
            let scope = scope_of(next_hop(chain).handler, next_hop(chain).slot, context);
            self.report_refusal(chain, why, self.unsaved_in(scope, &context.fates), context);
        }
    }

    #[inline]
    pub fn has_work_from_workers(&self) -> bool {
        !(self.remote.ready.is_empty() && self.remote.due_lines.is_empty())
    }

    /// The next step or query that a worker has returned, or that is to be sent again.
    pub fn next_from_workers(&mut self, context: &mut Context) -> Option<Then> {
        while let Some(number) = self.remote.ready.pop_front() {
            if self.remote.tasks.contains_key(&number) && !self.remote.defer_to_line(number) {
                let task = self.remote.task(number);
                task.touched = context.now;
                if let Some(then) = task.then.take() {
                    return Some(then);
                }
            }
        }
        // Only now do the rows show all that a line's next steps must be told.
        while let Some(key) = self.remote.due_lines.pop_front() {
            self.send_line(&key, context);
        }
        None
    }

    /// Ends the pauses that are over, and drops the tasks that nobody waits for.
    pub fn tend_remote_steps(&mut self, context: &mut Context) {
        let (RemoteSteps { tasks, ready, .. }, now) = (&mut self.remote, context.now);
        let mut unwanted = vec![];
        for (&number, task) in tasks {
            let is_wanted = match &task.then {
                None => now - task.touched < UNCLAIMED_FOR,
                Some(Then::Step(chain)) => !self.state_machine.head.is_over(chain.trail.run),
                Some(Then::Ask { .. }) => now - task.touched < context.settings.request_timeout(),
                Some(_) => true,
            };
            match task.stage {
                _ if !is_wanted => unwanted.push(number),
                Stage::Paused { until } if until > now => {}
                Stage::Paused { .. } | Stage::TurnedAway => {
                    task.stage = Stage::Unsent;
                    ready.push_back(number);
                }
                _ => {}
            }
        }
        unwanted.into_iter().for_each(|number| self.remote.remove(number, context));
        self.remote.barred.forget_old(now);
        self.remote.tend_lines(context);
    }
}
