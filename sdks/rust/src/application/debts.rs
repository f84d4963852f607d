//! The undos that a run owes. One leaves these books only when it has succeeded.
//!
//! Results are entered as they arrive, not as the code takes them, since code that waits for an undo may be dropped.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    Failure, Retry,
    lazy_list::LazyList,
    ledger::{Ledger, Moment, Twin},
    route::{Owner, Target},
};
use crate::{ChainResult, HandlerId, Rare, rare};

/// Of retries in one run. Each is a line in a journal that may be full already.
pub(super) const MOST_RETRIED_UNDOS: usize = 10_000;

#[derive(Default)]
pub(super) struct Debts {
    /// Not sent yet, or refused in a way that may pass.
    owed: LazyList<ChainDebts>,
    /// Of chains whose results the code has not taken. What they owe is known only from those.
    pending: SmallVec<[Undos; 1]>,
    pub rare: Rare<Undoing>,
}

/// What a run needs only once it names an undo, sends one, or gives up waiting for a chain.
#[derive(Default)]
pub(super) struct Undoing {
    sent: BTreeMap<u32, Debt>,
    /// Those that must not be sent again: they were refused for good, or may have acted.
    failed: Vec<Debt>,
    /// Those that were named past a limit, and could not be kept.
    unkept: BTreeSet<HandlerId>,
    /// The positions of those among them that nobody waits for any more.
    pub(super) abandoned: Vec<u32>,
    /// The positions of all the chains that have lost, with undos or without.
    lost: BTreeSet<u32>,
    /// Those of the abandoned chains whose effects the code keeps. Only a compensation undoes them.
    kept: BTreeSet<u32>,
    /// Those of the chains for whose sake a loser's undo is held back.
    twins: BTreeSet<u32>,
    /// Those of the earlier tries of each chain that has a later try under way.
    pub(super) resumed: BTreeSet<u32>,
    /// The undos that have been named apart from any chain, in order.
    pub(super) named: Vec<NamedUndo>,
    /// The hashes of their keys.
    pub(super) named_keys: BTreeSet<u64>,
    /// The steps whose chain's own undos have been sent, by chain and number, and when each was last.
    undone: BTreeMap<(u32, u32), Moment>,
    /// The positions of abandoned chains that may have undos to send since the code last came to rest.
    losers: BTreeSet<u32>,
    /// The positions of abandoned chains, by whom their undos go to. An entry stays until a step for that owner finds it done.
    losers_by_owner: BTreeMap<Owner, BTreeSet<u32>>,
    /// Whether `owed` may hold a loser's undo that was refused, and how many such have been sent again.
    has_refused_losers: bool,
    retried_losers: usize,
}

rare!(Undoing);

pub(super) struct Debt {
    pub undo: Target,
    pub input: Bytes,
    /// Its place among the named undos, while it is not known whether the step that it undoes is over.
    naming: Option<usize>,
    /// Where it was last sent, and what came of that.
    failure: Option<(u32, Failure)>,
    /// For a chain's own undo, that chain's position and the number of the step that it undoes.
    undoes: Option<(u32, u32)>,
    /// How often it has been sent because its chain was abandoned.
    tries_as_loser: u32,
    /// Set while it is a loser's, and is held back.
    twin: Option<Twin>,
}

