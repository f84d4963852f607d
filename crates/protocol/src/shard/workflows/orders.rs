//! What a client can do to a running workflow: signal it, cancel it, resume it, kill it.
//!
//! An order that would change the run first fetches an [`Aim`], so that no copy of one that was refused can act.
//! The answer waits at the barrier. If a rollback takes the order with it, the order is carried out again.

use super::{
    BYTES_OF_A_PLACE, Workflows,
    large_endings::stored_for,
    listing::describe_ended,
    phase::Phase,
    progress::Progress,
    questions::{answer_of_ended, question_in},
};
use crate::{
    Aim, BUILT_IN_SERVICE, Failure, HandlerId, Micros, Response, RunId, RunOrder, SECOND, ShardRequest, Unavailable,
    application::{Execution, KEY_BYTES, Occurrence},
    context::{Context, Environment},
    message::ClientId,
    schedules,
    shard::executor::{Executor, Then},
    state_machine::{Start, Stored, Write},
};

/// A read of a view waits so long for a worker's decision, so that it shows what came of a signal sent just before.
const VIEW_WAITS: Micros = 2 * SECOND;
pub const MOST_UNREAD_SIGNALS: usize = 1_000;
pub const LARGEST_SIGNAL_BYTES: usize = 64 << 10;
const SMALL_SIGNAL_BYTES: usize = 1 << 10;

impl Workflows {
    pub fn take_order(
        &mut self,
        client: ClientId,
        (workflow, id): (HandlerId, String),
        (order, aim): (RunOrder, Option<Aim>),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if id.len() > KEY_BYTES {
            return context.respond(client, Response::NotFound);
        }
        let key = Start::key(workflow, &id);
        let order = match order {
            RunOrder::SignalWithStart { .. } => {
                let Some(signal) = self.start_for_signal(client, &key, (order, aim), executor, context) else { return };
                signal
            }
            RunOrder::ReadStream(read) => return self.read_stream((client, read), key, executor, context),
            RunOrder::Supersede { age, turn } => {
                return self.supersede(client, &key, (age, turn, aim), executor, context);
            }
            RunOrder::Fork { plan } => return self.start_fork(client, key, &plan, executor, context),
            order if would_break_built_in_run(workflow, &order, context) => {
                let why = "this run is the runtime's own, and ends when its schedule is deleted or its queue is empty";
                return context.respond(client, refuse(why));
            }
            order => order,
        };
        let Some(run) = self.unfinished_run(&key, executor, context) else {
            let read = |context: &mut Context| Some(executor.state_machine().stored(&key, &mut context.store));
            return match stored_for(client, &key, read, context) {
                Some(Stored::Ended(ended)) if order == RunOrder::Describe => {
                    let runs = vec![describe_ended(&key, *ended, context)];
                    context.respond(client, Response::Runs { runs, next: None, children: vec![] })
                }
                Some(Stored::Ended(ended)) if order == RunOrder::Journal => {
                    context.respond(client, self.journal_of_ended(&key, *ended))
                }
                Some(Stored::Evicted(run)) if order == RunOrder::Journal => {
                    let response = self.journal_of_evicted(&run, executor, context);
                    executor.vouch(client, response, context)
                }
                Some(Stored::Ended(ended)) => {
                    let answer = answer_of_ended((&key, &ended), &order, executor, context);
                    context.respond(client, answer.unwrap_or_else(|| ended.ending.into_response()))
                }
                Some(Stored::Nothing(_)) => {
                    self.refused_orders.note(&key, &order, &Response::NotFound, context.now);
                    executor.vouch(client, Response::NotFound, context);
                }
                Some(Stored::Evicted(_)) => {
                    self.reload_for_order(client, (workflow, id), (order, aim), executor, context)
                }
                None => {}
            };
        };
        let request = ShardRequest::Order { workflow, id: id.clone(), order: Box::new(order.clone()), aim };
        let progress = &self.run(run).progress;
        let ending = progress.phase.has_ended().then(|| progress.tag.clone());
        if let Some(doubt) = self.doubt_about_start(run, executor.head()).or(ending) {
            return executor.wait(doubt, false, Then::Ask { client, request }, context);
        }
        if let RunOrder::View { name, waits_since } = &order
            && self.run(run).progress.phase.execution().is_some_and(Execution::is_deciding)
            && waits_since.is_none_or(|since| context.now < since + VIEW_WAITS)
        {
            let order = RunOrder::View { name: name.clone(), waits_since: waits_since.or(Some(context.now)) };
            return executor.ask_again_soon(
                client,
                ShardRequest::Order { workflow, id, order: Box::new(order), aim },
                context,
            );
        }
        let is_paused = matches!(self.run(run).progress.phase, Phase::Paused(_));
        let order = if order == RunOrder::Retry && is_paused { RunOrder::Resume } else { order };
        let target = self.aim_for(&key, &order, Some(run), context);
        let has_resumed =
            order == RunOrder::Resume && aim == Some(Aim { execution: self.run(run).rare.resumed_by, ..target });
        let needs_aim = match order {
            RunOrder::Signal { .. } | RunOrder::Cancel | RunOrder::Kill | RunOrder::Abandon => true,
            RunOrder::Settle { .. } => true,
            RunOrder::Resume => !has_resumed,
            _ => false,
        };
        let repeat = match &order {
            RunOrder::Settle { position, outcome, next_try } => {
                self.refuse_settlement(run, (*position, outcome, next_try.as_ref()), context)
            }
            _ => self.answer_to_repeated_signal(run, &order, executor, context),
        };
        let response = match repeat.or_else(|| needs_no_change(&order, &self.run(run).progress)) {
            Some(response) => response,
            None if !self.has_room_for(run, &order, context) => Response::Unavailable(Unavailable::Full),
            None if needs_aim && aim != Some(target) => {
                self.run(run).pin(context);
                return context.respond(client, self.offer_aim(target, &key, &order, context));
            }
            None if order == RunOrder::Resume && !has_resumed && !self.resume(run, target, executor, context) => {
                let request = ShardRequest::Order { workflow, id, order: Box::new(order), aim: Some(target) };
                return executor.ask_again_soon(client, request, context);
            }
            None => self.carry_out(run, order.clone(), executor, context),
        };
        self.refused_orders.note(&key, &order, &response, context.now);
        self.respond_once_durable(run, client, (request, response), executor, context);
    }

