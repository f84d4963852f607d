//! What `docs/operating/history.md` promises an operator.

use std::process::Command;

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, PROGRAM, eventually},
    open_shop, order,
};

/// All that the command prints.
fn operate(cluster: &Cluster, command: &str) -> String {
    let output = Command::new(PROGRAM).args(command.split(' ')).arg("--dir").arg(cluster.dir()).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

async fn ids(cluster: &Cluster, query: &str) -> Vec<Value> {
    let (mut ids, mut from) = (vec![], String::new());
    loop {
        let page = cluster.api.get(&format!("/v1/runs?limit=5&{query}{from}")).await.json(200);
        ids.extend(page["workflows"].as_array().unwrap().iter().map(|run| run["id"].clone()));
        let Some(next) = page["next"].as_str() else { return ids };
        from = format!("&from={next}");
    }
}

/// For a cluster that has [met each refusal](crate::failures::meet_each_refusal).
pub async fn find_and_read_the_refusals(cluster: &Cluster) {
    let newest_first: Vec<_> = (0..13).rev().map(|number| format!("k{number}")).collect();
    assert_eq!(ids(cluster, "label=traveler:t&since=1h").await, newest_first);
    assert_eq!(ids(cluster, "label=status:declined+at+payment&label=traveler:t").await, ["k12"]);
    assert_eq!(ids(cluster, "id=early&state=succeeded").await, ["early"]);
    cluster.api.get("/v1/runs?traveler=t").await.assert_problem(400);

    let run = cluster.api.get("/v1/runs/checkout/checkout/k12").await.json(200);
    let (history, charge) = (&run["history"], &run["history"]["steps"][7]);
    assert_eq!([&run["status"], &history["input"]["card"]], ["declined at payment", "decline-1"], "{run}");
    assert_eq!([&charge["name"], &charge["outcome"], &charge["error"]], ["payment/charge", "failed", "declined"]);
    assert!(operate(cluster, "workflows show checkout/checkout k12").contains("declined at payment"));
}

#[tokio::test]
async fn a_failing_gateway_shows_with_its_cause_wherever_an_operator_looks() {
    let mut cluster = open_shop(&[]).await;
    cluster.set_gateway_faults(json!([{"fault": "fail_after", "probability": 1}])).await;
    cluster.api.begin_checkout("k", &order(json!({}))).await.json(202);
    let failing = eventually("the call fails", async || {
        cluster.api.get("/v1/trouble").await.json(200)["failing_effects"].get(0).cloned()
    });
    let cause = failing.await["last_error"].as_str().unwrap().to_owned();
    assert!(cause.starts_with("the gateway answered 5"), "{cause}");

    let is_shown = |text: String, words: [&str; 2]| {
        text.lines().any(|line| words.iter().all(|word| line.contains(word))).then_some(())
    };
    let logs = || {
        let files = std::fs::read_dir(cluster.dir().join("logs")).unwrap();
        files.filter_map(|file| std::fs::read_to_string(file.unwrap().path()).ok()).collect()
    };
    let metric = ["tidewater_failing_calls{", "effect=\"payment/charge\"} 1"];
    eventually("the log has it", async || is_shown(logs(), ["payment/charge", &cause])).await;
    eventually("`status` has it", async || is_shown(operate(&cluster, "status"), ["FAILING", &cause])).await;
    eventually("the metrics have it", async || is_shown(cluster.api.get("/metrics").await.text, metric)).await;

    cluster.set_gateway_faults(json!([])).await;
    assert_eq!(cluster.api.outcome("k").await["status"], "confirmed");
    let run = cluster.api.get("/v1/runs/checkout/checkout/k").await.json(200);
    assert_eq!(run["history"]["steps"][7]["last_call_error"], cause, "{run}");
    operate(&cluster, "workflows cancel checkout/checkout k");
    eventually("the order is logged", async || is_shown(logs(), ["an operator gives an order", "cancel"])).await;

    cluster.resume(&[]).await;
    assert_eq!(cluster.api.get("/v1/runs/checkout/checkout/k").await.json(200), run);
}
