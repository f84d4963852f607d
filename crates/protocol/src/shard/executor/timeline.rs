//! When each action of a few workflows ran, turned durable and passed the barrier, for an operator to look at.
//!
//! A home picks a run by the serial number that it gives it, so every shard can tell with no flag in any message or
//! record. The times stay in this leader's memory, and nothing depends on them.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{
    Beat, BeatKind, HandlerId, Response, RunId, Settings, TimelineOf,
    context::Environment,
    state_machine::{DedupRecord, Record, Start, Write},
};

/// Runs whose serial is a multiple of this are timed.
const STRIDE: u64 = 16;

/// A home times one more run for each tick, up to this many in a burst. So a quiet cluster times them all.
const BURST: u32 = 20;

const MOST_BEATS: usize = 4_096;

/// Workflows that a home remembers having been asked to time.
const MOST_WANTED: usize = 16;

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
}

struct Entry {
    number: u64,
    index: u64,
    /// The workflow and its id, if this is its start.
    started: Option<(HandlerId, Box<str>)>,
    beat: Beat,
}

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

    pub(super) fn tick(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    pub(super) fn acted(&mut self, number: u64, index: u64, record: &Record, env: &Environment) {
        let Some(run) = record.origin.map(|origin| origin.run).filter(|&run| is_timed(run)) else { return };
        if self.entries.len() == MOST_BEATS {
            self.entries.pop_front();
        }
        let started = match record.writes.first() {
            Some(Write::Start(start)) => Some((start.workflow(), start.id().into())),
            _ => None,
        };
        let (kind, ran) = (kind_of(record), env.wall_time());
        let beat = Beat { run, kind, ran, flushed: None, durable: None, passed: None, discarded: None };
        self.entries.push_back(Entry { number, index, started, beat });
        self.unsaved = (self.unsaved + 1).min(MOST_BEATS);
        self.unflushed = (self.unflushed + 1).min(MOST_BEATS);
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
            Some((format!("{}/{id}", env.application.name_of(*workflow)), entry.beat))
        })
    }

    pub fn answer(&mut self, of: TimelineOf, env: &Environment) -> Response {
        let runs = match of {
            TimelineOf::Workflow { workflow, id } => self.newest_run(workflow, &id).into_iter().collect(),
            TimelineOf::Runs(runs) => runs,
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
            BeatKind::Step { handler, .. } => env.application.name_of(handler),
            BeatKind::Intent { handler, .. } => format!("{} (intent)", env.application.name_of(handler)),
        };
        Response::Timeline(beats.map(|beat| (name(beat.kind), beat)).collect())
    }
}

fn kind_of(record: &Record) -> BeatKind {
    match (record.writes.first(), record.writes.last()) {
        (_, Some(&Write::Remember { position, dedup: DedupRecord::Intent { handler, .. } })) => {
            BeatKind::Intent { position, handler }
        }
        (
            _,
            Some(&Write::Remember {
                position,
                dedup: DedupRecord::Done { handler, .. } | DedupRecord::Joined { handler, .. },
            }),
        ) => BeatKind::Step { position, handler },
        (_, Some(Write::End(_))) => BeatKind::End,
        (Some(Write::Start(_)), _) => BeatKind::Start,
        _ => BeatKind::Advance,
    }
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
