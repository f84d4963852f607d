//! A shard may be founded twice under one name: when a cluster is emptied and begun again, or by founders that have lost
//! their disks. Neither life may pass for the other.

use tidewater_protocol::{Event, Loss, NodeId, NotOverridden, Request, SECOND, Settings, ShardId};
use tidewater_simulator::{DiskCopy, generated::Operation::*};

use crate::stage::*;

fn save(stage: &mut Stage, name: &str, rows: u8) {
    for row in 0..rows {
        let saved = stage.start(&format!("{name}-{row}"), [step(ALPHA, [Put(row)])]);
        assert!(stage.await_end(saved).0.is_ok());
    }
    stage.run_for(SECOND);
}

fn begin_afresh(stage: &mut Stage, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| stage.kill(node));
    nodes.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
    nodes.iter().for_each(|&node| stage.restart(node));
    stage.init();
    stage.run_for(5 * SECOND);
    stage.stop_init();
}

/// The first life saves twenty rows, and the second three. Then one replica gets its disk from the first, and it alone
/// restarts, or all three do. Either life may have drawn the higher term, so the story is told at several times.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_disk_from_an_earlier_life_replaces_nothing_and_is_not_replaced() {
    for (seconds, all_restart) in (0..4).flat_map(|seconds| [(seconds, false), (seconds, true)]) {
        let mut stage = Stage::on_three_machines();
        let (nodes, stranger) = (stage.nodes(), stage.followers(ALPHA)[0]);
        save(&mut stage, "first", 20);
        stage.run_for(seconds * SECOND);
        let earlier = stage.copy_disk(stranger);
        begin_afresh(&mut stage, &nodes);
        save(&mut stage, "second", 3);

        let (present, members) = (stage.copy_disk(stranger), stage.members(ALPHA));
        members.iter().filter(|&&node| all_restart || node == stranger).for_each(|&node| stage.kill(node));
        stage.replace_disk(stranger, earlier);
        members.iter().for_each(|&node| stage.restart(node));
        stage.run_for(5 * SECOND);
        let status = stage.status(ALPHA);
        assert_eq!((status.diverged, status.halted), (vec![stranger], Some(Loss::HeldElsewhere)));

        stage.kill(stranger);
        stage.replace_disk(stranger, present);
        stage.restart(stranger);
        stage.run_for(5 * SECOND);
        assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 3);
    }
}

#[test]
fn no_two_lives_give_a_run_the_same_id() {
    let mut stage = Stage::on_three_machines();
    let (nodes, first) = (stage.nodes(), stage.status(HOME).incarnation);
    begin_afresh(&mut stage, &nodes);
    assert_ne!(stage.status(HOME).incarnation, first);
}

/// An override gives up the commits of lower terms, but only in its own life.
#[test]
fn an_override_in_an_earlier_life_gives_up_nothing_of_the_present_one() {
    let mut stage = Stage::on_three_machines();
    let (nodes, stranger, late) = (stage.nodes(), stage.followers(ALPHA)[0], stage.followers(ALPHA)[1]);
    stage.cut_power(ALPHA);
    stage.kill(late);
    stage.ingress = stranger;
    stage.run_for(2 * SECOND);
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    stage.await_new_leader(ALPHA);
    stage.restart(late);
    stage.run_for(2 * SECOND);
    let (earlier, earlier_term) = (stage.copy_disk(stranger), stage.status(ALPHA).incarnation);
    while stage.status(ALPHA).incarnation >= earlier_term {
        begin_afresh(&mut stage, &nodes);
    }
    save(&mut stage, "second", 3);

    let members = stage.members(ALPHA);
    members.iter().for_each(|&node| stage.kill(node));
    stage.replace_disk(stranger, earlier);
    members.iter().for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
    let status = stage.status(ALPHA);
    assert_eq!((status.leader, status.diverged, status.halted), (None, vec![stranger], Some(Loss::HeldElsewhere)));
    assert!(matches!(stage.try_override(ALPHA), Err(NotOverridden::Conflict { .. })));

    begin_afresh(&mut stage, &[stranger]);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 3);
}

