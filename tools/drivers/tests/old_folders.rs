//! A folder and a backup that a release wrote under load serve checkouts again on this build, with their books balanced.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, thread,
};

use old_folders::{Cluster, Runs, Site};
use serde_json::{Value, json};

const SKYLARK: &str = env!("CARGO_BIN_EXE_skylark");

/// Each checkout's order and outcome, by its id.
type Checkouts = BTreeMap<String, (Value, Value)>;

fn path(id: &str) -> String {
    format!("/v1/checkouts/{id}")
}

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn charges(site: &Site, log: &str) -> Vec<Value> {
    lines(&fs::read_to_string(site.path(log)).unwrap()).into_iter().filter(|call| call["kind"] == "charge").collect()
}

/// Calls `check` for each run, from enough clients to hide the flushes.
fn for_each_run<T: Send>(runs: &Runs, check: impl Fn(&String, &old_folders::Run) -> T + Sync) -> Vec<T> {
    let runs: Vec<_> = runs.iter().collect();
    thread::scope(|scope| {
        let client = |share: &[_]| share.iter().map(|&(id, run)| check(id, run)).collect::<Vec<_>>();
        let shares = runs.chunks(runs.len().div_ceil(32));
        let clients: Vec<_> = shares.map(|share| scope.spawn(move || client(share))).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    })
}

fn check_outcomes_are_kept(cluster: &Cluster, runs: &Runs) {
    for_each_run(runs, |id, run| run.outcome().map(|outcome| assert_eq!(cluster.get(&path(id)), *outcome)));
}

/// Sends each old checkout again, and a hundred of their orders under new ids.
fn sell_on(cluster: &Cluster, old: &Runs) -> Checkouts {
    let new = old.iter().rev().take(100).map(|(id, run)| (format!("new-{id}"), run.clone()));
    let runs = old.clone().into_iter().chain(new).collect();
    let sell = |id: &String, run: &old_folders::Run| {
        (id.clone(), (run.input.clone(), cluster.json("PUT", &path(id), &run.input)))
    };
    let checkouts: Checkouts = for_each_run(&runs, sell).into_iter().collect();
    let new = || checkouts.iter().filter(|(id, _)| id.starts_with("new-")).map(|(_, (_, outcome))| outcome);
    assert!(new().any(|outcome| outcome["status"] == "confirmed"));
    assert_eq!(new().find(|outcome| outcome["reason"] == "payment_unresolved"), None);
    checkouts
}

fn records(cluster: &Cluster, service: &str) -> BTreeMap<String, Value> {
    let mut lines = lines(&cluster.send("GET", &format!("/v1/records/{service}"), &Value::Null).1);
    assert_eq!(lines.pop(), Some(json!({"end": true})));
    let records: BTreeMap<_, _> =
        lines.iter().map(|it| (it["checkout"].as_str().unwrap().into(), it.clone())).collect();
    assert_eq!(records.len(), lines.len(), "{service} lists a checkout twice");
    records
}

fn check_records(cluster: &Cluster, checkouts: &Checkouts) {
    let check = |service: &str, has_record: &dyn Fn(&Value, &Value) -> bool| {
        let expected = checkouts.iter().filter(|(_, (order, outcome))| has_record(order, outcome)).map(|(id, _)| id);
        let (expected, records) = (expected.cloned().collect::<BTreeSet<_>>(), records(cluster, service));
        let found = records.keys().cloned().collect();
        assert_eq!(expected.symmetric_difference(&found).next(), None, "{service} is wrong about this checkout");
        records
    };
    let is_confirmed = |_: &Value, outcome: &Value| outcome["status"] == "confirmed";
    check("cart", &|_, _| true);
    check("pricing", &|_, outcome| outcome["reason"] != "sold_out");
    check("fraud", &|_, outcome| outcome["reason"] != "sold_out");
    check("loyalty", &|order, outcome| is_confirmed(order, outcome) && order["points"] != 0);
    check("hotel", &is_confirmed);
    check("car", &is_confirmed);
    let has_reached_payment =
        |reason: &Value| reason.is_null() || *reason == "declined" || *reason == "payment_unresolved";
    check("payment", &|_, outcome| has_reached_payment(&outcome["reason"]));

    let mut seats = BTreeSet::new();
    for (id, record) in check("seat-hold", &is_confirmed) {
        assert_eq!(record["seats"], checkouts[&id].1["seats"]);
        let mut held = record["seats"].as_array().unwrap().iter().map(|seat| format!("{} {seat}", record["flight"]));
        assert!(held.all(|seat| seats.insert(seat)), "a seat of {id} is sold twice");
    }
    let mut codes = BTreeSet::new();
    for (id, record) in check("confirmation", &is_confirmed) {
        assert!(record["booking"] == checkouts[&id].1["booking"] && codes.insert(record["booking"].to_string()));
    }
}

