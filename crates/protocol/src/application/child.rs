//! Workflows that run other workflows.
//!
//! To its parent, a child is a chain of one step. So it starts, and its result comes back, before anything is saved.

use std::{collections::BTreeMap, future::poll_fn, task::Poll};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Failure, Flow, Value, Workflow,
    failure::{decode_result, encode_for_child},
    route::{InputType, Target},
};
use crate::{Outcome, codec, state_machine::Start, value::Reader};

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
    /// Starts a workflow under `id`, or joins the one that has that id and an equal input, and waits for its end.
    /// Cancelling this workflow cancels a child that it started, and only stops waiting for one that it joined.
    pub async fn child<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
    ) -> Result<Output, Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        let target = self.child_target(workflow, id);
        let step = self.child_step(id, encode_for_child(input)?, Purpose::AwaitEnd);
        self.admit_child(id, &step.input).await;
        let position = self.send(target, codec::encode(&step));
        let cancel = ChildStep { purpose: Purpose::Cancel, awaited_at: Some(position), ..step };
        self.exchange().children.insert(position, Some((target, cancel)));
        let _awaited = Awaited(self, position);
        let outcome: Outcome = poll_fn(|context| {
            let Poll::Ready(result) = self.poll_result(position, context) else {
                self.check_cancelled().unwrap_or_else(|_| self.cancel_child(position));
                return Poll::Pending;
            };
            Poll::Ready(result.outcome)
        })
        .await;
        Ok(decode_result(&outcome?, position))
    }

    /// Like [`child`](Self::child), but waits only until the workflow has started, and never cancels it.
    pub async fn spawn<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        input: &Input,
    ) -> Result<(), Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        let step = self.child_step(id, encode_for_child(input)?, Purpose::Start);
        self.admit_child(id, &step.input).await;
        let position = self.send(self.child_target(workflow, id), codec::encode(&step));
        self.exchange().children.insert(position, None);
        self.result(position).await.outcome.map(drop)
    }

    fn child_step(&self, id: &str, input: Bytes, purpose: Purpose) -> ChildStep {
        let parent_key = Start::key(self.shared.workflow, self.id());
        ChildStep { id: id.into(), input, purpose, awaited_at: None, parent_key }
    }

    fn cancel_child(&self, position: u32) {
        let cancel = self.exchange().children.get_mut(&position).and_then(Option::take);
        cancel.into_iter().for_each(|(target, step)| _ = self.send(target, codec::encode(&step)));
    }

    pub(super) fn cancel_children(&self) {
        let positions: Vec<u32> = self.exchange().children.keys().copied().collect();
        positions.into_iter().for_each(|position| self.cancel_child(position));
    }

    fn child_target<Input: Value, Output>(&self, workflow: &Workflow<Input, Output>, id: &str) -> Target {
        self.target(workflow.service, workflow.id, id, InputType::Child(Reader::of::<Input>()))
    }
}
