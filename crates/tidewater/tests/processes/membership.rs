//! Machines that come back, or newly come, with a wrong idea of the cluster.

use std::fs;

use nix::sys::signal::Signal;
use tidewater::{ClusterInfo, http::reports::ClusterReport};

use crate::harness::{Process, Site, ask, eventually, free_ports, signal, this_program};

/// The machines of a cluster file, each with a folder. They share this host's address.
pub struct Machines {
    pub sites: Vec<Site>,
    /// The file with which the first three began.
    pub first_file: String,
}

impl Machines {
    /// The file names the first three. None of them is up.
    pub fn new(most: usize) -> Machines {
        Machines::of_program(most, &this_program())
    }

    pub fn of_program(most: usize, program: &str) -> Machines {
        let sites: Vec<_> = (0..most).map(|_| Site::new().with_program([program])).collect();
        let (first_file, base_port) = (sites[0].beside("cluster.toml"), free_ports().to_string());
        let hosts = "127.0.0.1,127.0.0.1,127.0.0.1";
        Process::start(
            &[program, "init-cluster", hosts, "--base-port", &base_port, "--out", &first_file].map(String::from),
        )
        .ends_with(0, "Wrote");
        Machines { sites, first_file }
    }

    pub fn found(most: usize) -> (Machines, Vec<Process>, ClusterInfo) {
        Machines::new(most).begin()
    }

    pub fn begin(self) -> (Machines, Vec<Process>, ClusterInfo) {
        let mut ups: Vec<_> = (0..3).map(|number| self.start(number, &self.first_file)).collect();
        self.sites[0].init();
        let [info, ..] = [0, 1, 2].map(|number| self.sites[number].ready(&mut ups[number]));
        (self, ups, info)
    }

    pub fn start(&self, number: usize, file: &str) -> Process {
        self.sites[number].run(&format!("up --config {file} --machine m{number} --replace-after-s 2"))
    }

    /// The first file, and for each growth the machines that it adds and the rest of its section.
    pub fn file(&self, name: &str, growths: &[(&[usize], &str)]) -> String {
        let section = |(added, rest): &(&[usize], &str)| {
            let added: Vec<_> =
                added.iter().map(|it| format!("{{ name = \"m{it}\", host = \"127.0.0.1\" }}")).collect();
            format!("\n[[growth]]\nmachines = [{}]\n{rest}\n", added.join(", "))
        };
        let (path, first) = (self.sites[0].beside(name), fs::read_to_string(&self.first_file).unwrap());
        fs::write(&path, first + &growths.iter().map(section).collect::<String>()).unwrap();
        path
    }

    #[track_caller]
    pub fn wait_for_log(&self, number: usize, words: &str) {
        let log = self.sites[number].dir().join(format!("logs/node-{number}.log"));
        eventually(words, || fs::read_to_string(&log).ok()?.contains(words).then_some(()));
    }
}

pub fn shard_count(info: &ClusterInfo) -> usize {
    serde_json::from_str::<ClusterReport>(&ask(info, "GET", "/v1/cluster")).unwrap().shards.len()
}

