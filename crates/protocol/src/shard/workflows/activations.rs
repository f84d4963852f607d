//! Takes the activations of remote runs to workers, and their decisions to the journal.
//!
//! An open activation follows from the journal, as a timer does, so a rollback or a new leader sends it again by replaying.
//! A decision that is accepted waits among the alarms, and so is logged only when the shard has room. A large one that comes
//! while the home is short of memory is dropped: its run waits in line, and a worker is then asked again.

use std::sync::Arc;

use super::{
    Run, Workflows,
    phase::Phase,
    worker_waits::{Activations, AtWorker},
};
use crate::{
    Failure, MILLISECOND, Occurrence, RunId, StepId,
    application::proxy::{Names, Terms},
    codec,
    context::Context,
    frames::{self, Command, ToNode},
    shard::executor::{Executor, SMALL_RESULT_BYTES},
    workers::{Body, Kind, Origin, Reply, Ticket, WorkerInfo},
};

/// With these, every leader makes the same request of one history.
const NO_TERMS: Terms = Terms { time_ms: 0, seed: [0; 16], is_start: true };

/// Whether the newest of a reply's decisions is worth asking for again, in place of keeping it.
fn is_large(decisions: &[Vec<Command>]) -> bool {
    decisions.last().is_some_and(|it| frames::write_body(it).is_ok_and(|body| body.len() > SMALL_RESULT_BYTES))
}

impl Workflows {
    /// Sends the run's open activation, unless that is with a worker already.
    pub(super) fn activate(&mut self, id: RunId, context: &mut Context) {
        if !context.catalog.has_remote() {
            return;
        }
        let Some(Run { start, progress, .. }) = self.live.get_mut(&id) else { return };
        let Phase::Running(running) = &mut progress.phase else { return };
        if !running.execution.history().is_some_and(|history| history.needs_worker())
            || running.at_worker.as_ref().is_some_and(|it| it.terms.is_some())
        {
            return;
        }
        let (handler, catalog) = (start.workflow(), context.catalog.clone());
        if running.execution.hold_for_new_limit(&catalog) {
            return self.set_alarm(id, context);
        } else if !context.workers.has_worker(handler) {
            running.at_worker = None;
            self.activations.without_worker.insert(id);
            // It is no work for the cluster until a worker connects.
            return self.leave_place(id, context);
        }
        let time_ms = context.wall_time().max(running.execution.latest_time()) / MILLISECOND;
        let mut terms = Terms { time_ms, seed: context.random.u128(..).to_be_bytes(), is_start: false };
        let keeps_old_rules = running.execution.keeps_old_rules();
        let history = running.execution.history().expect("its code is in workers");
        let name = catalog.remote(handler).map_or("", |remote| &remote.name);
        let body =
            |terms| history.request(name, start.id(), terms, keeps_old_rules).and_then(|request| Body::new(&request));
        if let Some(kept) = &mut running.at_worker
            && body(terms).is_ok_and(|body| context.workers.activate(kept.ticket, body))
        {
            kept.terms = Some(terms);
            return;
        }
        terms.is_start = true;
        let step = StepId { run: id, position: 0 };
        context.workers.inherit_harm(handler, step, || body(NO_TERMS).map_or(0, |body| body.digest()));
        let (body, build) = (body(terms), history.build());
        drop(history);
        let body = match body {
            Ok(body) => body,
            Err(why) => return self.pause_remote(id, format!("no worker can be sent its history: {why}"), context),
        };
        let step = Some(step);
        let ticket =
            context.workers.send(Origin { shard: self.shard, kind: Kind::Run, handler, step, note: 0 }, body, build);
        let Activations { ended, without_room, .. } = &mut self.activations;
        running.at_worker =
            ticket.map(|ticket| Box::new(AtWorker { ticket, terms: Some(terms), ended: ended.clone() }));
        without_room.extend(ticket.is_none().then_some(id));
    }

    /// A reply for an earlier execution of the run is ignored.
    pub fn worker_replied(&mut self, ticket: Ticket, origin: Origin, reply: Reply, context: &mut Context) {
        if self.searches.sleeper_checks.is_open(ticket) {
            return self.searches.sleeper_checks.take_reply(ticket, reply, context);
        }
        let Some(id) = origin.step.map(|step| step.run) else { return self.trials.take_reply(ticket, reply, context) };
        let Some(Phase::Running(running)) = self.live.get_mut(&id).map(|run| &mut run.progress.phase) else { return };
        let Some(at_worker) = running.at_worker.take_if(|it| it.ticket == ticket) else { return };
        match reply {
            Reply::Message { message: ToNode::Decision { commands }, worker } => {
                if let Some(shortage) = self.shortage_for(id, 0, context).filter(|_| is_large(&commands)) {
                    return self.join_line(id, shortage, context);
                }
                self.take_decision(id, at_worker, commands, (&origin, &worker), context);
                self.count_accepted_decision(id);
            }
            Reply::Message { message: ToNode::Failed { failure, .. }, .. } => {
                let why = format!("its worker could not send its decision: {}", Failure::from(failure));
                self.pause_until_deploy(id, why, context);
            }
            Reply::Unfit(why) => self.pause_until_deploy(id, why, context),
            Reply::Harmful(why) => {
                self.publish_harm(id, context);
                let name = context.catalog.name_of(origin.handler);
                let why = format!("`{name}` {why}; it is tried again on another build, or if you resume it");
                self.pause_until_deploy(id, why, context);
            }
            // A request that found no worker is made anew for the next, which must not be told a time long past.
            _ => drop(at_worker),
        }
        self.activate(id, context);
    }

