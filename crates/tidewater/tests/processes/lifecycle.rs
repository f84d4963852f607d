//! Clusters that start, stop, resume, and lose processes or disks.

use std::{
    collections::BTreeSet,
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::fs::FileExt,
    time::Instant,
};

use nix::sys::signal::Signal::{SIGINT, SIGKILL, SIGSTOP, SIGTERM};
use tidewater::{ClusterInfo, NodeInfo};

use crate::harness::*;

pub fn a_cluster_resumes_with_its_state_addresses_and_token() {
    let site = Site::new();
    let (up, before) = site.up("--machines 4 --shards stock=4 --threads 3");
    assert_eq!(ask(&before, "PUT", "/orders/first"), "sent");
    up.stop(SIGTERM);

    let (_up, after) = site.up("--flush-ms 0 --threads 2");
    assert_eq!(ask(&after, "PUT", "/orders/second"), "sent");
    assert_eq!(ask(&after, "GET", "/taken"), r#"["first","second"]"#);
    let without_pids = |info: ClusterInfo| {
        let nodes = info.nodes.into_iter().map(|node| NodeInfo { pid: 0, ..node }).collect();
        ClusterInfo { nodes, ..info }
    };
    assert_eq!(without_pids(before), without_pids(after));
}

pub fn each_machine_has_its_own_address_and_secrets_stay_private() {
    let site = Site::new();
    let (_up, info) = site.up("--machines 4");

    let pairs: BTreeSet<_> = info.nodes.iter().map(|node| format!("{} {}", node.machine, node.listen.ip())).collect();
    if cfg!(target_os = "linux") {
        assert!(pairs.iter().eq(["m0 127.0.0.2", "m1 127.0.0.3", "m2 127.0.0.4", "m3 127.0.0.5"]), "{pairs:?}");
    }
    assert!(info.nodes.len() == 4 && info.nodes.iter().all(|node| node.role == "mixed" && node.ingress.is_some()));
    assert!(is_private(&site.dir().join("secret")) && is_private(&site.dir().join("cluster.json")));
    assert!(info.nodes.iter().all(|node| !(node.command.concat() + &site.log(&node.name)).contains(&info.token)));
}

pub fn a_service_with_nodes_of_its_own_keeps_off_the_shared_ones() {
    let site = Site::new();
    let (_up, info) = site.up("--nodes stock=3");
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");

    for (shard, role) in [("stock/0", "stock"), ("orders/0", "mixed"), ("coordinator/0", "mixed")] {
        assert!(replicas(&info, shard).iter().all(|node| node.role == role), "{shard}");
    }
    assert!(info.nodes.iter().all(|node| node.ingress.is_some() == (node.role == "mixed")));
}

pub fn a_node_is_restarted_although_the_logs_and_pid_files_have_been_cleared_away() {
    let site = Site::new();
    let (_up, info) = site.up("");
    ["logs", "run"].into_iter().for_each(|name| std::fs::remove_dir_all(site.dir().join(name)).unwrap());
    let node = &info.nodes[0];
    signal(node.pid, SIGKILL);

    eventually("it is back", || (site.info().nodes[0].pid != node.pid && listens(node)).then_some(()));
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
}

pub fn stopping_ends_every_node_even_a_paused_one() {
    let site = Site::new();
    let (mut up, info) = site.up("");
    signal(leader(&info, "stock/0").pid, SIGSTOP);

    signal(up.pid(), SIGINT);
    assert!(up.wait().success());
    assert!(!info.nodes.iter().any(listens));
    assert!(!site.dir().join("cluster.json").exists());
}

pub fn ctrl_c_reaches_a_node_as_an_order_to_hand_over() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart");
    let node = leader(&info, "stock/0");
    signal(node.pid, SIGINT);

    eventually("it has stopped", || (!listens(node)).then_some(()));
    let log = std::fs::read_to_string(site.dir().join(format!("logs/{}.log", node.name))).unwrap();
    assert!(log.contains("handing over"), "{log}");
}

