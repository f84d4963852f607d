//! A cluster begins only by `init`, and from then on its layout is stored.

use std::fs;

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};

use crate::{
    harness::{Process, Site, ask, eventually, http, shop, signal},
    membership::{Machines, shard_count},
};

/// A request is refused only after seconds, which would be ample for a cluster to begin.
#[track_caller]
pub fn assert_waits_for_init(machines: &Machines) {
    let site = &machines.sites[0];
    eventually("it answers", || (site.run("status").wait().code() == Some(3)).then_some(()));
    site.run("workflows list").ends_with(4, "503");
    site.run("status").ends_with(3, "If this one is new, run `init --dir");
    assert!(!site.dir().join("cluster.json").exists());
}

fn start_all(machines: &Machines, file: &str) -> [Process; 3] {
    [0, 1, 2].map(|number| machines.start(number, file))
}

fn stop_all(ups: impl IntoIterator<Item = Process>) {
    ups.into_iter().for_each(|up| up.stop(SIGTERM));
}

pub fn init_waits_for_its_own_up_and_for_the_last_machine() {
    let machines = Machines::new(3);
    let mut init = machines.sites[1].run("init");
    let _first = [0, 1].map(|number| machines.start(number, &machines.first_file));
    eventually("it names the machine", || init.output().contains("no answer from m2").then_some(()));
    assert!(!init.has_ended());

    let _last = machines.start(2, &machines.first_file);
    init.ends_with(0, "The cluster is founded");
    assert_eq!(ask(&machines.sites[1].info(), "PUT", "/orders/first"), "sent");
}

pub fn init_may_be_run_on_every_machine_at_once_and_again_later() {
    let machines = Machines::new(3);
    let mut ups = start_all(&machines, &machines.first_file);
    let inits: Vec<_> = machines.sites.iter().map(|site| site.run("init")).collect();
    inits.into_iter().for_each(|init| init.ends_with(0, "The cluster"));
    let info = machines.sites[0].ready(&mut ups[0]);
    ask(&info, "PUT", "/orders/first");

    machines.sites[2].run("init").ends_with(0, "exists already. Nothing was changed");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
    assert_eq!(http("POST", &format!("{}/v1/cluster/init", info.ingress[0]), &info.client_token).0, 403);
    assert_eq!(http("GET", &format!("{}/v1/cluster/founded", info.ingress[0]), &info.client_token).0, 403);
}

pub fn init_begins_no_cluster_from_an_old_file_unless_it_is_told_to() {
    let machines = Machines::new(3);
    let (file, site) = (&machines.first_file, &machines.sites[0]);
    let text = fs::read_to_string(file).unwrap();
    let lines = text.lines().filter(|line| !line.starts_with("created_at"));
    fs::write(file, Vec::from_iter(["created_at = 1700000000"].into_iter().chain(lines)).join("\n")).unwrap();
    let mut ups = start_all(&machines, file);
    site.run("init").ends_with(1, "--any-age");
    shop(["init", "--config", file]).ends_with(1, "--any-age");
    assert_waits_for_init(&machines);

    site.run("init --any-age").ends_with(0, "The cluster is founded");
    let info = site.ready(&mut ups[0]);
    site.run("init").ends_with(0, "exists already");
    shop(["init", "--config", file]).ends_with(0, "exists already");
    let access = fs::read_to_string(site.dir().join("worker-access.json")).unwrap();
    assert!(access.contains(&info.worker_token) && !access.contains(&info.token));
}

/// The paused command does not see the cluster begin. When it goes on, every machine has lost its folder.
pub fn an_init_that_is_still_waiting_founds_no_second_cluster() {
    let machines = Machines::new(3);
    let mut ups = Vec::from([0, 1].map(|number| machines.start(number, &machines.first_file)));
    let init = machines.sites[0].run("init");
    eventually("it names the machine", || init.output().contains("no answer from m2").then_some(()));
    signal(init.pid(), SIGSTOP);
    ups.push(machines.start(2, &machines.first_file));
    machines.sites[1].run("init").ends_with(0, "The cluster");
    ask(&machines.sites[0].ready(&mut ups[0]), "PUT", "/orders/first");

    stop_all(ups);
    machines.sites.iter().for_each(|site| fs::rename(site.dir(), site.beside("volume")).unwrap());
    let _ups = start_all(&machines, &machines.first_file);
    assert_waits_for_init(&machines);
    signal(init.pid(), SIGCONT);
    init.ends_with(1, "this folder was replaced");
    assert_waits_for_init(&machines);
}

