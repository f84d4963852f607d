//! Ending a run without its code's help.
//!
//! A kill is a line in the run's journal, after which no code runs and no chain is sent. Once that line is durable, the
//! home [recalls](crate::shard::recall) every step that was under way, and the run ends when all have been answered for.
//! The answers are final, so they are kept only in memory: a new leader asks again.
//!
//! Abandoning ends the run with the answers that have come. [`kills`](crate::shard::kills) then tells every shard.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::smallvec;

use super::{Workflows, children::Asker, kill_report::Steps, phase::Phase, progress::Progress};
use crate::{
    Failure, HandlerId, Micros, RunId, ShardId, ShardRequest, SignalId, Slot, StartInput, StepId, Until,
    application::FORFEIT,
    context::{Context, Environment},
    history::Line,
    message::{Handoff, Hop, Keys, Kin, LeaderMessage, Trail},
    shard::{
        chain::next_hop,
        executor::{Executor, Then},
        recall::{Finding, Recall, Recalled},
    },
    state_machine::{Address, Item, Kill, LowWatermark, Start, Stored, Write},
};

/// A run between its kill and its end.
pub struct Killing {
    kill: Kill,
    /// The steps whose answers are not all in, by position.
    open: BTreeMap<u32, OpenStep>,
    found: BTreeMap<u32, Finding>,
    /// When to ask again. `None` until the kill is known to be durable.
    due: Option<Micros>,
    /// Its permits' tickets. Only the leader that stopped its code knows them.
    forfeits: Vec<(u32, String)>,
}

struct OpenStep {
    handler: HandlerId,
    address: Option<Address>,
    /// The positions of its chain's first step, and of the one after its last.
    chain: (u32, u32),
    unanswered: BTreeSet<ShardId>,
    answered: BTreeSet<ShardId>,
    finding: Finding,
}

impl Killing {
    pub fn new(kill: Kill) -> Box<Killing> {
        Box::new(Killing { kill, open: BTreeMap::new(), found: BTreeMap::new(), due: None, forfeits: vec![] })
    }

    /// Nobody knows those of a run that was paused.
    pub fn unread_signals(&self) -> Vec<SignalId> {
        if let Kill::OfRunningCode { unread_signals, .. } = &self.kill { unread_signals.clone() } else { vec![] }
    }

    /// For an operator.
    pub fn waiting_for(&self, env: &Environment) -> impl Iterator<Item = String> {
        self.open.iter().map(|(position, step)| {
            let shards: Vec<_> = step.unanswered.iter().map(|&it| env.layout.shard(it).name.as_str()).collect();
            format!("step {position} `{}` on {}", env.catalog.name_of(step.handler), shards.join(", "))
        })
    }

    fn take_answer(&mut self, Recalled { step, by, finding, ask_also }: Recalled) {
        let position = step.position;
        let Some(open) = self.open.get_mut(&position).filter(|open| open.unanswered.contains(&by)) else { return };
        open.answered.insert(by);
        open.unanswered.extend(ask_also);
        open.unanswered.retain(|shard| !open.answered.contains(shard));
        open.finding = finding.with(open.finding.clone());
        // No other answer could change a success.
        if !open.unanswered.is_empty() && open.finding != Finding::Succeeded {
            return;
        }
        // A step runs only if all before it in its chain have succeeded, so a stopped shard need not always be heard.
        let OpenStep { chain: (first, end), finding, .. } = self.open.remove(&position).expect("it was just found");
        let (others, implied) = match finding {
            Finding::Succeeded => (first..position, Finding::Succeeded),
            _ => (position + 1..end, Finding::NotDone),
        };
        self.found.extend(self.open.extract_if(others, |_, _| true).map(|(other, _)| (other, implied.clone())));
        self.found.insert(position, finding);
    }
}

impl Progress {
    fn describe_kill(&self) -> Kill {
        let Some(execution) = self.phase.execution() else { return Kill::OfPausedRun };
        let open_steps = self.sent.iter().flat_map(|sent| {
            let address = |(hop, key): (&Hop, &str)| Address { root: hop.shard, slot: hop.slot, key: key.into() };
            (sent.position..).zip(sent.command.hops.iter().zip(sent.command.keys.iter()).map(address))
        });
        let (undos, unread_signals) = (execution.undos_left(), execution.unread_signals());
        Kill::OfRunningCode { open_steps: open_steps.collect(), undos, unread_signals }
    }
}

