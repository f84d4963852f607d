//! Two bad disks at once lose acknowledged work, so these stories skip the promises' checkers. The disk that still has
//! the work must survive its return, and the shard must not go on answering without it.

use tidewater_protocol::{Event, Loss, Message, NodeId, NotOverridden, Request, SECOND, Settings};
use tidewater_simulator::generated::Operation::*;

use crate::stage::*;

fn save(stage: &mut Stage, name: &str, steps: usize) {
    for number in 0..steps {
        let saved = stage.start(&format!("{name}-{number}"), [step(ALPHA, [Put(number as u8)])]);
        assert!(stage.await_end(saved).0.is_ok());
    }
}

fn never_replacing() -> Settings {
    Settings { replace_after: 3600 * SECOND, ..Settings::default() }
}

/// Every node goes back to an old disk, and forgets a term and its work. Then one gets its good disk again, and the
/// others do this many steps without it.
fn bring_back_the_only_good_disk(settings: Settings, steps: usize) -> (Stage, NodeId) {
    let mut stage = Stage::with(settings);
    let (nodes, first_leader) = (stage.nodes(), stage.leader_of(ALPHA));
    let old_disks: Vec<_> = nodes.iter().map(|&node| stage.copy_disk(node)).collect();
    stage.kill(first_leader);
    stage.await_new_leader(ALPHA);
    save(&mut stage, "lost", 10);
    stage.run_for(3 * SECOND);

    let witness = stage.leader_of(ALPHA);
    nodes.iter().for_each(|&node| stage.kill(node));
    stage.run_for(SECOND);
    let good_disk = stage.copy_disk(witness);
    nodes.iter().zip(old_disks).for_each(|(&node, disk)| stage.replace_disk(node, disk));
    nodes.iter().for_each(|&node| stage.restart(node));
    stage.await_new_leader(ALPHA);
    stage.run_for(SECOND);

    stage.kill(witness);
    stage.replace_disk(witness, good_disk);
    for round in 0..5 {
        save(&mut stage, &format!("instead-{round}"), steps / 5);
        stage.run_for(2 * SECOND);
    }
    (stage, witness)
}

#[track_caller]
fn assert_halted_by(stage: &mut Stage, witness: NodeId) {
    let status = stage.status(ALPHA);
    assert_eq!((status.diverged, status.leader, status.halted), (vec![witness], None, Some(Loss::HeldElsewhere)));
    assert!(stage.scan(ALPHA, "values").is_err(), "it answers without the work");
    assert!(stage.is_up(witness));
}

/// The first boot meets a leader, and the second only replicas that have halted.
fn boot_twice(stage: &mut Stage, witness: NodeId) {
    stage.restart(witness);
    stage.await_event(|event| {
        assert_ne!(*event, Event::Retired { shard: ALPHA }, "it has dropped the only copy");
        matches!(event, Event::Diverged { shard: ALPHA, commit, .. } if *commit > 10)
    });
    stage.await_event(|event| *event == Event::Halted { shard: ALPHA, loss: Loss::HeldElsewhere });
    assert_halted_by(stage, witness);
    stage.kill(witness);
    stage.restart(witness);
    stage.run_for(5 * SECOND);
    assert_halted_by(stage, witness);
}

/// The shard restarts from the witness's disk alone, which shows that none of its boots has touched the work.
fn salvage(stage: &mut Stage, witness: NodeId) {
    let founders = stage.layout().shard(ALPHA).founders.clone();
    for node in [stage.members(ALPHA), founders].concat().into_iter().filter(|&node| node != witness) {
        stage.kill(node);
        stage.replace_disk(node, Default::default());
    }
    stage.nodes().into_iter().for_each(|node| stage.restart(node));
    stage.run_for(SECOND);
    stage.ask(Request::Override(ALPHA));
    stage.await_new_leader(ALPHA);
    stage.run_for(SECOND);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 10, "one row for each step that was lost");
}

fn it_stops_at_every_boot(settings: Settings, steps: usize) {
    let (mut stage, witness) = bring_back_the_only_good_disk(settings.clone(), steps);
    boot_twice(&mut stage, witness);
    salvage(&mut stage, witness);

    let (mut stage, witness) = bring_back_the_only_good_disk(settings, steps);
    boot_twice(&mut stage, witness);
    stage.kill(witness);
    stage.replace_disk(witness, Default::default());
    stage.restart(witness);
    stage.run_for(5 * SECOND);
    assert!(stage.status(ALPHA).caught_up, "an operator who has emptied the disk has the replica back");
    save(&mut stage, "without-it", 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_with_commits_beyond_the_end_of_its_leaders_log_stops_and_keeps_them() {
    it_stops_at_every_boot(never_replacing(), 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_one_whose_leader_has_other_entries_in_their_place() {
    it_stops_at_every_boot(never_replacing(), 30);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_one_that_is_offered_a_snapshot_without_them() {
    it_stops_at_every_boot(Settings { retained_log_bytes: 0, ..never_replacing() }, 300);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_override_gives_the_work_up_only_once_the_replica_that_holds_it_is_down() {
    let (mut stage, witness) = bring_back_the_only_good_disk(never_replacing(), 30);
    boot_twice(&mut stage, witness);
    assert!(matches!(stage.try_override(ALPHA), Err(NotOverridden::Conflict { .. })));

    stage.kill(witness);
    stage.run_for(5 * SECOND);
    assert_eq!(stage.status(ALPHA).leader, None, "the shard has not forgotten what it saw");
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    stage.await_new_leader(ALPHA);
    stage.restart(witness);
    stage.run_for(5 * SECOND);
    assert!(stage.status(ALPHA).caught_up);
}

/// The leader then sends it no entries, only word that it may drop its data.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_one_that_was_replaced_while_it_was_away() {
    for steps in [0, 30] {
        let (mut stage, witness) = bring_back_the_only_good_disk(Settings::default(), steps);
        stage.run_for(Settings::default().replace_after);
        assert!(!stage.members(ALPHA).contains(&witness));
        boot_twice(&mut stage, witness);
        salvage(&mut stage, witness);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_one_that_is_told_of_its_replacement_before_any_gossip() {
    let (mut stage, witness) = bring_back_the_only_good_disk(Settings::default(), 30);
    stage.run_for(Settings::default().replace_after);
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.restart(witness);
    stage.run_for(SECOND);
    assert_eq!(stage.status(ALPHA).diverged, [witness]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_members_remember_through_a_restart_that_a_former_one_had_work_that_they_lack() {
    let (mut stage, witness) = bring_back_the_only_good_disk(Settings::default(), 30);
    stage.run_for(Settings::default().replace_after);
    assert!(!stage.members(ALPHA).contains(&witness));
    stage.restart(witness);
    stage.await_event(|event| *event == Event::Halted { shard: ALPHA, loss: Loss::HeldElsewhere });

    stage.kill(witness);
    stage.cut_power(ALPHA);
    stage.run_for(5 * SECOND);
    assert!(stage.scan(ALPHA, "values").is_err(), "it answers without the work");
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    stage.await_new_leader(ALPHA);
    stage.restart(witness);
    stage.run_for(5 * SECOND);
    stage.cut_power(ALPHA);
    save(&mut stage, "without-it", 1);
}
