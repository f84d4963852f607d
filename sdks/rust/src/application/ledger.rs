//! Every chain and child that a run has sent, and what became of it.
//!
//! Results are entered as they are journaled, so nothing here depends on what the code does with a `Failure`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    ChildStep, Command, Failure, Purpose, StandingMarks,
    branch::Branch,
    child_twins::{ChildInput, Undone},
    receipts::Receipt,
    route::{Owner, owners},
};
use crate::{ChainResult, HandlerId, Hops, Keys, Rare, rare};

/// A moment in a run: the position that its next step had then.
pub(super) type Moment = u32;

const NOT_YET: Moment = Moment::MAX;

#[derive(Default)]
pub(super) struct Ledger {
    /// Set if the code has succeeded, and the run fails all the same because its output cannot be kept.
    pub is_output_refused: bool,
    /// In the order of their positions.
    entries: SmallVec<[Entry; 1]>,
    pub rare: Rare<Remarks>,
}

/// What a run has only after a failure, a child, a loser or a predecessor.
#[derive(Default)]
pub(super) struct Remarks {
    /// The lists that the run's predecessors have left.
    pub inherited: String,
    /// The names of the work that a worker's code had made and not awaited when it returned or continued.
    pub unsent: Vec<String>,
    /// The steps and children that ended in doubt, by position.
    pub doubts: Vec<(u32, HandlerId, Failure)>,
    /// The reasons of the steps and children that failed.
    pub refusals: BTreeSet<String>,
    /// By the positions of the cancelled children that have sent undos.
    pub undone_by_children: BTreeMap<u32, Undone>,
    /// By the positions of the children that have succeeded, and have told of their steps.
    pub standing_in_children: BTreeMap<u32, StandingMarks>,
    /// The chains that went to each owner, among the first so many entries. Only a run that has losers fills it.
    by_owner: (BTreeMap<Owner, Vec<(usize, u32)>>, usize),
}

rare!(Remarks);

/// One chain as it was sent in one piece, or one child.
pub(super) struct Entry {
    pub position: u32,
    hops: Hops,
    keys: Keys,
    /// Each of the chain's own undos, with the number of the step that it undoes.
    undos: SmallVec<[(u32, HandlerId); 4]>,
    /// `None` for a chain.
    pub purpose: Option<Purpose>,
    /// A child's, which is all that its parent knows of its steps.
    input: Bytes,
    /// Set for a child that this run has cancelled.
    pub is_cancelled: bool,
    /// Set for a child that was sent while a loser's undo was still to come.
    pub has_passed_losers: bool,
    pub is_accounted_for: bool,
    /// How many of its steps succeeded. `None` until it is back.
    succeeded: Option<u32>,
    /// A child that was spawned, or joined and left, is never seen to be over.
    pub over_at: Moment,
    received_at: Moment,
    /// Set while a worker's last word is that no code has had the result.
    is_held_in_worker: bool,
    /// Where the workflow's own code has received the result.
    pub heard_on: Option<Branch>,
}

impl Entry {
    /// `None` for a chain.
    pub fn child(&self) -> Option<ChildInput> {
        self.purpose.map(|_| ChildInput { workflow: self.hops[0].handler, input: self.input.clone() })
    }

    /// Whether it is a child that this run has cancelled, and that has run its undos.
    pub fn has_wound_up(&self) -> bool {
        self.is_cancelled && self.succeeded == Some(0) && self.over_at != NOT_YET
    }

    /// Whether it was sent before the `span` was over, and was running or not yet received when that began.
    pub fn overlaps(&self, span: Range<Moment>) -> bool {
        self.position < span.end && self.received_at().max(self.over_at) > span.start
    }

    fn received_at(&self) -> Moment {
        if self.is_held_in_worker { NOT_YET } else { self.received_at }
    }
}

/// One step of an [`Entry`].
#[derive(Clone, Copy)]
pub(super) struct SentStep<'a> {
    pub entry: &'a Entry,
    /// Within its chain.
    number: u32,
    pub position: u32,
    pub handler: HandlerId,
    pub owner: Owner,
}

impl SentStep<'_> {
    /// Its chain's position, and its number there.
    pub fn place(&self) -> (u32, u32) {
        (self.entry.position, self.number)
    }

    pub fn has_succeeded(&self) -> bool {
        self.entry.succeeded.is_some_and(|count| self.number < count)
    }

    pub fn has_own_undo(&self) -> bool {
        self.entry.undos.iter().any(|&(step, _)| step == self.number)
    }

    /// Whether it is a child that has answered, and goes on.
    pub fn is_left_running(&self) -> bool {
        self.entry.succeeded.is_some() && self.entry.over_at == NOT_YET
    }
}

/// Another try of a loser's step, which the loser's undo would reverse too.
#[derive(Clone, Copy)]
pub(super) struct Twin {
    /// Its chain's position.
    pub chain: u32,
    /// Otherwise it is under way.
    pub has_succeeded: bool,
}

impl Ledger {
    pub fn note_sent(
        &mut self,
        (position, command): &(u32, Command),
        undos: impl IntoIterator<Item = (u32, HandlerId)>,
        child: Option<&ChildStep>,
    ) {
        self.entries.push(Entry {
            position: *position,
            hops: Hops::from_slice(&command.hops),
            keys: command.keys.clone(),
            undos: undos.into_iter().collect(),
            purpose: child.map(|child| child.purpose),
            input: child.map(|child| child.input.clone()).unwrap_or_default(),
            is_cancelled: false,
            has_passed_losers: false,
            is_accounted_for: command.is_accounted_for,
            succeeded: None,
            over_at: NOT_YET,
            received_at: NOT_YET,
            is_held_in_worker: false,
            heard_on: None,
        });
    }

