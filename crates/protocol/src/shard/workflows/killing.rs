//! Ending a run without its code's help, and saying what that leaves behind.
//!
//! A kill is an end like any other, so it needs no rule of its own. The id stays taken, nothing is sent again, and once
//! the low watermark passes the run, services refuse its late steps and stop asking the outside about its calls.
//! [`kills`](crate::shard::kills) sees to it that they all hear.

use std::collections::BTreeMap;

use super::{Workflows, backlog::journal_of, progress::Sent};
use crate::{
    Application, Failure, HandlerId, RunId,
    application::{ChildStep, Debts, Purpose, StepKind, list},
    codec,
    context::{Context, Environment},
    message::ChainResult,
    shard::executor::Executor,
    state_machine::{Head, Item, LowWatermark, Write},
};

impl Workflows {
    /// What is left goes in the run's ending, so that it is as durable as the kill, and a retry finds it.
    pub(super) fn kill(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let (run, chains) = (&self.live[&id], Chains::of(id, executor.head(), &context.application));
        let left = match &run.progress.execution {
            Some(execution) => chains.left_by_run(&run.progress.sent, &execution.debts()),
            None => chains.left_by_paused_run(),
        };
        let reason = format!("`{:.100}` was killed by an operator.{left}", run.start.id());
        self.slice.spend(run.progress.lines as usize, context);
        self.note_callers(id, context);
        let progress = &mut self.run(id).progress;
        (progress.execution, progress.returned) = (None, Some(Err(Failure::killed(reason))));
        progress.sent.clear();
        let origin = self.own_origin(id);
        executor.log(Item::Killed(id), context);
        self.advance(origin, None, executor, context);
    }

    /// Any shard of an effect's service may have the step, since a split may have moved it.
    fn note_callers(&mut self, id: RunId, env: &Environment) {
        let (progress, killed) = (&self.live[&id].progress, (id, Some(self.live[&id].start.key.clone())));
        if progress.execution.is_none() {
            return self.kill_replies.note_any_caller(&killed, env);
        }
        let is_effect =
            |handler| matches!(env.application.kind_of(handler), Some(StepKind::AtMostOnce | StepKind::Idempotent));
        for sent in &progress.sent {
            // An earlier leader may have sent one that this one has not.
            let at = if sent.due == 0 { env.now } else { sent.first_sent };
            let effects = sent.command.hops.iter().filter(|hop| is_effect(hop.handler));
            let shards = effects.flat_map(|hop| &env.layout.service_of(hop.shard).shards);
            shards.for_each(|&shard| self.kill_replies.note_caller(shard, &killed, at, env));
        }
    }

    pub fn is_live(&self, id: RunId) -> bool {
        self.live.contains_key(&id)
    }

    /// Its end is logged and has not settled.
    pub fn is_ending(&self, id: RunId) -> bool {
        self.live.get(&id).is_some_and(|run| run.progress.ending.is_some())
    }

    /// It passes every run up to `last` that is not live.
    pub fn watermark_through(&self, last: RunId) -> LowWatermark {
        let below = RunId { serial: last.serial + 1, ..last };
        LowWatermark { below, except: self.live.range(..below).map(|(&id, _)| id).collect() }
    }
}

/// All that a run's journal says it has sent, by position.
struct Chains<'a> {
    steps: BTreeMap<u32, Vec<HandlerId>>,
    results: BTreeMap<u32, ChainResult>,
    application: &'a Application,
}

impl<'a> Chains<'a> {
    fn of(id: RunId, head: &Head, application: &'a Application) -> Chains<'a> {
        let (mut chains, mut next) = (Chains { steps: BTreeMap::new(), results: BTreeMap::new(), application }, 0);
        for (write, _) in journal_of(head, id) {
            match write {
                Write::Chain { steps, .. } => {
                    chains.steps.insert(next, steps.to_vec());
                    next += steps.len() as u32;
                }
                Write::Journal { position, result } => drop(chains.results.insert(position, result)),
                _ => {}
            }
        }
        chains
    }

    fn left_by_run(&self, under_way: &[Box<Sent>], debts: &Debts) -> String {
        let name = |undo| format!("`{}`", self.application.name_of(undo));
        let (mut not_run, mut maybe_owed): (Vec<_>, _) = (debts.not_run().map(name).collect(), vec![]);
        for (position, step, undo) in debts.pending() {
            match self.results.get(&position) {
                Some(result) if step < result.succeeded => not_run.push(name(undo)),
                Some(result) if step > result.succeeded || !is_in_doubt(result) => {}
                _ => maybe_owed.push(format!("{} of step {}", name(undo), position + step)),
            }
        }
        let failed = debts.failures().map(|(position, undo, _)| self.name(position, &[undo]));
        [
            list("In doubt", self.in_doubt(|first| !self.application.is_workflow(first))),
            list("Undos not run", not_run),
            list("Undos owed if their steps happened", maybe_owed),
            list("Undos that failed", failed),
            list("Children left running", under_way.iter().filter_map(|sent| self.child(sent))),
        ]
        .concat()
    }

    /// Only its code could name its undos and its children's ids.
    fn left_by_paused_run(&self) -> String {
        let done = self.steps.iter().flat_map(|(position, steps)| {
            let succeeded = self.results.get(position).map_or(0, |result| result.succeeded as usize);
            (*position..).zip(steps).take(succeeded).map(|(position, &step)| self.name(position, &[step]))
        });
        let lists = [list("In doubt", self.in_doubt(|_| true)), list("Not undone", done)].concat();
        format!(" It was paused, so its undos are not known.{lists}")
    }

    /// The wanted chains that are not back, and the effects and children that ended in doubt. Code that timed out has
    /// heard of neither.
    fn in_doubt(&self, is_wanted: impl Fn(HandlerId) -> bool) -> impl Iterator<Item = String> {
        self.steps.iter().filter_map(move |(&position, steps)| match self.results.get(&position) {
            None => is_wanted(steps[0]).then(|| self.name(position, steps)),
            Some(result) => is_in_doubt(result).then(|| self.name(position + result.succeeded, &[result.last])),
        })
    }

    fn child(&self, Sent { command, .. }: &Sent) -> Option<String> {
        let workflow = Some(command.hops[0].handler).filter(|&first| self.application.is_workflow(first))?;
        let ChildStep { id, purpose, .. } = codec::decode(&command.input).ok()?;
        // Beside a cancellation, the wait for the same child is under way too.
        (purpose != Purpose::Cancel).then(|| format!("`{}` `{id}`", self.application.name_of(workflow)))
    }

    fn name(&self, position: u32, steps: &[HandlerId]) -> String {
        let steps: Vec<_> = steps.iter().map(|&step| self.application.name_of(step)).collect();
        format!("step {position} `{}`", steps.join(" > "))
    }
}

fn is_in_doubt(result: &ChainResult) -> bool {
    result.outcome.as_ref().is_err_and(|failure| failure.is_in_doubt() || failure.is_killed())
}
