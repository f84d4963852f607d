//! Opening a data folder that is new, in use, another's or damaged.

use std::{fs, path::Path, sync::Arc};

use tempfile::{TempDir, tempdir};
use tidewater_protocol::ShardId;
use tidewater_storage::{Disk, DiskConfig, OpenError, take_for_lost_if_empty};

use crate::host::{Host, checkpoint, config, describe, flip_byte, numbered_files};

fn used_folder() -> TempDir {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.flush(0, b"record");
    host.checkpoint("head", &[("seat", Some("held"))]);
    folder
}

fn assert_untouched(folder: &Path) {
    let host = Host::start(folder);
    assert_eq!(host.recovered.flushes.len(), 1);
    assert_eq!(describe(host.view("")), "head: seat=held");
}

fn refusal(config: DiskConfig) -> OpenError {
    let error = Host::with(config).err().expect("the folder should be refused");
    assert!(!error.is_retryable());
    error
}

#[test]
fn a_missing_folder_is_created() {
    let parent = tempdir().unwrap();
    assert!(Host::start(&parent.path().join("cluster/node-1")).found_nothing());
}

#[test]
fn a_folder_serves_one_node_at_a_time() {
    let folder = used_folder();
    let holder = Host::start(folder.path());
    assert!(matches!(refusal(config(folder.path())), OpenError::Locked { .. }));
    drop(holder);
    assert_untouched(folder.path());
}

#[test]
fn the_folder_of_another_cluster_or_node_is_refused_and_left_alone() {
    let folder = used_folder();
    let error = refusal(DiskConfig { cluster: "lagoon".into(), ..config(folder.path()) });
    assert!(matches!(error, OpenError::OtherCluster { found, .. } if found == "harbour"));
    let error = refusal(DiskConfig { node: "node-2".into(), ..config(folder.path()) });
    assert!(matches!(error, OpenError::OtherNode { found, .. } if found == "node-1"));
    assert_untouched(folder.path());
}

#[test]
fn a_folder_from_a_later_format_is_refused_and_left_alone() {
    let folder = used_folder();
    let path = folder.path().join("identity");
    let original = fs::read(&path).unwrap();
    let later = "format 9999\nsomething new\n";
    fs::write(&path, format!("{later}{:016x}\n", xxhash_rust::xxh3::xxh3_64(later.as_bytes()))).unwrap();

    assert!(matches!(refusal(config(folder.path())), OpenError::OtherFormat { found: 9999, .. }));
    fs::write(&path, original).unwrap();
    assert_untouched(folder.path());
}

/// Gives the identity that this build wrote.
fn put_in_format(folder: &Path, format: u32) -> String {
    let current = fs::read_to_string(folder.join("identity")).unwrap();
    let earlier = format!("format {format}\ncluster harbour\nnode node-1\n");
    let sealed = format!("{earlier}{:016x}\n", xxhash_rust::xxh3::xxh3_64(earlier.as_bytes()));
    fs::write(folder.join("identity"), sealed).unwrap();
    current
}

#[test]
fn a_folder_in_the_released_format_opens_and_is_stamped_so_that_the_release_refuses_it() {
    for has_rotted in [false, true] {
        let folder = used_folder();
        let (path, current) = (folder.path().join("identity"), put_in_format(folder.path(), 13));
        if has_rotted {
            flip_byte(&path, 20);
        }
        assert_untouched(folder.path());
        assert!(current.starts_with("format 15\n") && fs::read_to_string(path).unwrap() == current);
    }
}

#[test]
fn a_refused_folder_keeps_its_earlier_format() {
    let folder = used_folder();
    put_in_format(folder.path(), 12);
    assert!(matches!(refusal(config(folder.path())), OpenError::OtherFormat { found: 12, .. }));
    put_in_format(folder.path(), 13);
    refusal(DiskConfig { node: "node-2".into(), ..config(folder.path()) });
    assert!(fs::read(folder.path().join("identity")).unwrap().starts_with(b"format 13\n"));
}

#[test]
fn a_file_in_place_of_the_folder_is_the_operators_to_fix() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(matches!(refusal(config(file.path())), OpenError::Unusable { .. }));
}

#[test]
fn a_folder_that_cannot_be_trusted_is_set_aside_and_keeps_files_that_are_not_ours() {
    let damages: [fn(&Path); 3] = [
        |identity| fs::write(identity, "format 1").unwrap(),
        |identity| fs::write(identity, "").unwrap(),
        |identity| fs::remove_file(identity).unwrap(),
    ];
    for damage in damages {
        let folder = used_folder();
        fs::write(folder.path().join("notes.txt"), "the operator's").unwrap();
        damage(&folder.path().join("identity"));

        let host = Host::start(folder.path());
        assert!(host.found_nothing() && host.recovered.damaged_at.is_some());
        assert!(folder.path().join("notes.txt").exists());
        drop(host);
        for (item, part) in [("001-flush-log", "flush-log"), ("002-settled-store", "settled-store")] {
            fs::remove_dir_all(folder.path().join(part)).unwrap();
            fs::rename(folder.path().join("set-aside").join(item), folder.path().join(part)).unwrap();
        }
        assert_untouched(folder.path());
    }
}

