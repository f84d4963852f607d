//! That a start or a failure of many nodes at once causes the elections and moves that it must, and no more.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use super::{Size, run, usual_rate};
use crate::{
    bench::{figures::Limit, runner::Bench},
    client::PATIENCE,
    contract::ClusterView,
    load::Counted,
    local_cluster::LocalCluster,
};

/// Long enough after a start for the coordinator to have moved the leaders that it wants to.
const AFTERMATH: Duration = Duration::from_secs(7);
const CALM: Duration = Duration::from_secs(2);
/// Room for the calm, the elections, and the rebuilding of every lost replica.
const FAILURE_RUN: Duration = Duration::from_secs(15);

pub async fn storms(bench: &mut Bench<'_>) -> Result<()> {
    start_at_once(bench).await?;
    fail_at_once(bench).await
}

async fn start_at_once(bench: &mut Bench<'_>) -> Result<()> {
    let began = Instant::now();
    let (mut cluster, _) = Size::last(bench).start(bench, &[]).await?;
    add_start(bench, "all nodes start", &cluster, began).await?;

    let all: Vec<_> = cluster.nodes().iter().map(|node| node.name.clone()).collect();
    cluster.kill(&all).await;
    let began = Instant::now();
    cluster.restart(&all)?;
    add_start(bench, "all nodes restart", &cluster, began).await
}

async fn add_start(bench: &mut Bench<'_>, name: &str, cluster: &LocalCluster, began: Instant) -> Result<()> {
    let first = await_view(cluster, ClusterView::is_healthy).await?;
    let took = began.elapsed();
    let counted = Counted::between(&cluster.client, began, began + took + AFTERMATH).await;
    let last = await_view(cluster, ClusterView::is_healthy).await?;
    let total = |counter| counted.last(counter).map(|(_, count)| count).sum::<u64>() as f64;
    let messages = total("messages_sent") / counted.nodes() as f64 / (took + AFTERMATH).as_secs_f64();

    let mut add = |what, value: f64, unit, limit| bench.results.add(format!("{name}: {what}"), value, unit, limit);
    add("every shard is whole after", took.as_secs_f64(), "s", Limit::None);
    add("elections for each shard", total("elections") / last.shards.len() as f64, "", Limit::AtMost(2.0));
    add("replicas moved", moves(&first, &last) as f64, "", Limit::AtMost(0.0));
    add("messages that a node sends, until 7 s later", messages, "/s", Limit::None);
    Ok(())
}

struct Failure {
    machines: usize,
    leaders_lost: usize,
    replicas_lost: usize,
    elections: u64,
    moves: usize,
    led_after: Duration,
    whole_after: Duration,
    /// A surviving node's messages in a second, until all was whole, against those of the calm before.
    message_ratio: f64,
}

async fn fail_at_once(bench: &mut Bench<'_>) -> Result<()> {
    let size = Size::last(bench);
    let started = size.start(bench, &["--replace-after-s=3"]).await?;
    let plan = bench.plan_for(usual_rate(bench), FAILURE_RUN).gentle();
    let strike = async |cluster: &mut LocalCluster| fail(cluster, size.machines().div_ceil(8)).await;
    let (report, failure) = run(bench, "machines fail".into(), started, plan, strike).await?;

    let mut add = |what, value: f64, unit, limit| {
        bench.results.add(format!("{} machines fail: {what}", failure.machines), value, unit, limit);
    };
    add("elections, against leaders lost", failure.elections as f64, "", Limit::AtMost(failure.leaders_lost as f64));
    add("replicas moved, against those lost", failure.moves as f64, "", Limit::AtMost(failure.replicas_lost as f64));
    add("a survivor's messages, against the usual", failure.message_ratio, "times", Limit::AtMost(1.5));
    add("every shard has a leader after", failure.led_after.as_secs_f64(), "s", Limit::None);
    add("every shard is whole after, with 3 s of waiting", failure.whole_after.as_secs_f64(), "s", Limit::None);
    add("checkouts rewound", report.counts.rewound as f64, "", Limit::None);
    Ok(())
}

async fn fail(cluster: &mut LocalCluster, machines: usize) -> Result<Failure> {
    let before = await_view(cluster, ClusterView::is_healthy).await?;
    let (machines, victims) = choose_victims(cluster, &before, machines);
    let calm = Counted::between(&cluster.client, Instant::now(), Instant::now() + CALM).await;
    cluster.kill(&victims).await;
    let struck = Instant::now();

    await_view(cluster, |view| view.shards.iter().all(|shard| shard.leader.is_some())).await?;
    let led_after = struck.elapsed();
    let after = await_view(cluster, ClusterView::is_healthy).await?;
    let whole_after = struck.elapsed();
    let since = calm.until_now(&cluster.client).await;
    let each = |counted: &Counted, span: Duration| counted.mean("messages_sent") / span.as_secs_f64();
    let is_victim = |node: &&String| victims.contains(node);
    Ok(Failure {
        machines,
        leaders_lost: before.shards.iter().flat_map(|shard| &shard.leader).filter(is_victim).count(),
        replicas_lost: before.shards.iter().flat_map(|shard| &shard.replicas).filter(is_victim).count(),
        elections: since.total("elections"),
        moves: moves(&before, &after),
        message_ratio: each(&since, struck.elapsed()) / each(&calm, CALM),
        led_after,
        whole_after,
    })
}

/// Machines that share no shard, since one that lost two replicas would rightly wait for them. The first ingress is
/// spared, to report. Gives their number and their nodes.
fn choose_victims(cluster: &LocalCluster, view: &ClusterView, wanted: usize) -> (usize, Vec<String>) {
    let machines: BTreeSet<_> = cluster.nodes().iter().map(|node| &node.machine).collect();
    let reporter = cluster.nodes().iter().find(|node| node.ingress.as_ref() == cluster.target.cluster.ingress.first());
    let (mut chosen, mut victims) = (0, vec![]);
    for machine in machines.into_iter().filter(|&machine| reporter.is_none_or(|node| node.machine != *machine)) {
        let more = cluster.nodes().iter().filter(|node| node.machine == *machine).map(|node| node.name.clone());
        let with_it: Vec<_> = victims.iter().cloned().chain(more).collect();
        let losses = view.shards.iter().map(|shard| shard.replicas.iter().filter(|it| with_it.contains(it)).count());
        if chosen < wanted && losses.max() <= Some(1) {
            (chosen, victims) = (chosen + 1, with_it);
        }
    }
    (chosen, victims)
}

/// It asks one ingress, and seldom, since each question is itself a message to every node.
async fn await_view(cluster: &LocalCluster, wanted: impl Fn(&ClusterView) -> bool) -> Result<ClusterView> {
    let asking = async {
        loop {
            match cluster.client.glance_at(0).await.filter(&wanted) {
                Some(view) => return view,
                None => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, asking).await.context("the cluster did not recover")
}

fn moves(before: &ClusterView, after: &ClusterView) -> usize {
    let shards = before.shards.iter().zip(&after.shards);
    shards.map(|(then, now)| now.replicas.iter().filter(|node| !then.replicas.contains(node)).count()).sum()
}