fn check_stock_and_points(cluster: &Cluster, checkouts: &Checkouts) {
    let mut used: BTreeMap<String, u64> = BTreeMap::new();
    for (order, outcome) in checkouts.values() {
        let amounts = [order["seats"].as_u64().unwrap(), 1, 1, order["points"].as_u64().unwrap()];
        for (field, amount) in ["flight", "hotel", "car", "traveler"].into_iter().zip(amounts) {
            let item = format!("/v1/{field}s/{}", order[field].as_str().unwrap());
            *used.entry(item).or_default() += if outcome["status"] == "confirmed" { amount } else { 0 };
        }
    }
    for (item, amount) in used {
        let found = cluster.get(&item);
        assert_eq!(
            found["held"].as_u64().or(found["points"].as_u64().map(|left| 1_000 - left)),
            Some(amount),
            "{item}"
        );
    }
}

/// Gives the checkouts that were charged and are not confirmed.
fn check_charges(site: &Site, checkouts: &Checkouts) -> Vec<String> {
    let mut charged = BTreeMap::new();
    for charge in charges(site, "cluster/gateway.jsonl") {
        let id = charge["checkout"].as_str().unwrap().to_owned();
        assert_eq!(charged.insert(id, charge), None, "a checkout was charged twice");
    }
    charged.retain(|_, charge| charge["answer"] == "approved");
    for (id, (_, outcome)) in checkouts.iter().filter(|(_, (_, outcome))| outcome["status"] == "confirmed") {
        assert_eq!(charged.remove(id).expect(id)["body"]["amount"], outcome["amount"]);
    }
    charged.into_keys().collect()
}

#[test]
fn a_released_folder_that_was_killed_under_load_serves_checkouts_with_its_books_balanced() {
    resume_and_sell("6f4629af/skylark");
    resume_and_sell("6fd6bd7e/skylark");
    resume_and_sell("499d1cdc/skylark");
}

fn resume_and_sell(archive: &str) {
    let site = Site::unpack(SKYLARK, archive);
    let (runs, cluster) = (site.runs(), site.up(""));
    assert!(runs.values().any(|run| run.reply.is_none()), "the kill has cut no checkout short");
    check_outcomes_are_kept(&cluster, &runs);
    let checkouts = sell_on(&cluster, &runs);
    check_records(&cluster, &checkouts);
    check_stock_and_points(&cluster, &checkouts);
    assert_eq!(check_charges(&site, &checkouts), [""; 0]);
}

#[test]
fn a_released_backup_that_was_made_under_load_serves_checkouts_with_its_books_balanced() {
    restore_and_sell("6f4629af/skylark-backup");
    restore_and_sell("6fd6bd7e/skylark-backup");
    restore_and_sell("499d1cdc/skylark-backup");
}

fn restore_and_sell(archive: &str) {
    let site = Site::unpack(SKYLARK, archive);
    let line = |charge: Value| {
        let body = &charge["body"];
        let input = json!({"card": body["card"], "amount": body["amount"], "flight": body["flight"]});
        format!("{}\n", json!({"id": charge["checkout"], "effect": "payment/charge", "input": input}))
    };
    fs::write(site.path("charged"), charges(&site, "gateway.jsonl").into_iter().map(line).collect::<String>()).unwrap();
    site.run("restore --from backup --dir cluster --in-doubt checkout/checkout=charged --trust-missing-identities");
    fs::rename(site.path("gateway.jsonl"), site.path("cluster/gateway.jsonl")).unwrap();

    let cluster = site.up("");
    let before: Runs = serde_json::from_slice(&fs::read(site.path("before-backup.json")).unwrap()).unwrap();
    check_outcomes_are_kept(&cluster, &before);
    let mut checkouts = sell_on(&cluster, &site.runs());
    // Checkouts that are sent again come in another order, so the last seats or points may go to others than were
    // charged for them. Those end in doubt, and their books are those of the refusal that the doubt quotes.
    let unbooked = check_charges(&site, &checkouts);
    assert!(unbooked.iter().all(|id| checkouts[id].1["status"] == "in_doubt" && !before.contains_key(id)));
    for (_, outcome) in checkouts.values_mut().filter(|(_, outcome)| outcome["status"] == "in_doubt") {
        let detail = outcome["detail"].as_str().unwrap();
        outcome["reason"] =
            detail.split(r#""Err":""#).nth(1).and_then(|rest| rest.split('"').next()).expect(detail).into();
    }
    check_records(&cluster, &checkouts);
    check_stock_and_points(&cluster, &checkouts);
}
