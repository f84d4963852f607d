//! Damage that the cluster can see: one such disk heals, two make the shard wait, and no verdict deletes the only copy.

use tidewater_protocol::{Growth, Message, NodeId, Request, SECOND, Settings, message::ReplicaMessage};
use tidewater_simulator::{DiskCopy, generated::Operation::*};

use crate::stage::*;

fn save(stage: &mut Stage, id: &str, key: u8) {
    let saved = stage.start(id, [step(ALPHA, [Put(key)])]);
    assert!(stage.await_end(saved).0.is_ok());
}

fn never_replacing() -> Stage {
    Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() })
}

fn rows(stage: &mut Stage) -> Option<usize> {
    stage.run_for(5 * SECOND);
    stage.scan(ALPHA, "values").ok().map(|rows| rows.len())
}

/// Three rows are saved, and one overwritten, while one follower is down. Then the power goes, and this many of the other disks are harmed.
fn harm_the_disks_that_hold_the_rows(count: usize, overwrites: usize, harm: impl Fn(&mut Stage, NodeId)) -> Stage {
    let mut stage = never_replacing();
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    stage.kill(followers[1]);
    (0..).zip(["first-row", "second-row", "third-row"]).for_each(|(key, id)| save(&mut stage, id, key));
    for number in 0..overwrites {
        save(&mut stage, &format!("again-{number}"), 0);
        stage.run_for(SECOND / 20);
    }
    [leader, followers[0]].into_iter().for_each(|node| stage.kill(node));
    [leader, followers[0]].into_iter().take(count).for_each(|node| harm(&mut stage, node));
    stage.members(ALPHA).into_iter().for_each(|node| stage.restart(node));
    stage
}

fn flip_a_bit(stage: &mut Stage, node: NodeId) {
    stage.corrupt_log_at(node, b"second-row");
}

#[test]
fn a_shard_with_one_damaged_log_heals_and_is_then_ready_for_another() {
    let mut stage = harm_the_disks_that_hold_the_rows(1, 0, flip_a_bit);
    assert_eq!(rows(&mut stage), Some(3));
    for node in stage.members(ALPHA).into_iter().rev() {
        stage.members(ALPHA).into_iter().for_each(|node| stage.kill(node));
        stage.replace_disk(node, DiskCopy::default());
        stage.members(ALPHA).into_iter().for_each(|node| stage.restart(node));
        assert_eq!(rows(&mut stage), Some(3));
    }
}

/// A folder that was emptied leaves the same mark in its log, which stays until the log has been trimmed.
#[test]
fn damage_that_has_healed_does_not_halt_a_shard_that_is_added_just_before_a_power_cut() {
    let never_trimming = Settings { checkpoint_interval: 3600 * SECOND, ..Settings::default() };
    let mut stage = Stage::on_shared_nodes(3, 1, never_trimming);
    let nodes = stage.nodes();
    (0..).zip(["first-row", "second-row", "third-row"]).for_each(|(key, id)| save(&mut stage, id, key));
    for &node in &nodes[1..] {
        stage.run_for(SECOND);
        stage.kill(node);
        flip_a_bit(&mut stage, node);
        stage.restart(node);
        assert_eq!(rows(&mut stage), Some(3));
    }

    nodes.iter().for_each(|&node| stage.hold_flushes(node));
    stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, nodes[0]).unwrap();
    stage.run_for(SECOND / 2);
    nodes.iter().for_each(|&node| stage.crash(node));
    nodes.iter().for_each(|&node| stage.release_flushes(node));
    nodes.iter().for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
    let added = stage.layout().shard_ids().last().unwrap();
    assert_eq!(stage.status(added).halted, None);
    stage.leader_of(added);
}

