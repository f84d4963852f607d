//! Telling an operator about workflows. Like any answer, it shows only what is durable.

use bytes::Bytes;

use super::{Run, Workflows, backlog::journal_of, phase::Phase};
use crate::{
    Cursor, Failure, JournalLine, Leftovers, Response, RunId, RunReport, RunState, ShardRequest,
    application::shorten,
    codec,
    context::{Context, Environment},
    message::{ClientId, Hop},
    shard::{
        batch::take_about,
        executor::{Executor, Then},
    },
    speculation::Tag,
    state_machine::{Doubt, EndedRun, Ending, Head, Start, StateMachine, Write, is_past_signal},
};

const PAGE_BYTES: usize = 64 << 10;

/// What a run waits for is shown in so many lines, of so many bytes.
const SHOWN: usize = 20;
const LINE_BYTES: usize = 512;

impl Workflows {
    pub fn list_runs(&self, client: ClientId, from: Cursor, executor: &mut Executor, context: &mut Context) {
        let mut tag = Tag::from(executor.fresh_point(context));
        let response = match &from {
            // Only its replay tells whether a run is paused.
            Cursor::Live(_) if !self.backlog.is_empty() => {
                return executor.wait(tag, true, Then::Ask { client, request: ShardRequest::List(from) }, context);
            }
            Cursor::Live(first) => {
                let live = self.live.range(first.unwrap_or(RunId::first(self.shard))..);
                let mut live = live.filter(|(_, run)| !run.progress.phase.has_continued());
                let page = live.by_ref().inspect(|(_, run)| tag.merge(&run.progress.tag));
                let runs = take_about(
                    PAGE_BYTES,
                    page.map(|(&id, run)| summarise(run, self.describe_lack(id, context), context)),
                    codec::size,
                );
                Response::Runs { runs, next: live.next().map(|(&id, _)| Cursor::Live(Some(id))) }
            }
            Cursor::Ended(first) => list_endings(first, executor.state_machine(), context),
        };
        let request = Some(ShardRequest::List(from));
        executor.wait(tag, false, Then::Respond { client, response, request }, context);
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
        RunReport { journal, ..summarise(&self.live[&id], self.describe_lack(id, env), env) }
    }

    fn describe_lack(&self, id: RunId, env: &Environment) -> Option<String> {
        self.describe_missing_worker(id, &env.catalog).or_else(|| self.describe_shortage(id, env))
    }
}

fn list_endings(first: &[u8], state_machine: &StateMachine, context: &mut Context) -> Response {
    let slots = state_machine.slots(&context.layout);
    let (rows, next) =
        state_machine.rows.page(slots, Start::KEYS, first.max(Start::KEYS), PAGE_BYTES, &mut context.store);
    let next = next.map(Cursor::Ended);
    let report = |(key, value): (Bytes, Bytes)| {
        let EndedRun { ending, .. } = context.store.decoded(state_machine.shard, EndedRun::decode(&value))?;
        let state = RunState::Ended { failure: ending.outcome.err() };
        Some(report(
            &Start {
                key,
                input: Bytes::new(),
                body: None,
                parent: None,
                parent_key: Bytes::new(),
                ancestors: Default::default(),
                tier: 0,
                doubt: Doubt::None,
                terms: Default::default(),
                is_listed: false,
            },
            state,
            ending.rollbacks,
            ending.leftovers,
            context,
        ))
    };
    let endings = rows.into_iter().filter(|(key, row)| !is_past_signal(key) && Ending::doubt_in(row).is_none());
    Response::Runs { runs: endings.filter_map(report).collect(), next }
}

fn summarise(run: &Run, shortage: Option<String>, env: &Environment) -> RunReport {
    let progress = &run.progress;
    let state = match (&progress.phase, progress.obstacle()) {
        (Phase::Ended { ending, .. }, _) => RunState::Ended { failure: ending.outcome.clone().err() },
        (Phase::Paused(why), _) => RunState::Paused { why: why.clone() },
        (Phase::Killing(killing), _) => {
            let lines = killing.waiting_for(env).take(SHOWN);
            RunState::Killing { waiting_for: lines.map(|line| shorten(line, LINE_BYTES)).collect() }
        }
        (_, Some(why)) => RunState::Paused { why: why.into() },
        (phase, None) => {
            let name = |hop: &Hop| env.catalog.name_of(hop.handler);
            let chains =
                progress.sent.iter().map(|it| it.command.hops.iter().map(name).collect::<Vec<_>>().join(" > "));
            let steps = shortage.into_iter().chain(chains).take(SHOWN).map(|line| shorten(line, LINE_BYTES));
            let waits = phase.execution().into_iter().flat_map(|execution| execution.open_waits(SHOWN));
            let waiting_for = steps.chain(waits.map(|awaitable| awaitable.to_string())).collect();
            RunState::Running { waiting_for, is_cancelled: progress.is_cancelled }
        }
    };
    let leftovers = progress.phase.ending().and_then(|ending| ending.leftovers.clone());
    report(&run.start, state, run.discarded.count_ones(), leftovers, env)
}

fn report(
    start: &Start,
    state: RunState,
    rollbacks: u32,
    leftovers: Option<Box<Leftovers>>,
    env: &Environment,
) -> RunReport {
    let workflow = env.catalog.name_of(start.workflow());
    RunReport {
        workflow,
        id: start.id().into(),
        state,
        rollbacks,
        journal: vec![],
        leftovers: *leftovers.unwrap_or_default(),
    }
}
