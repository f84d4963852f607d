//! All of a run that follows from its journal, and is rebuilt when the journal is rolled back.

use smallvec::SmallVec;

use super::{inputs::Inputs, killing::Killing, unsupported::Obstacle};
use crate::{
    Catalog, Failure, Leftovers, Micros, Outcome, ShardId, SignalId,
    application::{Command, Execution, Occurrence},
    backup::Reckoning,
    context::{Context, Environment},
    message::ChainResult,
    message::Hop,
    shard::admission::Trip,
    speculation::Tag,
    state_machine::{Ending, Inheritance, Lineage, Signals, Start, StepDigest, Write, Writes},
};

/// What counts as one unit of a [slice](super::slice): so many bytes, or a look at so many open waits.
pub const BYTES_OF_A_UNIT: usize = 512;
pub const LOOKS_OF_A_UNIT: usize = 16;

#[derive(Default)]
pub struct Progress {
    /// `None` while the run is paused, and once it is killed.
    pub execution: Option<Execution>,
    pub paused: Option<String>,
    pub killing: Option<Box<Killing>>,
    /// The run's newest action, and all that it depends on.
    pub newest: Option<u64>,
    pub tag: Tag,
    /// Whether some point in the tag will not reach this shard as a notice unless it asks.
    pub unannounced: bool,
    /// In the order of their positions. Boxed, so that taking one from among thousands moves little.
    pub sent: SmallVec<[Box<Sent>; 1]>,
    /// The steps that the code has asked for, and those that the journal says it did.
    pub step_digest: StepDigest,
    pub journaled_digest: StepDigest,
    pub inputs: Inputs,
    /// Only if a restore has listed calls for it.
    pub(crate) reckoning: Option<Box<Reckoning>>,
    pub lines: u32,
    /// The code's work in a slice's units, and how much of it has been taken from a slice.
    pub work: usize,
    pub counted_work: usize,
    pub is_cancelled: bool,
    /// They are known even while it is paused.
    pub signals: Signals,
    /// Those that its code had not taken when it was killed.
    pub unread_at_kill: Vec<SignalId>,
    /// Of a successor.
    pub lineage: Option<Lineage>,
    /// What the next action logs after its cause: an inheritance, or a signal's body.
    pub rider: Option<Box<Write>>,
    /// What the code returned. The run ends once nothing that it sent is still under way.
    pub returned: Option<Outcome>,
    pub ending: Option<Ending>,
}

/// A chain that has no result yet. It is kept here because a rollback downstream loses its input too.
pub struct Sent {
    pub position: u32,
    pub command: Command,
    /// What the workflow had seen when it asked for this, and no more.
    pub tag: Tag,
    pub resends: u8,
    /// Zero until it is first sent.
    pub due: Micros,
    pub first_sent: Micros,
    pub obstacle: Option<Box<Obstacle>>,
    /// It waits for memory, and is not sent again meanwhile.
    pub is_put_off: bool,
    pub put_off_by: Option<ShardId>,
    /// Its last copy was not to be put off.
    pub went_first: bool,
}

impl Sent {
    pub fn is_child(&self, env: &Environment) -> bool {
        env.catalog.is_workflow(self.command.hops[0].handler)
    }
}

impl Progress {
    /// Runs a workflow's code up to its first wait, without sending or logging anything, to see where it would go.
    pub fn try_out(home: ShardId, start: &Start, context: &Context) -> Progress {
        let mut trial = Progress::begin(home, start, &start.input, context).unwrap_or_default();
        // Code that fails here will fail again in earnest, and be reported then.
        _ = trial.advance(&context.catalog);
        trial
    }

    /// Where its chains are bound. Children are left out: one may take days, and be in nobody's way.
    pub fn hops(&self, context: &Context) -> impl Iterator<Item = Hop> {
        let chains = self.sent.iter().filter(|sent| !sent.is_child(context));
        chains.flat_map(|sent| &sent.command.hops).map(|&hop| context.routed(hop))
    }

    /// Chains go side by side, so only one of those that are `wanted` counts.
    pub fn longest_trip(&self, wanted: impl Fn(&Sent) -> bool, env: &Environment) -> Option<Trip> {
        let chains = self.sent.iter().filter(|sent| wanted(sent) && !sent.is_child(env));
        chains.map(|sent| Trip::along(&sent.command.hops, env)).max()
    }

