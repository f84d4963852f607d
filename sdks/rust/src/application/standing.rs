//! Which of a run's steps and children its ending names, because they may stand against its code's will.
//!
//! All of this follows from the journal. Where that cannot tell, a step is named: a wrong name costs someone a look.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    Failure,
    debts::NamedUndo,
    failure::{NOT_SENT, NOT_SENT_BY_SDK},
    flow::Exchange,
    ledger::{Moment, SentStep},
    route::{Owner, Service},
};
use crate::{Catalog, HandlerId};

/// The steps that an undo from `Flow::undo_with` is taken to be for: those of its key in its own service, or, if the run sent
/// none there, those of its key in any service.
type Aim = (Option<Service>, u64);

/// The undos that were named apart from their steps, by their aims.
#[derive(Default)]
struct Aims(BTreeMap<Aim, Aimed>);

struct Aimed {
    /// The position of the request that came just before the first was named.
    from: u32,
    last_sent: Option<Moment>,
    /// Of the steps from there until the last was sent.
    handlers: BTreeSet<HandlerId>,
}

impl Aims {
    fn of(Exchange { ledger, debts, .. }: &Exchange) -> Aims {
        let mut aims = Aims::default();
        if debts.rare.named.is_empty() {
            return aims;
        }
        let owners: BTreeSet<Owner> = ledger.steps().map(|step| step.owner).collect();
        for &NamedUndo { owner, named_at, sent_at } in &debts.rare.named {
            let first = || Aimed { from: ledger.last_before(named_at), last_sent: None, handlers: BTreeSet::new() };
            let aimed = aims.0.entry((owners.contains(&owner).then_some(owner.0), owner.1)).or_insert_with(first);
            aimed.last_sent = aimed.last_sent.max(sent_at);
        }
        for step in ledger.steps() {
            for aim in aims_at(step.owner) {
                let is_between = |it: &&mut Aimed| it.from <= step.position && Some(step.position) < it.last_sent;
                aims.0.get_mut(&aim).filter(is_between).map(|aimed| aimed.handlers.insert(step.handler));
            }
        }
        aims
    }

    fn at(&self, step: &SentStep) -> impl Iterator<Item = &Aimed> {
        aims_at(step.owner).into_iter().filter_map(|aim| self.0.get(&aim))
    }

    /// Whether one for the step was sent once the step was over.
    fn have_undone(&self, step: &SentStep) -> bool {
        self.at(step).any(|aimed| aimed.last_sent >= Some(step.entry.over_at))
    }
}

fn aims_at((service, key): Owner) -> [Aim; 2] {
    [(Some(service), key), (None, key)]
}

/// Why a step is named.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ground {
    /// Its result never reached the code that went on.
    Unheard,
    /// An undo that may be for it was sent before it was over.
    AfterUndo,
    /// A loser that may be its twin was undone, where one of the two is a child.
    Reversed,
    /// It acted outside, nothing undoes it, and the code did not choose to fail.
    NoUndo,
}

