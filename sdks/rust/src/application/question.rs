//! Questions: messages from a client to a running workflow, which replies or refuses.
//!
//! A question travels as a signal whose name begins with `?`, so it is deduplicated, ordered and rolled back as one.
//! [`answers`](super::answers) keeps the books of what has been answered.

use std::marker::PhantomData;

use super::{Answer, Failure, Flow, Value, Workflow, branch::SignalWait, failure::encode_from_client};
use crate::{Layout, Request, RunOrder, door, value};

/// No application's signal has a name that begins with it.
const PREFIX: char = '?';

/// Names a kind of question that clients can ask a workflow, with the types of its value and of its reply.
pub struct Question<V, Reply> {
    name: &'static str,
    types: PhantomData<fn(V) -> Reply>,
}

impl<V: Value, Reply: Value> Question<V, Reply> {
    /// Declares a question. Journals refer to it by its name.
    pub const fn new(name: &'static str) -> Self {
        Question { name, types: PhantomData }
    }

    /// The name that it was declared with.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}

/// The name of the signal that carries this question.
#[doc(hidden)]
pub fn signal_of_question(name: &str) -> String {
    format!("{PREFIX}{name}")
}

/// The name of the question that this signal carries, if it carries one.
#[doc(hidden)]
pub fn question_in_signal(name: &str) -> Option<&str> {
    name.strip_prefix(PREFIX)
}

/// A question that the workflow has taken. Its client waits until the workflow replies, refuses or ends.
#[must_use = "its client waits: call `reply` or `refuse`"]
pub struct Asked<V, Reply> {
    /// What the client sent.
    pub value: V,
    flow: Flow,
    /// The number of its arrival or, in a worker, of the command that took it.
    number: u32,
    reply: PhantomData<fn(Reply)>,
}

impl<V, Reply: Value> Asked<V, Reply> {
    /// Gives the client this reply, once all that led to it is durable. A value that cannot be encoded pauses the run.
    pub fn reply(self, reply: &Reply) {
        let reply = value::encode(reply).unwrap_or_else(|error| panic!("cannot write a question's reply: {error}"));
        self.flow.answer(self.number, Answer::Replied(reply));
    }

    /// Tells the client no, and why. The run goes on.
    ///
    /// The client takes it that nothing has changed. So refuse before any step has changed something, or after its undo.
    pub fn refuse(self, reason: impl ToString) {
        self.flow.answer(self.number, Answer::Refused(reason.to_string()));
    }
}

impl Flow {
    /// Takes the oldest question of this kind that has not been taken, waiting for one if need be. A wait that loses a
    /// race takes none. A question whose value is not a `V` is refused, and the wait goes on.
    pub fn question<V: Value, Reply: Value>(
        &self,
        question: &Question<V, Reply>,
    ) -> impl Future<Output = Result<Asked<V, Reply>, Failure>> {
        let name = question.name;
        let future = async move {
            loop {
                let (number, sent) = self.receive_signal(&signal_of_question(name)).await?;
                match self.decode_sent(&sent) {
                    Ok(value) => return Ok(Asked { value, flow: self.clone(), number, reply: PhantomData }),
                    // It has a field that this build lacks, so it waits for another build.
                    Err(error) if error.is_loss() => {
                        door::pass_on(Failure::defect(format!("question `{name}` is {error}")))
                    }
                    Err(error) => self.answer(number, Answer::Refused(format!("the question is malformed: {error}"))),
                }
            }
        };
        SignalWait { future }
    }

    fn answer(&self, number: u32, answer: Answer) {
        if self.is_in_worker() { self.tell_of_answer(number, &answer) } else { self.exchange().answer(number, answer) }
    }
}

impl<Input: Value, Output: Value> Workflow<Input, Output> {
    /// The request that asks the workflow with this id a question, once for each `question_id`.
    pub fn try_ask<V: Value, Reply: Value>(
        &self,
        layout: &Layout,
        id: &str,
        question: &Question<V, Reply>,
        question_id: &str,
        value: &V,
    ) -> Result<Request, Failure> {
        let (name, value) = (signal_of_question(question.name), encode_from_client(value)?);
        Ok(self.order(layout, id, RunOrder::Signal { name, id: question_id.into(), value, body: None }))
    }

    /// [`try_ask`](Self::try_ask) for tests: it panics if the value cannot be encoded.
    pub fn ask<V: Value, Reply: Value>(
        &self,
        layout: &Layout,
        id: &str,
        question: &Question<V, Reply>,
        question_id: &str,
        value: &V,
    ) -> Request {
        self.try_ask(layout, id, question, question_id, value).expect("the value can be encoded")
    }
}
