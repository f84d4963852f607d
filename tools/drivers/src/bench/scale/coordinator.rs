//! That the coordinator's work does not follow the rate, and that checkouts do not wait for it.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use rustix::process::Signal;
use tokio::time::interval;

use super::{Size, run, usual_rate};
use crate::{
    bench::{figures::Limit, rows::TARGET, runner::Bench},
    client::Call,
    load::{COORDINATOR, Report},
    local_cluster::LocalCluster,
};

const PAUSE: Duration = Duration::from_secs(10);

/// The coordinator can be paused or measured alone only on nodes of its own, which it has if every service has.
const APART: &[&str] = &["--nodes=3"];

/// Each asks as fast as it is answered, up to this often. Together they send several times what all the nodes do.
const FLOODERS: usize = 64;
const FLOOD_INTERVAL: Duration = Duration::from_millis(10);

pub async fn coordinator(bench: &mut Bench<'_>) -> Result<()> {
    let (size, rate) = (Size::last(bench), usual_rate(bench));
    let light = work_at(bench, size, (rate / 10.0).ceil()).await?;
    let usual = work_at(bench, size, rate).await?;
    let growth = usual.usage.coordinator_messages as f64 / light.usage.coordinator_messages as f64;
    bench.results.add("coordinator: its messages at ten times the rate", growth, "times", Limit::AtMost(1.1));

    let (started, plan) = (size.start(bench, APART).await?, bench.plan_for(rate, PAUSE).gentle());
    let (paused, ()) = run(bench, "coordinator paused".into(), started, plan, pause).await?;
    compare(bench, "paused for 10 s", &paused, &usual);

    let length = bench.args.seconds;
    let (started, plan) = (size.start(bench, APART).await?, bench.plan_for(rate, length).gentle());
    let flooding = async |cluster: &mut LocalCluster| Ok(flood(cluster, Instant::now() + length).await);
    let (flooded, answers) = run(bench, "coordinator flooded".into(), started, plan, flooding).await?;
    let answers = answers as f64 / length.as_secs_f64();
    bench.results.add("coordinator flooded: requests that it answered", answers, "/s", Limit::None);
    compare(bench, "flooded", &flooded, &usual);
    Ok(())
}

async fn work_at(bench: &mut Bench<'_>, size: Size, rate: f64) -> Result<Report> {
    let (started, plan) = (size.start(bench, APART).await?, bench.plan_for(rate, bench.args.seconds).gentle());
    let (report, ()) = run(bench, format!("coordinator at {rate}/s"), started, plan, async |_| Ok(())).await?;
    let cores = report.usage.node_seconds.get(COORDINATOR).map(|seconds| seconds / report.seconds);
    let messages = report.usage.coordinator_messages as f64 / report.seconds;
    bench.results.add(format!("coordinator at {rate}/s: CPU of its nodes"), cores, "cores", Limit::Under(0.1));
    bench.results.add(format!("coordinator at {rate}/s: messages in and out"), messages, "/s", Limit::None);
    Ok(report)
}

fn compare(bench: &mut Bench, how: &str, report: &Report, usual: &Report) {
    let [p99, usual] = [report, usual].map(|report| report.to_gateway.all.percentiles().p99);
    let mut add =
        |what, value, unit, limit| bench.results.add(format!("coordinator {how}: {what}"), value, unit, limit);
    add("request to gateway, p99", p99, "ms", TARGET);
    add("the same against the usual", p99.zip(usual).map(|(p99, usual)| p99 / usual), "times", Limit::AtMost(1.1));
    let elections = report.failed_over.iter().filter(|shard| !shard.starts_with(COORDINATOR)).count();
    add("other shards that had an election", Some(elections as f64), "", Limit::AtMost(0.0));
}

async fn pause(cluster: &mut LocalCluster) -> Result<()> {
    let coordinators = || cluster.nodes().iter().filter(|node| node.role == COORDINATOR);
    coordinators().for_each(|node| cluster.signal(&node.name, Signal::STOP));
    tokio::time::sleep(PAUSE).await;
    coordinators().for_each(|node| cluster.signal(&node.name, Signal::CONT));
    Ok(())
}

/// The coordinator answers each of these requests through its log. Gives how many it did.
async fn flood(cluster: &LocalCluster, until: Instant) -> usize {
    let flooder = async |number: usize| {
        // Apart, or they would all wake the ingresses in the same instant.
        tokio::time::sleep(FLOOD_INTERVAL * number as u32 / FLOODERS as u32).await;
        let (mut answers, mut turns) = (0, interval(FLOOD_INTERVAL));
        while Instant::now() < until {
            turns.tick().await;
            let answer = cluster.client.send(cluster.client.any_ingress(), Call::get("/v1/recoveries")).await;
            answers += usize::from(answer.is_ok_and(|answer| answer.status.is_success()));
        }
        answers
    };
    join_all((0..FLOODERS).map(flooder)).await.into_iter().sum()
}
