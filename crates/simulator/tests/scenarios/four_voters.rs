//! Faults that strike in the middle of a move, while a shard has four voters.

use tidewater_protocol::{
    Event, MILLISECOND, Message, NodeId, Request, SECOND, ShardId, ShardRequest, ThreadId, message::ReplicaMessage,
};
use tidewater_simulator::generated::Operation::*;

use crate::{
    stage::*,
    stalls::{never_replacing, serves},
};

/// The coordinator is told of no move, so the fourth voter stays. Gives the three that do not lead.
fn stop_a_move_at_four_voters(stage: &mut Stage, shard: ShardId) -> [NodeId; 3] {
    let is_spared = |node: &NodeId| *node != stage.ingress;
    let leaving = stage.followers(shard).into_iter().find(is_spared).unwrap();
    stage
        .lose_messages(|message| matches!(message, Message::ForReplica { message: ReplicaMessage::Registered(_), .. }));
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![leaving], drained: true }));
    stage.until(|cluster| cluster.members(shard).len() == 4);
    stage.run_for(SECOND);
    stage.followers(shard).try_into().unwrap()
}

/// Only this leader can give the restarted voter its vote back, and without that vote no other can be elected.
#[test]
fn a_leader_waits_for_a_voter_that_is_catching_up_when_another_of_four_has_died() {
    let mut stage = Stage::with(never_replacing());
    let [dead, slow, _] = stop_a_move_at_four_voters(&mut stage, ALPHA);
    stage.lose_messages(|message| {
        matches!(
            message,
            Message::ForReplica { message: ReplicaMessage::Registered(_) | ReplicaMessage::CatchUp(_), .. }
        )
    });
    stage.kill(slow);
    stage.restart(slow);
    stage.run_for(SECOND);
    stage.crash(dead);
    stage.start("stuck", [step(ALPHA, [Put(1)])]);
    stage.run_for(15 * SECOND);
    stage.lose_messages(|_| false);
    assert!(serves(&mut stage), "three of four are well, and wait for the fourth: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
}

/// The shard's thread hears of the death and of the stop in one turn. It has a call to withdraw.
#[test]
fn a_leader_of_four_that_is_stuck_may_be_stopped_just_as_a_voter_dies() {
    let mut stage = Stage::on_shared_nodes(6, 3, never_replacing());
    let is_on_main = |shard| stage.thread_of(stage.leader_of(shard), shard) == Some(ThreadId::MAIN);
    let shard = [ALPHA, BETA, GAMMA].into_iter().find(|&it| !is_on_main(it)).unwrap();
    let (followers, leader) = (stop_a_move_at_four_voters(&mut stage, shard), stage.leader_of(shard));
    followers.iter().for_each(|&it| stage.hold_flushes(it));
    stage.start("stuck", [effect(shard)]);
    stage.run_for(11 * SECOND);

    stage.pause_thread(leader, shard);
    stage.kill(followers[0]);
    stage.await_event(|event| matches!(event, Event::PeerHealth { node, .. } if *node == followers[0]));
    stage.run_for(5 * MILLISECOND);
    stage.leave(leader);
    stage.resume(leader);
    stage.run_for(SECOND);
    stage.heal_and_check_every_promise();
}
