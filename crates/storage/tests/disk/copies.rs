//! Copying a shard from one store to another, as its files.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tempfile::tempdir;
use tidewater_protocol::{Input, ShardCopy, StoreChange, StoreError};

use crate::host::{Host, SHARD, describe, eventually, flip_byte, live_rows, numbered_files};

fn tables(folder: &Path) -> Vec<PathBuf> {
    numbered_files(&folder.join("settled-store/7"))
}

fn begin(from: &Host, to: &mut Host) -> Box<dyn ShardCopy> {
    to.change(SHARD, StoreChange::BeginInstall);
    from.disk.reader().begin_copy(SHARD).unwrap().expect("the shard was saved")
}

fn send(copy: &mut dyn ShardCopy, most: usize, to: &mut Host) {
    let pieces = std::iter::from_fn(|| copy.next_piece().unwrap()).take(most).collect();
    to.change(SHARD, StoreChange::InstallPieces(pieces));
}

fn finish(mut copy: Box<dyn ShardCopy>, to: &mut Host) {
    send(&mut *copy, usize::MAX, to);
    to.change(SHARD, StoreChange::FinishInstall { head: copy.head() });
}

/// Of several sections.
fn save_a_large_table(host: &mut Host) {
    let keys = Vec::from_iter((0..40_000).map(|row| format!("{}\0{row}", ["beds", "rooms"][row % 2])));
    host.checkpoint("large", &Vec::from_iter(keys.iter().map(|key| (key.as_str(), Some(key.as_str())))));
}

#[test]
fn a_copy_has_the_very_bytes_of_each_table_and_survives_a_restart() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut from, mut to) = (Host::start(source.path()), Host::start(target.path()));
    assert!(from.disk.reader().begin_copy(SHARD).unwrap().is_none());
    save_a_large_table(&mut from);
    from.checkpoint("last", &[("beds\x000", None), ("seat", Some(&"sold".repeat(100_000)))]);
    to.checkpoint("old", &[("a", Some("old"))]);
    finish(begin(&from, &mut to), &mut to);
    drop(to);

    let contents = |folder| Vec::from_iter(tables(folder).into_iter().map(|table| fs::read(table).unwrap()));
    assert!(contents(source.path()) == contents(target.path()));
    assert!(describe(Host::start(target.path()).view("")) == describe(from.view("")));
}

