//! The coordinator dies just after it has let a shard be founded. Whatever that shard confirms must not go with its disks.

use tidewater_protocol::{
    Event, Growth, Loss, MILLISECOND, Message, NodeId, Request, Restoration, SECOND, Settings, ShardId,
};
use tidewater_simulator::{
    Conditions, DiskCopy, Link, Response,
    generated::{Operation::*, Task, VALUES},
};

use crate::{stage::*, stalls::never_replacing};

fn crash_the_coordinator_at_the_founding_of(stage: &mut Stage, founded: ShardId) {
    stage.await_event(|event| *event == Event::Trusted { shard: founded });
    stage.members(ShardId::COORDINATOR).into_iter().for_each(|node| stage.crash(node));
    stage.run_for(2 * SECOND);
}

/// Says how many were confirmed.
fn try_to_save_rows(stage: &mut Stage) -> usize {
    let task = |route| Task { route, ..step(ALPHA, [Put(1)]) };
    let tickets: Vec<_> = (0..8).map(|route| stage.start(&format!("row-{route}"), [task(route)])).collect();
    stage.run_for(SECOND);
    tickets.into_iter().filter(|&it| matches!(stage.response(it), Some(Response::Ended { .. }))).count()
}

fn cut_the_power_and_empty(stage: &mut Stage, emptied: &[NodeId]) {
    let nodes = stage.nodes();
    nodes.iter().for_each(|&node| stage.crash(node));
    emptied.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
    nodes.iter().for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
}

fn it_has_these_rows_or_does_not_answer(stage: &mut Stage, confirmed: usize) {
    if let Ok(rows) = stage.rows("alpha", &VALUES) {
        assert!(rows.len() >= confirmed, "it answers with {} of {confirmed} confirmed rows", rows.len());
    }
}

fn found_alpha_as_the_coordinator_dies() -> Stage {
    let mut stage = Stage::just_started(6, 6, Conditions::default(), never_replacing());
    crash_the_coordinator_at_the_late_start_of_alpha(&mut stage);
    stage
}

fn crash_the_coordinator_at_the_late_start_of_alpha(stage: &mut Stage) {
    let founders = stage.members(ALPHA);
    stage.set_links_between(&founders[..1], &founders[1..], Link::Cut);
    stage.run_for(2 * SECOND);
    stage.set_links_between(&founders[..1], &founders[1..], Link::Open);
    crash_the_coordinator_at_the_founding_of(stage, ALPHA);
}

#[test]
fn a_shard_that_has_confirmed_work_is_not_founded_again_on_three_empty_disks() {
    let mut stage = found_alpha_as_the_coordinator_dies();
    let (confirmed, founders) = (try_to_save_rows(&mut stage), stage.members(ALPHA));
    cut_the_power_and_empty(&mut stage, &founders);
    it_has_these_rows_or_does_not_answer(&mut stage, confirmed);
}

#[test]
fn nor_restarted_from_a_disk_that_was_behind_beside_two_empty_ones() {
    let mut stage = found_alpha_as_the_coordinator_dies();
    let founders = stage.members(ALPHA);
    stage.crash(founders[2]);
    let confirmed = try_to_save_rows(&mut stage);
    cut_the_power_and_empty(&mut stage, &founders[..2]);
    it_has_these_rows_or_does_not_answer(&mut stage, confirmed);
}

#[test]
fn nor_does_a_shard_that_was_split_off_serve_without_the_rows_that_its_parent_gave_it() {
    let mut stage = Stage::with(never_replacing());
    assert_eq!(try_to_save_rows(&mut stage), 8);
    stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let child = stage.layout().shard_ids().last().unwrap();
    crash_the_coordinator_at_the_founding_of(&mut stage, child);

    let founders = stage.members(child);
    assert!(founders.iter().all(|it| !stage.members(ALPHA).contains(it)));
    cut_the_power_and_empty(&mut stage, &founders);
    it_has_these_rows_or_does_not_answer(&mut stage, 8);
}

