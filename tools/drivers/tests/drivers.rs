//! `load`, `merge`, `demo` and `bench`, run briefly against real clusters.

mod harness;

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::{Child, Command, Stdio},
};

use harness::{Cluster, PROGRAM, eventually, take_turn};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use tempfile::TempDir;
use tidewater::ClusterInfo;

const BRIEFLY: &str = "--rate 100 --seconds 2 --warm-up 0.5";

fn start(folder: &Path, line: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command.current_dir(folder).args(line.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Gives all that it printed.
#[track_caller]
fn finish(child: Child, should_succeed: bool) -> String {
    let output = child.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.success(), should_succeed, "{said}");
    said.into()
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Nothing listens at the gateways' addresses yet: the generators will.
async fn cluster_with_two_gateways() -> (Cluster, [SocketAddr; 2]) {
    let free = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let gateways = free.each_ref().map(|listener| listener.local_addr().unwrap());
    let urls = gateways.map(|address| format!("http://{address}")).join(",");
    let cluster = Cluster::start(&["--shards", "1", "--gateway", &urls]).await;
    drop(free);
    (cluster, gateways)
}

#[tokio::test]
async fn a_load_run_fails_if_the_gateway_never_saw_its_charges() {
    let cluster = Cluster::start(&["--shards", "1"]).await;
    finish(start(cluster.dir(), &format!("load --dir . {BRIEFLY} --scarce")), true);
    finish(start(cluster.dir(), &format!("load --dir . {BRIEFLY} --scarce --http1")), true);

    let (copy, mut info) = (TempDir::new().unwrap(), cluster.info());
    info.extra["gateway_log"] = "/dev/null".into();
    fs::write(copy.path().join(ClusterInfo::FILE_NAME), serde_json::to_vec(&info).unwrap()).unwrap();
    let said = finish(start(copy.path(), &format!("load --dir . {BRIEFLY}")), false);
    assert!(said.contains("the gateway's log agrees with each outcome"), "{said}");
}

#[tokio::test]
async fn a_closed_loop_balances_its_books_and_fails_if_it_has_too_little_room() {
    let cluster = Cluster::start(&["--shards", "1"]).await;
    let load = "load --dir . --in-flight 8 --seconds 2 --warm-up 0 --summary";
    let said = finish(start(cluster.dir(), &format!("{load} --rate 5000 --threads 2 --json report.json")), true);
    assert!(said.trim_end().ends_with("check=ok"), "{said}");
    let report = read_json(&cluster.dir().join("report.json"));
    assert!((1..10_000).contains(&report["counts"]["sent"].as_u64().unwrap()), "{said}");

    let said = finish(start(cluster.dir(), &format!("{load} --rate 1")), false);
    assert!(said.contains("than --rate has room for"), "{said}");
}

#[tokio::test]
async fn stock_sells_out_while_clients_read_and_retry_and_every_answer_is_right() {
    let cluster = Cluster::start(&["--shards", "2"]).await;
    let load = "load --dir . --rate 500 --seconds 3 --sell-out --trouble-share 0 --follow-up-share 1 --summary";
    let said = finish(start(cluster.dir(), &format!("{load} --json report.json")), true);
    assert!(said.trim_end().ends_with("check=ok"), "{said}");

    let report = read_json(&cluster.dir().join("report.json"));
    assert!(report["follow_ups"]["sent"].as_u64() > report["follow_ups"]["missed"].as_u64(), "{said}");
    assert!(report["counts"]["failed"]["declined"].as_u64() > Some(0), "{said}");
    assert!(["SoldOut", "NoRoom", "NoCar"].iter().any(|reason| said.contains(reason)), "{said}");
}

#[tokio::test]
async fn each_interval_has_its_own_figures_and_a_burst_shows_in_one() {
    let cluster = Cluster::start(&["--shards", "1"]).await;
    let load = "load --dir . --rate 200 --seconds 3.5 --warm-up 0.5 --bursts --interval 1 --json report.json";
    let said = finish(start(cluster.dir(), load), true);
    let report = read_json(&cluster.dir().join("report.json"));
    let sent: Vec<u64> =
        report["intervals"].as_array().unwrap().iter().map(|it| it["sent"].as_u64().unwrap()).collect();
    assert!(matches!(sent[..], [110..290, 110..290, 290..520, 40..170]), "{said}");
    assert_eq!(sent.iter().sum::<u64>(), report["counts"]["sent"]);
}

#[tokio::test]
async fn two_generators_share_a_run_and_each_times_its_own_charges() {
    let (cluster, gateways) = cluster_with_two_gateways().await;
    let generators = [0, 1].map(|part| {
        let share = format!("--run shared --part {part}/2 --gateway-listen {} --json {part}.json", gateways[part]);
        start(cluster.dir(), &format!("load --dir . {BRIEFLY} {share}"))
    });
    generators.into_iter().for_each(|generator| _ = finish(generator, true));

    assert!(finish(start(cluster.dir(), "merge 0.json 0.json"), false).contains("give each of the 2 parts once"));
    finish(start(cluster.dir(), "merge 0.json 1.json --json both.json"), true);
    let charges = |file| read_json(&cluster.dir().join(file))["to_gateway"]["all"]["count"].as_u64().unwrap();
    assert!(charges("0.json") > 0 && charges("1.json") > 0);
    assert_eq!(charges("both.json"), charges("0.json") + charges("1.json"));
    let both = read_json(&cluster.dir().join("both.json"));
    assert_eq!(both["intervals"][0]["to_gateway"], both["to_gateway"]["all"]);
}

#[tokio::test]
async fn a_crowd_checks_every_promise_beside_the_generators_through_the_first_ones_gateway() {
    let (cluster, gateways) = cluster_with_two_gateways().await;
    // The second part never comes, so the first only serves as the gateway.
    let mut first =
        start(cluster.dir(), &format!("load --dir . --run lone --part 0/2 --gateway-listen {}", gateways[0]));
    let log = format!("gateway-{}.jsonl", gateways[0].port());
    eventually("the gateway has a log", async || cluster.dir().join(&log).exists().then_some(())).await;

    let crowd = format!("chaos --attach . --out record --seconds 2 --rate 50 --gateways 2 --gateway-log {log}");
    let crowd = start(cluster.dir(), &crowd).wait_with_output().unwrap();
    first.kill().and_then(|()| first.wait()).unwrap();
    assert!(crowd.status.success(), "{crowd:?}");
    assert!(String::from_utf8_lossy(&crowd.stdout).contains(" 0 unresolved"), "{crowd:?}");
}

#[tokio::test]
async fn the_demo_loses_work_balances_its_books_and_leaves_nothing_behind() {
    let (_turn, scratch) = (take_turn().await, TempDir::new().unwrap());
    let said = finish(start(scratch.path(), "demo --rate 100 --seconds 3 --scratch ."), true);
    assert!(said.contains("were rolled back and ran again"), "{said}");
    assert_eq!(said.matches("the books balance").count(), 3, "{said}");
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn an_interrupted_demo_stops_its_nodes_and_removes_their_files() {
    let (_turn, scratch) = (take_turn().await, TempDir::new().unwrap());
    let demo = start(scratch.path(), "demo --rate 100 --scratch .");
    let cluster = eventually("the demo has a cluster", async || {
        ClusterInfo::read(&fs::read_dir(scratch.path()).ok()?.next()?.ok()?.path().join("cluster")).ok()
    })
    .await;

    kill(Pid::from_raw(demo.id() as i32), Signal::SIGINT).unwrap();
    finish(demo, false);
    assert!(cluster.nodes.iter().all(|node| kill(Pid::from_raw(node.pid as i32), None).is_err()));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_benchmark_writes_its_figures_and_plots() {
    let (_turn, out) = (take_turn().await, TempDir::new().unwrap());
    finish(start(out.path(), &format!("bench sweep kill-leader {BRIEFLY} --sweep 100 --shards 1 --out .")), true);
    let results = read_json(&out.path().join("results.json"));
    assert_eq!(results["runs"][0]["report"]["failed_over"][0], "seat-hold/0");
    for plot in ["latency-against-load.svg", "latency-leader-killed.svg"] {
        assert!(fs::read_to_string(out.path().join(plot)).unwrap().contains("<polyline"));
    }
}

#[tokio::test]
async fn the_faults_row_slows_a_real_machine_down_and_its_leaders_leave_it() {
    let (_turn, out) = (take_turn().await, TempDir::new().unwrap());
    finish(start(out.path(), "bench faults --faults slow-disk --rate 100 --warm-up 0 --out . -- --machines 3"), true);
    let cost = &read_json(&out.path().join("results.json"))["faults"][0];
    assert!(cost["changes_of_leader"].as_u64() > Some(0) && cost["sent"].as_u64() > Some(0), "{cost}");
    assert!(fs::read_to_string(out.path().join("fault-slow-disk.svg")).unwrap().contains("<polyline"));
}

#[tokio::test]
async fn the_overhead_row_compares_a_watched_and_an_encrypted_cluster_with_a_bare_one() {
    let (_turn, out) = (take_turn().await, TempDir::new().unwrap());
    // Long enough for the first traces to be exported.
    finish(start(out.path(), "bench overhead --rounds 1 --rate 100 --seconds 3 --warm-up 0 --shards 1 --out ."), true);
    let results = read_json(&out.path().join("results.json"));
    let is_timed = |run: &Value| run["report"]["stages"] != Value::Array(vec![]);
    assert_eq!(
        results["runs"].as_array().unwrap().iter().map(is_timed).collect::<Vec<_>>(),
        [false, true, true, false]
    );
    assert!(fs::read_to_string(out.path().join("table.md")).unwrap().contains("TLS: CPU for a checkout, above bare"));
}