impl Debt {
    fn new(undo: Target, input: Bytes) -> Debt {
        Debt { undo, input, naming: None, failure: None, undoes: None, tries_as_loser: 0, twin: None }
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

pub(super) struct NamedUndo {
    pub owner: Owner,
    pub named_at: Moment,
    /// When it was first sent.
    pub sent_at: Option<Moment>,
}

/// The undos of the chain at one position, each with the number of the step that it undoes.
pub(super) struct Undos {
    pub position: u32,
    pub input: Bytes,
    pub undos: Vec<(usize, Target)>,
}

/// Those of one chain that is back.
struct ChainDebts {
    position: u32,
    input: Bytes,
    undos: std::vec::IntoIter<(usize, Target)>,
}

impl Iterator for ChainDebts {
    type Item = Debt;

    fn next(&mut self) -> Option<Debt> {
        let (step, undo) = self.undos.next()?;
        Some(Debt { undoes: Some((self.position, step as u32)), ..Debt::new(undo, self.input.clone()) })
    }
}

impl Debts {
    pub fn not_run(&self) -> impl Iterator<Item = HandlerId> {
        let untried = self.owed.iter().filter(|debt| debt.failure.is_none());
        untried.map(|debt| debt.undo.hop.handler).chain(self.rare.unkept.iter().copied())
    }

    /// Each undo whose last try failed, with that try's position. Those that are final come first.
    pub fn failures(&self) -> impl Iterator<Item = (u32, HandlerId, &Failure)> {
        self.rare.failed.iter().chain(&*self.owed).filter_map(|Debt { undo, failure, .. }| {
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
        self.rare.sent.iter().map(|(&position, debt)| (position, debt.undo.hop.handler))
    }

    pub(super) fn name(&mut self, undo: Target, input: Bytes, position: u32) {
        let naming = Some(self.rare.named.len());
        self.rare.named_keys.insert(undo.owner().1);
        self.rare.named.push(NamedUndo { owner: undo.owner(), named_at: position, sent_at: None });
        self.owed.push(Debt { naming, ..Debt::new(undo, input) });
    }

    pub(super) fn cannot_keep(&mut self, undo: HandlerId) {
        self.rare.unkept.insert(undo);
    }

    /// The position at which the oldest undo was named whose step is not known.
    pub(super) fn first_naming(&self) -> Option<u32> {
        self.owed.iter().find_map(|debt| Some(self.rare.named[debt.naming?].named_at))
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

    /// Likewise for the undos that were named with that chain's key and input.
    pub(super) fn keep_named_input(&mut self, key: u64, input: &Bytes, first: &Bytes) {
        let mut named = self.owed.iter_mut().filter(|debt| debt.naming.is_some() && debt.input == input);
        named.rfind(|debt| debt.undo.owner().1 == key).into_iter().for_each(|debt| debt.input = first.clone());
    }

    /// The code is gone, though a future that it leaked may never have been dropped.
    pub(super) fn abandon_all(&mut self) {
        if self.pending.is_empty() && self.rare.is_unused() {
            return;
        }
        let rare = &mut *self.rare;
        rare.abandoned = self.pending.iter().map(|undos| undos.position).collect();
        rare.losers.extend(&rare.abandoned);
        rare.lost.extend(rare.abandoned.iter().filter(|position| !rare.kept.contains(position)));
        rare.resumed.clear();
    }

    /// The code will never receive the result of the chain at this position, but relies on its effects.
    pub(super) fn keep(&mut self, position: u32) {
        self.rare.kept.insert(position);
    }

    /// The code will never receive the result of the chain at this position.
    pub(super) fn abandon(&mut self, position: u32) {
        self.rare.abandoned.extend(self.pending.iter().any(|undos| undos.position == position).then_some(position));
        if self.rare.kept.contains(&position) {
            return;
        }
        self.rare.lost.insert(position);
        self.note_loser(position);
        self.review_losers_behind(position);
    }

    /// For a chain that has come back or has lost, and may be a twin.
    fn review_losers_behind(&mut self, twin: u32) {
        if self.rare.twins.remove(&twin) {
            let release = |debt: &mut Debt| Some(debt.twin.take_if(|it| it.chain == twin).and(debt.undoes)?.0);
            for (chain, owner) in self.owed.iter_mut().filter_map(|debt| Some((release(debt)?, debt.undo.owner()))) {
                self.rare.losers.insert(chain);
                self.rare.losers_by_owner.entry(owner).or_default().insert(chain);
            }
        }
    }

    pub(super) fn has_lost(&self, chain: u32) -> bool {
        self.rare.lost.contains(&chain)
    }

    /// How many chains have lost so far.
    pub(super) fn losses(&self) -> usize {
        self.rare.lost.len()
    }

    fn note_loser(&mut self, position: u32) {
        let Undoing { losers, sent, losers_by_owner, .. } = &mut *self.rare;
        losers.insert(position);
        let pending = self.pending.iter().filter(|undos| undos.position == position).flat_map(|undos| &undos.undos);
        let settled = self.owed.iter().chain(sent.values()).filter(|debt| debt.is_for(position));
        for undo in pending.map(|(_, undo)| undo).chain(settled.map(|debt| &debt.undo)) {
            losers_by_owner.entry(undo.owner()).or_default().insert(position);
        }
    }

    pub(super) fn has_losers_to_undo(&self) -> bool {
        !self.rare.losers_by_owner.is_empty()
    }

    /// Takes the hashes of keys.
    pub(super) fn has_loser_among(&self, keys: &BTreeSet<u64>) -> bool {
        self.rare.losers_by_owner.keys().any(|(_, key)| keys.contains(key))
    }

    /// Whether an abandoned chain's undo may yet reach any owner.
    pub(super) fn is_undoing_any_loser(&mut self, results: &[(u32, ChainResult)]) -> bool {
        while let Some(&owner) = self.rare.losers_by_owner.keys().next() {
            if self.is_undoing_loser_of(owner, results) {
                return true;
            }
        }
        false
    }

    /// Whether an abandoned chain's undo may yet reach this owner. `results` has the chains that are back and not settled.
    pub(super) fn is_undoing_loser_of(&mut self, owner: Owner, results: &[(u32, ChainResult)]) -> bool {
        let Some(mut chains) = self.rare.losers_by_owner.remove(&owner) else { return false };
        let may_succeed = |chain, step| results.iter().all(|(at, result)| *at != chain || step < result.succeeded);
        let may_retry = self.rare.retried_losers <= MOST_RETRIED_UNDOS;
        let will_be_sent = |debt: &Debt| match debt.twin {
            Some(twin) => !twin.has_succeeded,
            None => debt.tries_as_loser == 0 || (may_retry && debt.is_loser_to_retry()),
        };
        chains.retain(|&chain| {
            self.pending().any(|(at, step, _)| at == chain && may_succeed(chain, step))
                || self.owed.iter().any(|debt| debt.is_for(chain) && will_be_sent(debt))
                || self.rare.sent.values().any(|debt| debt.is_for(chain))
        });
        let is_undoing = !chains.is_empty();
        self.rare.losers_by_owner.extend(is_undoing.then_some((owner, chains)));
        is_undoing
    }

    pub(super) fn has_news_of_losers(&self) -> bool {
        !self.rare.losers.is_empty()
    }

    pub(super) fn take_news_of_losers(&mut self) -> BTreeSet<u32> {
        let Undoing { losers, kept, .. } = &mut *self.rare;
        losers.retain(|position| !kept.contains(position));
        std::mem::take(&mut self.rare.losers)
    }

    /// Forgets the undos of the chains that have lost since this news was taken, and puts that back.
    pub(super) fn forgive_new_losers(&mut self, earlier_news: BTreeSet<u32>) {
        let chains = std::mem::replace(&mut self.rare.losers, earlier_news);
        self.pending.retain(|undos| !chains.contains(&undos.position));
        self.owed.retain(|debt| !debt.is_for_any(&chains) || debt.failure.is_some());
    }

    /// Whether any of these `chains` has a step to undo. Those that are `back` come with how many steps succeeded.
    pub(super) fn owes_for(&self, chains: &BTreeSet<u32>, back: &[(u32, u32)]) -> bool {
        let has_succeeded = |chain, step| back.iter().any(|&(at, succeeded)| at == chain && step < succeeded);
        self.pending().any(|(chain, step, _)| has_succeeded(chain, step))
            || self.owed.iter().chain(self.rare.sent.values()).any(|debt| debt.is_for_any(chains))
    }

    /// Takes the losers that are back, each with how many of its steps succeeded.
    pub(super) fn settle_losers(&mut self, back: &[(u32, u32)]) {
        for &(position, succeeded) in back {
            self.settle(position, succeeded);
            self.rare.abandoned.retain(|&other| other != position);
        }
    }

    /// The undos owed for these `chains` that would reverse a twin too, by their places among all that are owed.
    pub(super) fn find_twins(&self, chains: &BTreeSet<u32>, ledger: &mut Ledger) -> Vec<(usize, Twin)> {
        let may_stand =
            |chain, step| !self.rare.lost.contains(&chain) && !self.rare.undone.contains_key(&(chain, step));
        let mut twin_of =
            |debt: &Debt| ledger.twin_of(debt.undoes?, (debt.undo.owner(), debt.undo.hop.handler), may_stand);
        let due = self.owed.iter().enumerate().filter(|(_, debt)| debt.is_for_any(chains));
        due.filter_map(|(place, debt)| Some((place, twin_of(debt)?))).collect()
    }

    /// Takes what [`find_twins`](Self::find_twins) has found. Those undos stay owed, and are due if the twin fails or loses.
    pub(super) fn hold_back(&mut self, found: Vec<(usize, Twin)>) {
        for (place, twin) in found {
            (self.owed[place].twin, self.owed[place].tries_as_loser) = (Some(twin), 0);
            self.rare.twins.insert(twin.chain);
        }
    }

    /// The undos that are owed for these `chains`, and are not held back.
    pub(super) fn take_due_for(&mut self, chains: &BTreeSet<u32>) -> Vec<Debt> {
        // `compensate` has sent these, and the code may not call it again if they are refused.
        let under_way = self.rare.sent.values_mut().filter(|debt| debt.is_for_any(chains));
        under_way.for_each(|debt| debt.tries_as_loser = debt.tries_as_loser.max(1));
        let due = self.owed.extract_if(.., |debt| debt.is_for_any(chains) && debt.twin.is_none());
        due.map(Debt::tried_as_loser).collect()
    }

    /// The fewest tries among the losers' undos that should be sent again, if there are any.
    pub(super) fn tries_of_refused_losers(&mut self) -> Option<u32> {
        if !std::mem::take(&mut self.rare.if_used_mut()?.has_refused_losers)
            || self.rare.retried_losers > MOST_RETRIED_UNDOS
        {
            return None;
        }
        let tries = self.owed.iter().filter(|debt| debt.is_loser_to_retry()).map(|debt| debt.tries_as_loser).min();
        self.rare.has_refused_losers = tries.is_some();
        tries
    }

    pub(super) fn take_refused_losers(&mut self) -> Vec<Debt> {
        let due: Vec<_> = self.owed.extract_if(.., |debt| debt.is_loser_to_retry()).map(Debt::tried_as_loser).collect();
        self.rare.retried_losers += due.len();
        due
    }

    pub(super) fn undone_at(&self, step: (u32, u32)) -> Option<Moment> {
        self.rare.undone.get(&step).copied()
    }

    /// Owes the undos of the chain's steps that succeeded. Gives their input, if it has any undos.
    pub(super) fn settle(&mut self, position: u32, succeeded: u32) -> Option<Bytes> {
        let found = self.pending.iter().rposition(|undos| undos.position == position)?;
        let Undos { input, mut undos, .. } = self.pending.remove(found);
        undos.retain(|(step, _)| *step < succeeded as usize);
        self.owed.add(ChainDebts { position, input: input.clone(), undos: undos.into_iter() });
        Some(input)
    }

    pub(super) fn owed(&self) -> usize {
        self.owed.len()
    }

    /// Whether a compensation that begins now may have any undo to send.
    pub(super) fn may_owe_any(&self) -> bool {
        !self.owed.is_empty() || !self.rare.abandoned.is_empty()
    }

    pub(super) fn owes_for_resumed_chain(&self) -> bool {
        !self.rare.resumed.is_empty() && self.owed.iter().any(|debt| debt.is_for_any(&self.rare.resumed))
    }

    /// All that is owed, but for what was named after the first so many: their steps may be under way.
    pub(super) fn take_due(&mut self, named: usize, spares_resumed: bool) -> Vec<Debt> {
        let is_spared = |debt: &Debt| spares_resumed && debt.is_for_any(&self.rare.resumed);
        self.owed.extract_if(.., |debt| debt.naming.is_none_or(|place| place < named) && !is_spared(debt)).collect()
    }

    pub(super) fn note_sent(&mut self, position: u32, debt: Debt) {
        debt.naming.into_iter().for_each(|place| self.rare.named[place].sent_at = Some(position));
        self.rare.undone.extend(debt.undoes.map(|step| (step, position)));
        self.rare.sent.insert(position, Debt { naming: None, twin: None, ..debt });
    }

    /// For an undo that has waited for a permit, and is now sent from another position.
    pub(super) fn take_sent(&mut self, position: u32) -> Option<Debt> {
        self.rare.sent.remove(&position)
    }

    pub(super) fn last_sent(&self) -> Option<u32> {
        self.rare.sent.keys().next_back().copied()
    }

    /// Says whether the result is an undo's.
    pub(super) fn take_result(&mut self, position: u32, result: &ChainResult) -> bool {
        let Some(rare) = self.rare.if_used_mut() else { return false };
        let Some(debt) = rare.sent.remove(&position) else {
            rare.losers.extend(rare.abandoned.contains(&position).then_some(position));
            self.review_losers_behind(position);
            return false;
        };
        if let Err(failure) = &result.outcome {
            self.rare.has_refused_losers |= debt.tries_as_loser > 0;
            let list = if failure.is_retryable() { &mut *self.owed } else { &mut self.rare.failed };
            list.push(Debt { failure: Some((position, failure.clone())), ..debt });
        }
        true
    }
}
