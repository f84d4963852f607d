//! Flushes: their order, their delay, trimming, and a write that fails.

use std::{
    fs,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use tempfile::tempdir;
use tidewater_protocol::Recovered;
use tidewater_storage::{Disk, DiskConfig, DiskError};

use crate::host::{Host, config, eventually, numbered_files};

const MEBIBYTE: usize = 1 << 20;

fn incompressible(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(7).fill(&mut bytes);
    bytes
}

fn numbers(host: &Host) -> Vec<u64> {
    host.recovered.flushes.iter().map(|(number, _)| *number).collect()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn overlapping_flushes_of_all_sizes_come_back_in_order() {
    let folder = tempdir().unwrap();
    let sizes = (0..200).map(|index| 20 + index * 997).chain([64 * MEBIBYTE, 0, 20]);
    let written: Vec<Vec<u8>> =
        sizes.map(|size| if size % 2 == 0 { incompressible(size) } else { vec![size as u8; size] }).collect();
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
fn flushes_come_back_whether_or_not_each_was_compressed() {
    let folder = tempdir().unwrap();
    let written: Vec<Vec<u8>> =
        (0..6).map(|number| vec![number as u8; [10_000, 100_000, 400_000][number / 2]]).collect();
    let mut host = Host::start(folder.path());
    for (number, bytes) in (0..).zip(&written) {
        let compresses = number % 2 == 0;
        host.disk.set_compression(compresses);
        host.disk.flush(number, bytes.clone());
        host.wait_for_flush(number);
        assert_eq!(host.disk.take_written_bytes() < bytes.len() as u64, compresses);
    }
    drop(host);

    assert!(Host::start(folder.path()).recovered.flushes.iter().map(|(_, bytes)| bytes).eq(&written));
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

/// Runs a test with threads and with io_uring, on the disk and on tmpfs.
fn in_every_way(test: impl Fn(&dyn Fn(Duration) -> Host) + Sync) {
    let parents = [std::env::temp_dir(), "/dev/shm".into()];
    std::thread::scope(|scope| {
        for (parent, uses_ring) in parents.iter().filter(|it| it.exists()).flat_map(|it| [(it, false), (it, true)]) {
            let (folder, test) = (tempfile::tempdir_in(parent).unwrap(), &test);
            scope.spawn(move || {
                let open = |flush_delay| Host::with(DiskConfig { flush_delay, ..config(folder.path()) }).unwrap();
                test(&|delay| open(delay).with_ring_if(uses_ring))
            });
        }
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn flushes_that_overlap_across_recycled_segments_are_all_found_again() {
    let noise = incompressible(300_000);
    let content =
        |number: u64| noise[number as usize..][..number as usize * if number % 16 < 8 { 50 } else { 900 }].to_vec();
    in_every_way(|open| {
        let mut host = open(Duration::from_millis(1));
        for batch in (0..320).step_by(16) {
            (batch..batch + 16).for_each(|number| host.disk.flush(number, content(number)));
            host.wait_for_flush(batch + 15);
            host.disk.trim_log(batch.min(250));
        }
        drop(host);

        let Recovered { flushes, next_flush, damaged_at, .. } = open(Duration::ZERO).recovered;
        assert!((next_flush, damaged_at) == (320, None) && (1..=250).contains(&flushes[0].0));
        assert!(flushes.iter().all(|(number, bytes)| *bytes == content(*number)));
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_delay_holds_back_both_the_end_of_a_flush_and_its_bytes() {
    let delay = Duration::from_millis(400);
    in_every_way(|open| {
        let mut host = open(delay);
        // A thread writes the first flush, while the segment is being opened for the ring.
        host.flush(0, b"first");
        let start = Instant::now();
        host.flush(1, b"second");
        assert!(start.elapsed() >= delay);

        let start = Instant::now();
        host.disk.flush(2, b"unsaved".to_vec());
        drop(host);
        assert!(start.elapsed() >= delay || numbers(&open(Duration::ZERO)) == [0, 1]);
    });
}

#[test]
fn the_delay_applies_to_the_stores_syncs_too() {
    let (folder, flush_delay) = (tempdir().unwrap(), Duration::from_millis(50));
    let mut host = Host::with(DiskConfig { flush_delay, ..config(folder.path()) }).unwrap();
    let start = Instant::now();
    host.checkpoint("head", &[("seat", Some("held"))]);
    assert!(start.elapsed() >= 2 * flush_delay, "a file is synced, and then its name");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn spare_segments_are_removed_once_the_log_has_gone_quiet() {
    let folder = tempdir().unwrap();
    let segments = || numbered_files(&folder.path().join("flush-log")).len();
    let mut host = Host::start(folder.path());
    let bytes = incompressible(3 * MEBIBYTE);
    (0..12).for_each(|number| host.flush(number, &bytes));
    assert!(segments() >= 12);
    host.disk.trim_log(11);
    eventually("only the last segment and those ahead of it are left", || segments() <= 5);
    (12..20).for_each(|number| host.flush(number, &bytes));
    drop(host);

    assert_eq!(numbers(&Host::start(folder.path())), Vec::from_iter(11..20));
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
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_trimmed_log_stays_small_and_its_reused_files_bring_nothing_back() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let bytes = incompressible(MEBIBYTE / 4 - 100);
    for number in 0..400 {
        host.flush(number, &bytes);
        host.disk.trim_log(number.saturating_sub(20));
    }
    drop(host);
    assert!(numbered_files(&folder.path().join("flush-log")).len() < 20, "25 segments were written");

    let kept = numbers(&Host::start(folder.path()));
    assert_eq!(kept, Vec::from_iter(368..400), "the segment that holds flush 379 starts at 368");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn many_trimmed_segments_are_noted_so_that_a_crash_may_leave_any_of_them() {
    let folder = tempdir().unwrap();
    let (log, bytes) = (folder.path().join("flush-log"), incompressible(3 * MEBIBYTE));
    let mut host = Host::start(folder.path());
    (0..9).for_each(|number| host.flush(number, &bytes));
    let survivors = [2, 5].map(|segment| numbered_files(&log).remove(segment)).map(|it| (fs::read(&it).unwrap(), it));
    host.disk.trim_log(7);
    drop(host);
    assert!(log.join("trimmed-below-7").exists() && numbered_files(&log)[0].ends_with("000000000007"));

    survivors.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    let host = Host::start(folder.path());
    assert_eq!((numbers(&host), host.recovered.damaged_at), (vec![7, 8], None));
    assert!(!log.join("trimmed-below-7").exists());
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
