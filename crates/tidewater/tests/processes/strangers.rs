//! What someone with no token, certificate or secret can do to a cluster.

use std::{
    collections::VecDeque,
    fs,
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use nix::sys::signal::Signal;
use tidewater::{ClusterInfo, NodeInfo, http::reports::ClusterReport};

use crate::harness::{Site, ask, eventually, http, signal};

/// Sends `opening` on one connection after another until it is told to stop, and keeps the latest hundred open.
fn flood(address: SocketAddr, opening: &[u8], is_over: &AtomicBool) {
    let (mut held, began) = (VecDeque::new(), Instant::now());
    // The limit ends the flood if the test has panicked.
    while !is_over.load(Relaxed) && began.elapsed() < Duration::from_secs(90) {
        let Ok(mut stream) = TcpStream::connect_timeout(&address, Duration::from_millis(100)) else { continue };
        stream.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        stream.write_all(opening).ok();
        held.push_front(stream);
        held.truncate(100);
        // The flood shares its cores with the cluster, and must not be what starves it.
        thread::sleep(Duration::from_millis(1));
    }
}

/// Eight thousand HTTP/2 requests, with a window that lets no answer through.
fn requests_with_a_closed_window() -> Vec<u8> {
    let start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0";
    let get =
        |number: u32| [b"\0\0\x0c\x01\x05", &(2 * number + 1).to_be_bytes()[..], b"\x82\x86\x04\x08/healthz"].concat();
    start.iter().copied().chain((0..8_000).flat_map(get)).collect()
}

fn resident_megabytes(node: &NodeInfo) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

/// Each shard's leader and incarnation, once all have caught up.
fn leaders(info: &ClusterInfo) -> Vec<(Option<String>, u64)> {
    eventually("every shard has caught up", || {
        let ClusterReport { shards, .. } = serde_json::from_str(&ask(info, "GET", "/v1/cluster")).unwrap();
        shards.into_iter().map(|shard| shard.caught_up.then_some((shard.leader, shard.incarnation))).collect()
    })
}

/// A node that was late to start leads nothing at first, and is then given its shards, flood or no flood.
fn wait_until_leaders_are_in_place(info: &ClusterInfo) {
    eventually("every shard is led by its first replica", || {
        let ClusterReport { shards, .. } = serde_json::from_str(&ask(info, "GET", "/v1/cluster")).unwrap();
        shards.iter().all(|shard| shard.leader.as_ref() == shard.replicas.first()).then_some(())
    });
}

pub fn floods_on_both_ports_move_no_leader_take_little_memory_and_keep_no_restarted_node_out() {
    let site = Site::new();
    let (up, mut info) = site.up("");
    wait_until_leaders_are_in_place(&info);
    let attacked: SocketAddr = info.ingress.remove(0).trim_start_matches("http://").parse().unwrap();
    let victim = &info.nodes[0];
    let (before, megabytes, is_over) = (leaders(&info), resident_megabytes(victim), &AtomicBool::new(false));

    thread::scope(|scope| {
        scope.spawn(|| flood(attacked, &requests_with_a_closed_window(), is_over));
        for node in &info.nodes {
            scope.spawn(|| flood(node.listen, b"TIDE", is_over));
        }
        for number in 0..100 {
            let (status, body) = http("PUT", &format!("{}/orders/{number}", info.ingress[0]), &info.token);
            assert_eq!(status, 200, "{body}");
            let taken = resident_megabytes(victim).saturating_sub(megabytes);
            assert!(taken < 300, "strangers have taken {taken} MiB");
            thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(leaders(&info), before);

        signal(victim.pid, Signal::SIGKILL);
        eventually("it has been restarted", || {
            site.info().nodes.iter().all(|node| node.pid != victim.pid).then_some(())
        });
        eventually("it leads again", || {
            (leaders(&info).iter().zip(&before))
                .any(|(now, then)| now.0.as_ref() == Some(&victim.name) && now != then)
                .then_some(())
        });
        is_over.store(true, Relaxed);
    });
    up.stop(Signal::SIGTERM);
}
