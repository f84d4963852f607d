//! What a run's worker has been told and has decided. It is sent whole to a worker that lacks the run, whose replay must
//! then give the same commands.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    decision::{Command, Decision, Misfit, Names, Seed, Wait},
    given_up::GivenUp,
    long_inputs::{LongInputs, ReplayedInputs},
    shown::Shown,
    timers::{self, Timers},
};
use crate::{
    Failure, Labels, Outcome,
    application::{
        child_ids::ChildIds, limits::JOURNAL_BYTES, patch::NODE_KEEPS_OLD_RULES, receipts::Receipt, time::other_draws,
    },
    codec, frames,
};

/// How the SDKs begin the reason of a run whose input they cannot read.
const UNREADABLE_INPUT: [&str; 2] = ["cannot read the input of", "not a value of type"];

/// By the numbers of their commands.
pub(super) type Results = SmallVec<[(u32, Outcome); 1]>;

#[derive(Clone)]
pub(super) struct Activation {
    pub is_cancelled: bool,
    pub results: Results,
}

#[doc(hidden)]
pub struct History {
    input: Bytes,
    /// As of the decisions that have been carried out.
    pub(super) long_inputs: LongInputs,
    pub(super) decided: SmallVec<[(Activation, Arc<Decision>); 2]>,
    /// It waits for its decision.
    pub(super) open: Option<Activation>,
    /// The open activation's decision, while it waits for its turn to be journaled.
    accepted: Option<Arc<Decision>>,
    /// How many commands that have results are journaled, and which of them the code still waits for.
    pub(super) asked: u32,
    pub(super) awaited: BTreeSet<u32>,
    build: Option<Arc<str>>,
    /// Whether an earlier run has continued as this one, and that run's build if this leader saw it end.
    is_successor: bool,
    pub predecessors_build: Option<Arc<str>>,
    /// A limit that the workflow has got before its code began: while that waits to be journaled, and once it is.
    pub(in crate::application) new_limit: Option<String>,
    pub(super) heeded_limit: Option<String>,
    /// Few runs have any that were set again.
    pub(super) timers: Option<Box<Timers>>,
    pub(in crate::application) child_ids: ChildIds,
    /// In a fork, the id and the seed of the run that was forked.
    pub(in crate::application) forked: Option<Box<(String, Option<Seed>)>>,
    /// How many of the journaled children have such ids.
    derived_children: u32,
}

/// How many commands that have results, and how many children with derived ids, have come so far.
#[derive(Default)]
struct Counts {
    asked: u32,
    derived_children: u32,
}

/// What a replay that fits has done beside the commands that it must repeat.
#[derive(Default)]
struct Replayed {
    shown: Shown,
    /// The timers that it sets differently, each with the build that first set it.
    retimed: Vec<(Command, Option<Arc<str>>)>,
    /// Its count of draws, if the journal has none.
    draws: Option<Command>,
}

/// What the node chooses each time that it sends an activation, and journals with the decision.
#[derive(Clone, Copy)]
#[doc(hidden)]
pub struct Terms {
    pub time_ms: u64,
    /// It counts only until the run has a decision.
    pub seed: Seed,
    /// Whether the worker is sent the whole history.
    pub is_start: bool,
}

impl History {
    /// Its first activation is open.
    pub fn new(input: Bytes) -> History {
        let open = Some(Activation { is_cancelled: false, results: Results::new() });
        let (decided, accepted, asked, awaited, build) = Default::default();
        History {
            long_inputs: LongInputs::new(input.clone()),
            input,
            decided,
            open,
            accepted,
            asked,
            awaited,
            build,
            is_successor: false,
            predecessors_build: None,
            new_limit: None,
            heeded_limit: None,
            timers: None,
            child_ids: ChildIds::default(),
            forked: None,
            derived_children: 0,
        }
    }

    pub(in crate::application) fn is_unbegun(&self) -> bool {
        self.decided.is_empty()
    }

    /// Takes the journal's line for a new limit, and says whether it came in time.
    pub(in crate::application) fn heed(&mut self, limit: &str) -> bool {
        (self.new_limit, self.heeded_limit) = (None, Some(limit.into()));
        self.is_unbegun()
    }

    /// For a successor, before its first activation is sent.
    pub(in crate::application) fn inherit(&mut self, is_cancelled: bool) {
        self.open.iter_mut().for_each(|first| first.is_cancelled = is_cancelled);
        self.is_successor = true;
    }

    /// `None` while the node may still choose it.
    pub fn seed(&self) -> Option<Seed> {
        self.decided.first().and_then(|(_, first)| first.seed).or_else(|| self.forked.as_ref()?.1)
    }