    /// Runs the code as far as it goes. An error says why it cannot go on.
    pub fn advance(&mut self, catalog: &Catalog) -> Result<(), String> {
        let Some(execution) = &mut self.execution else { return Ok(()) };
        let _visit = execution.errand.visit();
        let advanced = execution.advance(catalog);
        self.work = execution.usage().events() + execution.usage().bytes() / BYTES_OF_A_UNIT;
        if let Some(outcome) = advanced.map_err(|panic| panic.to_string())? {
            self.returned = Some(outcome);
        }
        for (position, mut command) in execution.take_commands() {
            self.step_digest.add(command.hops.len(), command.digest);
            let fit = if execution.patches().is_replaying() && self.step_digest.strays_from(self.journaled_digest) {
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
            self.sent.push(Box::new(Sent {
                position,
                command,
                tag: self.tag.clone(),
                resends: 0,
                due: 0,
                first_sent: 0,
                obstacle: None,
                is_put_off: false,
                put_off_by: None,
                went_first: false,
            }));
        }
        Ok(())
    }

    /// What has been done since this was last called, with the look at each open wait that follows an action.
    pub fn take_work(&mut self) -> usize {
        let open = self.execution.as_ref().map_or(0, |execution| execution.inbox().waits());
        1 + self.take_fresh_work() + open / LOOKS_OF_A_UNIT
    }

    pub fn take_fresh_work(&mut self) -> usize {
        self.work - std::mem::replace(&mut self.counted_work, self.work) + self.inputs.take_work()
    }

    pub fn bytes(&self) -> usize {
        self.execution.as_ref().map_or(0, |execution| execution.usage().bytes())
    }

    /// Adds to an action's writes what a replay must know of the code's latest run.
    pub fn record_digest(&mut self, writes: &mut Writes) {
        writes.extend(self.reckoning.as_mut().and_then(|it| it.take_news()).map(Write::Met));
        let mut step_digest = self.journaled_digest;
        if let Some(execution) = &self.execution {
            writes.extend(execution.patches().take_fresh().into_iter().map(|patch| Write::Occurred(Box::new(patch))));
            step_digest = self.step_digest;
        } else {
            step_digest.lines_not_run += 1;
        }
        let before = std::mem::replace(&mut self.journaled_digest, step_digest);
        if before != step_digest {
            writes.push(Write::Asked(step_digest));
            let fresh = &self.sent[self.sent.partition_point(|sent| sent.position < before.steps)..];
            // Past a limit, an input's type is asked what it means.
            let _visit = self.execution.as_ref().map(|execution| execution.errand.visit());
            writes.extend(fresh.iter().map(|sent| self.inputs.record(&sent.command)));
        }
    }

    /// Makes the chains from this position on depend on the newest action, which is the one that journals them. Were it
    /// lost while they were not, other code could use their positions again.
    pub fn tag_chains_from(&mut self, position: u32) {
        let later = self.sent.iter_mut().rev().take_while(|sent| sent.position >= position);
        later.for_each(|sent| sent.tag = self.tag.clone());
    }

    pub fn why_paused(&self) -> Option<&str> {
        self.paused.as_deref().or_else(|| self.sent.iter().find_map(|sent| Some(sent.obstacle.as_ref()?.why())))
    }

    /// Gives the code a result, if it is one that the code is waiting for. Returns the chain that it answers.
    pub fn accept(&mut self, position: u32, result: &ChainResult) -> Option<Box<Sent>> {
        let awaited = self.sent.binary_search_by_key(&position, |sent| sent.position).ok()?;
        let execution = self.execution.as_mut().filter(|_| self.sent[awaited].command.could_give(result))?;
        self.lines += 1;
        let sent = self.sent.remove(awaited);
        execution.deliver(position, &sent.command, result.clone());
        self.reckoning.iter_mut().for_each(|it| it.note_result(position, &sent.command.hops, result));
        // A child that was only joined is not cancelled, and its wait gets no answer of its own.
        if result.outcome.as_ref().is_err_and(Failure::is_cancelled)
            && let Some(joined) = sent.command.cancels()
            && let Ok(wait) = self.sent.binary_search_by_key(&joined, |sent| sent.position)
        {
            execution.deliver(joined, &self.sent.remove(wait).command, result.clone());
        }
        Some(sent)
    }

    /// Gives the code an occurrence, and says whether it fits the code.
    pub fn witness(&mut self, occurrence: &Occurrence) -> bool {
        self.lines += 1;
        self.is_cancelled |= matches!(occurrence, Occurrence::Cancelled { .. });
        self.execution.as_mut().is_none_or(|execution| execution.witness(occurrence))
    }

    pub fn can_be_cancelled(&self) -> bool {
        !self.is_cancelled && self.ending.is_none() && self.killing.is_none()
    }

    /// Before a successor's code first runs.
    pub fn inherit(&mut self, Inheritance { lineage, handover }: &Inheritance) {
        (self.lineage, self.is_cancelled) = (Some(*lineage), handover.is_cancelled);
        self.execution.iter_mut().for_each(|execution| execution.inherit(handover));
    }

    /// For its ending.
    pub fn take_leftovers(&mut self, has_succeeded: bool, catalog: &Catalog) -> Leftovers {
        match &self.execution {
            Some(execution) => execution.leftovers(has_succeeded, catalog),
            None => Leftovers { unread_signals: std::mem::take(&mut self.unread_at_kill), notes: String::new() },
        }
    }

    pub fn wants_successor(&self) -> bool {
        self.sent.is_empty() && self.execution.as_ref().is_some_and(Execution::wants_successor)
    }

    pub fn is_finished(&self) -> bool {
        self.returned.is_some() && self.sent.is_empty()
    }
}
