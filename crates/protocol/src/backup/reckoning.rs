//! A run's account of its listed calls. Each is met by a step, is shown to be older than the backup, or is named in the
//! run's ending.
//!
//! Only an effect's shard sees the input of a step in the middle of a chain. So that shard marks the line in the chain's
//! copy of the [`Terms`], and the run's home journals the marks that come back.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Terms,
    keys::Sender,
    terms::{Call, Meeting},
};
use crate::{
    Catalog, Failure, HandlerId, Outcome,
    application::{Command, list},
    message::{ChainResult, Hop},
    state_machine::{Doubt, Lineage, Start},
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
    listed: Terms,
    doubt: Doubt,
    /// Its predecessors may have made any calls before the backup.
    has_unknown_past: bool,
    is_child: bool,
    met: Vec<Met>,
    /// The last of those, until it has been journaled.
    news: Option<Box<Met>>,
    /// The position of the first chain with each step.
    first_asked: BTreeMap<HandlerId, u32>,
    /// Every step or child that the run has reached.
    reached: BTreeSet<HandlerId>,
    /// The lines whose identity and input a step from before the backup is known to have had.
    older: BTreeSet<u32>,
    /// The other steps from before the backup that may have made a listed call, by their positions.
    earlier_steps: BTreeMap<u32, EarlierStep>,
}

struct EarlierStep {
    effect: HandlerId,
    /// The lines that its input agrees with. No journal has the input of a step in the middle of a chain.
    lines: Option<Vec<u32>>,
}

/// A listed call that no step has asked about.
struct Unasked<'a> {
    number: Option<u32>,
    effect: HandlerId,
    input: &'a str,
    /// It may be from before the backup, or a child may have asked about it.
    is_unsure: bool,
}

impl Reckoning {
    /// `None` for a run with nothing listed.
    pub fn of(start: &Start, lineage: Option<Lineage>) -> Option<Box<Reckoning>> {
        if start.terms.is_empty() {
            return None;
        }
        let is_a_predecessors = |call: &Call| {
            call.sender == Sender::OlderRun && call.step().zip(lineage).is_some_and(|(step, it)| it.first <= step.run)
        };
        let ended = start.terms.calls().filter(|(.., call)| is_a_predecessors(call));
        let lines = ended.map(|(number, ..)| (number, Meeting { step: u32::MAX, uses_it_up: true })).collect();
        Some(Box::new(Reckoning {
            listed: start.terms.clone(),
            doubt: start.doubt,
            has_unknown_past: lineage.is_some() && start.doubt.is_some(),
            is_child: start.parent.is_some(),
            met: vec![Met { steps: 0, lines }],
            ..Reckoning::default()
        }))
    }

    /// For the chain at this position.
    pub fn terms_for(&self, position: u32) -> Terms {
        let mut terms = self.marked_before(position);
        terms.withhold_keys(|effect| !self.has_unknown_past && self.first_asked.get(&effect) == Some(&position));
        terms
    }

    fn marked_before(&self, position: u32) -> Terms {
        let mut terms = self.listed.clone();
        for &(number, meeting) in self.met.iter().filter(|met| met.steps <= position).flat_map(|met| &met.lines) {
            if let Some(call) = terms.call_mut(number).filter(|call| call.met.is_none() || meeting.uses_it_up) {
                call.met = Some(meeting);
            }
        }
        terms
    }