    pub fn is_deciding(&self) -> bool {
        self.open.is_some()
    }

    pub fn needs_worker(&self) -> bool {
        self.open.is_some() && self.accepted().is_none()
    }

    /// That of the last decision.
    pub fn build(&self) -> Option<Arc<str>> {
        self.build.clone().or_else(|| self.predecessors_build.clone())
    }

    /// The decision that should be journaled next.
    pub fn accepted(&self) -> Option<&Arc<Decision>> {
        let retiming = self.timers.as_ref().and_then(|timers| timers.accepted.as_ref());
        retiming.or(self.accepted.as_ref().filter(|_| self.is_deciding()))
    }

    /// False after a reply whose code has gone on from a timer that is no longer due. Its worker must forget the run.
    pub fn has_kept_reply(&self) -> bool {
        self.accepted.is_some()
    }

    /// Takes a journaled decision, and says whether one was due.
    pub(in crate::application) fn deliver(&mut self, decision: &Arc<Decision>) -> bool {
        if let Some(Command::Retime { .. }) = decision.commands.first() {
            self.deliver_retiming(decision);
            return true;
        }
        let Some(activation) = self.open.take() else { return false };
        self.build = decision.build.clone().or(self.build.take());
        self.accepted = None;
        self.derived_children += decision.commands.iter().filter(|it| self.is_derived_child(it)).count() as u32;
        self.decided.push((activation, decision.clone()));
        true
    }

    /// A timer that has fired too early is taken out of the open activation.
    fn deliver_retiming(&mut self, decision: &Decision) {
        let timers = self.timers.get_or_insert_default();
        timers.accepted = None;
        let numbers = BTreeSet::from_iter(timers.deliver(decision));
        self.open.take_if(|open| {
            open.results.retain(|(number, _)| !numbers.contains(number));
            open.results.is_empty()
        });
        self.awaited.extend(numbers);
    }

