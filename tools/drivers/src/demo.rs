//! `skylark demo`: three short runs, each on a fresh cluster sized for this machine.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::{
    crash::{self, Crash, Victims},
    load::{Percentiles, Plan, Report, Run},
    local_cluster::{LocalCluster, Scratch, flush_that_loses_work},
    options,
    workload::{Mix, Workload},
};

#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Checkouts a second [default: 100 for each core, up to 2000]
    #[arg(long, value_parser = options::rate)]
    rate: Option<f64>,
    /// How long each of the three runs is measured
    #[arg(long, default_value = "12", value_parser = options::seconds)]
    seconds: Duration,
    #[command(flatten)]
    scratch: Scratch,
}

struct Demo {
    rate: f64,
    length: Duration,
    seat_hold_shards: usize,
    scratch: Scratch,
}

pub async fn demo(DemoArgs { rate, seconds, scratch }: DemoArgs) -> Result<()> {
    let cores = options::cores();
    let rate = rate.unwrap_or((100 * cores).min(2000) as f64);
    let demo = Demo { rate, length: seconds, seat_hold_shards: if cores < 8 { 2 } else { 5 }, scratch };
    println!("A Skylark checkout passes through nine services in turn, and the eighth charges a card. Each service");
    println!("keeps three replicas, on the nodes of three machines, and a disk flush takes 8 ms.");
    println!("This machine has {cores} cores, so the load is {rate} checkouts a second.");

    println!("\n1. Without speculation, each step waits for its own flush.");
    let waiting = demo.steady(&["--no-speculation"]).await?;
    println!("\n2. With speculation the steps run ahead, and only the charge and the reply wait for the disks.");
    let speculating = demo.steady(&[]).await?;
    if let (Some(slow), Some(fast)) = (waiting.p50, speculating.p50) {
        println!("   The median charge reaches the gateway {:.1} times sooner.", slow / fast);
    }
    println!("\n3. The catch: a crash can lose work that other services have already built on.");
    demo.crash().await?;
    println!("\nThe clusters are stopped and their files removed. `skylark up --dir DIR` starts one to keep.");
    Ok(())
}

impl Demo {
    /// Gives the latency to the gateway.
    async fn steady(&self, arguments: &[&str]) -> Result<Percentiles> {
        let cluster = self.start(arguments).await?;
        let report = Run::prepare(&cluster.target, Plan::new(self.rate, self.length).gentle()).await?.measure().await?;
        let to_gateway = report.to_gateway.all.percentiles();
        println!("   {:<20}{}", "milliseconds", Percentiles::HEADING);
        println!("   {:<20}{to_gateway}", "request to gateway");
        println!("   {:<20}{}", "request to reply", report.to_reply.all.percentiles());
        show_books(&report)?;
        Ok(to_gateway)
    }

    async fn crash(&self) -> Result<()> {
        let hot_share = Mix::gentle().hot_share.max(1.0 / self.seat_hold_shards as f64);
        let flush = flush_that_loses_work(self.rate * hot_share);
        println!("   To be sure of catching some unsaved at this load, a flush now takes {flush} ms.");
        let arguments = [format!("--flush-ms={flush}"), crash::separate_replicas(self.seat_hold_shards)];
        let mut cluster = self.start(&arguments.each_ref().map(String::as_str)).await?;
        let plan = Plan::new(self.rate, self.length).gentle();
        let (report, crash) = crash::run_through_crash(&mut cluster, plan, Victims::AllReplicas).await?;
        show_crash(&report, &crash);
        ensure!(report.counts.rewound > 0, "the crash should have lost work, but nothing was rolled back");
        show_books(&report)
    }

    async fn start(&self, arguments: &[&str]) -> Result<LocalCluster> {
        let shards = format!("--shards=1,seat-hold={}", self.seat_hold_shards);
        let cluster = LocalCluster::start(&self.scratch.path(), &[&[shards.as_str()], arguments].concat()).await?;
        println!("   Started {} nodes in {}.", cluster.nodes().len(), cluster.folder().display());
        Ok(cluster)
    }
}

fn show_crash(report: &Report, crash: &Crash) {
    let (shard, counts) = (Workload::HOT_SHARD, &report.counts);
    println!("   kill -9 of all three replicas of the busiest shard, {shard}: {}.", crash.killed.join(", "));
    if let Some(stall) = crash.serves_again {
        println!("   Restarted from their disks, they were serving again {stall:.0} ms later.");
    }
    let elsewhere = counts.rewound_elsewhere;
    println!(
        "   {} checkouts were rolled back and ran again; {elsewhere} of them had not used {shard}.",
        counts.rewound
    );
    println!("   {:<20}{}", "ms to the gateway", Percentiles::HEADING);
    println!("   {:<20}{}", format!("through {shard}"), report.to_gateway.hot.percentiles());
    println!("   {:<20}{}", "others, before", crash.untouched_before);
    println!("   {:<20}{}", "others, during", crash.untouched_during);
}

fn show_books(report: &Report) -> Result<()> {
    let (confirmed, failed) = (report.counts.confirmed, report.counts.failed.values().sum::<u64>());
    print!("   {confirmed} confirmed and {failed} failed (sold out, declined and the like). {}", report.verdict);
    ensure!(report.verdict.is_clean(), "the cluster gave a wrong answer");
    Ok(())
}
