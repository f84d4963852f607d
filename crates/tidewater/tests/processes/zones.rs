//! `--zones` and `--leader-zone`.

use nix::sys::signal::Signal;
use tidewater::{ClusterInfo, NodeInfo, http::reports::ClusterReport};

use crate::harness::{Process, Site, eventually, http, listens, node, signal};

fn insist(info: &ClusterInfo, at: &NodeInfo, method: &str, path: &str) -> String {
    let url = format!("{}{path}", at.ingress.as_ref().unwrap());
    eventually("there is an answer", || Some(http(method, &url, &info.token)).filter(|it| it.0 == 200)).1
}

/// Waits until every shard is led from the zone, and gives the leaders.
fn await_leaders_in(info: &ClusterInfo, zone: &str) -> Vec<String> {
    eventually(&format!("every leader is in {zone}"), || {
        let report = insist(info, node(info, "node-5"), "GET", "/v1/cluster");
        let ClusterReport { shards, .. } = serde_json::from_str(&report).unwrap();
        shards.into_iter().map(|it| it.leader.filter(|name| node(info, name).zone.as_deref() == Some(zone))).collect()
    })
}

fn kill(node: &NodeInfo) {
    signal(node.pid, Signal::SIGKILL);
    eventually("the node has gone", || (!listens(node)).then_some(()));
}

pub fn leaders_stay_in_their_zone_and_gather_in_one_other_while_it_is_lost() {
    let site = Site::new();
    let (_up, info) = site.up("--machines 6 --shards 2 --zones 3 --leader-zone z0 --no-restart");
    for node in &info.nodes {
        assert_eq!(node.zone, Some(format!("z{}", node.machine[1..].parse::<usize>().unwrap() % 3)));
    }
    site.run("rebalance").ends_with(0, "placing shards");
    let leaders = await_leaders_in(&info, "z0");
    assert!((2 * leaders.iter().filter(|&name| name == "node-0").count()).abs_diff(leaders.len()) <= 1, "{leaders:?}");

    let lost = ["node-0", "node-3"].map(|name| node(&info, name));
    lost.into_iter().for_each(kill);
    await_leaders_in(&info, "z1");
    for order in 0..8 {
        assert_eq!(insist(&info, node(&info, "node-5"), "PUT", &format!("/orders/{order}")), "sent");
    }
    let _back = lost.map(|node| Process::start(&node.command));
    await_leaders_in(&info, "z0");
    site.run("grow --leader-zone z2").ends_with(0, "placing shards");
    await_leaders_in(&info, "z2");
}

pub fn two_zones_get_a_warning_and_flags_that_do_not_fit_are_refused() {
    let site = Site::new();
    site.run("up --zones 3 --leader-zone z3").ends_with(1, "no machine is in the zone `z3`");
    site.run("up --machines 3 --zones 4").ends_with(1, "4 zones need 4 machines");
    let (up, _) = site.up("--zones 2");
    let warning = "cannot survive the loss of zone z0";
    assert!(up.output().contains(warning));
    let mut status = site.run("status");
    status.wait();
    assert!(status.output().contains(warning));
    up.stop(Signal::SIGTERM);
    site.run("up --zones 3").ends_with(1, "--zones 2");
}

pub fn five_replicas_restart_without_one_machine_and_serve_without_two() {
    let site = Site::new();
    site.run("up --replicas 4").ends_with(2, "three replicas or five, not 4");
    site.run("up --replicas 5 --machines 4").ends_with(1, "5 replicas need 5 machines");
    let (up, info) = site.up("--replicas 5 --no-restart");
    site.run("drain m0").ends_with(1, "fewer than five failure domains");
    let order = |number: usize| insist(&info, &info.nodes[4], "PUT", &format!("/orders/{number}"));
    assert_eq!(order(0), "sent");

    info.nodes.iter().for_each(kill);
    let mut restarted = Vec::from_iter(info.nodes[1..].iter().map(|node| Process::start(&node.command)));
    eventually("the node is back", || listens(&info.nodes[4]).then_some(()));
    eventually("the other four have caught up", || {
        let ClusterReport { shards, .. } =
            serde_json::from_str(&insist(&info, &info.nodes[4], "GET", "/v1/cluster")).unwrap();
        shards
            .iter()
            .all(|it| it.leader.is_some() && it.replicas.len() == 5 && it.waiting_for == ["node-0"])
            .then_some(())
    });
    drop(restarted.remove(0));
    assert_eq!(order(1), "sent");
    drop(restarted);
    up.stop(Signal::SIGTERM);
    site.run("up --replicas 3").ends_with(1, "created with --replicas 5");
}
