//! Schedules that kill or pause processes.

use anyhow::Result;

use super::{HOT, Stage};
use crate::contract::ShardView;

/// Long enough for `/v1/cluster` to owe the news of a death.
const NOTICEABLE: f64 = 1.5;

pub async fn kill_leaders(stage: &mut Stage) -> Result<()> {
    for shard in [HOT, "checkout/0", "payment/0"] {
        let leader = stage.leader(shard).await?;
        do_without(stage, &[leader]).await?;
    }
    Ok(())
}

pub async fn kill_machine(stage: &mut Stage) -> Result<()> {
    stage.require_bystanders(&stage.cluster.replicas(HOT).await?).await?;
    // A leader that has just sent an entry has nothing to lose, and about one kill in twenty finds it so.
    for _ in 0..4 {
        let machine = stage.leaders_machine(HOT).await?;
        do_without(stage, &machine).await?;
    }
    Ok(())
}

pub async fn kill_copyset(stage: &mut Stage) -> Result<()> {
    let copyset = stage.cluster.replicas(HOT).await?;
    stage.require_bystanders(&copyset).await?;
    outage(stage, &copyset).await
}

pub async fn kill_shard(stage: &mut Stage) -> Result<()> {
    let replicas = stage.cluster.replicas(HOT).await?;
    outage(stage, &replicas).await
}

pub async fn kill_everything(stage: &mut Stage) -> Result<()> {
    outage(stage, &stage.nodes(|_| true)).await
}

pub async fn kill_during_recovery(stage: &mut Stage) -> Result<()> {
    let replicas = stage.cluster.replicas(HOT).await?;
    let mut second = stage.leaders(&["hotel/0", "checkout/1"]).await?;
    stage.kill(&replicas).await;
    stage.restart(&replicas)?;
    // As soon as the hot shard has a leader again its cut is spreading, and those downstream are rolling back.
    second.push(stage.leader(HOT).await?);
    stage.kill(&second).await;
    stage.wait(0.3).await;
    stage.restart(&second)?;
    // And once more, before they can have caught up.
    stage.wait(0.1).await;
    outage(stage, &second).await
}

pub async fn kill_shard_and_carrier(stage: &mut Stage) -> Result<()> {
    const CARRIER: &str = "payment/0";
    let (shard, carrier) = (stage.cluster.replicas(HOT).await?, stage.cluster.replicas(CARRIER).await?);
    // The carrier dies after it has charged for steps that only it holds, and comes back last.
    stage.kill(&shard).await;
    stage.wait(0.05).await;
    stage.kill(&carrier).await;
    stage.restart(&shard)?;
    stage.wait(NOTICEABLE).await;
    stage.restart(&carrier)?;
    stage.expect_recovery().await;
    stage.wait(NOTICEABLE).await;

    outage(stage, &[shard.clone(), carrier].concat()).await?;
    stage.wait(NOTICEABLE).await;

    // The second kill comes at about the time of the fence.
    for _ in 0..3 {
        let carriers_leader = stage.leader(CARRIER).await?;
        stage.kill(&shard).await;
        stage.restart(&shard)?;
        stage.wait(0.5 * rand::random::<f64>()).await;
        outage(stage, &[shard.clone(), vec![carriers_leader]].concat()).await?;
        stage.wait(NOTICEABLE).await;
    }
    stage.expect_rescue(&shard)
}

pub async fn kill_coordinators(stage: &mut Stage) -> Result<()> {
    let coordinators = stage.cluster.replicas("coordinator/0").await?;
    stage.kill(&coordinators).await;
    stage.trial.expect_service().await;
    let leaders = stage.leaders(&[HOT, "checkout/0"]).await?;
    stage.kill(&leaders).await;
    tokio::join!(stage.trial.expect_service(), stage.wait(NOTICEABLE));
    stage.restart(&leaders)?;
    stage.restart(&coordinators)
}

pub async fn pause_leader(stage: &mut Stage, shard: &str) -> Result<()> {
    // Its successor waits 4 s for its word. Only after the last pause has it closed the charges that were in doubt.
    for seconds in [1.0, 1.0, 5.0] {
        let leader = stage.leader(shard).await?;
        stage.pause(&leader).await;
        stage.expect_new_leader(shard, &leader).await;
        stage.trial.expect_service().await;
        stage.wait(seconds).await;
        stage.wake(&leader);
        stage.expect_recovery().await;
    }
    Ok(())
}

pub async fn replace_machine(stage: &mut Stage) -> Result<()> {
    let first = stage.leaders_machine(HOT).await?;
    stage.kill(&first).await;
    let is_rebuilt = |shard: &ShardView| shard.caught_up && shard.replicas.iter().all(|node| !first.contains(node));
    stage.trial.expect("the dead machine's replicas are rebuilt", |view| view.shards.iter().all(is_rebuilt)).await;
    // Some shards had replicas on both machines, and now depend on the rebuilt ones.
    let second = stage.leaders_machine(HOT).await?;
    stage.kill(&second).await;
    stage.trial.expect_service().await;
    stage.restart(&first)?;
    stage.restart(&second)
}

pub async fn restart_beside_a_dead_machine(stage: &mut Stage) -> Result<()> {
    let dead = stage.leaders_machine(HOT).await?;
    restart_beside(stage, &dead).await
}

pub async fn restart_beside_a_dead_zone(stage: &mut Stage) -> Result<()> {
    let zone = &stage.cluster.node(&stage.leader(HOT).await?).zone;
    restart_beside(stage, &stage.nodes(|node| node.zone == *zone)).await
}

pub async fn lose_two_of_five(stage: &mut Stage) -> Result<()> {
    let replicas = stage.cluster.replicas(HOT).await?;
    restart_beside(stage, &replicas[..2]).await?;
    stage.expect_recovery().await;
    stage.kill(&replicas).await;
    stage.restart(&replicas[1..])?;
    stage.trial.expect_service().await;
    stage.restart(&replicas[..1])
}

async fn restart_beside(stage: &mut Stage, dead: &[String]) -> Result<()> {
    stage.kill(dead).await;
    tokio::join!(stage.trial.expect_service(), stage.wait(10.0));
    let second = stage.leaders_machine(HOT).await?;
    for restarted in [second, stage.nodes(|node| !dead.contains(&node.name))] {
        stage.kill(&restarted).await;
        stage.restart(&restarted)?;
        stage.trial.expect_service().await;
    }
    stage.restart(dead)
}

/// The cluster must go on serving while these nodes are dead.
async fn do_without(stage: &mut Stage, nodes: &[String]) -> Result<()> {
    stage.kill(nodes).await;
    tokio::join!(stage.trial.expect_service(), stage.wait(NOTICEABLE));
    stage.restart(nodes)?;
    stage.expect_recovery().await;
    Ok(())
}

/// The cluster may stall until these nodes are back.
async fn outage(stage: &mut Stage, nodes: &[String]) -> Result<()> {
    stage.kill(nodes).await;
    stage.wait(NOTICEABLE).await;
    stage.restart(nodes)?;
    stage.expect_recovery().await;
    Ok(())
}
