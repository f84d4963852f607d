//! Measures what sleeping runs and [`searches`] cost. It is Skylark with [`reminders`], which sleep on the checkout's own shards.

mod reminders;
mod searches;

use std::{
    slice,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use mimalloc::MiMalloc;
use skylark::{
    api::Api,
    commands,
    gateway::{GatewayUrl, Gateways},
};
use skylark_drivers::{
    client::Call,
    contract::ClusterView,
    load::{Plan, Run},
    local_cluster::{LocalCluster, Scratch},
    process::megabytes,
};
use tidewater::{NodeArgs, ThreadCached, run_node};

use self::reminders::{Batch, NOTE, PATH, REMIND, Reminder, Verb, WithBatches, note, remind};

// SAFETY: it is the global allocator.
#[global_allocator]
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

const BATCH: u64 = 250;
const BATCHES_AT_ONCE: usize = 12;
const REST: Duration = Duration::from_secs(3);

#[derive(Parser)]
enum Command {
    /// Time checkouts and a failover with no sleepers, and again with many
    Measure(Arguments),
    /// Time searches among many ended runs
    Search(searches::Arguments),
    #[command(hide = true)]
    Up(Box<commands::up::Arguments>),
    #[command(hide = true)]
    Gateway(commands::gateway::Arguments),
    #[command(hide = true)]
    Node {
        #[command(flatten)]
        node: NodeArgs,
        #[arg(long)]
        gateway: GatewayUrl,
    },
}

#[derive(clap::Args)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    sleepers: u64,
    /// The shards of the `checkout` service, on which they sleep
    #[arg(long, default_value_t = 1)]
    homes: usize,
    /// Checkouts a second
    #[arg(long, default_value_t = 5_000.0)]
    rate: f64,
    /// Give each sleeper a parent that awaits it
    #[arg(long)]
    parents: bool,
    /// Have all timers fall due at one moment, so many seconds after the first start, and wait for every run's end
    #[arg(long)]
    all_due_after: Option<u32>,
    #[command(flatten)]
    scratch: Scratch,
}

fn main() -> Result<()> {
    tidewater::keep_freed_memory();
    tidewater::make_room_for_files().ok();
    match Command::parse() {
        Command::Measure(arguments) => tokio::runtime::Runtime::new()?.block_on(measure(arguments)),
        Command::Up(arguments) => Ok(commands::up::run(*arguments)?),
        Command::Search(arguments) => tokio::runtime::Runtime::new()?.block_on(searches::measure(arguments)),
        Command::Gateway(arguments) => commands::gateway::run(arguments),
        Command::Node { node, gateway } => {
            let application = skylark::application(Gateways::new(vec![gateway], Some(node.machine_address()?)));
            let application = application.workflow(&REMIND, remind).workflow(&NOTE, note);
            Ok(run_node(&node, application, |ingress| WithBatches(Api(ingress)))?)
        }
    }
}

