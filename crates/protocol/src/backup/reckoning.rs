//! Which of its listed calls a run has met since the restore.
//!
//! Only an effect's shard sees the input of a step in the middle of a chain. So that shard marks the line in the chain's
//! copy of the [`Terms`], and the run's home journals the marks that come back.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Terms,
    terms::{AsListed, Meeting},
};
use crate::{
    Catalog, Failure, HandlerId, Outcome,
    application::list,
    message::{ChainResult, Hop},
    state_machine::{Doubt, Start},
};

/// A line of a run's journal: the marks that one chain has brought home, by the numbers of their lines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Met {
    /// The steps that the run had asked for by then. Only later ones depend on this line of the journal, so only they
    /// may go by it. Every copy of a chain then carries the same terms.
    steps: u32,
    lines: Vec<(u32, Meeting)>,
}

#[derive(Default)]
pub(crate) struct Reckoning {
    doubt: Doubt,
    /// Its predecessors may have made any calls before the backup.
    has_unknown_past: bool,
    met: Vec<Met>,
    /// The last of those, until it has been journaled.
    news: Option<Box<Met>>,
    /// The position of the first chain with each step.
    first_asked: BTreeMap<HandlerId, u32>,
    /// Every step or child that the run has reached, with how often that may have been before the list began.
    reached: BTreeMap<HandlerId, usize>,
}

impl Reckoning {
    /// `None` for a run with nothing listed.
    pub fn of(start: &Start, is_successor: bool) -> Option<Box<Reckoning>> {
        let has_unknown_past = is_successor && start.doubt.is_some();
        let new = || Box::new(Reckoning { doubt: start.doubt, has_unknown_past, ..Reckoning::default() });
        (!start.terms.is_empty()).then(new)
    }

    /// For the chain at this position.
    pub fn terms_for(&self, position: u32, listed: &Terms) -> Terms {
        let mut terms = self.marked_before(position, listed);
        terms.withhold_keys(|effect| !self.has_unknown_past && self.first_asked.get(&effect) == Some(&position));
        terms
    }

    fn marked_before(&self, position: u32, listed: &Terms) -> Terms {
        let mut terms = listed.clone();
        for &(number, meeting) in self.met.iter().filter(|met| met.steps <= position).flat_map(|met| &met.lines) {
            if let Some(call) = terms.call_mut(number).filter(|call| call.met.is_none() || meeting.uses_it_up) {
                call.met = Some(meeting);
            }
        }
        terms
    }

    /// Takes the terms with which the chain at `position` has come home.
    pub fn bring_home(&mut self, position: u32, marked: &Terms, steps: u32) {
        let own =
            marked.calls().filter_map(|(number, _, call)| Some((number, call.met.filter(|it| it.step >= position)?)));
        self.news = Some(Met { steps, lines: own.collect() }).filter(|met| !met.lines.is_empty()).map(Box::new);
        self.met.extend(self.news.as_deref().cloned());
    }

    pub fn take_news(&mut self) -> Option<Box<Met>> {
        self.news.take()
    }

    pub fn replay(&mut self, met: Met) {
        self.met.push(met);
    }

    pub fn note_chain(&mut self, position: u32, hops: &[Hop]) {
        hops.iter().for_each(|hop| _ = self.first_asked.entry(hop.handler).or_insert(position));
    }

    pub fn note_result(&mut self, position: u32, hops: &[Hop], result: &ChainResult) {
        for hop in hops.iter().take(result.succeeded as usize + 1) {
            *self.reached.entry(hop.handler).or_default() +=
                usize::from(self.doubt.of_chain(position, false).is_some());
        }
    }

    /// The listed calls that the run has not asked about. A list may reach back to calls from before the backup, whose
    /// inputs no journal has, so each step from then accounts for any one line.
    fn unasked<'a>(&self, terms: &'a Terms) -> BTreeMap<HandlerId, BTreeSet<AsListed<'a>>> {
        let mut unasked: BTreeMap<HandlerId, BTreeSet<_>> = BTreeMap::new();
        for (_, effect, call) in terms.calls().filter(|(.., call)| call.is_owed) {
            unasked.entry(effect).or_default().insert(call.as_listed());
        }
        for (_, effect, call) in terms.calls().filter(|(.., call)| call.met.is_some()) {
            unasked.entry(effect).or_default().remove(&call.as_listed());
        }
        let made_before = |effect: &HandlerId| self.reached.get(effect).copied().unwrap_or(0);
        unasked.retain(|effect, calls| !self.has_unknown_past && calls.len() > made_before(effect));
        unasked
    }

    /// No child says which calls it has met.
    fn may_have_delegated(&self, catalog: &Catalog) -> bool {
        self.reached.keys().any(|&step| catalog.is_workflow(step) && step != crate::application::DISPATCHER.id)
    }

    /// Leaves in a successor's start the listed calls that are still to come.
    pub fn hand_over(&self, start: &mut Start, catalog: &Catalog) {
        let marked = self.marked_before(u32::MAX, &start.terms);
        let unasked = if self.may_have_delegated(catalog) { BTreeMap::new() } else { self.unasked(&marked) };
        start.terms = marked.clone();
        start.terms.carry_over(|effect, call| unasked.get(&effect).is_some_and(|it| it.contains(&call.as_listed())));
        start.terms.withhold_keys(|effect| !self.has_unknown_past && !self.first_asked.contains_key(&effect));
        start.is_listed &= !start.terms.is_empty();
    }

    /// A run that leaves a listed call unaccounted for ends in doubt, even if its code has succeeded: the outside has
    /// done something for it that its outcome does not show.
    pub fn check(&self, outcome: Outcome, listed: &Terms, catalog: &Catalog) -> Outcome {
        if outcome.is_ok() && self.may_have_delegated(catalog) {
            return outcome;
        }
        let marked = self.marked_before(u32::MAX, listed);
        let name = |(effect, calls): (_, BTreeSet<AsListed>)| {
            let named = calls.into_iter().map(|(input, ..)| format!("`{}` with {input}", catalog.name_of(effect)));
            named.collect::<Vec<_>>()
        };
        let unasked = self.unasked(&marked).into_iter().flat_map(name);
        let lists = list("Called before the restore, and not asked about since", unasked);
        if lists.is_empty() {
            return outcome;
        }
        let as_failure =
            |output: bytes::Bytes| Failure::new(format!("it returned {}", String::from_utf8_lossy(&output)));
        Err(outcome.map_or_else(|failure| failure, as_failure).leaving(&lists, false))
    }
}
