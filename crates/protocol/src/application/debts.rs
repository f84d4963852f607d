//! The undos that a run owes. One leaves these books only when it has succeeded.
//!
//! Results are entered as they arrive, not as the code takes them, since code that waits for an undo may be dropped.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{Failure, route::Target};
use crate::{HandlerId, message::ChainResult};

#[derive(Default)]
pub(crate) struct Debts {
    /// Not sent yet, or refused in a way that may pass.
    owed: Vec<Debt>,
    sent: BTreeMap<u32, Debt>,
    /// Those that must not be sent again: they were refused for good, or may have acted.
    failed: Vec<Debt>,
    /// Those that were named past a limit, and could not be kept.
    unkept: BTreeSet<HandlerId>,
    /// Of chains whose results the code has not taken. What they owe is known only from those.
    pending: Vec<Undos>,
    /// The positions of those among them that nobody waits for any more.
    pub(super) abandoned: Vec<u32>,
    /// How many undos have been named apart from any chain.
    pub(super) named: u32,
}

pub(super) struct Debt {
    pub undo: Target,
    pub input: Bytes,
    /// Set while it is not known whether the step that it undoes is over.
    naming: Option<Naming>,
    /// Where it was last sent, and what came of that.
    failure: Option<(u32, Failure)>,
}

#[derive(Clone, Copy)]
struct Naming {
    number: u32,
    /// Of the run's next step at the time.
    position: u32,
}

/// The undos of the chain at one position, each with the number of the step that it undoes.
pub(super) struct Undos {
    pub position: u32,
    pub input: Bytes,
    pub undos: Vec<(usize, Target)>,
}

impl Debts {
    pub fn not_run(&self) -> impl Iterator<Item = HandlerId> {
        let untried = self.owed.iter().filter(|debt| debt.failure.is_none());
        untried.map(|debt| debt.undo.hop.handler).chain(self.unkept.iter().copied())
    }

    /// Each undo whose last try failed, with that try's position. Those that are final come first.
    pub fn failures(&self) -> impl Iterator<Item = (u32, HandlerId, &Failure)> {
        self.failed.iter().chain(&self.owed).filter_map(|Debt { undo, failure, .. }| {
            failure.as_ref().map(|(position, failure)| (*position, undo.hop.handler, failure))
        })
    }

    /// Each undo that is owed if its step has succeeded, with its chain's position and the step's number there.
    pub fn pending(&self) -> impl Iterator<Item = (u32, u32, HandlerId)> {
        self.pending.iter().flat_map(|Undos { position, undos, .. }| {
            undos.iter().map(|(step, undo)| (*position, *step as u32, undo.hop.handler))
        })
    }

    pub(super) fn name(&mut self, undo: Target, input: Bytes, position: u32) {
        self.owed.push(Debt { undo, input, naming: Some(Naming { number: self.named, position }), failure: None });
        self.named += 1;
    }

    pub(super) fn cannot_keep(&mut self, undo: HandlerId) {
        self.unkept.insert(undo);
    }

    /// The position at which the oldest undo was named whose step is not known.
    pub(super) fn first_naming(&self) -> Option<u32> {
        self.owed.iter().find_map(|debt| Some(debt.naming?.position))
    }

    pub(super) fn expect(&mut self, undos: Undos) {
        self.pending.push(undos);
    }

    /// For a replayed chain that first left with another input than its code now gives it.
    pub(super) fn keep_input(&mut self, position: u32, input: &Bytes) {
        if let Some(undos) = self.pending.iter_mut().rfind(|undos| undos.position == position) {
            undos.input = input.clone();
        }
    }

    /// The code is gone, though a future that it leaked may never have been dropped.
    pub(super) fn abandon_all(&mut self) {
        self.abandoned = self.pending.iter().map(|undos| undos.position).collect();
    }

    pub(super) fn settle(&mut self, position: u32, succeeded: u32) {
        let Some(found) = self.pending.iter().rposition(|undos| undos.position == position) else { return };
        let Undos { input, undos, .. } = self.pending.remove(found);
        let owed = undos.into_iter().filter(|(step, _)| *step < succeeded as usize);
        self.owed.extend(owed.map(|(_, undo)| Debt { undo, input: input.clone(), naming: None, failure: None }));
    }

    pub(super) fn owed(&self) -> usize {
        self.owed.len()
    }

    /// All that is owed, but for what was named after the first so many: their steps may be under way.
    pub(super) fn take_due(&mut self, named: u32) -> Vec<Debt> {
        self.owed.extract_if(.., |debt| debt.naming.is_none_or(|naming| naming.number < named)).collect()
    }

    pub(super) fn note_sent(&mut self, position: u32, debt: Debt) {
        self.sent.insert(position, Debt { naming: None, ..debt });
    }

    pub(super) fn last_sent(&self) -> Option<u32> {
        self.sent.keys().next_back().copied()
    }

    /// Says whether the result is an undo's.
    pub(super) fn take_result(&mut self, position: u32, result: &ChainResult) -> bool {
        let Some(debt) = self.sent.remove(&position) else { return false };
        if let Err(failure) = &result.outcome {
            let list = if failure.is_retryable() { &mut self.owed } else { &mut self.failed };
            list.push(Debt { failure: Some((position, failure.clone())), ..debt });
        }
        true
    }
}
