//! The settled store: checkpoints, installs, merges and damage.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use tempfile::tempdir;
use tidewater_protocol::{Input, ShardId, StoreChange, StoreError};

use crate::host::{Host, SHARD, bytes, checkpoint, describe, eventually, flip_byte, live_rows, numbered_files};

fn tables(folder: &Path) -> Vec<PathBuf> {
    numbered_files(&folder.join("settled-store/7"))
}

fn stage(host: &mut Host, key: &str) {
    host.change(SHARD, StoreChange::InstallRows(vec![(bytes(key), bytes("staged"))]));
}

#[test]
fn checkpoints_change_rows_and_head_of_their_own_shard_and_survive_a_restart() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    assert_eq!(describe(host.view("")), "none:");
    host.checkpoint("first", &[("a", Some("1")), ("b", Some("1")), ("c", Some(""))]);
    host.checkpoint("second", &[("a", None), ("b", Some("2"))]);
    host.checkpoint("third", &[]);
    host.change(ShardId(8), checkpoint("neighbour", &[("b", Some("theirs"))]));
    drop(host);

    let host = Host::start(folder.path());
    assert_eq!(host.recovered.heads, [(SHARD, bytes("third")), (ShardId(8), bytes("neighbour"))]);
    assert_eq!((host.get("a"), host.get("b")), (None, Some("2".into())));
    assert_eq!(describe(host.view("")), "third: b=2 c=");
    assert_eq!(describe(host.view("c")), "third: c=");
}

#[test]
fn many_shards_that_change_at_once_keep_their_order_and_are_each_set_aside_whole() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let shards = (0..12).map(ShardId);
    for round in ["1", "2", "3"] {
        shards.clone().for_each(|shard| host.disk.change(shard, checkpoint(round, &[("last", Some(round))])));
    }
    shards
        .clone()
        .for_each(|shard| host.disk.change(shard, StoreChange::SetAside { why: "a verdict".into(), log: bytes("") }));
    let mut answers = 0;
    host.wait_for(|input| {
        answers += usize::from(matches!(input, Input::Stored { .. }));
        answers == 4 * shards.len()
    })
    .unwrap();

    assert!(shards.clone().all(|shard| describe(host.disk.reader().view(shard, b"").unwrap()) == "3: last=3"));
    let items = fs::read_dir(folder.path().join("set-aside")).unwrap();
    assert!(items.map(|item| numbered_files(&item.unwrap().path()).len()).eq([3; 12]));
    assert_eq!(host.disk.set_aside().unwrap().items, 12);
}

#[test]
fn an_install_replaces_everything_at_once_and_an_earlier_view_does_not_notice() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("old", &[("a", Some("old"))]);
    let earlier = host.view("");
    host.change(SHARD, StoreChange::BeginInstall);
    stage(&mut host, "abandoned");
    host.change(SHARD, StoreChange::BeginInstall);
    stage(&mut host, "b");
    host.checkpoint("meanwhile", &[("z", Some("old"))]);
    stage(&mut host, "c");
    assert_eq!(describe(host.view("")), "meanwhile: a=old z=old");

    host.change(SHARD, StoreChange::FinishInstall { head: bytes("new") });
    assert_eq!(describe(host.view("")), "new: b=staged c=staged");
    assert_eq!(tables(folder.path()).len(), 1);
    assert_eq!(describe(earlier), "old: a=old");
    drop(host);
    assert_eq!(describe(Host::start(folder.path()).view("")), "new: b=staged c=staged");
}