impl Workflows {
    /// Ends the run at once if it has nothing under way, or is abandoned.
    pub(super) fn kill(&mut self, id: RunId, is_abandoned: bool, executor: &mut Executor, context: &mut Context) {
        let steps = self.steps_of(id, executor, context);
        let progress = &mut self.run(id).progress;
        let kill = progress.phase.killing().map_or_else(|| progress.describe_kill(), |killing| killing.kill.clone());
        let is_any_open = steps.open_chains(&kill).next().is_some();
        let line = (is_any_open && !is_abandoned).then(|| Write::Killed(Box::new(kill.clone())));
        // The report covers the calls that a restore has listed, and alike under every leader.
        progress.reckoning = None;
        if progress.phase.killing().is_none() {
            let forfeits = progress.phase.execution().map(|execution| execution.tickets()).unwrap_or_default();
            progress.stop_code(Phase::Killing(Box::new(Killing { forfeits, ..*Killing::new(kill) })));
            Line::Killed.append_to(&mut self.history_lines);
        }
        if line.is_some() {
            let origin = self.own_origin(id);
            return self.advance(origin, line, executor, context);
        }
        if is_any_open {
            executor.log(Item::Killed(id), context);
            self.killing(id).into_iter().for_each(|killing| killing.forfeits.clear());
        }
        self.end_killed_run(id, &steps, executor, context);
    }

    fn steps_of(&mut self, id: RunId, executor: &Executor, env: &Environment) -> Steps {
        let progress = &self.live[&id].progress;
        self.slice.spend(progress.lines as usize, env);
        let mut steps = Steps::of(id, executor.head());
        steps.called.extend(progress.unlogged_calls().map(|call| call.position));
        steps
    }

    /// What is left goes in the run's ending, so that it is as durable as the kill, and a retry finds it.
    fn end_killed_run(&mut self, id: RunId, steps: &Steps, executor: &mut Executor, context: &mut Context) {
        self.recalling.remove(&id);
        let run = &self.live[&id];
        let killing = run.progress.phase.killing().expect("it has been killed");
        let reason = steps.report(&run.start, &killing.kill, &killing.found, &context.catalog, &mut self.history_lines);
        let forfeits = self.killing(id).map(|killing| std::mem::take(&mut killing.forfeits)).unwrap_or_default();
        self.end_with(id, Err(Failure::killed(reason)), executor, context);
        if !forfeits.is_empty() {
            self.forfeit_permits(id, forfeits, executor, context);
        }
    }

    /// Starts a run on this shard that gives them back, once the killed run's end is durable.
    fn forfeit_permits(
        &mut self,
        id: RunId,
        tickets: Vec<(u32, String)>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let host = context.layout.services_in(self.shard).min_by_key(|it| !context.catalog.has_homes_in(&it.name));
        let (run, Some(service)) = (&self.live[&id], host.map(|it| &it.name)) else { return };
        let step = |position| StepId { run: run.original, position };
        let is_at_home = |id: &String| {
            context.layout.address_of(service, id).is_some_and(|(root, slot)| context.owner(root, slot) == self.shard)
        };
        let mut ids = (0..=u16::MAX).map(|number| format!("{service}/{}", step(number.into()).to_text()));
        let Some(id) = ids.find(is_at_home) else { return };
        let tickets = Vec::from_iter(tickets.into_iter().map(|(position, key)| (step(position), key)));
        let input =
            StartInput { value: Some(serde_json::to_vec(&tickets).expect("it is plain data").into()), body: None };
        let request = ShardRequest::Start { workflow: FORFEIT.id, id, input, until: Until::Accepted };
        executor.wait(run.progress.tag.clone(), false, Then::Forfeit(Box::new(request)), context);
    }

    /// A kill that may yet be rolled back must fence nothing.
    pub(super) fn recall_once_saved(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        executor.wait(self.live[&id].progress.tag.clone(), false, Then::BeginRecalls(id), context);
    }

    pub fn begin_recalls(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        if self.killing(id).is_none_or(|killing| killing.due.is_some()) {
            return;
        }
        let steps = self.steps_of(id, executor, context);
        let Killing { kill, open, due, .. } = self.killing(id).expect("it was just found");
        for (first, handlers) in steps.open_chains(kill) {
            for (position, &handler) in (first..).zip(handlers) {
                let address = kill.address_of(position).cloned();
                let unanswered = match &address {
                    Some(address) => [context.owner(address.root, address.slot)].into(),
                    None => roots_for(handler, context),
                };
                let (chain, answered) = ((first, first + handlers.len() as u32), BTreeSet::new());
                let finding = Finding::NotDone;
                open.insert(position, OpenStep { handler, address, chain, unanswered, answered, finding });
            }
        }
        *due = Some(context.now + context.settings.resend_after());
        self.recalling.insert(id);
        self.send_recalls(id, |_| true, executor, context);
    }

    fn killing(&mut self, id: RunId) -> Option<&mut Killing> {
        if let Phase::Killing(killing) = &mut self.live.get_mut(&id)?.progress.phase { Some(killing) } else { None }
    }

