//! A node's limit on open files.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use crate::harness::*;

fn start_with_512_files() -> (Site, Process, tidewater::ClusterInfo) {
    let site = Site::new();
    let (program, dir) = (std::env::current_exe().unwrap().display().to_string(), site.dir().display().to_string());
    let script = r#"ulimit -n 512 && exec "$0" up --dir "$1" --threads 2"#;
    let mut up = Process::start(&["sh", "-c", script, &program, &dir].map(String::from));
    let info = site.ready(&mut up);
    (site, up, info)
}

pub fn calls_go_on_while_an_outsides_idle_connections_keep_its_node_near_the_limit() {
    let (_site, _up, info) = start_with_512_files();
    assert_eq!(ask(&info, "PUT", "/orders/pooled"), "sent");
    let has_room = |node: &&tidewater::NodeInfo| fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count() < 400;
    let ingress = info.nodes.iter().filter(has_room).find_map(|node| node.ingress.as_ref()).unwrap();
    for number in 0..8 {
        let url = format!("{ingress}/orders/later-{number}");
        let answer = eventually("it ends", || Some(http("PUT", &url, &info.token)).filter(|it| it.0 == 200));
        assert_eq!(answer.1, "sent");
    }
}

pub fn an_outside_that_leaks_files_leaves_the_disk_its_share() {
    let (site, _up, info) = start_with_512_files();

    // Enough to use up every node's files twice over. Those that are left waiting get a 503, or no answer.
    thread::scope(|scope| {
        for number in 0..400 {
            let url = format!("{}/orders/leaky-{number}", info.ingress[number % 3]);
            let token = &info.token;
            scope.spawn(move || http("PUT", &url, token));
        }
    });
    let mut open_files = info.nodes.iter().map(|node| fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count());
    assert!(open_files.all(|count| count < 500));
    let logs = site.logs_with(&info, "open files are nearly used up");
    assert!(!logs.contains("stepped down"), "{logs}");
    info.nodes.iter().for_each(|node| signal(node.pid, nix::sys::signal::Signal::SIGKILL));
}

pub fn a_thread_of_the_applications_own_that_takes_every_file_leaves_the_disk_its_share() {
    // Known issue: journal/bugs/too-few-files.md
    should_panic("a node has stepped down", || {
        let (site, _up, info) = start_with_512_files();
        let has_room =
            |node: &&tidewater::NodeInfo| fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count() < 400;
        // Work makes every replica save a checkpoint, for which it needs a file.
        let (began, mut number) = (Instant::now(), 0);
        let has_stepped_down = || info.nodes.iter().any(|node| site.log(&node.name).contains("stepped down"));
        while !has_stepped_down() && began.elapsed() < Duration::from_secs(120) {
            let order = if info.nodes.iter().all(|node| has_room(&node)) { "insatiable" } else { "later" };
            let ingress = info.nodes.iter().filter(has_room).find_map(|node| node.ingress.as_ref());
            ingress.into_iter().for_each(|it| drop(http("PUT", &format!("{it}/orders/{order}-{number}"), &info.token)));
            number += 1;
            thread::sleep(Duration::from_millis(100));
        }
        info.nodes.iter().for_each(|node| signal(node.pid, nix::sys::signal::Signal::SIGKILL));
        assert!(!has_stepped_down(), "a node has stepped down");
    });
}
