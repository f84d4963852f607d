//! What a worker says about a step: its reads, and its final reply.

use bytes::Bytes;

use super::{
    Executor, RemoteSteps, Returned, Stage, Then,
    hints::{Offer, Offers},
    validation::{check_cost, cost_of, holds},
};
use crate::{
    Failure, Outcome, Use,
    application::{check_size, shorten},
    code_host::{Access, Refusal},
    context::Context,
    frames::{self, LARGEST_FRAME, Question, ToNode, ToWorker},
    row_key,
    shard::executor::transaction::{Footprint, Transaction},
    wire_uses::{self, Owner, RowUse},
    workers::{Body, NEXT_TRY, Reply, Ticket},
};

/// Each read replays the uses before it, so their cost grows with the square of this.
const MOST_READS: usize = 10_000;
const REASON_BYTES: usize = 4 << 10;

impl Executor {
    pub fn take_reply(&mut self, number: u64, ticket: Ticket, reply: Reply, context: &mut Context) {
        let Some(task) = self.remote.tasks.get(&number) else { return };
        if !matches!(&task.stage, Stage::Away(attempt) if attempt.ticket == ticket) {
            return;
        }
        let verdict = match reply {
            Reply::Message { message, .. } => match self.take_message(number, message, context) {
                Ok(()) => return,
                Err(failure) => Ok(Err(failure)),
            },
            Reply::Restarted => {
                if let Stage::Away(attempt) = &mut self.remote.task(number).stage {
                    *attempt = super::Attempt::new(ticket, attempt.told.take(), None);
                }
                return;
            }
            Reply::NoWorker => return,
            Reply::Returned | Reply::Unknown(_) => {
                self.remote.give_up_attempt(number, context);
                self.remote.task(number).shuns_line = true;
                return self.remote.ready.push_back(number);
            }
            Reply::Unfit(why) => Err(Refusal { why: format!("fits no worker: {why}"), is_loss: true }),
            Reply::Harmful(why) => {
                self.remote.barred.add(task, context.now);
                Err(Refusal { why: format!("{why}; {NEXT_TRY}"), is_loss: false })
            }
        };
        let mut uses = self.remote.give_up_attempt(number, context);
        // The handler saw one state, and writes nothing, so its failure stands as of then. On a busy key no use would outlast the wait.
        let keeps_writes = verdict.as_ref().is_ok_and(|outcome| outcome.as_ref().is_err_and(Failure::keeps_writes));
        if !keeps_writes || check_cost(cost_of(uses.iter())).is_err() {
            uses.clear();
        }
        let task = &self.remote.tasks[&number];
        let may_have_read = Some(self.unsaved_in((task.key.prefix, task.slot), &context.fates));
        self.remote.task(number).stage = Stage::Returned(Returned { may_have_read, ..Returned::new(uses, verdict) });
        self.remote.ready.push_back(number);
    }

    /// A failure ends the attempt where it is. It is the step's outcome, if all that the handler may have read stands.
    fn take_message(&mut self, number: u64, message: ToNode, context: &mut Context) -> Result<(), Failure> {
        if self.remote.call_back_if_out_of_order(number, context) {
            return Ok(());
        }
        let (uses, outcome) = match message {
            ToNode::Read { uses, question } => {
                self.remote.add_uses(number, uses)?;
                return self.answer_read(number, question, context);
            }
            ToNode::Again { why } => {
                self.remote.give_up_attempt(number, context);
                let why = shorten(format!("has failed, and is tried again: {}", &*why), REASON_BYTES);
                self.remote.task(number).pause(why, context.now);
                return Ok(());
            }
            ToNode::Done { uses, output } => (uses, Ok(wire_uses::owned(output))),
            ToNode::Failed { uses, failure } => (uses, Err(Failure::from(failure))),
            _ => unreachable!("the registry passes on only what fits a step"),
        };
        check_cost(cost_of(self.remote.add_uses(number, uses)?.iter()))?;
        match outcome {
            // This may stand in for a reply that no frame could hold, whose writes a line's next step has seen.
            Err(failure) if failure.is_over_limit() => return Err(failure),
            outcome => self.remote.end_attempt(number, outcome, context),
        }
        Ok(())
    }

