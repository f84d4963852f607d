//! Carrying out the step by which one run sends another [a message](crate::Envelope).
//!
//! The step's dedup record and the receiver's line are logged together, with one tag. So both last or neither does, and a
//! copy of the step gets the same answer after the receiver has ended.

use bytes::Bytes;
use serde_json::value::RawValue;

use super::{
    Workflows,
    children::delegate_child,
    orders::{LARGEST_SIGNAL_BYTES, MOST_UNREAD_SIGNALS},
    phase::Phase,
};
use crate::{
    Envelope, Failure, HandlerId, Micros, Occurrence, Outcome, RunId, RunMessage, RunOrder, SECOND,
    application::{KEY_BYTES, WAKE},
    context::Context,
    message::Handoff,
    shard::executor::{Executor, Footprint},
    shard::refusals::report_refusal,
    state_machine::{Start, Stored},
};

type Message<'a> = RunMessage<&'a RawValue>;

const NULL: Bytes = Bytes::from_static(b"null");
const IS_THERE: Outcome = Ok(Bytes::from_static(b"true"));
/// A stopped shard or an open call keeps an abandoned run's permits from others for no longer. They are promised within 30 s.
const LONGEST_TELLING: Micros = 25 * SECOND;

/// How a run that has not ended takes a message.
enum Reception {
    Now(Option<Occurrence>, Outcome),
    /// The step is dropped, and sent again.
    NoRoom,
    Paused,
}

impl Workflows {
    pub fn take_message(&mut self, mut chain: Box<Handoff>, executor: &mut Executor, context: &mut Context) {
        let input = chain.input.clone();
        let envelope = serde_json::from_slice::<Envelope<&RawValue>>(&input).ok().filter(|it| it.id.len() <= KEY_BYTES);
        let Some(Envelope { workflow, id, message }) = envelope else {
            let why = format!("a workflow's id may have {KEY_BYTES} bytes at most");
            return executor.refuse_step(chain, Failure::defect(why), context);
        };
        let key = Start::key(HandlerId(workflow), &id);
        if let Some(&delegate) = executor.head().share.delegated.get(&key) {
            return delegate_child(chain, delegate, context);
        }
        if matches!(message, RunMessage::Probe(Some(_))) && self.is_just_abandoned(&key, executor, context) {
            return;
        }
        let run = match self.find_receiver(&key, &message, executor, context) {
            Some(Ok(run)) => run,
            Some(Err(outcome)) => return self.answer_message(chain, None, outcome, executor, context),
            None => return,
        };
        if !self.catch_up(run, executor, context) {
            self.run(run).pin(context);
            let soon = executor.fresh_point(context);
            return executor.park(chain, soon.into(), context);
        } else if let Some(doubt) = self.doubt_about_start(run, executor.head()) {
            return executor.park(chain, doubt, context);
        } else if self.run(run).progress.wants_successor() && !chain.trail.tag.points().is_empty() {
            // The successor starts once the run depends on no unsaved work, which a stream of signals would put off for good.
            let unsaved = chain.trail.tag.clone();
            return executor.park(chain, unsaved, context);
        }
        match self.receive(run, &chain, &message, context) {
            Reception::Now(occurrence, outcome) => {
                // That a run is there is never wrong to believe, so a probe does not come to depend on it.
                if outcome != IS_THERE || !matches!(message, RunMessage::Probe(_)) {
                    chain.trail.tag.merge(&self.run(run).progress.tag);
                }
                self.answer_message(chain, occurrence.map(|it| (run, it)), outcome, executor, context);
            }
            Reception::NoRoom => {}
            Reception::Paused => {
                report_refusal(self.shard, &chain, format!("waits for `{id}`, which is paused"), context)
            }
        }
    }

    /// Such a run keeps its permits until every shard has heard of it, and has no limited call of it under way.
    fn is_just_abandoned(&self, key: &Bytes, executor: &Executor, context: &mut Context) -> bool {
        let untold = &executor.head().killed;
        if untold.is_empty() {
            return false;
        } else if let Some(run) = self.by_key.get(key) {
            return untold.contains(run);
        }
        let Stored::Ended(run) = executor.state_machine().stored(key, &mut context.store) else { return false };
        run.ending.outcome.as_ref().is_err_and(Failure::is_killed)
            && self.age(context) < Micros::from(run.ending.ended_at) * SECOND + LONGEST_TELLING
    }