async fn measure(Arguments { sleepers, homes, rate, parents, all_due_after, scratch }: Arguments) -> Result<()> {
    let mut cluster = LocalCluster::start(&scratch.path(), &["--shards", &format!("checkout={homes}")]).await?;
    println!("with none: {}", memory(&cluster));
    println!("with none: {}", check_out(&cluster, rate).await?);
    println!("with none: {}", fail_over(&mut cluster, 0).await?);

    // A fresh cluster, since nodes keep the memory that the checkouts have freed.
    drop(cluster);
    let mut cluster = LocalCluster::start(&scratch.path(), &["--shards", &format!("checkout={homes}")]).await?;
    let (began, sleep) = (Instant::now(), all_due_after.unwrap_or(30 * 24 * 3_600));
    let reminder = Reminder { due: SystemTime::now() + Duration::from_secs(sleep.into()), is_left_to_a_child: parents };
    send(&cluster, Batch { verb: Verb::Start, reminder, range: 0..sleepers, stride: 1 }).await?;
    println!("started {sleepers} in {:.1?}", began.elapsed());
    tokio::time::sleep(REST).await;
    println!("asleep: {}", memory(&cluster));
    println!("asleep: {}", check_out(&cluster, rate).await?);
    println!("asleep: {}", fail_over(&mut cluster, sleepers).await?);

    let woken = if all_due_after.is_some() { sleepers } else { sleepers.min(5_000) };
    let (range, stride) = (0..woken, sleepers / woken);
    if all_due_after.is_some() {
        tokio::time::sleep(reminder.due.duration_since(SystemTime::now()).unwrap_or_default()).await;
    } else {
        for first in range.clone().step_by(BATCH as usize) {
            send(&cluster, Batch { verb: Verb::Snooze, reminder, range: first..woken.min(first + BATCH), stride })
                .await?;
        }
    }
    let mut late = send(&cluster, Batch { verb: Verb::AwaitEnd, reminder, range, stride }).await?;
    late.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| late[(late.len() - 1) * percent / 100]);
    println!("{} woke, late by {median:.0?} at the median, {p99:.0?} at p99 and {most:.0?} at most", late.len());
    println!("afterwards: {}", memory(&cluster));

    // This parts what the sleepers need from what the allocator has kept of their starts.
    let all: Vec<String> = cluster.nodes().iter().map(|node| node.name.clone()).collect();
    cluster.kill(&all).await;
    let killed = Instant::now();
    cluster.restart(&all)?;
    ensure!(cluster.client.await_view(ClusterView::is_healthy).await, "the cluster has not come back");
    let healthy = killed.elapsed();
    tokio::time::sleep(REST).await;
    println!("healthy {healthy:.1?} after every node was killed: {}", memory(&cluster));
    Ok(())
}

/// Gives how late each run was, if the batch awaits their ends.
async fn send(cluster: &LocalCluster, all: Batch) -> Result<Vec<Duration>> {
    let send_part = async |first| {
        let part = serde_json::to_vec(&Batch { range: first..all.range.end.min(first + BATCH), ..all })?;
        cluster.client.insist(Call::put(PATH, part).within(Duration::from_secs(600))).await?.json::<Vec<Duration>>()
    };
    let parts = stream::iter(all.range.clone().step_by(BATCH as usize));
    parts.map(send_part).buffer_unordered(BATCHES_AT_ONCE).try_concat().await
}

fn memory(cluster: &LocalCluster) -> String {
    let largest = |field| cluster.pids().filter_map(|pid| megabytes(pid, field)).max().unwrap_or_default();
    format!("the largest node has {} MB, and has had {} MB", largest("VmRSS:"), largest("VmHWM:"))
}

/// Kills a home's leader, and times new runs, of which some are bound for that home. Their numbers begin at `first`.
async fn fail_over(cluster: &mut LocalCluster, first: u64) -> Result<String> {
    let leader = cluster.replicas("checkout/0").await?.remove(0);
    let ingress = cluster.nodes().iter().position(|node| node.name != leader).unwrap_or_default();
    let reminder = Reminder { due: SystemTime::now(), is_left_to_a_child: false };
    let batch = serde_json::to_vec(&Batch { verb: Verb::Start, reminder, range: first..first + 100, stride: 1 })?;
    cluster.kill(slice::from_ref(&leader)).await;
    let killed = Instant::now();
    cluster.client.send(ingress, Call::put(PATH, batch)).await?.json::<Vec<Duration>>()?;
    let served = killed.elapsed();

    cluster.restart(slice::from_ref(&leader))?;
    ensure!(cluster.client.await_view(ClusterView::is_healthy).await, "{leader} has not caught up");
    Ok(format!("starts were accepted {served:.0?} after their leader's death"))
}

async fn check_out(cluster: &LocalCluster, rate: f64) -> Result<String> {
    let plan = Plan { answers_only: true, ..Plan::new(rate, Duration::from_secs(8)) };
    let report = Run::prepare(&cluster.target, plan).await?.measure().await?;
    ensure!(report.verdict.is_clean(), "a checkout's answer was wrong");
    Ok(report.summary())
}
