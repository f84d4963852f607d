//! All of a run that follows from its journal, and is rebuilt when the journal is rolled back. Its [phase](super::phase)
//! holds what only some states have.

use super::{
    beginning::{Hindrance, begin_code},
    inputs::Inputs,
    joins::Joins,
    open_chains::OpenChains,
    phase::{Phase, Running},
    repairs::Repairs,
    sent::Sent,
};
use crate::{
    Catalog, Failure, Leftovers, Outcome, ShardId,
    application::{Execution, Occurrence},
    backup::Reckoning,
    context::{Context, Environment},
    history::CallAttempts,
    message::{ChainResult, Hop},
    prefetch::prefetch_whole,
    speculation::Tag,
    state_machine::{Ending, Inheritance, Lineage, PartWriter, Signals, Start, StepDigest, Write},
};

/// What counts as one unit of a [slice](super::slice): so many bytes, or a look at so many open waits.
pub const BYTES_OF_A_UNIT: usize = 512;
pub const LOOKS_OF_A_UNIT: usize = 16;

#[derive(Default)]
pub struct Progress {
    pub phase: Phase,
    /// The run's newest action, and all that it depends on.
    pub newest: Option<u64>,
    pub tag: Tag,
    /// Whether some point in the tag will not reach this shard as a notice unless it asks.
    pub unannounced: bool,
    pub sent: OpenChains,
    /// Of the steps that the journal says the code has asked for.
    pub journaled_digest: StepDigest,
    pub inputs: Inputs,
    /// Only if a restore has listed calls for it.
    pub(crate) reckoning: Option<Box<Reckoning>>,
    pub lines: u32,
    /// The code's work in a slice's units, and how much of it has been taken from a slice.
    pub work: usize,
    pub counted_work: usize,
    pub is_cancelled: bool,
    /// Whether any of its calls has emitted to a stream, so that a result may end such a try.
    pub has_emitting_calls: bool,
    /// Until a successor's first action: when an earlier run was cancelled, and whether by its parent.
    pub inherited_cancellation: Option<(crate::WallTime, bool)>,
    /// They are known even while it is paused.
    pub signals: Signals,
    pub joins: Joins,
    /// What was last heard of the calls that were under way when its code was stopped, oldest first.
    pub stopped_calls: Vec<CallAttempts>,
    /// Of a successor.
    pub lineage: Option<Lineage>,
    /// What the next action logs after its cause: an inheritance, or a signal's body.
    pub rider: Option<Box<Write>>,
    /// Only if it is a fork, or an operator has settled or retried a step.
    pub repairs: Option<Box<Repairs>>,
}

impl Progress {
    /// Starts over, with code that has not run yet.
    pub fn begin(
        &mut self,
        home: ShardId,
        start: &Start,
        inheritance: Option<&Inheritance>,
        env: &Environment,
    ) -> Result<(), Hindrance> {
        self.begin_with(start, inheritance, |input| begin_code(home, start, input, env))
    }

    /// The same, with what `code` makes of the run's input.
    #[inline]
    pub(super) fn begin_with<Why>(
        &mut self,
        start: &Start,
        inheritance: Option<&Inheritance>,
        code: impl FnOnce(&bytes::Bytes) -> Result<Execution, Why>,
    ) -> Result<(), Why> {
        let input = inheritance.map_or(&start.input, |it| &it.handover.input);
        *self = Progress {
            inputs: Inputs::new(input.clone()),
            reckoning: Reckoning::of(start, inheritance.map(|it| it.lineage)),
            lineage: inheritance.map(|it| it.lineage),
            is_cancelled: inheritance.is_some_and(|it| it.handover.is_cancelled),
            ..Progress::default()
        };
        let mut execution = code(input)?;
        inheritance.into_iter().for_each(|it| execution.inherit(&it.handover));
        self.phase = Phase::of(execution);
        Ok(())
    }

    /// Runs a workflow's code up to its first wait, without sending or logging anything, to see where it would go.
    pub fn try_out(home: ShardId, start: &Start, context: &Context) -> Progress {
        let phase = begin_code(home, start, &start.input, context).map(Phase::of).unwrap_or_default();
        let mut trial = Progress { phase, ..Progress::default() };
        // Code that fails here will fail again in earnest, and be reported then.
        _ = trial.advance(&context.catalog);
        trial
    }

    /// Where its chains are bound. Children are left out: one may take days, and be in nobody's way.
    pub fn hops(&self, context: &Context) -> impl Iterator<Item = Hop> {
        let chains = self.sent.of_steps(&context.catalog);
        chains.flat_map(|sent| &sent.command.hops).map(|&hop| context.routed(hop))
    }