    /// The request for the open activation. It fails if a value is not one that every worker can parse.
    pub fn request<'a>(
        &'a self,
        name: &'a str,
        id: &'a str,
        terms: Terms,
        keeps_old_rules: bool,
    ) -> Result<frames::ToWorker<'a>, frames::Error> {
        let open = self.open.as_ref().expect("an activation is open").to_frame(terms.time_ms);
        if !terms.is_start {
            return Ok(frames::ToWorker::Activate { activation: open? });
        }
        let (id, seed) = (self.forked.as_ref().map_or(id, |it| &it.0), self.seed().unwrap_or(terms.seed));
        let decided = self.decided.iter().map(|(activation, decision)| activation.to_frame(decision.time_ms));
        let patches = self.patches().map(|(name, _)| name).filter(|name| Receipt::in_patch(name).is_none());
        let patches = patches.chain(keeps_old_rules.then_some(NODE_KEEPS_OLD_RULES));
        Ok(frames::ToWorker::Start {
            name: name.into(),
            workflow_id: id.into(),
            seed: frames::Text(format!("{:032x}", u128::from_be_bytes(seed)).into()),
            input: frames::Value::new(&self.input)?,
            patches: patches.map(Into::into).collect(),
            activations: decided.chain([open]).collect::<Result<_, _>>()?,
        })
    }

    /// Checks a worker's reply to a [`request`](Self::request), and keeps its decision until that is journaled.
    pub fn accept(
        &mut self,
        mut lists: Vec<Vec<frames::Command>>,
        (terms, build): (Terms, &Arc<str>),
        (names, labels): (Names, &Labels),
    ) -> Result<(), Misfit> {
        let (given, replayed) = (lists.len(), if terms.is_start { self.decided.len() } else { 0 });
        let Some(fresh) = lists.pop().filter(|_| given == replayed + 1) else {
            return Err(format!("its worker decided {given} activations of {}", replayed + 1));
        };
        let mut found = Replayed::default();
        let given_up = (replayed > 0).then(|| self.check_replay(lists, names, &mut found)).transpose()?;
        let Replayed { shown, retimed, draws } = found;
        let retimed = self.check_moved_timers(retimed, terms.time_ms, build)?;
        if retimed.iter().any(|timer| !self.is_awaited(timer)) {
            self.accept_retiming(timers::decision_of(retimed, build));
            return Ok(());
        }
        let mut counts = Counts { asked: self.asked, derived_children: self.derived_children };
        let commands = fresh.into_iter().map(|command| self.resolve(command, names, &mut counts));
        let mut commands: Vec<_> = draws.map(Ok).into_iter().chain(commands).collect::<Result<_, _>>()?;
        if let Some(given_up) = given_up {
            let journaled = self.decided.iter().flat_map(|(_, decision)| &decision.commands);
            commands = given_up.reconcile(journaled, commands, || self.failed_waits_for_signals())?;
        }
        self.check_ending(&commands, counts.asked)?;
        self.check_succession(&commands)?;
        let changes = shown.changes(self.decided.iter().map(|(_, decision)| &**decision), &commands);
        let (removals, changes): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|it| matches!(it, Command::Unlabel(_)));
        let first = removals.len();
        commands.splice(..0, removals);
        check_labels(labels, &commands)?;
        for change in changes {
            commands.insert(first, change);
            // The old code's labels may have left no room for this one, which is no reason to pause.
            if check_labels(labels, &commands).is_err() {
                commands.remove(first);
            }
        }
        if codec::size(&commands) > JOURNAL_BYTES {
            commands = vec![Command::TooLarge];
        }
        self.long_inputs.shorten(&mut commands);
        let seed = self.decided.is_empty().then(|| self.seed().unwrap_or(terms.seed));
        let new_build = (self.build.as_ref() != Some(build)).then(|| build.clone());
        self.accepted = Some(Arc::new(Decision { time_ms: terms.time_ms, seed, build: new_build, commands }));
        self.accept_retiming(timers::decision_of(retimed, build));
        Ok(())
    }

    /// Gives a child that has no id the next derived one, and a map the service for its parts.
    fn resolve(&self, mut command: frames::Command, names: Names, counts: &mut Counts) -> Result<Command, Misfit> {
        if let frames::Command::Child { id, .. } | frames::Command::Spawn { id, .. } = &mut command {
            id.get_or_insert_with(|| frames::Text(self.child_ids.after(counts.derived_children).into()));
        }
        let mut command = names.resolve(command, &mut counts.asked)?;
        if let Command::Ask(_, Wait::Map { service, .. }) = &mut command {
            let own = self.child_ids.workflow().and_then(|workflow| names.catalog.service_of(workflow));
            *service = own.ok_or("no worker has brought its workflow yet")?.into();
        }
        counts.derived_children += u32::from(self.is_derived_child(&command));
        Ok(command)
    }

    fn is_derived_child(&self, command: &Command) -> bool {
        matches!(command, Command::Ask(_, Wait::Child { id, .. }) if self.child_ids.contains(id))
    }

    /// Gives those that must be set again.
    fn check_moved_timers(
        &self,
        mut moved: Vec<(Command, Option<Arc<str>>)>,
        now_ms: u64,
        build: &Arc<str>,
    ) -> Result<Vec<Command>, Misfit> {
        moved.retain(|(timer, _)| self.is_awaited(timer) || self.has_fired_early(timer, now_ms));
        let none_reset = Timers::default();
        let timers = self.timers.as_deref().unwrap_or(&none_reset);
        for (timer, first) in &moved {
            if let Command::Retime { number, .. } = timer {
                timers.check_move(*number, first.as_ref(), build)?;
            }
        }
        Ok(moved.into_iter().map(|(timer, _)| timer).collect())
    }

    fn is_awaited(&self, timer: &Command) -> bool {
        matches!(timer, Command::Retime { number, .. } if self.awaited.contains(number))
    }

    fn has_fired_early(&self, timer: &Command, now_ms: u64) -> bool {
        let Command::Retime { number, until_ms, .. } = timer else { return false };
        let mut results = self.open.iter().flat_map(|open| &open.results);
        *until_ms > now_ms && results.any(|(fired, outcome)| fired == number && outcome.is_ok())
    }

    fn accept_retiming(&mut self, decision: Option<Arc<Decision>>) {
        if decision.is_some() {
            self.timers.get_or_insert_default().accepted = decision;
        }
    }

    /// A copy whose open activation is empty, by which a worker's code is tried on a run that sleeps.
    pub fn for_trial(&self) -> Option<History> {
        let copy = || History {
            decided: self.decided.clone(),
            awaited: self.awaited.clone(),
            timers: self.timers.clone(),
            child_ids: self.child_ids.clone(),
            forked: self.forked.clone(),
            ..History::new(self.input.clone())
        };
        (!self.is_unbegun()).then(copy)
    }

    /// Checks the replay in a reply to such a copy's request.
    pub fn check_trial(&self, lists: Vec<Vec<frames::Command>>, names: Names) -> Result<(), Misfit> {
        let journaled = self.decided.iter().flat_map(|(_, decision)| &decision.commands);
        let given_up = self.check_replay(lists, names, &mut Replayed::default())?;
        given_up.reconcile(journaled, vec![], || self.failed_waits_for_signals()).map(drop)
    }

    /// A worker fails a run whose input it cannot read. But a successor's input is the workflow's state, which some build has written.
    fn check_succession(&self, commands: &[Command]) -> Result<(), Misfit> {
        let is_for_input = |failure: &Failure| {
            failure.is_defect() && UNREADABLE_INPUT.iter().any(|it| failure.reason().starts_with(it))
        };
        match commands.iter().find(|command| !matches!(command, Command::Patch { .. } | Command::Drew(_))) {
            Some(Command::Fail(failure)) if self.is_successor && self.is_unbegun() && is_for_input(failure) => {
                Err(failure.reason().into())
            }
            _ => Ok(()),
        }
    }

    /// The code must either end, with its last command, or wait for something.
    fn check_ending(&self, commands: &[Command], asked: u32) -> Result<(), &'static str> {
        if let Some(end) = commands.iter().position(Command::is_ending) {
            return if end + 1 == commands.len() { Ok(()) } else { Err("its worker sent commands after its end") };
        }
        let dropped: BTreeSet<u32> = dropped_by(commands).collect();
        let mut awaited = self.awaited.iter().copied().chain(self.asked + 1..=asked);
        if awaited.all(|number| dropped.contains(&number)) { Err("its code waits for nothing") } else { Ok(()) }
    }

    /// Compares a replay's commands with the journal's, in order. Returns what the replay gave up, which has no fixed place.
    fn check_replay(
        &self,
        lists: Vec<Vec<frames::Command>>,
        names: Names,
        found: &mut Replayed,
    ) -> Result<GivenUp, Misfit> {
        let (mut counts, mut patches, mut given_up) = (Counts::default(), BTreeSet::new(), GivenUp::default());
        let (mut build, mut draws, mut inputs) = (None, [0; 2], ReplayedInputs::new(self.input.clone()));
        let none_reset = Timers::default();
        let timers = self.timers.as_deref().unwrap_or(&none_reset);
        for (number, (list, (_, decision))) in (1..).zip(lists.into_iter().zip(&self.decided)) {
            build = decision.build.as_ref().or(build);
            let mut journaled = decision.commands.iter().filter(|it| {
                !matches!(it, Command::Patch { .. } | Command::Drop(_) | Command::Lost(_) | Command::Drew(_))
                    && !it.is_for_show()
            });
            for command in list {
                let replayed = self.resolve(command, names, &mut counts)?;
                if let Command::Patch { name, .. } = replayed {
                    patches.insert(name);
                    continue;
                } else if let Command::Drew(so_far) = replayed {
                    draws = so_far;
                    continue;
                } else if replayed.is_for_show() {
                    found.shown.note(replayed);
                    continue;
                } else if given_up.note(&replayed) {
                    continue;
                }
                let expected = journaled.next();
                let whole = expected.and_then(|expected| inputs.restore(expected, &replayed));
                if !whole.as_ref().or(expected).is_some_and(|expected| expected.is_matched_by(&replayed, names)) {
                    let expected = expected.map_or("no more".into(), |it| it.describe(names.catalog));
                    return Err(misfit(number, &expected, &replayed.describe(names.catalog)));
                }
                let moved = expected.and_then(|expected| timers.change(counts.asked, expected, &replayed));
                found.retimed.extend(moved.map(|timer| (timer, build.cloned())));
            }
            if let Some(expected) = journaled.next() {
                return Err(misfit(number, &expected.describe(names.catalog), "no more"));
            }
        }
        match self.patches().find(|&(name, is_required)| is_required && !patches.contains(name)) {
            Some((name, _)) => Err(format!("its journal has patch `{name}`, but its code does not")),
            None => {
                found.draws = self.check_draws(draws)?;
                Ok(given_up)
            }
        }
    }

    /// Draws are numbered, so one more or one fewer would change the later ones. Gives the count to journal, if there is none yet.
    fn check_draws(&self, replayed: [u64; 2]) -> Result<Option<Command>, Misfit> {
        let mut journaled = self.decided.iter().flat_map(|(_, decision)| &decision.commands);
        let total = |counts: [u64; 2]| counts[0].saturating_add(counts[1]);
        match journaled.rfind(|command| matches!(command, Command::Drew(_))) {
            Some(&Command::Drew(first)) if first != replayed => Err(other_draws(total(first), total(replayed))),
            Some(_) => Ok(None),
            None => Ok((replayed != [0; 2]).then_some(Command::Drew(replayed))),
        }
    }

    fn failed_waits_for_signals(&self) -> BTreeSet<u32> {
        let commands = self.decided.iter().flat_map(|(_, decision)| &decision.commands);
        let asked: Vec<_> = commands.filter(|it| matches!(it, Command::Ask(..))).collect();
        let results = self.decided.iter().flat_map(|(activation, _)| &activation.results);
        let failed = results.filter(|(_, outcome)| outcome.is_err()).map(|(number, _)| *number);
        failed.filter(|&number| matches!(asked[number as usize - 1], Command::Ask(_, Wait::Signal(_)))).collect()
    }

    /// The chains that the last decision gives up as the code succeeds, and that a later chain may have replaced or built on: one
    /// that stands, and has the key of one of their undos. Each says whether that was more than a read beside it: the later step
    /// has an undo, or was asked for once the chain was back.
    pub(super) fn replaced_chains(&self) -> Vec<(u32, bool)> {
        let Some((_, last)) = self.decided.last() else { return vec![] };
        let given_up: BTreeSet<u32> = dropped_by(&last.commands).chain(self.awaited.iter().copied()).collect();
        if given_up.is_empty() {
            return vec![];
        }
        let dropped: BTreeSet<u32> = self.decided.iter().flat_map(|(_, it)| dropped_by(&it.commands)).collect();
        let (mut number, mut candidates, mut back_in) = (0, vec![], BTreeMap::new());
        let (mut last_uses, mut last_writes) = (BTreeMap::new(), BTreeMap::new());
        for (turn, (activation, decision)) in self.decided.iter().enumerate() {
            back_in.extend(activation.results.iter().map(|(number, _)| (*number, turn)));
            for command in &decision.commands {
                number += u32::from(matches!(command, Command::Ask(..)));
                let Command::Ask(_, Wait::Chain(steps)) = command else { continue };
                let owners: Vec<_> =
                    steps.hops.iter().map(|hop| (hop.shard, hop.service)).zip(steps.keys.iter()).collect();
                if given_up.contains(&number) {
                    candidates.extend(steps.undos.iter().map(|&(step, _)| (number, turn, owners[step as usize])));
                } else if !dropped.contains(&number) && number <= self.asked {
                    last_writes.extend(steps.undos.iter().map(|&(step, _)| (owners[step as usize], turn)));
                    last_uses.extend(owners.into_iter().map(|owner| (owner, turn)));
                }
            }
        }
        candidates.retain(|(_, turn, owner)| last_uses.get(owner) > Some(turn));
        let is_built_on = |number, owner| back_in.get(&number).is_some_and(|back| last_uses[&owner] >= *back);
        let judge =
            |(number, turn, owner)| (number, last_writes.get(&owner) > Some(&turn) || is_built_on(number, owner));
        candidates.into_iter().map(judge).collect()
    }

    /// Each with whether the code must know it.
    fn patches(&self) -> impl Iterator<Item = (&str, bool)> {
        self.decided.iter().flat_map(|(_, decision)| &decision.commands).filter_map(|command| match command {
            Command::Patch { name, is_required } => Some((name.as_str(), *is_required)),
            _ => None,
        })
    }
}

