//! Data that goes away or rots while its node is down.

use std::{
    fs,
    os::unix::fs::{FileExt, symlink},
};

use nix::sys::signal::Signal::{SIGKILL, SIGTERM};

use crate::{
    harness::{Process, Site, ask, eventually, leader, listens, signal},
    membership::Machines,
};

pub fn wait_until_halted(site: &Site) {
    eventually("the cluster halts", || {
        let mut status = site.run("status");
        status.wait();
        status.output().contains("HALTED").then_some(())
    });
}

pub fn nodes_that_start_while_the_folder_of_all_their_data_is_away_found_no_cluster() {
    let site = Site::new();
    let (up, info) = site.up("--shards 1");
    ask(&info, "PUT", "/orders/first");
    let (nodes, away) = (site.dir().join("nodes"), site.beside("away"));
    fs::rename(&nodes, &away).unwrap();
    info.nodes.iter().for_each(|node| signal(node.pid, SIGKILL));
    wait_until_halted(&site);

    up.stop(SIGTERM);
    fs::remove_dir_all(&nodes).unwrap();
    fs::rename(&away, &nodes).unwrap();
    let (_up, info) = site.up("");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

/// As after `mv nodes/* elsewhere`, or with a disk for each node of which none is mounted.
pub fn nodes_that_start_while_each_ones_own_folder_is_away_found_no_cluster() {
    let site = Site::new();
    let (up, info) = site.up("--shards 1");
    ask(&info, "PUT", "/orders/first");
    up.stop(SIGTERM);
    info.nodes.iter().for_each(|node| fs::rename(&node.data, site.beside(&node.name)).unwrap());
    let up = site.run("up");
    wait_until_halted(&site);

    up.stop(SIGTERM);
    for node in &info.nodes {
        fs::remove_dir_all(&node.data).unwrap();
        fs::rename(site.beside(&node.name), &node.data).unwrap();
    }
    let (_up, info) = site.up("");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

pub fn nor_do_they_if_they_cannot_tell_whether_they_have_had_data() {
    let site = Site::new();
    let (up, info) = site.up("--shards 1");
    ask(&info, "PUT", "/orders/first");
    up.stop(SIGTERM);
    info.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data).unwrap());
    let marks = site.dir().join("had-data");
    fs::rename(&marks, site.beside("marks")).unwrap();
    symlink(&marks, &marks).unwrap();
    info.nodes.iter().for_each(|node| Process::start(&node.command).ends_with(1, "had-data"));
    assert!(!info.nodes.iter().any(|node| node.data.exists()), "they have made folders that will pass for new");
}

/// What `rm -r */*` leaves, or a copy to another disk that took no subfolder.
fn keep_only_the_plain_files(site: &Site) {
    let entries = fs::read_dir(site.dir()).unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_dir()).for_each(|folder| fs::remove_dir_all(folder).unwrap());
}

pub fn nor_if_the_plan_is_all_that_is_left() {
    let site = Site::new();
    let (up, info) = site.up("--shards 1");
    ask(&info, "PUT", "/orders/first");
    up.stop(SIGTERM);
    keep_only_the_plain_files(&site);
    let _up = site.run("up");
    wait_until_halted(&site);
}

pub fn nor_if_it_is_all_that_is_left_on_each_of_several_machines() {
    let (machines, ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    ups.into_iter().for_each(|up| up.stop(SIGTERM));
    machines.sites.iter().for_each(keep_only_the_plain_files);
    let _ups = [0, 1, 2].map(|number| machines.start(number, &machines.first_file));
    wait_until_halted(&machines.sites[0]);
}

pub fn an_emptied_cluster_on_one_host_is_begun_again_by_neither_up_nor_init() {
    let site = Site::new();
    let (up, info) = site.up("--shards 1");
    up.stop(SIGTERM);
    info.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data).unwrap());

    let _up = site.run("up");
    wait_until_halted(&site);
    site.run("init").ends_with(1, "this cluster is not new");
}

pub fn a_node_whose_disk_failed_at_first_is_known_to_have_had_data_all_the_same() {
    let site = Site::new();
    // A link to itself cannot be read, and that is an error which may pass.
    let obstacle = site.dir().join("nodes/node-0/identity");
    fs::create_dir_all(obstacle.parent().unwrap()).unwrap();
    symlink(&obstacle, &obstacle).unwrap();
    let mut up = site.run("up --shards 1");
    let log = || fs::read_to_string(site.dir().join("logs/node-0.log")).unwrap_or_default();
    eventually("it steps down", || log().contains("stepped down").then_some(()));
    fs::remove_file(obstacle).unwrap();
    site.ready(&mut up);
    eventually("its data is noted", || site.dir().join("had-data/node-0").exists().then_some(()));
}

pub fn one_machine_that_has_lost_the_folder_of_all_its_data_heals_unaided() {
    let (machines, mut ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    ups.drain(..).for_each(|up| up.stop(SIGTERM));
    fs::remove_dir_all(machines.sites[2].dir().join("nodes")).unwrap();
    let mut ups = [0, 1, 2].map(|number| machines.start(number, &machines.first_file));
    assert_eq!(ask(&machines.sites[2].ready(&mut ups[2]), "GET", "/taken"), r#"["first"]"#);
}

pub fn rot_in_a_table_that_nobody_reads_is_mended_at_the_start_and_so_meets_no_later_fault() {
    let site = Site::new();
    let (_up, info) = site.up("--shards 1 --no-restart");
    let victim = leader(&info, "stock/0");
    // The end of a table is checked as it is opened, so this one needs some length.
    (0..80).for_each(|number| _ = ask(&info, "PUT", &format!("/orders/{number:x<200}")));
    let table = |number: u32| victim.data.join(format!("settled-store/2/{number}"));
    let is_long = |number: &u32| table(*number).metadata().is_ok_and(|it| it.len() > 5_000);
    let long = eventually("a long table is saved", || (0..15).find(is_long));
    ask(&info, "PUT", "/orders/later");
    eventually("that table is whole", || table(long + 1).exists().then_some(()));
    signal(victim.pid, SIGKILL);
    eventually("it is gone", || (!listens(victim)).then_some(()));
    fs::File::options().write(true).open(table(long)).unwrap().write_all_at(b"rot", 40).unwrap();

    let restarted = Process::start(&victim.command);
    eventually("the rot is found", || restarted.output().contains("it will catch up").then_some(()));
    site.wait_for_status(0);
}
