//! What operators do to a cluster while a carrier alone holds some of its work.

use tidewater_protocol::{Growth, Message, NodeId, Request, SECOND, ShardRequest};
use tidewater_simulator::{
    Backup, DiskCopy,
    generated::{Operation::*, Task, VALUES},
};

use super::*;

fn rows_on(stage: &mut Stage, shard: ShardId) -> usize {
    stage.scan(shard, VALUES.name()).unwrap().len()
}

fn restore(stage: &mut Stage, backup: &Backup) {
    let restoration = stage.restoration(backup, []);
    stage.restore_from(backup, &restoration, settings());
    stage.run_for(5 * SECOND);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_backup_is_not_complete_until_a_carried_step_is_in_its_own_shards_log() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.charge_on_a_carried_record("charged", [Put(1)]);
    assert!(stage.back_up(|_| ()).is_none());

    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);
    let backup = stage.back_up(|_| ()).unwrap();
    restore(&mut stage, &backup);
    assert_eq!(rows_on(&mut stage, ALPHA), 1);
}

#[test]
fn a_restore_keeps_an_undecided_step_that_rests_on_a_rescued_one() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.stall_disks(ALPHA);
    let chain = stage.start("chain", [step(ALPHA, [Put(1)]), step(BETA, [Put(1)]), effect(GAMMA)]);
    assert!(stage.await_end(chain).0.is_ok());

    // Beta hears nothing of the rescue, and so is captured with its step undecided.
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);
    let backup = stage.back_up(|_| ()).unwrap();
    assert!(!stage.settled_on(BETA).contains(&stage.last_step_on(BETA)));

    restore(&mut stage, &backup);
    assert_eq!([ALPHA, BETA].map(|shard| rows_on(&mut stage, shard)), [1, 1]);
}

#[test]
fn a_leader_that_hands_over_leaves_its_successor_no_carrier_to_ask() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let (nodes, stamps) = (vec![stage.leader_of(ALPHA)], stage.stamps_on(ALPHA));
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes, drained: true }));
    for number in 0.. {
        if stage.reigns_of(ALPHA) > 1 {
            break;
        }
        assert!(number < 1_000, "the story cannot go on");
        stage.charge(&format!("charged-{number}"), []);
        stage.run_for(5 * MILLISECOND);
    }
    stage.heal_and_check_every_promise();
    assert!(stage.stamps_on(ALPHA) > stamps);
    assert_eq!(stage.fences_of(ALPHA), 0);
}

#[test]
fn rescued_steps_move_with_their_rows_in_a_split_that_was_asked_for_meanwhile() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.stall_disks(ALPHA);
    let chain = |route| [Task { route, ..step(ALPHA, [Put(1)]) }, effect(GAMMA)];
    let tickets = Vec::from_iter((0..12).map(|route| stage.start(&format!("row-{route}"), chain(route))));
    assert!(tickets.into_iter().all(|ticket| stage.await_end(ticket).0.is_ok()));

    stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    stage.run_for(A_WHILE);
    stage.cut_power(ALPHA);
    stage.run_for(5 * SECOND);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.rescued_on(ALPHA).len(), stage.coverage.count("split")), (12, 1));
    assert_eq!(stage.rows("alpha", &VALUES).unwrap().len(), 12);
}

/// Gamma alone holds a charged step of Alpha's. Both lose power, and one of Gamma's replicas stays away.
fn override_the_carrier(spoil: fn(&mut Stage, [(NodeId, DiskCopy); 2])) -> Stage {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let [away, first, second] = stage.members(GAMMA)[..] else { unreachable!() };
    let old_disks = [first, second].map(|node| (node, stage.copy_disk(node)));
    stage.charge_on_a_carried_record("charged", [Put(1)]);
    [away, first, second].into_iter().for_each(|node| stage.crash(node));
    spoil(&mut stage, old_disks);
    [first, second].into_iter().for_each(|node| stage.restart(node));
    stage.cut_power(ALPHA);
    stage.run_for(3 * SECOND);
    assert_eq!(stage.status(ALPHA).awaited_carriers, [GAMMA]);

    stage.ask(Request::OverrideInDoubt(GAMMA));
    stage.await_new_leader(ALPHA);
    stage
}

#[test]
fn an_override_of_a_carrier_with_sound_disks_loses_no_record() {
    let mut stage = override_the_carrier(|_, _| ());
    stage.heal_and_check_every_promise();
    assert_eq!(rows_on(&mut stage, ALPHA), 1);
}

#[test]
fn an_override_that_gives_up_a_carriers_work_gives_up_its_records_and_lets_their_shard_serve() {
    let mut stage =
        override_the_carrier(|stage, disks| disks.into_iter().for_each(|(node, it)| stage.replace_disk(node, it)));
    assert_eq!(rows_on(&mut stage, ALPHA), 0);
    let later = stage.charge("later", [Put(2)]);
    assert!(stage.await_end(later).0.is_ok());
}

#[test]
fn records_are_rescued_after_a_restart_with_the_setting_off() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.set_log_once(false);
    stage.nodes().into_iter().for_each(|node| stage.crash(node));

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}