/// Each disk's other replicas catch up before the next is damaged. The new shard's cannot, as it has no leader yet.
#[test]
#[should_panic(expected = "it has nothing to lose")] // Known issue: journal/bugs/unfounded-shard-halts.md
fn nor_does_damage_to_a_shard_that_has_never_served() {
    let mut stage =
        Stage::on_shared_nodes(3, 1, Settings { checkpoint_interval: 3600 * SECOND, ..Settings::default() });
    let nodes = stage.nodes();
    (0..).zip(["first-row", "second-row", "third-row"]).for_each(|(key, id)| save(&mut stage, id, key));
    stage.lose_messages(|it| matches!(it, Message::ForReplica { message: ReplicaMessage::RecoveryElection(_), .. }));
    stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, nodes[0]).unwrap();
    for &node in &nodes[1..] {
        stage.run_for(SECOND);
        stage.kill(node);
        flip_a_bit(&mut stage, node);
        stage.restart(node);
        assert_eq!(rows(&mut stage), Some(3));
    }
    stage.lose_messages(|_| false);
    stage.run_for(10 * SECOND);
    let added = stage.layout().shard_ids().last().unwrap();
    let halted = stage.status(added).halted;
    if halted.is_some() {
        assert_eq!(stage.try_override(added), Ok(()));
        stage.await_new_leader(added);
    }
    assert_eq!(halted, None, "it has nothing to lose, and needed an override");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_with_two_damaged_logs_waits_through_any_restart_until_it_is_overridden() {
    let mut stage = harm_the_disks_that_hold_the_rows(2, 0, flip_a_bit);
    assert_eq!(rows(&mut stage), None);
    stage.cut_power(ALPHA);
    assert_eq!(rows(&mut stage), None);

    let ingress = stage.ingress;
    stage.submit(ingress, Request::Override(ALPHA));
    assert!(rows(&mut stage).is_some());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_waits_if_two_replicas_have_lost_the_rows_that_their_logs_follow() {
    let lose = |stage: &mut Stage, node| stage.lose_tables(node, ALPHA);
    assert_eq!(rows(&mut harm_the_disks_that_hold_the_rows(1, 600, lose)), Some(3));
    assert_eq!(rows(&mut harm_the_disks_that_hold_the_rows(2, 600, lose)), None);
}

/// As when an operator makes room on every machine by deleting what looks like old logs.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_waits_if_its_replicas_have_lost_the_logs_that_follow_their_rows() {
    for (count, expected) in [(1, Some(2)), (3, None)] {
        let mut stage = never_replacing();
        save(&mut stage, "in-a-table", 0);
        stage.run_for(6 * SECOND);
        save(&mut stage, "only-in-the-log", 1);
        let members = stage.members(ALPHA);
        members.iter().for_each(|&node| stage.kill(node));
        members.iter().take(count).for_each(|&node| stage.lose_log(node));
        members.iter().for_each(|&node| stage.restart(node));
        assert_eq!(rows(&mut stage), expected);
        stage.cut_power(ALPHA);
        assert_eq!(rows(&mut stage), expected);
    }
}

/// A start begins a segment, so what is left is the log as it was before the power cut.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn or_only_the_newest_files_of_those_logs() {
    for (count, expected) in [(1, Some(2)), (3, None)] {
        let mut stage = Stage::with(Settings { checkpoint_interval: 3600 * SECOND, ..Settings::default() });
        save(&mut stage, "older", 0);
        stage.cut_power(ALPHA);
        stage.await_new_leader(ALPHA);
        save(&mut stage, "newer", 1);
        let members = stage.members(ALPHA);
        members.iter().for_each(|&node| stage.kill(node));
        members.iter().take(count).for_each(|&node| stage.lose_newest_segment(node));
        members.iter().for_each(|&node| stage.restart(node));
        assert_eq!(rows(&mut stage), expected);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn when_all_three_replicas_are_wrongly_found_damaged_what_they_set_aside_brings_everything_back() {
    let mut stage = never_replacing();
    save(&mut stage, "in-a-table", 0);
    stage.run_for(6 * SECOND);
    save(&mut stage, "only-in-the-log", 1);
    let members = stage.members(ALPHA);
    for &node in &members {
        stage.damage_table(node, ALPHA);
        stage.merge_tables(node, ALPHA);
    }
    assert_eq!(rows(&mut stage), None);

    for &node in &members {
        stage.kill(node);
        stage.put_back(node, ALPHA);
    }
    members.iter().for_each(|&node| stage.restart(node));
    stage.run_for(SECOND);
    stage.cut_power(ALPHA);
    assert_eq!(rows(&mut stage), Some(2));
}

#[test]
fn a_replica_that_was_replaced_keeps_nothing_that_its_shard_holds() {
    let mut stage = Stage::quick_to_replace();
    save(&mut stage, "saved", 0);
    for gone in [stage.followers(ALPHA)[0], stage.leader_of(ALPHA)] {
        stage.lose_for_good(ALPHA, gone);
        stage.restart(gone);
        stage.run_for(5 * SECOND);
        assert_eq!(stage.times_set_aside(gone, ALPHA), 0);
    }
}