pub fn a_new_machine_whose_file_has_the_same_totals_in_fewer_growths_takes_the_clusters_layout() {
    let (machines, _ups, info) = Machines::found(4);
    let growths: [(&[usize], _); 3] = [(&[], "shards.stock = 3"), (&[], "shards.orders = 3"), (&[3], "")];
    machines.sites[0].run(&format!("grow --config {}", machines.file("two.toml", &growths[..2]))).ends_with(0, "");
    let _grow = machines.sites[0].run(&format!("grow --config {}", machines.file("three.toml", &growths)));
    let mut up = machines.start(3, &machines.file("other.toml", &[(&[3], "shards = { orders = 3, stock = 3 }")]));

    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");
    let mut own = machines.sites[3].ready(&mut up);
    own.ingress.drain(..3);
    assert_eq!(ask(&own, "GET", "/v1/cluster/shape"), ask(&info, "GET", "/v1/cluster/shape"));
    assert_eq!(ask(&own, "GET", "/taken"), r#"["first"]"#);
}

pub fn a_file_that_is_ahead_of_the_cluster_does_not_grow_it() {
    let (machines, mut ups, info) = Machines::found(3);
    let (shards, ahead) = (shard_count(&info), machines.file("ahead.toml", &[(&[], "shards.stock = 3")]));
    ups.remove(2).stop(Signal::SIGTERM);
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();
    let mut up = machines.start(2, &ahead);
    machines.sites[2].ready(&mut up);
    assert_eq!(shard_count(&info), shards);

    machines.sites[0].run(&format!("grow --config {ahead}")).ends_with(0, "");
    assert_eq!(shard_count(&info), shards + 1);
}

pub fn founders_that_are_installed_afresh_with_their_old_file_join_the_cluster_that_has_left_them() {
    let (machines, founders, info) = Machines::found(6);
    ask(&info, "PUT", "/orders/first");
    let grown = machines.file("grown.toml", &[(&[3, 4, 5], r#"without = ["m0", "m1", "m2"]"#)]);
    let _others = [3, 4, 5].map(|number| machines.start(number, &grown));
    machines.sites[0].run(&format!("grow --config {grown}")).ends_with(0, "");
    founders.into_iter().for_each(|up| up.stop(Signal::SIGTERM));

    (0..3).for_each(|number| fs::remove_dir_all(machines.sites[number].dir()).unwrap());
    let mut founders = [0, 1, 2].map(|number| machines.start(number, &machines.first_file));
    assert_eq!(ask(&machines.sites[0].ready(&mut founders[0]), "GET", "/taken"), r#"["first"]"#);
}

pub fn a_machine_that_was_away_while_all_its_peers_were_replaced_rejoins() {
    let (machines, mut ups, info) = Machines::found(6);
    ask(&info, "PUT", "/orders/first");
    ups.remove(0).stop(Signal::SIGTERM);
    let grown = machines.file("grown.toml", &[(&[3, 4, 5], r#"without = ["m1", "m2"]"#)]);
    let _others = [3, 4, 5].map(|number| machines.start(number, &grown));
    let _grow = machines.sites[1].run(&format!("grow --config {grown}"));
    (3..6).for_each(|number| machines.wait_for_log(number, "may vote"));
    for machine in ["m1", "m2"] {
        machines.sites[3].run(&format!("decommission {machine}")).ends_with(0, "");
    }
    ups.into_iter().for_each(|up| up.stop(Signal::SIGTERM));

    let mut up = machines.start(0, &machines.first_file);
    assert_eq!(ask(&machines.sites[0].ready(&mut up), "GET", "/taken"), r#"["first"]"#);
}

pub fn a_machines_old_host_is_refused_for_good_once_it_has_had_a_new_one() {
    let (machines, mut ups, _) = Machines::found(3);
    ups.remove(2).stop(Signal::SIGTERM);
    let text = fs::read_to_string(&machines.first_file).unwrap();
    let (moved, new_host) = (machines.sites[0].beside("moved.toml"), Site::new());
    fs::write(&moved, text.replace(r#""m2", host = "127.0.0.1""#, r#""m2", host = "127.0.0.9""#)).unwrap();
    let mut up = new_host.run(&format!("up --config {moved} --machine m2"));
    new_host.ready(&mut up);
    up.stop(Signal::SIGTERM);

    // The others have never seen the new file, and restart with the old.
    ups.into_iter().for_each(|up| up.stop(Signal::SIGTERM));
    let _ups = [0, 1, 2].map(|number| machines.start(number, &machines.first_file));
    machines.wait_for_log(2, "it knows of a newer host for this machine");
    let mut up = new_host.run(&format!("up --config {moved} --machine m2"));
    assert_eq!(ask(&new_host.ready(&mut up), "PUT", "/orders/first"), "sent");
}

pub fn a_plan_from_before_a_growth_is_brought_up_to_the_data() {
    let site = Site::new();
    let (up, _) = site.up("");
    let (plan, before) = (site.dir().join("plan.json"), fs::read(site.dir().join("plan.json")).unwrap());
    site.run("grow --machines 4 --shards stock=4").ends_with(0, "");
    ask(&site.info(), "PUT", "/orders/first");
    up.stop(Signal::SIGTERM);

    fs::write(plan, before).unwrap();
    let (_up, info) = site.up("");
    assert_eq!((info.nodes.len(), ask(&info, "GET", "/taken")), (4, r#"["first"]"#.into()));
}

pub fn grow_refuses_a_stale_file_and_works_from_the_new_machine() {
    let (machines, _ups, info) = Machines::found(4);
    let (split, shards) = ((&[][..], "shards.stock = 3"), shard_count(&info));
    machines.sites[0].run(&format!("grow --config {}", machines.file("split.toml", &[split]))).ends_with(0, "");
    let stale = machines.file("stale.toml", &[(&[], "shards.orders = 3")]);
    machines.sites[0].run(&format!("grow --config {stale}")).ends_with(1, "it has not grown as this file says");
    assert_eq!(shard_count(&info), shards + 1);

    let grown = machines.file("grown.toml", &[split, (&[3], "")]);
    let mut up = machines.start(3, &grown);
    eventually("it waits", || up.output().contains("has no machine m3 yet; run `grow`").then_some(()));
    machines.sites[3].run(&format!("grow --config {grown}")).ends_with(0, "");
    machines.sites[3].ready(&mut up);
}

pub fn grow_gives_no_new_shard_to_a_machine_that_has_died_and_been_replaced() {
    let site = Site::new();
    let (_up, info) = site.up("--machines 4 --no-restart --replace-after-s 1");
    signal(info.nodes[3].pid, Signal::SIGKILL);
    eventually("its replicas are rebuilt", || (!ask(&info, "GET", "/v1/cluster").contains("node-3")).then_some(()));
    site.run("grow --shards 4").ends_with(1, "a new shard would wait for m3");

    site.run("drain m3").ends_with(0, "");
    site.run("grow --shards 4").ends_with(0, "");
}

pub fn a_new_shard_whose_founder_has_only_just_died_is_started_as_the_command_advises() {
    let site = Site::new();
    let (_up, info) = site.up("--machines 4 --no-restart");
    ask(&info, "PUT", "/orders/first");
    signal(info.nodes[3].pid, Signal::SIGKILL);
    site.run("grow --shards stock=4 --patience-s 3").ends_with(3, "`override` starts it on the others");

    let ClusterReport { shards, .. } = serde_json::from_str(&ask(&info, "GET", "/v1/cluster")).unwrap();
    for shard in shards.iter().filter(|shard| shard.incarnation == 0 && shard.replicas.contains(&"node-3".into())) {
        site.run(&format!("override {} --accept-data-loss", shard.name)).ends_with(0, "");
    }
    site.run("decommission m3").ends_with(0, "");
    site.run(&format!("backup --out {}", site.beside("backup"))).ends_with(0, "Saved");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

pub fn founders_that_have_lost_only_their_folders_begin_no_second_cluster_while_the_first_is_off() {
    let (machines, founders, info) = Machines::found(6);
    ask(&info, "PUT", "/orders/first");
    let grown = machines.file("grown.toml", &[(&[3, 4, 5], r#"without = ["m0", "m1", "m2"]"#)]);
    let others = [3, 4, 5].map(|number| machines.start(number, &grown));
    machines.sites[0].run(&format!("grow --config {grown}")).ends_with(0, "");
    founders.into_iter().chain(others).for_each(|up| up.stop(Signal::SIGTERM));

    (0..3).for_each(|number| fs::remove_dir_all(machines.sites[number].dir()).unwrap());
    let mut founders = [0, 1, 2].map(|number| machines.start(number, &machines.first_file));
    crate::founding::assert_waits_for_init(&machines);
    let _others = [3, 4, 5].map(|number| machines.start(number, &grown));
    assert_eq!(ask(&machines.sites[0].ready(&mut founders[0]), "GET", "/taken"), r#"["first"]"#);
}

pub fn a_second_cluster_that_was_begun_while_the_first_was_off_does_it_no_harm() {
    let (machines, founders, info) = Machines::found(6);
    ask(&info, "PUT", "/orders/first");
    let grown = machines.file("grown.toml", &[(&[3, 4, 5], r#"without = ["m0", "m1", "m2"]"#)]);
    let others = [3, 4, 5].map(|number| machines.start(number, &grown));
    machines.sites[0].run(&format!("grow --config {grown}")).ends_with(0, "");
    (0..3).for_each(|number| machines.sites[3].run(&format!("decommission m{number}")).ends_with(0, ""));
    founders.into_iter().chain(others).for_each(|up| up.stop(Signal::SIGTERM));

    (0..3).for_each(|number| fs::remove_dir_all(machines.sites[number].dir()).unwrap());
    let mut founders = [0, 1, 2].map(|number| machines.start(number, &machines.first_file));
    machines.sites[0].init();
    ask(&machines.sites[0].ready(&mut founders[0]), "PUT", "/orders/second");
    let mut others = [3, 4, 5].map(|number| machines.start(number, &grown));
    for number in [0, 3] {
        machines.wait_for_log(number, "another cluster that was begun with the same file");
    }
    let mut info = machines.sites[3].ready(&mut others[0]);
    info.ingress.drain(..3);
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first"]"#);
}

pub fn a_flipped_bit_in_one_machines_list_of_hosts_ousts_no_other() {
    let (machines, mut ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    ups.remove(0).stop(Signal::SIGTERM);
    let (hosts, address) = (machines.sites[0].dir().join("hosts/node-0"), machines.sites[1].info().nodes[0].listen);
    let (sound, flipped) = (fs::read_to_string(&hosts).unwrap(), format!("127.0.0.3:{}", address.port()));
    assert!(sound.contains(&address.to_string()), "{sound}");
    fs::write(&hosts, sound.replace(&address.to_string(), &flipped)).unwrap();

    let mut up = machines.start(0, &machines.first_file);
    assert_eq!(ask(&machines.sites[0].ready(&mut up), "GET", "/taken"), r#"["first"]"#);
    machines.wait_for_log(0, "the list of hosts is damaged");
}

pub fn a_list_of_hosts_that_is_lost_while_its_node_runs_is_saved_again() {
    let (machines, mut ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    ups.pop().unwrap().stop(Signal::SIGTERM);
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();
    let hosts = machines.sites[0].dir().join("hosts");
    fs::remove_dir_all(&hosts).unwrap();

    // A machine with an empty folder makes a new claim, which the others must save.
    let mut up = machines.start(2, &machines.first_file);
    eventually("the list is saved again", || hosts.join("node-0").exists().then_some(()));
    assert_eq!(ask(&machines.sites[2].ready(&mut up), "GET", "/taken"), r#"["first"]"#);
}

pub fn a_machine_whose_file_is_ahead_of_a_cluster_that_needs_it_gets_in() {
    let (machines, ups, info) = Machines::found(3);
    ask(&info, "PUT", "/orders/first");
    ups.into_iter().for_each(|up| up.stop(Signal::SIGTERM));
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();
    let ahead = machines.file("ahead.toml", &[(&[], "shards.stock = 3")]);
    // Alone, it can only run a draft.
    let mut wiped = machines.start(2, &ahead);
    machines.wait_for_log(2, "booting");

    let _others = [0, 1].map(|number| machines.start(number, &ahead));
    assert_eq!(ask(&machines.sites[2].ready(&mut wiped), "GET", "/taken"), r#"["first"]"#);
    assert!(wiped.output().contains("exists; joining it"), "{}", wiped.output());
    machines.sites[2].run(&format!("grow --config {ahead}")).ends_with(0, "");
}
