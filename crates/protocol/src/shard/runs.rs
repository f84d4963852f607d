//! Driving the workflows whose home is this shard: journal a result, run the code, and wait for its end.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Leader, Then, progress::Progress, steps::origin, tracing::trace_advance};
use crate::{
    Event, Micros, Point, Response, RunId, StepId, WallTime, codec,
    context::Context,
    message::{ClientId, Handoff, Return},
    speculation::Fate,
    state_machine::{Ending, Origin, Record, Start, Write},
};

#[derive(Default)]
pub struct Runs {
    /// Every run whose end is not settled yet.
    pub live: BTreeMap<RunId, Box<Run>>,
    pub by_key: FxHashMap<Bytes, RunId>,
    next_serial: u64,
    /// Runs up to this one have been waiting unusually long. No tick looks at them, unless the agenda says so.
    pub stalled_through: Option<RunId>,
    pub stalled: usize,
    /// When stalled runs may have a chain to send again.
    pub agenda: BTreeSet<(Micros, RunId)>,
    /// When runs have an awaitable to be granted, and how many were since the last tick.
    pub alarms: BTreeSet<(WallTime, RunId)>,
    pub alarms_rung: usize,
}

pub struct Run {
    pub start: Start,
    pub since: Micros,
    /// Who waits for the end, and since when.
    pub clients: SmallVec<[(ClientId, Micros); 1]>,
    /// Likewise the steps of other workflows.
    pub parents: Vec<Handoff>,
    /// The action that started it, unless that was settled before this leader came.
    pub first_action: Option<u64>,
    /// For the trace.
    started_by: Option<StepId>,
    /// Its place among the alarms.
    pub alarm: Option<WallTime>,
    pub attempt: u8,
    /// One bit for each attempt of which work was discarded.
    pub discarded: u64,
    /// A lost point for each cut that has been counted among those.
    pub losses: Vec<Point>,
    pub progress: Progress,
}

impl Run {
    pub fn new(start: Start, since: Micros) -> Box<Run> {
        let progress = Progress::default();
        Box::new(Run {
            start,
            since,
            clients: SmallVec::new(),
            parents: vec![],
            first_action: None,
            started_by: None,
            alarm: None,
            attempt: 0,
            discarded: 0,
            losses: vec![],
            progress,
        })
    }
}

impl Leader {
    pub(super) fn next_run(&self) -> RunId {
        RunId { home: self.shard, incarnation: self.incarnation, serial: self.runs.next_serial }
    }

    pub(super) fn start_run(&mut self, start: Start, parent: Option<&Handoff>, context: &mut Context) -> RunId {
        self.runs.next_serial = self.timeline.choose_serial(self.runs.next_serial, &start.key, &context.settings);
        let id = self.next_run();
        self.runs.next_serial += 1;
        self.runs.by_key.insert(start.key.clone(), id);
        self.runs.live.insert(id, Run::new(start.clone(), context.now));
        self.begin(id, context);
        let (number, run) = (self.state_machine.head.next_number, self.run(id));
        run.first_action = Some(number);
        if let Some(parent) = parent {
            (run.progress.tag, run.progress.unannounced) = (parent.trail.tag.clone(), true);
            run.started_by = Some(parent.step());
        }
        let previous = parent.map_or(self.shard, |parent| parent.trail.previous);
        let origin = Origin { run: id, attempt: 0, previous, listener: self.shard };
        self.advance(origin, Some(Write::Start(start)), context);
        id
    }

    pub(super) fn begin(&mut self, id: RunId, context: &mut Context) {
        let Run { start, progress, .. } = self.run(id);
        let execution = context.application.begin(start.workflow(), start.id(), start.input.clone(), &context.layout);
        *progress = Progress { execution, ..Progress::default() };
        if progress.execution.is_none() {
            self.pause(id, "this build has no such workflow".into(), context);
        }
    }

    pub(super) fn take_result(&mut self, Return { mut trail, result }: Return, context: &mut Context) {
        if let Fate::Lost(lost) = context.fates.prune(&mut trail.tag) {
            // Until a child's home knows the cut, it would answer each retry with the same orphan.
            context.tell_descriptor(context.leader_of(trail.previous), lost.shard);
            return self.refuse_orphan(&trail, lost, context);
        }
        let Some(run) = self.runs.live.get_mut(&trail.run) else { return };
        if let Some(sent) = run.progress.accept(trail.position, &result) {
            run.discarded |= trail.discarded;
            run.progress.tag.merge(&trail.tag);
            run.progress.unannounced |= !trail.announced || trail.listener != self.shard;
            // How long a child takes says nothing about the cluster.
            if !context.application.is_workflow(result.last) {
                let visited = sent.command.hops.len().min(result.succeeded as usize + 1);
                self.time_chain(&sent.command.hops[..visited], trail.time_taken(context.now), context);
            }
            let origin = Origin { attempt: trail.attempt, listener: self.shard, ..origin(&trail) };
            self.advance(origin, Some(Write::Journal { position: trail.position, result }), context);
        }
    }

