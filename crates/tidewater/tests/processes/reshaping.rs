//! Growing, draining and restarting a cluster while customers keep ordering.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::symlink,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use nix::sys::signal::Signal;
use tempfile::TempDir;
use tidewater::{
    ClusterInfo,
    http::reports::{ClusterReport, CountersReport, RecoveriesReport},
};

use crate::harness::{Process, Site, ask, eventually, free_ports, http, shop, signal};

/// Customers who order without pause, and an auditor who lists the stock that was taken meanwhile.
pub struct Crowd {
    info: ClusterInfo,
    placed: Arc<AtomicUsize>,
    is_closing: Arc<AtomicBool>,
    ledger: TempDir,
    people: Vec<JoinHandle<()>>,
}

/// Asks one ingress after another, as a client does when one is restarting.
fn insist(info: &ClusterInfo, method: &str, path: &str) -> String {
    let mut ingresses = info.ingress.iter().cycle().skip(path.bytes().map(usize::from).sum());
    let mut send = || http(method, &format!("{}{path}", ingresses.next().unwrap()), &info.token);
    let (status, body) = eventually("there is an answer", || Some(send()).filter(|it| ![0, 503].contains(&it.0)));
    assert_eq!(status, 200, "{body}");
    body
}

fn get<T: serde::de::DeserializeOwned>(info: &ClusterInfo, path: &str) -> T {
    serde_json::from_str(&insist(info, "GET", path)).unwrap()
}

impl Crowd {
    const CUSTOMERS: usize = 3;

    pub fn gather(info: &ClusterInfo) -> Crowd {
        let mut crowd = Crowd {
            info: info.clone(),
            placed: Arc::default(),
            is_closing: Arc::default(),
            people: vec![],
            ledger: TempDir::new().unwrap(),
        };
        for _ in 0..Crowd::CUSTOMERS {
            let name_of = crowd.naming();
            crowd.repeat(move |info, placed| {
                let order = name_of(placed.fetch_add(1, Relaxed));
                assert_eq!(insist(info, "PUT", &format!("/orders/{order}")), "sent", "order {order} was left in doubt");
            });
        }
        crowd.repeat(|info, placed| {
            let (answered, taken) =
                (placed.load(Relaxed).saturating_sub(Crowd::CUSTOMERS), get::<Vec<String>>(info, "/taken"));
            assert!(taken.len() >= answered && taken.windows(2).all(|pair| pair[0] != pair[1]), "{taken:?}");
            thread::sleep(Duration::from_millis(20));
        });
        eventually("there are orders to move", || (crowd.placed.load(Relaxed) > 50).then_some(()));
        crowd
    }

    fn naming(&self) -> impl Fn(usize) -> String + use<> {
        let ledger = self.ledger.path().file_name().unwrap().display().to_string();
        move |number| format!("{number}@{ledger}")
    }

    fn repeat(&mut self, work: impl Fn(&ClusterInfo, &AtomicUsize) + Send + 'static) {
        let (info, placed, is_closing) = (self.info.clone(), self.placed.clone(), self.is_closing.clone());
        self.people.push(thread::spawn(move || {
            while !is_closing.load(Relaxed) {
                work(&info, &placed);
            }
        }));
    }

    /// Checks that every order took its stock once and none was rolled back, and names them.
    pub fn disperse(self) -> Vec<String> {
        let name_of = self.naming();
        self.is_closing.store(true, Relaxed);
        self.people.into_iter().for_each(|person| person.join().unwrap());
        let placed = Vec::from_iter((0..self.placed.load(Relaxed)).map(name_of));
        assert_all_taken(&self.info, &placed);
        let RecoveriesReport { recoveries } = get(&self.info, "/v1/recoveries");
        assert!(
            recoveries.iter().all(|it| it.workflows_rewound == 0 && it.actions_discarded.is_empty()),
            "{recoveries:?}"
        );
        placed
    }
}

fn assert_all_taken(info: &ClusterInfo, placed: &[String]) {
    let mut orders = placed.to_vec();
    orders.sort();
    assert_eq!(get::<Vec<String>>(info, "/taken"), orders);
}

