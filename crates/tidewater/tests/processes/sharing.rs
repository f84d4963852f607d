//! The default layout, in which services share shards.

use nix::sys::signal::Signal;
use tidewater::{
    ClusterInfo,
    http::reports::{ClusterReport, ShardReport},
};

use crate::{
    harness::{OWN_SHARDS, Site, ask, eventually, leader, signal, this_program},
    reshaping::Crowd,
};

fn default_site() -> Site {
    Site::new().with_program(["env".into(), format!("{OWN_SHARDS}="), this_program()])
}

fn instances(info: &ClusterInfo) -> Vec<ShardReport> {
    let mut rows = serde_json::from_str::<ClusterReport>(&ask(info, "GET", "/v1/cluster")).unwrap().shards;
    rows.sort_by(|one, other| one.name.cmp(&other.name));
    rows
}

fn names(info: &ClusterInfo) -> String {
    Vec::from_iter(instances(info).into_iter().map(|row| row.name)).join(" ")
}

fn taken(info: &ClusterInfo) -> Vec<String> {
    serde_json::from_str(&ask(info, "GET", "/taken")).unwrap()
}

pub fn each_instance_has_a_row_and_fails_over_with_those_in_its_shard() {
    let site = default_site();
    let (_up, info) = site.up("--shards orders=3,stock=4 --threads 1 --election-ms 2000");
    assert_eq!(names(&info), "coordinator/0 orders/0 orders/1 orders/2 stock/0 stock/1 stock/2 stock/3");
    site.run("status").ends_with(0, "shared/2 has orders/");
    let before = instances(&info);
    let hit = before.iter().find(|row| row.name == "stock/0").unwrap().shard.clone();

    signal(leader(&info, "stock/0").pid, Signal::SIGKILL);
    let has_changed = |(now, then): (&ShardReport, &ShardReport)| now.incarnation > then.incarnation;
    let after = eventually("the shard has failed over", || {
        let mut now = instances(&info);
        now.retain(|row| row.shard == hit);
        let then = before.iter().filter(|row| row.shard == hit);
        (now.iter().zip(then).all(has_changed) && now[0].leader.is_some()).then_some(now)
    });
    assert!(after.len() > 1 && after.iter().all(|row| row.leader == after[0].leader), "{after:?}");
    assert_eq!(ask(&info, "PUT", "/orders/after"), "sent");
}

pub fn shared_shards_split_under_load_and_are_restored_on_other_machines() {
    let (old, new) = (default_site(), default_site());
    let (up, info) = old.up("--shards 3 --threads 1");
    let crowd = Crowd::gather(&info);
    old.run("grow --machines 4 --shards stock=4").ends_with(0, "orders=4,stock=4");
    let mut placed = crowd.disperse();
    placed.sort();
    let rows = instances(&old.info());
    let split = Vec::from_iter(rows.iter().filter(|row| row.split_from.is_some()));
    assert!(split.len() == 2 && split.iter().all(|row| row.shard.as_deref() == Some("shared/3")), "{rows:?}");
    assert!(rows.iter().any(|row| row.leader.as_deref() == Some("node-3")), "{rows:?}");

    let (backup, before) = (old.beside("backup"), names(&info));
    eventually("a backup is made", || old.run(&format!("backup --out {backup}")).wait().success().then_some(()));
    up.stop(Signal::SIGTERM);
    new.run(&format!("restore --from {backup} --nothing-in-doubt --machines 3")).ends_with(0, "Restored");
    let (_up, info) = new.up("");
    assert_eq!((names(&info), taken(&info)), (before, placed));
}

pub fn a_service_can_have_shards_of_its_own_and_a_cluster_keeps_the_shards_that_it_began_with() {
    let (apart, together) = (default_site(), default_site());
    apart.run("up --own-shards stokc").ends_with(2, "choose from orders, stock");
    let (up, info) = apart.up("--own-shards stock");
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    up.stop(Signal::SIGTERM);
    let (_up, info) = apart.up("");
    assert!(instances(&info).iter().all(|row| row.shard.is_none()) && taken(&info) == ["first"]);

    together.up("").0.stop(Signal::SIGTERM);
    together.run("up --own-shards stock").ends_with(1, "stock in shared shards");
}
