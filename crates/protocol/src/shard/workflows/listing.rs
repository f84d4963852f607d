//! What an operator is told of one run, whether it is in memory, evicted or ended.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{
    journal::journal_of,
    live::LiveRuns,
    memory_lines::{Shortage, Shortages},
    phase::Phase,
    progress::{BYTES_OF_A_UNIT, Progress},
    run::Run,
    worker_waits::Activations,
};
use crate::{
    Awaitable, Catalog, Failure, JournalLine, RunId, RunReport, RunState, SECOND, ShardId,
    application::shorten,
    backup::{Terms, unmatched_summary},
    context::{Context, Environment},
    history::{Position, RunHistory, Standing, Summary},
    message::Hop,
    state_machine::{EndedRun, Ending, EvictedRun, Head, Start, StateMachine, Write},
};

/// What a run waits for is shown in so many lines, of so many bytes.
const SHOWN: usize = 20;
const LINE_BYTES: usize = 512;

/// What reading an evicted run and beginning its code count for in a slice.
const UNITS_OF_A_READ: usize = 40;

/// What can be read of a home's runs in memory.
#[derive(Clone, Copy)]
pub struct Listing<'a> {
    pub shard: ShardId,
    pub live: &'a LiveRuns<Run>,
    pub by_key: &'a FxHashMap<Bytes, RunId>,
    pub activations: &'a Activations,
    pub shortages: &'a Shortages,
}

impl Listing<'_> {
    fn describe_missing_worker(&self, id: RunId, catalog: &Catalog) -> Option<String> {
        let workflow = || catalog.name_of(self.live[&id].start.workflow());
        let is_waiting = self.activations.lacks_worker(id);
        is_waiting.then(|| format!("a worker that has `{}`: none is connected", workflow()))
    }

    fn describe_shortage(&self, id: RunId, env: &Environment) -> Option<String> {
        let line = self.shortages.line_of(id)?;
        let shard = if let Shortage::Service(service) = line { service } else { self.shard };
        let behind = self.shortages.exempt.last().map(|first| format!(", behind `{}`", self.live[first].start.id()));
        Some(format!("memory on {}{}", env.layout.shard(shard).name, behind.unwrap_or_default()))
    }

    /// For a run that is stuck.
    pub(super) fn why_stuck(&self, id: RunId, env: &Environment) -> String {
        let run = &self.live[&id];
        let chain = run.progress.sent.iter().find(|sent| sent.is_stuck(env));
        let failing_call = chain.and_then(|sent| {
            let (call, _) = sent.call.as_deref()?;
            let hop = sent.command.hops.get(call.position.checked_sub(sent.position)? as usize)?;
            let (effect, why) = (env.catalog.name_of(hop.handler), call.last_error.as_ref()?);
            let plural = if call.attempts == 1 { "" } else { "s" };
            Some(format!("`{effect}` has had no clear answer in {} attempt{plural}: {why}", call.attempts))
        });
        failing_call.unwrap_or_else(|| {
            let seconds = (env.now - chain.map_or(run.last_progress, |sent| sent.first_sent)) / SECOND;
            format!("it has waited {seconds} s for {}", self.waiting_for(id, env).join("; "))
        })
    }

    pub(super) fn waiting_for(&self, id: RunId, env: &Environment) -> Vec<String> {
        let lack = self.describe_missing_worker(id, &env.catalog).or_else(|| self.describe_shortage(id, env));
        self.live[&id].progress.waiting_for(lack, env)
    }

    pub(super) fn summarise(&self, id: RunId, env: &Environment) -> RunReport {
        let run = &self.live[&id];
        let (key, detail) = (&run.start.key, run.detail(env));
        if let Some(ending) = run.progress.phase.ending() {
            return report_ending(key, &run.summary, ending, env);
        }
        RunReport {
            is_sleeping: detail == Some(Standing::Sleeping),
            why_stuck: (detail == Some(Standing::Stuck)).then(|| self.why_stuck(id, env)),
            rollbacks: run.discarded.count_ones(),
            ..run.progress.report(key, &run.summary, self.waiting_for(id, env), env)
        }
    }

    pub(super) fn describe_run(&self, id: RunId, head: &Head, env: &Environment) -> RunReport {
        let lines = journal_of(head, id);
        let line = |write| match write {
            Write::Journal { position, result } => Some(JournalLine {
                step: Some((position + result.succeeded).saturating_sub(result.outcome.is_ok().into())),
                what: env.catalog.name_of(result.last),
                failure: result.outcome.as_ref().err().map(Failure::to_string),
            }),
            Write::Inherit(_) => {
                Some(JournalLine { step: None, what: "continued from an earlier run".into(), failure: None })
            }
            Write::Occurred(it) => Some(JournalLine { step: None, what: it.to_string(), failure: None }),
            _ => None,
        };
        let journal = lines.into_iter().filter_map(|(write, _)| line(write)).collect();
        RunReport { journal, history: Some(self.live[&id].history(id, head)), ..self.summarise(id, env) }
    }
}

