//! What a cluster costs at each size, idle and for each checkout, and the highest rate that it holds.

use anyhow::Result;

use super::{IDLE_SPAN, Size, count_idle, run_undisturbed, usual_rate};
use crate::{
    bench::{figures::Limit, rows::TARGET, runner::Bench},
    crash::TARGET_P99,
    load::{Counted, Report},
};

pub async fn instances(bench: &mut Bench<'_>) -> Result<()> {
    for size in bench.args.instances.iter().map(|&count| Size(count.into())) {
        let (rate, started) = (usual_rate(bench), size.start(bench, &[]).await?);
        add_idle_costs(bench, size, &count_idle(&started.0).await);
        let report = run_undisturbed(bench, started, size, rate).await?;
        add_costs(bench, size, &report);
        let highest = if holds(&report) { Some(highest_rate(bench, size, rate).await?) } else { None };
        let name = format!("{} instances: highest rate tried with p99 under 15 ms", size.0);
        bench.results.add(name, highest, "/s", Limit::AtLeast(rate));
    }
    Ok(())
}

fn add_idle_costs(bench: &mut Bench, size: Size, idle: &Counted) {
    let seconds = IDLE_SPAN.as_secs_f64();
    let mut add = |what, value: f64, unit, limit| {
        bench.results.add(format!("{} instances, idle: {what}", size.0), value, unit, limit);
    };
    add("CPU, all nodes together", idle.total("cpu_micros") as f64 / 1e6 / seconds, "cores", Limit::Under(3.0));
    add("messages that a node sends", idle.mean("messages_sent") / seconds, "/s", Limit::None);
    add("largest node", idle.peak_megabytes() as f64, "MB", Limit::Under(40.0));
    add("links of the median node", idle.links_by_role().into_values().max().unwrap_or(0) as f64, "", Limit::None);
}

fn add_costs(bench: &mut Bench, size: Size, report: &Report) {
    let mut add = |what: &str, value, unit, limit| {
        bench.results.add(format!("{} instances, {}/s: {what}", size.0, report.rate), value, unit, limit);
    };
    let to_gateway = report.to_gateway.all.percentiles();
    add("request to gateway, p50", to_gateway.p50, "ms", Limit::None);
    add("request to gateway, p99", to_gateway.p99, "ms", TARGET);
    add("CPU for a checkout", Some(report.node_cpu_millis()), "ms", Limit::None);
    for (what, counter) in [("messages", "messages_sent"), ("bytes", "bytes_sent"), ("tag bytes", "tag_bytes_sent")] {
        let each = report.usage.work.get(counter).map(|&total| total as f64 / report.counts.answered() as f64);
        add(&format!("{what} sent for a checkout"), each, "", Limit::None);
    }
    add("links of the median node", report.usage.links.values().max().map(|&links| links as f64), "", Limit::None);
    add("shards that had an election", Some(report.failed_over.len() as f64), "", Limit::AtMost(0.0));
}

/// Doubles the rate until it misses, and then tries halfway back.
async fn highest_rate(bench: &mut Bench<'_>, size: Size, mut held: f64) -> Result<f64> {
    let mut holds_at = async |rate| {
        let started = size.start(bench, &[]).await?;
        anyhow::Ok(holds(&run_undisturbed(bench, started, size, rate).await?))
    };
    while holds_at(2.0 * held).await? {
        held *= 2.0;
    }
    Ok(if holds_at(1.5 * held).await? { 1.5 * held } else { held })
}

fn holds(report: &Report) -> bool {
    report.to_gateway.all.percentiles().p99_is_under(TARGET_P99)
}