#[test]
fn a_restart_forgets_an_unfinished_install() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("old", &[("a", Some("old"))]);
    host.change(SHARD, StoreChange::BeginInstall);
    stage(&mut host, "b");
    drop(host);

    assert_eq!(describe(Host::start(folder.path()).view("")), "old: a=old");
    assert_eq!(tables(folder.path()).len(), 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_run_too_large_for_one_table_reads_as_one() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let key = |index: usize| format!("{index:07}");
    host.change(SHARD, StoreChange::BeginInstall);
    host.change(SHARD, StoreChange::InstallRows((0..600_000).map(|index| (key(index).into(), "v".into())).collect()));
    host.change(SHARD, StoreChange::FinishInstall { head: bytes("large") });

    assert_eq!(tables(folder.path()).len(), 2);
    assert!([0, 499_999, 500_000, 599_999].iter().all(|&index| host.get(&key(index)).is_some()));
    assert_eq!(host.view(&key(499_990)).entries.count(), 100_010);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn through_merges_and_restarts_the_store_agrees_with_a_map() {
    let folder = tempdir().unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let mut host = Host::start(folder.path());
    let mut expected = BTreeMap::new();
    // A long shared prefix, and a first run large enough to lie beneath the merges that follow.
    let keys: Vec<String> = (0..3000).map(|index| format!("a-prefix-of-sixteen/{index}")).collect();
    for round in 0..150 {
        let value = format!("{round:0900}");
        let count = if round == 0 { 3000 } else { random.usize(..60) };
        let pick = |_| (keys[random.usize(..keys.len())].as_str(), random.bool().then_some(value.as_str()));
        let rows: Vec<_> = (0..count).map(pick).collect();
        host.checkpoint("head", &rows);
        expected.extend(rows.iter().map(|(key, value)| (*key, value.map(String::from))));
        if round % 40 == 23 {
            drop(host);
            host = Host::start(folder.path());
        }
        let live = expected.iter().filter_map(|(key, value)| Some((bytes(key), bytes(value.as_ref()?))));
        assert!(live_rows(host.view("")).eq(live), "round {round}");
    }
    assert!(keys.iter().all(|key| host.get(key) == expected.get(key.as_str()).cloned().flatten()));
    eventually("merges leave few tables", || tables(folder.path()).len() < 48);
}

#[test]
fn merging_frees_deleted_rows_along_with_the_marks_that_deleted_them() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    for key in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        host.checkpoint("added", &[(key, Some("brief"))]);
        host.checkpoint("deleted", &[(key, None)]);
    }
    eventually("no table is left", || tables(folder.path()).is_empty());
    assert_eq!(describe(host.view("")), "deleted:");
}

#[test]
fn the_space_of_deleted_rows_comes_back_though_no_later_checkpoint_fills_their_tier() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let keys: Vec<String> = (0..20_000).map(|_| format!("{:032x}", fastrand::u128(..))).collect();
    let added: Vec<_> = keys.iter().map(|key| (key.as_str(), Some(key.as_str()))).collect();
    let deleted: Vec<_> = keys[1..].iter().map(|key| (key.as_str(), None)).collect();
    host.checkpoint("added", &added);
    host.checkpoint("deleted", &deleted);
    let bytes_held = || tables(folder.path()).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
    eventually("only the last row takes space", || bytes_held() < 10_000);
    assert_eq!(describe(host.view("")), format!("deleted: {0}={0}", keys[0]));
}

fn host_with_a_damaged_seat(folder: &Path) -> Host {
    let mut host = Host::start(folder);
    host.checkpoint("first", &[("seat", Some("free"))]);
    host.checkpoint("second", &[("seat", Some(&"sold".repeat(5000)))]);
    drop(host);
    flip_byte(&tables(folder)[1], 100);
    Host::start(folder)
}

#[test]
fn a_damaged_row_is_an_error_of_its_own_shard_and_never_an_older_value() {
    let folder = tempdir().unwrap();
    let mut host = host_with_a_damaged_seat(folder.path());
    assert!(matches!(host.disk.reader().get(SHARD, b"seat"), Err(StoreError::Damaged { shard: SHARD, .. })));
    assert!(matches!(host.disk.reader().view(SHARD, b""), Err(StoreError::Damaged { shard: SHARD, .. })));

    host.change(ShardId(8), checkpoint("other", &[("room", Some("held"))]));
    assert_eq!(describe(host.disk.reader().view(ShardId(8), b"").unwrap()), "other: room=held");
}

