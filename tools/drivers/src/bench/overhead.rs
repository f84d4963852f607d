//! What watching and encrypting a cluster add to its CPU and its p99.

use anyhow::Result;
use strum::{Display, VariantArray};

use super::{figures::Limit, runner::Bench};
use crate::load::Report;

const BUDGET_PERCENT: f64 = 5.0;

#[derive(Clone, Copy, PartialEq, Display, VariantArray)]
#[strum(serialize_all = "lowercase")]
enum Setup {
    Bare,
    /// The default.
    Timelines,
    /// Timelines, traces, the console and metrics.
    Watched,
    /// And nothing else.
    #[strum(serialize = "TLS")]
    Tls,
}

impl Setup {
    async fn run(self, bench: &mut Bench<'_>, round: usize) -> Result<Report> {
        let name = format!("{self}, round {}", round + 1);
        match self {
            Setup::Bare => bench.steady(&name, &["--no-timelines"], bench.plan()).await,
            Setup::Timelines => bench.steady(&name, &[], bench.plan()).await,
            Setup::Watched => bench.watched(&name).await,
            Setup::Tls => bench.steady(&name, &["--no-timelines", "--tls"], bench.plan()).await,
        }
    }
}

pub async fn measure(bench: &mut Bench<'_>) -> Result<()> {
    let mut runs = vec![];
    for round in 0..bench.args.rounds.get() {
        // Each round starts with another setup, so that a host that drifts favours none.
        for &setup in Setup::VARIANTS.iter().cycle().skip(round).take(Setup::VARIANTS.len()) {
            runs.push((setup, setup.run(bench, round).await?));
        }
    }
    compare(bench, &runs, "CPU for a checkout", |report| Some(report.node_cpu_millis()));
    compare(bench, &runs, "request to gateway, p99", |report| report.to_gateway.all.percentiles().p99);
    Ok(())
}

fn compare(bench: &mut Bench, runs: &[(Setup, Report)], what: &str, figure: fn(&Report) -> Option<f64>) {
    let of = |setup| median(runs.iter().filter(|run| run.0 == setup).map(|(_, report)| figure(report)));
    for &setup in Setup::VARIANTS {
        bench.results.add(format!("{setup}: {what}, median"), of(setup), "ms", Limit::None);
        if setup != Setup::Bare {
            let added = of(setup).zip(of(Setup::Bare)).map(|(with, bare)| 100.0 * (with / bare - 1.0));
            bench.results.add(format!("{setup}: {what}, above bare"), added, "%", Limit::AtMost(BUDGET_PERCENT));
        }
    }
}

/// `None` is a miss, which is above any figure.
fn median(figures: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    let mut sorted: Vec<_> = figures.map(|figure| figure.unwrap_or(f64::INFINITY)).collect();
    sorted.sort_by(f64::total_cmp);
    Some(sorted[(sorted.len() - 1) / 2].midpoint(sorted[sorted.len() / 2])).filter(|median| median.is_finite())
}
