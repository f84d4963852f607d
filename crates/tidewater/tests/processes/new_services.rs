//! A later build has one more service, `returns`.

use std::fs;

use nix::sys::signal::Signal::SIGTERM;

use crate::{
    harness::{Site, ask, eventually},
    membership::Machines,
    reshaping::Crowd,
    shop::HAS_RETURNS,
};

const LACKS_IT: &str = "this build has the service `returns`, and the cluster does not";

fn install_later_build(site: &Site) {
    fs::write(site.beside(HAS_RETURNS), "").unwrap();
}

pub fn a_service_joins_under_load_and_until_then_its_build_is_not_rolled_out() {
    let (machines, mut ups, info) = Machines::found(3);
    let (site, crowd) = (&machines.sites[0], Crowd::gather(&info));
    let grown = machines.file("grown.toml", &[(&[], "shards.returns = 2")]);
    site.run(&format!("grow --config {grown}")).ends_with(1, "the application has no service named `returns`");
    machines.sites.iter().for_each(install_later_build);
    site.run("restart --rolling").ends_with(1, LACKS_IT);
    assert!(!site.log("node-0").contains("handing over"));

    site.run(&format!("grow --config {grown}")).ends_with(0, "placing shards: 7 of 7");
    site.run("restart --rolling").ends_with(0, "restarting m2: 1 of 1");
    crowd.disperse();
    assert_eq!(ask(&info, "PUT", "/returns/first"), "sent");

    // One machine comes back with nothing but the new build and the first file.
    ups.drain(..).for_each(|up| up.stop(SIGTERM));
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();
    let others = [0, 1].map(|number| machines.start(number, &machines.first_file));
    site.wait_for_status(3);
    let mut up = machines.start(2, &machines.first_file);
    assert_eq!(ask(&machines.sites[2].ready(&mut up), "PUT", "/returns/second"), "sent");

    // So it does again, and this time it is the first to be up.
    site.wait_for_status(0);
    others.into_iter().chain([up]).for_each(|up| up.stop(SIGTERM));
    fs::remove_dir_all(machines.sites[2].dir()).unwrap();
    let mut up = machines.start(2, &machines.first_file);
    eventually("it says what it lacks", || up.output().contains("number of shards for `returns`").then_some(()));
    let _others = [0, 1].map(|number| machines.start(number, &machines.first_file));
    assert_eq!(ask(&machines.sites[2].ready(&mut up), "PUT", "/returns/third"), "sent");
}

/// The command is run from the earlier build, so it cannot know.
pub fn a_rollout_of_a_service_that_was_not_added_stops_at_the_first_machine_and_grow_lets_it_go_on() {
    let (machines, _ups, info) = Machines::found(3);
    let sites = &machines.sites;
    sites[..2].iter().for_each(install_later_build);
    sites[2].run("restart --rolling --patience-s 5").ends_with(3, "restarting m0: 0 of 1; node-0 is down");
    machines.wait_for_log(0, LACKS_IT);
    assert!(!sites[1].log("node-1").contains("handing over"));
    assert_eq!(ask(&info, "PUT", "/orders/first"), "sent");

    // The node that is down misses the growth, and must fetch it.
    install_later_build(&sites[2]);
    sites[1]
        .run(&format!("grow --config {}", machines.file("grown.toml", &[(&[], "shards.returns = 1")])))
        .ends_with(0, "");
    sites[1].run("restart --rolling").ends_with(0, "");
    assert_eq!(ask(&info, "PUT", "/returns/first"), "sent");
}

pub fn on_one_host_grow_adds_a_service_by_name_and_the_earlier_build_still_starts() {
    let site = Site::new();
    let (up, info) = site.up("");
    install_later_build(&site);
    site.run("grow --shards retruns=2").ends_with(2, "no service named `retruns`");
    site.run("grow --shards returns=2").ends_with(0, "placing shards: 7 of 7");
    site.run("restart --rolling").ends_with(0, "");
    assert_eq!(ask(&info, "PUT", "/returns/first"), "sent");

    up.stop(SIGTERM);
    fs::remove_file(site.beside(HAS_RETURNS)).unwrap();
    assert_eq!(ask(&site.up("").1, "GET", "/taken"), r#"["first"]"#);
}

pub fn on_one_host_up_adds_a_new_service_to_a_stopped_cluster() {
    let site = Site::new();
    let (up, info) = site.up("");
    ask(&info, "PUT", "/orders/first");
    up.stop(SIGTERM);

    install_later_build(&site);
    let (up, info) = site.up("");
    assert!(up.output().contains("adding the service `returns`, with 3 shards"), "{}", up.output());
    assert_eq!(ask(&info, "PUT", "/returns/second"), "sent");
    site.run("grow --shards returns=4").ends_with(0, "placing shards: 9 of 9");
    assert_eq!(ask(&info, "GET", "/taken"), r#"["first","second"]"#);
}

pub fn a_folder_whose_services_are_neither_more_nor_fewer_than_the_builds_is_refused_and_left_as_it_is() {
    let site = Site::new();
    site.up("").0.stop(SIGTERM);
    let path = site.dir().join("plan.json");
    let renamed = fs::read_to_string(&path).unwrap().replace("stock", "shelves");
    fs::write(&path, &renamed).unwrap();

    site.run("up")
        .ends_with(1, "the data has the service `shelves`, which this build lacks, and this build has `stock`");
    assert_eq!(fs::read_to_string(&path).unwrap(), renamed);
}

pub fn a_backup_from_before_a_service_was_added_is_restored_and_repeats_none_of_its_calls() {
    let (machines, ups, info) = Machines::found(3);
    let (site, later) = (&machines.sites[0], Machines::new(3));
    let [backup, ids] = ["backup", "ids"].map(|name| site.beside(name));
    ask(&info, "PUT", "/orders/first");
    site.run(&format!("backup --out {backup}")).ends_with(0, "Saved");
    ups.into_iter().for_each(|up| up.stop(SIGTERM));
    fs::write(&ids, r#"{"id": "refunded"}"#).unwrap();
    let restore = format!("restore --from {backup} --in-doubt returns/return={ids} --trust-bare-ids --new-workflows");
    let check = |info| {
        assert_eq!(ask(info, "GET", "/taken"), r#"["first"]"#);
        assert_eq!(["refunded", "new"].map(|id| ask(info, "PUT", &format!("/returns/{id}"))), ["resolved", "sent"]);
    };

    let alone = Site::new();
    install_later_build(&alone);
    alone.run(&restore).ends_with(0, "Restored");
    let (_up, on_one_host) = alone.up("");
    check(&on_one_host);

    later.sites.iter().for_each(install_later_build);
    let restore_on =
        |number: usize, file: &str| later.sites[number].run(&format!("{restore} --config {file} --machine m{number}"));
    restore_on(0, &later.first_file).ends_with(1, "add the number of shards for `returns`");
    let file = later.file("grown.toml", &[(&[], "shards.returns = 2")]);
    let mut refused = restore_on(0, &file);
    refused.wait();
    let mark = refused.output().split('`').nth(3).expect("it names the end of the id").to_owned();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("\"\nsecret_file", &format!("{mark}\"\nsecret_file")))
        .unwrap();
    (0..3).for_each(|number| restore_on(number, &file).ends_with(0, "and then `init` on one machine"));
    let _ups = [0, 1, 2].map(|number| later.start(number, &file));
    later.sites[0].init();
    let on_three = eventually("it is ready", || tidewater::ClusterInfo::read(&later.sites[0].dir()).ok());
    check(&on_three);
}