    /// Gives the run in memory, or else the step's outcome. `None` if the step must come again.
    fn find_receiver(
        &mut self,
        key: &Bytes,
        message: &Message,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<Result<RunId, Outcome>> {
        if let Some(&run) = self.by_key.get(key) {
            return Some(Ok(run));
        }
        let id = Start::id_in(key);
        Some(Err(match executor.state_machine().stored(key, &mut context.store) {
            Stored::Nothing(_) => absent(message, Failure::retryable(format!("no workflow has the id `{id}`"))),
            Stored::Evicted(run) if is_for(message, run.original) => match message {
                RunMessage::Probe(_) => IS_THERE,
                _ => return self.has_room_to_reload(context).then(|| self.reload(key, executor, context))?.map(Ok),
            },
            Stored::Evicted(_) | Stored::Ended(_) => absent(message, has_ended(id)),
        }))
    }

    fn receive(&mut self, id: RunId, chain: &Handoff, message: &Message, context: &Context) -> Reception {
        let run = &self.live[&id];
        let (progress, signal_id) = (&run.progress, chain.original_step().to_text());
        let signal = |name: &str, value| Occurrence::Signal { name: name.into(), id: signal_id.clone(), value };
        let refuse = |failure| Reception::Now(None, Err(failure));
        let occurrence = match (message, &progress.phase) {
            _ if progress.phase.has_ended() || !is_for(message, run.original) => {
                return Reception::Now(None, absent(message, has_ended(run.start.id())));
            }
            (RunMessage::Signal { name, value }, phase) => {
                let value = Bytes::copy_from_slice(value.get().as_bytes());
                let (bytes, receiver) = (name.len() + signal_id.len() + value.len(), run.start.id());
                let execution = match phase {
                    _ if bytes > LARGEST_SIGNAL_BYTES => {
                        return refuse(Failure::over_limit("a signal may have 64 KiB at most"));
                    }
                    Phase::Running(running) => &running.execution,
                    Phase::Killing(_) => return refuse(Failure::new(format!("`{receiver}` has been killed"))),
                    _ => return Reception::Paused,
                };
                if !execution.has_room_for_line(bytes) && !execution.wants_successor() {
                    return refuse(Failure::new(format!("the journal of `{receiver}` is full")));
                }
                let order =
                    RunOrder::Signal { name: name.clone(), id: signal_id.clone(), value: value.clone(), body: None };
                let has_room = execution.has_room_for_line(bytes)
                    && !execution.is_inbox_full(MOST_UNREAD_SIGNALS, name)
                    && self.has_room_for(id, &order, context);
                return if has_room { Reception::Now(Some(signal(name, value)), Ok(NULL)) } else { Reception::NoRoom };
            }
            // A limit's dispatcher asks about its holders only while others wait.
            (RunMessage::Probe(Some(_)), Phase::Running(running)) => {
                running.execution.stop_limited_retries_in_place();
                None
            }
            (RunMessage::Probe(_), _) | (_, Phase::Killing(_)) => None,
            (RunMessage::Wake, Phase::Running(it)) if it.execution.is_inbox_full(1, WAKE.name()) => None,
            (RunMessage::Wake, _) => Some(signal(WAKE.name(), NULL)),
            (RunMessage::Permit(step), _) => Some(Occurrence::Permitted { position: step.position }),
            (RunMessage::Cancel, _) => {
                progress.can_be_cancelled().then(|| Occurrence::Cancelled { by: Some(chain.step()) })
            }
        };
        Reception::Now(occurrence, IS_THERE)
    }

    fn answer_message(
        &mut self,
        mut chain: Box<Handoff>,
        received: Option<(RunId, Occurrence)>,
        outcome: Outcome,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        context.fates.prune(&mut chain.trail.tag);
        let footprint = Footprint::of_refusal(&chain.input, &outcome, context);
        let outcome = executor.log_step(&mut chain, outcome, footprint, context);
        if let Some((run, occurrence)) = received {
            let progress = &mut self.run(run).progress;
            progress.tag.merge(&chain.trail.tag);
            progress.unannounced = true;
            self.occur(run, occurrence, executor, context);
        }
        chain.trail.announced = false;
        executor.hand_on(chain, outcome, context);
    }
}

/// Whether the message is meant for the run that was started under this id.
fn is_for(message: &Message, original: RunId) -> bool {
    match *message {
        RunMessage::Permit(step) => step.run == original,
        RunMessage::Probe(run) => run.is_none_or(|run| run == original),
        _ => true,
    }
}

fn absent(message: &Message, why: Failure) -> Outcome {
    if matches!(message, RunMessage::Signal { .. }) { Err(why) } else { Ok(Bytes::from_static(b"false")) }
}

fn has_ended(id: &str) -> Failure {
    Failure::new(format!("`{id}` has ended, and takes no more signals"))
}
