//! When each action of a few workflows ran, turned durable and passed the barrier, for an operator to look at.
//!
//! A home picks a run by the serial number that it gives it, so every shard can tell with no flag in any message or
//! record. The times stay in this leader's memory, and nothing depends on them.
//!
//! A replaced leader takes its times with it. So a home also notes which steps it has sent, and a gap can be named.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::{
    Beat, BeatKind, Failure, HandlerId, Response, RunId, SentStep, Settings, TimelineOf, codec,
    context::{Context, Environment},
    message::Hop,
    state_machine::{DedupRecord, Part, Parts, Start, Tail, Undecided, Write},
};

/// Runs whose serial is a multiple of this are timed.
const STRIDE: u64 = 16;

/// A home times one more run for each tick, up to this many in a burst. So a quiet cluster times them all.
const BURST: u32 = 20;

const MOST_BEATS: usize = 4_096;

/// Workflows that a home remembers having been asked to time.
const MOST_WANTED: usize = 16;

/// Timed runs whose original ids a leader remembers.
const MOST_RELOADED: usize = 256;

#[derive(Default)]
pub struct Timeline {
    /// In log order.
    entries: VecDeque<Entry>,
    /// How many of the newest are not durable yet.
    unsaved: usize,
    /// How many of the newest are not on this leader's disk yet.
    unflushed: usize,
    spent: u32,
    wanted: VecDeque<Bytes>,
    /// Timed runs that have been reloaded, each with its original id, under which its times are kept.
    reloaded: VecDeque<(RunId, RunId)>,
}

struct Entry {
    number: u64,
    index: u64,
    /// The workflow and its id, if this is its start.
    started: Option<(HandlerId, Box<str>)>,
    beat: Beat,
    /// If it is a home's action, the steps that it sent and the chain whose result it took.
    sent: Vec<SentStep>,
    returned: Option<ReturnedChain>,
}

/// The position of a chain's first step, and how many of its steps succeeded.
pub type ReturnedChain = (u32, u32);

fn is_timed(run: RunId) -> bool {
    run.serial.is_multiple_of(STRIDE)
}

impl Timeline {
    /// The serial for the next run, which is at least `least`.
    pub fn choose_serial(&mut self, least: u64, key: &Bytes, settings: &Settings) -> u64 {
        // Runs that were asked for may overdraw the allowance, but only by one more burst.
        if settings.timelines && (self.spent < BURST || (self.spent < 2 * BURST && self.wanted.contains(key))) {
            self.spent += 1;
            least.next_multiple_of(STRIDE)
        } else {
            least + u64::from(least.is_multiple_of(STRIDE))
        }
    }

    /// For a run that is being reloaded. The id is at least `least`, and is timed if the original was.
    pub fn choose_new_id(&mut self, least: RunId, original: RunId) -> RunId {
        let untimed = least.serial + u64::from(is_timed(least));
        let id =
            RunId { serial: if is_timed(original) { least.serial.next_multiple_of(STRIDE) } else { untimed }, ..least };
        self.note_original(id, original);
        id
    }

    pub fn note_original(&mut self, run: RunId, original: RunId) {
        if is_timed(run) && self.original_of(run) != original {
            self.reloaded.truncate(MOST_RELOADED - 1);
            self.reloaded.push_front((run, original));
        }
    }

    fn original_of(&self, run: RunId) -> RunId {
        self.reloaded.iter().find(|(reloaded, _)| *reloaded == run).map_or(run, |&(_, original)| original)
    }