/// A kill or a power cut can leave the note that says so without its bytes.
#[test]
fn a_folder_that_was_being_taken_for_lost_at_a_crash_is_not_taken_for_new() {
    let folder = tempdir().unwrap();
    take_for_lost_if_empty(folder.path()).unwrap();
    fs::write(folder.path().join("identity"), "").unwrap();
    take_for_lost_if_empty(folder.path()).unwrap();
    assert_eq!(Host::start(folder.path()).recovered.damaged_at, Some(0));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_identity_that_has_lost_any_one_byte_is_mended_and_costs_nothing() {
    let folder = used_folder();
    let path = folder.path().join("identity");
    let original = fs::read(&path).unwrap();
    for offset in (0..original.len()).rev().step_by(4) {
        flip_byte(&path, offset);
        assert_untouched(folder.path());
    }
    fs::write(&path, original.trim_ascii_end()).unwrap();
    assert_untouched(folder.path());
    assert_eq!(fs::read(&path).unwrap(), original);
}

#[test]
fn an_identity_that_was_edited_to_fit_another_node_stops_the_start() {
    let folder = used_folder();
    let path = folder.path().join("identity");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("node-1", "node-2")).unwrap();
    let error = refusal(DiskConfig { node: "node-2".into(), ..config(folder.path()) });
    assert!(matches!(error, OpenError::EditedIdentity { .. }));
    assert_untouched(folder.path());
}

#[test]
fn a_folder_that_has_gone_is_not_made_anew_nor_is_an_empty_one_taken_for_it() {
    let (parent, used) = (tempdir().unwrap(), used_folder());
    let path = parent.path().join("data");
    let reopen = || Disk::reopen(config(&path), Arc::new(|| ())).map(|(_, recovered)| recovered.flushes.len());
    assert!(reopen().is_err_and(|error| error.is_retryable()) && !path.exists());
    fs::create_dir(&path).unwrap();
    assert!(reopen().is_err_and(|error| error.is_retryable()));
    fs::rename(used.path(), &path).unwrap();
    assert_eq!(reopen().unwrap(), 1);
}

#[test]
#[should_panic(expected = "it waits for data that is gone")] // Known issue: journal/bugs/folder-away.md
fn a_folder_that_was_emptied_for_good_is_told_from_one_whose_files_will_be_put_back() {
    let [deleted, away] = [(); 2].map(|()| {
        let folder = used_folder();
        for path in fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path()) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
        Disk::reopen(config(folder.path()), Arc::new(|| ())).is_ok()
    });
    assert!(!away, "it began anew under files that were to be copied back");
    assert!(deleted, "it waits for data that is gone");
}

#[test]
fn a_log_with_a_flipped_bit_is_kept_whole_and_a_log_that_was_removed_is_missed() {
    let folder = used_folder();
    Host::start(folder.path()).flush(1, b"later");
    let first = &numbered_files(&folder.path().join("flush-log"))[0];
    flip_byte(first, 62);
    let damaged = fs::read(first).unwrap();
    assert_eq!(Host::start(folder.path()).recovered.damaged_at, Some(0));
    assert_eq!(fs::read(&numbered_files(&folder.path().join("set-aside/001-log"))[0]).unwrap(), damaged);

    let folder = used_folder();
    fs::remove_dir_all(folder.path().join("flush-log")).unwrap();
    assert_eq!(Host::start(folder.path()).recovered.damaged_at, Some(0));
}

#[test]
fn the_newest_file_of_a_log_is_missed_once_if_it_is_removed_or_emptied() {
    let slips: [fn(&Path); 2] = [|file| fs::remove_file(file).unwrap(), |file| fs::write(file, "").unwrap()];
    for slip in slips {
        let folder = used_folder();
        Host::start(folder.path()).flush(1, b"later");
        slip(&numbered_files(&folder.path().join("flush-log"))[1]);
        for _ in 0..2 {
            assert_eq!(Host::start(folder.path()).recovered.damaged_at, Some(1));
            assert_eq!(fs::read_dir(folder.path().join("set-aside")).unwrap().count(), 1);
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_cannot_be_trusted_starts_empty_and_the_others_and_the_log_are_kept() {
    let damages: [fn(&Path); 4] = [
        |shard| flip_byte(&shard.join("manifest"), 2),
        |shard| fs::remove_file(shard.join("manifest")).unwrap(),
        |shard| fs::remove_file(&numbered_files(shard)[0]).unwrap(),
        |shard| fs::write(&numbered_files(shard)[0], "half a copy").unwrap(),
    ];
    for damage in damages {
        let (folder, unlucky) = (used_folder(), ShardId(8));
        Host::start(folder.path()).change(unlucky, checkpoint("other", &[("room", Some("held"))]));
        damage(&folder.path().join("settled-store/8"));

        let mut host = Host::start(folder.path());
        assert_eq!(describe(host.disk.reader().view(unlucky, b"").unwrap()), "none:");
        assert!(folder.path().join("set-aside/001-shard-8").exists());
        host.change(unlucky, checkpoint("again", &[]));
        drop(host);
        assert_untouched(folder.path());
    }
}
