//! Which points are durable, which are lost, and who may say so.

use tidewater_protocol::{
    Event, MILLISECOND, Message, SECOND, Settings, ShardId, ShardRequest, message::ReplicaMessage,
};
use tidewater_simulator::{
    Link, Request,
    generated::{Ending, Operation::*, Task},
};

use crate::stage::*;

#[test]
fn a_rewrite_never_settles_ahead_of_the_write_that_it_replaced() {
    let mut stage = Stage::new();

    // The first write depends on X, in alpha, and on Y, in beta. Only gamma's leader gets to hear that X is durable.
    stage.stall_disks(BETA);
    stage.set_link(ALPHA, HOME, Link::Cut);
    stage.start("first", [step(ALPHA, []), step(BETA, []), step(GAMMA, [Put(1)])]);
    stage.run_for(A_MOMENT);
    stage.start("reader", [step(GAMMA, [Get(1)])]);
    stage.run_for(12 * MILLISECOND);

    // So the rewrite's tag holds Y, and not X.
    stage.start("rewrite", [step(GAMMA, [Put(1)])]);
    stage.run_for(20 * MILLISECOND);
    let writes = stage.steps_on(GAMMA);
    assert_eq!(writes.len(), 3);

    // The next leader learns of Y, and cannot learn of X.
    stage.set_link(ALPHA, GAMMA, Link::Cut);
    let leader = stage.leader_of(GAMMA);
    stage.kill(leader);
    stage.await_new_leader(GAMMA);
    stage.unstall_disks(BETA);
    stage.run_for(SECOND);

    let settled = stage.settled_on(GAMMA);
    assert_eq!((settled.first(), settled.last()), (writes.first(), writes.last()));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_new_leader_does_not_grant_a_seat_that_its_unapplied_log_has_given_away() {
    let mut stage = Stage::new();
    let take_seat = || Task { ending: Ending::FailIfRefused, ..step(ALPHA, [TakeThese { key: 1, items: vec![7] }]) };

    let first = stage.start("first", [take_seat()]);
    assert!(stage.await_end(first).0.is_ok());
    assert_eq!(stage.commits_of(stage.steps_on(ALPHA)[0]), 1, "no follower knows yet that the seat is gone");

    let leader = stage.leader_of(ALPHA);
    stage.kill(leader);
    let second = stage.start("second", [take_seat()]);
    assert!(stage.await_end(second).0.is_err());
    stage.heal_and_check_every_promise();
}

/// Its points could fall on indexes that the next leader fills with older entries, and no cut would name them.
#[test]
fn a_leader_that_commits_nothing_emits_nothing() {
    let mut stage = Stage::new();
    stage.lose_messages(|message| {
        matches!(message, Message::ForReplica { shard: ALPHA, message: ReplicaMessage::Raft(raft) } if !raft.entries.is_empty())
    });

    // The old leader emits a point that reaches no follower. One of them is elected, and cannot replicate either.
    let waiting = stage.start("waiting", [step(ALPHA, []), effect(BETA)]);
    stage.run_for(A_MOMENT);
    let leader = stage.leader_of(ALPHA);
    stage.kill(leader);
    stage.run_for(SECOND);
    assert_eq!((stage.steps_on(ALPHA).len(), stage.outside.calls()), (1, 0));

    // That incarnation ends too, and the next one's gossip frees the barrier.
    stage.followers(ALPHA).into_iter().for_each(|node| stage.crash(node));
    stage.replace_disk(leader, Default::default());
    stage.mend_everything();
    assert_eq!(stage.await_end(waiting).1, 1);
    assert!(stage.steps_on(ALPHA)[1].incarnation > stage.steps_on(ALPHA)[0].incarnation + 1);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_change_of_members_does_not_take_an_index_that_a_result_has_left_with() {
    // With one flush at a time and steady work, the leader always has results out whose entry is not proposed yet.
    let mut stage = Stage::with(Settings { flush_depth: 1, ..Settings::default() });
    let follower = stage.followers(ALPHA)[0];
    let drain = ShardRequest::Drain { nodes: vec![follower], drained: true };
    stage.submit(follower, Request::Shard(ShardId::COORDINATOR, drain));

    for number in 0..1_000 {
        stage.start(&format!("w{number}"), [step(ALPHA, [GiveBack { key: 1, amount: 1 }])]);
        stage.run_for(MILLISECOND);
    }
    assert!(!stage.members(ALPHA).contains(&follower), "the replica moved during the work");

    stage.heal_and_check_every_promise();
}

#[test]
fn a_notice_from_a_later_incarnation_does_not_vouch_for_an_earlier_one() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    let doomed = stage.start("doomed", [step(ALPHA, [Put(1)])]);
    stage.run_for(A_MOMENT);

    // The workflow's barrier hears no cut. It does hear that alpha is durable far past the index that it waits for.
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.cut_power(ALPHA);
    stage.await_event(|event| matches!(event, Event::Leading { shard: ALPHA, .. }));
    for id in ["one", "two", "three"] {
        stage.start(id, [step(ALPHA, [])]);
        stage.run_for(300 * MILLISECOND);
    }
    stage.run_for(300 * MILLISECOND);
    assert_eq!(stage.settled_on(HOME).len(), 7, "four starts, and the ends of the later three");
    let points = stage.steps_on(ALPHA);
    assert!(points[3].index > points[0].index);
    assert_eq!(stage.response(doomed), None);

    stage.mend_everything();
    assert_eq!(stage.await_end(doomed).1, 1);
    stage.heal_and_check_every_promise();
}
