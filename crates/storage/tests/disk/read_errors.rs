//! A start while the disk refuses to read the log.

use std::{fs, os::unix::fs::symlink, path::Path};

use tempfile::tempdir;

use crate::host::{Host, config};

/// Reading or writing the start of this file gives `EIO`.
const FAILING: &str = "/proc/self/mem";

fn make_a_log_with_an_unreadable_segment(folder: &Path) {
    drop(Host::start(folder));
    let files = fs::read_dir(folder.join("flush-log")).unwrap().map(|entry| entry.unwrap().path());
    let segment = files.min().unwrap();
    fs::remove_file(&segment).unwrap();
    symlink(FAILING, segment).unwrap();
}

#[test]
fn a_log_is_kept_while_all_of_its_storage_fails() {
    let folder = tempdir().unwrap();
    make_a_log_with_an_unreadable_segment(folder.path());
    symlink(FAILING, folder.path().join("flush-log/probe")).unwrap();
    let error = Host::with(config(folder.path())).err().expect("the node has started without its log");
    assert!(error.is_retryable(), "{error}");
    assert!(!folder.path().join("set-aside").exists());
}

#[test]
fn a_log_with_an_unreadable_segment_on_working_storage_is_set_aside() {
    let folder = tempdir().unwrap();
    make_a_log_with_an_unreadable_segment(folder.path());
    drop(Host::start(folder.path()));
    assert!(folder.path().join("set-aside").exists());
}
