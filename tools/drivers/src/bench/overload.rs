//! The rows in which the cluster, or a part of it, is asked for more than it can do. Clients time out and retry.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result};
use rustix::process::Signal;
use skylark::gateway::fake::{Fault, FaultRule};

use super::{
    cores::Hogs,
    figures::{Limit, Measured},
    plots,
    runner::Bench,
};
use crate::{
    crash::{TARGET_P99, calm_after, separate_replicas},
    load::{BUCKET, Bucket, Plan, Report, Retries, Run, Surge},
    local_cluster::LocalCluster,
    workload::Workload,
};

/// Ordinary service before the trouble, and after it.
const BEFORE: Duration = Duration::from_secs(3);
const AFTER: Duration = Duration::from_secs(7);
const SECOND: Duration = Duration::from_secs(1);
/// What a cluster is given to tell a lasting loss of capacity from a stall.
const SETTLING: Duration = Duration::from_secs(4);

const ADMITTED_P99: Limit = Limit::Under(50.0);
const GOODPUT: Limit = Limit::AtLeast(85.0);

/// Twice the highest rate, between two spans at half of it.
pub async fn surge(bench: &mut Bench<'_>) -> Result<()> {
    let peak = peak_rate(bench).await?;
    overload(bench, "overload", &[], peak).await
}

/// The same with 400 instances, each of which sees a sliver of the traffic.
pub async fn surge_on_many(bench: &mut Bench<'_>) -> Result<()> {
    for machines in [12, 80] {
        let (name, flag) = (format!("overload on {machines} machines"), format!("--machines={machines}"));
        let arguments = [flag.as_str(), "--shards=40"];
        match search_for_peak(bench, &name, &arguments).await? {
            Some(peak) => overload(bench, &name, &arguments, peak).await?,
            None => bench.results.add(format!("{name}: goodput"), None, "%", GOODPUT),
        }
    }
    Ok(())
}

/// Batches grow with the load, so a cluster may well carry twice what it can carry quickly. It is then given more.
async fn overload(bench: &mut Bench<'_>, name: &str, arguments: &[&str], peak: f64) -> Result<()> {
    if !is_refused_at(bench, name, arguments, peak, 2.0).await? {
        is_refused_at(bench, &format!("{name}, five times"), arguments, peak, 5.0).await?;
    }
    Ok(())
}

async fn is_refused_at(bench: &mut Bench<'_>, name: &str, arguments: &[&str], peak: f64, times: f64) -> Result<bool> {
    let span = BEFORE..BEFORE + bench.args.seconds.min(30 * SECOND);
    let surges = vec![Surge { rate: times * peak, span: span.clone() }];
    let (cluster, arguments) = bench.start(arguments).await?;
    let run = Run::prepare(&cluster.target, Plan { surges, ..plan(bench, peak / 2.0, &span) }).await?;
    let report = run.measure().await?;

    let mut add = |what, value, unit, limit| bench.results.add(format!("{name}: {what}"), value, unit, limit);
    add("goodput, against the highest rate", Some(100.0 * run.goodput(span.clone()) / peak), "%", GOODPUT);
    add("p99 of the admitted", run.tally(span.clone()).admitted.all.percentiles().p99, "ms", ADMITTED_P99);
    let is_refused = report.to_refusal.percentiles().count > 0;
    if is_refused {
        let settled = run.tally(span.start + SECOND..span.end).admitted.all.percentiles();
        add("the same without the first second", settled.p99, "ms", Limit::None);
        add("request to 503, p99", report.to_refusal.percentiles().p99, "ms", ADMITTED_P99);
    }
    let backlog_ends = last_retried(&report).max(span.end);
    add("the clients' retries are worked off after", Some((backlog_ends - span.end).as_secs_f64()), "s", Limit::None);
    add("and then it is back under 15 ms after", back_after(&report, backlog_ends), "s", Limit::AtMost(1.0));
    let megabytes = &report.usage.largest_node_megabytes;
    let growth = megabytes.iter().max().zip(megabytes.get(BEFORE.as_secs() as usize));
    let growth = growth.map(|(&most, &usual)| most as f64 / usual as f64);
    add("largest node, against before", growth, "times", Limit::AtMost(2.0));
    keep(bench, name, arguments, report, span)?;
    Ok(is_refused)
}

