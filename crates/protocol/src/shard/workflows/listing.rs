//! Telling an operator about workflows. Like any answer, it shows only what is durable.

use bytes::Bytes;
use itertools::Itertools;

use super::{
    Run, Workflows,
    backlog::journal_of,
    eviction::is_open,
    phase::Phase,
    progress::{BYTES_OF_A_UNIT, Progress},
};
use crate::{
    Cursor, Failure, JournalLine, Leftovers, Response, RunId, RunReport, RunState, ShardId, ShardRequest, Slots,
    Unavailable,
    application::shorten,
    codec,
    context::{Context, Environment},
    message::{ClientId, Hop},
    shard::executor::{Executor, Then},
    speculation::Tag,
    state_machine::{Doubt, EndedRun, Ending, EvictedRun, Head, Start, StateMachine, Write, is_past_signal},
};

const PAGE_BYTES: usize = 64 << 10;

/// What a run waits for is shown in so many lines, of so many bytes.
const SHOWN: usize = 20;
const LINE_BYTES: usize = 512;

/// What reading an evicted run and beginning its code count for in a slice.
const UNITS_OF_A_READ: usize = 40;

enum Whereabouts {
    Live(RunId),
    Evicted(Bytes),
}

/// The evicted run with this key can be listed only from memory.
struct MustReload(Bytes);

impl Workflows {
    pub fn list_runs(
        &mut self,
        client: ClientId,
        from: Cursor,
        open: Slots,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let mut tag = Tag::from(executor.fresh_point(context));
        let response = match &from {
            // Only its replay tells whether a run is paused.
            Cursor::Live(_) if !self.backlog.is_empty() => {
                return executor.wait(tag, true, Then::Ask { client, request: ShardRequest::List(from) }, context);
            }
            Cursor::Live(first) => {
                let first = first.unwrap_or(RunId::first(ShardId(0)));
                match self.list_unfinished(first, &mut tag, executor, context) {
                    Ok(page) => page,
                    Err(_) if !self.has_room_to_reload(context) => Response::Unavailable(Unavailable::Full),
                    Err(MustReload(key)) => {
                        if is_open(&key, open, executor, context) {
                            self.reload(&key, executor, context).into_iter().for_each(|id| self.run(id).pin(context));
                        }
                        return executor.ask_again_soon(client, ShardRequest::List(from), context);
                    }
                }
            }
            Cursor::Ended(first) => list_endings(first, executor.state_machine(), context),
        };
        let request = Some(ShardRequest::List(from));
        executor.wait(tag, false, Then::Respond { client, response, request }, context);
    }

    /// The runs in memory, by their original ids from `first` upward.
    fn by_original_id(&self, first: RunId) -> impl Iterator<Item = (RunId, Whereabouts)> {
        let as_started = self.live.range(first..).filter(|(id, run)| run.original == **id).map(|(id, _)| (id, id));
        let all = as_started.merge(self.evictions.reloaded.range(first..));
        all.filter(|(_, id)| !self.live[id].progress.phase.has_left())
            .map(|(&original, &id)| (original, Whereabouts::Live(id)))
    }

    /// A run keeps its place in this order when it is evicted or reloaded, so the pages together have it once.
    fn list_unfinished(
        &mut self,
        first: RunId,
        tag: &mut Tag,
        executor: &Executor,
        context: &mut Context,
    ) -> Result<Response, MustReload> {
        let (state_machine, from) = (executor.state_machine(), EvictedRun::listing_key(first));
        let slots = state_machine.slots(&context.layout);
        let (rows, unread) =
            state_machine.rows.page(slots, EvictedRun::LISTING, &from, PAGE_BYTES / 4, &mut context.store);
        // The key to go on from begins with the last one read.
        let last_read = unread.and_then(|key| EvictedRun::listed_under(&key));
        let mut next = last_read.map(|last| RunId { serial: last.serial.saturating_add(1), ..last });
        let evicted = rows
            .into_iter()
            .filter_map(|(row, key)| Some((EvictedRun::listed_under(&row)?, Whereabouts::Evicted(key))));
        let all = self.by_original_id(first).merge_by(evicted, |left, right| left.0 < right.0);
        let (mut runs, mut bytes, mut units) = (vec![], 0, 0);
        for (original, whereabouts) in all.take_while(|(original, _)| last_read.is_none_or(|last| *original <= last)) {
            let report = match whereabouts {
                _ if bytes >= PAGE_BYTES || units >= context.settings.slice_units => None,
                Whereabouts::Live(id) => {
                    tag.merge(&self.live[&id].progress.tag);
                    Some(self.summarise(id, context))
                }
                Whereabouts::Evicted(key) => match summarise_evicted(&key, &mut units, state_machine, context) {
                    None if runs.is_empty() => return Err(MustReload(key)),
                    report => report,
                },
            };
            let Some(report) = report else {
                next = Some(original);
                break;
            };
            bytes += codec::size(&report);
            runs.push(report);
        }
        self.slice.spend(units, context);
        Ok(Response::Runs { runs, next: next.map(|next| Cursor::Live(Some(next))) })
    }

    fn summarise(&self, id: RunId, env: &Environment) -> RunReport {
        let Run { start, progress, discarded, .. } = &*self.live[&id];
        let lack = self.describe_missing_worker(id, &env.catalog).or_else(|| self.describe_shortage(id, env));
        summarise((start, progress, *discarded), lack, env)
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
        RunReport { journal, ..self.summarise(id, env) }
    }
}

/// Replays the run, since the code may have changed while it slept. `None` if it must be reloaded: its replay is too long
/// for one turn, or the code now sets another timer than the one that is stored.
fn summarise_evicted(
    key: &[u8],
    units: &mut usize,
    state_machine: &StateMachine,
    context: &mut Context,
) -> Option<RunReport> {
    let run = state_machine.evicted(key, &mut context.store)?;
    let progress =
        Progress::of_trial_replay(state_machine.shard, &state_machine.read_whole(&run, &mut context.store)?, context)?;
    *units += UNITS_OF_A_READ + progress.work + run.start().input.len() / BYTES_OF_A_UNIT;
    let alarm = progress.phase.execution().map(|execution| execution.next_due().map(|(time, ..)| time));
    alarm
        .is_none_or(|alarm| alarm == run.sleep.alarm)
        .then(|| summarise((run.start(), &progress, run.sleep.discarded), None, context))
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
    let endings = rows
        .into_iter()
        .filter(|(key, row)| !is_past_signal(key) && !EvictedRun::is_row(row) && Ending::doubt_in(row).is_none());
    Response::Runs { runs: endings.filter_map(report).collect(), next }
}

fn summarise(
    (start, progress, discarded): (&Start, &Progress, u64),
    shortage: Option<String>,
    env: &Environment,
) -> RunReport {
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
    report(start, state, discarded.count_ones(), leftovers, env)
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
