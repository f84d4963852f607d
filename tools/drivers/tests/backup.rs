//! A real cluster is backed up while it sells, sells on, is lost, and is restored.

mod harness;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    path::Path,
    process::Command,
};

use futures_util::future::join_all;
use harness::{Api, Cluster, PROGRAM, eventually};
use serde_json::{Value, json};
use skylark::gateway::fake::{CallKind, read_log};

const BUYERS: usize = 24;

/// Each outcome so far, by checkout.
type Outcomes = RefCell<BTreeMap<String, Value>>;

fn order() -> Value {
    json!({"traveler": "t", "card": "c", "flight": "f", "seats": 1, "hotel": "h"})
}

async fn succeeds(words: String) -> bool {
    let run = move || Command::new(PROGRAM).args(words.split_whitespace()).status().unwrap().success();
    tokio::task::spawn_blocking(run).await.unwrap()
}

async fn sell_during<T>(api: &Api, outcomes: &Outcomes, story: impl Future<Output = T>) -> T {
    let (is_over, next) = (Cell::new(false), Cell::new(0));
    let buyer = async |_| {
        while !is_over.get() {
            let id = format!("k{}", next.replace(next.get() + 1));
            let outcome = api.checkout(&id, &order()).await;
            outcomes.borrow_mut().insert(id, outcome);
        }
    };
    let story = async { (story.await, is_over.set(true)).0 };
    tokio::join!(join_all((0..BUYERS).map(buyer)), story).1
}

async fn sell_more(outcomes: &Outcomes) {
    let goal = outcomes.borrow().len() + 100;
    eventually("more is sold", async || (outcomes.borrow().len() >= goal).then_some(())).await;
}

fn charges(log: &Path) -> Vec<String> {
    let mut charged = vec![];
    read_log(log, |call| charged.extend((call.kind == CallKind::Charge).then(|| call.checkout.to_string()))).unwrap();
    charged
}

/// Every checkout in this story is confirmed, so each of them is in every book, with a seat and a code of its own.
async fn assert_books_hold(api: &Api, checkouts: &BTreeSet<String>) {
    for service in ["cart", "seat-hold", "pricing", "fraud", "hotel", "payment", "confirmation"] {
        let records = api.records(service).await;
        assert!(records.keys().eq(checkouts), "{service} has {} records, not {}", records.len(), checkouts.len());
        let different: BTreeSet<String> = records.values().map(Value::to_string).collect();
        assert!(!["seat-hold", "confirmation"].contains(&service) || different.len() == records.len(), "{service}");
    }
    assert_eq!([api.held("flights/f").await, api.held("hotels/h").await], [checkouts.len(); 2]);
}

#[tokio::test]
async fn a_restore_keeps_what_was_acknowledged_and_charges_nobody_again() {
    let mut cluster = Cluster::start(&["--shards", "2", "--threads", "2"]).await;
    let (api, dir, outcomes) = (&cluster.api, cluster.dir().display().to_string(), Outcomes::default());
    tokio::join!(api.stock("flights/f", 1_000_000, 100), api.stock("hotels/h", 1_000_000, 100));
    let story = async {
        sell_more(&outcomes).await;
        let acknowledged = outcomes.borrow().clone();
        eventually("a backup is made", async || {
            succeeds(format!("backup --dir {dir} --out {dir}/backup")).await.then_some(())
        })
        .await;
        sell_more(&outcomes).await;
        acknowledged
    };
    let acknowledged = sell_during(api, &outcomes, story).await;
    cluster.stop();

    // The gateway is outside the cluster, and remembers everything.
    let (old_log, log) = (cluster.dir().join("gateway.jsonl"), cluster.dir().join("restored/gateway.jsonl"));
    let charged = charges(&old_log);
    let line = |id| json!({"id": id, "effect": "payment/charge", "input": {"card": "c", "amount": 200, "flight": "f"}});
    std::fs::write(
        cluster.dir().join("charged"),
        charged.iter().map(|id| format!("{}\n", line(id))).collect::<String>(),
    )
    .unwrap();
    let restore = format!(
        "restore --from {dir}/backup --dir {dir}/restored --in-doubt checkout/checkout={dir}/charged --trust-missing-identities"
    );
    assert!(succeeds(restore).await);
    std::fs::copy(old_log, &log).unwrap();
    let api = &cluster.start_instead(&cluster.dir().join("restored")).await;

    for (id, outcome) in &acknowledged {
        assert_eq!(api.outcome(id).await, *outcome);
    }
    let mut kept = BTreeSet::new();
    for id in &charged {
        if api.get(&format!("/v1/checkouts/{id}")).await.status != 404 {
            assert_eq!(api.outcome(id).await["status"], "confirmed");
            kept.insert(id.clone());
        }
    }
    assert!(kept.len() < charged.len(), "what was sold after the backup cannot be in it");
    assert_books_hold(api, &kept).await;

    let everyone: BTreeSet<String> = charged.iter().cloned().chain(["newcomer".into()]).collect();
    for id in &everyone {
        assert_eq!(api.checkout(id, &order()).await["status"], "confirmed");
    }
    assert_books_hold(api, &everyone).await;
    assert_eq!(charges(&log)[charged.len()..], ["newcomer"]);
    let old_codes: BTreeSet<String> = outcomes.borrow().values().map(|it| it["booking"].to_string()).collect();
    assert!(!old_codes.contains(&api.outcome("newcomer").await["booking"].to_string()));
}

#[tokio::test]
async fn a_checkout_in_doubt_is_confirmed_only_on_a_charge_with_its_own_terms() {
    let mut cluster = Cluster::start(&[]).await;
    let (api, dir) = (&cluster.api, cluster.dir().display().to_string());
    let seats = |seats: u8, card: &str| json!({"traveler": "t", "card": card, "flight": "f", "seats": seats});
    api.stock("flights/f", 100, 100).await;
    eventually("a backup is made", async || {
        succeeds(format!("backup --dir {dir} --out {dir}/backup")).await.then_some(())
    })
    .await;
    let ids = ["same", "more-seats", "other-card", "repriced"];
    for id in ids {
        assert_eq!(api.checkout(id, &seats(1, "c")).await["status"], "confirmed");
    }
    cluster.stop();

    std::fs::write(cluster.dir().join("charged"), ids.map(|id| json!({"id": id}).to_string()).join("\n")).unwrap();
    let restore = format!(
        "restore --from {dir}/backup --dir {dir}/restored --in-doubt checkout/checkout={dir}/charged --trust-bare-ids"
    );
    assert!(succeeds(restore).await);
    std::fs::copy(cluster.dir().join("gateway.jsonl"), cluster.dir().join("restored/gateway.jsonl")).unwrap();
    let api = &cluster.start_instead(&cluster.dir().join("restored")).await;

    assert_eq!(api.checkout("same", &seats(1, "c")).await["status"], "confirmed");
    assert_eq!(api.checkout("more-seats", &seats(9, "c")).await["reason"], "payment_unresolved");
    assert_eq!(api.checkout("other-card", &seats(1, "d")).await["reason"], "payment_unresolved");
    api.stock("flights/f", 100, 200).await;
    assert_eq!(api.checkout("repriced", &seats(1, "c")).await["reason"], "payment_unresolved");
    assert_eq!(api.held("flights/f").await, 1);
}
