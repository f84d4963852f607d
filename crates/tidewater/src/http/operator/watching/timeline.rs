//! One workflow's timeline, as an operator is shown it.

use axum::{
    Json,
    extract::{Path, rejection::PathRejection},
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{BeatKind, HandlerId, Layout, TimelineOf, WallTime};

use super::Operator;
use crate::{
    ClientError,
    http::Problem,
    timelines::{Action, Gap, Gathered, beats, gather},
};

const NO_TIMELINE: &str = "this workflow has no timeline: a shard times about 20 workflows a second, and keeps only \
                           the latest, in its leader's memory";

/// `GET /v1/runs/{service}/{name}/{id}/timeline`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimelineReport {
    /// By the clock of the workflow's own shard.
    pub started_unix_micros: u64,
    /// In the order in which they ran.
    pub actions: Vec<ActionReport>,
    /// Steps that have run, and are not among the actions: their leader has been replaced, has forgotten them, or is silent.
    pub missing: Vec<UntimedStep>,
    /// Steps that have been sent and are not back. They have not run yet, or are missing too.
    pub awaited: Vec<UntimedStep>,
    /// Shards that did not answer.
    pub silent: Vec<String>,
}

/// A step that no leader has times for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UntimedStep {
    /// Its handler's name.
    pub what: String,
    /// Its position in the workflow.
    pub step: u32,
    /// Where it was sent.
    pub shard: String,
}

/// Times count from the workflow's start, and are as good as the machines' clocks agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ActionReport {
    /// A handler's name, or `start`, `advance` or `end`.
    pub what: String,
    /// Its position in the workflow, if it is a step.
    pub step: Option<u32>,
    /// Where it ran.
    pub shard: String,
    /// When the leader ran it in memory.
    pub ran_ms: f64,
    /// When the leader's own disk had it.
    pub flushed_ms: Option<f64>,
    /// When a quorum had it on disk.
    pub durable_ms: Option<f64>,
    /// Only an effect's intent and the workflow's end wait at the barrier.
    pub passed_barrier_ms: Option<f64>,
    /// When a rollback discarded it, if one did.
    pub discarded_ms: Option<f64>,
}

pub(super) async fn timeline(
    Operator(client): Operator,
    path: Result<Path<(String, String, String)>, PathRejection>,
) -> Result<Json<TimelineReport>, Problem> {
    let Path((service, name, id)) = path?;
    client.learn_of(&service).await?;
    let layout = client.layout();
    let home = layout.shard_of(&service, &id).ok_or(ClientError::NotFound)?;
    let at_home = beats(&client, home, TimelineOf::Workflow { workflow: HandlerId::of(&service, &name), id }).await?;
    let (_, start) = at_home.first().ok_or_else(|| Problem::not_found(NO_TIMELINE))?;

    let Gathered { runs, gaps, silent } = gather(&client, vec![start.run]).await;
    // The home's leader may have been replaced since it answered, and then nobody knows what is missing.
    if !runs.values().flatten().any(|action| action.beat.kind == BeatKind::Start) {
        return Err(Problem::not_found(NO_TIMELINE));
    }
    let (mut missing, mut awaited) = (vec![], vec![]);
    for Gap { what, position, shard, has_run } in gaps.into_values().flatten() {
        let list = if has_run { &mut missing } else { &mut awaited };
        list.push(UntimedStep { what, step: position, shard: layout.shard(shard).name.clone() });
    }
    let actions = runs.into_values().flatten().map(|action| ActionReport::new(action, layout, start.ran)).collect();
    let silent = silent.into_iter().map(|shard| layout.shard(shard).name.clone()).collect();
    Ok(Json(TimelineReport { started_unix_micros: start.ran, actions, missing, awaited, silent }))
}

impl ActionReport {
    fn new(Action { what, shard, beat }: Action, layout: &Layout, started: WallTime) -> ActionReport {
        let since_start = |time: WallTime| time.wrapping_sub(started) as i64 as f64 / 1_000.0;
        let step = match beat.kind {
            BeatKind::Step { position, .. }
            | BeatKind::Intent { position, .. }
            | BeatKind::Recalled { position, .. } => Some(position),
            BeatKind::Start | BeatKind::Advance | BeatKind::End => None,
        };
        ActionReport {
            what,
            step,
            shard: layout.shard(shard).name.clone(),
            ran_ms: since_start(beat.ran),
            flushed_ms: beat.flushed.map(since_start),
            durable_ms: beat.durable.map(since_start),
            passed_barrier_ms: beat.passed.map(since_start),
            discarded_ms: beat.discarded.map(since_start),
        }
    }
}
