//! Checkouts against a gateway that misbehaves.

use std::{
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use reqwest::Method;
use serde_json::{Value, json};
use skylark::gateway::{ChargeStatus, fake::FakeGateway};

use crate::{
    harness::{Cluster, PROGRAM, Reply, eventually},
    open_shop, order,
};

/// Makes every call suffer `fault` until the charge has arrived, and then mends the gateway.
async fn checkout_through(cluster: &Cluster, fault: &str) -> Value {
    cluster.set_gateway_faults(json!([{"fault": fault, "probability": 1}])).await;
    let accepted = cluster.api.begin_checkout(fault, &order(json!({"traveler": fault}))).await;
    assert_eq!(accepted.json(202), json!({"id": fault, "status": "running"}));
    eventually("the charge arrives", async || (cluster.charges(fault) > 0).then_some(())).await;
    assert_eq!(cluster.api.get(&format!("/v1/checkouts/{fault}")).await.json(200)["status"], "running");
    cluster.set_gateway_faults(json!([])).await;
    let outcome = cluster.api.outcome(fault).await;
    assert_eq!(cluster.charges(fault), 1, "{fault}");
    outcome
}

#[tokio::test]
async fn a_charge_in_doubt_is_resolved_and_never_sent_again() {
    let cluster = open_shop(&[]).await;
    let api = &cluster.api;
    for fault in ["fail_after", "drop_after"] {
        assert_eq!(checkout_through(&cluster, fault).await["status"], "confirmed", "{fault}");
    }
    for fault in ["fail_before", "drop_before", "silent"] {
        assert_eq!(checkout_through(&cluster, fault).await["reason"], "payment_unresolved", "{fault}");
        assert_eq!(api.records("payment").await[fault], json!({"amount": 52_900, "status": "closed"}));
        assert_eq!(api.points(fault).await, 1000);
    }
    assert_eq!([api.held("flights/f").await, api.held("hotels/h").await, api.held("cars/d").await], [4, 2, 2]);
}

#[tokio::test]
async fn under_a_mix_of_faults_every_outcome_agrees_with_the_gateway() {
    let cluster = open_shop(&[]).await;
    let faults = json!([{"slow_ms": 1500}, "fail_before", "fail_after", "drop_before", "drop_after"]);
    let rules = faults.as_array().unwrap().iter().map(|fault| json!({"fault": fault, "probability": 0.1}));
    cluster.set_gateway_faults(rules.collect()).await;

    let outcomes = join_all((0..200).map(async |number| {
        let (id, card) = (format!("k{number}"), if number % 5 == 0 { "decline-1" } else { "c" });
        let outcome = cluster.api.checkout(&id, &order(json!({"card": card, "points": 0}))).await;
        let expected = match cluster.gateway_calls(&id).iter().find_map(|call| call.answer).unwrap() {
            ChargeStatus::Approved => json!(["confirmed", null]),
            ChargeStatus::Declined => json!(["failed", "declined"]),
            ChargeStatus::Closed => json!(["failed", "payment_unresolved"]),
        };
        assert_eq!(json!([outcome["status"], outcome["reason"]]), expected, "{id}");
        (id, outcome)
    }))
    .await;

    assert!(outcomes.iter().all(|(id, _)| cluster.charges(id) == 1));
    let count = |field: &str, value: &str| outcomes.iter().filter(|(_, outcome)| outcome[field] == value).count();
    let bookings = count("status", "confirmed");
    assert!(bookings > 0 && count("reason", "declined") > 0, "the gateway decided nothing");
    assert!(count("reason", "payment_unresolved") > 0, "no fault struck");
    assert_eq!(cluster.api.held("flights/f").await, 2 * bookings);
}

#[tokio::test]
async fn a_checkout_that_is_killed_after_its_charge_is_in_doubt_and_not_refused() {
    let cluster = open_shop(&[]).await;
    let api = &cluster.api;
    cluster.set_gateway_faults(json!([{"fault": "fail_after", "probability": 1}])).await;
    api.begin_checkout("k", &order(json!({}))).await.json(202);
    eventually("the charge arrives", async || (cluster.charges("k") > 0).then_some(())).await;
    let killing = Reply::to(api.request(Method::POST, "/v1/runs/checkout/checkout/k/kill")).await.json(202);
    assert_eq!(killing["state"], "killing");
    cluster.set_gateway_faults(json!([])).await;

    let outcome = api.outcome("k").await;
    assert_eq!(outcome["status"], "in_doubt");
    let steps = "step 7 `payment/charge`. Did not happen (1): step 8 `confirmation/confirm`.";
    assert!(outcome["detail"].as_str().unwrap().ends_with(steps), "{outcome}");
    assert_eq!(api.checkout("k", &order(json!({}))).await, outcome);
}

#[tokio::test]
async fn a_kill_behind_a_dead_gateway_fails_until_it_is_given_again_with_abandon() {
    let cluster = open_shop(&["--own-shards", "payment"]).await;
    cluster.set_gateway_faults(json!([{"fault": "fail_after", "probability": 1}])).await;
    cluster.api.begin_checkout("k", &order(json!({}))).await.json(202);
    eventually("the charge arrives", async || (cluster.charges("k") > 0).then_some(())).await;
    let operate = async |words: &str| {
        let mut command = Command::new(PROGRAM);
        command.arg("workflows").args(words.split(' ')).arg("--dir").arg(cluster.dir());
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };

    let (code, said) = operate("kill checkout/checkout k").await;
    assert!(code == Some(1) && said.contains("`payment/charge` on payment/") && said.contains("--abandon"), "{said}");
    assert!(operate("list --state killing").await.1.contains("checkout/checkout"));
    let mistyped = cluster.api.request(Method::POST, "/v1/runs/checkout/checkout/k/kill?abandoned=true");
    Reply::to(mistyped).await.assert_problem(400);

    let (code, said) = operate("kill checkout/checkout k --abandon").await;
    assert!(code == Some(0) && said.contains("may still happen (1): step 7 `payment/charge`."), "{said}");
}

/// Returns how long the stop took.
async fn stop_while_a_charge_is_under_way() -> Duration {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let flags = ["--gateway", &format!("http://{}", socket.local_addr().unwrap())];
    let mut cluster = open_shop(&flags).await;
    cluster.api.begin_checkout("k", &order(json!({}))).await.json(202);
    eventually("the charge waits for the gateway", async || {
        let counters = cluster.api.get("/v1/counters").await.json(200);
        counters["nodes"].as_object()?.values().any(|node| node["outside_calls"] == 1).then_some(())
    })
    .await;

    let began = Instant::now();
    // On a thread of its own, since stopping blocks this one. It comes later than a node with nothing to do would stop.
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(6));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { Arc::new(FakeGateway::in_memory()).serve(socket.listen(16).unwrap()).await });
    });
    cluster.stop();
    let took = began.elapsed();
    cluster.resume(&flags).await;
    assert_eq!(cluster.api.outcome("k").await["status"], "confirmed");
    took
}

