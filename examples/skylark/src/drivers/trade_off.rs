//! `skylark trade-off`: one run on a fresh cluster, told in a few lines. `scripts/trade-offs` chooses the design.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{
    client::Client,
    contract::Role,
    crash::{self, Crash, Victims},
    load::{Percentiles, Plan, Report, Run},
    local_cluster::{LocalCluster, Scratch},
    options,
    workload::Mix,
};
use crate::layout;

#[derive(Debug, clap::Args)]
pub struct TradeOffArgs {
    /// Checkouts a second
    #[arg(long, value_parser = options::rate)]
    rate: f64,
    /// How long to measure
    #[arg(long, value_parser = options::seconds)]
    seconds: Duration,
    /// Kill all three replicas of the hot seat-hold shard a third of the way through, and restart them
    #[arg(long)]
    crash: bool,
    #[command(flatten)]
    scratch: Scratch,
    #[command(flatten, next_help_heading = "Orders")]
    mix: Mix,
}

pub async fn trade_off(args: TradeOffArgs) -> Result<()> {
    let seat_hold = layout::plan_for_this_host().into_iter().find(|it| it.name == Role::SeatHold.to_string());
    let separate = seat_hold.filter(|_| args.crash).map(|it| crash::separate_replicas(it.shards));
    let mut cluster = LocalCluster::start(&args.scratch.path(), separate.as_slice()).await?;
    let plan = Plan { mix: args.mix, ..Plan::new(args.rate, args.seconds) };
    let report = if args.crash {
        let (report, crash) = crash::run_through_crash(&mut cluster, plan, Victims::AllReplicas).await?;
        print_steady(&report);
        print_crash(&report, &crash);
        report
    } else {
        let run = Run::prepare(&cluster.target, plan).await?;
        let messages = async {
            tokio::time::sleep_until(run.warm_up_ends().into()).await;
            let before = coordinator_messages(&cluster.client).await?;
            tokio::time::sleep_until((run.warm_up_ends() + args.seconds).into()).await;
            Ok(coordinator_messages(&cluster.client).await? - before)
        };
        let (report, messages) = tokio::try_join!(run.measure(), messages)?;
        print_steady(&report);
        let cores = report.usage.node_seconds.get("coordinator").unwrap_or(&0.0) / report.seconds;
        println!("coordinator: {cores:.3} cores, {:.0} messages/s", messages as f64 / report.seconds);
        report
    };
    ensure!(report.verdict.is_clean(), "the cluster gave a wrong answer:\n{}", report.verdict);
    println!("every answer and the books are right");
    Ok(())
}

/// Sent and received, by all three of its nodes.
async fn coordinator_messages(client: &Client) -> Result<u64> {
    let counters: Value = client.fetch("/v1/counters").await?;
    let nodes = counters["nodes"].as_object().into_iter().flatten().filter(|(name, _)| name.starts_with("coordinator"));
    Ok(nodes.flat_map(|(_, it)| [&it["messages_sent"], &it["messages_received"]]).filter_map(Value::as_u64).sum())
}

fn millis(value: Option<f64>) -> String {
    value.map_or("miss".into(), |value| format!("{value:.1}"))
}

fn print_steady(report: &Report) {
    let Percentiles { p50, p90, p99, p999, .. } = report.to_gateway.all.percentiles();
    let [p50, p90, p99, p999] = [p50, p90, p99, p999].map(millis);
    let (refused, unanswered) = (report.counts.refused, report.counts.unanswered);
    println!(
        "to gateway: p50 {p50}, p90 {p90}, p99 {p99}, p99.9 {p999} ms; {refused} refused, {unanswered} unanswered"
    );
    let each = |name| report.usage.work.get(name).map_or(0.0, |&all| all as f64 / report.counts.answered() as f64);
    let (cpu, messages, bytes) = (report.node_cpu_millis(), each("messages_sent"), each("bytes_sent"));
    println!("a checkout: {cpu:.3} ms CPU, {messages:.1} messages, {bytes:.0} bytes sent");
}

fn print_crash(report: &Report, crash: &Crash) {
    let recoveries = || crash.recoveries["recoveries"].as_array().into_iter().flatten();
    let lost: u64 = recoveries().filter_map(|it| it["actions_lost"].as_u64()).sum();
    let by_shard = recoveries().filter_map(|it| it["actions_discarded"].as_object()).flatten();
    let discarded: u64 = by_shard.filter_map(|(_, count)| count.as_u64()).sum();
    let (rewound, elsewhere) = (report.counts.rewound, report.counts.rewound_elsewhere);
    println!("crash: {lost} actions lost, {discarded} discarded; {rewound} checkouts rewound, {elsewhere} untouched");
    let (before, during) = (crash.untouched_before, crash.untouched_during);
    let [before, p50, p99, stall] = [before.p99, during.p50, during.p99, crash.serves_again].map(millis);
    println!("untouched: p99 {before} before; p50 {p50}, p99 {p99}, {} missed during; down {stall} ms", during.misses);
}
