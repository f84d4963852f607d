//! Two bad disks at once lose acknowledged work, so these stories skip the promises' checkers. The disk that still has
//! the work must survive its return.

use tidewater_protocol::{Event, Message, NodeId, SECOND, Settings};
use tidewater_simulator::generated::Operation::*;

use crate::stage::*;

fn save(stage: &mut Stage, name: &str, steps: usize) {
    for number in 0..steps {
        let saved = stage.start(&format!("{name}-{number}"), [step(ALPHA, [Put(1)])]);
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

/// Each boot finds the same commits, so none of them has touched the disk.
fn it_stops_at_every_boot(mut stage: Stage, witness: NodeId) {
    let seen = stage.history().len();
    for boot in 0..2 {
        stage.restart(witness);
        stage.run_for(5 * SECOND);
        let status = stage.status(ALPHA);
        assert_eq!((status.diverged, status.caught_up), (vec![witness], false));
        save(&mut stage, &format!("without-it-{boot}"), 1);
        assert!(stage.is_up(witness));
        stage.kill(witness);
    }
    let commits = stage.history().events(seen).filter_map(|(_, event)| match event {
        Event::Diverged { shard: ALPHA, commit, .. } => Some(*commit),
        _ => None,
    });
    assert!(matches!(commits.collect::<Vec<_>>()[..], [first, second] if first == second && first > 10));

    stage.replace_disk(witness, Default::default());
    stage.restart(witness);
    stage.run_for(5 * SECOND);
    assert!(stage.status(ALPHA).caught_up, "an operator who has emptied the disk has the replica back");
}

#[test]
fn a_replica_with_commits_beyond_the_end_of_its_leaders_log_stops_and_keeps_them() {
    let (stage, witness) = bring_back_the_only_good_disk(never_replacing(), 0);
    it_stops_at_every_boot(stage, witness);
}

#[test]
fn so_does_one_whose_leader_has_other_entries_in_their_place() {
    let (stage, witness) = bring_back_the_only_good_disk(never_replacing(), 30);
    it_stops_at_every_boot(stage, witness);
}

#[test]
fn so_does_one_that_is_offered_a_snapshot_without_them() {
    let (stage, witness) = bring_back_the_only_good_disk(Settings { retained_log_bytes: 0, ..never_replacing() }, 300);
    it_stops_at_every_boot(stage, witness);
}

/// The leader then sends it no entries, only word that it may drop its data.
#[test]
fn so_does_one_that_was_replaced_while_it_was_away() {
    for steps in [0, 30] {
        let (mut stage, witness) = bring_back_the_only_good_disk(Settings::default(), steps);
        stage.run_for(Settings::default().replace_after);
        assert!(!stage.members(ALPHA).contains(&witness));
        for _ in 0..2 {
            stage.restart(witness);
            stage.await_event(|event| {
                assert_ne!(*event, Event::Retired { shard: ALPHA }, "it has dropped the only copy");
                matches!(event, Event::Diverged { shard: ALPHA, .. })
            });
            stage.run_for(SECOND);
            assert_eq!(stage.status(ALPHA).diverged, [witness]);
            stage.kill(witness);
        }
    }
}

#[test]
fn so_does_one_that_is_told_of_its_replacement_before_any_gossip() {
    let (mut stage, witness) = bring_back_the_only_good_disk(Settings::default(), 30);
    stage.run_for(Settings::default().replace_after);
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.restart(witness);
    stage.run_for(SECOND);
    assert_eq!(stage.status(ALPHA).diverged, [witness]);
}