    /// Takes the terms with which the chain at `position` has come home.
    pub fn bring_home(&mut self, position: u32, marked: &Terms, steps: u32) {
        let own = marked.calls().filter_map(|(number, _, call)| {
            Some((number, call.met.filter(|it| (position..steps).contains(&it.step))?))
        });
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

    /// `steps` is how many the run had asked for when this result came.
    pub fn note_result(&mut self, position: u32, command: &Command, result: &ChainResult, steps: u32) {
        // A call that is tried again keeps its identity, so the line may be that of a later try.
        let is_last_try = result.succeeded > 0 || !result.outcome.as_ref().is_err_and(Failure::is_retryable);
        for (step, hop) in (position..).zip(&command.hops).take(result.succeeded as usize + 1) {
            self.reached.insert(hop.handler);
            if self.doubt.of_chain(position, false).is_some() {
                let input = (step == position).then_some(&command.input[..]);
                // Tries in place share a step, so its other keys may be those of tries that came after the backup.
                let may_have_gone_on = step == position + result.succeeded
                    && result.outcome.as_ref().is_err_and(|failure| failure.clone().of_step().is_retryable());
                let is_sender = self.listed.calls().any(|(.., call)| call.sender == Sender::EarlierStep(step));
                if !(may_have_gone_on && is_sender) {
                    self.note_earlier_step((step, hop.handler), input, is_last_try, steps);
                }
            }
        }
    }

    fn note_earlier_step(
        &mut self,
        (step, effect): (u32, HandlerId),
        input: Option<&[u8]>,
        is_last_try: bool,
        steps: u32,
    ) {
        let sent_by = |sender| self.listed.calls().filter(move |&(_, of, call)| of == effect && call.sender == sender);
        let by_key =
            sent_by(Sender::EarlierStep(step)).map(|(number, ..)| (number, Meeting { step, uses_it_up: true }));
        let lines = Vec::from_iter(by_key);
        if !lines.is_empty() {
            return self.met.push(Met { steps, lines });
        }
        let alike = sent_by(Sender::Unknown).filter(|(.., call)| input.is_none_or(|input| call.agrees_with(input)));
        let alike = Vec::from_iter(alike);
        match alike.iter().find(|(number, _, call)| {
            input.is_some() && is_last_try && call.has_identity() && !self.older.contains(number)
        }) {
            Some(&(number, ..)) => _ = self.older.insert(number),
            None if alike.is_empty() => {}
            None => {
                let lines = input.map(|_| alike.iter().map(|&(number, ..)| number).collect());
                self.earlier_steps.insert(step, EarlierStep { effect, lines });
            }
        }
    }

    fn unasked<'a>(&self, marked: &'a Terms, catalog: &Catalog) -> Vec<Unasked<'a>> {
        let is_child = |&step: &HandlerId| catalog.is_workflow(step) && step != crate::application::DISPATCHER.id;
        let has_unseen_steps = self.has_unknown_past || self.reached.iter().any(is_child);
        let met = || marked.calls().filter_map(|(_, effect, call)| Some((effect, call, call.met?)));
        let steps_met = BTreeSet::from_iter(met().map(|(.., meeting)| meeting.step));
        // A line may be here twice, as the run's own and as an ancestor's, or from two restores.
        let twins = BTreeSet::from_iter(met().map(|(effect, call, _)| (effect, call.as_listed())));
        let has_met_twin = |effect, call: &Call| twins.contains(&(effect, call.as_listed()));
        let open = marked.calls().filter(|&(number, effect, call)| {
            (call.is_owed || call.is_unsure)
                && call.met.is_none()
                && !self.older.contains(&number)
                && !(call.has_identity() && has_met_twin(effect, call))
        });
        let mut spare = Vec::from_iter(self.earlier_steps.iter().filter(|(step, _)| !steps_met.contains(step)));
        let calls = open.map(|(number, effect, call)| {
            let may_have_made_it = |(_, step): &(_, &EarlierStep)| {
                step.effect == effect
                    && call.sender == Sender::Unknown
                    && step.lines.as_ref().is_none_or(|lines| lines.contains(&number))
            };
            let maker = spare.iter().position(may_have_made_it).map(|place| spare.swap_remove(place));
            let is_unsure = maker.is_some() || call.is_unsure || has_unseen_steps || has_met_twin(effect, call);
            Unasked { number: Some(number), effect, input: call.as_listed().0, is_unsure }
        });
        // A child cannot tell its own lasting lines from its ancestors'.
        let lasting = marked.lasting_calls().filter(|(effect, _)| !self.is_child && !self.reached.contains(effect));
        let lasting =
            lasting.map(|(effect, input)| Unasked { number: None, effect, input, is_unsure: has_unseen_steps });
        calls.chain(lasting).collect()
    }

    /// Marks the lines that this run has met in the terms of its parent's step, which is at `step`.
    ///
    /// Only a line with an identity is used up. Any other may stand for a call that the parent has yet to come to.
    ///
    /// A failure may come of an old refusal that a line has brought back. Only a key rules that out, so the parent is still
    /// owed the other lines.
    pub fn report_to(&self, parents: &mut Terms, step: u32, has_failed: bool) {
        let marked = self.marked_before(u32::MAX);
        for (_, effect, call) in
            marked.calls().filter(|(.., it)| it.met.is_some() && (it.has_identity() || !it.is_owed))
        {
            if has_failed && !(call.is_used_up() && call.step().is_some()) {
                continue;
            }
            let is_its_line = |&(_, of, line): &(u32, HandlerId, &Call)| {
                of == effect && line.met.is_none() && line.as_listed() == call.as_listed()
            };
            let number = parents.calls().find(is_its_line).map(|(number, ..)| number);
            if let Some(line) = number.and_then(|number| parents.call_mut(number)) {
                line.met = Some(Meeting { step, uses_it_up: call.is_used_up() && call.has_identity() });
            }
        }
    }

    /// Leaves in a successor's start the listed calls that are still to come, and the account of each.
    pub fn hand_over(&self, start: &mut Start, catalog: &Catalog) {
        let marked = self.marked_before(u32::MAX);
        let unasked = self.unasked(&marked, catalog);
        let unasked = BTreeMap::from_iter(unasked.iter().filter_map(|it| Some((it.number?, it))));
        // Which of an effect's lines an earlier step has made is not known, so the successor cannot be held to any of them.
        let unsure_effects = BTreeSet::from_iter(unasked.values().filter(|it| it.is_unsure).map(|it| it.effect));
        start.terms = marked.clone();
        for (number, effect, _) in marked.calls() {
            let call = start.terms.call_mut(number).expect("it is a copy");
            call.is_unsure = unasked.contains_key(&number) && unsure_effects.contains(&effect);
            call.is_owed = unasked.contains_key(&number) && !call.is_unsure;
        }
        start.terms.carry_over();
        start.terms.withhold_keys(|effect| !self.has_unknown_past && !self.first_asked.contains_key(&effect));
        start.is_listed &= !start.terms.is_empty();
    }

    /// Gives the run's outcome, and the notes for its leftovers.
    ///
    /// A run that leaves a listed call unaccounted for ends in doubt, even if its code has succeeded: the outside has
    /// done something for it that its outcome does not show. A success stands only if each such call may be accounted
    /// for after all.
    pub fn check(&self, outcome: Outcome, catalog: &Catalog) -> (Outcome, String) {
        let marked = self.marked_before(u32::MAX);
        let unasked = self.unasked(&marked, catalog);
        let names = unasked.iter().map(|it| format!("`{}` with {}", catalog.name_of(it.effect), it.input));
        let lists = list("Called before the restore, and not asked about since", names);
        match outcome {
            Ok(output) if unasked.iter().all(|it| it.is_unsure) => (Ok(output), lists),
            Ok(output) => {
                let failure = Failure::new(format!("it returned {}", String::from_utf8_lossy(&output)));
                (Err(failure.leaving(&lists, false)), String::new())
            }
            Err(failure) => (Err(failure.leaving(&lists, false)), String::new()),
        }
    }
}
