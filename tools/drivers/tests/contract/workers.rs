//! `up --workers`: the code runs in programs of its own, and a client sees no difference.

use std::{
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use tidewater::WorkerInfo;

use crate::{
    SERVICES,
    failures::meet_each_refusal,
    harness::{Cluster, PROGRAM, eventually},
    open_shop, order,
};

const RUST: [&str; 2] = ["--workers", "rust"];
const MIXED: [&str; 2] = ["--workers", "mixed"];

fn workers_of(cluster: &Cluster, service: &str) -> Vec<WorkerInfo> {
    cluster.info().workers.into_iter().filter(|worker| worker.services == [service]).collect()
}

fn signal(pid: u32, signal: Option<Signal>) -> nix::Result<()> {
    kill(Pid::from_raw(pid as i32), signal)
}

fn start_load(dir: &Path, flags: &str) -> Child {
    let mut load = Command::new(PROGRAM);
    load.args(["load", "--warm-up", "0"]).args(flags.split(' ')).arg("--dir").arg(dir);
    load.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

async fn gives_every_answer_that_linked_code_gives(cluster: &Cluster) {
    meet_each_refusal(cluster).await;

    let dearest = 1_000_000_000_000_000_000u64;
    for item in ["flights/dear", "hotels/dear", "cars/dear"] {
        cluster.api.stock(item, 9, 1).await;
        cluster.api.stock(item, 9, dearest).await;
        cluster.api.put(&format!("/v1/{item}"), &json!({"capacity": 10, "price": 1})).await.assert_problem(409);
    }
    let dear = json!({"traveler": "rich", "flight": "dear", "hotel": "dear", "car": "dear", "seats": 9, "points": 1});
    assert_eq!(cluster.api.checkout("dear", &order(dear.clone())).await["amount"], 11 * dearest - 1);
    assert_eq!(cluster.api.checkout("dear", &order(dear)).await["seats"], json!([1, 2, 3, 4, 5, 6, 7, 8, 9]));
    cluster.api.put("/v1/checkouts/dear", &order(json!({}))).await.assert_problem(409);
    assert_eq!(cluster.charges("dear"), 1);

    let load = start_load(cluster.dir(), "--rate 200 --seconds 3 --sell-out --trouble-share 0.3");
    let output = load.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn rust_workers_give_every_answer_that_linked_code_gives() {
    gives_every_answer_that_linked_code_gives(&open_shop(&RUST).await).await;
}

#[tokio::test]
async fn python_and_typescript_workers_give_every_answer_that_linked_code_gives_and_stop_with_up() {
    let mut cluster = open_shop(&MIXED).await;
    let language = |service: &str| {
        let workers = workers_of(&cluster, service);
        assert!(workers.len() >= 2, "{service}");
        workers[0].language.clone()
    };
    let count = |wanted: &str| SERVICES.iter().filter(|service| language(service) == wanted).count();
    assert_eq!((language("checkout").as_str(), count("python"), count("typescript")), ("python", 3, 6));
    gives_every_answer_that_linked_code_gives(&cluster).await;

    let workers = cluster.info().workers;
    cluster.stop();
    assert!(workers.iter().all(|worker| signal(worker.pid, None).is_err()), "a worker outlived `up`");
}

#[tokio::test]
async fn a_checkout_waits_while_a_service_has_no_worker_and_ends_once_its_command_is_run() {
    let cluster = open_shop(&["--workers", "mixed", "--no-restart"]).await;
    let workers = workers_of(&cluster, "pricing");
    workers.iter().for_each(|worker| signal(worker.pid, Some(Signal::SIGKILL)).unwrap());
    cluster.api.begin_checkout("k", &order(json!({}))).await.json(202);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.api.get("/v1/checkouts/k").await.json(200)["status"], "running");

    let command = &workers[0].command;
    let _worker =
        KilledOnDrop(Command::new(&command[0]).args(&command[1..]).env_clear().current_dir("/").spawn().unwrap());
    assert_eq!((&cluster.api.outcome("k").await["amount"], cluster.charges("k")), (&json!(52_900), 1));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_polling_worker_in_each_language_serves_nodes_on_its_host_without_tcp() {
    let cluster = open_shop(&["--workers", "mixed", "--workers-per-service", "1", "--no-restart"]).await;
    let pollers = ["cart", "pricing", "fraud"].map(|service| {
        let WorkerInfo { pid, mut command, .. } = workers_of(&cluster, service).remove(0);
        signal(pid, Some(Signal::SIGKILL)).unwrap();
        if service == "fraud" {
            let in_rust = [PROGRAM, "worker", service, "--gateway", &cluster.info().ingress[0]].map(String::from);
            command.splice(..command.len() - 2, in_rust);
        }
        KilledOnDrop(Command::new(&command[0]).args(&command[1..]).arg("--poll-ms=1000").spawn().unwrap())
    });
    cluster.api.begin_checkout("k", &order(json!({}))).await.json(202);
    assert_eq!(cluster.api.outcome("k").await["amount"], json!(52_900));

    let tcp = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let tcp = Vec::from_iter(tcp.lines().map(|line| format!("socket:[{}]", line.split_whitespace().nth(9).unwrap())));
    for poller in &pollers {
        let files = std::fs::read_dir(format!("/proc/{}/fd", poller.0.id())).unwrap();
        let mut files = files.filter_map(|file| file.ok()?.path().read_link().ok());
        assert_eq!(files.find(|file| tcp.contains(&file.display().to_string())), None);
    }
}

#[tokio::test]
async fn every_answer_is_right_while_each_worker_in_turn_is_ended_and_restarted() {
    let cluster = Cluster::start(&["--workers", "mixed", "--shards", "2"]).await;
    let load = start_load(cluster.dir(), "--rate 200 --seconds 6 --trouble-share 0.3");
    for (index, worker) in cluster.info().workers.iter().enumerate() {
        // A charge whose worker is killed may rightly end unresolved, which this load would not accept.
        let is_planned = index % 2 == 0 || worker.services == ["payment"];
        signal(worker.pid, Some(if is_planned { Signal::SIGTERM } else { Signal::SIGKILL })).unwrap();
        eventually("the worker has a new pid", async || {
            (cluster.info().workers[index].pid != worker.pid).then_some(())
        })
        .await;
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
    let output = load.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn typescript_resolves_an_unclear_charge_and_never_sends_it_again() {
    let cluster = open_shop(&MIXED).await;
    for (fault, status) in [("drop_after", "confirmed"), ("fail_after", "confirmed"), ("drop_before", "failed")] {
        cluster.set_gateway_faults(json!([{"fault": fault, "probability": 1}])).await;
        cluster.api.begin_checkout(fault, &order(json!({}))).await.json(202);
        eventually("the charge is sent", async || cluster.gateway_calls(fault).pop()).await;
        cluster.set_gateway_faults(json!([])).await;
        assert_eq!(
            (&cluster.api.outcome(fault).await["status"], cluster.charges(fault)),
            (&json!(status), 1),
            "{fault}"
        );
    }
    assert_eq!(cluster.api.held("flights/f").await, 4);
}

#[tokio::test]
async fn a_cluster_keeps_its_books_as_its_code_moves_to_workers_of_each_kind() {
    let mut cluster = open_shop(&[]).await;
    let first_order = order(json!({"seats": [1, 2]}));
    let first = cluster.api.checkout("first", &first_order).await;
    for (flags, held) in [(RUST, 4), (MIXED, 6)] {
        cluster.resume(&flags).await;
        assert_eq!(cluster.api.checkout("first", &first_order).await, first);
        assert_eq!(cluster.api.checkout(&format!("late-{held}"), &first_order).await["reason"], "seat_taken");
        assert_eq!(cluster.api.checkout(flags[1], &order(json!({}))).await["amount"], 52_900);
        assert_eq!([cluster.api.held("flights/f").await, cluster.api.held("cars/d").await], [held, held / 2]);
    }
}
