//! Undoing what a workflow has done, when it fails or is cancelled.

use bytes::Bytes;

use super::{Failure, Flow, Step, route::Target};
use crate::{HandlerId, message::ChainResult, value};

#[derive(Default)]
pub(super) struct Debts {
    owed: Vec<(Target, Bytes)>,
    /// Chains that nobody waits for any more. What they owe is known only once they are back.
    abandoned: Vec<Undos>,
}

impl Debts {
    pub fn owed(&self) -> impl Iterator<Item = HandlerId> {
        self.owed.iter().map(|(undo, _)| undo.hop.handler)
    }
}

/// The undos of the chain at one position, each with the number of the step that it undoes.
#[derive(Default)]
pub(super) struct Undos {
    pub position: u32,
    pub input: Bytes,
    pub undos: Vec<(usize, Target)>,
}

struct UnderWay<'a>(&'a Flow, Undos);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        if !self.1.undos.is_empty() {
            self.0.exchange().debts.abandoned.push(std::mem::take(&mut self.1));
        }
    }
}

impl Flow {
    /// Runs the undos of all steps that have succeeded, and returns the first failure among them. They are sent at
    /// once, newest first, and must not rely on one another. A workflow that returns an error does this by itself.
    pub async fn compensate(&self) -> Result<(), Failure> {
        while let Some(undos) = self.pop_abandoned() {
            self.result_owing(undos).await;
        }
        let owed = std::mem::take(&mut self.exchange().debts.owed);
        let sent: Vec<u32> = owed.into_iter().rev().map(|(undo, input)| self.send(undo, input)).collect();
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
        let undo = (self.target(service, handler, key), input);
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

    fn pop_abandoned(&self) -> Option<Undos> {
        self.exchange().debts.abandoned.pop()
    }

    /// Waits for a chain, and owes the undos of those of its steps that succeeded.
    pub(super) async fn result_owing(&self, undos: Undos) -> ChainResult {
        let mut under_way = UnderWay(self, undos);
        let result = self.result(under_way.1.position).await;
        let Undos { input, undos, .. } = &mut under_way.1;
        let owed = undos.drain(..).filter(|(step, _)| *step < result.succeeded as usize);
        self.exchange().debts.owed.extend(owed.map(|(_, undo)| (undo, input.clone())));
        result
    }
}