#[tokio::test]
async fn a_stop_waits_for_a_charge_that_is_under_way() {
    stop_while_a_charge_is_under_way().await;
}

#[tokio::test]
#[should_panic(expected = "the stop took")] // Known issue: journal/bugs/stop-outlasts-its-limit.md
async fn and_still_ends_within_four_seconds() {
    let took = stop_while_a_charge_is_under_way().await;
    assert!(took <= Duration::from_secs(4), "the stop took {took:?}");
}

async fn closed_by_a_crash_while_the_gateway_is_away(flags: &[&str]) -> usize {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let gateway = format!("http://{}", socket.local_addr().unwrap());
    let flags = [&["--shards", "1", "--no-restart", "--gateway", &gateway], flags].concat();
    let mut cluster = open_shop(&flags).await;
    let ids: Vec<_> = (0..100).map(|number| format!("k{number}")).collect();
    for id in &ids {
        cluster.api.begin_checkout(id, &order(json!({"points": 0}))).await.json(202);
    }

    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        let info = cluster.info();
        let pids = info.nodes.iter().map(|it| it.pid).chain(info.workers.iter().map(|it| it.pid));
        pids.for_each(|pid| kill(Pid::from_raw(pid as i32), signal).unwrap());
    }
    tokio::spawn(Arc::new(FakeGateway::in_memory()).serve(socket.listen(256).unwrap()));
    cluster.resume(&flags).await;
    let outcomes = join_all(ids.iter().map(|id| cluster.api.outcome(id))).await;
    outcomes.iter().filter(|outcome| outcome["status"] != "confirmed").count()
}

#[tokio::test]
async fn a_crash_while_the_gateway_is_away_closes_few_of_the_charges_that_wait_for_it() {
    let closed = closed_by_a_crash_while_the_gateway_is_away(&[]).await;
    assert!(closed <= 40, "{closed} of 100 were closed");
}

#[tokio::test]
async fn a_crash_while_the_gateway_is_away_closes_as_few_charges_with_workers() {
    let closed =
        closed_by_a_crash_while_the_gateway_is_away(&["--workers", "rust", "--workers-per-service", "3"]).await;
    assert!(closed <= 40, "{closed} of 100 were closed");
}
