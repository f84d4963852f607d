//! Who used whose work, worked out from what handlers and workflows saw and did.
//!
//! A message is traced to its sender by its bytes. A key is traced to its writers by working out which actions the
//! leader held at that moment, and had not discarded.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::de::IgnoredAny;
use tidewater_protocol::{
    Action, Application, BUILT_IN_SERVICE, Cause, ChildStep, Envelope, HandlerId, Occurrence, Outcome, Purpose, RunId,
    RunMessage, ShardId, StepId, Use,
};

use super::{
    evidence::{Act, ActId, Verdict},
    is_same_input,
    logs::Logs,
};
use crate::Moment;

/// One thing that was used. It came from one of these acts: there are several only if they made the very same bytes.
pub(super) type Source = Vec<ActId>;

#[derive(Default)]
pub(super) struct Lineage {
    /// The act must not outlive any of these.
    pub sources: Vec<Source>,
    /// How many of the sources are messages. The rest wrote its keys.
    messages: usize,
    /// Strangers whose loss could have made its answer wrong. It depends on as many of them as it needs.
    pub contenders: Vec<ActId>,
    /// It is lost, or has a source that is surely doomed.
    pub is_doomed: bool,
    /// It is lost, or did not settle and may have used work that is suspect.
    pub is_suspect: bool,
    /// When it and all its sources, however remote, were on a quorum of disks.
    pub saved_at: Option<Moment>,
    /// The rescued actions among it and its sources, however remote, that no line in between has carried.
    rescues: Vec<ActId>,
    /// It inherited from one of those. A rescue keeps a record's own chain, and the rest fare as if the record were lost.
    pub is_beyond_rescue: bool,
}

impl Lineage {
    pub fn doomed_source<'a, 'b>(&self, acts: &'a [Act<'b>]) -> Option<&'a Act<'b>> {
        let is_doomed = |source: &&Source| source.iter().all(|&act| acts[act].lineage.is_doomed);
        self.sources.iter().filter(is_doomed).find_map(|source| source.last()).map(|&act| &acts[act])
    }

    pub fn has_suspect_source(&self, acts: &[Act]) -> bool {
        self.is_beyond_rescue
            || self.sources.iter().flatten().chain(&self.contenders).any(|&act| acts[act].lineage.is_suspect)
    }

    /// The acts whose writes it surely used.
    pub fn writers(&self) -> impl Iterator<Item = ActId> {
        self.sources[self.messages..].iter().flatten().copied()
    }

    fn trace_rescues(&mut self, id: ActId, acts: &[Act]) {
        let is_step = |act: ActId| matches!(acts[act].action(), Some(Action::Step { .. }));
        let senders = self.sources[..self.messages].iter().flatten().map(|&sender| (sender, is_step(sender)));
        let others = self.writers().chain(self.contenders.iter().copied()).map(|other| (other, false));
        let (mut rescues, mut inherits) = (Vec::from_iter(acts[id].is_rescued.then_some(id)), false);
        for (source, is_of_own_chain) in senders.chain(others) {
            let theirs = &acts[source].lineage.rescues;
            inherits |= !is_of_own_chain && !theirs.is_empty();
            let is_carried = |it: ActId| !is_step(id) && acts[it].carriage.lines.contains(&acts[id].point);
            rescues.extend(theirs.iter().filter(|&&it| !(is_of_own_chain && is_carried(it))));
        }
        rescues.sort_unstable();
        rescues.dedup();
        (self.rescues, self.is_beyond_rescue) = (rescues, inherits);
    }
}

/// When the source was saved, in the best case.
pub(super) fn saved_at(source: &Source, acts: &[Act]) -> Option<Moment> {
    source.iter().filter_map(|&act| acts[act].lineage.saved_at).min()
}

pub(super) fn trace_lineages(acts: &mut [Act], logs: &Logs, application: &Application) {
    let mut past = Past::default();
    for id in 0..acts.len() {
        let (act, mut lineage) = (&acts[id], Lineage::default());
        past.trace_message(act, acts, application, &mut lineage);
        lineage.messages = lineage.sources.len();
        past.trace_keys(act, acts, &mut lineage);
        lineage.trace_rescues(id, acts);
        lineage.is_doomed = act.is_lost || act.was(Verdict::Discarded) || lineage.doomed_source(acts).is_some();
        lineage.is_suspect = !act.is_durable || (!act.was(Verdict::Settled) && lineage.has_suspect_source(acts));
        let own = logs.saved_at(act.point).into_iter().chain(act.carriage.saved_at(logs)).min();
        let all_saved = lineage.sources.iter().map(|source| saved_at(source, acts)).chain([own]);
        lineage.saved_at = all_saved.reduce(|latest, other| latest.zip(other).map(|(a, b)| a.max(b))).flatten();
        past.add(id, act);
        acts[id].lineage = lineage;
    }
}

