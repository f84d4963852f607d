//! Losses at the end of a log, which only a file outside the data folder can show.

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};
use tidewater_protocol::StoreChange;
use tidewater_storage::DiskConfig;

use crate::host::{Host, SHARD, config, numbered_files};

const LAST: &[u8] = b"the last flush";

fn start(machine: &TempDir) -> Host {
    let witness = Some(machine.path().join("witness"));
    Host::with(DiskConfig { witness, ..config(&machine.path().join("data")) }).unwrap()
}

fn copy_files(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten() {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// The folders `earlier-log` and `earlier-witness` are from before the last flush.
fn machine_with_two_flushes() -> TempDir {
    let machine = tempdir().unwrap();
    let mut host = start(&machine);
    copy_files(&machine.path().join("data/flush-log"), &machine.path().join("earlier-log"));
    copy_files(&machine.path().join("witness"), &machine.path().join("earlier-witness"));
    host.flush(0, b"first");
    host.flush(1, LAST);
    machine
}

fn harm_last_flush(machine: &TempDir, harm: fn(&mut Vec<u8>, usize)) {
    let segment = &numbered_files(&machine.path().join("data/flush-log"))[0];
    let mut content = fs::read(segment).unwrap();
    let at = content.windows(LAST.len()).position(|it| it == LAST).unwrap();
    harm(&mut content, at);
    fs::write(segment, content).unwrap();
}

fn zero_last_flush(machine: &TempDir) {
    harm_last_flush(machine, |content, at| content[at..].fill(0));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_log_that_is_cut_short_zeroed_or_old_is_known_for_damaged_and_set_aside_once() {
    let harms: [fn(&TempDir); 3] = [
        |machine| harm_last_flush(machine, Vec::truncate),
        zero_last_flush,
        |machine| copy_files(&machine.path().join("earlier-log"), &machine.path().join("data/flush-log")),
    ];
    for harm in harms {
        let machine = machine_with_two_flushes();
        harm(&machine);
        for _ in 0..2 {
            assert!(start(&machine).recovered.damaged_at.is_some());
            assert_eq!(fs::read_dir(machine.path().join("data/set-aside")).unwrap().count(), 1);
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_data_folder_that_was_away_is_not_judged_by_the_flushes_of_its_stand_in() {
    let machine = machine_with_two_flushes();
    let [data, away] = ["data", "away"].map(|name| machine.path().join(name));
    fs::rename(&data, &away).unwrap();
    let mut stand_in = start(&machine);
    (0..5).for_each(|number| stand_in.flush(number, b"other"));
    drop(stand_in);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&away, &data).unwrap();
    assert_eq!(start(&machine).recovered.damaged_at, None);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_log_that_was_set_aside_for_a_passing_fault_is_whole_when_it_is_put_back() {
    let machine = machine_with_two_flushes();
    let log = machine.path().join("data/flush-log");
    let sound = fs::read(&numbered_files(&log)[0]).unwrap();
    zero_last_flush(&machine);
    let mut host = start(&machine);
    (1..5).for_each(|number| host.flush(number, b"while damaged"));
    drop(host);

    copy_files(&machine.path().join("data/set-aside/001-log"), &log);
    fs::write(&numbered_files(&log)[0], sound).unwrap();
    let recovered = start(&machine).recovered;
    assert_eq!((recovered.next_flush, recovered.damaged_at), (2, None));
}

/// An old copy of the log is put back, and then written by a build that keeps no witness.
fn machine_that_has_left_its_witness() -> TempDir {
    let machine = machine_with_two_flushes();
    copy_files(&machine.path().join("earlier-log"), &machine.path().join("data/flush-log"));
    Host::with(config(&machine.path().join("data"))).unwrap().flush(0, b"caught up");
    machine
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_log_that_has_gone_on_without_its_witness_is_not_judged_by_it() {
    let machine = machine_that_has_left_its_witness();
    for _ in 0..2 {
        assert_eq!(start(&machine).recovered.damaged_at, None);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_log_that_has_gone_on_without_its_witness_gets_a_new_one() {
    let machine = machine_that_has_left_its_witness();
    start(&machine).flush(1, b"upgraded");
    let [log, copy] = ["data/flush-log", "earlier-log"].map(|name| machine.path().join(name));
    copy_files(&log, &copy);
    start(&machine).flush(2, LAST);
    copy_files(&copy, &log);
    assert_eq!(start(&machine).recovered.damaged_at, Some(2));
}

/// The files are also those of a crash during the last flush, after which the log must not count as damaged.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "it passes for a crash")] // Known issue: journal/bugs/log-tail-lost.md
fn a_flush_that_is_zeroed_after_a_power_cut_took_its_witness_is_known_for_damage() {
    let machine = machine_with_two_flushes();
    copy_files(&machine.path().join("earlier-witness"), &machine.path().join("witness"));
    zero_last_flush(&machine);
    assert!(start(&machine).recovered.damaged_at.is_some(), "it passes for a crash");
}

#[test]
fn a_replica_that_sets_the_same_log_aside_at_each_start_leaves_one_item() {
    let machine = tempdir().unwrap();
    let mut host = start(&machine);
    for log in ["stranded", "stranded", "another"] {
        host.change(SHARD, StoreChange::SetAside { why: "its rows are missing".into(), log: log.into() });
    }
    assert_eq!(fs::read_dir(machine.path().join("data/set-aside")).unwrap().count(), 2);
}
