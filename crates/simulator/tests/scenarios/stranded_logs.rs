//! A shard's tables are away on every replica, and turn up again. No crash in between may cost the entries that follow them.

use tidewater_protocol::{MILLISECOND, Micros, NodeId, SECOND, Settings};
use tidewater_simulator::{DiskCopy, generated::Operation::*};

use crate::stage::*;

fn save(stage: &mut Stage, id: &str, key: u8) {
    let saved = stage.start(id, [step(ALPHA, [Put(key)])]);
    assert!(stage.await_end(saved).0.is_ok());
}

fn rows(stage: &mut Stage) -> Option<usize> {
    stage.run_for(5 * SECOND);
    stage.scan(ALPHA, "values").ok().map(|rows| rows.len())
}

/// One row is in the tables, and one only in the WALs, which have been trimmed. Gives each replica's disk as it was then.
fn stopped_without_tables() -> (Stage, Vec<(NodeId, DiskCopy)>) {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    for number in 0..600 {
        save(&mut stage, &format!("in-a-table-{number}"), 0);
        stage.run_for(SECOND / 20);
    }
    save(&mut stage, "only-in-the-log", 1);
    let members = stage.members(ALPHA);
    members.iter().for_each(|&node| stage.kill(node));
    let disks = members.iter().map(|&node| (node, stage.copy_disk(node))).collect();
    members.iter().for_each(|&node| stage.lose_tables(node, ALPHA));
    (stage, disks)
}

fn boot_for(stage: &mut Stage, disks: &[(NodeId, DiskCopy)], span: Micros) {
    disks.iter().for_each(|&(node, _)| stage.restart(node));
    stage.run_for(span);
    disks.iter().for_each(|&(node, _)| stage.crash(node));
}

/// Each boot gets a little further than the last.
fn crash_at_each_write(stage: &mut Stage, disks: &[(NodeId, DiskCopy)]) {
    (0..40).map(|count| count * MILLISECOND).chain([10 * SECOND]).for_each(|span| boot_for(stage, disks, span));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn tables_that_turn_up_again_are_joined_to_their_log_with_no_override() {
    let (mut stage, disks) = stopped_without_tables();
    crash_at_each_write(&mut stage, &disks);
    for (node, disk) in disks {
        stage.replace_store(node, disk);
        stage.restart(node);
    }
    assert_eq!(rows(&mut stage), Some(2));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_stranded_log_is_set_aside_before_a_rebuild_replaces_it() {
    let (mut stage, mut disks) = stopped_without_tables();
    for (node, disk) in disks.split_off(1) {
        stage.replace_store(node, disk);
        stage.restart(node);
    }
    crash_at_each_write(&mut stage, &disks);
    assert!(stage.times_set_aside(disks[0].0, ALPHA) > 0);
    assert_eq!(rows(&mut stage), Some(2));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_stranded_log_outlasts_disks_that_fill_at_any_moment_of_a_boot() {
    let (mut stage, disks) = stopped_without_tables();
    for span in (0..40).map(|count| count * MILLISECOND) {
        disks.iter().for_each(|&(node, _)| stage.restart(node));
        stage.run_for(span);
        disks.iter().for_each(|&(node, _)| stage.set_disk_full(node, true));
        stage.run_for(100 * MILLISECOND);
        for &(node, _) in &disks {
            stage.crash(node);
            stage.set_disk_full(node, false);
        }
    }
    for (node, disk) in disks {
        stage.replace_store(node, disk);
        stage.restart(node);
    }
    assert_eq!(rows(&mut stage), Some(2));
}
