//! Knowing who is alive costs by the node, and not by the shard.

use std::sync::Arc;

use tidewater_protocol::{Layout, MILLISECOND, NodeId, SECOND, ServicePlan, Settings};
use tidewater_simulator::{
    Blueprint, Cluster, Conditions,
    generated::{self, SERVICES, Witness},
    narration,
};

fn idle_cluster(shards: usize) -> Cluster {
    let machines: Vec<String> = (0..12).map(|number| format!("m{number}")).collect();
    let services = SERVICES.map(|name| ServicePlan { name: name.into(), shards: shards / 4, nodes: 0, beside: None });
    let mut cluster = Cluster::start(Blueprint {
        seed: 1,
        layout: Arc::new(Layout::plan(&machines, &services).unwrap()),
        application: Arc::new(generated::application(SERVICES.len(), Witness::default())),
        conditions: Conditions::default(),
        narration: narration(),
        settings: Settings::default(),
    });
    cluster.run_for(3 * SECOND);
    cluster
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_quiet_shard_sends_a_heartbeat_a_second_at_most() {
    let [few, many] = [12, 400].map(|shards| {
        let mut cluster = idle_cluster(shards);
        cluster.take_work();
        cluster.run_for(10 * SECOND);
        // Each message is counted at both its ends.
        cluster.take_work().iter().map(|work| work.messages).sum::<u64>() / 2 / 10
    });
    println!("messages a second: {few} with 12 shards, {many} with 400");
    assert!(many - few <= 4 * (400 - 12), "one to each follower, and its answer");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn quiet_shards_lose_a_silent_leader_as_soon_as_they_did_with_heartbeats() {
    let (mut cluster, silent) = (idle_cluster(400), NodeId(5));
    cluster.crash(silent);
    cluster.run_for(450 * MILLISECOND);
    assert!(cluster.layout().shard_ids().all(|shard| cluster.leader(shard) != Some(silent)));
}