#[test]
fn a_shard_whose_checkpoint_met_damage_saves_no_later_one_until_an_install() {
    let folder = tempdir().unwrap();
    let mut host = host_with_a_damaged_seat(folder.path());
    // A deletion looks for the row beneath it.
    host.disk.change(SHARD, checkpoint("third", &[("seat", None)]));
    host.disk.change(SHARD, StoreChange::BeginInstall);
    host.disk.change(SHARD, checkpoint("fourth", &[("zone", Some("east"))]));
    let mut heard = vec![];
    let hear = |input: &Input| {
        heard.push(matches!(input, Input::Damaged { shard: SHARD, .. }));
        heard.len() == 4
    };
    host.wait_for(hear).unwrap();
    assert_eq!(heard, [true, false, false, false], "the damage is told ahead of every answer");
    assert_eq!(describe(host.view("z")), "second:");

    host.change(SHARD, StoreChange::FinishInstall { head: bytes("empty") });
    host.checkpoint("fifth", &[("seat", Some("held"))]);
    drop(host);
    assert_eq!(describe(Host::start(folder.path()).view("")), "fifth: seat=held");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_inspection_finds_a_flipped_byte_in_rows_index_or_filter_though_nobody_reads_them() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let rows = (0..30_000).map(|index| (format!("{index:07}").into(), "v".into()));
    host.change(SHARD, StoreChange::BeginInstall);
    host.change(SHARD, StoreChange::InstallRows(rows.collect()));
    host.change(SHARD, StoreChange::FinishInstall { head: bytes("installed") });
    drop(host);
    let table = tables(folder.path()).remove(0);
    let sound = fs::read(&table).unwrap();

    // The last few thousand bytes are checked whenever a table is opened.
    for offset in (0..sound.len() - 8_192).step_by(3_001) {
        flip_byte(&table, offset);
        let mut host = Host::start(folder.path());
        host.disk.inspect_tables().unwrap();
        host.wait_for(|input| matches!(input, Input::Damaged { shard: SHARD, .. })).unwrap();
        drop(host);
        fs::write(&table, &sound).unwrap();
    }
}

#[test]
fn a_shard_is_unchecked_from_the_start_until_its_tables_are_found_sound_or_replaced() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let rows = (0..30_000).map(|index| (format!("{index:07}").into(), "v".into()));
    host.change(SHARD, StoreChange::BeginInstall);
    host.change(SHARD, StoreChange::InstallRows(rows.collect()));
    host.change(SHARD, StoreChange::FinishInstall { head: bytes("installed") });
    drop(host);

    let mut host = Host::start(folder.path());
    assert!(host.disk.reader().is_unchecked(SHARD));
    host.disk.inspect_tables().unwrap();
    let began = std::time::Instant::now();
    while host.disk.reader().is_unchecked(SHARD) {
        assert!(began.elapsed().as_secs() < 60, "sound tables are never found so");
        std::thread::yield_now();
    }
    drop(host);

    flip_byte(&tables(folder.path()).remove(0), 40);
    let mut host = Host::start(folder.path());
    host.disk.inspect_tables().unwrap();
    host.wait_for(|input| matches!(input, Input::Damaged { shard: SHARD, .. })).unwrap();
    host.checkpoint("unsaved", &[]);
    assert!(host.disk.reader().is_unchecked(SHARD));
    start_over(&mut host);
    assert!(!host.disk.reader().is_unchecked(SHARD));
}

/// Shards are read one after another, so in one of the two rounds the sound one's end shows that the other's has come.
#[test]
fn a_shard_with_rot_is_still_unchecked_when_the_reading_has_gone_past_it() {
    for (rotten, sound) in [(SHARD, ShardId(8)), (ShardId(8), SHARD)] {
        let folder = tempdir().unwrap();
        let mut host = Host::start(folder.path());
        for shard in [SHARD, ShardId(8)] {
            let rows = (0..30_000).map(|index| (format!("{index:07}").into(), "v".into()));
            host.change(shard, StoreChange::BeginInstall);
            host.change(shard, StoreChange::InstallRows(rows.collect()));
            host.change(shard, StoreChange::FinishInstall { head: bytes("installed") });
        }
        drop(host);

        flip_byte(&numbered_files(&folder.path().join(format!("settled-store/{}", rotten.0))).remove(0), 40);
        let mut host = Host::start(folder.path());
        host.disk.inspect_tables().unwrap();
        eventually("the sound shard is found so", || !host.disk.reader().is_unchecked(sound));
        assert!(host.disk.reader().is_unchecked(rotten));
    }
}

fn start_over(host: &mut Host) {
    host.change(SHARD, StoreChange::SetAside { why: "a verdict".into(), log: bytes("entries") });
    host.change(SHARD, StoreChange::BeginInstall);
    host.change(SHARD, StoreChange::FinishInstall { head: bytes("empty") });
}

