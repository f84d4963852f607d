//! The lodge's folders. Most get two rounds of guests: one that a checkpoint has saved, and one that only the log has.

use std::{fs, io::Write, thread, time::Duration};

use old_folders::{Cluster, Run, Runs, Site, eventually};
use serde_json::{Value, json};

use crate::{CHECKPOINT, kill_under_load};

/// A guest's name, its plan, and a word of the operator's report once it has got as far as it can.
type Guest = (&'static str, &'static str, &'static str);

const GUESTS: &[Guest] = &[
    ("succeeded", "straight", "succeeded"),
    ("declined", "straight", "failed"),
    ("cancelled", "hibernate", "timer"),
    ("killed", "hibernate", "timer"),
    ("signal", "signal", "`go`"),
    ("inbox", "inbox", "`go`"),
    ("nap", "nap", "timer"),
    ("hibernate", "hibernate", "timer"),
    ("timeout", "timeout", "`go`"),
    ("children", "children", "desk/stay"),
    ("owing", "owing", "`go`"),
    ("race", "race", "`go`"),
    ("stream", "stream", "`go`"),
    ("retry", "retry", "`go`"),
    ("panic", "panic", "paused"),
    ("unsent-charge", "straight", "bank/charge"),
    ("unanswered-charge", "straight", "bank/charge"),
    ("unsent-receipt", "straight", "mail/receipt"),
    ("unanswered-receipt", "straight", "mail/receipt"),
    ("unanswered-apology", "undoing", "mail/apology"),
];

/// A stop would wait for their calls.
const HUNG: &[Guest] = &[("hung-charge", "straight", "bank/charge"), ("hung-receipt", "straight", "mail/receipt")];

fn path(id: &str) -> String {
    format!("/v1/workflows/desk/stay/{id}")
}

fn input(plan: &str, amount: usize) -> Value {
    json!({"plan": plan, "amount": amount, "extras": ["sauna", "breakfast", "skis", "parking", "towels"]})
}

fn signal(cluster: &Cluster, id: &str, name: &str) {
    cluster.json("PUT", &format!("{}/signals/{name}/first", path(id)), &json!(format!(" {name}")));
}

/// Starts a run for each guest, and waits until none can get further.
fn welcome(cluster: &Cluster, round: &str, guests: &[Guest]) -> Runs {
    let id = |name: &str| format!("{name}-{round}");
    let inputs = guests.iter().zip(100..).map(|((name, plan, _), amount)| (id(name), input(plan, amount)));
    let inputs: Vec<_> = inputs.collect();
    inputs.iter().for_each(|(id, input)| _ = cluster.json("PUT", &format!("{}?wait=false", path(id)), input));
    for (name, _, word) in guests {
        let (id, run) = (id(name), format!("/v1/runs/desk/stay/{}", id(name)));
        eventually(&format!("{id} shows {word}"), || {
            let report = cluster.get(&run);
            format!("{}{}", report["state"], report["waiting_for"]).contains(word).then_some(())
        });
        match *name {
            "inbox" => signal(cluster, &id, "note"),
            "cancelled" | "killed" => {
                cluster.json(
                    "POST",
                    &format!("{run}/{}", if *name == "killed" { "kill" } else { "cancel" }),
                    &Value::Null,
                );
                cluster.outcome(&path(&id));
            }
            _ => {}
        }
    }
    // No report says how far a chain has got.
    thread::sleep(Duration::from_millis(500));
    inputs.into_iter().map(|(id, input)| (id.clone(), Run { input, reply: Some(cluster.get(&path(&id))) })).collect()
}

fn two_rounds(site: &Site, flags: &str, between: impl FnOnce(&mut Cluster)) -> (Cluster, Runs) {
    site.outside().begin_outage();
    let mut cluster = site.up(flags);
    let mut runs = welcome(&cluster, "early", GUESTS);
    between(&mut cluster);
    thread::sleep(CHECKPOINT);
    runs.extend(welcome(&cluster, "late", GUESTS));
    (cluster, runs)
}

fn stop(site: &Site, (cluster, runs): (Cluster, Runs)) {
    cluster.stop();
    site.save_runs(&runs);
    site.outside().end_outage();
}

pub fn one_host(site: &Site) {
    stop(site, two_rounds(site, "", |_| {}));
}

fn write_cluster_file(site: &Site) {
    site.run("init-cluster 127.0.0.2,127.0.0.3,127.0.0.4 --base-port 1900");
}

pub fn cluster_file(site: &Site) {
    write_cluster_file(site);
    stop(site, two_rounds(site, "", |_| {}));
}

/// Also has nodes that are dedicated to a service.
pub fn grown(site: &Site) {
    stop(site, two_rounds(site, "--shards 2 --nodes bank=3", |_| site.run("grow --dir cluster --machines 4")));
}

pub fn grown_by_file(site: &Site) {
    write_cluster_file(site);
    let grow = |cluster: &mut Cluster| {
        let mut file = fs::File::options().append(true).open(site.path("cluster.toml")).unwrap();
        let machine = r#"machines = [{ name = "m3", host = "127.0.0.5" }]"#;
        writeln!(file, "\n[[growth]]\n{machine}\nshards = {{ desk = 3, rooms = 4 }}").unwrap();
        site.add(cluster, "m3", "");
        site.run("grow --dir m0 --config cluster.toml");
    };
    stop(site, two_rounds(site, "", grow));
}

pub fn split(site: &Site) {
    stop(site, two_rounds(site, "", |_| site.run("grow --dir cluster --shards 3")));
}

pub fn killed(site: &Site) {
    let (cluster, mut runs) = two_rounds(site, "--shards 2 --flush-ms 20", |_| {});
    runs.extend(welcome(&cluster, "late", HUNG));
    let request = |number| {
        let id = format!("{}-{number}", if number % 7 == 0 { "declined-crowd" } else { "crowd" });
        (id.clone(), path(&id), input("straight", 1_000 + number))
    };
    runs.extend(kill_under_load(&cluster, 48, request, |_| thread::sleep(Duration::from_millis(300))));
    site.save_runs(&runs);
    site.outside().end_outage();
}

fn one_round(site: &Site, guests: &[Guest]) {
    site.outside().begin_outage();
    let cluster = site.up("");
    let runs = welcome(&cluster, "early", guests);
    thread::sleep(CHECKPOINT);
    stop(site, (cluster, runs));
}

pub fn digests(site: &Site) {
    one_round(site, &[GUESTS[0], ("trunks", "trunks", "`go`"), ("labelled-trunks", "labelled-trunks", "`go`")]);
}

/// The backup has the early round, and a split. The cluster then let `signal-early` end, took the late round, and was lost.
pub fn backup(site: &Site) {
    let back_up = |cluster: &mut Cluster| {
        site.run("grow --dir cluster --shards 2");
        site.run("backup --dir cluster --out backup");
        signal(cluster, "signal-early", "go");
        cluster.outcome(&path("signal-early"));
    };
    stop(site, two_rounds(site, "", back_up));
    fs::remove_dir_all(site.path("cluster")).unwrap();
}

/// What the release made of such a backup. The list has the early round's charges, and the late round's bare ids.
pub fn restored(site: &Site) {
    backup(site);
    let line = |call: old_folders::outside::Call| match &call.kind[..] {
        _ if call.guest.ends_with("late") => format!("{}\n", json!({"id": call.guest})),
        "charge" => {
            format!("{}\n", json!({"id": call.guest, "effect": "bank/charge", "input": {"amount": call.amount}}))
        }
        _ => String::new(),
    };
    fs::write(site.path("list"), site.outside().calls().into_iter().map(line).collect::<String>()).unwrap();
    site.run("restore --from backup --dir cluster --in-doubt desk/stay=list --trust-bare-ids");
    fs::remove_dir_all(site.path("backup")).unwrap();
    site.outside().begin_outage();
    let cluster = site.up("");
    thread::sleep(CHECKPOINT);
    stop(site, (cluster, site.runs()));
}