impl Progress {
    fn open_waits(&self) -> impl Iterator<Item = Awaitable> {
        self.phase.execution().into_iter().flat_map(|execution| execution.open_waits(SHOWN))
    }

    /// `lack` is the worker or the memory that it waits for, if any.
    fn waiting_for(&self, lack: Option<String>, env: &Environment) -> Vec<String> {
        if let Phase::Killing(killing) = &self.phase {
            return killing.waiting_for(env).take(SHOWN).map(|line| shorten(line, LINE_BYTES)).collect();
        }
        let name = |hop: &Hop| env.catalog.name_of(hop.handler);
        let chains = self.sent.iter().map(|it| {
            let steps = it.command.hops.iter().map(name).collect::<Vec<_>>().join(" > ");
            let steps = if it.is_resting() { format!("{steps}, which a rate holds back") } else { steps };
            it.refusals.iter().fold(steps, |steps, refusals| format!("{steps}, {}", refusals.describe()))
        });
        let steps = lack.into_iter().chain(chains).take(SHOWN).map(|line| shorten(line, LINE_BYTES));
        steps.chain(self.open_waits().map(|awaitable| awaitable.to_string())).collect()
    }

    /// For a run that has not ended.
    fn report(&self, key: &Bytes, summary: &Summary, waiting_for: Vec<String>, env: &Environment) -> RunReport {
        let state = match self.why_paused() {
            _ if self.phase.killing().is_some() => RunState::Killing { waiting_for },
            Some(why) => RunState::Paused { why: why.into() },
            None => RunState::Running { waiting_for, is_cancelled: self.is_cancelled },
        };
        let stuck = self.sent.iter().filter_map(|sent| sent.stuck_step(&env.catalog));
        let signal = |wait| if let Awaitable::Signal(name) = wait { Some(name) } else { None };
        RunReport {
            awaited_signals: self.open_waits().filter_map(signal).collect(),
            stuck_steps: stuck.map(|(position, step)| (position, env.catalog.name_of(step))).collect(),
            ..report(key, summary, state, env)
        }
    }
}

/// Replays the run, since the code may have changed while it slept. `None` if it must be reloaded: its replay is too long
/// for one turn.
pub fn summarise_evicted(
    run: &EvictedRun,
    units: &mut usize,
    state_machine: &StateMachine,
    context: &mut Context,
) -> Option<(RunReport, Progress)> {
    let progress =
        Progress::of_trial_replay(state_machine.shard, &state_machine.read_whole(run, &mut context.store)?, context)?;
    *units += UNITS_OF_A_READ + progress.work + run.start().input.len() / BYTES_OF_A_UNIT;
    let report = RunReport {
        is_sleeping: progress.why_paused().is_none(),
        rollbacks: run.sleep.discarded.count_ones(),
        ..progress.report(&run.start().key, &run.sleep.summary, progress.waiting_for(None, context), context)
    };
    Some((report, progress))
}

pub fn report_unmatched(key: &Bytes, listed: &Terms, env: &Environment) -> RunReport {
    report(key, &unmatched_summary(), RunState::Ended { failure: Some(listed.as_unmatched(&env.catalog)) }, env)
}

pub fn report_ended(key: &Bytes, run: &EndedRun, env: &Environment) -> RunReport {
    report_ending(key, &Summary::of(&run.history), &run.ending, env)
}

/// With its history, unless it ended in format 13.
pub fn describe_ended(key: &Bytes, run: EndedRun, env: &Environment) -> RunReport {
    let report = report_ended(key, &run, env);
    let EndedRun { input, ending, history: lines, .. } = run;
    RunReport {
        history: (!lines.is_empty()).then(|| RunHistory { input, output: ending.outcome.ok(), lines }),
        ..report
    }
}

fn report_ending(key: &Bytes, summary: &Summary, ending: &Ending, env: &Environment) -> RunReport {
    RunReport {
        ended: summary.latest,
        rollbacks: ending.rollbacks,
        leftovers: *ending.leftovers.clone().unwrap_or_default(),
        ..report(
            key,
            summary,
            RunState::Ended { failure: ending.outcome.as_ref().err().cloned().map(crate::Failure::for_client) },
            env,
        )
    }
}

fn report(key: &Bytes, summary: &Summary, state: RunState, env: &Environment) -> RunReport {
    RunReport {
        workflow: env.catalog.name_of(Start::workflow_in(key)),
        id: Start::id_in(key).into(),
        position: Position::new(summary.time(matches!(state, RunState::Ended { .. })), key.clone()),
        state,
        is_sleeping: false,
        why_stuck: None,
        awaited_signals: vec![],
        stuck_steps: vec![],
        started: summary.started,
        ended: None,
        labels: summary.labels.clone(),
        rollbacks: 0,
        journal: vec![],
        history: None,
        leftovers: Default::default(),
    }
}
