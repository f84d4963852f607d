//! Opening a data folder that is new, in use, another's or damaged.

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};
use tidewater_protocol::ShardId;
use tidewater_storage::{DiskConfig, OpenError};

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

#[test]
fn a_file_in_place_of_the_folder_is_the_operators_to_fix() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(matches!(refusal(config(file.path())), OpenError::Unusable { .. }));
}

#[test]
fn a_folder_that_cannot_be_trusted_starts_empty_and_keeps_files_that_are_not_ours() {
    let damages: [fn(&Path); 2] = [|identity| flip_byte(identity, 20), |identity| fs::remove_file(identity).unwrap()];
    for damage in damages {
        let folder = used_folder();
        fs::write(folder.path().join("notes.txt"), "the operator's").unwrap();
        damage(&folder.path().join("identity"));

        assert!(Host::start(folder.path()).found_nothing());
        assert!(folder.path().join("notes.txt").exists());
    }
}

#[test]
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
        host.change(unlucky, checkpoint("again", &[]));
        drop(host);
        assert_untouched(folder.path());
    }
}