pub fn a_stop_with_no_call_under_way_waits_four_seconds_and_twelve_flushes_at_most() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart --flush-ms 50");
    let node = leader(&info, "stock/0");
    // A client that is asked for its body and never sends it would be waited for.
    let mut client = TcpStream::connect(node.ingress.as_ref().unwrap().trim_start_matches("http://")).unwrap();
    let headers = format!("authorization: Bearer {}\r\ncontent-length: 9\r\nexpect: 100-continue", info.token);
    write!(client, "PUT /v1/workflows/orders/stunt/one HTTP/1.1\r\nhost: shop\r\n{headers}\r\n\r\n").unwrap();
    client.read_exact(&mut [0; 12]).unwrap();

    let began = Instant::now();
    signal(node.pid, SIGTERM);
    eventually("it has stopped", || (!listens(node)).then_some(()));
    // The rest is for a crowded host.
    let took = began.elapsed();
    assert!((4_600..4_600 + 2_500).contains(&took.as_millis()), "{took:?}");
    assert!(site.log(&node.name).contains("stopping, though the handover is not complete"));
}

pub fn a_killed_node_is_restarted_and_its_pid_rewritten() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let victim = leader(&info, "orders/0");
    signal(victim.pid, SIGKILL);

    eventually("there is a new pid", || (node(&site.info(), &victim.name).pid != victim.pid).then_some(()));
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    site.wait_for_status(0);
}

pub fn with_no_restart_a_node_stays_dead_until_its_command_is_run() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart");
    let victim = leader(&info, "stock/0");
    signal(victim.pid, SIGKILL);

    site.wait_for_status(3);
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    assert!(!listens(victim));

    fs::remove_dir_all(&victim.data).unwrap();
    let _by_hand = Process::start(&victim.command);
    site.wait_for_status(0);
}

pub fn nodes_outlive_a_killed_up_and_the_next_up_replaces_them() {
    let site = Site::new();
    let (mut first_up, info) = site.up("");
    signal(first_up.pid(), SIGKILL);
    first_up.wait();

    let victim = leader(&info, "orders/0");
    signal(victim.pid, SIGKILL);
    let mut by_hand = Process::start(&victim.command);
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");

    let (_up, info) = site.up("");
    assert!(by_hand.has_ended());
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

pub fn a_node_whose_disk_fails_steps_down_and_comes_back_in_the_same_process() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart --threads 2");
    let victim = leader(&info, "orders/0");
    fs::rename(&victim.data, site.beside("away")).unwrap();
    fs::write(&victim.data, "not a folder").unwrap();

    // The open log still takes writes, so the failure shows at the next checkpoint.
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    eventually("the node steps down", || site.log(&victim.name).contains("has stepped down").then_some(()));
    let (status, body) = http("PUT", &format!("{}/orders/second", victim.ingress.as_ref().unwrap()), "");
    assert!(status == 503 && body.contains("its disk has failed"), "{status} {body}");
    site.wait_for_status(3);

    fs::remove_file(&victim.data).unwrap();
    let tries = || site.log(&victim.name).matches("is no longer in").count();
    let so_far = tries();
    eventually("it looks for its folder again", || (tries() > so_far + 1).then_some(()));
    assert!(!victim.data.exists(), "three new folders would be a new cluster");
    fs::rename(site.beside("away"), &victim.data).unwrap();
    site.wait_for_status(0);
    assert_eq!(ask(&info, "PUT", "/orders/second"), "sent");
}

pub fn an_outside_call_that_panics_is_resolved_like_any_unclear_one() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart");
    assert_eq!(ask(&info, "PUT", "/orders/explosive"), "resolved");
    assert_eq!(ask(&info, "PUT", "/orders/harmless"), "sent");
}

pub fn a_route_that_panics_fails_only_its_own_request_and_says_why() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart");
    let (status, problem) = http("PUT", &format!("{}/orders/cursed", info.ingress[0]), &info.token);
    assert!(status == 500 && problem.contains("the route has a bug"), "{status} {problem}");
    assert_eq!(ask(&info, "PUT", "/orders/harmless"), "sent");
}

