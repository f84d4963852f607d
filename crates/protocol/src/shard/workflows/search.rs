//! One shard's page of a search. Like any answer, it shows only what is durable.
//!
//! Runs in memory are looked through, and the others are found by [the index](crate::state_machine::run_index). Each source
//! gives a bounded number of candidates, and the page ends where the first of them was cut short.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;

use super::{
    listing::{Listing, report_ended, report_unmatched, summarise_evicted},
    sleeper_checks::SleeperChecks,
    slice::Slice,
};
use crate::{
    Micros, Response, RunId, SECOND, WallTime,
    application::KEY_BYTES,
    backup::unmatched_summary,
    codec,
    context::{Context, Environment},
    history::{Position, Search, Standing, Summary},
    shard::executor::Executor,
    speculation::Tag,
    state_machine::{
        Aging, Candidates, EndedRun, Head, Item, Start, StateMachine, Stored, each_index_row, is_past_signal, key_after,
    },
};

const PAGE_BYTES: usize = 64 << 10;
/// Beyond a page's limit, for those that turn out not to be wanted.
const SPARE_CANDIDATES: usize = 400;
/// What reading an ending counts for in a slice, besides one for each so many of its bytes.
const UNITS_OF_A_READ: usize = 15;
const BYTES_OF_A_UNIT: usize = 512;
/// A fence that is further ahead comes of a wrong clock, which must not misdate the runs of other machines.
const MOST_CLOCK_LAG: Micros = 60 * SECOND;

/// Why a page cannot be given yet.
pub enum Delay {
    /// The evicted run with this key can be listed only from memory.
    MustReload(Bytes),
    WorkersAreReplaying,
}

/// A home's searches, and the fence that they have set.
pub struct Searches {
    /// Just after the latest fence.
    earliest_stamp: WallTime,
    pub sleeper_checks: SleeperChecks,
}

impl Searches {
    pub fn new(head: &Head) -> Searches {
        Searches { earliest_stamp: head.resident.earliest_stamp, sleeper_checks: SleeperChecks::default() }
    }

    /// Gives the page, and what must be durable before it is shown. `age` is the shard's.
    pub fn answer(
        &mut self,
        search: &Search,
        (runs, age): (Listing, Micros),
        slice: &mut Slice,
        executor: &mut Executor,
        context: &mut Context,
    ) -> (Result<Response, Delay>, Tag) {
        let fence = search.after.as_ref().filter(|it| it.is_fence()).map(|it| it.time.0);
        let horizon = context.wall_time() + MOST_CLOCK_LAG;
        if let Some(fence) = fence.filter(|&time| time < horizon) {
            // The page waits until this is durable.
            self.stamp_from(self.stamp(context).max(fence + 1), executor, context);
        }
        let is_behind = fence.unwrap_or(0).max(search.since) >= horizon;
        let mut tag = Tag::from(executor.fresh_point(context));
        let page = match self.page(search, (runs, age), (&mut tag, slice), executor.state_machine(), context) {
            Ok(Response::Runs { runs, next, children }) if is_behind => {
                Ok(Response::RunsOfSlowHome { runs, next, children })
            }
            page => page,
        };
        (page, tag)
    }

    /// It is logged, since the next leader's clock may be behind.
    pub fn stamp_from(&mut self, time: WallTime, executor: &mut Executor, context: &mut Context) {
        self.earliest_stamp = time;
        executor.log(Item::EarliestStamp(time), context);
    }

    /// The time for a run's next action. A listing would miss a run that ended behind its fence.
    pub fn stamp(&self, env: &Environment) -> WallTime {
        let now = env.wall_time();
        if (now..now + MOST_CLOCK_LAG).contains(&self.earliest_stamp) { self.earliest_stamp } else { now }
    }

