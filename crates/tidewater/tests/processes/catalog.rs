//! Workers bring their services to a running cluster.

use std::fs;

use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use serde_json::{Value, json};
use tidewater::{ClusterInfo, http::reports::WorkersReport};

use crate::{
    guestbook::{BUILD, SERVICE},
    harness::{Process, SERVER, Site, ask, eventually, http_with_body, signal, this_program},
    membership::Machines,
    reshaping::Crowd,
};

const GREET: &str = "/v1/workflows/guestbook/greet";
const ADA: &str = r#"{"guest": {"name": "Ada"}}"#;
const ADA_WHO_TIPS: &str = r#"{"guest": {"name": "Ada"}, "will_tip": true}"#;

fn guestbook(service: &str, build: &str) -> Vec<String> {
    vec!["env".into(), format!("{SERVICE}={service}"), format!("{BUILD}={build}"), this_program()]
}

fn worker(site: &Site, service: &str, build: &str) -> Process {
    let arguments = vec!["worker".into(), "--cluster".into(), site.dir().display().to_string()];
    Process::start(&[guestbook(service, build), arguments].concat())
}

/// Sends it to the first ingress, for as long as the outcome is unknown.
fn send(info: &ClusterInfo, method: &str, path: &str, body: &str) -> (u16, String) {
    let send = || http_with_body(method, &format!("{}{path}", info.ingress[0]), &info.client_token, body);
    eventually("there is an answer", || Some(send()).filter(|(status, _)| ![0, 503].contains(status)))
}

#[track_caller]
fn expect(info: &ClusterInfo, (method, path, body): (&str, &str, &str), status: u16, words: &str) {
    let answer = send(info, method, path, body);
    assert!(answer.0 == status && answer.1.contains(words), "{answer:?}");
}

/// Waits for the route and for the run's end, and says which visit of the guest's this was.
#[track_caller]
fn visit(info: &ClusterInfo, workflow: &str, id: &str, name: &str) -> u64 {
    let (path, arrival) =
        (format!("/v1/workflows/{workflow}/{id}-{name}"), json!({"guest": {"name": name}}).to_string());
    let (_, body) = eventually("it has ended", || {
        Some(send(info, "PUT", &path, &arrival)).filter(|it| ![202, 404].contains(&it.0))
    });
    serde_json::from_str::<Value>(&body).unwrap()["output"][0].as_u64().expect(&body)
}

/// The guests are enough to have rows on every shard.
#[track_caller]
fn all_visit(info: &ClusterInfo, service: &str, round: u64) {
    for guest in 0..20 {
        assert_eq!(visit(info, &format!("{service}/greet"), &round.to_string(), &format!("guest{guest}")), round);
    }
}

