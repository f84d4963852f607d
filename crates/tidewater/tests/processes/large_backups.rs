//! Backups that take long enough to be interrupted, or that build on an earlier one.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidewater::ClusterInfo;

use crate::harness::{Process, Site, ask, eventually, http_with_body, leader, signal};

const ECHOES: Range<usize> = 0..200;
const ECHO_BYTES: usize = 60_000;

/// It does not compress.
fn text(number: usize) -> String {
    let mut bytes = vec![0; ECHO_BYTES / 2];
    blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
    hex::encode(bytes)
}

/// The ids are in no order, so that new rows fall between old ones.
fn path(number: usize) -> String {
    format!("/v1/workflows/orders/echo/{}", &text(number)[..16])
}

fn echo(info: &ClusterInfo, numbers: Range<usize>) {
    for number in numbers {
        let (url, body) = (format!("{}{}", info.ingress[0], path(number)), json!(text(number)).to_string());
        eventually("it is echoed", || (http_with_body("PUT", &url, &info.token, &body).0 == 200).then_some(()));
    }
}

fn assert_restores(backup: &str, numbers: Range<usize>) {
    let new = Site::new();
    new.run(&format!("restore --from {backup} --nothing-in-doubt")).ends_with(0, "Restored");
    let (_up, info) = new.up("--flush-ms 0");
    for number in numbers {
        assert!(ask(&info, "GET", &path(number)).contains(&text(number)), "echo {number} has another output");
    }
}

fn chunks_in(backup: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(backup).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension() == Some("rows".as_ref())).collect()
}

fn size(path: &PathBuf) -> usize {
    fs::metadata(path).map_or(0, |it| it.len() as usize)
}

/// Gives how many bytes it wrote.
fn back_up(site: &Site, flags: &str) -> usize {
    let mut backup = site.run(&format!("backup --json {flags}"));
    let (status, output) = (backup.wait(), backup.output());
    assert!(status.success(), "{output}");
    let report: Value = serde_json::from_str(&output[output.rfind('{').unwrap()..]).unwrap();
    report["written_bytes"].as_u64().unwrap() as usize
}

/// Each replica has files of its own, so a backup builds on an earlier one only under the same leader.
fn lead_from_the_preferred_node(site: &Site) {
    site.run("rebalance").ends_with(0, "");
}

/// A cluster whose checkpoints have every echo, and a backup of it.
fn filled(site: &Site) -> (Process, ClusterInfo, String) {
    filled_with(site, "")
}

fn filled_with(site: &Site, flags: &str) -> (Process, ClusterInfo, String) {
    let ((up, info), whole) = (site.up(format!("--flush-ms 0 --shards 1 {flags}").trim()), site.beside("whole"));
    echo(&info, ECHOES);
    lead_from_the_preferred_node(site);
    eventually("the rows are stored", || {
        fs::remove_dir_all(&whole).ok();
        let written = back_up(site, &format!("--out {whole}"));
        (written - chunks_in(&whole).iter().map(size).sum::<usize>() < ECHO_BYTES).then_some(())
    });
    (up, info, whole)
}

/// A backup that is paused with some echoes written, and more to come than it reads ahead.
fn paused_backup(site: &Site, out: &str) -> Process {
    let copied = || chunks_in(out).iter().map(size).sum::<usize>() / ECHO_BYTES;
    eventually("a backup is caught in the middle", || {
        fs::remove_dir_all(out).ok();
        let mut backup = site.run(&format!("backup --json --out {out}"));
        while copied() == 0 {
            assert!(!backup.has_ended() || copied() > 0, "{}", backup.output());
        }
        (!backup.has_ended()).then(|| signal(backup.pid(), Signal::SIGSTOP))?;
        (copied() < ECHOES.len() / 4).then_some(backup)
    })
}

