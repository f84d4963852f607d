//! Flushes: their order, their delay, trimming, and a write that fails.

use std::{
    fs,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use tempfile::tempdir;
use tidewater_storage::{Disk, DiskConfig, DiskError};

use crate::host::{Host, config, numbered_files};

const MEBIBYTE: usize = 1 << 20;

fn numbers(host: &Host) -> Vec<u64> {
    host.recovered.flushes.iter().map(|(number, _)| *number).collect()
}

#[test]
fn overlapping_flushes_of_all_sizes_come_back_in_order() {
    let folder = tempdir().unwrap();
    let sizes = (0..200).map(|index| 20 + index * 997).chain([64 * MEBIBYTE, 0, 20]);
    let written: Vec<Vec<u8>> = sizes.map(|size| vec![size as u8; size]).collect();
    let mut host = Host::start(folder.path());
    (0..).zip(&written).for_each(|(number, bytes)| host.disk.flush(number, bytes.clone()));
    host.wait_for_flush(202);
    drop(host);

    let host = Host::start(folder.path());
    assert_eq!(host.recovered.next_flush, 203);
    assert_eq!(numbers(&host), Vec::from_iter(0..203));
    assert!(host.recovered.flushes.iter().map(|(_, bytes)| bytes).eq(&written));
}

#[test]
fn a_flush_ends_no_sooner_than_its_delay() {
    let folder = tempdir().unwrap();
    let flush_delay = Duration::from_millis(50);
    let mut host = Host::with(DiskConfig { flush_delay, ..config(folder.path()) }).unwrap();
    let start = Instant::now();
    host.flush(0, b"slow");
    assert!(start.elapsed() >= flush_delay);
}

#[test]
fn a_node_that_stops_during_the_delay_loses_the_flush() {
    let folder = tempdir().unwrap();
    Host::start(folder.path()).flush(0, b"saved");

    let mut host = Host::with(DiskConfig { flush_delay: Duration::from_secs(3600), ..config(folder.path()) }).unwrap();
    host.disk.flush(1, b"unsaved".to_vec());
    std::thread::sleep(Duration::from_millis(50));
    drop(host);

    let host = Host::start(folder.path());
    assert_eq!(host.recovered.flushes, [(0, "saved".into())]);
    assert_eq!(host.recovered.next_flush, 1);
}

#[cfg(target_os = "linux")]
#[test]
fn even_on_tmpfs_a_flush_is_written_without_the_hosts_thread() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let (wake, woken) = mpsc::channel();
    let (mut disk, _) = Disk::open(config(folder.path()), Arc::new(move || _ = wake.send(()))).unwrap();
    disk.flush(0, b"small".to_vec());
    woken.recv_timeout(Duration::from_secs(30)).expect("the flush ends though the host never polls");
    drop(disk);

    assert_eq!(numbers(&Host::start(folder.path())), [0]);
}

#[test]
fn a_trimmed_log_stays_small_and_its_reused_files_bring_nothing_back() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    for number in 0..400 {
        host.flush(number, &vec![7; MEBIBYTE / 4 - 100]);
        host.disk.trim_log(number.saturating_sub(20));
    }
    drop(host);
    assert!(numbered_files(&folder.path().join("flush-log")).len() < 20, "25 segments were written");

    let kept = numbers(&Host::start(folder.path()));
    assert_eq!(kept, Vec::from_iter(368..400), "the segment that holds flush 379 starts at 368");
}

#[test]
fn trimming_everything_keeps_the_numbering() {
    let folder = tempdir().unwrap();
    Host::start(folder.path()).flush(0, b"first life");
    let mut host = Host::start(folder.path());
    host.flush(1, b"second life");
    host.disk.trim_log(2);
    drop(host);

    assert_eq!(Host::start(folder.path()).recovered.next_flush, 2);
}

#[test]
fn a_failed_write_is_never_reported_as_flushed_and_the_failure_sticks() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    fs::remove_dir_all(folder.path().join("flush-log")).unwrap();

    host.disk.flush(0, b"nowhere to go".to_vec());
    assert!(matches!(host.wait_for(|_| true), Err(DiskError::Log(_))));
    assert!(host.disk.take_done(&mut Vec::new()).is_err());
    drop(host);

    Host::start(folder.path()).flush(0, b"working again");
}