pub fn a_worker_joins_an_empty_server_whose_routes_then_follow_its_manifest() {
    let site = Site::new().with_program([SERVER]);
    site.run("up --shards 4").ends_with(2, "has no services of its own");
    let (_up, info) = site.up("");
    site.run("services").ends_with(0, "no services yet");
    for command in ["status", "workflows list", "recoveries", "stages", "workers", "rebalance"] {
        site.run(command).ends_with(0, "");
    }
    let run = &*format!("{GREET}/first");
    expect(&info, ("GET", "/readyz", ""), 200, "ready");
    expect(&info, ("PUT", run, ADA), 404, "once that worker has connected");

    let _worker = worker(&site, "guestbook", "first");
    assert_eq!(visit(&info, "guestbook/greet", "early", "Ada"), 1);
    site.run("services").ends_with(0, "guestbook  3       workers  greet      visit");
    assert_eq!(http_with_body("PUT", &format!("{}{run}", info.ingress[0]), "wrong", ADA).0, 401);
    expect(&info, ("PUT", run, r#"{"guest": {"name": 7}}"#), 400, "`/guest/name` must be of type");
    expect(&info, ("PUT", run, r#"{"guest": {"name": "A"}, "wil_tip": true}"#), 400, "`/wil_tip` is an unknown field");
    expect(&info, ("PUT", run, r#"{"guest": {"name": "A", "name": "B"}}"#), 400, "twice");
    expect(&info, ("PUT", run, "{"), 400, "malformed");
    expect(&info, ("GET", run, ""), 404, "no such workflow has been started");
    expect(&info, ("PUT", "/v1/workflows/guestbook/visit/first", ADA), 404, "no such route");

    let (tip, most) = (&*format!("{run}/signals/tip/1"), &*u128::MAX.to_string());
    expect(&info, ("PUT", &format!("{run}?wait=false"), &format!("\u{feff}{ADA_WHO_TIPS}\r\n")), 202, "running");
    expect(&info, ("PUT", run, ADA), 409, "another input");
    expect(&info, ("PUT", &format!("{run}/signals/top/1"), "1"), 404, "no such route");
    expect(&info, ("PUT", tip, "-1"), 400, "at least 0");
    expect(&info, ("PUT", tip, most), 200, "durable");
    expect(&info, ("GET", &format!("{run}?wait=true"), ""), 200, &format!(r#""output":[2,{most}]"#));
    expect(&info, ("GET", "/v1/queries/guestbook/visit/Ada", ""), 200, "3");
    expect(&info, ("PUT", &format!("{GREET}/second?wait=false"), ADA_WHO_TIPS), 202, "running");
    expect(&info, ("POST", &format!("{GREET}/second/cancel"), ""), 200, "durable");
    expect(&info, ("GET", &format!("{GREET}/second?wait=true"), ""), 200, "cancelled");

    let text = ask(&info, "GET", "/v1/openapi.json");
    let document: Value = serde_json::from_str(&text).unwrap();
    assert_eq!(document["paths"].as_object().unwrap().len(), 10);
    let references = Vec::from_iter(text.split(r#""$ref":""#).skip(1).filter_map(|rest| rest.split('"').next()));
    assert!(references.contains(&"#/components/schemas/guestbook.greet.input/$defs/Guest"), "{references:?}");
    assert!(references.iter().all(|it| it.starts_with("#/") && document.pointer(&it[1..]).is_some()), "{references:?}");
}

pub fn a_new_builds_manifest_is_in_force_until_its_workers_leave_and_one_that_changes_a_kind_is_refused() {
    let site = Site::new().with_program([SERVER]);
    let (_up, info) = site.up("");
    let _first = worker(&site, "guestbook", "first");
    assert_eq!(visit(&info, "guestbook/greet", "old", "Ada"), 1);
    worker(&site, "guestbook", "confused").ends_with(1, "as a handler, and this worker has it as a workflow");

    let renamed = worker(&site, "guestbook", "renamed");
    assert_eq!(visit(&info, "guestbook/welcome", "new", "Ada"), 2);
    expect(&info, ("PUT", &format!("{GREET}/late"), ADA), 404, "takes no new run");
    assert_eq!(visit(&info, "guestbook/greet", "old", "Ada"), 1);

    renamed.stop(SIGTERM);
    assert_eq!(visit(&info, "guestbook/greet", "back", "Ada"), 3);
    let shape: Value = serde_json::from_str(&ask(&info, "GET", "/v1/cluster/shape")).unwrap();
    assert_eq!(shape["layout"]["edition"], 3);
}

pub fn several_workers_add_their_services_at_once_under_load_and_during_a_growth() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let (crowd, services) = (Crowd::gather(&info), ["north", "east", "south", "west"]);
    let _workers = [services, services].map(|all| all.map(|service| worker(&site, service, "first")));
    site.run("grow --machines 4 --shards stock=3").ends_with(0, "");
    services.iter().for_each(|service| all_visit(&info, service, 1));
    site.run("grow --shards north=5").ends_with(0, "placing shards: 20 of 20");
    all_visit(&info, "north", 2);
    worker(&site, "stock", "first").ends_with(1, "service `stock` is linked into the nodes");
    crowd.disperse();
}

pub fn a_service_begins_while_a_machine_is_down_which_then_does_not_deny_that_its_runs_exist() {
    let site = Site::new().with_program([SERVER]);
    let (_up, info) = site.up("--machines 4 --no-restart");
    signal(info.nodes[0].pid, SIGKILL);
    // On one host all nodes share the plan, so the one that is down would learn from it.
    let plan = site.dir().join("plan.json");
    let first_plan = fs::read(&plan).unwrap();
    let others = ClusterInfo { ingress: info.ingress[1..].into(), ..info.clone() };
    let _worker = worker(&site, "guestbook", "first");
    all_visit(&others, "guestbook", 1);

    info.nodes[1..].iter().for_each(|node| signal(node.pid, SIGKILL));
    fs::write(&plan, first_plan).unwrap();
    let _behind = Process::start(&info.nodes[0].command);
    let look = || http_with_body("GET", &format!("{}{GREET}/1-guest0", info.ingress[0]), &info.token, "");
    let (status, why) = eventually("it answers", || Some(look()).filter(|it| it.0 > 0));
    assert!(status == 503 && why.contains("cannot ask the coordinator"), "{why}");
    let _others = Vec::from_iter(info.nodes[1..].iter().map(|node| Process::start(&node.command)));
    expect(&info, ("GET", &format!("{GREET}/1-guest0"), ""), 200, "succeeded");
    all_visit(&info, "guestbook", 2);
}

pub fn without_a_coordinator_a_known_manifest_connects_and_a_new_one_waits() {
    let site = Site::new().with_program([SERVER]);
    let (_up, info) = site.up("--no-restart");
    let first = worker(&site, "guestbook", "first");
    all_visit(&info, "guestbook", 1);
    first.stop(SIGTERM);
    info.nodes[1..].iter().for_each(|node| signal(node.pid, SIGKILL));

    let (_known, new) = (worker(&site, "guestbook", "same-but-for-its-label"), worker(&site, "annex", "first"));
    eventually("the new one is told to wait", || {
        new.output().contains("needs the cluster's coordinator").then_some(())
    });
    let WorkersReport { workers, .. } = serde_json::from_str(&ask(&info, "GET", "/v1/workers")).unwrap();
    assert_eq!(Vec::from_iter(workers.iter().map(|worker| &*worker.build)), ["same-but-for-its-label"]);
    let _others = Vec::from_iter(info.nodes[1..].iter().map(|node| Process::start(&node.command)));
    all_visit(&info, "annex", 1);
}

pub fn a_workers_service_is_split_by_a_cluster_file_and_outlasts_an_emptied_machine_and_a_restore() {
    let (machines, mut ups, info) = Machines::of_program(4, SERVER).begin();
    let sites = &machines.sites;
    let first = worker(&sites[0], "guestbook", "first");
    all_visit(&info, "guestbook", 1);
    let mistyped = machines.file("mistyped.toml", &[(&[], "shards.gestbook = 5")]);
    sites[0].run(&format!("grow --config {mistyped}")).ends_with(1, "no service named `gestbook`");
    let grown = machines.file("grown.toml", &[(&[3], "shards.guestbook = 5")]);
    let mut fourth = machines.start(3, &grown);
    sites[0].run(&format!("grow --config {grown}")).ends_with(0, "placing shards: 6 of 6");
    let info = sites[3].ready(&mut fourth);
    let only = |machine: usize| ClusterInfo { ingress: vec![info.ingress[machine].clone()], ..info.clone() };
    all_visit(&only(3), "guestbook", 2);

    ups.remove(2).stop(SIGTERM);
    fs::remove_dir_all(sites[2].dir()).unwrap();
    let mut emptied = machines.start(2, &machines.first_file);
    sites[2].ready(&mut emptied);
    all_visit(&only(2), "guestbook", 3);

    let (backup, restored) = (sites[0].beside("backup"), Site::new().with_program([SERVER]));
    sites[0].run(&format!("backup --out {backup}")).ends_with(0, "Saved 5 shards");
    drop((first, ups, fourth, emptied));
    restored.run(&format!("restore --from {backup} --nothing-in-doubt")).ends_with(0, "Restored");
    let (_up, info) = restored.up("");
    expect(&info, ("GET", &format!("{GREET}/3-guest0"), ""), 200, "succeeded");
    let _worker = worker(&restored, "guestbook", "first");
    all_visit(&info, "guestbook", 4);
}

pub fn a_linked_service_moves_to_a_worker_with_its_rows_and_its_unfinished_run_waits_for_the_way_back() {
    let (site, run) = (Site::new().with_program(guestbook("guestbook", "first")), &*format!("{GREET}/unfinished"));
    let (up, info) = site.up("");
    expect(&info, ("PUT", &format!("{run}?wait=false"), ADA_WHO_TIPS), 202, "running");
    all_visit(&info, "guestbook", 1);
    up.stop(SIGTERM);

    let site = site.with_program([SERVER]);
    let (up, info) = site.up("");
    let worker = worker(&site, "guestbook", "first");
    assert_eq!(visit(&info, "guestbook/greet", "remote", "Ada"), 2);
    expect(&info, ("PUT", &format!("{GREET}/stranded?wait=false"), ADA_WHO_TIPS), 202, "running");
    all_visit(&info, "guestbook", 2);
    site.run("workflows show guestbook/greet unfinished").ends_with(0, "paused");
    [worker, up].into_iter().for_each(|process| process.stop(SIGTERM));

    let site = site.with_program(guestbook("guestbook", "first"));
    let (_up, info) = site.up("");
    expect(&info, ("PUT", &format!("{run}/signals/tip/1"), "5"), 200, "durable");
    expect(&info, ("GET", &format!("{run}?wait=true"), ""), 200, r#""output":[1,5]"#);
    all_visit(&info, "guestbook", 3);
    site.run("workflows show guestbook/greet stranded").ends_with(0, "paused");
}