/// The acts so far, by what they made.
#[derive(Default)]
struct Past<'a> {
    /// Who made each step's input.
    inputs: FxHashMap<StepId, Vec<(ActId, &'a Bytes)>>,
    outcomes: FxHashMap<StepId, Vec<(ActId, &'a Outcome)>>,
    intents: FxHashMap<StepId, Vec<(ActId, &'a Bytes)>>,
    journals: FxHashMap<RunId, Vec<ActId>>,
    /// What each step that is a workflow asked of it, and every workflow's acts by its id.
    children: FxHashMap<StepId, Vec<(HandlerId, &'a ChildStep)>>,
    workflows: FxHashMap<&'a str, Vec<ActId>>,
    writes: FxHashMap<(ShardId, &'a Bytes), Vec<(ActId, &'a Use)>>,
    /// The latest step, if it was a message and no run has advanced since. Its receiver's line comes next, if it has one.
    delivery: Option<(ActId, Envelope<IgnoredAny>)>,
}

/// How the leader that did one act held an earlier one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Held {
    Not,
    Undecided,
    Settled,
}

fn held(earlier: &Act, now: &Act) -> Held {
    if earlier.point.shard != now.point.shard {
        // A shard inherits what is settled, and nothing else.
        let is_inherited = earlier.point.shard < now.point.shard && earlier.was(Verdict::Settled);
        return if is_inherited { Held::Settled } else { Held::Not };
    }
    let leader = now.point.incarnation;
    let is_inherited = (earlier.is_durable && !earlier.is_rescued) || earlier.carriage.is_copied_for(leader);
    if earlier.point.incarnation > leader || (earlier.point.incarnation < leader && !is_inherited) {
        return Held::Not;
    }
    // If this leader or a later one has to rule again, no earlier ruling had reached the log.
    let is_known = |by, moment| by < leader || (by == leader && moment < now.moment);
    let own = earlier.rulings.iter().find(|ruling| ruling.by == leader);
    match own.or(earlier.rulings.last()).filter(|ruling| is_known(ruling.by, ruling.moment)) {
        None => Held::Undecided,
        Some(ruling) if ruling.verdict == Verdict::Settled => Held::Settled,
        Some(_) => Held::Not,
    }
}

fn envelope_in(act: &Act) -> Option<Envelope<IgnoredAny>> {
    let Action::Step { handler: Envelope::STEP, transcript, .. } = act.action()? else { return None };
    serde_json::from_slice(&transcript.input).ok()
}

fn makers<T>(made: Option<&Vec<(ActId, &T)>>, is_sought: impl Fn(&T) -> bool) -> Source {
    made.into_iter().flatten().filter(|(_, value)| is_sought(value)).map(|(act, _)| *act).collect()
}

impl<'a> Past<'a> {
    fn add(&mut self, id: ActId, act: &Act<'a>) {
        if act.run().is_some() {
            let has_succeeded = act.transcript().is_some_and(|transcript| transcript.outcome.is_ok());
            self.delivery = envelope_in(act).filter(|_| has_succeeded).map(|envelope| (id, envelope));
        }
        match act.action() {
            Some(Action::Advance { run, id: workflow, sent, children, .. }) => {
                self.workflows.entry(workflow).or_default().push(id);
                for (position, hop, child) in children {
                    self.children
                        .entry(StepId { run: *run, position: *position })
                        .or_default()
                        .push((hop.handler, child));
                }
                self.journals.entry(*run).or_default().push(id);
                for (position, input) in sent {
                    self.inputs.entry(StepId { run: *run, position: *position }).or_default().push((id, input));
                }
            }
            Some(Action::Intent { step, input, .. }) => self.intents.entry(*step).or_default().push((id, input)),
            Some(Action::Step { step, transcript, .. }) => {
                self.outcomes.entry(*step).or_default().push((id, &transcript.outcome));
                if let Ok(output) = &transcript.outcome {
                    self.inputs.entry(StepId { position: step.position + 1, ..*step }).or_default().push((id, output));
                }
                for (key, write) in transcript.uses.iter().filter(|(_, it)| transcript.keeps_writes() && is_write(it)) {
                    self.writes.entry((act.root, key)).or_default().push((id, write));
                }
            }
            Some(Action::Note) | None => {}
        }
    }

    /// A replay encodes its inputs afresh, so their maps and sets may come in another order.
    fn trace_message(&self, act: &Act, acts: &[Act], application: &Application, lineage: &mut Lineage) {
        let same = |handler, left: &[u8], right: &[u8]| is_same_input(application, handler, left, right);
        match act.action() {
            Some(Action::Advance { cause: Cause::Start { .. }, .. } | Action::Note) | None => {}
            Some(Action::Advance { id, cause: Cause::Adoption { by, input }, .. }) => {
                let starts = |workflow, child: &ChildStep| child.id == *id && same(workflow, &child.input, input);
                lineage.sources.push(self.askers(*by, acts, starts));
            }
            Some(Action::Advance { run, id, cause, .. }) => {
                let run = if let Cause::Succession { of } = cause { of } else { run };
                let mut journal = self.journals.get(run).into_iter().flatten().copied();
                lineage.sources.push(journal.rfind(|&line| held(&acts[line], act) != Held::Not).into_iter().collect());
                match cause {
                    Cause::Result { position, outcome } => {
                        self.trace_result(
                            StepId { run: *run, position: *position },
                            outcome,
                            acts,
                            application,
                            lineage,
                        );
                    }
                    Cause::Occurrence(occurrence) if let Some(step) = self.deliverer(id, occurrence) => {
                        lineage.sources.push(vec![step]);
                    }
                    Cause::Occurrence(Occurrence::Cancelled { by: Some(by) }) => {
                        let cancels = |_, child: &ChildStep| child.id == *id && child.purpose == Purpose::Cancel;
                        lineage.sources.push(self.askers(*by, acts, cancels));
                    }
                    _ => {}
                }
            }
            Some(Action::Intent { step, handler, input }) => {
                lineage.sources.push(makers(self.inputs.get(step), |made| same(*handler, made, input)))
            }
            Some(Action::Step { step, handler, transcript, .. }) => {
                let is_built_in = application.catalog().service_of(*handler) == Some(BUILT_IN_SERVICE);
                let made = if transcript.answer.is_empty() || is_built_in { &self.inputs } else { &self.intents };
                lineage.sources.push(makers(made.get(step), |made| same(*handler, made, &transcript.input)));
                self.trace_receiver(act, &transcript.outcome, acts, lineage);
            }
        }
    }

    /// The outcome of a message rests on all that its receiver has done, unless it only says that a run is there.
    fn trace_receiver(&self, act: &Act, outcome: &Outcome, acts: &[Act], lineage: &mut Lineage) {
        let Some(Envelope { id, message, .. }) = envelope_in(act) else { return };
        let mut lines = self.workflows.get(id.as_str()).into_iter().flatten().copied();
        let last = lines.rfind(|&line| held(&acts[line], act) != Held::Not);
        match (message, outcome) {
            (RunMessage::Probe(_), Ok(is_there)) if is_there == "true" => {}
            (_, Err(recall)) if recall.is_killed() => {}
            _ => lineage.sources.extend(last.map(|line| vec![line])),
        }
    }

    /// The step that has just brought this to the run with this id.
    fn deliverer(&self, id: &str, occurrence: &Occurrence) -> Option<ActId> {
        let (step, envelope) = self.delivery.as_ref().filter(|(_, envelope)| envelope.id == id)?;
        let is_its_line = matches!(
            (&envelope.message, occurrence),
            (RunMessage::Signal { .. } | RunMessage::Wake, Occurrence::Signal { .. })
                | (RunMessage::Permit(_), Occurrence::Permitted { .. })
                | (RunMessage::Cancel, Occurrence::Cancelled { by: Some(_) })
        );
        is_its_line.then_some(*step)
    }

    /// The acts of a parent that asked this of a child, at this step.
    fn askers(&self, step: StepId, acts: &[Act], wanted: impl Fn(HandlerId, &ChildStep) -> bool) -> Source {
        let asks = |&act: &ActId| {
            matches!(acts[act].action(), Some(Action::Advance { children, .. })
                if children.iter().any(|(position, hop, child)| *position == step.position && wanted(hop.handler, child)))
        };
        self.journals.get(&step.run).into_iter().flatten().copied().filter(asks).collect()
    }

    /// A result comes from a handler, or from a child's end. A child's receipt rests on its start, and may rest on
    /// all that it has done since.
    fn trace_result(
        &self,
        step: StepId,
        outcome: &Outcome,
        acts: &[Act],
        application: &Application,
        lineage: &mut Lineage,
    ) {
        let mut source = makers(self.outcomes.get(&step), |made| is_same_outcome(made, outcome));
        for &(workflow, child) in self.children.get(&step).into_iter().flatten() {
            for &line in self.workflows.get(child.id.as_str()).into_iter().flatten() {
                let Some(Action::Advance { cause, ending, .. }) = acts[line].action() else { continue };
                let started_with = cause.first_input();
                let is_conflict = outcome.is_err()
                    && started_with.is_some_and(|input| !is_same_input(application, workflow, input, &child.input));
                let is_receipt = is_conflict || child.purpose != Purpose::AwaitEnd;
                let gave_it = if is_receipt { started_with.is_some() } else { ending.as_ref() == Some(outcome) };
                source.extend(gave_it.then_some(line));
                lineage.contenders.extend((child.purpose != Purpose::AwaitEnd).then_some(line));
            }
        }
        lineage.sources.push(source);
    }

    fn trace_keys(&self, act: &Act<'a>, acts: &[Act], lineage: &mut Lineage) {
        let Some(transcript) = act.transcript() else { return };
        for (place, (key, used)) in transcript.uses.iter().enumerate() {
            let writes = self.writes.get(&(act.root, key)).into_iter().flatten();
            let mut writes = writes.map(|&(writer, write)| (writer, write, held(&acts[writer], act)));
            match used {
                Use::Get(_) | Use::Set(_) => {
                    let last = writes.rfind(|(.., held)| *held != Held::Not);
                    lineage.sources.extend(last.map(|(writer, ..)| vec![writer]));
                }
                Use::Used(_) | Use::Taken(_) => {
                    for (writer, write, _) in writes.filter(|(.., held)| *held == Held::Undecided) {
                        // Putting back what was not taken changes nothing.
                        match write {
                            Use::PutBack(_) => lineage.contenders.push(writer),
                            _ => lineage.sources.push(vec![writer]),
                        }
                    }
                }
                // Contenders only ever excuse a discard.
                _ if act.was(Verdict::Settled) => {}
                _ => {
                    let own = transcript.uses[..place].iter().filter(|(other, _)| other == key).map(|(_, own)| own);
                    lineage.contenders.extend(contenders(used, own, writes.collect()));
                }
            }
        }
    }
}

/// The undecided writers of a counter or pool whose loss could make this answer wrong: returns for a grant, and takes
/// for a refusal. An answer that is right whichever of them survive has none.
fn contenders<'a>(used: &Use, own: impl Iterator<Item = &'a Use>, writes: Vec<(ActId, &'a Use, Held)>) -> Vec<ActId> {
    let held_as = |wanted| writes.iter().filter(move |(.., held)| *held == wanted);
    let those = |matters: &dyn Fn(&Use) -> bool| {
        held_as(Held::Undecided).filter(|(_, write, _)| matters(write)).map(|(writer, ..)| *writer).collect()
    };
    let is_return = |write: &Use| matches!(write, Use::GiveBack(_) | Use::PutBack(_));
    let shares_an_item = |write: &Use| items(write).iter().any(|item| items(used).contains(item));
    match *used {
        Use::Take { amount, limit, granted } => {
            let sure = amount + held_as(Held::Settled).map(|(_, write, _)| *write).chain(own).map(change).sum::<i64>();
            let against = held_as(Held::Undecided).filter(|(_, write, _)| is_return(write) != granted);
            let at_worst = sure + against.map(|(_, write, _)| change(write)).sum::<i64>();
            those(&|write| is_return(write) == granted && (at_worst <= limit) != granted)
        }
        Use::TakeAny { granted: None, .. } => those(&|write| !is_return(write)),
        Use::TakeThese { granted: false, .. } => those(&|write| !is_return(write) && shares_an_item(write)),
        Use::TakeAny { .. } | Use::TakeThese { .. } => those(&|write| is_return(write) && shares_an_item(write)),
        _ => those(&shares_an_item),
    }
}

fn is_write(used: &Use) -> bool {
    let is_refused = matches!(used, Use::TakeThese { granted: false, .. });
    matches!(used, Use::Set(_)) || change(used) != 0 || (!items(used).is_empty() && !is_refused)
}

/// What it adds to a counter.
fn change(used: &Use) -> i64 {
    match *used {
        Use::Take { amount, granted: true, .. } => amount,
        Use::GiveBack(amount) => -amount,
        _ => 0,
    }
}

/// The items of a pool that it names.
fn items(used: &Use) -> &[u32] {
    match used {
        Use::TakeAny { granted: Some(items), .. } | Use::TakeThese { items, .. } | Use::PutBack(items) => items,
        _ => &[],
    }
}

/// The idempotency key that a refusal carries home is the runtime's, and no part of what the step made.
fn is_same_outcome(made: &Outcome, heard: &Outcome) -> bool {
    let bare = |outcome: &Outcome| {
        outcome.clone().map_err(|mut failure| {
            failure.take_next_key();
            failure
        })
    };
    made == heard || (made.is_err() && bare(made) == bare(heard))
}