    pub(super) fn respond_once_durable(
        &mut self,
        run: RunId,
        client: ClientId,
        (request, response): (ShardRequest, Response),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if response == Response::Done && request.run_order().and_then(question_in).is_some() {
            return self.await_answer(run, (client, request), executor, context);
        } else if matches!(request.run_order(), Some(RunOrder::View { .. })) {
            let then = Then::Respond { client, response, request: Some(request) };
            return executor.wait_after_read(self.run(run).progress.tag.clone(), then, context);
        } else if response == Response::Done
            && matches!(request.run_order(), Some(RunOrder::Signal { .. } | RunOrder::SignalWithStart { .. }))
            && self.lacks_place(run, context)
        {
            return self.hold_for_place(run, super::serial::Unacknowledged::Client(client, request));
        }
        let point = executor.fresh_point(context);
        let tag = self.run(run).progress.tag.clone().with(point);
        executor.wait(tag, false, Then::Respond { client, response, request: Some(request) }, context);
    }

    /// Only a signal must wait for room, since the other orders are how an operator makes some.
    fn reload_for_order(
        &mut self,
        client: ClientId,
        (workflow, id): (HandlerId, String),
        (order, aim): (RunOrder, Option<Aim>),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let is_signal = matches!(order, RunOrder::Signal { .. } | RunOrder::UnreadableSignal { .. });
        if is_signal && !self.has_room_to_reload(context) {
            return context.respond(client, Response::Unavailable(Unavailable::Full));
        }
        let Some(run) = self.reload(&Start::key(workflow, &id), executor, context) else { return };
        self.run(run).pin(context);
        if self.catch_up(run, executor, context) {
            self.take_order(client, (workflow, id), (order, aim), executor, context);
        } else {
            executor.ask_again_soon(client, ShardRequest::Order { workflow, id, order: Box::new(order), aim }, context);
        }
    }

