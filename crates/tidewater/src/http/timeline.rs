//! One workflow's timeline, gathered from the leaders of all shards.

use std::{cmp::Reverse, collections::BTreeMap};

use axum::{
    Json,
    extract::{Path, rejection::PathRejection},
};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Beat, BeatKind, HandlerId, Layout, Request, Response, RunId, ShardId, ShardRequest, TimelineOf, WallTime,
};

use super::{Problem, admin::Operator};
use crate::{Client, ClientError, cluster::Shape};

const NO_TIMELINE: &str = "this workflow has no timeline: a shard times about 20 workflows a second, and keeps only \
                           the latest, in its leader's memory";

/// `GET /v1/runs/{service}/{name}/{id}/timeline`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimelineReport {
    /// By the clock of the workflow's own shard.
    pub started_unix_micros: u64,
    /// In the order in which they ran. Those of a leader that has been replaced are missing.
    pub actions: Vec<ActionReport>,
    /// Shards that did not answer.
    pub silent: Vec<String>,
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
    let (Path((service, name, id)), layout) = (path?, client.layout());
    let home = layout.shard_of(&service, &id).ok_or(ClientError::NotFound)?;
    let at_home = beats(&client, home, TimelineOf::Workflow { workflow: HandlerId::of(&service, &name), id }).await?;
    let (_, start) = at_home.first().ok_or_else(|| Problem::not_found(NO_TIMELINE))?;

    let Gathered { runs, silent } = gather(&client, vec![start.run]).await;
    let actions = runs.into_values().flatten().map(|action| ActionReport::new(action, layout, start.ran)).collect();
    let silent = silent.into_iter().map(|shard| layout.shard(shard).name.clone()).collect();
    Ok(Json(TimelineReport { started_unix_micros: start.ran, actions, silent }))
}

pub(crate) struct Action {
    pub what: String,
    pub shard: ShardId,
    pub beat: Beat,
}

#[derive(Default)]
pub(crate) struct Gathered {
    /// Each run's actions, in the order in which they ran.
    pub runs: BTreeMap<RunId, Vec<Action>>,
    pub silent: Vec<ShardId>,
}

/// Asks each shard once, however many runs there are.
pub(crate) async fn gather(client: &Client, mut runs: Vec<RunId>) -> Gathered {
    runs.sort_unstable();
    let shards = client.layout().shard_ids().filter(|&shard| shard != ShardId::COORDINATOR);
    let answers = join_all(shards.clone().map(|shard| beats(client, shard, TimelineOf::Runs(runs.clone())))).await;
    let mut gathered = Gathered::default();
    for (shard, answer) in shards.zip(answers) {
        gathered.silent.extend(answer.is_err().then_some(shard));
        for (what, beat) in answer.unwrap_or_default() {
            gathered.runs.entry(beat.run).or_default().push(Action { what, shard, beat });
        }
    }
    gathered.runs.values_mut().for_each(|actions| actions.sort_by_key(|action| action.beat.ran));
    gathered
}

pub(crate) async fn beats(client: &Client, shard: ShardId, of: TimelineOf) -> Result<Vec<(String, Beat)>, ClientError> {
    match client.ask(Request::Shard(shard, ShardRequest::Timeline(of))).await? {
        Response::Timeline(beats) => Ok(beats),
        _ => Err(ClientError::Mismatch),
    }
}

/// The shards that run workflows. They are those whose nodes serve HTTP.
pub(super) fn homes(client: &Client) -> Vec<ShardId> {
    let Shape { layout, places } = client.node().shape();
    layout
        .shard_ids()
        .filter(|&shard| places[usize::from(layout.shard(shard).founders[0].0)].ingress.is_some())
        .collect()
}

/// The starts of about this many of the latest timed workflows, newest first, each named `SERVICE/NAME/ID`.
pub(super) async fn latest_starts(client: &Client, about: usize) -> Vec<(String, Beat)> {
    let homes = homes(client);
    let latest = TimelineOf::Latest { most: about.div_ceil(homes.len()) as u16 };
    let answers = join_all(homes.into_iter().map(|home| beats(client, home, latest.clone()))).await;
    let mut starts: Vec<_> = answers.into_iter().flatten().flatten().collect();
    starts.sort_by_key(|(_, start)| Reverse(start.ran));
    starts
}

impl ActionReport {
    fn new(Action { what, shard, beat }: Action, layout: &Layout, started: WallTime) -> ActionReport {
        let since_start = |time: WallTime| time.wrapping_sub(started) as i64 as f64 / 1_000.0;
        let step = match beat.kind {
            BeatKind::Step { position, .. } | BeatKind::Intent { position, .. } => Some(position),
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
