//! Where workflows spend their time, from their timelines.
//!
//! A workflow's course is cut into legs, each ending where the barrier lets something out. Steps overlap their
//! flushes, so a leg is charged only for what it had to wait for, and its stages add up to its length.

use std::{cmp::Reverse, collections::BTreeMap};

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{BeatKind, Micros, WallTime};

use super::{Operator, workflow_and_id};
use crate::timelines::{Action, gather, latest_starts};

const SAMPLES: usize = 400;

/// `GET /v1/stages`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StagesReport {
    /// The commonest first.
    pub courses: Vec<CourseReport>,
}

/// The timed runs of one workflow that made the same outside calls, and were not rolled back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CourseReport {
    /// Its service and name, such as `orders/place`.
    pub workflow: String,
    /// How many runs the figures are from.
    pub samples: usize,
    /// In the order in which a run goes through them.
    pub stages: Vec<StageReport>,
}

/// How long one stage of a workflow takes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    /// What the leg leads to: an effect's name, or `the end`.
    pub until: String,
    /// `outside call`, `hops`, `flush`, `replication` or `barrier`.
    pub stage: String,
    /// Unlike the percentiles, the means add up to the length of the leg.
    pub mean_ms: f64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
}

/// A leg's end, and a stage of it.
type Stage<'a> = (&'a str, &'static str);

pub(super) async fn stages(Operator(client): Operator) -> Json<StagesReport> {
    let starts = latest_starts(&client, SAMPLES).await;
    let gathered = gather(&client, starts.iter().map(|(_, start)| start.run).collect()).await;
    let mut courses = BTreeMap::<_, Vec<Vec<Micros>>>::new();
    for (name, start) in starts.iter().filter(|(_, start)| gathered.missing(start.run).next().is_none()) {
        if let Some(spent) = gathered.runs.get(&start.run).and_then(|actions| break_down(actions)) {
            let (stages, times): (Vec<_>, _) = spent.into_iter().unzip();
            courses.entry((workflow_and_id(name).0, stages)).or_default().push(times);
        }
    }
    let report = |((workflow, stages), runs): ((&str, Vec<Stage>), Vec<Vec<Micros>>)| {
        let times = |column: usize| runs.iter().map(|times| times[column]).collect();
        let stages = stages.into_iter().enumerate().map(|(column, stage)| summarise(stage, times(column))).collect();
        CourseReport { workflow: workflow.into(), samples: runs.len(), stages }
    };
    let mut courses: Vec<_> = courses.into_iter().map(report).collect();
    courses.sort_by_key(|course| Reverse(course.samples));
    Json(StagesReport { courses })
}

/// `None` for a run that has not ended, or was rolled back.
fn break_down(actions: &[Action]) -> Option<Vec<(Stage<'_>, Micros)>> {
    let has_ended = actions.iter().any(|action| action.beat.kind == BeatKind::End && action.beat.passed.is_some());
    if !has_ended || actions.iter().any(|action| action.beat.discarded.is_some()) {
        return None;
    }
    let (mut spent, mut reached) = (vec![], actions[0].beat.ran);
    for leg in actions.split_inclusive(|action| action.beat.passed.is_some()) {
        let Some(last) = leg.last().filter(|last| last.beat.passed.is_some()) else { break };
        let until = if last.beat.kind == BeatKind::End { "the end" } else { last.what.trim_end_matches(" (intent)") };
        for (stage, ended) in milestones(leg)?.into_iter().skip(usize::from(spent.is_empty())) {
            spent.push(((until, stage), ended.saturating_sub(reached)));
            reached = reached.max(ended);
        }
    }
    Some(spent)
}

/// When each stage ended. Every leg but the first begins with the answer to an outside call.
fn milestones(leg: &[Action]) -> Option<[(&'static str, WallTime); 5]> {
    let (last, passed) = leg.last().and_then(|last| Some((last.beat, last.beat.passed?)))?;
    let (mut flushed, mut durable) = (0, 0);
    for Action { beat, .. } in leg {
        // Another machine's clock may run ahead, but nothing passed the barrier before it was durable.
        let saved = beat.durable?.min(passed);
        (flushed, durable) = (flushed.max(beat.flushed.unwrap_or(saved).min(saved)), durable.max(saved));
    }
    Some([
        ("outside call", leg[0].beat.ran),
        ("hops", last.ran),
        ("flush", flushed),
        ("replication", durable),
        ("barrier", passed),
    ])
}

fn summarise((until, stage): Stage, mut times: Vec<Micros>) -> StageReport {
    times.sort_unstable();
    let percentile = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1] as f64 / 1_000.0;
    let mean_ms = times.iter().sum::<Micros>() as f64 / 1_000.0 / times.len() as f64;
    StageReport { until: until.into(), stage: stage.into(), mean_ms, p50_ms: percentile(50), p99_ms: percentile(99) }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Beat, HandlerId, RunId, ShardId};

    use super::*;

    fn action(what: &str, kind: BeatKind, [ran, flushed, durable]: [WallTime; 3], passed: Option<WallTime>) -> Action {
        let run = RunId { home: ShardId(1), incarnation: 1, serial: 0 };
        let beat = Beat { run, kind, ran, flushed: Some(flushed), durable: Some(durable), passed, discarded: None };
        Action { what: what.into(), shard: ShardId(1), beat }
    }

    #[test]
    fn each_leg_is_charged_for_its_slowest_action_and_the_stages_add_up() {
        let (position, handler) = (1, HandlerId(0));
        let mut actions = vec![
            // This flush is slow, and ends after that of the intent.
            action("start", BeatKind::Start, [100, 190, 195], None),
            action("pay (intent)", BeatKind::Intent { position, handler }, [110, 180, 185], Some(197)),
            action("pay", BeatKind::Step { position, handler }, [230, 310, 312], None),
            // These followers are quicker than their leader's disk.
            action("end", BeatKind::End, [234, 400, 320], Some(321)),
        ];

        let (stages, times): (Vec<_>, Vec<_>) = break_down(&actions).unwrap().into_iter().unzip();
        assert_eq!(stages[3..5], [("pay", "barrier"), ("the end", "outside call")]);
        assert_eq!(times, [10, 80, 5, 2, 33, 4, 86, 0, 1]);

        actions[3].beat.passed = None;
        assert_eq!(break_down(&actions), None);
    }
}