    fn page(
        &mut self,
        search: &Search,
        (memory, age): (Listing, Micros),
        (tag, slice): (&mut Tag, &mut Slice),
        state_machine: &StateMachine,
        context: &mut Context,
    ) -> Result<Response, Delay> {
        let limit = usize::from(search.limit.clamp(1, Search::MOST));
        let mut candidates = stored_candidates(search, age, limit + SPARE_CANDIDATES, state_machine, context);
        let in_memory = found_in_memory(memory, search, limit + 1, tag, context);
        let (checks_sleepers, mut is_checked) = (may_find_sleepers_paused(search), true);
        if checks_sleepers && in_memory.len() > limit {
            in_memory
                .iter()
                .map(|(position, _)| position)
                .max()
                .into_iter()
                .for_each(|last| candidates.stop_at(last.clone()));
        }
        // A run whose end has just settled is in both places, and a child may have taken the place of an ending.
        let is_replaced =
            |key: &Bytes| memory.by_key.get(key).is_some_and(|id| !memory.live[id].progress.phase.has_left());
        let stored = std::mem::take(&mut candidates.found).into_iter();
        let stored = stored.filter(|position| !is_replaced(&position.key)).map(|position| (position, None));
        let all: BTreeMap<Position, Option<RunId>> = stored.chain(in_memory).collect();

        let (mut runs, mut bytes, mut units) = (vec![], 0, 0);
        let (mut next, mut passed) = (candidates.complete_through.clone(), None);
        for (position, live) in all {
            if candidates.complete_through.as_ref().is_some_and(|last| position > *last) {
                break;
            } else if passed.is_some()
                && (runs.len() == limit || bytes >= PAGE_BYTES || units >= context.settings.slice_units)
            {
                next = passed;
                break;
            }
            let report = match live.ok_or_else(|| state_machine.stored(&position.key, &mut context.store)) {
                Ok(id) => {
                    tag.merge(&memory.live[&id].progress.tag);
                    let mut report = memory.summarise(id, context);
                    if checks_sleepers && report.is_sleeping {
                        units += UNITS_OF_A_READ;
                        is_checked &=
                            self.sleeper_checks.correct(&mut report, &memory.live[&id].progress, memory.shard, context);
                    }
                    Some(report)
                }
                Err(Stored::Evicted(run)) => match summarise_evicted(&run, &mut units, state_machine, context) {
                    None if passed.is_none() => return Err(Delay::MustReload(position.key)),
                    None => {
                        next = passed;
                        break;
                    }
                    Some((mut report, progress)) => {
                        is_checked &= !checks_sleepers
                            || self.sleeper_checks.correct(&mut report, &progress, memory.shard, context);
                        Some(report)
                    }
                },
                Err(Stored::Ended(run)) => {
                    units += UNITS_OF_A_READ + run.size() / BYTES_OF_A_UNIT;
                    Some(report_ended(&position.key, &run, context))
                }
                Err(Stored::Nothing(listed)) => {
                    units += UNITS_OF_A_READ;
                    let listed = listed.filter(|_| {
                        !search.labels.is_empty() && would_start_here(&position.key, state_machine, context)
                    });
                    listed.map(|listed| report_unmatched(&position.key, &listed, context))
                }
            };
            let report = report.filter(|run| {
                run.position == position
                    && search.wants_standing(run.standing(), run.detail())
                    && search.wants_run(position.time.0, &position.key, &run.labels)
            });
            bytes += report.as_ref().map_or(0, codec::size);
            runs.extend(report);
            passed = Some(position);
        }
        slice.spend(units, context);
        if !is_checked {
            return Err(Delay::WorkersAreReplaying);
        }
        let children = context.layout.children(memory.shard, state_machine.head.share.depth).collect();
        Ok(Response::Runs { runs, next: next.map(Box::new), children })
    }
}

/// The first `most`, in no order. The `tag` gains the work by which a run has ceased to be wanted, since that may be undone.
fn found_in_memory(
    memory: Listing,
    search: &Search,
    most: usize,
    tag: &mut Tag,
    env: &Environment,
) -> Vec<(Position, Option<RunId>)> {
    let found = memory.live.iter().filter(|(_, run)| !run.progress.phase.has_left()).filter_map(|(&id, run)| {
        let (time, key) = (run.summary.time(run.progress.phase.has_ended()), &run.start.key);
        let is_wanted = search.wants_run(time, key, &run.summary.labels)
            && (search.wants_standing(run.progress.standing(), search.standing.and_then(|_| run.detail(env)))
                || (may_find_sleepers_paused(search)
                    && env.catalog.is_remote(run.start.workflow())
                    && run.detail(env) == Some(Standing::Sleeping)));
        if !is_wanted && run.summary.may_have_matched(search, key, || run.progress.standing()) {
            tag.merge(&run.progress.tag);
        }
        is_wanted.then_some((Reverse(time), key, id))
    });
    let mut found: Vec<_> = found.collect();
    if found.len() > most {
        found.select_nth_unstable(most);
    }
    found.into_iter().take(most).map(|(time, key, id)| (Position::new(time.0, key.clone()), Some(id))).collect()
}

