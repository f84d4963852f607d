//! Undoing what a workflow has done, when it fails or is cancelled.

use bytes::Bytes;

use super::{
    Failure, Flow, Step,
    route::{InputType, Target},
};
use crate::{
    HandlerId,
    message::ChainResult,
    value::{self, Reader},
};

#[derive(Default)]
pub(crate) struct Debts {
    owed: Vec<(Target, Bytes)>,
    /// Of chains whose results the code has not taken. What they owe is known only from those.
    pending: Vec<Undos>,
    /// The positions of those among them that nobody waits for any more.
    abandoned: Vec<u32>,
    /// The positions at which undos have been sent.
    sent: Vec<u32>,
}

impl Debts {
    pub fn owed(&self) -> impl Iterator<Item = HandlerId> {
        self.owed.iter().map(|(undo, _)| undo.hop.handler)
    }

    /// Each undo that is owed if its step has succeeded, with its chain's position and the step's number there.
    pub fn pending(&self) -> impl Iterator<Item = (u32, u32, HandlerId)> {
        self.pending.iter().flat_map(|Undos { position, undos, .. }| {
            undos.iter().map(|(step, undo)| (*position, *step as u32, undo.hop.handler))
        })
    }

    pub fn sent(&self) -> &[u32] {
        &self.sent
    }

    fn settle(&mut self, position: u32, succeeded: u32) {
        let Some(found) = self.pending.iter().rposition(|undos| undos.position == position) else { return };
        let Undos { input, undos, .. } = self.pending.remove(found);
        let owed = undos.into_iter().filter(|(step, _)| *step < succeeded as usize);
        self.owed.extend(owed.map(|(_, undo)| (undo, input.clone())));
    }
}

/// The undos of the chain at one position, each with the number of the step that it undoes.
pub(super) struct Undos {
    pub position: u32,
    pub input: Bytes,
    pub undos: Vec<(usize, Target)>,
}

/// Abandons the chain at this position, if it is dropped with one.
struct UnderWay<'a>(&'a Flow, Option<u32>);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        if let Some(position) = self.1 {
            self.0.exchange().debts.abandoned.push(position);
        }
    }
}

impl Flow {
    /// Runs the undos of all steps that have succeeded, and returns the first failure among them. They are sent at
    /// once, newest first, and must not rely on one another. A workflow that returns an error does this by itself.
    pub async fn compensate(&self) -> Result<(), Failure> {
        self.begin_wait().await;
        self.run_undos().await
    }

    pub(super) async fn run_undos(&self) -> Result<(), Failure> {
        while let Some(position) = self.pop_abandoned() {
            self.settle_debts(position).await;
        }
        let owed = std::mem::take(&mut self.exchange().debts.owed);
        let sent: Vec<u32> = owed.into_iter().rev().map(|(undo, input)| self.send(undo, input)).collect();
        self.exchange().debts.sent.extend(&sent);
        let mut all = Ok(());
        for position in sent {
            all = all.and(self.result(position).await.outcome.map(drop));
        }
        all
    }

    /// Adds any step, even an effect, to what [`compensate`](Self::compensate) will run. An input that cannot be
    /// encoded pauses the run, since failing it would leave the step with no undo.
    pub fn undo_with<S: Step>(&self, step: &S, key: &str, input: &S::Input) {
        let (service, handler) = step.address();
        let input = value::encode(input).unwrap_or_else(|error| panic!("{error}"));
        let undo = (self.target(service, handler, key, InputType::Step(Reader::of::<S::Input>())), input);
        let mut exchange = self.exchange();
        if exchange.usage.add_undo(undo.1.len()) {
            exchange.debts.owed.push(undo);
        }
    }

    /// Fails if the workflow has been cancelled. Every step, child, sleep and wait for a signal begins with this.
    pub fn check_cancelled(&self) -> Result<(), Failure> {
        if self.exchange().inbox.is_cancelled && !self.is_shielded { Err(Failure::cancelled()) } else { Ok(()) }
    }

    /// A handle that takes no notice of cancellation, for work that must be finished once it is begun.
    pub fn shielded(&self) -> Flow {
        Flow { is_shielded: true, ..self.clone() }
    }

    fn pop_abandoned(&self) -> Option<u32> {
        self.exchange().debts.abandoned.pop()
    }

    /// Waits for a chain, and owes the undos of those of its steps that succeeded.
    pub(super) async fn result_owing(&self, undos: Undos) -> ChainResult {
        let position = undos.position;
        if undos.undos.is_empty() {
            return self.result(position).await;
        }
        self.exchange().debts.pending.push(undos);
        self.settle_debts(position).await
    }

    async fn settle_debts(&self, position: u32) -> ChainResult {
        let mut under_way = UnderWay(self, Some(position));
        let result = self.result(position).await;
        under_way.1 = None;
        self.exchange().debts.settle(position, result.succeeded);
        result
    }
}