    fn answer_to_repeated_signal(
        &self,
        run: RunId,
        order: &RunOrder,
        executor: &Executor,
        context: &mut Context,
    ) -> Option<Response> {
        let (RunOrder::Signal { name, id, .. } | RunOrder::UnreadableSignal { name, id, .. }) = order else {
            return None;
        };
        let first = self.earlier_signal(run, (name, id), executor, context)?;
        Some(if first.is_repeated_by(order) { Response::Done } else { Response::SignalIdTaken(first.value) })
    }

    /// Signals stay in journals, so they count against the shard's room as starts do. They get more of it, and small
    /// ones more still, since they are what ends the runs that fill it.
    pub(super) fn has_room_for(&mut self, id: RunId, order: &RunOrder, env: &Environment) -> bool {
        let RunOrder::Signal { name, id: signal_id, value, .. } = order else { return true };
        let (run, bytes) =
            (self.live.get_mut(&id).expect("the run is live"), name.len() + signal_id.len() + value.len());
        let adds_a_place =
            (run.start.input.len() + run.progress.held_bytes() + bytes) / BYTES_OF_A_PLACE > run.extra_places;
        let shares = if bytes <= SMALL_SIGNAL_BYTES { 3 } else { 2 };
        let most = shares * env.settings.live_runs;
        // However full the memory is, each run has a little left for its last signals.
        let has_memory = self.room.places_taken(env) < most
            || self.shortages.is_exempt(id)
            || (shares == 3
                && run.gathered + bytes
                    <= *run.rare.gathered_when_full.get_or_insert(run.gathered) + SMALL_SIGNAL_BYTES);
        has_memory && (!adds_a_place || self.extra_places < most)
    }

    /// Says whether the replay is over.
    fn resume(&mut self, id: RunId, aim: Aim, executor: &mut Executor, context: &mut Context) -> bool {
        self.run(id).rare.resumed_by = aim.execution;
        self.release_from_quarantine(id, context);
        self.pardon(id, context);
        self.replay_runs(|run| run == id, executor, context);
        self.catch_up(id, executor, context)
    }

