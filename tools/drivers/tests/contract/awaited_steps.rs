//! `up --await-steps`: the workflow calls each step in turn, and a client sees no difference.

use std::process::Command;

use serde_json::json;

use crate::{
    failures::meet_each_refusal,
    harness::{Cluster, PROGRAM, eventually},
    open_shop, order,
};

#[tokio::test]
async fn each_refusal_is_answered_and_undone_as_in_a_chain() {
    meet_each_refusal(&open_shop(&["--await-steps"]).await).await;
}

#[tokio::test]
async fn every_answer_and_the_books_are_right_while_stock_sells_out() {
    let cluster = Cluster::start(&["--await-steps", "--shards", "2"]).await;
    let load = "load --rate 200 --seconds 3 --warm-up 0 --sell-out --trouble-share 0.3 --dir".split(' ');
    let output = Command::new(PROGRAM).args(load).arg(cluster.dir()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_checkout_ends_as_it_began_when_the_cluster_resumes_with_the_other_way() {
    let mut cluster = open_shop(&[]).await;
    for (id, is_awaited, next_flags) in [("chained", false, &["--await-steps"][..]), ("awaited", true, &[])] {
        cluster.set_gateway_faults(json!([{"fault": "fail_after", "probability": 1}])).await;
        cluster.api.begin_checkout(id, &order(json!({}))).await.json(202);
        eventually("the charge arrives", async || (cluster.charges(id) > 0).then_some(())).await;
        let show = ["workflows", "show", "checkout/checkout", id, "--dir"];
        let journal = Command::new(PROGRAM).args(show).arg(cluster.dir()).output().unwrap();
        assert!(journal.status.success(), "{journal:?}");
        assert_eq!(String::from_utf8_lossy(&journal.stdout).contains("await-steps"), is_awaited, "{journal:?}");

        cluster.resume(next_flags).await;
        let outcome = cluster.api.outcome(id).await;
        assert_eq!((&outcome["amount"], cluster.charges(id)), (&json!(52_900), 1), "{outcome}");
    }
    assert_eq!((cluster.api.held("flights/f").await, cluster.api.points("t").await), (json!(4), json!(800)));
}
