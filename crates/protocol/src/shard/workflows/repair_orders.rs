//! The orders by which an operator [repairs](crate::repair) a run, as its home carries them out.

use bytes::Bytes;

use super::{
    Run, Workflows,
    journal::{journal_of, settled_lines},
    orders::refuse,
    repairs::{Repairs, Unsent},
    sent::{Obstacle, Sent},
};
use crate::{
    CallKey, Event, Outcome, Response, RunId, Unavailable,
    application::{Occurrence, check_size},
    backup::Doubt,
    codec,
    context::{Context, Environment},
    message::{ClientId, LeaderMessage, Return, Trail},
    repair::{ForkPlan, RunJournal},
    shard::executor::Executor,
    state_machine::{
        EndedRun, EvictedRun, KEPT_JOURNAL_BYTES, LastLine, NextTry, Repair, Settlement, Start, Stored, Write,
    },
};

impl Workflows {
    /// Sends the run's chains now, and has their calls end any pause between attempts.
    pub(super) fn retry(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) -> Response {
        let Run { progress, original, .. } = self.run(id);
        let stuck: Vec<_> = progress.sent.iter().filter_map(|sent| sent.stuck_step(&context.catalog)).collect();
        for (position, handler) in stuck {
            context.workers.pardon(handler, crate::StepId { run: *original, position });
        }
        progress.repairs.get_or_insert_default().is_retrying = true;
        let is_troubled = |sent: &mut Sent| sent.obstacle.is_some() || sent.call.is_some();
        self.send_chains(id, is_troubled, executor, context);
        self.run(id).progress.repairs.iter_mut().for_each(|repairs| repairs.is_retrying = false);
        Response::Done
    }

    /// The answer to a settlement that has been taken already, or cannot be.
    pub(super) fn refuse_settlement(
        &self,
        id: RunId,
        (position, outcome, next_try): (u32, &Outcome, Option<&CallKey>),
        env: &Environment,
    ) -> Option<Response> {
        let progress = &self.live[&id].progress;
        let stuck = || progress.sent.iter().filter_map(|sent| sent.stuck_step(&env.catalog));
        let earlier = progress
            .repairs
            .as_ref()
            .and_then(|it| next_try.and_then(|key| it.settlement_of_call(key)).or_else(|| it.settlement_at(position)));
        if let Some(earlier) = earlier {
            let differs = earlier.outcome != *outcome;
            Some(if differs { refuse(&format!("step {position} has been settled otherwise")) } else { Response::Done })
        } else if progress.phase.killing().is_some() {
            Some(refuse("the run has been killed. To end it without its open steps, give `kill --abandon`"))
        } else if progress.phase.running().is_none() {
            Some(refuse("the run is paused in its workflow's own code, and not in a step. Deploy code that fits"))
        } else if next_try.is_some() && position >= progress.journaled_digest.steps {
            Some(refuse(&format!("it has no step {position}")))
        } else if next_try.is_none() && stuck().all(|(stuck, _)| stuck != position) {
            let names = stuck().map(|(at, step)| format!("step {at} `{}`", env.catalog.name_of(step)));
            let others = names.take(8).reduce(|all, name| format!("{all}, {name}")).map_or_else(
                || "A step can be settled a few seconds after its code or its call has begun to fail".into(),
                |names| format!("These are: {names}"),
            );
            Some(refuse(&format!("step {position} is not stuck. {others}")))
        } else {
            let fits = outcome.as_ref().map_or(Ok(()), |result| check_size("the result", result.len()));
            fits.err().map(|failure| Response::Answer(Err(failure)))
        }
    }

    /// Journals a settlement that [`refuse_settlement`](Self::refuse_settlement) has let through, and sends it to its step.
    pub(super) fn settle(
        &mut self,
        id: RunId,
        (position, outcome, next_try): (u32, Outcome, Option<CallKey>),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let progress = &mut self.run(id).progress;
        let sent = progress.sent.iter().find(|sent| match &next_try {
            Some(key) => sent.command.earlier_key.as_deref() == Some(key),
            None => sent.positions().contains(&position),
        });
        let chain = sent.map(|sent| sent.position);
        let is_for_chain = next_try.is_none() && sent.is_some_and(|sent| sent.is_held_by_fork());
        let next_try = next_try.map(|key| NextTry { key, from: chain.unwrap_or(progress.journaled_digest.steps) });
        let settlement = Settlement { position, outcome, is_for_chain, next_try };
        let repairs = progress.repairs.get_or_insert_default();
        repairs.settle(settlement.clone());
        if let Some(sent) = sent.filter(|_| settlement.next_try.is_some()) {
            repairs.note_try(sent.position, &sent.command);
        }
        progress.rider = Some(Box::new(Write::Repair(Box::new(Repair::Settled(settlement)))));
        let origin = self.own_origin(id);
        self.advance(origin, None, executor, context);
        let clear = |sent: &mut Sent| {
            sent.obstacle = None;
            true
        };
        if let Some(chain) = chain {
            self.send_chain((id, chain), clear, executor, context);
        }
    }

