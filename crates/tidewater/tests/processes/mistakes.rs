//! What an operator is told after a mistake, and that the mistake changes nothing.

use std::{fs, net::TcpListener, os::unix::fs::PermissionsExt};

use nix::sys::signal::Signal::{SIGKILL, SIGTERM};

use crate::harness::*;

pub fn bad_flags_leave_no_folder_behind() {
    let site = Site::new();
    site.run("up --shards stok=2").ends_with(2, "no service named `stok`; choose from orders, stock");
    site.run("up --shards 0").ends_with(2, "not a count");
    site.run("up --machines 2").ends_with(2, "--machines");
    site.run("up --flush-ms 1001").ends_with(2, "--flush-ms");
    site.run("up --machine m0").ends_with(2, "--config");
    site.run("node --name node-0").ends_with(1, "holds no cluster");
    site.run("status").ends_with(1, "holds no cluster");
    assert!(!site.dir().exists());
}

pub fn a_second_up_or_a_second_copy_of_a_node_is_refused() {
    let site = Site::new();
    let (up, info) = site.up("");
    let running = node(&info, "node-0");

    site.run("up").ends_with(1, &format!("already running as process {}", up.pid()));
    Process::start(&running.command).ends_with(1, &format!("node-0 is already running as process {}", running.pid));
    assert_eq!(site.info(), info);
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
}

pub fn resuming_in_another_shape_or_on_a_taken_port_is_refused() {
    let site = Site::new();
    let (up, info) = site.up("--shards 2");
    up.stop(SIGTERM);
    let plan = || fs::read(site.dir().join("plan.json")).unwrap();
    let saved = plan();

    site.run("up --shards stock=3").ends_with(1, "created with --shards stock=2, not --shards stock=3");
    site.run("up --nodes 6").ends_with(1, "created with orders on shared nodes, not --nodes orders=6");
    site.run("up --machines 5").ends_with(1, "created with --machines 3, not --machines 5");

    let evicted = node(&info, "node-1");
    let squatter = TcpListener::bind(evicted.listen).unwrap();
    site.run("up --flush-ms 1").ends_with(1, &format!("{} is in use", evicted.listen));
    Process::start(&evicted.command).ends_with(1, &format!("{} is in use", evicted.listen));
    assert_eq!(plan(), saved);

    drop(squatter);
    site.up("--shards 2 --machines 3");
}

pub fn a_folder_that_has_lost_its_plan_is_refused_and_left_as_it_is() {
    let site = Site::new();
    let (up, before) = site.up("--shards 1");
    up.stop(SIGTERM);
    let (plan, away) = (site.dir().join("plan.json"), site.beside("plan.json"));
    fs::rename(&plan, &away).unwrap();
    site.run("up").ends_with(1, "its plan.json is missing");

    fs::rename(away, plan).unwrap();
    assert_eq!(site.up("").1.token, before.token);
}

pub fn a_data_folder_from_another_cluster_stops_the_start() {
    let [ours, theirs] = [(); 2].map(|()| Site::new());
    let [our_info, their_info] = [&ours, &theirs].map(|site| {
        let (up, info) = site.up("");
        up.stop(SIGTERM);
        info
    });
    let data = &node(&our_info, "node-0").data;
    fs::remove_dir_all(data).unwrap();
    fs::rename(&node(&their_info, "node-0").data, data).unwrap();

    let mut up = ours.run("up");
    up.wait();
    assert!(!our_info.nodes.iter().any(listens));
    up.ends_with(1, "belongs to cluster");
}

