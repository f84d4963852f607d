//! The rows of the table: what each runs, and the limits that it is held to.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::{
    faults,
    figures::{Limit, Measured},
    overhead, overload, retry_storm,
    runner::Bench,
    scale,
};
use crate::{
    contract::ClusterView,
    crash::{TARGET_P99, Victims},
    load::{Plan, Report, Run},
    workload::{Mix, Workload},
};

pub const SWEEP: &str = "sweep";
pub const TARGET: Limit = Limit::Under(TARGET_P99);
const SWEEP_STEPS: [f64; 12] =
    [0.1, 1.0 / 3.0, 2.0 / 3.0, 1.0, 4.0 / 3.0, 5.0 / 3.0, 2.0, 2.5, 3.0, 10.0 / 3.0, 4.0, 5.0];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Row {
    /// Latency and CPU at the main rate, with an 8 ms flush
    Main,
    /// The same with a 5 ms and a 10 ms flush
    Flushes,
    /// One, two, four and sixteen flushes in flight
    Depths,
    /// Each step waits for its own flush
    NoSpeculation,
    /// The workflow awaits each step, in place of one chain
    AwaitSteps,
    /// No added delay: the disk under --scratch alone
    NoDelay,
    /// Besides the hot flight, one hotel in every checkout
    HotKeys,
    /// Flights, hotels and cars keep selling out while declined cards give them back
    SellOut,
    /// Bursts of twice and four times the main rate
    Bursts,
    /// What timelines, traces, the console, metrics and TLS cost, against a cluster with none of them
    Overhead,
    /// The hot seat-hold leader is killed
    KillLeader,
    /// All three replicas of the hot shard are killed, and restarted
    KillShard,
    /// A machine dies, falls silent or turns slow; a second restart; a rolling restart; random faults
    Faults,
    /// Latency against load, and the highest rate that holds the target
    Sweep,
    /// Twice the highest rate, from clients that time out after 2 s and retry
    Overload,
    /// The same with 400 instances, on 12 machines and on 80
    OverloadMany,
    /// Three times the highest rate for 10 s, from clients that try every second until they are answered
    RetryStorm,
    /// A machine is lost at 80% of the highest rate
    MachineLost,
    /// The hot seat-hold shard alone is starved of CPU, or stopped
    OneShard,
    /// The gateway takes 500 ms for every charge
    SlowGateway,
    /// A long run, and a restart after it
    Soak,
    /// Clusters of growing size: what they cost idle and for each checkout, and their highest rates
    Instances,
    /// The coordinator's work at two rates, and checkouts while it is paused and flooded
    Coordinator,
    /// Every node starts at once, and an eighth of the machines fail at once
    Storms,
}

impl Row {
    pub async fn measure(self, bench: &mut Bench<'_>) -> Result<()> {
        match self {
            Row::Main => main(bench).await,
            Row::Flushes => {
                variant(bench, "5 ms flush", "--flush-ms=5", TARGET).await?;
                variant(bench, "10 ms flush", "--flush-ms=10", TARGET).await
            }
            Row::Depths => {
                for depth in [1, 2, 4, 16] {
                    variant(bench, &format!("flush depth {depth}"), &format!("--flush-depth={depth}"), Limit::None)
                        .await?;
                }
                Ok(())
            }
            Row::NoSpeculation => variant(bench, "no speculation", "--no-speculation", Limit::None).await,
            Row::AwaitSteps => variant(bench, "awaited steps", "--await-steps", Limit::Under(20.0)).await,
            Row::NoDelay => variant(bench, "no added delay", "--flush-ms=0", Limit::None).await,
            Row::HotKeys => hot_keys(bench).await,
            Row::SellOut => sell_out(bench).await,
            Row::Bursts => bursts(bench).await,
            Row::Overhead => overhead::measure(bench).await,
            Row::KillLeader => crash(bench, "leader killed", Victims::Leader).await,
            Row::KillShard => crash(bench, "shard killed", Victims::AllReplicas).await,
            Row::Faults => faults::measure(bench).await,
            Row::Sweep => sweep(bench).await,
            Row::Overload => overload::surge(bench).await,
            Row::OverloadMany => overload::surge_on_many(bench).await,
            Row::RetryStorm => retry_storm::measure(bench).await,
            Row::MachineLost => overload::machine_lost(bench).await,
            Row::OneShard => overload::one_shard(bench).await,
            Row::SlowGateway => overload::slow_gateway(bench).await,
            Row::Soak => soak(bench).await,
            Row::Instances => scale::instances(bench).await,
            Row::Coordinator => scale::coordinator(bench).await,
            Row::Storms => scale::storms(bench).await,
        }
    }
}