/// Were a decision with too many journaled, no mended code could take the run on.
fn check_labels(before: &Labels, commands: &[Command]) -> Result<(), Misfit> {
    let mut names: SmallVec<[&str; Labels::MOST]> = before.iter().map(|(name, _)| name).collect();
    for command in commands {
        if let Command::Unlabel(name) = command {
            names.retain(|other| other != name);
        } else if let Command::Label { name, .. } = command
            && !names.contains(&name.as_str())
        {
            Labels::check_room(names.len(), name)?;
            names.push(name);
        }
    }
    Ok(())
}

pub(super) fn dropped_by(commands: &[Command]) -> impl Iterator<Item = u32> {
    commands.iter().filter_map(|command| if let Command::Drop(number) = command { Some(*number) } else { None })
}

fn misfit(decision: usize, journaled: &str, replayed: &str) -> Misfit {
    let replayed = if journaled == replayed { "that with another key, input or undo" } else { replayed };
    format!("in decision {decision} its journal has {journaled}, but its code now gives {replayed}")
}

impl Activation {
    fn to_frame(&self, time_ms: u64) -> Result<frames::Activation<'_>, frames::Error> {
        let results = self.results.iter().map(|(number, outcome)| {
            let outcome = match outcome {
                Ok(value) => Ok(frames::Value::new(value)?),
                Err(failure) => Err(failure.to_frame()),
            };
            Ok(frames::CommandResult { number: *number, outcome })
        });
        Ok(frames::Activation(time_ms, self.is_cancelled, results.collect::<Result<_, frames::Error>>()?))
    }
}