    /// One action of a run: the code goes on from what it has just been given, if anything, and that is logged.
    pub(super) fn advance(&mut self, origin: Origin, cause: Option<Write>, context: &mut Context) {
        let (id, point, ended_at) = (origin.run, self.point(), self.retention.stamp(context));
        let progress = &mut self.run(id).progress;
        context.fates.prune(&mut progress.tag);
        progress.tag.add(point);
        let drops_values = progress.execution.as_ref().is_some_and(|execution| execution.usage().drops_values());
        if cause.is_none() {
            progress.tag_chains_from(progress.journaled_digest.steps);
        } else if let Err(why) = progress.advance(&context.application) {
            self.pause(id, why, context);
        }

        let Run { start, started_by, discarded, progress, .. } = self.run(id);
        let ended = progress.is_finished();
        let action =
            context.settings.trace.then(|| trace_advance(id, start, *started_by, cause.as_ref(), progress, context));
        let cause = match cause {
            Some(Write::Journal { position, result }) if drops_values => {
                Some(Write::Journal { position, result: result.without_value() })
            }
            cause => cause,
        };
        // An ended run is never replayed, so its last result need not be kept.
        let mut writes: Vec<Write> = cause.into_iter().filter(|it| !ended || matches!(it, Write::Start(_))).collect();
        if let Some(outcome) = progress.returned.take_if(|_| ended) {
            let ending = Ending { ended_at, outcome, rollbacks: discarded.count_ones() };
            writes.push(Write::End(codec::encode(progress.ending.insert(ending))));
        } else {
            progress.record_digest(&mut writes);
        }
        let after = progress.newest.into_iter().collect();
        let record = Record { tag: progress.tag.clone(), after, origin: Some(origin), writes, slot: 0 };
        let number = self.act(record, || action.expect("it was made for the trace"), context);
        self.run(id).progress.newest = Some(number);
        self.carry_on(id, context);
    }

    /// Waits for the run's end to settle, or sends the chains that it has not sent yet.
    pub(super) fn carry_on(&mut self, id: RunId, context: &mut Context) {
        self.set_alarm(id);
        let Run { progress, parents, .. } = self.run(id);
        if let (Some(_), Some(end)) = (&progress.ending, progress.newest) {
            let (tag, announced) = (progress.tag.clone(), !progress.unannounced);
            if !parents.is_empty() {
                self.tell_parents(id, context);
            }
            self.wait(tag, announced, Then::Finish { run: id, end }, context);
        } else {
            self.send_chains(id, |sent| sent.due == 0, context);
        }
    }

    pub(super) fn finish(&mut self, id: RunId, end: u64, context: &mut Context) {
        self.settle(&[end], context);
        self.timeline.passed_barrier(id, end, context);
        let Some(run) = self.remove_run(id) else { return };
        let Ending { outcome, rollbacks, .. } = run.progress.ending.expect("a settled end is never rolled back");
        for (client, _) in run.clients {
            context.respond(client, Response::Ended { outcome: outcome.clone(), rollbacks });
        }
    }

    /// A sweep may settle an end before the barrier releases it. The run is then finished here, because a request that
    /// waited for that end would be released at once, and wait again, for ever.
    pub(super) fn unfinished_run(&mut self, key: &[u8], context: &mut Context) -> Option<RunId> {
        let id = *self.runs.by_key.get(key)?;
        let progress = &self.runs.live[&id].progress;
        match progress
            .newest
            .filter(|&end| progress.ending.is_some() && !self.state_machine.head.undecided.contains(end))
        {
            Some(end) => {
                self.finish(id, end, context);
                None
            }
            None => Some(id),
        }
    }

    /// Its end is settled or its start discarded, so low watermarks may pass it.
    pub(super) fn remove_run(&mut self, id: RunId) -> Option<Box<Run>> {
        let run = self.runs.live.remove(&id)?;
        self.runs.by_key.remove(&run.start.key);
        self.runs.stalled -= usize::from(Some(id) <= self.runs.stalled_through);
        run.alarm.into_iter().for_each(|time| _ = self.runs.alarms.remove(&(time, id)));
        Some(run)
    }

    /// The run keeps its journal and does nothing more, until it is resumed or a leader with mended code replays it.
    pub(super) fn pause(&mut self, id: RunId, why: String, context: &mut Context) {
        let Run { start, progress, .. } = self.run(id);
        (progress.execution, progress.returned, progress.paused) = (None, None, Some(why.clone()));
        progress.sent.clear();
        context.report(Event::Paused { run: id, id: start.id().into(), why });
    }

    pub(super) fn run(&mut self, id: RunId) -> &mut Run {
        self.runs.live.get_mut(&id).expect("the run is live")
    }
}
