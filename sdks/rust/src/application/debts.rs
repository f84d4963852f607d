//! The undos that a run owes. One leaves these books only when it has succeeded.
//!
//! Results are entered as they arrive, not as the code takes them, since code that waits for an undo may be dropped.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{
    Failure, Retry,
    route::{Owner, Target},
};
use crate::{ChainResult, HandlerId};

/// Of retries in one run. Each is a line in a journal that may be full already.
pub(super) const MOST_RETRIED_UNDOS: usize = 10_000;

#[derive(Default)]
pub(super) struct Debts {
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
    /// The positions of the steps whose chain's own undos have been sent.
    undone: BTreeSet<u32>,
    /// The positions of abandoned chains that may have undos to send since the code last came to rest.
    losers: BTreeSet<u32>,
    /// The positions of abandoned chains, by whom their undos go to. An entry stays until a step for that owner finds it done.
    losers_by_owner: BTreeMap<Owner, BTreeSet<u32>>,
    /// Whether `owed` may hold a loser's undo that was refused, and how many such have been sent again.
    has_refused_losers: bool,
    retried_losers: usize,
}

pub(super) struct Debt {
    pub undo: Target,
    pub input: Bytes,
    /// Set while it is not known whether the step that it undoes is over.
    naming: Option<Naming>,
    /// Where it was last sent, and what came of that.
    failure: Option<(u32, Failure)>,
    /// For a chain's own undo, the positions of that chain and of the step that it undoes.
    undoes: Option<(u32, u32)>,
    /// How often it has been sent because its chain was abandoned.
    tries_as_loser: u32,
}

impl Debt {
    fn new(undo: Target, input: Bytes) -> Debt {
        Debt { undo, input, naming: None, failure: None, undoes: None, tries_as_loser: 0 }
    }

    fn is_for(&self, chain: u32) -> bool {
        self.undoes.is_some_and(|(undone, _)| undone == chain)
    }

    fn is_for_any(&self, chains: &BTreeSet<u32>) -> bool {
        self.undoes.is_some_and(|(chain, _)| chains.contains(&chain))
    }

    fn is_loser_to_retry(&self) -> bool {
        (1..Retry::default().attempts).contains(&self.tries_as_loser)
    }

    fn tried_as_loser(self) -> Debt {
        Debt { tries_as_loser: self.tries_as_loser + 1, ..self }
    }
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

    /// Each undo that has been sent and is not back, with its own position.
    pub fn under_way(&self) -> impl Iterator<Item = (u32, HandlerId)> {
        self.sent.iter().map(|(&position, debt)| (position, debt.undo.hop.handler))
    }

    pub(super) fn name(&mut self, undo: Target, input: Bytes, position: u32) {
        self.owed.push(Debt { naming: Some(Naming { number: self.named, position }), ..Debt::new(undo, input) });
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
        self.losers.extend(&self.abandoned);
    }

    /// The code will never receive the result of the chain at this position.
    pub(super) fn abandon(&mut self, position: u32) {
        self.abandoned.extend(self.pending.iter().any(|undos| undos.position == position).then_some(position));
        self.losers.insert(position);
        let pending = self.pending.iter().filter(|undos| undos.position == position).flat_map(|undos| &undos.undos);
        let settled = self.owed.iter().chain(self.sent.values()).filter(|debt| debt.is_for(position));
        for undo in pending.map(|(_, undo)| undo).chain(settled.map(|debt| &debt.undo)) {
            self.losers_by_owner.entry(undo.owner()).or_default().insert(position);
        }
    }

    pub(super) fn has_losers_to_undo(&self) -> bool {
        !self.losers_by_owner.is_empty()
    }

    /// Whether an abandoned chain's undo may yet reach this owner. `results` has the chains that are back and not settled.
    pub(super) fn is_undoing_loser_of(&mut self, owner: Owner, results: &[(u32, ChainResult)]) -> bool {
        let Some(mut chains) = self.losers_by_owner.remove(&owner) else { return false };
        let may_succeed = |chain, step| results.iter().all(|(at, result)| *at != chain || step < result.succeeded);
        let may_retry = self.retried_losers <= MOST_RETRIED_UNDOS;
        let will_be_sent = |debt: &Debt| debt.tries_as_loser == 0 || (may_retry && debt.is_loser_to_retry());
        chains.retain(|&chain| {
            self.pending().any(|(at, step, _)| at == chain && may_succeed(chain, step))
                || self.owed.iter().any(|debt| debt.is_for(chain) && will_be_sent(debt))
                || self.sent.values().any(|debt| debt.is_for(chain))
        });
        let is_undoing = !chains.is_empty();
        self.losers_by_owner.extend(is_undoing.then_some((owner, chains)));
        is_undoing
    }

    pub(super) fn has_news_of_losers(&self) -> bool {
        !self.losers.is_empty()
    }