    /// Answers only if the uses so far still hold, so that a handler never sees two states that did not exist together.
    fn answer_read(&mut self, number: u64, question: Question, context: &mut Context) -> Result<(), Failure> {
        let version = self.version();
        let RemoteSteps { tasks, lines, offers, .. } = &mut self.remote;
        let task = tasks.get_mut(&number).expect("the task is at hand");
        let Stage::Away(attempt) = &mut task.stage else { unreachable!("the worker has the task") };
        let (row, question) =
            Owner { key: &task.key.text, slot: task.slot, prefix: task.key.prefix }.take_question(question)?;
        attempt.reads += 1;
        if attempt.reads > MOST_READS || attempt.bytes > LARGEST_FRAME {
            let most = LARGEST_FRAME >> 20;
            return Err(Failure::over_limit(format!(
                "a worker's step may make {MOST_READS} reads, of {most} MiB in all"
            )));
        }
        let is_here = self.state_machine.slots(&context.layout).contains(task.slot);
        // A worker has no hints after its first read, so the uses that it has sent since then are writes, which always hold.
        let is_unchanged = attempt.held_at.replace(version) == Some(version);
        let mut replayed = attempt.uses.iter().filter(|(other, _)| !is_unchanged || *other == row);
        let spent = if attempt.burst.0 == context.now { attempt.burst.1 } else { 0 };
        attempt.burst = (context.now, spent + attempt.uses.len() / 4 + cost_of(replayed.clone()));
        check_cost(attempt.burst.1)?;
        let unused = &mut Footprint::default();
        let mut state = Transaction::new((&mut self.state_machine, &self.versions), unused, context);
        if !is_here || !replayed.all(|used| holds(used, &mut state) || crate::mutant("a-read-is-answered-unvalidated"))
        {
            let began = if attempt.told.is_some() { attempt.began } else { Some(lines[&task.key].last_heard) };
            task.longest = task.longest.max(began.map_or(0, |began| context.now - began));
            let uses = self.remote.give_up_attempt(number, context);
            self.remote.note_conflict(number, &uses, context);
            self.remote.ready.push_back(number);
            return Ok(());
        }
        let line = lines.get_mut(&task.key).filter(|_| attempt.told.is_none());
        let (offer, told) = line.map_or((&mut task.offer, None), |line| (&mut line.offer, Some(&mut line.told)));
        let used = answer(&row, question, &mut state, (offers, offer), &attempt.uses)?;
        let body = wire_uses::answer_of(&used).and_then(|answer| Body::new(&ToWorker::Value { answer: &answer }));
        let table = row_key::names_of(&row).0;
        let body = body.map_err(|error| Failure::defect(format!("a row of `{table}` cannot be sent: {error}")))?;
        context.workers.answer_read(attempt.ticket, body);
        // A step notes no `get` of a row that it has asked for, so only the next steps of a line can.
        if let Some(told) = told {
            told.insert(row.clone(), if let Use::Get(found) = &used { found.clone() } else { None });
        }
        attempt.bytes += row.len() + used.size();
        attempt.uses.push((row, used));
        Ok(())
    }
}

/// Gives the question back with its answer.
fn answer(
    row: &Bytes,
    mut question: Use,
    state: &mut Transaction,
    (offers, offer): (&mut Offers, &mut Offer),
    earlier: &[RowUse],
) -> Result<Use, Failure> {
    match &mut question {
        Use::Get(found) => *found = state.get(row),
        Use::Take { amount, limit, granted } => *granted = state.take(row, *amount, *limit),
        Use::Used(total) => *total = state.used(row),
        Use::TakeThese { items, granted } => *granted = state.take_these(row, items),
        Use::Taken(count) => *count = state.taken(row),
        Use::TakeAny { count, capacity, granted } => {
            // The worker has dropped its offer, and keeps only what it has taken.
            offers.withdraw(offer);
            for (pool, used) in earlier {
                if let Use::TakeAny { granted: Some(items), .. } = used {
                    offers.add(offer, pool, items.clone());
                }
            }
            let fits = check_size("what the step writes and returns", *count * size_of::<u32>());
            let unoffered = fits.is_ok().then(|| offers.find_unoffered(row, *count, *capacity, state));
            *granted = unoffered
                .filter(|items| items.len() == *count && state.take_these(row, items))
                .or_else(|| state.take_any(row, *count, *capacity));
            if let Some(items) = granted {
                fits?;
                offers.add(offer, row, items.clone());
            }
        }
        Use::Set(_) | Use::Lifetime(_) | Use::GiveBack(_) | Use::PutBack(_) => unreachable!("a write has no answer"),
    }
    Ok(question)
}

impl RemoteSteps {
    /// Notes each use with the answer that the worker went by, and gives all the attempt's uses.
    fn add_uses(&mut self, number: u64, uses: Vec<frames::Use>) -> Result<&[RowUse], Failure> {
        let task = self.tasks.get_mut(&number).expect("the task is at hand");
        let Stage::Away(attempt) = &mut task.stage else { unreachable!("the worker has the task") };
        let told = attempt.told.as_ref().unwrap_or_else(|| &self.lines[&task.key].told);
        for used in uses {
            let (row, mut used) =
                Owner { key: &task.key.text, slot: task.slot, prefix: task.key.prefix }.take_use(used)?;
            let is_possible = match &mut used {
                Use::Get(found) => told.get(&row).map(|told| found.clone_from(told)).is_some(),
                Use::TakeAny { count, capacity, granted: Some(items) } => {
                    items.len() == *count && items.iter().all(|item| (1..=*capacity).contains(item))
                }
                _ => true,
            };
            if !is_possible {
                let table = row_key::names_of(&row).0;
                return Err(Failure::defect(format!(
                    "the worker noted an answer from `{table}` that it was not given"
                )));
            }
            attempt.bytes += row.len() + used.size();
            attempt.uses.push((row, used));
        }
        Ok(&attempt.uses)
    }

    fn end_attempt(&mut self, number: u64, outcome: Outcome, context: &Context) {
        let Stage::Away(attempt) = std::mem::replace(&mut self.task(number).stage, Stage::Unsent) else {
            unreachable!("the worker has the task")
        };
        let mut returned = Returned::new(attempt.uses, Ok(outcome));
        self.ready.push_back(number);
        let began = match attempt.told {
            Some(_) => attempt.began,
            None => Some(self.return_to_line(number, &mut returned, context.now)),
        };
        let (task, took) =
            (self.tasks.get_mut(&number).expect("it is at hand"), began.map_or(0, |it| context.now - it));
        // Admission must not take a slow handler for a queue, since fewer runs would make it no quicker.
        if let Some(Then::Step(chain)) = &mut task.then {
            chain.trail.outside = chain.trail.outside.saturating_add(took.saturating_sub(task.longest) as u32);
        }
        self.habits.learn(task.handler, &returned.uses);
        (task.stage, task.longest, task.obstacle) = (Stage::Returned(returned), task.longest.max(took), None);
    }
}