impl Exchange {
    /// The steps that an ending names. It takes the run's failure, if it has failed.
    pub(super) fn steps_to_name(&self, failure: Option<&Failure>, catalog: &Catalog) -> Vec<(Ground, SentStep<'_>)> {
        // A success seldom has a step to judge.
        let aims = LazyCell::new(|| Aims::of(self));
        let is_stopped = failure.is_some_and(|failure| self.is_stopped_by(failure));
        let named_undos = self.debts.rare.named.iter().filter_map(|undo| Some((undo.sent_at?, undo.named_at)));
        let named_undos: BTreeMap<Moment, Moment> = named_undos.collect();
        let ground_for = |step: &SentStep| {
            let (entry, stands) = (step.entry, self.stands(step));
            let is_outside = entry.purpose.is_some() || catalog.is_effect(step.handler);
            // A loop that polls a handler is often raced against a timer, and its reads are nothing to put right.
            let is_no_read = || is_outside || step.has_own_undo() || (failure.is_none() && is_unsettled(&aims, step));
            let is_unheard = entry.heard_on.as_ref().is_none_or(|branch| branch.has_lost() && is_no_read());
            if stands && is_unheard && !entry.is_accounted_for {
                return Some(Ground::Unheard);
            }
            let (is_after_undo, is_undone) = if entry.purpose.is_some() {
                // A child's steps may have any key. One that began before an undo was named may be meant to outlast it.
                let mut meanwhile = named_undos.range(entry.position..entry.over_at);
                let is_overtaken = meanwhile.any(|(_, &named_at)| failure.is_some() || named_at <= entry.position);
                let may_have_acted = step.is_left_running() || (stands && !entry.is_accounted_for);
                (may_have_acted && is_overtaken, named_undos.range(entry.over_at..).next().is_some())
            } else {
                let is_undone = aims.have_undone(step);
                (stands && failure.is_some() && !is_undone && aims.at(step).any(|it| may_be_for(it, step)), is_undone)
            };
            let is_hidden = is_stopped && stands && is_outside && !is_undone && !entry.is_accounted_for;
            is_after_undo.then_some(Ground::AfterUndo).or(is_hidden.then_some(Ground::NoUndo))
        };
        let may_name_any = failure.is_some() || !named_undos.is_empty();
        let steps = self.ledger.steps_of(|it| may_name_any || it.heard_on.as_ref().is_none_or(|on| on.has_lost()));
        let reversed = if failure.is_none() { self.steps_reversed_across_runs() } else { vec![] };
        let reversed = reversed.into_iter().map(|step| (Ground::Reversed, step));
        steps.filter_map(|step| Some((ground_for(&step)?, step))).chain(reversed).collect()
    }

    /// Whether it has succeeded, and its chain's own undo has not been sent.
    pub(super) fn stands(&self, step: &SentStep) -> bool {
        step.has_succeeded() && self.debts.undone_at(step.place()).is_none()
    }

    /// Whether the run ends for a cancellation, a limit, a defect or a refusal, and not by its code's own choice.
    pub(super) fn is_stopped_by(&self, failure: &Failure) -> bool {
        // A worker's SDK fails some waits by itself, which the node learns only from the reason.
        let is_cancelled =
            self.has_met_cancellation || (self.inbox.is_cancelled && failure.quotes(Failure::cancelled().reason()));
        let is_over_limit = self.usage.is_breached() || failure.is_over_limit();
        // The failure for a refused output counts all that stands by itself.
        !self.ledger.is_output_refused
            && (is_cancelled || is_over_limit || failure.is_defect() || self.passes_on(failure))
    }

    fn passes_on(&self, failure: &Failure) -> bool {
        failure.quotes(NOT_SENT)
            || failure.quotes(NOT_SENT_BY_SDK)
            || self.ledger.rare.refusals.iter().any(|reason| failure.quotes(reason))
    }

    /// Whether this is a refusal that the run passes on, and another try of the run would repeat steps that stand.
    pub(super) fn would_repeat_steps(&self, failure: &Failure) -> bool {
        failure.is_retryable() && self.passes_on(failure) && {
            let (aims, mut steps) = (Aims::of(self), self.ledger.steps_of(|entry| !entry.is_accounted_for));
            steps.any(|step| self.stands(&step) && !aims.have_undone(&step))
        }
    }
}

/// Whether an undo was named for the step, and has not followed it.
fn is_unsettled(aims: &Aims, step: &SentStep) -> bool {
    aims.at(step).next().is_some() && !aims.have_undone(step)
}

/// For a step that came after these undos. If they had steps of their own, one of another kind is not theirs, as when a
/// notice follows a compensation.
fn may_be_for(aimed: &Aimed, step: &SentStep) -> bool {
    aimed.handlers.is_empty() || (aimed.handlers.contains(&step.handler) && !step.entry.is_accounted_for)
}
