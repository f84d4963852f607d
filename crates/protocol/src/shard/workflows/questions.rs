//! Clients that have asked a run a question, and wait for its answer.
//!
//! A question gets in as any signal does. Its client is not told that, and waits here. The action that holds the answer
//! then takes the client to the barrier, with the run's tag. So the question, its steps and its answer share one flush.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Run, Workflows};
use crate::{
    Answer, Micros, Occurrence, Response, RunId, RunOrder, ShardRequest, Trace,
    application::{NewAnswer, question_in_signal},
    context::{Context, Environment},
    history::Summary,
    message::ClientId,
    shard::executor::{Executor, Then},
    speculation::Tag,
    state_machine::{EndedRun, Lifetime, PartWriter, SentSignal, StoredAnswer, Write},
};

struct Asker {
    client: ClientId,
    /// It is made again if a rollback takes the question or its answer.
    request: ShardRequest,
    since: Micros,
}

/// By the run's key, which outlasts an eviction and a `continue_as`, and then by the name and id of the question's signal.
#[derive(Default)]
pub struct Askers {
    waiting: FxHashMap<Bytes, BTreeMap<(String, String), Vec<Asker>>>,
    next_pruning: Micros,
}

impl Askers {
    fn add(&mut self, key: &Bytes, question: (String, String), asker: Asker) {
        let askers = self.waiting.entry(key.clone()).or_default().entry(question).or_default();
        // An ingress sends a request again soon after the first copy. A client that is answered twice hears once.
        askers.pop_if(|last| last.client == asker.client);
        askers.push(asker);
    }

    fn take(&mut self, key: &[u8], question: &(String, String)) -> Vec<Asker> {
        let Some(questions) = self.waiting.get_mut(key) else { return vec![] };
        let askers = questions.remove(question).unwrap_or_default();
        if questions.is_empty() {
            self.waiting.remove(key);
        }
        askers
    }

    /// Has the requests of all who wait for this run looked at again, since the run has ended or is being replayed.
    #[inline]
    pub fn reconsider(&mut self, key: &[u8], executor: &mut Executor, context: &mut Context) {
        if self.waiting.is_empty() {
            return;
        }
        for Asker { client, request, .. } in
            self.waiting.remove(key).into_iter().flat_map(BTreeMap::into_values).flatten()
        {
            executor.wait(Tag::default(), true, Then::Ask { client, request }, context);
        }
    }

    pub fn forget_those_that_gave_up(&mut self, env: &Environment) {
        if self.waiting.is_empty() || env.now < self.next_pruning {
            return;
        }
        let timeout = env.settings.request_timeout();
        self.next_pruning = env.now + timeout;
        self.waiting.retain(|_, questions| {
            questions.retain(|_, askers| {
                askers.retain(|asker| env.now - asker.since < timeout);
                !askers.is_empty()
            });
            !questions.is_empty()
        });
    }
}

/// The name and id of the signal that the order sends, if that is a question.
pub(super) fn question_in(order: &RunOrder) -> Option<(&str, &str)> {
    match order {
        RunOrder::Signal { name, id, .. }
        | RunOrder::UnreadableSignal { name, id, .. }
        | RunOrder::SignalWithStart { name, id, .. } => question_in_signal(name).map(|_| (&**name, &**id)),
        _ => None,
    }
}

/// What a client is told who asks a run that has ended, if that had answered a question with this id.
pub(super) fn answer_of_ended(
    (key, ended): (&[u8], &EndedRun),
    order: &RunOrder,
    executor: &Executor,
    context: &mut Context,
) -> Option<Response> {
    let question = question_in(order)?;
    let run = Lifetime { key, started: Summary::of(&ended.history).started };
    let StoredAnswer { asked, answer } = executor.state_machine().stored_answer(run, question, &mut context.store)?;
    Some(if asked.is_repeated_by(order) { Response::Answered(answer) } else { Response::SignalIdTaken(asked.value) })
}

impl Run {
    pub(super) fn lifetime(&self) -> Lifetime<'_> {
        Lifetime { key: &self.start.key, started: self.summary.started }
    }

    /// Adds the code's new answers to an action. A run's last action needs no line, since nothing replays it.
    #[cold]
    pub(super) fn write_answers(&self, answers: &[NewAnswer], (is_last, stamp): (bool, u32), parts: &mut PartWriter) {
        for NewAnswer { name, id, asked, answer } in answers {
            let body = self.progress.signals.get(name, id).and_then(|signal| signal.body);
            let row = StoredAnswer { asked: SentSignal { value: asked.clone(), body }, answer: answer.clone() };
            parts.set(&StoredAnswer::key(self.lifetime(), (name, id)), false, Some(&row.encode(stamp)));
            if !is_last && !crate::mutant("answer-is-not-journaled") {
                let line = Occurrence::Answered { name: name.clone(), id: id.clone(), answer: answer.clone() };
                parts.write(&Write::Occurred(Box::new(line)));
            }
        }
    }
}

impl Workflows {
    /// For a question that the run, or a predecessor, has in its journal.
    pub(super) fn await_answer(
        &mut self,
        id: RunId,
        (client, request): (ClientId, ShardRequest),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (run, question) = (&self.live[&id], request.run_order().and_then(question_in).expect("it is a question"));
        let (name, question_id) = question;
        let execution = run.progress.phase.execution();
        let known = execution.and_then(|execution| execution.answer_to(name, question_id));
        let mut stored = || executor.state_machine().stored_answer(run.lifetime(), question, &mut context.store);
        let is_unknown = known.is_none();
        let has_unsettled_past = run.progress.lineage.is_some_and(|it| self.live.contains_key(&it.predecessor));
        let answer = match known.unwrap_or_else(|| stored().map(|it| it.answer)) {
            Some(answer) => answer,
            // The action that has just ended the run may hold the answer, whose row is there once that has settled.
            None if run.progress.phase.has_ended() => {
                return executor.wait(run.progress.tag.clone(), false, Then::Ask { client, request }, context);
            }
            None if is_unknown && has_unsettled_past => return executor.ask_again_soon(client, request, context),
            None if is_unknown && execution.is_some() => {
                Answer::Unanswered("the question was asked so long ago that its answer is no longer kept".into())
            }
            None => {
                let question = (name.into(), question_id.into());
                return self.askers.add(&run.start.key, question, Asker { client, request, since: context.now });
            }
        };
        release(run, (client, request), answer, executor, context);
    }

    /// For the answers of the action that has just been logged.
    #[cold]
    pub(super) fn send_answers(
        &mut self,
        id: RunId,
        answers: Vec<NewAnswer>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // Each leaves a past signal too.
        self.retention.new_kept_rows += 2 * answers.len() as u64;
        let run = &self.live[&id];
        for NewAnswer { name, id, answer, .. } in answers {
            let question = (name, id);
            context.trace(|| Trace::Answered { question: question.clone(), answer: answer.clone() });
            for Asker { client, request, .. } in self.askers.take(&run.start.key, &question) {
                release(run, (client, request), answer.clone(), executor, context);
            }
        }
    }
}

/// Sends the answer once all that the run has done so far is durable.
fn release(
    run: &Run,
    (client, request): (ClientId, ShardRequest),
    answer: Answer,
    executor: &mut Executor,
    context: &mut Context,
) {
    let own = executor.fresh_point(context);
    let tag = if crate::mutant("answer-before-the-barrier") { own.into() } else { run.progress.tag.clone().with(own) };
    let then = Then::Respond { client, response: Response::Answered(answer), request: Some(request) };
    executor.wait(tag, !run.progress.unannounced, then, context);
}
