//! Workers as processes of their own, and connections that do not behave like one.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidewater::{ClusterInfo, http::reports::WorkersReport};

use crate::harness::{Process, Site, ask, eventually, http, leader, shop, signal};

pub fn every_step_counts_once_while_workers_are_killed_paused_and_replaced_and_a_node_is_killed() {
    let site = Site::new();
    let (_up, info) = site.up("--threads 3");
    let start = |build: &str| start_worker(&site, build);
    let (first, counts) = (start("first"), [(); 4].map(|()| AtomicU64::new(0)));
    let goes_on = || {
        for count in &counts {
            let before = count.load(Relaxed);
            eventually("each client goes on", || (count.load(Relaxed) > before + 2).then_some(()));
        }
    };
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            goes_on();
            let second = start("second");
            drop(first);
            goes_on();

            signal(second.pid(), Signal::SIGSTOP);
            let third = start("third");
            goes_on();
            // So the steps have moved because it stalled, and not because it was given up.
            assert_eq!(builds(&site), ["second", "third"]);
            signal(second.pid(), Signal::SIGCONT);
            goes_on();

            let (fourth, lost) = (start("fourth"), metric(&info, "lost_worker_requests_total"));
            [second, third].into_iter().for_each(|old| old.stop(Signal::SIGTERM));
            goes_on();
            assert_eq!(metric(&info, "lost_worker_requests_total"), lost);

            signal(leader(&info, "tally/0").pid, Signal::SIGKILL);
            goes_on();
            wait_until_connected(&site, "fourth");
            // The clients' last runs still need it.
            fourth
        });
        thread::scope(|clients| {
            for (key, count) in counts.iter().enumerate() {
                let (info, faults) = (&info, &faults);
                clients.spawn(move || {
                    for number in (1..).take_while(|_| !faults.is_finished()) {
                        assert_eq!(add(info, &key.to_string(), number), number);
                        count.store(number, Relaxed);
                    }
                });
            }
        });
    });
}

pub fn a_step_that_ends_its_worker_pauses_its_own_run_by_name_and_the_rest_goes_on() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let (mut worker, mut deaths) = (start_worker(&site, "faulty"), 0);
    start_without_waiting(&info, "exit");
    let shown = eventually("the run is paused", || {
        if worker.has_ended() {
            (worker, deaths) = (run_worker(&site, "faulty"), deaths + 1);
        }
        let shown = http("GET", &format!("{}/v1/runs/tally/count/exit-1", info.ingress[0]), &info.token).1;
        Some(shown).filter(|shown| shown.contains("killing"))
    });
    assert!(shown.contains("paused") && shown.contains("tally/add"), "{shown}");
    if deaths < 4 {
        worker.wait();
        (worker, deaths) = (run_worker(&site, "faulty"), deaths + 1);
    }
    (1..=100).for_each(|number| assert_eq!(add(&info, "sound", number), number));
    assert_eq!((deaths, worker.has_ended()), (4, false));
}

pub fn a_worker_that_its_code_has_blocked_is_given_up_and_then_ends_itself() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let worker = start_worker(&site, "faulty");
    start_without_waiting(&info, "block");
    worker.ends_with(1, "its code has blocked it");
    site.logs_with(&info, "it has been silent for 10 s");
}

pub fn with_tls_a_worker_needs_the_authority_and_one_without_is_told_so() {
    let site = Site::new();
    let (_up, info) = site.up("--tls");
    let mut worker = start_worker(&site, "secure");
    Stranger::greet(info.worker_addresses[0].parse().unwrap(), &info.worker_token, None)
        .expect_refusal("uses TLS", true);
    // It ends well only if `drain` and `bye` have passed on every connection.
    signal(worker.pid(), Signal::SIGTERM);
    assert!(worker.wait().success() && !worker.output().contains("WARN"), "{}", worker.output());
}

pub fn wrong_tokens_and_frames_are_refused_with_their_reason_and_harm_no_node() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let (seed, mut made) = (info.worker_addresses[0].parse().unwrap(), site.run("worker-token notes,stock"));
    assert!(made.wait().success());
    site.run("worker-token *").ends_with(2, "a service is named by");
    let token = made.output();
    let join = |address, endpoint, service| Stranger::greet(address, &token, endpoint).offer(service);

    for wrong in [&info.token, &info.client_token, &token.replace("notes", "other")] {
        Stranger::greet(seed, wrong, None).expect_refusal("not a worker token", true);
    }
    Stranger::greet(seed, &"x".repeat(20_000), None).expect_refusal("the limit is 16384", true);
    join(seed, None, "other").expect_refusal("does not cover the service `other`", true);
    join(seed, None, "stock").expect_refusal("linked", true);
    join(seed, Some("node-9/0"), "notes").expect_refusal("no endpoint `node-9/0`", false);

    let mut seeded = join(seed, None, "notes");
    let endpoints = eventually("all are listed", || seeded.next()[1].as_array().filter(|it| it.len() >= 3).cloned());
    site.wait_for_status(0);
    site.run("status").ends_with(0, "notes has NO WORKER");
    let (name, address) = (endpoints[0]["name"].as_str(), endpoints[0]["address"].as_str().unwrap().parse().unwrap());
    for (bytes, reason) in [
        (frame(0, "[\"pong\""), "malformed"),
        (frame(7, "[\"done\", [], 1]"), "request 7 is not open"),
        (vec![0xff; 8], "the limit is 67108864"),
    ] {
        let mut stranger = join(address, name, "notes");
        let gauge = format!("workers{{endpoint=\"{}\",service=\"notes\"}}", name.unwrap());
        eventually("it is counted", || (metric(&info, &gauge) == 1.0).then_some(()));
        stranger.0.write_all(&bytes).unwrap();
        stranger.expect_refusal(reason, false);
    }

    assert_eq!(metric(&info, "reboots_total"), 0.0);
    let logs = site.logs_with(&info, "request 7 is not open");
    assert!(!logs.contains(token.trim().rsplit(':').next().unwrap()));
}

