//! Ending a run without its code's help.
//!
//! A kill is a line in the run's journal, after which no code runs and no chain is sent. Once that line is durable, the
//! home [recalls](crate::shard::recall) every step that was under way, and the run ends when all have been answered for.
//! The answers are final, so they are kept only in memory: a new leader asks again.
//!
//! Abandoning ends the run with the answers that have come. [`kills`](crate::shard::kills) then tells every shard.

use super::{
    Run, Workflows, children::Asker, kill_report::Steps, killed::Killing, phase::Phase, progress::Progress,
    recalls::send_recalls,
};
use crate::{
    Failure, RunId, ShardRequest, StartInput, StepId, Until,
    application::FORFEIT,
    context::{Context, Environment},
    history::Line,
    message::{Finding, Handoff, Hop, Recalled, Trail},
    shard::{
        chain::next_hop,
        executor::{Executor, Then},
    },
    state_machine::{Address, Item, Kill, Start, Stored, Write},
};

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
            let mut killing = Killing::new(kill);
            killing.forfeits = forfeits;
            progress.stop_code(Phase::Killing(killing));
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
        self.recalls.end(id);
        let run = &self.live[&id];
        let killing = run.progress.phase.killing().expect("it has been killed");
        let reason = steps.report(&run.start, &killing.kill, &killing.found, &context.catalog, &mut self.history_lines);
        let forfeits = self.killing(id).map(|killing| std::mem::take(&mut killing.forfeits)).unwrap_or_default();
        self.end_with(id, Err(Failure::killed(reason)), executor, context);
        if !forfeits.is_empty() {
            forfeit_permits(&self.live[&id], forfeits, executor, context);
        }
    }

    /// A kill that may yet be rolled back must fence nothing.
    pub(super) fn recall_once_saved(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        executor.wait(self.live[&id].progress.tag.clone(), false, Then::BeginRecalls(id), context);
    }

    pub fn begin_recalls(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        if self.killing(id).is_none_or(|killing| killing.has_begun_recalls()) {
            return;
        }
        let steps = self.steps_of(id, executor, context);
        self.killing(id).expect("it was just found").begin_recalls(&steps, context);
        self.recalls.begin(id);
        self.send_recalls(id, |_| true, executor, context);
    }

    fn killing(&mut self, id: RunId) -> Option<&mut Killing> {
        self.live.get_mut(&id)?.progress.phase.killing_mut()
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
        let sent = send_recalls((id, &self.live[&id]), wanted, self.plain_watermark(), executor, context);
        self.slice.spend(sent, context);
    }

    pub fn take_recalled(&mut self, answer: Recalled, executor: &mut Executor, context: &mut Context) {
        let (step, has_heirs) = (answer.step, !answer.ask_also.is_empty());
        if let Some(run) = self.live.get_mut(&step.run) {
            run.note_discarded(answer.discarded);
        }
        let Some(killing) = self.killing(step.run).filter(|killing| killing.has_begun_recalls()) else { return };
        killing.take_answer(answer);
        if killing.has_all_answers() {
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
}

/// Starts a run on this shard that gives them back, once the killed run's end is durable.
fn forfeit_permits(run: &Run, tickets: Vec<(u32, String)>, executor: &mut Executor, context: &mut Context) {
    let host = context.layout.services_in(executor.shard()).min_by_key(|it| !context.catalog.has_homes_in(&it.name));
    let Some(service) = host.map(|it| &it.name) else { return };
    let step = |position| StepId { run: run.original, position };
    let is_at_home = |id: &String| {
        context.layout.address_of(service, id).is_some_and(|(root, slot)| context.owner(root, slot) == executor.shard())
    };
    let mut ids = (0..=u16::MAX).map(|number| format!("{service}/{}", step(number.into()).to_text()));
    let Some(id) = ids.find(is_at_home) else { return };
    let tickets = Vec::from_iter(tickets.into_iter().map(|(position, key)| (step(position), key)));
    let input = StartInput { value: Some(serde_json::to_vec(&tickets).expect("it is plain data").into()), body: None };
    let request = ShardRequest::Start { workflow: FORFEIT.id, id, input, until: Until::Accepted };
    executor.wait(run.progress.tag.clone(), false, Then::Forfeit(Box::new(request)), context);
}