    /// Runs the code as far as it goes. An error says why it cannot go on.
    pub fn advance(&mut self, catalog: &Catalog) -> Result<(), String> {
        let Phase::Running(Running { execution, step_digest, returned, .. }) = &mut self.phase else { return Ok(()) };
        let _visit = execution.errand.visit();
        let advanced = execution.advance(catalog);
        self.work = execution.events() + execution.bytes() / BYTES_OF_A_UNIT;
        if let Some(outcome) = advanced.map_err(|panic| panic.to_string())? {
            *returned = Some(outcome);
        }
        for (position, mut command) in execution.take_commands() {
            step_digest.add(command.hops.len(), command.digest);
            let fit = if execution.is_replaying() && step_digest.strays_from(self.journaled_digest) {
                Err("up to there its journal has other steps or keys")
            } else {
                self.inputs.compare(&command)
            };
            let first_input = fit.map_err(|misfit| {
                let steps: Vec<_> = command.hops.iter().map(|hop| catalog.name_of(hop.handler)).collect();
                format!("its code asks for `{}` at step {position}, but {misfit}", steps.join("`, `"))
            })?;
            if let Some(first) = first_input {
                execution.keep_first_input(position, &mut command, first);
            }
            self.reckoning.iter_mut().for_each(|it| it.note_chain(position, &command.hops));
            self.repairs.iter_mut().for_each(|it| it.note_chain(position, &mut command));
            self.sent.push(Sent::new(position, command, &self.tag), catalog);
        }
        if execution.may_retry_in_place() {
            self.sent.end_retries(|position| execution.retry_in_place(position).is_none());
        }
        Ok(())
    }

    /// What has been done since this was last called, with the look at each open wait that follows an action.
    pub fn take_work(&mut self) -> usize {
        let open = self.phase.execution().map_or(0, Execution::waits);
        1 + self.take_fresh_work() + open / LOOKS_OF_A_UNIT
    }

    pub fn take_fresh_work(&mut self) -> usize {
        self.work - std::mem::replace(&mut self.counted_work, self.work) + self.inputs.take_work()
    }

    pub fn bytes(&self) -> usize {
        match &self.phase {
            Phase::Running(running) => running.execution.bytes(),
            Phase::Ended { bytes, .. } => *bytes,
            _ => 0,
        }
    }

    /// The part of its [`bytes`](Self::bytes) that memory holds. Of an answered input that is only what the journal has.
    pub fn held_bytes(&self) -> usize {
        let answered = self.phase.execution().map_or(0, Execution::answered_bytes);
        self.bytes().saturating_sub(answered.saturating_sub(self.inputs.journaled_bytes()))
    }

    /// Adds to an action what a replay must know of the code's latest run.
    pub fn record_digest(&mut self, parts: &mut PartWriter, env: &Environment) {
        if let Some(met) = self.reckoning.as_mut().and_then(|it| it.take_news()) {
            parts.write(&Write::Met(met));
        }
        let mut step_digest = self.journaled_digest;
        if let Phase::Running(running) = &mut self.phase {
            let patches = running.execution.take_fresh_patches();
            patches.into_iter().for_each(|patch| parts.write(&Write::Occurred(Box::new(patch))));
            step_digest = running.step_digest;
        } else if self.phase.killing().is_none() {
            step_digest.lines_not_run += 1;
        }
        let before = std::mem::replace(&mut self.journaled_digest, step_digest);
        if before != step_digest {
            parts.write(&Write::Asked(step_digest));
            let fresh = &self.sent[self.sent.among(before.steps..=u32::MAX)];
            if self.joins == Joins::None && fresh.iter().any(|sent| sent.is_child(env)) {
                self.joins = Joins::Held;
                parts.write(&Write::JoinsHeld);
            }
            // Past a limit, an input's type is asked what it means.
            let _visit = self.phase.execution().map(|execution| execution.errand.visit());
            fresh.iter().for_each(|sent| parts.write(&self.inputs.record(&sent.command)));
        }
    }

    /// Makes the chains from this position on depend on the newest action, which is the one that journals them. Were it
    /// lost while they were not, other code could use their positions again.
    pub fn tag_chains_from(&mut self, position: u32) {
        let later = self.sent.iter_mut().rev().take_while(|sent| sent.position >= position);
        later.for_each(|sent| sent.tag = self.tag.clone());
    }