pub fn a_backup_outlasts_a_planned_restart_and_a_crash_of_a_leader() {
    let site = Site::new();
    let _up = filled(&site);
    for is_planned in [true, false] {
        site.wait_for_status(0);
        let (out, info) = (site.beside(&format!("backup-{is_planned}")), site.info());
        let (backup, leader) = (paused_backup(&site, &out), leader(&info, "orders/0"));
        if is_planned {
            site.run(&format!("restart --machine {}", leader.machine)).ends_with(0, "");
        } else {
            signal(leader.pid, Signal::SIGKILL);
        }
        signal(backup.pid(), Signal::SIGCONT);
        backup.ends_with(0, "trying again");
        assert_restores(&out, ECHOES);
    }
}

pub fn a_backup_that_was_killed_is_no_backup_until_the_same_command_has_finished_it() {
    let (site, new) = (Site::new(), Site::new());
    let ((up, ..), out) = (filled(&site), site.beside("backup"));
    let backup = paused_backup(&site, &out);
    site.run(&format!("backup --out {out}")).ends_with(1, "is already running");
    up.stop(Signal::SIGINT);
    signal(backup.pid(), Signal::SIGCONT);
    eventually("it waits for the cluster", || backup.output().contains("trying again").then_some(()));
    drop(backup);
    new.run(&format!("restore --from {out} --nothing-in-doubt")).ends_with(1, "manifest.json");
    site.run(&format!("backup --out {}", site.beside("failed"))).ends_with(4, "check that the cluster is up");
    assert!(!Path::new(&site.beside("failed")).exists());

    let _up = site.up("--flush-ms 0");
    lead_from_the_preferred_node(&site);
    let modified = |path: &PathBuf| fs::metadata(path).unwrap().modified().unwrap();
    let kept = chunks_in(&out).into_iter().max_by_key(size).unwrap();
    let first_written = modified(&kept);
    back_up(&site, &format!("--out {out}"));
    assert_eq!(modified(&kept), first_written);
    assert!(!Path::new(&out).join("unfinished").exists());
    assert_restores(&out, ECHOES);
}

pub fn a_backup_with_a_base_writes_only_new_rows_and_needs_neither_the_base_nor_its_damaged_files() {
    let (site, new) = (Site::new(), Site::new());
    let ((_up, info, first), [second, third]) = (filled(&site), ["second", "third"].map(|name| site.beside(name)));
    let all = 0..ECHOES.end + 10;
    echo(&info, ECHOES.end..all.end);
    eventually("the new rows are stored", || {
        fs::remove_dir_all(&second).ok();
        let written = back_up(&site, &format!("--out {second} --base {first}"));
        assert!(written < ECHOES.len() * ECHO_BYTES / 4, "it wrote {written} bytes");
        let [before, now] = [&first, &second].map(|it| chunks_in(it).iter().map(size).sum::<usize>());
        (now > before + ECHO_BYTES).then_some(())
    });
    fs::remove_dir_all(&first).unwrap();
    assert_restores(&second, all.clone());
    let linked = site.beside("linked");
    let written = back_up(&site, &format!("--out {linked} --base {second} --hard-links --trust-base"));
    assert!(written < ECHOES.len() * ECHO_BYTES / 4, "it wrote {written} bytes");
    assert_restores(&linked, all.clone());

    fs::write(chunks_in(&second).into_iter().max_by_key(size).unwrap(), "corrupt").unwrap();
    new.run(&format!("restore --from {second} --nothing-in-doubt")).ends_with(1, ".rows is damaged");
    assert!(!new.dir().exists());
    site.run(&format!("backup --out {third} --base {second}")).ends_with(0, "its rows are copied again");
    assert_restores(&third, all);

    site.run(&format!("backup --out {}", site.beside(""))).ends_with(1, "which is no part of a backup");
    site.run(&format!("backup --out {first} --base {first}")).ends_with(1, "manifest.json");
}

pub fn a_backup_whose_base_is_from_another_leader_restores_exactly_without_that_base() {
    let site = Site::new();
    let ((_up, info, first), second) = (filled_with(&site, "--no-restart"), site.beside("second"));
    let all = 0..ECHOES.end + 10;
    echo(&info, ECHOES.end..all.end);
    signal(leader(&info, "orders/0").pid, Signal::SIGKILL);
    back_up(&site, &format!("--out {second} --base {first} --hard-links"));
    fs::remove_dir_all(&first).unwrap();
    assert_restores(&second, all);
}
