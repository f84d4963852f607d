//! A crash of the hot seat-hold shard in the middle of a measured run, and what it cost.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;

use super::{
    contract::Reason,
    load::{BUCKET, Bucket, Percentiles, Plan, Report, Run},
    local_cluster::LocalCluster,
    workload::Workload,
};

/// The p99 to the gateway that counts as normal service, in milliseconds.
pub const TARGET_P99: f64 = 15.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    /// It stays dead for a third of the run.
    Leader,
    /// They are restarted at once.
    AllReplicas,
}

/// Times are in milliseconds from the kill. `None` is never.
#[derive(Clone, Debug, Serialize)]
pub struct Crash {
    pub killed: Vec<String>,
    /// Seconds after the warm-up.
    pub at: f64,
    /// Until the first charge of a checkout that came later and used the shard.
    pub serves_again: Option<f64>,
    /// Until the start of a whole second in which every tenth has its p99 under the target.
    pub back_under_target: Option<f64>,
    /// Request to gateway, for checkouts that never touch the shard: before the crash, and in the second after it or
    /// for as long as the shard was down.
    pub untouched_before: Percentiles,
    pub untouched_during: Percentiles,
    pub payments_unresolved: u64,
    /// The cluster's own account.
    pub recoveries: serde_json::Value,
}

/// The `--nodes` that gives each seat-hold replica its own process, so that one shard can fail alone.
pub fn separate_replicas(seat_hold_shards: usize) -> String {
    format!("--nodes=seat-hold={}", 3 * seat_hold_shards)
}

/// The crash comes a third of the way through.
pub async fn run_through_crash(cluster: &mut LocalCluster, plan: Plan, victims: Victims) -> Result<(Report, Crash)> {
    let (target, third) = (cluster.target.clone(), plan.length / 3);
    let run = Run::prepare(&target, plan).await?;
    let strike = async {
        tokio::time::sleep_until((run.warm_up_ends() + third).into()).await;
        let mut killed = cluster.replicas(Workload::HOT_SHARD).await?;
        killed.truncate(if victims == Victims::Leader { 1 } else { usize::MAX });
        let at = Instant::now() - run.warm_up_ends();
        cluster.kill(&killed).await;
        let dead = Instant::now() - run.warm_up_ends();
        if victims == Victims::Leader {
            tokio::time::sleep(third).await;
        }
        cluster.restart(&killed)?;
        Ok((killed, at, dead))
    };
    let (report, (killed, at, dead)) = tokio::try_join!(run.measure(), strike)?;

    // A checkout that was due while the victims were dying may still have been served by them.
    let stall = run.hot_shard_stall(dead).map(|stall| stall + (dead - at));
    let during = at..at + stall.unwrap_or(third).max(Duration::from_secs(1));
    let crash = Crash {
        killed,
        at: at.as_secs_f64(),
        serves_again: stall.map(|stall| 1000.0 * stall.as_secs_f64()),
        back_under_target: calm_after(&report.series, at.as_secs_f64()).map(|seconds| 1000.0 * seconds),
        // Checkouts that were due just before the kill were still on their way.
        untouched_before: run.tally(Duration::ZERO..at.saturating_sub(BUCKET)).to_gateway.others.percentiles(),
        untouched_during: run.tally(during).to_gateway.others.percentiles(),
        payments_unresolved: report.counts.failed.get(&Reason::PaymentUnresolved).copied().unwrap_or(0),
        recoveries: cluster.client.fetch("/v1/recoveries").await?,
    };
    Ok((report, crash))
}

/// The seconds from `crash` to the start of a whole second in which every tenth has its p99 under the target.
pub fn calm_after(series: &[Bucket], crash: f64) -> Option<f64> {
    let is_calm = |second: &&[Bucket]| second.iter().all(|bucket| bucket.to_gateway.all.p99_is_under(TARGET_P99));
    let mut seconds = series.windows((1.0 / BUCKET.as_secs_f64()).round() as usize);
    seconds.find(|second| second[0].at >= crash && is_calm(second)).map(|second| second[0].at - crash)
}