/// When the last checkout was due that had to be sent again.
fn last_retried(report: &Report) -> Duration {
    let has_retry = |bucket: &&Bucket| bucket.to_reply.all.max.is_none_or(|millis| millis >= 1_000.0);
    report.series.iter().rfind(has_retry).map_or(Duration::ZERO, |bucket| Duration::from_secs_f64(bucket.at))
}

pub async fn machine_lost(bench: &mut Bench<'_>) -> Result<()> {
    let (name, rate, span) = ("machine lost", 0.8 * peak_rate(bench).await?, trouble(bench));
    let (mut cluster, arguments) = bench.start(&[]).await?;
    let (target, victim) = (cluster.target.clone(), cluster.replicas(Workload::HOT_SHARD).await?.swap_remove(0));
    let run = Run::prepare(&target, Plan { length: span.end, ..plan(bench, rate, &span) }).await?;
    let strike = async {
        run.wait_until(span.start).await;
        cluster.kill(&[victim]).await;
    };
    let report = tokio::join!(run.measure(), strike).0?;

    let settled = span.start + SETTLING..span.end;
    let mut add = |what, value, unit, limit| bench.results.add(format!("{name}: {what}"), value, unit, limit);
    add("goodput, against the rate offered", Some(100.0 * run.goodput(span.clone()) / rate), "%", GOODPUT);
    add("p99 of the admitted, from 4 s on", run.tally(settled).admitted.all.percentiles().p99, "ms", ADMITTED_P99);
    keep(bench, name, arguments, report, span)
}

/// The hot seat-hold shard has processes of its own, which are starved of CPU, or stopped.
pub async fn one_shard(bench: &mut Bench<'_>) -> Result<()> {
    let (rate, span) = (peak_rate(bench).await? / 2.0, trouble(bench));
    for (name, is_stopped) in [("one shard starved", false), ("one shard stopped", true)] {
        let (cluster, arguments) = bench.start(&["--shards=seat-hold=3", &separate_replicas(3)]).await?;
        let replicas = cluster.replicas(Workload::HOT_SHARD).await?;
        let run = Run::prepare(&cluster.target, plan(bench, rate, &span)).await?;
        let harm = async {
            run.wait_until(span.start).await;
            let signal = |signal| replicas.iter().for_each(|node| cluster.signal(node, signal));
            let pids = replicas.iter().map(|node| cluster.node(node).pid).collect();
            let _hogs = if is_stopped { None } else { Some(Hogs::starve(pids, rate)?) };
            is_stopped.then(|| signal(Signal::STOP));
            run.wait_until(span.end).await;
            signal(Signal::CONT);
            Ok(())
        };
        let (report, ()) = tokio::try_join!(run.measure(), harm)?;

        let others = |span| run.tally(span).to_gateway.others.percentiles().p99;
        // Those of the last moment meet the backlog.
        let slowdown = others(span.start..span.end - BUCKET)
            .zip(others(Duration::ZERO..span.start))
            .map(|(now, usual)| now / usual);
        let mut add = |what, value, unit, limit| bench.results.add(format!("{name}: {what}"), value, unit, limit);
        add("p99 of the others, against the usual", slowdown, "times", Limit::AtMost(1.5));
        if !is_stopped {
            let settled = run.tally(span.start + SETTLING..span.end - SETTLING / 2).admitted.hot.percentiles();
            let seconds = (span.end - span.start).as_secs_f64() - 1.5 * SETTLING.as_secs_f64();
            add("its own checkouts admitted", Some((settled.count as f64 / seconds).round()), "/s", Limit::None);
            add("their p99", settled.p99, "ms", Limit::None);
        }
        add("back under 15 ms after", back_after(&report, span.end), "s", Limit::None);
        keep(bench, name, arguments, report, span.clone())?;
    }
    Ok(())
}