    /// Starts a fork, with its signals in the same log entry. If the id is taken, the answer is `Running`.
    pub(super) fn start_fork(
        &mut self,
        client: ClientId,
        key: Bytes,
        plan: &[u8],
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let stored =
            (!self.by_key.contains_key(&key)).then(|| executor.state_machine().stored(&key, &mut context.store));
        let Some(Stored::Nothing(listed)) = stored else { return executor.vouch(client, Response::Running, context) };
        let Ok(ForkPlan { input, fork, signals }) = codec::decode(plan) else {
            return context.respond(client, refuse("the plan of the fork cannot be read"));
        };
        if context.are_disks_short {
            return context.respond(client, Response::Unavailable(Unavailable::DisksFull));
        } else if self.places_taken(context) >= context.settings.live_runs {
            return context.respond(client, Response::Unavailable(Unavailable::Full));
        }
        let start = Start::by_client(key, input, None, listed);
        let id = self.enter_run(&start, executor, context);
        self.begin(id, None, context);
        let progress = &mut self.run(id).progress;
        progress.repairs = Some(Repairs::of_fork(fork, progress.phase.execution()));
        let origin = self.own_origin(id);
        self.advance(origin, Some(Write::Start(Box::new(start))), executor, context);
        for signal in signals.into_iter().filter(|it| matches!(it, Occurrence::Signal { .. })) {
            if !self.run(id).progress.phase.has_ended() {
                self.occur(id, signal, executor, context);
            }
        }
        self.take_place(id, context);
        executor.vouch(client, Response::Done, context);
    }

    pub(super) fn journal_of_live(&mut self, id: RunId, executor: &Executor, context: &Context) -> Response {
        let writes: Vec<_> = journal_of(executor.head(), id).into_iter().map(|(write, _)| write).collect();
        self.slice.spend(writes.len(), context);
        RunJournal::of_live(self.shard, writes).into_response()
    }

    /// A sleeping run is left asleep.
    pub(super) fn journal_of_evicted(
        &mut self,
        run: &EvictedRun,
        executor: &Executor,
        context: &mut Context,
    ) -> Response {
        let Some(saved) = executor.state_machine().read_whole(run, &mut context.store) else {
            return Response::Unavailable(Unavailable::NodeDown);
        };
        let writes: Vec<_> = settled_lines(&saved).map(|(write, _)| write).collect();
        self.slice.spend(writes.len(), context);
        RunJournal::of_live(self.shard, writes).into_response()
    }

    pub(super) fn journal_of_ended(&self, key: &Bytes, run: EndedRun) -> Response {
        let start = Start::by_client(key.clone(), run.input.clone(), None, None);
        RunJournal::of_ended(self.shard, start, run).map_or_else(refuse, RunJournal::into_response)
    }
}

impl Run {
    /// For a fork's open chain with this index.
    pub(super) fn keep_from_sending(
        &mut self,
        (id, index): (RunId, usize),
        unsent: Unsent,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let sent = &mut *self.progress.sent[index];
        match unsent {
            Unsent::Answered(result) => {
                let trail = Trail::new(id, sent.position, &self.start, executor.action_count());
                let trail = Trail { tag: sent.tag.clone(), attempt: self.attempt, ..trail };
                executor.pass_on(id.home, LeaderMessage::Return(Box::new(Return { trail, result })), 0, context);
            }
            Unsent::Held(why) => {
                self.summary.note_pause();
                if sent.obstacle.replace(Obstacle::new(why.clone(), sent.positions().end - 1, true)).is_none() {
                    context.report(Event::Paused { run: id, id: self.start.id().into(), why });
                }
            }
        }
    }

    /// The line that has an ending keep its run's journal, if this one should.
    pub(super) fn last_line(&self, cause: Option<&Write>, outcome: &Outcome, env: &Environment) -> Option<Write> {
        if (outcome.is_ok() && !env.settings.keeps_values) || self.progress.bytes() > KEPT_JOURNAL_BYTES {
            return None;
        }
        let result = match cause {
            Some(Write::Journal { position, result }) => Some((*position, result.clone())),
            _ => None,
        };
        let is_restored = self.start.doubt != Doubt::None || !self.start.terms.is_empty();
        let line =
            LastLine { result, step_digest: self.progress.journaled_digest, original: self.original, is_restored };
        Some(Write::Repair(Box::new(Repair::Kept(line))))
    }
}