    pub fn enter(&mut self, position: u32, command: &Command, result: &ChainResult, now: Moment) {
        if let Err(failure) = &result.outcome {
            if !self.rare.refusals.contains(failure.reason()) {
                self.rare.refusals.insert(failure.reason().into());
            }
            if !command.is_accounted_for && (failure.is_in_doubt() || failure.is_killed()) {
                self.rare.doubts.push((position + result.succeeded, result.last, failure.clone()));
            }
            // The cancellation of a child that was only joined fails so, and the wait for it then gets the same result.
            if let Some(left) = command.cancels().filter(|_| failure.is_cancelled()).and_then(|at| self.entry(at)) {
                left.succeeded.get_or_insert(0);
            }
        }
        let Some(entry) = self.entry(position).filter(|entry| entry.succeeded.is_none()) else { return };
        entry.succeeded = Some(result.succeeded);
        if entry.purpose != Some(Purpose::Start) || result.succeeded == 0 {
            entry.over_at = now;
        }
    }

    /// The workflow's own code, on this `branch`, has received the result of the chain at this position.
    pub fn hear(&mut self, position: u32, branch: &Branch) {
        self.entry(position).into_iter().for_each(|entry| entry.heard_on = Some(branch.clone()));
    }

    /// What is sent from now on follows the chain at this position, and is no twin of it.
    pub fn note_received(&mut self, position: u32, now: Moment) {
        self.entry(position).into_iter().for_each(|entry| entry.received_at = entry.received_at.min(now));
    }

    /// A worker's receipt overrules what its node has inferred.
    pub fn take_receipt(&mut self, position: u32, receipt: Receipt, now: Moment) {
        let Some(entry) = self.entry(position) else { return };
        if receipt == Receipt::Taken || (receipt == Receipt::Seen && entry.received_at != NOT_YET) {
            entry.received_at = entry.received_at().min(now);
        }
        entry.is_held_in_worker = receipt == Receipt::Held;
    }

    /// Whether every result has reached code that went on, and nothing else has happened that an ending could name.
    pub fn is_all_heard(&self) -> bool {
        let is_heard = |entry: &Entry| !entry.is_cancelled && entry.heard_on.as_ref().is_some_and(|on| !on.has_lost());
        self.rare.is_unused() && self.entries.iter().all(is_heard)
    }

    fn index_of(&self, position: u32) -> Option<usize> {
        self.entries.binary_search_by_key(&position, |entry| entry.position).ok()
    }

    pub fn entry(&mut self, position: u32) -> Option<&mut Entry> {
        self.index_of(position).map(|index| &mut self.entries[index])
    }

    /// The position of the last chain or child before this moment, or else that moment.
    pub fn last_before(&self, moment: Moment) -> u32 {
        let earlier = &self.entries[..self.entries.partition_point(|entry| entry.position < moment)];
        earlier.last().map_or(moment, |entry| entry.position)
    }

    /// In the order of their positions.
    pub fn steps(&self) -> impl Iterator<Item = SentStep<'_>> {
        self.steps_of(|_| true)
    }

    pub fn steps_of(&self, is_wanted: impl Fn(&Entry) -> bool) -> impl Iterator<Item = SentStep<'_>> {
        self.entries.iter().filter(move |entry| is_wanted(entry)).flat_map(|entry| {
            let steps = (0..).zip(&entry.hops).zip(owners(&entry.hops, &entry.keys));
            steps.map(move |((number, hop), owner)| SentStep {
                entry,
                number,
                position: entry.position + number,
                handler: hop.handler,
                owner,
            })
        })
    }

    /// Each child that was spawned, with the wait that has seen its end, if any has.
    pub fn spawns(&self) -> impl Iterator<Item = (SentStep<'_>, Option<SentStep<'_>>)> {
        let child_of = |step: &SentStep| (step.handler, step.owner, step.entry.input.clone());
        let joins = self.steps_of(|entry| entry.purpose == Some(Purpose::AwaitEnd) && entry.over_at != NOT_YET);
        let joins: BTreeMap<_, _> = joins.map(|join| (child_of(&join), join)).collect();
        let spawns = self.steps_of(|entry| entry.purpose == Some(Purpose::Start)).filter(SentStep::has_succeeded);
        spawns.map(move |spawn| (spawn, joins.get(&child_of(&spawn)).copied()))
    }

    /// Looks for a twin of the `step` with this number in this `chain`: one for the same owner, with the same handler or
    /// the same `undo`, whose result the code had not received when the chain was sent. `may_stand` takes a chain's
    /// position and a step's number.
    pub fn twin_of(
        &mut self,
        (chain, step): (u32, u32),
        (owner, undo): (Owner, HandlerId),
        may_stand: impl Fn(u32, u32) -> bool,
    ) -> Option<Twin> {
        let handler = self.entries[self.index_of(chain)?].hops[step as usize].handler;
        let (by_owner, indexed) = &mut self.rare.by_owner;
        for (index, entry) in self.entries.iter().enumerate().skip(std::mem::replace(indexed, self.entries.len())) {
            for (number, owner) in (0..).zip(owners(&entry.hops, &entry.keys)) {
                by_owner.entry(owner).or_default().push((index, number));
            }
        }
        by_owner.get(&owner)?.iter().find_map(|&(index, number)| {
            let other = &self.entries[index];
            let is_twin = other.received_at() > chain
                && other.succeeded.is_none_or(|count| number < count)
                && (other.hops[number as usize].handler == handler || other.undos.contains(&(number, undo)))
                && may_stand(other.position, number);
            is_twin.then_some(Twin { chain: other.position, has_succeeded: other.succeeded.is_some() })
        })
    }
}