    /// For an order that [`needs_no_change`] has let through.
    pub(super) fn carry_out(
        &mut self,
        id: RunId,
        order: RunOrder,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Response {
        match order {
            RunOrder::Signal { name, id: signal_id, value, body } => {
                let rider = body.map(|body| Write::SignalBody { name: name.clone(), id: signal_id.clone(), body });
                self.run(id).progress.rider = rider.map(Box::new);
                self.occur(id, Occurrence::Signal { name, id: signal_id, value }, executor, context);
            }
            RunOrder::UnreadableSignal { .. } => return refuse("the signal cannot be read"),
            RunOrder::Cancel => self.occur(id, Occurrence::Cancelled { by: None }, executor, context),
            RunOrder::Resume => {
                if let Phase::Paused(why) = &self.run(id).progress.phase {
                    return refuse(&format!("it paused again: {why}"));
                }
            }
            RunOrder::Kill | RunOrder::Abandon => {
                self.kill(id, order == RunOrder::Abandon, executor, context);
                if let Some(ending) = self.run(id).progress.phase.ending().cloned() {
                    return ending.into_response();
                }
            }
            RunOrder::CheckSignal { name, id: signal_id, value } => {
                let is_repeat = self.earlier_signal(id, (&name, &signal_id), executor, context).is_some();
                let is_killed = self.run(id).progress.phase.killing().is_some();
                let checked = match self.run(id).progress.phase.execution() {
                    _ if is_repeat => Ok(()),
                    Some(execution) => execution.check_signal(&name, &value),
                    None if is_killed => Err("the workflow has been killed, and takes no signal".into()),
                    None => return Response::Unavailable(Unavailable::Paused),
                };
                if let Err(why) = checked {
                    return refuse(&why);
                }
            }
            RunOrder::View { name, .. } => {
                let Some(execution) = self.run(id).progress.phase.execution() else {
                    return refuse("the workflow is paused or killed, so its views are not known");
                };
                let value = execution.view(&name).unwrap_or_default();
                return Response::Answer(crate::application::check_size("the view", value.len()).map(|()| value));
            }
            RunOrder::SignalWithStart { .. } => unreachable!("it has become a plain signal"),
            RunOrder::Supersede { .. } | RunOrder::ReadStream(_) | RunOrder::Fork { .. } => {
                unreachable!("it needs no live run")
            }
            RunOrder::Retry => return self.retry(id, executor, context),
            RunOrder::Settle { position, outcome, next_try } => {
                self.settle(id, (position, outcome, next_try), executor, context)
            }
            RunOrder::Journal => return self.journal_of_live(id, executor, context),
            RunOrder::Describe => {
                let report = self.listing().describe_run(id, executor.head(), context);
                self.slice.spend(report.journal.len(), context);
                return Response::Runs { runs: vec![report], next: None, children: vec![] };
            }
        }
        Response::Done
    }
}

/// A schedule's timer may be abandoned, since it stays paused for good if its workflow has left the application. A map's part
/// is like any child.
fn would_break_built_in_run(workflow: HandlerId, order: &RunOrder, env: &Environment) -> bool {
    let is_harmful = matches!(order, RunOrder::Cancel | RunOrder::Kill | RunOrder::Settle { .. })
        || (*order == RunOrder::Abandon && workflow != schedules::TIMER.id);
    is_harmful
        && workflow != crate::application::MAP_PART.id
        && env.catalog.service_of(workflow) == Some(BUILT_IN_SERVICE)
}

/// The answer to an order that has been carried out already, or cannot be.
fn needs_no_change(order: &RunOrder, progress: &Progress) -> Option<Response> {
    match (order, &progress.phase) {
        (RunOrder::Cancel, _) if progress.is_cancelled => Some(Response::Done),
        (RunOrder::Kill, Phase::Killing(_)) => Some(Response::Done),
        (RunOrder::Signal { .. } | RunOrder::Cancel | RunOrder::Resume | RunOrder::Retry, Phase::Killing(_)) => {
            Some(refuse("the workflow has been killed, and ends once its steps under way are closed"))
        }
        (RunOrder::Signal { name, id, value, .. }, Phase::Running(running)) => {
            refuse_signal(name, name.len() + id.len(), value, &running.execution)
        }
        // A pause may end by itself, and a client gives up a signal that is refused.
        (RunOrder::Signal { .. }, _) => Some(Response::Unavailable(Unavailable::Paused)),
        // No replay helps a run that waits for another shard's build.
        (RunOrder::Resume, Phase::Running(_)) => Some(progress.obstacle().map_or(Response::Done, |why| {
            refuse(&format!("it is still paused, and goes on by itself once this is mended: {why}"))
        })),
        _ => None,
    }
}

fn refuse_signal(name: &str, labels: usize, value: &[u8], execution: &Execution) -> Option<Response> {
    if labels + value.len() > LARGEST_SIGNAL_BYTES {
        Some(refuse("a signal may have 64 KiB at most"))
    } else if !execution.has_room_for_line(labels + value.len()) {
        Some(refuse("the workflow's journal is full"))
    } else {
        execution.is_inbox_full(MOST_UNREAD_SIGNALS, name).then_some(Response::Unavailable(Unavailable::Overloaded))
    }
}

pub(super) fn refuse(why: &str) -> Response {
    Response::Answer(Err(Failure::new(why)))
}