fn checkpoint_until_damaged(host: &mut Host) {
    (0..20).for_each(|_| host.disk.change(SHARD, checkpoint("later", &[("room", Some("held"))])));
    let (mut answers, mut is_damaged) = (0, false);
    let hear = |input: &Input| {
        answers += usize::from(matches!(input, Input::Stored { .. }));
        is_damaged |= matches!(input, Input::Damaged { shard: SHARD, .. });
        is_damaged && answers == 20
    };
    host.wait_for(hear).expect("the node's other shards go on");
}

#[test]
fn what_is_set_aside_is_never_read_until_it_is_put_back_with_its_log() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("first", &[("seat", Some("sold"))]);
    start_over(&mut host);
    drop(host);
    let host = Host::start(folder.path());
    assert_eq!((describe(host.view("")), host.disk.set_aside().unwrap().items), ("empty:".into(), 1));
    drop(host);

    fs::remove_dir_all(folder.path().join("settled-store/7")).unwrap();
    fs::rename(folder.path().join("set-aside/001-shard-7"), folder.path().join("settled-store/7")).unwrap();
    let host = Host::start(folder.path());
    assert_eq!((describe(host.view("")), host.disk.set_aside()), ("first: seat=sold".into(), None));
    assert_eq!(host.recovered.put_back, [(SHARD, bytes("entries"))]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_whose_folder_is_lost_is_damaged_once_and_can_then_be_saved_again() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("first", &[("seat", Some("sold"))]);
    fs::remove_dir_all(folder.path().join("settled-store/7")).unwrap();
    checkpoint_until_damaged(&mut host);
    start_over(&mut host);
    host.checkpoint("again", &[("seat", Some("sold"))]);
    assert_eq!(describe(host.view("")), "again: seat=sold");

    fs::remove_dir_all(folder.path().join("set-aside")).unwrap();
    eventually("the removal is noticed", || host.disk.set_aside().is_none());
}

#[cfg(target_os = "linux")]
#[test]
fn a_table_that_the_disk_refuses_to_read_is_damage_of_its_own_shard() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("first", &[("seat", Some("sold"))]);
    // A merge opens its tables anew, and reading the start of this file gives the error of a bad sector.
    let table = tables(folder.path()).remove(0);
    fs::remove_file(&table).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", table).unwrap();
    checkpoint_until_damaged(&mut host);
}

#[test]
fn garbage_is_freed_on_another_thread() {
    struct Witness(std::sync::mpsc::Sender<std::thread::ThreadId>);
    impl Drop for Witness {
        fn drop(&mut self) {
            self.0.send(std::thread::current().id()).unwrap();
        }
    }
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    let (witness, freed_on) = std::sync::mpsc::channel();
    host.disk.dispose(Box::new(Witness(witness)));
    assert_ne!(freed_on.recv().unwrap(), std::thread::current().id());
}

#[test]
fn rows_that_are_put_back_under_another_shards_number_are_not_taken_for_its_own() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("first", &[("seat", Some("sold"))]);
    drop(host);
    fs::rename(folder.path().join("settled-store/7"), folder.path().join("settled-store/8")).unwrap();

    let host = Host::start(folder.path());
    assert_eq!(host.recovered.heads, []);
    assert!(folder.path().join("set-aside/001-shard-8/0").exists());
}

/// Where the file system cannot tell what is cached, as on tmpfs, no row is ever cold.
#[cfg(target_os = "linux")]
#[test]
fn a_row_that_has_left_the_page_cache_is_cold_or_right_and_is_at_hand_once_it_has_been_fetched() {
    let folder = tempdir().unwrap();
    let mut host = Host::start(folder.path());
    host.checkpoint("first", &[("seat", Some("free"))]);
    host.checkpoint("second", &[("seat", Some("sold"))]);
    let newer = fs::File::open(&tables(folder.path())[1]).unwrap();
    rustix::fs::fadvise(newer, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let try_get = |host: &Host| host.disk.reader().try_get(SHARD, b"seat").map(|read| read.unwrap().unwrap());
    assert!(try_get(&host).is_none_or(|value| value == "sold"));

    host.disk.fetch(SHARD, bytes("seat"), 5);
    host.wait_for(|input| matches!(input, Input::Fetched { shard: SHARD, ticket: 5 })).unwrap();
    assert_eq!(try_get(&host), Some(bytes("sold")));
}