pub fn a_data_folder_in_an_earlier_format_stops_the_start_and_is_left_alone() {
    let site = Site::new();
    let (up, info) = site.up("");
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    up.stop(SIGTERM);
    let identities = info.nodes.iter().map(|node| node.data.join("identity"));
    let identities: Vec<_> = identities.map(|path| (fs::read(&path).unwrap(), path)).collect();

    // In format 2, values were encoded by position.
    let earlier = format!("format 2\n{:016x}\n", xxhash_rust::xxh3::xxh3_64(b"format 2\n"));
    identities.iter().for_each(|(_, path)| fs::write(path, &earlier).unwrap());
    site.run("up").ends_with(1, "is in format 2 and this build reads format");

    identities.iter().for_each(|(current, path)| fs::write(path, current).unwrap());
    let (_up, info) = site.up("");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

pub fn a_limit_on_open_files_that_is_too_low_for_the_shards_stops_the_start() {
    let site = Site::new();
    let (up, info) = site.up("--shards 4");
    up.stop(SIGTERM);
    let limited = ["sh", "-c", r#"ulimit -n 256 && exec "$@""#, "sh"].map(String::from);
    Process::start(&[&limited[..], &info.nodes[0].command].concat()).ends_with(1, "raise the hard limit");
}

pub fn a_cluster_file_is_never_overwritten_and_its_secret_must_be_private() {
    let site = Site::new();
    let (file, secret) = (site.beside("cluster.toml"), site.beside("cluster.secret"));
    let init = |hosts| shop(["init-cluster", hosts, "--out", &file]);
    init("127.0.0.2@rack,127.0.0.3@rack,127.0.0.4").ends_with(1, "at least 3");
    init("127.0.0.2,127.0.0.3,127.0.0.4").ends_with(0, "Wrote");
    init("127.0.0.2,127.0.0.3,127.0.0.4").ends_with(1, "it exists");
    assert!(is_private(secret.as_ref()));
    assert!(!fs::read_to_string(&file).unwrap().contains("\nreplicas ="), "a restore would take that as an order");

    site.run(&format!("up --config {file} --machine m7")).ends_with(2, "choose from m0, m1, m2");
    fs::set_permissions(&secret, fs::Permissions::from_mode(0o644)).unwrap();
    site.run(&format!("up --config {file} --machine m0")).ends_with(1, "chmod 600");
    assert!(!site.dir().exists());
}

pub fn operator_routes_need_the_token_and_answer_mistakes_as_problems() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let status = |method, path: &str, token: &str| {
        let (status, body) = http(method, &format!("{}/v1/{path}", info.ingress[1]), token);
        let json: serde_json::Value = serde_json::from_str(&body).unwrap();
        assert!(status == 200 || json["status"] == status, "{body}");
        status
    };

    for path in ["cluster", "recoveries", "counters"] {
        assert_eq!([status("GET", path, &info.token[1..]), status("GET", path, &info.token)], [401, 200]);
    }
    assert_eq!(status("POST", "shards/stock/0/override", ""), 401);
    assert_eq!(status("GET", "shards/stock/0/override", &info.token), 405);
    assert_eq!(status("POST", "shards/stock/2/override", &info.token), 404);
    assert_eq!(status("POST", "shards/stock/x/override", &info.token), 404);

    for path in
        ["cluster", "cluster/shape", "counters", "recoveries/graph", "runs", "runs/a/b/c", "stages", "timelines"]
    {
        let path = format!("{path}?status=failed");
        assert_eq!([status("GET", &path, ""), status("GET", &path, &info.token)], [401, 400], "{path}");
    }
    assert_eq!(status("POST", "shards/stock/0/override?even_in_dout=true", &info.token), 400);
    assert_eq!([status("GET", "runs?ended=true", &info.token), status("GET", "cluster?", &info.token)], [200, 200]);
    assert_eq!(status("GET", "cluster/nothing?state=failed", &info.token), 404);
    for path in ["healthz", "readyz", "metrics", "console/"] {
        let (status, body) = http("GET", &format!("{}/{path}?state=failed", info.ingress[1]), &info.token);
        assert!(status == 400 && body.contains("`state`"), "{path}: {status} {body}");
    }
}

pub fn a_stalled_shard_is_overridden_only_with_consent() {
    let site = Site::new();
    let (up, info) = site.up("--no-restart --shards 1");
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    let [gone, restarted, _] = replicas(&info, "stock/0")[..] else { panic!("a shard has three replicas") };
    signal(gone.pid, SIGKILL);
    signal(restarted.pid, SIGKILL);
    let by_hand = Process::start(&restarted.command);
    let has_answered = |json: &serde_json::Value| json["nodes"][&restarted.name].is_object();
    eventually("it is back", || serde_json::from_str(&ask(&info, "GET", "/v1/counters")).ok().filter(has_answered));

    site.run("override stock/9 --accept-data-loss").ends_with(2, "no shard named");
    site.run("override stock/0").ends_with(2, "even if it was acknowledged");
    site.run("status").ends_with(3, "NO LEADER");
    // The same two nodes hold every shard.
    for shard in ["stock/0", "orders/0"] {
        site.run(&format!("override {shard} --accept-data-loss --json")).ends_with(0, r#""status": "ordered""#);
    }
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);

    drop(by_hand);
    up.stop(SIGTERM);
    site.run("recoveries").ends_with(4, "check that the cluster is up");
}

pub fn one_override_restarts_every_stalled_shard_or_says_why_it_cannot() {
    let site = Site::new();
    let (up, info) = site.up("--no-restart --shards 8");
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    let [gone, restarted, _] = replicas(&info, "stock/0")[..] else { panic!("a shard has three replicas") };
    site.run("override stock/0 --accept-data-loss").ends_with(0, "left as it is");
    signal(gone.pid, SIGKILL);
    signal(restarted.pid, SIGKILL);
    let has_no_leader =
        |json: &serde_json::Value| json["shards"].as_array().unwrap().iter().all(|it| it["leader"].is_null());
    eventually("it stalls", || serde_json::from_str(&ask(&info, "GET", "/v1/cluster")).ok().filter(has_no_leader));
    site.run("override stock/0 --accept-data-loss").ends_with(1, "too few of its newest members can vote");

    let by_hand = Process::start(&restarted.command);
    let has_answered = |json: &serde_json::Value| json["nodes"][&restarted.name].is_object();
    eventually("it is back", || serde_json::from_str(&ask(&info, "GET", "/v1/counters")).ok().filter(has_answered));
    site.run("override --all --accept-data-loss").ends_with(0, "Overridden: 17 shards");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
    drop(by_hand);
    up.stop(SIGTERM);
}

pub fn a_plan_that_names_a_path_is_refused_and_open_folders_are_closed() {
    let site = Site::new();
    let logs = site.dir().join("logs");
    fs::create_dir_all(&logs).unwrap();
    fs::set_permissions(&logs, fs::Permissions::from_mode(0o755)).unwrap();
    site.up("").0.stop(SIGTERM);
    assert!(["logs", "up.pid", "nodes/node-0/flush-log"].iter().all(|name| is_private(&site.dir().join(name))));

    let plan = site.dir().join("plan.json");
    fs::write(&plan, fs::read_to_string(&plan).unwrap().replace("node-0", "../../victim")).unwrap();
    site.run("up").ends_with(1, "cannot be a name");
    assert!(!std::path::Path::new(&site.beside("victim")).exists());
}

pub fn a_command_whose_output_cannot_be_written_does_not_succeed() {
    let (site, program) = (Site::new(), std::env::current_exe().unwrap());
    let line =
        format!("{} init-cluster 127.0.0.1,127.0.0.1,127.0.0.1 --out {}", program.display(), site.beside("file"));
    if cfg!(target_os = "linux") {
        Process::start(&["sh".into(), "-c".into(), line + " > /dev/full"]).ends_with(1, "cannot write the output");
    }
}