fn run_worker(site: &Site, build: &str) -> Process {
    shop(["worker", "--cluster", site.dir().to_str().unwrap(), "--build", build])
}

fn start_worker(site: &Site, build: &str) -> Process {
    let worker = run_worker(site, build);
    wait_until_connected(site, build);
    worker
}

fn wait_until_connected(site: &Site, build: &str) {
    eventually("the worker has reached every node", || {
        let WorkersReport { workers, unserved, silent } = report(site)?;
        let endpoints = workers.into_iter().find(|worker| worker.build == build)?.endpoints.concat();
        let has_all = ["node-0/", "node-1/", "node-2/"].iter().all(|node| endpoints.contains(node));
        (has_all && unserved.is_empty() && silent.is_empty()).then_some(())
    });
}

fn report(site: &Site) -> Option<WorkersReport> {
    let mut command = site.run("workers --json");
    command.wait().success().then(|| serde_json::from_str(&command.output()).unwrap())
}

fn builds(site: &Site) -> Vec<String> {
    report(site).unwrap().workers.into_iter().map(|worker| worker.build).collect()
}

/// The sum over its series.
fn metric(info: &ClusterInfo, name: &str) -> f64 {
    let (metrics, name) = (ask(info, "GET", "/metrics"), format!("tidewater_{name}"));
    let values = metrics.lines().filter(|line| line.starts_with(&name)).filter_map(|line| line.rsplit(' ').next());
    values.map(|value| value.parse::<f64>().unwrap()).reduce(|sum, value| sum + value).expect("it has a series")
}

fn add(info: &ClusterInfo, key: &str, id: u64) -> u64 {
    eventually("the run ends", || ask(info, "PUT", &format!("/tally/{key}/{id}")).parse().ok())
}

fn start_without_waiting(info: &ClusterInfo, key: &str) {
    let (url, token) = (format!("{}/tally/{key}/1", info.ingress[0]), info.token.clone());
    thread::spawn(move || http("PUT", &url, &token));
}

fn frame(id: u32, body: &str) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), &id.to_le_bytes(), body.as_bytes()].concat()
}

/// A connection whose frames the test writes itself.
struct Stranger(TcpStream);

impl Stranger {
    fn greet(address: SocketAddr, token: &str, endpoint: Option<&str>) -> Stranger {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let hello = json!(["hello", {"versions": [3], "token": token, "sdk": "test", "worker": "w", "machine": null,
            "endpoint": endpoint, "window": {"requests": 1, "bytes": 1}}]);
        stream.write_all(&frame(0, &hello.to_string())).unwrap();
        Stranger(stream)
    }

    fn offer(mut self, service: &str) -> Stranger {
        assert_eq!(self.next(), json!(["welcome", {"version": 3}]));
        let handler = json!({"input": {}, "output": {}, "query": false, "reads_outside": false, "time_limit_ms": null});
        let code = json!({"shards": 1, "handlers": {"note": handler}, "effects": {}, "workflows": {}});
        let manifest = json!(["manifest", {"build": "test", "services": {service: code}}]);
        self.0.write_all(&frame(0, &manifest.to_string())).unwrap();
        self
    }

    /// It passes over pings.
    fn next(&mut self) -> Value {
        let mut head = [0; 8];
        self.0.read_exact(&mut head).unwrap();
        let message: Value = serde_json::from_reader((&self.0).take(u64::from_le_bytes(head) & 0xffff_ffff)).unwrap();
        if message[0] == "ping" { self.next() } else { message }
    }

    #[track_caller]
    fn expect_refusal(mut self, reason: &str, is_final: bool) {
        let said = self.next();
        assert!(said[0] == "refused" && said[1].as_str().unwrap().contains(reason) && said[2] == is_final, "{said}");
        assert_eq!(self.0.read(&mut [0]).unwrap(), 0, "the connection stays open");
    }
}