    pub(super) fn take_news_of_losers(&mut self) -> BTreeSet<u32> {
        std::mem::take(&mut self.losers)
    }

    /// Forgets the undos of the chains that have been abandoned since this news was taken, and puts that back.
    pub(super) fn forgive_new_losers(&mut self, earlier_news: BTreeSet<u32>) {
        let chains = std::mem::replace(&mut self.losers, earlier_news);
        self.pending.retain(|undos| !chains.contains(&undos.position));
        self.owed.retain(|debt| !debt.is_for_any(&chains) || debt.failure.is_some());
    }

    /// Whether any of these `chains` has a step to undo. Those that are `back` come with how many steps succeeded.
    pub(super) fn owes_for(&self, chains: &BTreeSet<u32>, back: &[(u32, u32)]) -> bool {
        let has_succeeded = |chain, step| back.iter().any(|&(at, succeeded)| at == chain && step < succeeded);
        self.pending().any(|(chain, step, _)| has_succeeded(chain, step))
            || self.owed.iter().chain(self.sent.values()).any(|debt| debt.is_for_any(chains))
    }

    /// The undos that [`owes_for`](Self::owes_for) has found.
    pub(super) fn take_due_for(&mut self, chains: &BTreeSet<u32>, back: &[(u32, u32)]) -> Vec<Debt> {
        for &(position, succeeded) in back {
            self.settle(position, succeeded);
            self.abandoned.retain(|&other| other != position);
        }
        // `compensate` has sent these, and the code may not call it again if they are refused.
        let under_way = self.sent.values_mut().filter(|debt| debt.is_for_any(chains));
        under_way.for_each(|debt| debt.tries_as_loser = debt.tries_as_loser.max(1));
        self.owed.extract_if(.., |debt| debt.is_for_any(chains)).map(Debt::tried_as_loser).collect()
    }

    /// The fewest tries among the losers' undos that should be sent again, if there are any.
    pub(super) fn tries_of_refused_losers(&mut self) -> Option<u32> {
        if !std::mem::take(&mut self.has_refused_losers) || self.retried_losers > MOST_RETRIED_UNDOS {
            return None;
        }
        let tries = self.owed.iter().filter(|debt| debt.is_loser_to_retry()).map(|debt| debt.tries_as_loser).min();
        self.has_refused_losers = tries.is_some();
        tries
    }

    pub(super) fn take_refused_losers(&mut self) -> Vec<Debt> {
        let due: Vec<_> = self.owed.extract_if(.., |debt| debt.is_loser_to_retry()).map(Debt::tried_as_loser).collect();
        self.retried_losers += due.len();
        due
    }

    /// How many steps have had their chain's own undo sent.
    pub(super) fn undone_steps(&self) -> usize {
        self.undone.len()
    }

    pub(super) fn has_sent_undo_of(&self, step: u32) -> bool {
        self.undone.contains(&step)
    }

    /// Owes the undos of the chain's steps that succeeded. Gives their input, if it has any undos.
    pub(super) fn settle(&mut self, position: u32, succeeded: u32) -> Option<Bytes> {
        let found = self.pending.iter().rposition(|undos| undos.position == position)?;
        let Undos { input, undos, .. } = self.pending.remove(found);
        let owed = undos.into_iter().filter(|(step, _)| *step < succeeded as usize);
        self.owed.extend(owed.map(|(step, undo)| Debt {
            undoes: Some((position, position + step as u32)),
            ..Debt::new(undo, input.clone())
        }));
        Some(input)
    }

    pub(super) fn owed(&self) -> usize {
        self.owed.len()
    }

    /// All that is owed, but for what was named after the first so many: their steps may be under way.
    pub(super) fn take_due(&mut self, named: u32) -> Vec<Debt> {
        self.owed.extract_if(.., |debt| debt.naming.is_none_or(|naming| naming.number < named)).collect()
    }

    pub(super) fn note_sent(&mut self, position: u32, debt: Debt) {
        self.undone.extend(debt.undoes.map(|(_, step)| step));
        self.sent.insert(position, Debt { naming: None, ..debt });
    }

    /// For an undo that has waited for a permit, and is now sent from another position.
    pub(super) fn take_sent(&mut self, position: u32) -> Option<Debt> {
        self.sent.remove(&position)
    }

    pub(super) fn last_sent(&self) -> Option<u32> {
        self.sent.keys().next_back().copied()
    }

    /// Says whether the result is an undo's.
    pub(super) fn take_result(&mut self, position: u32, result: &ChainResult) -> bool {
        let Some(debt) = self.sent.remove(&position) else {
            self.losers.extend(self.abandoned.contains(&position).then_some(position));
            return false;
        };
        if let Err(failure) = &result.outcome {
            self.has_refused_losers |= debt.tries_as_loser > 0;
            let list = if failure.is_retryable() { &mut self.owed } else { &mut self.failed };
            list.push(Debt { failure: Some((position, failure.clone())), ..debt });
        }
        true
    }
}