    fn publish_harm(&self, id: RunId, context: &mut Context) {
        let Run { start, progress, .. } = &self.live[&id];
        let name = context.catalog.remote(start.workflow()).map_or("", |remote| &remote.name);
        if let Some(execution) = progress.phase.execution()
            && let keeps_old_rules = execution.keeps_old_rules()
            && let Some(history) = execution.history()
            && let Ok(body) = history.request(name, start.id(), NO_TERMS, keeps_old_rules).and_then(|it| Body::new(&it))
        {
            context.workers.publish_harm(start.workflow(), StepId { run: id, position: 0 }, body.digest());
        }
    }

    fn take_decision(
        &mut self,
        id: RunId,
        mut at_worker: Box<AtWorker>,
        commands: Vec<Vec<Command>>,
        (origin, worker): (&Origin, &WorkerInfo),
        context: &mut Context,
    ) {
        let (Some(terms), Phase::Running(running)) = (at_worker.terms.take(), &mut self.run(id).progress.phase) else {
            return;
        };
        let names = Names { catalog: &context.catalog, layout: &context.layout };
        match running.execution.accept_decision(commands, (terms, &worker.build), names) {
            Ok(()) => {
                running.at_worker =
                    running.execution.history().is_some_and(|it| it.has_kept_reply()).then_some(at_worker);
                self.set_alarm(id, context);
            }
            Err(why) => context.workers.misfit(origin, worker, &why),
        }
    }

    /// Decisions may come faster than the log takes them, so each fills the room from the moment that it is kept.
    fn count_accepted_decision(&mut self, id: RunId) {
        let Run { progress, gathered, .. } = self.live.get_mut(&id).expect("the run is live");
        let size = progress.phase.execution().and_then(|it| Some(codec::size(it.history()?.accepted()?)));
        self.room.gather(gathered, progress.held_bytes() + size.unwrap_or(0));
    }

    /// For a run whose alarm is that of an accepted decision.
    pub(super) fn journal_decision(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let execution = self.run(id).progress.phase.execution();
        let decision = execution.and_then(|it| it.history()?.accepted().cloned()).expect("it has been accepted");
        self.occur(id, Occurrence::Decided(decision), executor, context);
    }

    fn pause_remote(&mut self, id: RunId, why: String, context: &mut Context) {
        self.pause(id, why, context);
        self.set_alarm(id, context);
        self.shortages.leave_lines(id);
        self.leave_place(id, context);
    }

    fn pause_until_deploy(&mut self, id: RunId, why: String, context: &mut Context) {
        self.pause_remote(id, why, context);
        self.activations.paused.insert(id);
    }

    /// An operator has resumed the run.
    pub(super) fn pardon(&self, run: RunId, context: &mut Context) {
        context.workers.pardon(self.live[&run].start.workflow(), StepId { run, position: 0 });
    }

    /// A worker has connected, or the thread's queue may have room.
    pub fn workers_changed(&mut self, is_new_worker: bool, context: &mut Context) {
        let Activations { without_room, without_worker, tried_with, .. } = &mut self.activations;
        if is_new_worker {
            without_room.append(without_worker);
            *tried_with = None;
            self.searches.sleeper_checks.forget_results();
        }
        // Each try encodes a history, so a workflow whose queue is full is not tried again.
        let mut full = vec![];
        for id in std::mem::take(without_room) {
            let Some(workflow) = self.live.get(&id).map(|run| run.start.workflow()) else { continue };
            if full.contains(&workflow) {
                self.activations.without_room.insert(id);
                continue;
            }
            self.activate(id, context);
            full.extend(self.activations.without_room.contains(&id).then_some(workflow));
        }
    }

    pub(super) fn forget_dropped_runs(&mut self, context: &mut Context) {
        self.activations.ended.borrow_mut().drain(..).for_each(|ticket| context.workers.release(ticket));
    }

    /// Replays the runs that no worker fitted, if one may now.
    pub(super) fn try_new_builds(&mut self, executor: &mut Executor, context: &mut Context) {
        let before = self.activations.tried_with.replace(context.catalog.clone());
        if self.activations.paused.is_empty() || before.is_some_and(|it| Arc::ptr_eq(&it, &context.catalog)) {
            return;
        }
        let mut paused = std::mem::take(&mut self.activations.paused);
        paused.retain(|id| self.live.get(id).is_some_and(|run| matches!(run.progress.phase, Phase::Paused(_))));
        self.replay_runs(|id| paused.contains(&id), executor, context);
    }
}
