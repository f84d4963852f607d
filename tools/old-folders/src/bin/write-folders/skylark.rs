//! Skylark's folders, which are written under load.

use std::{fs, sync::Mutex, thread, time::Duration};

use old_folders::{Cluster, Runs, Site, eventually};
use serde_json::{Value, json};

use crate::{CHECKPOINT, kill_under_load};

fn open(site: &Site) -> Cluster {
    let cluster = site.up("--shards 2 --flush-ms 30");
    for kind in ["flights", "hotels", "cars"] {
        for number in 0..5 {
            // The last of each kind sells out.
            let stock = json!({"capacity": if number == 4 { 250 } else { 100_000 }, "price": 1_000 + number});
            cluster.json("PUT", &format!("/v1/{kind}/i{number}"), &stock);
        }
    }
    cluster
}

fn checkout(number: usize) -> (String, String, Value) {
    let card = match number % 23 {
        0 | 1 => "decline-c",
        2 => "fraud-c",
        _ => "c",
    };
    let order = json!({
        "traveler": format!("t{}", number % 97), "card": format!("{card}{}", number % 50),
        "flight": format!("i{}", number % 5), "seats": 1 + number % 3,
        "hotel": format!("i{}", number / 5 % 5), "car": format!("i{}", number / 25 % 5), "points": number % 4 * 25,
    });
    (format!("k{number}"), format!("/v1/checkouts/k{number}"), order)
}

fn sell(runs: &Mutex<Runs>, more: usize) {
    let goal = runs.lock().unwrap().len() + more;
    eventually("more is sold", || (runs.lock().unwrap().len() >= goal).then_some(()));
}

/// Some charges have reached the gateway and are unanswered at the kill.
pub fn killed(site: &Site) {
    let cluster = open(site);
    let story = |runs: &Mutex<Runs>| {
        thread::sleep(CHECKPOINT);
        let faults = format!("{}/faults", cluster.info().extra["gateway"].as_str().unwrap());
        let slow = json!([{"fault": {"slow_ms": 5_000}, "probability": 0.1}]);
        assert!(cluster.try_url("PUT", &faults, &slow).is_some_and(|(status, _)| status < 300));
        sell(runs, 80);
    };
    site.save_runs(&kill_under_load(&cluster, 24, checkout, story));
}

/// The cluster sold on after its backup, and was then lost. Only the gateway's log is left of that.
pub fn backup(site: &Site) {
    let cluster = open(site);
    let story = |runs: &Mutex<Runs>| {
        sell(runs, 300);
        let before = runs.lock().unwrap().clone();
        fs::write(site.path("before-backup.json"), serde_json::to_vec(&before).unwrap()).unwrap();
        site.run("backup --dir cluster --out backup");
        sell(runs, 100);
    };
    site.save_runs(&kill_under_load(&cluster, 24, checkout, story));
    drop(cluster);
    thread::sleep(Duration::from_millis(500));
    fs::rename(site.path("cluster/gateway.jsonl"), site.path("gateway.jsonl")).unwrap();
    fs::remove_dir_all(site.path("cluster")).unwrap();
}
