//! Workflows that run other workflows.
//!
//! To its parent, a child is a chain of one step. So it starts, and its result comes back, before anything is saved.

use std::{borrow::Cow, collections::BTreeMap, future::poll_fn};

use bytes::Bytes;
use futures_util::TryFutureExt;
use serde::{Deserialize, Serialize};

use super::{
    ChildId, Failure, Flow, Value, Workflow,
    branch::Own,
    child_twins::ChildInput,
    compensation::Round,
    failure::{decode_result, encode},
    in_worker::full_name,
    route::{InputType, Target},
};
use crate::{Outcome, codec, row_key, value::Reader};

/// The input of a step that is a workflow. Whatever its purpose, it first starts the child unless that exists, so the
/// order in which two of these arrive does not matter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct ChildStep {
    pub id: String,
    pub input: Bytes,
    pub purpose: Purpose,
    /// In a cancellation, the position of the step that waited for the child.
    pub awaited_at: Option<u32>,
    /// The parent's workflow and id, which a later run may have too.
    pub parent_key: Bytes,
    /// Whether it may join a workflow that another run or a client has started.
    pub may_join: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum Purpose {
    Start,
    AwaitEnd,
    Cancel,
}

/// The children that have not answered yet, by position, each with the step that would cancel it.
pub(super) type Children = BTreeMap<u32, Option<(Target, ChildStep)>>;

/// A child whose parent waits for it. If the parent stops waiting, the child is cancelled.
struct Awaited<'a>(&'a Flow, u32);

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.cancel_child(self.1);
    }
}

impl Flow {
    /// Starts a workflow and waits for its end. Cancelling this workflow cancels the child.
    ///
    /// With `None` for `id`, the child gets an id that is derived from this run's. Give one only if others must find the
    /// child by it. That fails if anyone but this run has taken the id, unless the handle is [`joining`](Self::joining).
    pub fn child<'a, Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: impl ChildId<'a>,
        input: &Input,
    ) -> impl Future<Output = Result<Output, Failure>> {
        let (built, id) = (self.round(), id.given());
        let future = async move {
            let (position, output) = self.begin_child(built, workflow, id, input, Purpose::AwaitEnd).await?;
            Ok(decode_result(&output, position, Some(self)))
        };
        Own { future }
    }

    /// Like [`child`](Self::child), but waits only until the workflow has started, and never cancels it.
    pub fn spawn<'a, Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: impl ChildId<'a>,
        input: &Input,
    ) -> impl Future<Output = Result<(), Failure>> {
        let (built, id) = (self.round(), id.given());
        Own { future: self.begin_child(built, workflow, id, input, Purpose::Start).map_ok(drop) }
    }

    /// A handle whose [`child`](Self::child) and [`spawn`](Self::spawn) join a workflow that someone else has started under
    /// that id, with an equal input. If that has ended, the work is not done again. Giving up the wait does not cancel it.
    pub fn joining(&self) -> Flow {
        Flow { may_join: true, ..self.clone() }
    }

    async fn begin_child<Input: Value, Output: Value>(
        &self,
        built: Round,
        workflow: &Workflow<Input, Output>,
        id: Option<&str>,
        input: &Input,
        purpose: Purpose,
    ) -> Result<(u32, Bytes), Failure> {
        if self.is_in_worker() {
            let name = full_name(workflow.service, workflow.name);
            return Box::pin(self.ask_for_child(built, (name, id), || encode(input), purpose)).await;
        }
        let id = &*id.map_or_else(|| self.next_child_id().into(), Cow::Borrowed);
        self.run_child(built, || self.child_target(workflow, id), id, || encode(input), purpose).await
    }

    /// Gives the child's position and its answer.
    pub(super) async fn run_child(
        &self,
        built: Round,
        target: impl FnOnce() -> Target,
        id: &str,
        input: impl FnOnce() -> Outcome,
        purpose: Purpose,
    ) -> Result<(u32, Bytes), Failure> {
        self.prepare_to_ask(built).await?;
        let step = self.child_step(id, input()?, purpose);
        self.admit_child(id, &step.input).await;
        let target = target();
        let child = ChildInput { workflow: target.hop.handler, input: step.input.clone() };
        let passes_losers = self.clear_child(built, &child, purpose).await?;
        let position = self.send(&target, codec::encode(&step));
        self.exchange().enter_last_command(&[], Some(&step));
        self.exchange().ledger.entry(position).into_iter().for_each(|child| child.has_passed_losers = passes_losers);
        let cancel = ChildStep { purpose: Purpose::Cancel, awaited_at: Some(position), ..step };
        self.exchange().rare.children.insert(position, (purpose == Purpose::AwaitEnd).then_some((target, cancel)));
        let _awaited = Awaited(self, position);
        Ok((position, self.answer_of_child(position).await?))
    }

    async fn answer_of_child(&self, position: u32) -> Outcome {
        let retry = self.exchange().retry.clone();
        retry.iter().for_each(|retry| retry.note_sent());
        let result = poll_fn(|context| {
            let polled = self.poll_result(position, context);
            if polled.is_pending() && self.exchange().inbox.is_cancelled && !self.is_shielded {
                self.cancel_child(position);
            }
            polled
        })
        .await;
        retry.iter().for_each(|retry| retry.note_answer(result.succeeded > 0, &result.outcome));
        self.exchange().hand_over([position]);
        result.outcome.or_else(Failure::into_output)
    }

    pub(super) fn child_step(&self, id: &str, input: Bytes, purpose: Purpose) -> ChildStep {
        let parent_key = row_key::of_run(self.shared.workflow, &self.shared.id);
        ChildStep { id: id.into(), input, purpose, awaited_at: None, parent_key, may_join: self.may_join }
    }

    fn cancel_child(&self, position: u32) {
        let cancel = self.exchange().rare.children.get_mut(&position).and_then(Option::take);
        if let Some((target, step)) = cancel {
            self.accounted_for().send(&target, codec::encode(&step));
            self.exchange().permits.note_given_up(position);
            self.exchange()
                .rare
                .cancelled_children
                .insert(position, ChildInput { workflow: target.hop.handler, input: step.input });
            self.exchange().ledger.entry(position).into_iter().for_each(|child| child.is_cancelled = true);
        }
    }

    pub(super) fn cancel_children(&self) {
        let positions: Vec<u32> = self.exchange().rare.children.keys().copied().collect();
        positions.into_iter().for_each(|position| self.cancel_child(position));
    }

    pub(super) fn child_target<Input: Value, Output>(&self, workflow: &Workflow<Input, Output>, id: &str) -> Target {
        self.target(workflow.service, workflow.id, id, InputType::Child(Reader::of::<Input>()))
    }
}