/// In its own life the stranger had moved to two spare nodes. In the present one, the first of those has been a member and
/// has retired, and the second has never had a replica. So neither holds anything to object with.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_disk_from_an_earlier_life_finds_no_voters_among_nodes_that_hold_nothing() {
    let mut stage = Stage::quick_to_replace();
    let (nodes, stranger, followers) = (stage.nodes(), stage.leader_of(ALPHA), stage.followers(ALPHA));
    followers.iter().for_each(|&node| stage.lose_for_good(ALPHA, node));
    let (earlier, earlier_term) = (stage.copy_disk(stranger), stage.status(ALPHA).incarnation);
    while stage.status(ALPHA).incarnation >= earlier_term {
        begin_afresh(&mut stage, &nodes);
    }
    stage.kill(followers[0]);
    stage.await_event(|event| matches!(event, Event::Trusted { shard: ALPHA }));
    stage.run_for(2 * SECOND);
    stage.restart(followers[0]);
    stage.run_for(10 * SECOND);
    save(&mut stage, "second", 3);

    stage.kill(stranger);
    stage.replace_disk(stranger, earlier);
    followers.iter().for_each(|&node| stage.kill(node));
    stage.restart(stranger);
    stage.run_for(2 * SECOND);
    followers.iter().for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
    if let Ok(rows) = stage.scan(ALPHA, "values") {
        assert_eq!(rows.len(), 3, "the earlier life has taken over");
    }

    begin_afresh(&mut stage, &[stranger]);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 3);
}

/// Three of six machines come up without their disks, and they had the coordinator and the shard with the row. Nothing has
/// ever moved or failed over, so the other three have heard no news of either. An operator takes the cluster for new.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn founders_without_their_disks_found_nothing_beside_machines_that_have_served() {
    for all_restart in [false, true] {
        let mut stage = Stage::on_shared_nodes(6, 2, Settings::default());
        let (nodes, founders) = (stage.nodes(), stage.members(ShardId::COORDINATOR));
        let shard = [ALPHA, BETA, GAMMA].into_iter().find(|&it| founders.contains(&stage.leader_of(it))).unwrap();
        let saved = stage.start("saved", [step(shard, [Put(1)])]);
        assert!(stage.await_end(saved).0.is_ok());

        let disks: Vec<_> = founders.iter().map(|&node| (node, stage.copy_disk(node))).collect();
        nodes.iter().filter(|node| all_restart || founders.contains(node)).for_each(|&node| stage.crash(node));
        founders.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
        nodes.iter().for_each(|&node| stage.restart(node));
        stage.init();
        stage.run_for(5 * SECOND);
        assert!(stage.scan(shard, "values").is_err(), "it answers without the row");
        assert_eq!(stage.status(ShardId::COORDINATOR).halted, Some(Loss::LogsEndEarly));

        founders.iter().for_each(|&node| stage.kill(node));
        disks.into_iter().for_each(|(node, disk)| stage.replace_disk(node, disk));
        founders.iter().for_each(|&node| stage.restart(node));
        stage.run_for(5 * SECOND);
        assert_eq!(stage.scan(shard, "values").unwrap().len(), 1);
    }
}

/// Two machines come up without their disks, and the third, which has everything, is off.
#[test]
fn an_override_begins_no_empty_cluster_unless_it_is_told_to() {
    let mut stage = Stage::on_shared_nodes(3, 1, Settings::default());
    save(&mut stage, "first", 3);
    let (off, emptied) = (NodeId(0), [NodeId(1), NodeId(2)]);
    stage.kill(off);
    begin_afresh(&mut stage, &emptied);
    stage.ingress = emptied[0];
    for shard in [ShardId::COORDINATOR, ALPHA] {
        _ = stage.try_override(shard);
        stage.run_for(2 * SECOND);
    }
    assert!(stage.scan(ALPHA, "values").is_err(), "it answers without its rows");

    assert_eq!(stage.try_override(ShardId::COORDINATOR), Err(NotOverridden::WouldBeginEmpty));
    stage.ask(Request::OverrideInDoubt(ShardId::COORDINATOR));
    stage.await_new_leader(ShardId::COORDINATOR);
}