    pub(super) fn repeat_recalls(&mut self, executor: &Executor, context: &mut Context) {
        for id in self.recalling.clone() {
            let has_time = self.has_time(context);
            match self.killing(id) {
                Some(Killing { due: Some(due), open, .. }) if *due <= context.now && has_time => {
                    *due = context.now + 2 * context.settings.resend_after();
                    let silent: BTreeSet<_> = open.values().flat_map(|step| &step.unanswered).collect();
                    silent.into_iter().for_each(|&shard| context.locate(shard));
                    self.send_recalls(id, |_| true, executor, context);
                }
                Some(_) => {}
                None => _ = self.recalling.remove(&id),
            }
        }
    }

    /// A shard does not answer a recall while the step's call is open. The chain's return says that it is closed.
    pub(super) fn recall_returned_chain(
        &mut self,
        trail: &Trail,
        succeeded: u32,
        executor: &Executor,
        context: &mut Context,
    ) {
        let reached = trail.position..=trail.position.saturating_add(succeeded);
        self.send_recalls(trail.run, |position| reached.contains(&position), executor, context);
    }

    fn send_recalls(&mut self, id: RunId, wanted: impl Fn(u32) -> bool, executor: &Executor, context: &mut Context) {
        let (run, watermark) = (&self.live[&id], self.plain_watermark());
        let open = run.progress.phase.killing().into_iter().flat_map(|killing| &killing.open);
        let mut sent = 0;
        for (&position, step) in open.filter(|(position, _)| wanted(**position)) {
            for &shard in &step.unanswered {
                let (slot, key) = match &step.address {
                    Some(address) => (address.slot, address.key.as_str()),
                    None => (anchor_of(shard, context), ""),
                };
                let trail = Trail::new(id, position, &run.start, executor.action_count());
                let mut trail = Trail { kin: Kin::of_plain_step(id, run.original), ..trail };
                Kin::note_restore(
                    &mut trail.kin,
                    id,
                    run.start.doubt.of_chain(position, false),
                    run.start.terms.clone(),
                );
                // A recall reaches no rows, so it needs no service.
                let hop = Hop { handler: step.handler, shard, slot, service: Default::default() };
                let hop = (smallvec![hop], Keys::single(key));
                let chain = Handoff::new(trail, hop, run.start.key.clone(), watermark);
                let recall = Recall { chain: Box::new(chain), has_key: step.address.is_some() };
                context.send_to_leader(shard, LeaderMessage::Recall(recall));
                sent += 1;
            }
        }
        self.slice.spend(sent, context);
    }

    pub fn take_recalled(&mut self, answer: Recalled, executor: &mut Executor, context: &mut Context) {
        let (step, has_heirs) = (answer.step, !answer.ask_also.is_empty());
        let Some(killing) = self.killing(step.run).filter(|killing| killing.due.is_some()) else { return };
        killing.take_answer(answer);
        if killing.open.is_empty() {
            let steps = self.steps_of(step.run, executor, context);
            self.end_killed_run(step.run, &steps, executor, context);
        } else if has_heirs {
            self.send_recalls(step.run, |position| position == step.position, executor, context);
        }
    }

    /// On the child's home, once the recalled step can no longer start it. `None` while the child's start is undecided.
    pub fn find_recalled_child(&self, step: &Handoff, executor: &Executor, context: &mut Context) -> Option<Finding> {
        let key = Start::key(next_hop(step).handler, step.keys.first());
        if executor.head().share.delegated.contains_key(&key) {
            return Some(Finding::ChildRunning);
        } else if let Some(&child) = self.by_key.get(&key) {
            return self.doubt_about_start(child, executor.head()).is_none().then_some(Finding::ChildRunning);
        }
        let asker = Asker::new(step, None, step.input.clone());
        Some(match executor.state_machine().stored(&key, &mut context.store) {
            Stored::Evicted(_) => Finding::ChildRunning,
            Stored::Ended(child) if asker.has_started(child.parent, &child.parent_key) => {
                Finding::of(&child.ending.for_parent())
            }
            _ => Finding::NotDone,
        })
    }

    pub fn is_live(&self, id: RunId) -> bool {
        self.live.contains_key(&id)
    }

    /// It passes every run up to `last` that is not live.
    pub fn watermark_through(&self, last: RunId) -> LowWatermark {
        let below = RunId { serial: last.serial + 1, ..last };
        LowWatermark { below, except: self.live.range(..below).map(|(&id, _)| id).collect() }
    }
}

/// The first shards of the handler's service, or of all if this build lacks it. Each names those split from it.
fn roots_for(handler: HandlerId, env: &Environment) -> BTreeSet<ShardId> {
    let service = env.catalog.service_of(handler).and_then(|name| env.layout.service(name));
    let shards = service.map_or_else(|| env.layout.shard_ids().collect(), |service| service.shards.clone());
    shards.into_iter().filter(|&shard| shard != ShardId::COORDINATOR).map(|shard| env.layout.root(shard)).collect()
}

/// The slot that a shard never gives away.
fn anchor_of(shard: ShardId, env: &Environment) -> Slot {
    env.layout.slots(shard, 0).anchor()
}
