//! What waits for the disk, and what outlives the cluster's processes.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use nix::{sys::signal::kill, unistd::Pid};
use serde_json::{Value, json};

use crate::{
    SERVICES,
    harness::{Cluster, eventually},
    open_shop, order,
};

/// Runs a checkout, and gives the times from its request to its charge and to its reply.
async fn time_checkout(cluster: &Cluster, id: &str) -> (Duration, Duration) {
    let sent = SystemTime::now();
    assert_eq!(cluster.api.checkout(id, &order(json!({}))).await["status"], "confirmed");
    let charged = UNIX_EPOCH + Duration::from_micros(cluster.gateway_calls(id)[0].arrived_micros);
    (charged.duration_since(sent).unwrap(), sent.elapsed().unwrap())
}

#[tokio::test]
async fn nothing_leaves_the_cluster_before_its_flush() {
    let flush = Duration::from_millis(500);
    let cluster = open_shop(&["--flush-ms", "500"]).await;

    // The gateway's answer needs a flush of its own, after the one that let the charge out.
    let (to_charge, to_reply) = time_checkout(&cluster, "waited").await;
    assert!(to_charge >= flush && to_reply >= to_charge + flush, "{to_charge:?}, {to_reply:?}");

    let sent = Instant::now();
    cluster.api.begin_checkout("detached", &order(json!({}))).await.json(202);
    assert!(sent.elapsed() >= flush);

    let sent = Instant::now();
    assert_eq!(cluster.api.checkout("refused", &order(json!({"flight": "nowhere"}))).await["status"], "failed");
    assert!(sent.elapsed() >= flush);

    let sent = Instant::now();
    cluster.api.stock("flights/f", 5000, 1).await;
    assert!(sent.elapsed() >= flush);
}

#[tokio::test]
async fn without_speculation_every_step_waits_for_its_own_flush() {
    let cluster = open_shop(&["--flush-ms", "50", "--no-speculation"]).await;
    let (to_charge, _) = time_checkout(&cluster, "k").await;
    assert!(to_charge >= 8 * Duration::from_millis(50), "{to_charge:?}");
}

#[tokio::test]
async fn a_cluster_resumes_with_its_outcomes_and_finishes_what_it_acknowledged() {
    let mut cluster = open_shop(&[]).await;
    let first_order = order(json!({"seats": [1, 2]}));
    let first = cluster.api.checkout("first", &first_order).await;
    cluster.set_gateway_faults(json!([{"fault": "drop_after", "probability": 1}])).await;
    cluster.api.begin_checkout("in-doubt", &order(json!({}))).await.json(202);
    eventually("the charge arrives", async || cluster.gateway_calls("in-doubt").pop()).await;

    let nodes = cluster.info().nodes;
    cluster.stop();
    assert!(nodes.iter().all(|node| kill(Pid::from_raw(node.pid as i32), None).is_err()), "a node outlived `up`");
    cluster.resume(&[]).await;

    let api = &cluster.api;
    assert_eq!(api.checkout("first", &first_order).await, first);
    api.put("/v1/checkouts/first", &order(json!({}))).await.assert_problem(409);
    assert_eq!(api.outcome("in-doubt").await["status"], "confirmed");
    assert_eq!(api.checkout("late", &first_order).await["reason"], "seat_taken");
    assert_ne!(api.checkout("fresh", &order(json!({}))).await["booking"], first["booking"]);
    assert_eq!([api.held("flights/f").await, api.points("t").await], [6, 700]);
    for id in ["first", "in-doubt"] {
        assert_eq!(cluster.charges(id), 1, "{id}");
    }
}

#[tokio::test]
async fn every_shard_has_three_replicas_on_three_machines() {
    let cluster = Cluster::start(&["--machines", "4", "--shards", "1,seat-hold=5"]).await;
    let shards = eventually("every shard has caught up", async || {
        let shards = cluster.api.get("/v1/cluster").await.json(200)["shards"].as_array().unwrap().clone();
        shards.iter().all(|shard| shard["caught_up"] == true).then_some(shards)
    })
    .await;

    let mut names: Vec<&str> = shards.iter().map(|shard| shard["name"].as_str().unwrap()).collect();
    let mut expected: Vec<String> = (1..5).map(|number| format!("seat-hold/{number}")).collect();
    expected.extend(SERVICES.iter().chain(&["coordinator", "checkout"]).map(|role| format!("{role}/0")));
    names.sort();
    expected.sort();
    assert_eq!(names, expected);

    let nodes = cluster.info().nodes;
    let machine = |name: &Value| &nodes.iter().find(|node| *name == node.name).unwrap().machine;
    for shard in &shards {
        let replicas = shard["replicas"].as_array().unwrap();
        let machines: std::collections::BTreeSet<_> = replicas.iter().map(machine).collect();
        assert!(replicas.contains(&shard["leader"]) && shard["incarnation"].is_u64() && machines.len() == 3, "{shard}");
    }
}

#[tokio::test]
async fn resuming_with_another_gateway_warns_once() {
    let mut cluster = Cluster::start(&[]).await;
    let another = ["--gateway", "http://127.0.0.1:9"];
    let greeting = cluster.greeting_on_resuming(&another);
    assert!(greeting.contains("warning") && greeting.contains(another[1]), "{greeting}");
    assert_eq!(cluster.greeting_on_resuming(&another), "");
}

#[tokio::test]
async fn on_one_host_each_flush_takes_8_ms_unless_told_otherwise() {
    let cluster = Cluster::start(&[]).await;
    let plan: Value = serde_json::from_slice(&std::fs::read(cluster.dir().join("plan.json")).unwrap()).unwrap();
    assert_eq!(plan["tuning"]["flush_ms"], 8);
}
