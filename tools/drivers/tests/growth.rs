//! Skylark's own load generator checks every answer and the books, while the cluster changes under it.

mod harness;

use std::process::{Command, Stdio};

use harness::{Cluster, PROGRAM, eventually};
use serde_json::Value;

fn command(cluster: &Cluster, words: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(words.split_whitespace()).arg("--dir").arg(cluster.dir()).stdout(Stdio::null());
    command
}

#[tokio::test]
async fn no_checkout_is_lost_or_rolled_back_while_every_service_splits() {
    let cluster = Cluster::start(&["--shards", "1", "--threads", "2"]).await;
    let report = cluster.dir().join("report.json");
    let mut load = command(&cluster, "load --gentle --rate 100 --warm-up 0 --seconds 10")
        .arg("--json")
        .arg(&report)
        .spawn()
        .unwrap();
    let log = cluster.info().extra["gateway_log"].as_str().unwrap().to_owned();
    eventually("checkouts are charged", async || (std::fs::metadata(&log).ok()?.len() > 10_000).then_some(())).await;

    assert!(command(&cluster, "grow --shards 2,seat-hold=3").status().unwrap().success());
    assert!(load.wait().unwrap().success());
    let report: Value = serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    let counts = &report["counts"];
    // A field that is missing reads as null too.
    assert!(counts["confirmed"].as_u64() > Some(0) && counts["failed"].is_object(), "{counts}");
    assert_eq!((&counts["rewound"], &counts["failed"]["payment_unresolved"]), (&0.into(), &Value::Null), "{counts}");

    let afterwards = command(&cluster, "load --gentle --rate 100 --warm-up 0 --seconds 1").status().unwrap();
    assert!(afterwards.success(), "a generator that never saw the old shape must agree with the new one");
}