pub fn a_damaged_table_is_rebuilt_while_its_node_goes_on_with_the_other_shards() {
    let site = Site::new();
    let (_up, info) = site.up("--shards 1 --threads 2");
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    let victim = leader(&info, "stock/0");
    // A shard's first table has the row, and its second a later one.
    let table = |number: u32| victim.data.join(format!("settled-store/2/{number}"));
    eventually("the row is saved", || table(0).exists().then_some(()));
    assert_eq!(ask(&info, "PUT", "/orders/second"), "sent");
    eventually("that table is whole", || table(1).exists().then_some(()));
    fs::File::options().write(true).open(table(0)).unwrap().write_all_at(b"rot", 40).unwrap();

    assert_eq!(ask(&info, "GET", "/taken"), r#"["first","second"]"#);
    site.wait_for_status(0);
    let is_complete = |log: &String| log.contains("it will catch up") && log.contains("set-aside/001-shard-2");
    let log = eventually("the damage is logged", || Some(site.log(&victim.name)).filter(is_complete));
    assert!(log.matches("it will catch up").count() == 1 && !log.contains("has stepped down"), "{log}");
    assert!(victim.data.join("set-aside/001-shard-2/0").exists(), "{log}");
    // The shard is about to be handed back, and has no leader for a moment.
    let report = eventually("all is well", || {
        let mut status = site.run("status");
        status.wait().success().then(|| status.output())
    });
    assert!(report.contains(&format!("{} has set aside", victim.name)), "{report}");
}

pub fn three_machines_form_a_cluster_from_one_file() {
    let sites = [(); 3].map(|()| Site::new());
    let file = sites[0].beside("cluster.toml");
    let base_port = free_ports().to_string();
    shop(["init-cluster", "localhost", "127.0.0.1", "127.0.0.1", "--base-port", &base_port, "--out", &file])
        .ends_with(0, "3 nodes on 3 machines");

    let mut ups = [0, 1, 2].map(|number| sites[number].run(&format!("up --config {file} --machine m{number}")));
    sites[1].init();
    let infos = [0, 1, 2].map(|number| sites[number].ready(&mut ups[number]));
    for (number, info) in infos.iter().enumerate() {
        assert_eq!((&info.ingress, &info.token), (&infos[0].ingress, &infos[0].token));
        assert!(info.nodes.len() == 1 && info.nodes.iter().all(|node| node.machine == format!("m{number}")));
    }
    assert_eq!(infos[0].ingress.len(), 3);
    assert_eq!(ask(&infos[2], "PUT", "/orders/first"), "sent");
}

pub fn a_folder_that_is_put_back_after_its_node_ran_on_another_has_no_vote() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart --shards 1");
    let [witness, moved, behind] = &info.nodes[..] else { panic!("there are three machines") };
    let await_caught_up = || eventually("all have caught up", || is_caught_up(&info).then_some(()));
    let [original, other_disk] = ["original", "other-disk"].map(|name| moved.data.with_extension(name));
    await_caught_up();
    signal(moved.pid, SIGKILL);
    eventually("it is gone", || (!listens(moved)).then_some(()));
    fs::rename(&moved.data, &original).unwrap();
    fs::create_dir(&other_disk).unwrap();
    std::os::unix::fs::symlink(&other_disk, &moved.data).unwrap();
    let mut elsewhere = Process::start(&moved.command);
    await_caught_up();

    signal(behind.pid, SIGKILL);
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    site.run("status").ends_with(3, &format!("{} on machine {} is unwell: it is silent", behind.name, behind.machine));
    assert!(ask(&info, "GET", "/metrics").lines().any(|it| it.contains("node_unwell") && it.contains(&behind.name)));

    [witness.pid, elsewhere.pid()].into_iter().for_each(|pid| signal(pid, SIGKILL));
    elsewhere.wait();
    fs::remove_file(&moved.data).unwrap();
    fs::rename(&original, &moved.data).unwrap();
    let [mut put_back, _without_the_order] = [moved, behind].map(|node| Process::start(&node.command));
    let ingress = &info.ingress[2];
    eventually("its ingress is open", || TcpStream::connect(ingress.trim_start_matches("http://")).ok());
    assert_eq!(http("PUT", &format!("{ingress}/orders/second"), &info.token).0, 503);

    signal(put_back.pid(), SIGKILL);
    put_back.wait();
    fs::remove_dir_all(&moved.data).unwrap();
    let _emptied = Process::start(&moved.command);
    assert_eq!(http("PUT", &format!("{ingress}/orders/second"), &info.token).0, 503);

    let _witness = Process::start(&witness.command);
    await_caught_up();
    assert!(ask(&info, "GET", "/taken").starts_with(r#"["first""#));
}

fn is_caught_up(info: &ClusterInfo) -> bool {
    let report = serde_json::from_str::<serde_json::Value>(&ask(info, "GET", "/v1/cluster")).unwrap();
    report["shards"].as_array().unwrap().iter().all(|shard| shard["caught_up"] == true)
}