fn replicas_on(info: &ClusterInfo, machine: &str) -> usize {
    let is_there = |name: &String| info.nodes.iter().any(|node| node.machine == machine && node.name == *name);
    get::<ClusterReport>(info, "/v1/cluster")
        .shards
        .into_iter()
        .flat_map(|shard| shard.replicas)
        .filter(is_there)
        .count()
}

pub fn shards_split_under_load_and_the_first_flags_still_resume_the_cluster() {
    let site = Site::new();
    let (up, info) = site.up("--shards 2 --threads 2");
    let crowd = Crowd::gather(&info);
    site.run("grow --shards orders=3,stock=5 --json").ends_with(0, r#""done":9,"total":9,"waiting":[]"#);
    let placed = crowd.disperse();
    site.run("grow --shards stock=4").ends_with(1, "has 5 shards and cannot shrink");

    up.stop(Signal::SIGTERM);
    let (_up, info) = site.up("--shards 2");
    let ClusterReport { shards, .. } = get(&info, "/v1/cluster");
    let newest = shards.iter().find(|shard| shard.name == "stock/4").unwrap();
    assert_eq!(newest.split_from.as_deref(), Some("stock/0"));
    assert_all_taken(&info, &placed);
    // An order that had been forgotten would run again, and show as a new outside call.
    placed[..50].iter().for_each(|order| assert_eq!(ask(&info, "PUT", &format!("/orders/{order}")), "sent"));
    let CountersReport { nodes } = get(&info, "/v1/counters");
    assert_eq!(nodes.values().flatten().map(|node| node.outside_calls).sum::<u64>(), 0);
}

pub fn a_step_that_uses_another_keys_row_pauses_its_run_and_holds_up_no_split() {
    let site = Site::new();
    let (_up, info) = site.up("--shards 1");
    assert_eq!(insist(&info, "PUT", "/orders/plain"), "sent");
    assert_eq!(http("PUT", &format!("{}/orders/gift-0", info.ingress[0]), &info.token).0, 503);
    site.run("workflows list").ends_with(0, "uses the row `red` of `ribbons`");

    site.run("grow --shards stock=2").ends_with(0, "placing shards: 4 of 4");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["plain"]"#);
}

pub fn a_machine_is_added_and_another_drained_under_load() {
    let site = Site::new();
    let (_up, info) = site.up("--threads 2");
    let crowd = Crowd::gather(&info);
    site.run("drain m0").ends_with(1, "`grow` first");
    site.run("grow --machines 4").ends_with(0, "placing shards: 5 of 5");
    let info = site.info();
    assert!(replicas_on(&info, "m3") >= 3);

    site.run("drain m0").ends_with(0, "draining m0: 5 of 5");
    assert_eq!(replicas_on(&info, "m0"), 0);
    site.run("decommission m0").ends_with(0, "decommissioning m0: 1 of 1");
    site.run("undrain m0").ends_with(1, "it was decommissioned");
    crowd.disperse();
}

pub fn three_more_machines_become_a_second_copyset_with_half_of_the_leaders() {
    let site = Site::new();
    let (_up, info) = site.up("--shards 3 --threads 2");
    let crowd = Crowd::gather(&info);
    site.run("grow --machines 6 --shards orders=5,stock=6").ends_with(0, "placing shards: 12 of 12");
    crowd.disperse();

    let ClusterReport { shards, .. } = get(&site.info(), "/v1/cluster");
    let copysets: BTreeSet<BTreeSet<_>> =
        shards.iter().map(|it| it.replicas.iter().map(String::as_str).collect()).collect();
    assert_eq!(copysets, [["node-0", "node-1", "node-2"].into(), ["node-3", "node-4", "node-5"].into()].into());
    for node in copysets.into_iter().flatten() {
        assert_eq!(shards.iter().filter(|shard| shard.leader.as_deref() == Some(node)).count(), 2, "{node}");
    }
}

pub fn a_rolling_restart_under_load_brings_every_node_onto_the_new_build() {
    let site = Site::new();
    let (program, draft) = (site.beside("shop"), site.beside("shop.new"));
    let install = || {
        // A copy made by this process could still be open for writing in a child that another test is starting.
        let this = std::env::current_exe().unwrap().display().to_string();
        Process::start(&["cp".into(), this, draft.clone()]).ends_with(0, "");
        fs::rename(&draft, &program).unwrap();
    };
    install();
    let mut up =
        Process::start(&[&program, "up", "--threads=2", "--dir", site.dir().to_str().unwrap()].map(String::from));
    let info = site.ready(&mut up);
    let starts =
        || get::<CountersReport>(&info, "/v1/counters").nodes.into_values().map(|it| it.unwrap().started_micros);
    let (crowd, last_start) = (Crowd::gather(&info), starts().max().unwrap());

    install();
    site.run("restart --rolling").ends_with(0, "restarting m2: 1 of 1");
    crowd.disperse();
    assert!(starts().all(|start| start > last_start));
    for node in info.nodes.iter().filter(|_| cfg!(target_os = "linux")) {
        // The link to a program that has been replaced ends in "(deleted)".
        assert_eq!(fs::read_link(format!("/proc/{}/exe", node.pid)).unwrap(), fs::canonicalize(&program).unwrap());
    }
}

pub fn a_machine_that_slept_through_the_growth_catches_up_with_its_old_cluster_file() {
    let sites = [(); 4].map(|()| Site::new());
    let (old, new) = (sites[0].beside("cluster.toml"), sites[0].beside("grown.toml"));
    let base_port = free_ports().to_string();
    shop(["init-cluster", "127.0.0.1", "127.0.0.1", "127.0.0.1", "--base-port", &base_port, "--out", &old])
        .ends_with(0, "");
    let growth = "\n[[growth]]\nmachines = [{ name = \"m3\", host = \"127.0.0.1\" }]\nshards = { stock = 4 }\n";
    fs::write(&new, fs::read_to_string(&old).unwrap() + growth).unwrap();
    let start = |number: usize, file: &str| sites[number].run(&format!("up --config {file} --machine m{number}"));
    let mut ups = [0, 1, 2].map(|number| start(number, &old));
    sites[0].init();
    let [info, ..] = [0, 1, 2].map(|number| sites[number].ready(&mut ups[number]));
    let ([_first, _second, third], crowd) = (ups, Crowd::gather(&info));

    third.stop(Signal::SIGTERM);
    let grow = sites[0].run(&format!("grow --config {new}"));
    eventually("the cluster has grown", || grow.output().contains("placing shards").then_some(()));
    let (third, mut fourth) = (start(2, &old), start(3, &new));
    grow.ends_with(0, "placing shards: 7 of 7");
    assert!(replicas_on(&sites[3].ready(&mut fourth), "m3") >= 4);
    eventually("m2 has heard", || sites[2].log("node-2").contains("the cluster has grown").then_some(()));

    third.stop(Signal::SIGTERM);
    let mut third = start(2, &old);
    assert_eq!(sites[2].ready(&mut third).ingress, sites[3].info().ingress, "it resumes in the grown shape");
    crowd.disperse();
}

pub fn a_restart_follows_a_link_that_has_been_turned_to_a_new_build() {
    let site = Site::new();
    let [old, new, current] = ["old", "new", "current"].map(|name| site.beside(name));
    let this = std::env::current_exe().unwrap().display().to_string();
    Process::start(&["cp".into(), this.clone(), new.clone()]).ends_with(0, "");
    symlink(this, &old).unwrap();
    symlink(old, &current).unwrap();
    let mut up = Process::start(&[&current, "up", "--dir", site.dir().to_str().unwrap()].map(String::from));
    let info = site.ready(&mut up);

    fs::remove_file(&current).unwrap();
    symlink(&new, &current).unwrap();
    site.run("restart --machine m1").ends_with(0, "restarting m1: 1 of 1");
    if cfg!(target_os = "linux") {
        assert_eq!(fs::read_link(format!("/proc/{}/exe", info.nodes[1].pid)).unwrap(), fs::canonicalize(new).unwrap());
    }
}

pub fn a_restart_does_not_succeed_without_a_node_that_it_cannot_reach() {
    let site = Site::new();
    let (_up, info) = site.up("--machines 4 --no-restart");
    site.run("drain m3").ends_with(0, "");
    signal(info.nodes[3].pid, Signal::SIGKILL);
    let mut restart = site.run("restart --machine m3");
    eventually("it waits for the node", || {
        assert!(!restart.has_ended(), "{}", restart.output());
        restart.output().contains("node-3 does not answer").then_some(())
    });
    drop(restart);
    site.run("restart --rolling").ends_with(0, "node-3 is drained and does not answer, so it is not restarted");
}