async fn main(bench: &mut Bench<'_>) -> Result<()> {
    let report = bench.steady("main", &[], bench.plan()).await?;
    let (to_gateway, results) = (report.to_gateway.all.percentiles(), &mut bench.results);
    results.add("request to gateway, p50", to_gateway.p50, "ms", Limit::None);
    results.add("request to gateway, p99", to_gateway.p99, "ms", TARGET);
    results.add("request to gateway, p99.9", to_gateway.p999, "ms", Limit::Under(25.0));
    results.add("request to reply, p99", report.to_reply.all.percentiles().p99, "ms", Limit::Under(25.0));
    results.add("of which the generator's own lateness, p99", report.send_lag.percentiles().p99, "ms", Limit::None);
    for stage in &report.stages {
        results.add(format!("to {}: {}, mean", stage.until, stage.stage), stage.mean_ms, "ms", Limit::None);
    }
    results.add("CPU for a checkout, all nodes together", report.node_cpu_millis(), "ms", Limit::AtMost(0.6));
    Ok(())
}

async fn variant(bench: &mut Bench<'_>, name: &str, argument: &str, limit: Limit) -> Result<()> {
    let to_gateway = bench.steady(name, &[argument], bench.plan()).await?.to_gateway.all.percentiles();
    bench.results.add(format!("{name}: request to gateway, p50"), to_gateway.p50, "ms", Limit::None);
    bench.results.add(format!("{name}: request to gateway, p99"), to_gateway.p99, "ms", limit);
    Ok(())
}

async fn hot_keys(bench: &mut Bench<'_>) -> Result<()> {
    let mix = Mix { shared_hotel: true, ..Mix::default() };
    let p99 = bench.steady("hot keys", &[], Plan { mix, ..bench.plan() }).await?.to_gateway.percentiles();
    bench.results.add("one hot flight, one hotel: request to gateway, p99", p99.all.p99, "ms", TARGET);
    bench.results.add("one hot flight, one hotel: the same for that flight's shard", p99.hot.p99, "ms", TARGET);
    Ok(())
}

async fn sell_out(bench: &mut Bench<'_>) -> Result<()> {
    let report = bench.steady("sell out", &[], Plan { mix: Mix::selling_out(), ..bench.plan() }).await?;
    let p99 = report.to_gateway.all.percentiles().p99;
    bench.results.add("stock that keeps selling out: request to gateway, p99", p99, "ms", Limit::Under(20.0));
    Ok(())
}

async fn bursts(bench: &mut Bench<'_>) -> Result<()> {
    let report = bench.steady("bursts", &[], Plan { bursts: true, ..bench.plan() }).await?;
    let p99 = report.to_gateway.all.percentiles().p99;
    bench.results.add("bursts of up to four times the rate: request to gateway, p99", p99, "ms", Limit::Under(50.0));
    Ok(())
}

async fn crash(bench: &mut Bench<'_>, name: &str, victims: Victims) -> Result<()> {
    let (Report { counts, .. }, crash) = bench.crashing(name, victims).await?;
    let mut add = |what, value, unit, limit| bench.results.add(format!("{name}: {what}"), value, unit, limit);
    // A whole shard is back only as soon as its processes are.
    let for_a_leader = |limit| if victims == Victims::Leader { Limit::AtMost(limit) } else { Limit::None };
    let slowdown = crash.untouched_during.p99.zip(crash.untouched_before.p99).map(|(during, usual)| during / usual);
    add("checkouts rewound", Some(counts.rewound as f64), "", Limit::AtMost(70.0));
    add("of those, never on that shard", Some(counts.rewound_elsewhere as f64), "", Limit::AtMost(0.0));
    add("checkouts failed by it", Some(crash.payments_unresolved as f64), "", Limit::AtMost(0.0));
    add("the shard serves again after", crash.serves_again, "ms", for_a_leader(500.0));
    add("p99 is back under 15 ms after", crash.back_under_target, "ms", for_a_leader(2000.0));
    add("p99 of untouched checkouts, against the usual", slowdown, "times", Limit::AtMost(1.5));
    Ok(())
}

