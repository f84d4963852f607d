//! Gathering workflows' timelines from the leaders of all shards, for operators and for traces.

use std::{cmp::Reverse, collections::BTreeMap};

use futures_util::future::join_all;
use tidewater_protocol::{Beat, BeatKind, Request, Response, RunId, ShardId, ShardRequest, TimelineOf};

use crate::{Client, ClientError, cluster::Topology};

pub struct Action {
    pub what: String,
    pub shard: ShardId,
    pub beat: Beat,
}

#[derive(Default)]
pub struct Gathered {
    /// Each run's actions, in the order in which they ran.
    pub runs: BTreeMap<RunId, Vec<Action>>,
    pub silent: Vec<ShardId>,
}

/// Asks each shard once, however many runs there are.
pub async fn gather(client: &Client, mut runs: Vec<RunId>) -> Gathered {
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
    gathered.runs.values_mut().for_each(|actions| actions.sort_by_key(|it| (it.beat.ran, place_in_run(it.beat.kind))));
    gathered
}

/// Shards on one thread may run several actions of a workflow in one turn, and so at one time.
fn place_in_run(kind: BeatKind) -> (u8, u32, bool) {
    match kind {
        BeatKind::Start => (0, 0, false),
        BeatKind::Intent { position, .. } => (1, position, false),
        BeatKind::Step { position, .. } => (1, position, true),
        BeatKind::Advance => (2, 0, false),
        BeatKind::End => (3, 0, false),
    }
}

pub async fn beats(client: &Client, shard: ShardId, of: TimelineOf) -> Result<Vec<(String, Beat)>, ClientError> {
    match client.ask(Request::Shard(shard, ShardRequest::Timeline(of))).await? {
        Response::Timeline(beats) => Ok(beats),
        _ => Err(ClientError::Mismatch),
    }
}

/// The shards that run workflows. They are those whose nodes serve HTTP.
pub fn homes(client: &Client) -> Vec<ShardId> {
    let Topology { layout, places } = client.node().shape();
    layout
        .shard_ids()
        .filter(|&shard| places[usize::from(layout.shard(shard).founders[0].0)].ingress.is_some())
        .collect()
}

/// The starts of about this many of the latest timed workflows, newest first, each named `SERVICE/NAME/ID`.
pub async fn latest_starts(client: &Client, about: usize) -> Vec<(String, Beat)> {
    let homes = homes(client);
    let latest = TimelineOf::Latest { most: about.div_ceil(homes.len()) as u16 };
    let answers = join_all(homes.into_iter().map(|home| beats(client, home, latest.clone()))).await;
    let mut starts: Vec<_> = answers.into_iter().flatten().flatten().collect();
    starts.sort_by_key(|(_, start)| Reverse(start.ran));
    starts
}
