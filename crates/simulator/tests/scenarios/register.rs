//! Former members, whose disks may hold anything, and the coordinator's register that keeps them out.

use tidewater_protocol::{MILLISECOND, Message, NodeId, SECOND, ShardId, message::LeaderMessage};
use tidewater_simulator::{DiskCopy, Link, generated::Operation::*};

use crate::stage::*;

/// {A, B, C} becomes {A, C, D} while B is down, and saves something. Then all go down, and A and C get old disks.
fn move_on_and_forget_it(stage: &mut Stage) -> [NodeId; 3] {
    let (a, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let (b, c) = (followers[0], followers[1]);
    let old_disks = [a, c].map(|node| (node, stage.copy_disk(node)));

    stage.crash(b);
    stage.until(|cluster| !cluster.members(ALPHA).contains(&b));
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
    // A and C alone are a quorum, and D's is about to be the only good disk.
    stage.run_for(20 * MILLISECOND);

    stage.members(ALPHA).into_iter().for_each(|node| stage.crash(node));
    old_disks.into_iter().for_each(|(node, old_disk)| stage.replace_disk(node, old_disk));
    [a, b, c]
}

#[test]
fn old_members_that_hear_from_nobody_else_do_not_restart_their_shard() {
    let mut stage = Stage::quick_to_replace();
    let (old, everyone) = (move_on_and_forget_it(&mut stage), stage.nodes());
    stage.set_links_between(&old, &everyone, Link::Cut);
    stage.set_links_between(&old, &old, Link::Open);
    old.into_iter().for_each(|node| stage.restart(node));

    stage.run_for(10 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1);
    stage.heal_and_check_every_promise();
}

#[test]
fn the_register_remembers_a_move_through_a_power_loss_of_every_node_that_knew_of_it() {
    let mut stage = Stage::quick_to_replace();
    let old = move_on_and_forget_it(&mut stage);
    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    stage.replace_disk(old[1], DiskCopy::default());
    stage.members(ShardId::COORDINATOR).into_iter().chain(old).for_each(|node| stage.restart(node));

    stage.run_for(10 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1, "they wait for the new member");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_voter_is_not_removed_until_its_successor_is_in_the_register() {
    let mut stage = Stage::quick_to_replace();
    let gone = stage.followers(ALPHA)[0];
    stage.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Register(_), .. }));
    stage.crash(gone);
    stage.run_for(10 * SECOND);
    assert_eq!(stage.members(ALPHA).len(), 4);

    stage.lose_messages(|_| false);
    stage.until(|cluster| !cluster.members(ALPHA).contains(&gone));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_shard_that_lost_power_waits_for_the_coordinator_but_a_failover_does_not() {
    let mut stage = Stage::new();
    stage.members(ShardId::COORDINATOR).into_iter().for_each(|node| stage.crash(node));
    stage.cut_power(ALPHA);
    let leader = stage.leader_of(BETA);
    stage.kill(leader);

    stage.run_for(5 * SECOND);
    assert_eq!([ALPHA, BETA].map(|shard| stage.reigns_of(shard)), [1, 2]);
    stage.heal_and_check_every_promise();
}

#[test]
fn after_a_power_loss_the_nodes_find_a_coordinator_whose_founders_are_all_gone() {
    let mut stage = Stage::quick_to_replace();
    let founders = stage.members(ShardId::COORDINATOR);
    for &founder in &founders {
        stage.lose_for_good(ShardId::COORDINATOR, founder);
    }
    stage.decommission(founders);

    for shard in [HOME, ALPHA, BETA, GAMMA] {
        stage.run_for(5 * SECOND);
        stage.cut_power(shard);
        stage.await_new_leader(shard);
    }
    stage.heal_and_check_every_promise();
}
