//! The faults row: a machine dies, falls silent or turns slow in the middle of a run, each time in a fresh cluster.
//!
//! [`story`] has the faults, [`harm`] brings them about, and [`cost`] counts what they did.

mod cost;
mod harm;
mod story;

use std::{collections::BTreeSet, os::unix::process::CommandExt, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;

use self::{cost::AFTERMATH, harm::Patient, story::REBUILD};
pub use self::{cost::Cost, story::Fault};
use super::{
    figures::{Limit, Measured, Results},
    runner::Bench,
};
use crate::{
    chaos::Sandbox,
    contract::ClusterView,
    load::{Plan, Run},
    local_cluster::LocalCluster,
};

/// Measured before the fault, and after its aftermath. The latter is long enough for the leaders to return.
const BEFORE: Duration = Duration::from_secs(2);
const AFTERWARDS: Duration = Duration::from_secs(5);

/// The limits on late checkouts are for this rate, and in proportion at others.
const FULL_RATE: f64 = 30_000.0;

/// Starts this program again in namespaces of its own, unless it is in them or the host allows none.
pub fn enter_sandbox() -> Option<Sandbox> {
    let sandbox = Sandbox::enter().ok();
    if let (None, Ok(()), Ok(program)) = (&sandbox, Sandbox::probe(), std::env::current_exe()) {
        let error = Sandbox::command(program).args(std::env::args_os().skip(1)).exec();
        eprintln!("cannot start in a network namespace: {error}");
    }
    sandbox
}

pub async fn measure(bench: &mut Bench<'_>) -> Result<()> {
    let chosen = if bench.args.faults.is_empty() { Fault::value_variants() } else { &bench.args.faults };
    println!("{}", Cost::HEADING);
    for &fault in chosen {
        let name = fault.to_possible_value().expect("none is skipped").get_name().to_owned();
        if fault.needs_sandbox() && bench.sandbox.is_none() {
            println!("{name:<16}SKIPPED: it needs unshare, ip and nft, and leave to make namespaces");
            continue;
        }
        let cost = run_through(fault, name, bench).await?;
        println!("{cost}");
        add_figures(fault, &cost, bench.args.retries.leave_silent, &mut bench.results);
        bench.results.faults.push(cost);
    }
    Ok(())
}

async fn run_through(fault: Fault, name: String, bench: &mut Bench<'_>) -> Result<Cost> {
    let flag = |word: &str| word.split('=').next().map(str::to_owned);
    let is_open = |default: &&str| bench.args.up.iter().all(|given| flag(given) != flag(default));
    let defaults = Vec::from_iter(["--machines=6"].into_iter().chain(fault.layout()).filter(is_open));
    let faults = tempfile::tempdir()?;
    let variables = [("TIDEWATER_FAULT_FOLDER", &*faults.path().to_string_lossy())];
    let (cluster, arguments) = bench.start_with(&defaults, &variables).await?;
    if fault == Fault::Emptied {
        fill(&cluster, bench).await?;
    }
    let (target, before) = (cluster.target.clone(), cluster.client.first_view().await?);
    let machines: BTreeSet<_> = cluster.nodes().iter().map(|node| &node.machine).collect();
    let length = BEFORE + fault.length(machines.len()) + AFTERMATH + AFTERWARDS;

    let mut patient = Patient { cluster, fault_folder: faults.path(), sandbox: bench.sandbox.as_ref() };
    let plan = Plan { answers_only: bench.args.answers_only, ..bench.plan_for(bench.results.rate, length) };
    let run = Run::prepare(&target, plan).await?;
    let play = async {
        tokio::time::sleep_until((run.warm_up_ends() + BEFORE).into()).await;
        fault.play(&mut patient, run.warm_up_ends()).await
    };
    let (report, record) = tokio::try_join!(run.measure(), play)?;
    ensure!(record.span.end + AFTERMATH <= length, "`{name}` outlasted the load");

    let changes_of_leader = changes_of_leader(&before, &patient.cluster.client.view().await?);
    let cost = Cost { changes_of_leader, ..Cost::of(name.clone(), &run, length, &record, &target.cluster) };
    if !report.verdict.is_clean() {
        print!("{}", report.verdict);
    }
    let sent_elsewhere = Some(report.sent_elsewhere as f64);
    bench.results.add(format!("{name}: 503s that sent a client elsewhere"), sent_elsewhere, "", Limit::None);
    if fault == Fault::Emptied {
        let (seconds, limit) = (record.rebuilt_in.map(|it| it.as_secs_f64()), Limit::AtMost(REBUILD.as_secs_f64()));
        bench.results.add(format!("{name}: whole again after"), seconds, "s", limit);
    } else if fault == Fault::Outages {
        bench.results.add(format!("{name}: disks emptied"), record.emptied as f64, "", Limit::None);
    }
    bench.results.runs.push(Measured { name, arguments, report, crash: None });
    Ok(cost)
}

async fn fill(cluster: &LocalCluster, bench: &mut Bench<'_>) -> Result<()> {
    let rate = bench.peak_rate.unwrap_or(bench.results.rate);
    let length = bench.args.fill_seconds.mul_f64(bench.results.rate / rate);
    let plan = Plan { answers_only: true, warm_up: Duration::ZERO, ..bench.plan_for(rate, length) };
    let report = Run::prepare(&cluster.target, plan).await?.measure().await?;
    bench.results.add("emptied: checkouts before it", report.counts.answered() as f64, "", Limit::None);
    bench.results.runs.push(Measured { name: "filling".into(), arguments: vec![], report, crash: None });
    Ok(())
}

/// A shard that restarts after losing its quorum skips a hundred incarnations or more, and that counts as one change.
fn changes_of_leader(before: &ClusterView, after: &ClusterView) -> u64 {
    let known = before.shards.iter().zip(&after.shards).filter(|(a, _)| a.incarnation > 0);
    let rises = known.map(|(a, b)| b.incarnation.saturating_sub(a.incarnation));
    rises.map(|rise| if rise < 100 { rise } else { 1 }).sum()
}

fn add_figures(fault: Fault, cost: &Cost, leaves_silent: bool, results: &mut Results) {
    let (share, none) = (results.rate / FULL_RATE, Limit::AtMost(0.0));
    let (late, refused, unresolved) = (cost.late as f64, cost.refused as f64, cost.unresolved as f64);
    let mut add = |what, value, unit, limit| results.add(format!("{}: {what}", cost.name), value, unit, limit);
    match fault {
        Fault::SecondRestart => add("the shard serves again after", cost.serves_again, "ms", Limit::AtMost(2_000.0)),
        Fault::PowerCut => add("the shard serves again after", cost.serves_again, "ms", Limit::AtMost(10_000.0)),
        Fault::ZoneLost | Fault::TwoKilled => {
            for (what, &time) in ["all served after the loss", "after the restart"].into_iter().zip(&cost.all_served) {
                add(what, time, "ms", Limit::AtMost(2_000.0));
            }
        }
        Fault::RollingRestart | Fault::Emptied => {
            add("request to gateway, p99", cost.all_to_gateway.p99, "ms", Limit::Under(25.0));
            add("refused", Some(refused), "", none);
        }
        Fault::Random => {
            add("request to gateway, p99", cost.to_gateway.p99, "ms", Limit::Under(250.0));
            add("refused", Some(100.0 * refused / cost.sent as f64), "%", Limit::Under(1.0));
        }
        Fault::Outages => {
            let most = if leaves_silent { 250.0 } else { 2_500.0 };
            add("request to gateway, p99", cost.all_to_gateway.p99, "ms", Limit::Under(most));
            add("refused", Some(refused), "", Limit::None);
        }
        Fault::Killed => {
            let beyond = cost.late.saturating_sub(cost.late_anyway) as f64;
            add("late, beyond a calm run's", Some(beyond), "", Limit::AtMost((3_000.0 * share).round()));
            add("refused", Some(refused), "", none);
            // Any other client of the dead ingress waits a second, or gives up.
            add(
                "all served after",
                cost.first_served,
                "ms",
                if leaves_silent { Limit::AtMost(150.0) } else { Limit::None },
            );
            add("rewound", Some(cost.rewound as f64), "", Limit::None);
            add("of those, with no step on the dead machine", cost.rewound_elsewhere.map(|it| it as f64), "", none);
        }
        _ => {
            let most = match fault {
                Fault::Frozen | Fault::CutOff | Fault::OneWayCut => 7_500.0,
                _ => 30_000.0,
            };
            add("late", Some(late), "", Limit::AtMost((most * share).round()));
            add("refused", Some(refused), "", none);
        }
    }
    add("payments unresolved", Some(unresolved), "", if fault == Fault::RollingRestart { none } else { Limit::None });
}