#[test]
fn a_shard_that_waited_for_the_coordinator_serves_once_that_is_back_and_then_does_without_it() {
    let mut stage = found_alpha_as_the_coordinator_dies();
    let (coordinators, founders) = (stage.members(ShardId::COORDINATOR), stage.members(ALPHA));
    for &node in &founders[1..] {
        stage.kill(node);
        stage.restart(node);
    }
    stage.run_for(2 * SECOND);
    coordinators.iter().for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);

    coordinators.iter().for_each(|&node| stage.crash(node));
    let leader = stage.leader_of(ALPHA);
    stage.kill(leader);
    stage.await_new_leader(ALPHA);
    assert_eq!(try_to_save_rows(&mut stage), 8);
    stage.heal_and_check_every_promise();
}

fn restore_with_one_machine_late() -> Stage {
    let mut stage = Stage::on_shared_nodes(3, 1, never_replacing());
    assert_eq!(try_to_save_rows(&mut stage), 8);
    let backup = stage.back_up(|_| ()).unwrap();
    let restoration = Restoration::new(stage.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    stage.restore_from(&backup, &restoration, never_replacing());
    stage.crash(NodeId(0));
    stage.run_for(SECOND);
    stage
}

#[test]
fn an_override_before_a_restored_cluster_has_a_coordinator_does_not_keep_it_from_getting_one() {
    let mut stage = restore_with_one_machine_late();
    stage.try_override(ALPHA).ok();
    stage.run_for(SECOND);

    cut_the_power_and_empty(&mut stage, &[]);
    assert!(stage.leader(ShardId::COORDINATOR).is_some(), "the coordinator is never founded");
    assert_eq!(stage.rows("alpha", &VALUES).unwrap().len(), 8);
}

#[test]
fn and_a_restored_cluster_can_still_be_started_without_a_machine_if_its_coordinator_goes_first() {
    let mut stage = restore_with_one_machine_late();
    stage.ask(Request::OverrideInDoubt(ShardId::COORDINATOR));
    stage.await_new_leader(ShardId::COORDINATOR);
    for shard in [HOME, ALPHA] {
        stage.try_override(shard).unwrap();
        stage.await_new_leader(shard);
    }
    assert_eq!(stage.rows("alpha", &VALUES).unwrap().len(), 8);
}

/// The power fails in the first moments of a restored cluster, and then the operator goes round the machines once more.
#[test]
fn nor_does_a_restored_shard_go_back_to_its_backup() {
    for (emptied, restored_again) in [(2, 0), (0, 3)] {
        let mut stage = Stage::with(never_replacing());
        let backup = stage.back_up(|_| ()).unwrap();
        let restoration = Restoration::new(stage.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
        stage.restore_from(&backup, &restoration, never_replacing());
        crash_the_coordinator_at_the_late_start_of_alpha(&mut stage);
        let founders = stage.members(ALPHA);
        stage.crash(founders[2]);
        let confirmed = try_to_save_rows(&mut stage);

        stage.nodes().into_iter().for_each(|node| stage.crash(node));
        founders[..restored_again].iter().for_each(|&node| stage.restore_node(node, &backup, &restoration));
        cut_the_power_and_empty(&mut stage, &founders[..emptied]);
        it_has_these_rows_or_does_not_answer(&mut stage, confirmed);
    }
}

/// The third founder has saved its term and no entry, and the other two have lost their logs and know it.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn marks_of_damage_halt_a_shard_that_was_split_off_even_if_an_override_has_made_the_register_forget_it() {
    for is_forgotten in [false, true] {
        let mut stage = Stage::with(Settings { checkpoint_interval: 3600 * SECOND, ..never_replacing() });
        let coordinators = stage.members(ShardId::COORDINATOR);
        stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
        let child = stage.layout().shard_ids().last().unwrap();
        let founders = stage.members(child);
        stage.await_event(|event| *event == Event::Trusted { shard: child });
        stage.crash(founders[2]);
        stage.run_for(2 * SECOND);
        assert_eq!(try_to_save_rows(&mut stage), 8);

        let nodes = stage.nodes();
        nodes.iter().for_each(|&node| stage.crash(node));
        founders[..2].iter().for_each(|&node| stage.corrupt_log_at(node, &[0]));
        if is_forgotten {
            coordinators.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
        }
        nodes.iter().for_each(|&node| stage.restart(node));
        stage.run_for(5 * SECOND);
        if is_forgotten {
            stage.ask(Request::OverrideInDoubt(ShardId::COORDINATOR));
            stage.await_new_leader(ShardId::COORDINATOR);
            stage.run_for(5 * SECOND);
        }
        let status = stage.status(child);
        assert_eq!((status.leader, status.halted), (None, Some(Loss::BadDisks)));
    }
}

/// With an entry in its log, the third founder needs no leave to found the shard.
#[test]
fn also_if_its_founders_come_back_when_that_override_is_old_news() {
    let mut stage = Stage::with(Settings { checkpoint_interval: 3600 * SECOND, ..never_replacing() });
    stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let child = stage.layout().shard_ids().last().unwrap();
    let (coordinators, founders) = (stage.members(ShardId::COORDINATOR), stage.members(child));
    stage.until(|cluster| cluster.history().events(0).any(|it| it == (founders[2], &Event::Trusted { shard: child })));
    stage.crash(founders[2]);
    stage.run_for(2 * SECOND);
    assert_eq!(try_to_save_rows(&mut stage), 8);

    let nodes = stage.nodes();
    nodes.iter().for_each(|&node| stage.crash(node));
    founders[..2].iter().for_each(|&node| stage.corrupt_log_at(node, &[0]));
    coordinators.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
    nodes.iter().filter(|&&it| it != founders[2]).for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
    stage.ask(Request::OverrideInDoubt(ShardId::COORDINATOR));
    stage.await_new_leader(ShardId::COORDINATOR);
    stage.run_for(10 * SECOND);

    stage.lose_messages(|message| matches!(message, Message::StatusReply(_) | Message::Gossip(_)));
    founders[..2].iter().for_each(|&node| stage.crash(node));
    founders.iter().for_each(|&node| stage.restart(node));
    stage.run_for(SECOND);
    stage.lose_messages(|_| false);
    stage.run_for(5 * SECOND);
    let status = stage.status(child);
    assert_eq!((status.leader, status.halted), (None, Some(Loss::BadDisks)));
}

/// The winner dies before it has logged that it was an override, so nothing shows that the register may have forgotten.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_if_a_crash_has_left_no_record_of_that_override() {
    for delay in [2, 4, 6, 8, 12].map(|it| it * MILLISECOND) {
        let mut stage = Stage::with(Settings { checkpoint_interval: 3600 * SECOND, ..never_replacing() });
        stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
        let child = stage.layout().shard_ids().last().unwrap();
        let (coordinators, founders) = (stage.members(ShardId::COORDINATOR), stage.members(child));
        stage.await_event(|event| *event == Event::Trusted { shard: child });
        stage.crash(founders[2]);
        stage.run_for(2 * SECOND);
        assert_eq!(try_to_save_rows(&mut stage), 8);

        stage.nodes().into_iter().for_each(|node| stage.crash(node));
        founders[..2].iter().for_each(|&node| stage.corrupt_log_at(node, &[0]));
        cut_the_power_and_empty(&mut stage, &coordinators);
        stage.ask(Request::OverrideInDoubt(ShardId::COORDINATOR));
        stage.await_event(|event| *event == Event::Trusted { shard: ShardId::COORDINATOR });
        stage.run_for(delay);
        stage.cut_power(ShardId::COORDINATOR);
        stage.run_for(10 * SECOND);
        it_has_these_rows_or_does_not_answer(&mut stage, 8);
    }
}