async fn sweep(bench: &mut Bench<'_>) -> Result<()> {
    let main_rate = bench.results.rate;
    let chosen = &bench.args.sweep;
    let rates =
        if chosen.is_empty() { SWEEP_STEPS.map(|step| (step * main_rate).ceil()).into() } else { chosen.clone() };
    let (mut highest, mut misses_in_a_row) = (None::<f64>, 0);
    for rate in rates {
        let report = bench.steady(&format!("{SWEEP} {rate}/s"), &[], bench.plan_for(rate, bench.args.seconds)).await?;
        if report.to_gateway.all.percentiles().p99_is_under(TARGET_P99) {
            (highest, misses_in_a_row) = (Some(highest.unwrap_or(0.0).max(rate)), 0);
        } else {
            misses_in_a_row += 1;
        }
        if misses_in_a_row == 2 && chosen.is_empty() {
            break;
        }
    }
    bench.peak_rate = bench.peak_rate.or(highest);
    bench.results.add("highest rate tried with p99 under 15 ms", highest, "/s", Limit::AtLeast(main_rate));
    Ok(())
}

async fn soak(bench: &mut Bench<'_>) -> Result<()> {
    let length = bench.args.soak_seconds;
    let (mut cluster, arguments) = bench.start(&[]).await?;
    let target = cluster.target.clone();
    let run = Run::prepare(&target, bench.plan_for(bench.results.rate, length)).await?;
    let report = run.measure().await?;
    let p99 = |span| run.tally(span).to_gateway.all.percentiles().p99;
    let (first, last) = (p99(Duration::ZERO..length / 10), p99(length * 9 / 10..length));

    let leader = [cluster.replicas(Workload::HOT_SHARD).await?.swap_remove(0)];
    cluster.kill(&leader).await;
    cluster.client.await_view(|view| !view.is_healthy()).await;
    let restarted = Instant::now();
    cluster.restart(&leader)?;
    let restart = cluster.client.await_view(ClusterView::is_healthy).await.then(|| restarted.elapsed().as_secs_f64());

    let mut add = |what, value, unit, limit| bench.results.add(format!("{length:?} run: {what}"), value, unit, limit);
    add("checkouts", Some(report.counts.sent as f64), "", Limit::None);
    add("request to gateway in the first tenth, p99", first, "ms", TARGET);
    add("request to gateway in the last tenth, p99", last, "ms", TARGET);
    add("request to gateway in the worst minute, p99", report.worst_p99(), "ms", TARGET);
    add("checkouts refused", Some(report.counts.refused as f64), "", Limit::AtMost(0.0));
    add("shards that had an election", Some(report.failed_over.len() as f64), "", Limit::AtMost(0.0));
    add("a node restarts and catches up in", restart, "s", Limit::Under(5.0));
    memory_over_time(bench, &format!("{length:?} run"), &report.usage.largest_node_megabytes);
    bench.keep(Measured { name: "soak".into(), arguments, report, crash: None });
    Ok(())
}

fn memory_over_time(bench: &mut Bench<'_>, run: &str, megabytes: &[u64]) {
    let largest = |part: usize, parts: usize| {
        let samples = &megabytes[part * megabytes.len() / parts..(part + 1) * megabytes.len() / parts];
        samples.iter().max().map(|&megabytes| megabytes as f64)
    };
    for tenth in 0..10 {
        let name = format!("{run}: largest node in tenth {}", tenth + 1);
        bench.results.add(name, largest(tenth, 10), "MB", Limit::Under(1024.0));
    }
    // The first third is warming up. After it a node's memory grows in chunks of 32 MB, and one may be chance.
    let growth = largest(2, 3).zip(largest(1, 3)).map(|(last, middle)| last - middle);
    let name = format!("{run}: largest node, last third less middle third");
    bench.results.add(name, growth, "MB", Limit::AtMost(32.0));
}
