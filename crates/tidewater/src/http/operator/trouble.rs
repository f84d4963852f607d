//! `GET /v1/trouble`: failing calls, paused and stuck runs, and the counts of runs and calls, from every shard's leader.

use std::{collections::BTreeMap, time::Duration};

use axum::Json;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Request, Response, ShardId, ShardRequest, ShardStatus,
    history::{Activity, Standing},
};
use tokio::time::timeout;

use super::Operator;
use crate::{Client, http::Problem};

/// A leader answers from memory, so one that takes longer is not well, and must not hold up the news of the others.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// `GET /v1/trouble`
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TroubleReport {
    /// The effects that have a failing call, or whose last attempt was unclear and under a minute ago.
    pub failing_effects: Vec<FailingEffect>,
    /// How many runs are paused.
    pub paused: u64,
    /// How many are stuck.
    pub stuck: u64,
    /// Up to ten of those from each shard.
    pub runs: Vec<TroubledRunReport>,
    /// Runs by workflow and state, each counted once. Ends count from when each shard's leader began.
    pub workflows: BTreeMap<String, BTreeMap<Standing, u64>>,
    /// Calls by effect.
    pub effects: BTreeMap<String, CallCounts>,
    /// The shards whose figures are missing.
    pub silent: Vec<String>,
}

/// An effect whose external system gives no clear answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingEffect {
    /// Such as `payment/charge`.
    pub effect: String,
    /// Its open calls whose last attempt was unclear.
    pub failing_calls: u64,
    /// The cause of the latest such attempt.
    pub last_error: String,
    /// When that was.
    pub last_error_unix_micros: u64,
    /// Where it fails.
    pub shards: Vec<String>,
}

/// A run that is paused or stuck.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TroubledRunReport {
    /// Its service and name.
    pub workflow: String,
    /// The id that it was started under.
    pub id: String,
    /// Which of the two it is. A stuck run that is being stopped is `cancelling` or `killing`.
    pub state: Standing,
    /// Why.
    pub reason: String,
}

/// One effect's calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallCounts {
    /// Calls that have no result yet.
    pub open: u64,
    /// Those among them whose last attempt was unclear.
    pub failing: u64,
    /// Attempts that were answered, since each shard's leader began.
    pub answered: u64,
    /// Likewise those that were unclear.
    pub unclear: u64,
}

/// For each of the shards, unless it has no leader or that does not answer.
pub(super) async fn activities(client: &Client, shards: &[ShardStatus]) -> Vec<Option<Activity>> {
    let ask = |shard: Option<_>| async move {
        if shard == Some(ShardId::COORDINATOR) {
            return Some(Activity::default());
        }
        let answer = timeout(LONGEST_WAIT, client.ask(Request::Shard(shard?, ShardRequest::Activity))).await;
        if let Ok(Ok(Response::Activity(activity))) = answer { Some(*activity) } else { None }
    };
    let led: Vec<_> = shards.iter().map(|status| status.leader.map(|_| status.shard)).collect();
    join_all(led.into_iter().map(ask)).await
}

pub(super) async fn trouble(Operator(client): Operator) -> Result<Json<TroubleReport>, Problem> {
    let shards = client.inspect().await?;
    Ok(Json(TroubleReport::new(&client, &shards, activities(&client, &shards).await)))
}

impl TroubleReport {
    pub(super) fn new(client: &Client, shards: &[ShardStatus], activities: Vec<Option<Activity>>) -> TroubleReport {
        let catalog = client.node().catalog();
        let (mut report, mut failing) = (TroubleReport::default(), BTreeMap::<String, FailingEffect>::new());
        for (status, activity) in shards.iter().zip(activities) {
            let shard = &client.layout().shard(status.shard).name;
            let Some(Activity { runs, troubled, effects, .. }) = activity else {
                report.silent.push(shard.clone());
                continue;
            };
            for ((workflow, state), count) in runs {
                *report.workflows.entry(catalog.name_of(workflow)).or_default().entry(state).or_default() += count;
            }
            report.runs.extend(troubled.into_iter().map(|run| TroubledRunReport {
                workflow: catalog.name_of(run.workflow),
                id: run.id,
                state: run.standing,
                reason: run.reason,
            }));
            for (effect, calls) in effects {
                let sum = report.effects.entry(catalog.name_of(effect)).or_default();
                (sum.open, sum.failing) = (sum.open + calls.open, sum.failing + calls.failing);
                (sum.answered, sum.unclear) = (sum.answered + calls.answered, sum.unclear + calls.unclear);
                let Some((time, error)) = calls.last_error else { continue };
                let sum = failing.entry(catalog.name_of(effect)).or_default();
                sum.failing_calls += calls.failing;
                sum.shards.push(shard.clone());
                if time >= sum.last_error_unix_micros {
                    (sum.last_error_unix_micros, sum.last_error) = (time, error);
                }
            }
        }
        let count = |state| report.workflows.values().filter_map(|counts| counts.get(&state)).sum();
        let failing_effects = failing.into_iter().map(|(effect, sum)| FailingEffect { effect, ..sum }).collect();
        TroubleReport { failing_effects, paused: count(Standing::Paused), stuck: count(Standing::Stuck), ..report }
    }
}