pub async fn slow_gateway(bench: &mut Bench<'_>) -> Result<()> {
    let (name, rate, span) = ("gateway takes 500 ms", bench.results.rate, Duration::ZERO..trouble(bench).end);
    let (cluster, arguments) = bench.start(&[]).await?;
    cluster.set_gateway_faults(&[FaultRule { fault: Fault::SlowMs(500), probability: 1.0 }]).await?;
    let plan = Plan { length: span.end, ..plan(bench, rate, &span) };
    let report = Run::prepare(&cluster.target, plan).await?.measure().await?;

    let mut add = |what, value, unit, limit| bench.results.add(format!("{name}: {what}"), value, unit, limit);
    add("goodput", Some(report.goodput().round()), "/s", Limit::AtLeast(0.99 * rate));
    add("refusals, warm-up included", Some(report.to_refusal.percentiles().count as f64), "", Limit::None);
    add("request to gateway, p99", report.to_gateway.all.percentiles().p99, "ms", Limit::None);
    add("CPU for a checkout", Some(report.node_cpu_millis()), "ms", Limit::None);
    keep(bench, name, arguments, report, span)
}

fn trouble(bench: &Bench<'_>) -> Range<Duration> {
    BEFORE..BEFORE + bench.args.seconds.clamp(2 * SETTLING, 12 * SECOND)
}

/// Finishing all that was refused, to read the books, would take longer than the run.
fn plan(bench: &Bench<'_>, rate: f64, trouble: &Range<Duration>) -> Plan {
    Plan { retries: Retries::IMPATIENT, answers_only: true, ..bench.plan_for(rate, trouble.end + AFTER) }
}

fn back_after(report: &Report, moment: Duration) -> Option<f64> {
    calm_after(&report.series, moment.as_secs_f64())
}

fn keep(
    bench: &mut Bench<'_>,
    name: &str,
    arguments: Vec<String>,
    report: Report,
    span: Range<Duration>,
) -> Result<()> {
    plots::draw_overload(name, &report, span.start.as_secs_f64(), &bench.args.out)?;
    bench.keep(Measured { name: name.into(), arguments, report, crash: None });
    Ok(())
}

async fn peak_rate(bench: &mut Bench<'_>) -> Result<f64> {
    if bench.peak_rate.is_none() {
        bench.peak_rate = search_for_peak(bench, "overload", &[]).await?;
    }
    bench.peak_rate.context("no rate held the target; is the host busy? Give --peak-rate")
}

/// A quick sweep: the rate doubles or halves until the target is crossed, and the last step is then halved twice.
async fn search_for_peak(bench: &mut Bench<'_>, name: &str, arguments: &[&str]) -> Result<Option<f64>> {
    let (cluster, _) = bench.start(arguments).await?;
    let (mut held, mut missed, mut rate) = (None::<f64>, None, bench.results.rate);
    while rate >= bench.results.rate / 32.0 && held.zip(missed).is_none_or(|(low, high)| high > 1.2 * low) {
        *if holds(&cluster, rate).await? { &mut held } else { &mut missed } = Some(rate);
        rate = match (held, missed) {
            (Some(low), Some(high)) => (low * high).sqrt().round(),
            (Some(_), None) => 2.0 * rate,
            (None, _) => rate / 2.0,
        };
    }
    bench.results.add(format!("{name}: highest rate"), held, "/s", Limit::None);
    Ok(held)
}

/// It goes by the typical tenth of a second, since one hiccup would decide so short a run.
async fn holds(cluster: &LocalCluster, rate: f64) -> Result<bool> {
    let plan = Plan { warm_up: SECOND, answers_only: true, ..Plan::new(rate, 2 * SECOND) };
    let Report { series, .. } = Run::prepare(&cluster.target, plan).await?.measure().await?;
    let calm = series.iter().filter(|bucket| bucket.to_gateway.all.p99_is_under(TARGET_P99)).count();
    Ok(4 * calm >= 3 * series.len())
}