fn stored_candidates(
    search: &Search,
    shards_age: Micros,
    most: usize,
    state_machine: &StateMachine,
    context: &mut Context,
) -> Candidates {
    if let Some(id) = &search.id {
        return Candidates { found: with_id(id, search, state_machine, context), complete_through: None };
    }
    let may_be_paused = may_find_sleepers_paused(search);
    let is_wanted = |kind: Standing| match kind.has_ended() {
        true => search.wants_standing(kind, None),
        false => search.wants_standing(kind, Some(Standing::Sleeping)) || may_be_paused,
    };
    let (head, slots) = (&state_machine.head, state_machine.slots(&context.layout));
    let mut candidates = state_machine.rows.search_index((search, slots), is_wanted, most, &mut context.store);
    let kept_for = head.aging.retention(&context.settings).saturating_add(2 * Aging::MOST_UNLOGGED);
    let has_unindexed =
        head.resident.index.unindexed_through.is_some_and(|age| shards_age <= age.saturating_add(kept_for));
    if has_unindexed && search.wants_any(true) && search.labels.is_empty() && search.since == 0 {
        add_unindexed(&mut candidates, search, state_machine, context);
    }
    candidates
}

/// Whether a restore's mark for this key is the one that a run would replace. Each shard that has had the id's slot has a
/// mark, and the restore indexed one. A later split copies that one, even if the id's run stays behind.
fn would_start_here(key: &Bytes, state_machine: &StateMachine, context: &mut Context) -> bool {
    let (slots, mut is_indexed) = (state_machine.slots(&context.layout), false);
    each_index_row(key, (Standing::Failed, &unmatched_summary()), |row| {
        is_indexed = is_indexed || state_machine.rows.has_in(slots, row, &mut context.store);
    });
    is_indexed && !state_machine.head.share.delegated.contains_key(key)
}

fn may_find_sleepers_paused(search: &Search) -> bool {
    search.checks_sleepers && search.wants_standing(Standing::Paused, None)
}

fn with_id(id: &str, search: &Search, state_machine: &StateMachine, context: &mut Context) -> Vec<Position> {
    let (slots, store) = (state_machine.slots(&context.layout), &mut context.store);
    let workflows = search.workflow.map_or_else(|| state_machine.rows.workflows(store), |workflow| vec![workflow]);
    let keys = workflows.into_iter().filter(|_| id.len() <= KEY_BYTES).map(|workflow| Start::key(workflow, id));
    let position = |key: Bytes| {
        let is_own = !is_past_signal(&key) && state_machine.rows.has_in(slots, &key, store);
        let (summary, has_ended) = match is_own.then(|| state_machine.stored(&key, store))? {
            Stored::Nothing(listed) => (listed.map(|_| unmatched_summary())?, true),
            Stored::Evicted(run) => (run.sleep.summary, false),
            Stored::Ended(run) => (Summary::of(&run.history), true),
        };
        let time = summary.time(has_ended);
        search.wants_run(time, &key, &summary.labels).then(|| Position::new(time, key))
    };
    keys.filter_map(position).collect()
}

/// Endings of format 13 have no time. So they come last, in the order of their keys, which is how they are stored.
fn add_unindexed(candidates: &mut Candidates, search: &Search, state_machine: &StateMachine, context: &mut Context) {
    if candidates.complete_through.as_ref().is_some_and(|last| last.time.0 > 0) {
        return;
    }
    let prefix = search.workflow.map_or(Start::KEYS.into(), |workflow| Start::key(workflow, ""));
    let after = search.after.as_ref().filter(|after| after.time.0 == 0).map(|after| key_after(&after.key));
    let (first, slots) = (after.unwrap_or_default().max(prefix.to_vec()), state_machine.slots(&context.layout));
    let (rows, unread) = state_machine.rows.page(slots, &prefix, &first, 8 * PAGE_BYTES, &mut context.store);
    let unindexed = rows.into_iter().filter(|(key, row)| EndedRun::is_without_history(key, row));
    candidates.found.extend(unindexed.map(|(key, _)| Position::new(0, key)));
    // The key to go on from is the last one read, and one more byte.
    unread.into_iter().for_each(|key| candidates.stop_at(Position::new(0, key.slice(..key.len() - 1))));
}
