//! The folders and the backup that every release since `6fd6bd7e` has written. This is one module for each release.

use old_folders::Site;

use crate::{LODGE, finish, finish_restored, restore_and_finish};

/// The module's name ends with the release's commit.
fn archive(name: &str) -> String {
    format!("{}/{name}", module_path!().rsplit('_').next().unwrap())
}

#[test]
fn a_cluster_on_one_host_finishes_its_runs() {
    finish(&archive("one-host"));
}

#[test]
fn a_cluster_with_a_cluster_file_finishes_its_runs() {
    finish(&archive("cluster-file"));
}

#[test]
fn a_cluster_that_has_grown_on_one_host_finishes_its_runs() {
    finish(&archive("grown"));
}

#[test]
fn a_cluster_that_has_grown_by_its_file_finishes_its_runs() {
    finish(&archive("grown-by-file"));
}

#[test]
fn a_cluster_whose_shards_were_split_finishes_its_runs() {
    finish(&archive("split"));
}

#[test]
fn a_cluster_that_was_killed_with_calls_in_flight_finishes_its_runs() {
    finish(&archive("killed"));
}

#[test]
fn a_cluster_that_keeps_inputs_as_digests_finishes_its_runs() {
    finish(&archive("digests"));
}

#[test]
fn a_backup_is_restored_and_finishes_its_runs() {
    restore_and_finish(&archive("backup"));
}

#[test]
fn a_restored_cluster_repeats_no_call() {
    let (_, outcomes) = finish_restored(&Site::unpack(LODGE, &archive("restored")));
    assert_eq!(outcomes["signal-early"]["output"], "paid 104 go");
}
