//! Schedules that drop packets. Clients and the gateway use 127.0.0.1 and are never cut off, so a deposed leader gets
//! every chance to answer from stale memory, or to send a charge.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{HOT, Sandbox, Stage};

pub async fn cut_machine(stage: &mut Stage, sandbox: &Sandbox) -> Result<()> {
    for shard in [HOT, "payment/0"] {
        let leader = stage.leader(shard).await?;
        let machine = stage.cluster.node(&leader).listen.ip();
        let others = format!("!= {{ {machine}, 127.0.0.1 }}");
        let both_ways =
            [format!("ip saddr {machine} ip daddr {others}"), format!("ip daddr {machine} ip saddr {others}")];
        cut(stage, sandbox, &both_ways).await?;
    }
    Ok(())
}

pub async fn cut_leader(stage: &mut Stage, sandbox: &Sandbox) -> Result<()> {
    let replicas = stage.cluster.replicas(HOT).await?;
    let leader = stage.cluster.node(&replicas[0]).listen;
    let followers = replicas[1..].iter().map(|name| stage.cluster.node(name).listen);
    let links = followers.flat_map(|follower| [(leader, follower), (follower, leader)]);
    // Whichever end made a connection, the other's listening port is in each of its packets.
    let matches = links.flat_map(|(from, to)| {
        let between = format!("ip saddr {} ip daddr {}", from.ip(), to.ip());
        [format!("{between} tcp dport {}", to.port()), format!("{between} tcp sport {}", from.port())]
    });
    cut(stage, sandbox, &matches.collect::<Vec<_>>()).await
}

/// The limit holds from two seconds after the link goes bad, and through its mending. The gateway takes 200 ms of it.
pub async fn cut_link(stage: &mut Stage, sandbox: &Sandbox) -> Result<()> {
    let replicas = stage.cluster.replicas("checkout/0").await?;
    let stranger = stage.nodes(|node| !replicas.contains(&node.name)).pop().context("there is only one copyset")?;
    let [home, fellow, stranger] = [&replicas[0], &replicas[1], &stranger].map(|it| stage.cluster.node(it).listen.ip());
    let path = |from, to| format!("ip saddr {from} ip daddr {to}");
    let faults = [
        vec![path(home, fellow), path(fellow, home)],
        vec![path(fellow, home)],
        vec![path(home, stranger), path(stranger, home)],
        [path(home, fellow), path(fellow, home)].map(|it| it + " numgen random mod 100 < 30").into(),
    ];
    let mut spans = vec![];
    for matches in faults {
        stage.trial.note(format!("dropping {matches:?}"));
        sandbox.drop_packets(&matches)?;
        stage.wait(2.0).await;
        let began = stage.trial.witness.now();
        stage.wait(3.0).await;
        sandbox.mend_network()?;
        stage.trial.note("the network is mended");
        stage.wait(5.0).await;
        spans.push(began..stage.trial.witness.now());
    }
    stage.expect_recovery().await;
    spans.into_iter().for_each(|span| stage.trial.expect_prompt_answers(span, Duration::from_millis(500)));
    Ok(())
}

async fn cut(stage: &Stage, sandbox: &Sandbox, matches: &[String]) -> Result<()> {
    stage.trial.note(format!("dropping {matches:?}"));
    sandbox.drop_packets(matches)?;
    tokio::join!(stage.trial.expect_service(), stage.wait(3.0));
    sandbox.mend_network()?;
    stage.trial.note("the network is mended");
    stage.expect_recovery().await;
    Ok(())
}