    pub(super) fn tick(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    #[inline]
    pub(super) fn acted(&mut self, run: RunId, number: u64, tail: &Tail, env: &Environment) {
        if is_timed(run) {
            self.add_beat(run, number, tail.at(number), env);
        }
    }

    fn add_beat(&mut self, run: RunId, number: u64, action: Undecided, env: &Environment) {
        let (parts, index) = (action.view().parts, action.point.index);
        let started = match parts.into_iter().next().and_then(run_change_in) {
            Some(Write::Start(start)) => Some((start.workflow(), start.id().into())),
            _ => None,
        };
        let Some(kind) = kind_of(parts, started.is_some()) else { return };
        if self.entries.len() == MOST_BEATS {
            self.entries.pop_front();
        }
        let ran = env.wall_time();
        let beat =
            Beat { run: self.original_of(run), kind, ran, flushed: None, durable: None, passed: None, discarded: None };
        self.entries.push_back(Entry { number, index, started, beat, sent: vec![], returned: None });
        self.unsaved = (self.unsaved + 1).min(MOST_BEATS);
        self.unflushed = (self.unflushed + 1).min(MOST_BEATS);
    }

    /// For the action of this run that has just been logged. Each chain is given with its position.
    pub fn note_chains<'a>(
        &mut self,
        run: RunId,
        returned: Option<ReturnedChain>,
        sent: impl Iterator<Item = (u32, &'a [Hop])>,
        context: &Context,
    ) {
        let Some(entry) = self.entries.back_mut().filter(|_| is_timed(run)) else { return };
        entry.returned = returned;
        for (chain, hops) in sent.filter(|(_, hops)| !context.catalog.is_workflow(hops[0].handler)) {
            entry.sent.extend((chain..).zip(hops).map(|(position, hop)| {
                let (handler, shard) = (hop.handler, context.owner(hop.shard, hop.slot));
                let is_effect = context.catalog.is_effect(handler);
                SentStep { run: entry.beat.run, position, chain, handler, is_effect, shard, has_succeeded: None }
            }));
        }
    }

    fn steps_of(&self, runs: &[RunId]) -> impl Iterator<Item = SentStep> {
        let is_wanted = |entry: &&Entry| entry.beat.discarded.is_none() && runs.binary_search(&entry.beat.run).is_ok();
        let entries = self.entries.iter().filter(is_wanted);
        let returned = |entry: &Entry| entry.returned.map(|(chain, succeeded)| ((entry.beat.run, chain), succeeded));
        let returned: BTreeMap<_, _> = entries.clone().filter_map(returned).collect();
        // Mended code that gets past a pause sends the run's open chains again.
        let sent: BTreeMap<_, _> =
            entries.flat_map(|entry| &entry.sent).map(|&it| ((it.run, it.position), it)).collect();
        sent.into_values().filter_map(move |step| {
            // The step after the last that succeeded has failed, and no later one has run.
            let failed = returned.get(&(step.run, step.chain)).map(|succeeded| step.chain + succeeded);
            let has_succeeded = failed.map(|failed| step.position < failed);
            failed.is_none_or(|failed| step.position <= failed).then_some(SentStep { has_succeeded, ..step })
        })
    }

    /// This leader's own disk holds its log up to `index`.
    pub fn flushed(&mut self, index: u64, env: &Environment) {
        let oldest = self.entries.len() - self.unflushed;
        for entry in self.entries.range_mut(oldest..).take_while(|entry| entry.index <= index) {
            entry.beat.flushed = Some(env.wall_time());
            self.unflushed -= 1;
        }
    }

    pub(super) fn committed(&mut self, index: u64, env: &Environment) {
        let oldest = self.entries.len() - self.unsaved;
        for entry in self.entries.range_mut(oldest..).take_while(|entry| entry.index <= index) {
            entry.beat.durable = Some(env.wall_time());
            self.unsaved -= 1;
        }
    }

    pub(super) fn passed_barrier(&mut self, run: RunId, number: u64, env: &Environment) {
        self.beat(run, number).into_iter().for_each(|beat| beat.passed = Some(env.wall_time()));
    }

    pub(super) fn discarded(&mut self, run: RunId, number: u64, env: &Environment) {
        self.beat(run, number).into_iter().for_each(|beat| beat.discarded = Some(env.wall_time()));
    }

    fn beat(&mut self, run: RunId, number: u64) -> Option<&mut Beat> {
        let place = is_timed(run).then(|| self.entries.binary_search_by_key(&number, |entry| entry.number))?.ok()?;
        Some(&mut self.entries[place].beat)
    }

    fn newest_run(&self, workflow: HandlerId, id: &str) -> Option<RunId> {
        let wanted = Some((workflow, id.into()));
        self.entries.iter().rfind(|entry| entry.started == wanted).map(|entry| entry.beat.run)
    }

    fn want(&mut self, workflow: HandlerId, id: &str) {
        self.wanted.truncate(MOST_WANTED - 1);
        self.wanted.push_front(Start::key(workflow, id));
    }

    fn latest_starts(&self, env: &Environment) -> impl Iterator<Item = (String, Beat)> {
        self.entries.iter().rev().filter_map(|entry| {
            let (workflow, id) = entry.started.as_ref()?;
            Some((format!("{}/{id}", env.catalog.name_of(*workflow)), entry.beat))
        })
    }

    pub fn answer(&mut self, of: TimelineOf, env: &Environment) -> Response {
        let runs = match of {
            TimelineOf::Workflow { workflow, id } => self.newest_run(workflow, &id).into_iter().collect(),
            TimelineOf::Runs(runs) => runs,
            TimelineOf::StepsOf(runs) => {
                let named = self.steps_of(&runs).map(|step| (env.catalog.name_of(step.handler), step));
                return Response::SentSteps(named.collect());
            }
            TimelineOf::Latest { most } => {
                return Response::Timeline(self.latest_starts(env).take(most.into()).collect());
            }
            TimelineOf::Coming { workflow, id } => {
                self.want(workflow, &id);
                return Response::Timeline(vec![]);
            }
        };
        let beats = self.entries.iter().map(|entry| entry.beat);
        let beats = beats.filter(|beat| runs.binary_search(&beat.run).is_ok());
        let name = |kind| match kind {
            BeatKind::Start => "start".into(),
            BeatKind::Advance => "advance".into(),
            BeatKind::End => "end".into(),
            BeatKind::Step { handler, .. } => env.catalog.name_of(handler),
            BeatKind::Intent { handler, .. } => format!("{} (intent)", env.catalog.name_of(handler)),
            BeatKind::Recalled { handler, .. } => format!("{} (recalled)", env.catalog.name_of(handler)),
        };
        Response::Timeline(beats.map(|beat| (name(beat.kind), beat)).collect())
    }
}

fn run_change_in(part: Part<'_>) -> Option<Write<&[u8]>> {
    if let Part::RunChange(mut encoded) = part { codec::take(&mut encoded).ok() } else { None }
}

/// `None` for an action that only counts a call's attempts.
fn kind_of(parts: Parts, is_start: bool) -> Option<BeatKind> {
    let last = parts.last();
    if let Some(Part::DedupRecord { position, mut encoded }) = last {
        return match codec::take::<DedupRecord<&[u8]>>(&mut encoded).ok()? {
            DedupRecord::Intent { handler, .. } => Some(BeatKind::Intent { position, handler }),
            DedupRecord::Done { handler, outcome: Err(failure) } if failure == Failure::recalled() => {
                Some(BeatKind::Recalled { position, handler })
            }
            DedupRecord::Done { handler, .. } | DedupRecord::Joined { handler, .. } => {
                Some(BeatKind::Step { position, handler })
            }
            DedupRecord::Attempts(_) => Some(BeatKind::Advance),
            DedupRecord::Calling { .. } => None,
        };
    }
    Some(match last {
        Some(Part::End { .. }) => BeatKind::End,
        _ if is_start => BeatKind::Start,
        _ => BeatKind::Advance,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_home_times_the_runs_that_it_is_asked_to_but_only_one_burst_of_them() {
        let (mut timeline, workflow) = (Timeline::default(), HandlerId(7));
        let mut times = |id: &str, is_wanted: bool| {
            if is_wanted {
                timeline.want(workflow, id);
            }
            timeline.choose_serial(1, &Start::key(workflow, id), &Settings::default()).is_multiple_of(STRIDE)
        };
        assert!((0..BURST).all(|_| times("early", false)));
        assert!(!times("late", false));

        assert!((0..BURST).all(|number| times(&format!("traced {number}"), true)));
        assert!(!times("one too many", true));
    }
}