#[test]
fn increments_add_up_to_the_senders_rows_on_a_checkpoint_of_the_receivers_own_and_survive_a_restart() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut from, mut to) = (Host::start(source.path()), Host::start(target.path()));
    from.checkpoint("first", &[("bed", Some("free"))]);
    from.checkpoint("base", &[("seat", Some("held"))]);
    to.checkpoint("base", &[("bed", Some("free")), ("seat", Some("held"))]);
    let changes: [&[_]; 3] =
        [&[("bed", None), ("car", Some("hired")), ("never", None)], &[], &[("seat", Some("sold"))]];
    for (number, rows) in changes.into_iter().enumerate() {
        from.checkpoint(&number.to_string(), rows);
        to.change(SHARD, StoreChange::BeginInstall);
        let mut increment = from.disk.reader().begin_increment(SHARD).unwrap().expect("nothing has been merged");
        send(&mut *increment, usize::MAX, &mut to);
        to.change(SHARD, StoreChange::FinishIncrement { head: increment.head() });
        assert_eq!(describe(to.view("")), describe(from.view("")));
    }
    drop(to);

    let restarted = Host::start(target.path());
    assert_eq!(describe(restarted.view("")), describe(from.view("")));
    assert_eq!(tables(target.path()).len(), 3);
    assert!(restarted.disk.reader().begin_increment(SHARD).unwrap().is_none());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_copy_that_moves_on_from_checkpoint_to_checkpoint_adds_up_to_the_last_though_merges_remove_its_tables() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut from, mut to) = (Host::start(source.path()), Host::start(target.path()));
    let mut random = fastrand::Rng::with_seed(1);
    let mut save = |host: &mut Host, head: usize| {
        let (head, keys) = (head.to_string(), Vec::from_iter((0..head % 7).map(|_| random.u8(..40).to_string())));
        host.checkpoint(&head, &Vec::from_iter(keys.iter().map(|key| (&**key, random.bool().then_some(&*head)))));
    };
    (0..10).for_each(|head| save(&mut from, head));
    let (mut copy, first_table) = (begin(&from, &mut to), tables(source.path()).remove(0));
    for head in 10..100 {
        save(&mut from, head);
        if head % 3 == 0 {
            copy.move_on().unwrap();
            send(&mut *copy, 2, &mut to);
        }
    }
    eventually("a merge has removed it", || !first_table.exists());
    let expected = Vec::from_iter(live_rows(from.view("")));
    from.checkpoint("too late", &[("late", Some("row"))]);
    finish(copy, &mut to);
    assert_eq!((to.view("").head.unwrap(), Vec::from_iter(live_rows(to.view("")))), ("99".into(), expected));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_flipped_byte_anywhere_in_a_table_is_the_senders_damage_and_is_never_sent() {
    let source = tempdir().unwrap();
    let mut from = Host::start(source.path());
    save_a_large_table(&mut from);
    let table = tables(source.path()).remove(0);
    // The last twelve bytes are not read, but made anew.
    for offset in (0..fs::metadata(&table).unwrap().len() as usize - 12).rev().step_by(4_999) {
        flip_byte(&table, offset);
        let mut copy = from.disk.reader().begin_copy(SHARD).unwrap().unwrap();
        let fault = std::iter::from_fn(|| copy.next_piece().transpose()).find_map(Result::err);
        assert!(matches!(fault, Some(StoreError::Damaged { shard: SHARD, .. })), "at byte {offset}");
        assert!(copy.next_piece().is_err(), "the copy went on");
        flip_byte(&table, offset);
    }
}

#[test]
fn a_copy_that_is_not_ready_says_when_it_is() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut from, mut to) = (Host::start(source.path()), Host::start(target.path()));
    save_a_large_table(&mut from);
    let (mut copy, mut pieces) = (begin(&from, &mut to), vec![]);
    loop {
        while !copy.is_ready() {
            from.wait_for(|input| matches!(input, Input::CopyRead { shard: SHARD })).unwrap();
        }
        let Some(piece) = copy.next_piece().unwrap() else { break };
        pieces.push(piece);
    }
    to.change(SHARD, StoreChange::InstallPieces(pieces));
    finish(copy, &mut to);
    assert!(describe(to.view("")) == describe(from.view("")));
}

#[test]
fn a_piece_that_changes_on_its_way_is_found_and_nothing_is_installed() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut from, mut to) = (Host::start(source.path()), Host::start(target.path()));
    save_a_large_table(&mut from);
    to.checkpoint("old", &[("a", Some("old"))]);
    let mut copy = begin(&from, &mut to);
    let mut pieces = Vec::from_iter(std::iter::from_fn(|| Some(Vec::from(copy.next_piece().unwrap()?))));
    pieces[0][40] ^= 1;
    to.disk.change(SHARD, StoreChange::InstallPieces(pieces.into_iter().map(Into::into).collect()));
    to.disk.change(SHARD, StoreChange::FinishInstall { head: copy.head() });
    let mut heard = vec![];
    let hear = |input: &Input| {
        heard.push(matches!(input, Input::Damaged { shard: SHARD, .. }));
        heard.len() == 3
    };
    to.wait_for(hear).unwrap();
    assert_eq!((heard, describe(to.view(""))), (vec![true, false, false], "old: a=old".into()));
}

#[test]
fn a_copy_that_is_given_up_in_the_middle_of_a_table_leaves_no_file() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut from, mut to) = (Host::start(source.path()), Host::start(target.path()));
    from.checkpoint("small", &[("a", Some("1"))]);
    save_a_large_table(&mut from);
    send(&mut *begin(&from, &mut to), 6, &mut to);
    assert_eq!(tables(target.path()).len(), 2);
    to.change(SHARD, StoreChange::BeginInstall);
    assert!(tables(target.path()).is_empty());
}