    /// Why one of its chains is getting nowhere. A run that is running then shows as paused.
    pub fn obstacle(&self) -> Option<&str> {
        self.sent.iter().find_map(|sent| Some(sent.obstacle.as_ref()?.why()))
    }

    /// For a result that is about to be [accepted](Self::accept), which is usually the oldest chain's.
    pub fn prefetch(&self) {
        self.phase.execution().into_iter().for_each(Execution::prefetch);
        self.sent.first().into_iter().for_each(|first| prefetch_whole(&**first));
    }

    /// Gives the code a result, if it is one that the code is waiting for. Returns the chain that it answers.
    pub fn accept(&mut self, position: u32, result: &ChainResult) -> Option<Box<Sent>> {
        let Phase::Running(Running { execution, step_digest, .. }) = &mut self.phase else { return None };
        if !self.sent.at(position)?.command.could_give(result) {
            return None;
        }
        self.lines += 1;
        let sent = self.sent.remove(position)?;
        execution.deliver(position, &sent.command, result.clone());
        self.reckoning.iter_mut().for_each(|it| it.note_result(position, &sent.command, result, step_digest.steps));
        // A child that was only joined is not cancelled, and its wait gets no answer of its own.
        if result.outcome.as_ref().is_err_and(Failure::is_cancelled)
            && let Some(joined) = sent.command.cancels()
            && let Some(wait) = self.sent.remove(joined)
        {
            execution.deliver(joined, &wait.command, result.clone());
        }
        Some(sent)
    }

    /// Gives the code an occurrence, and says whether it fits the code.
    pub fn witness(&mut self, occurrence: &Occurrence) -> bool {
        self.lines += 1;
        if let &Occurrence::PartOver { chain, steps, age } = occurrence {
            self.sent.at_mut(chain).into_iter().for_each(|sent| sent.note_part(steps, age));
            return true;
        }
        self.has_emitting_calls |= *occurrence == Occurrence::CallEmitted;
        if let (Some(repairs), Occurrence::Granted { awaitable: crate::Awaitable::Random, .. }) =
            (&mut self.repairs, occurrence)
        {
            repairs.draws += 1;
        }
        self.is_cancelled |= matches!(occurrence, Occurrence::Cancelled { .. });
        if let Phase::Running(running) = &mut self.phase { running.execution.witness(occurrence) } else { true }
    }

    /// Whether the step at this position is in a chain that has not come back.
    pub fn is_under_way(&self, position: u32) -> bool {
        let chain = self.sent.iter().rfind(|sent| sent.position <= position);
        self.phase.running().is_some()
            && chain.is_some_and(|it| ((position - it.position) as usize) < it.command.hops.len())
    }

    pub fn can_be_cancelled(&self) -> bool {
        !self.is_cancelled && matches!(self.phase, Phase::Running(_) | Phase::Paused(_))
    }

    pub fn wants_successor(&self) -> bool {
        self.sent.is_empty() && self.phase.execution().is_some_and(Execution::wants_successor)
    }

    pub fn is_finished(&self) -> bool {
        self.sent.is_empty() && self.phase.running().is_some_and(|running| running.returned.is_some())
    }

    /// What the code returned, if nothing that it sent is still under way. The run must then [`end`](Self::end).
    pub fn take_outcome(&mut self) -> Option<Outcome> {
        let Phase::Running(running) = &mut self.phase else { return None };
        running.returned.take_if(|_| self.sent.is_empty())
    }

    /// For its ending.
    pub fn leftovers(&self, has_succeeded: bool, catalog: &Catalog) -> Leftovers {
        match &self.phase {
            Phase::Running(running) => running.execution.leftovers(has_succeeded, catalog),
            Phase::Killing(killing) => Leftovers { unread_signals: killing.unread_signals(), notes: String::new() },
            _ => Leftovers::default(),
        }
    }

    pub fn end(&mut self, ending: Ending) {
        self.phase = Phase::Ended { ending, bytes: self.held_bytes() };
    }

    /// What has been heard of outside calls, and is not in the journal yet.
    pub fn unlogged_calls(&self) -> impl Iterator<Item = &CallAttempts> {
        self.sent.iter().filter_map(|sent| Some(&sent.call.as_deref()?.0)).chain(&self.stopped_calls)
    }

    /// Drops the code, and with it the chains that it has asked for. Gives the phase that the run was in.
    pub fn stop_code(&mut self, next: Phase) -> Phase {
        self.stopped_calls.extend(self.sent.take_all().filter_map(|sent| Some(sent.call?.0)));
        std::mem::replace(&mut self.phase, next)
    }
}