/// As when no machine has mounted it, or all are given the wrong `--dir`. One machine is the control.
pub fn machines_without_their_whole_folders_found_no_cluster_and_go_on_when_those_are_back() {
    let (machines, mut ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    stop_all(ups.drain(..));
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();
    let ups = start_all(&machines, &machines.first_file);
    machines.sites[2].wait_for_status(0);
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);

    stop_all(ups);
    machines.sites.iter().for_each(|site| fs::rename(site.dir(), site.beside("volume")).unwrap());
    let ups = start_all(&machines, &machines.first_file);
    assert_waits_for_init(&machines);

    stop_all(ups);
    for site in &machines.sites {
        fs::remove_dir_all(site.dir()).unwrap();
        fs::rename(site.beside("volume"), site.dir()).unwrap();
    }
    let _ups = start_all(&machines, &machines.first_file);
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

pub fn a_stray_init_founds_nothing_while_one_machine_has_its_folder() {
    let (machines, ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    stop_all(ups);
    (0..2).for_each(|number| fs::remove_dir_all(machines.sites[number].dir()).unwrap());
    let _emptied = [0, 1].map(|number| machines.start(number, &machines.first_file));
    let init = machines.sites[0].run("init");
    eventually("it waits", || init.output().contains("no answer from m2").then_some(()));

    let _sound = machines.start(2, &machines.first_file);
    init.ends_with(1, "this cluster is not new");
}

pub fn a_file_that_is_edited_before_init_gives_the_cluster_and_one_edited_afterwards_is_refused() {
    let machines = Machines::new(3);
    let (edited, text) = (machines.sites[0].beside("edited.toml"), fs::read_to_string(&machines.first_file).unwrap());
    fs::write(&edited, text.replace(r#""stock" = 2"#, r#""stock" = 5"#)).unwrap();
    let ups = start_all(&machines, &machines.first_file);
    (0..3).for_each(|number| machines.wait_for_log(number, "booting"));
    stop_all(ups);

    let mut ups = start_all(&machines, &edited);
    machines.sites[0].init();
    let [info, ..] = [0, 1, 2].map(|number| machines.sites[number].ready(&mut ups[number]));
    assert!(ask(&info, "GET", "/v1/cluster").contains("stock/4"));
    stop_all(ups);
    machines.start(0, &machines.first_file).ends_with(1, "`stock` began with 5 shards");
}

/// This build would plan another layout from the same file.
pub fn a_build_that_lists_its_services_otherwise_opens_the_cluster_and_joins_it_with_nothing() {
    let (machines, ups, info) = Machines::found(3);
    let shape = ask(&info, "GET", "/v1/cluster/shape");
    ask(&info, "PUT", "/orders/first");
    stop_all(ups);
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();

    let up = |number| format!("up --config {} --machine m{number}", machines.first_file);
    let mut ups = [2, 1, 0].map(|number| machines.sites[number].run_as("SHOP_SERVICES_REVERSED", &up(number)));
    let mut own = machines.sites[2].ready(&mut ups[0]);
    own.ingress.drain(..2);
    assert_eq!((ask(&own, "GET", "/v1/cluster/shape"), ask(&own, "GET", "/taken")), (shape, r#"["first"]"#.into()));
}

pub fn machines_that_have_kept_only_their_data_find_their_layout_in_it() {
    let (machines, ups, info) = Machines::found(3);
    let grown = machines.file("grown.toml", &[(&[], "shards.stock = 3")]);
    machines.sites[0].run(&format!("grow --config {grown}")).ends_with(0, "");
    let shards = shard_count(&info);
    ask(&info, "PUT", "/orders/first");
    stop_all(ups);
    machines.sites.iter().for_each(|site| fs::remove_file(site.dir().join("plan.json")).unwrap());

    let _ups = start_all(&machines, &grown);
    assert_eq!((ask(&info, "GET", "/taken"), shard_count(&info)), (r#"["first"]"#.into(), shards));
}

pub fn a_first_up_on_one_host_that_is_killed_before_the_cluster_begins_is_finished_by_the_next() {
    let site = Site::new();
    let up = site.run("up --flush-ms 1000");
    eventually("the plan is saved", || site.dir().join("plan.json").exists().then_some(()));
    signal(up.pid(), SIGKILL);
    drop(up);
    assert_eq!(ask(&site.up("").1, "PUT", "/orders/first"), "sent");
}
