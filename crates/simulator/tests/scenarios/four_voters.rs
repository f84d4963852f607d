//! Faults that strike in the middle of a move, while a shard has four voters.

use std::env;

use tidewater_protocol::{
    Event, MILLISECOND, Message, NodeId, Request, SECOND, Settings, ShardId, ShardRequest, ThreadId,
    message::ReplicaMessage,
};
use tidewater_simulator::{Conditions, Dice, DiskCopy, Flaw, Link, generated::Operation::*};

use crate::{
    stage::*,
    stalls::{never_replacing, serves},
};

/// The coordinator is told of no move, so the fourth voter stays. Gives the three that do not lead.
pub fn stop_a_move_at_four_voters(stage: &mut Stage, shard: ShardId) -> [NodeId; 3] {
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

/// On three machines, a replica can move only within its own. Gives the two that stay, the old one and the new one.
fn stop_a_move_within_a_machine() -> (Stage, [NodeId; 4]) {
    let mut stage = Stage::laid_out(3, 6, Conditions::default(), never_replacing());
    let (layout, ingress) = (stage.layout().clone(), stage.ingress);
    let is_apart = |node: &NodeId| layout.node(*node).machine != layout.node(ingress).machine;
    let old = stage.followers(ALPHA).into_iter().find(is_apart).unwrap();
    stage
        .lose_messages(|message| matches!(message, Message::ForReplica { message: ReplicaMessage::Registered(_), .. }));
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![old], drained: true }));
    stage.until(|cluster| cluster.members(ALPHA).len() == 4);
    stage.run_for(6 * SECOND);
    let (leader, new) = (stage.leader_of(ALPHA), stage.members(ALPHA)[3]);
    let other = stage.followers(ALPHA).into_iter().find(|it| ![old, new].contains(it)).unwrap();
    (stage, [leader, other, old, new])
}

#[test]
fn an_override_restarts_a_shard_whose_machine_with_two_voters_is_dead_for_good() {
    let (mut stage, [leader, other, old, new]) = stop_a_move_within_a_machine();
    [old, new].into_iter().for_each(|node| stage.crash(node));
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());

    [leader, other].into_iter().for_each(|node| stage.crash(node));
    [leader, other].into_iter().for_each(|node| stage.restart(node));
    stage.lose_messages(|_| false);
    stage.run_for(2 * SECOND);
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    stage.await_new_leader(ALPHA);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 1);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_machine_with_two_voters_comes_back_with_empty_disks() {
    let (mut stage, [.., old, new]) = stop_a_move_within_a_machine();
    for node in [old, new] {
        stage.crash(node);
        stage.replace_disk(node, DiskCopy::default());
    }
    [old, new].into_iter().for_each(|node| stage.restart(node));
    assert!(serves(&mut stage), "the two that stay are well: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
}

/// One half is a majority of the old three, and the other of the new three.
#[test]
fn no_other_two_of_four_voters_commit_anything() {
    let (mut stage, [leader, other, old, new]) = stop_a_move_within_a_machine();
    for halves in [[[leader, old], [other, new]], [[leader, new], [other, old]]] {
        stage.set_links_between(&halves[0], &halves[1], Link::Cut);
        let split = stage.start(&format!("{halves:?}"), [step(ALPHA, [Put(1)])]);
        stage.run_for(3 * SECOND);
        assert!(stage.response(split).is_none());
        stage.set_links_between(&halves[0], &halves[1], Link::Open);
        assert!(serves(&mut stage), "the story cannot go on");
    }
    stage.heal_and_check_every_promise();
}

/// Only `middle` can reach a quorum, and the old leader refuses it for its shorter log.
#[test]
fn three_of_four_voters_elect_a_leader_although_the_best_log_is_at_one_end_of_a_cut_link() {
    let mut stage = Stage::with(never_replacing());
    let ([dead, far, middle], leader) = (stop_a_move_at_four_voters(&mut stage, ALPHA), stage.leader_of(ALPHA));
    stage.crash(dead);
    stage.set_flaw_between(leader, far, Some(Flaw::Cut));
    stage.set_flaw(leader, middle, Some(Flaw::Cut));
    stage.start("only-the-leader-has-this", [step(ALPHA, [Put(1)])]);
    stage.run_for(5 * SECOND);
    stage.set_flaw(leader, middle, None);
    assert!(serves(&mut stage), "three of four are up, and wait for the fourth: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
}

/// Any one of the four dies, any link among the rest is cut, and the logs differ. Messages come late and twice. In half
/// the runs that lasts, and the shard must serve. In the others voters restart and the move goes on, which must be safe.
fn vote_round_a_cut(seed: u64) {
    let mut dice = Dice::new(seed);
    let mut stage = Stage::with(never_replacing());
    let mut voters = stop_a_move_at_four_voters(&mut stage, ALPHA).to_vec();
    voters.push(stage.leader_of(ALPHA));
    let [dead, near, far, middle] = [4, 3, 2, 1].map(|left| voters.remove(dice.below(left)));
    (stage.conditions.repeats, stage.conditions.stragglers) = (dice.pick(&[0.0, 0.3]), dice.pick(&[0.0, 0.05]));
    let is_stormy = dice.chance(0.5);
    stage.crash(dead);
    stage.set_flaw_between(near, far, Some(Flaw::Cut));
    for round in 0..dice.within(1..=6) {
        let (end, other) = (dice.pick(&[near, far]), dice.pick(&[dead, near, far, middle]));
        stage.set_flaw(end, middle, Some(dice.pick(&[Flaw::Cut, Flaw::Cut, Flaw::Delay(SECOND)])));
        stage.start(&format!("row-{round}"), [step(ALPHA, [Put(1)])]);
        stage.run_for(dice.magnitude(10 * MILLISECOND..=6 * SECOND));
        stage.set_flaw(end, middle, None);
        stage.run_for(dice.magnitude(MILLISECOND..=3 * SECOND));
        if is_stormy {
            stage.crash(other);
            stage.restart(other);
            stage.lose_messages(|_| false);
        }
    }
    stage.conditions = stage.conditions.healed();
    assert!(is_stormy || serves(&mut stage), "seed {seed}: three of four wait: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
}

/// `TIDEWATER_CUTS` gives another number of seeds.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_they_do_wherever_the_cut_and_the_best_log_are() {
    (0..env::var("TIDEWATER_CUTS").map_or(3, |count| count.parse().unwrap())).for_each(vote_round_a_cut);
}

/// The links that are left form a line. Each of its inner two reaches a quorum, but one of them has restarted.
#[test]
fn four_voters_in_a_line_serve_although_one_has_restarted() {
    let mut stage = Stage::with(never_replacing());
    let (followers, leader) = (stop_a_move_at_four_voters(&mut stage, ALPHA), stage.leader_of(ALPHA));
    let [restarted, far, near] = followers;
    stage.kill(restarted);
    for (one, other) in [(leader, restarted), (leader, far), (near, far)] {
        stage.set_flaw_between(one, other, Some(Flaw::Cut));
    }
    stage.start("stuck", [step(ALPHA, [Put(1)])]);
    stage.restart(restarted);
    stage.lose_messages(|_| false);
    let has_served = serves(&mut stage);
    stage.set_flaw_between(leader, far, None);
    assert!(serves(&mut stage), "one more link is not enough: {:?}", stage.status(ALPHA));
    assert!(has_served, "all four are up, and none serves");
}

/// The leader logs the removal of a voter that has just died, and one that stays is cut off from the other two. The dead
/// one comes back, before or after the leader has given up. In half the runs more faults follow, which must be safe.
fn restart_the_voter_that_is_being_removed(seed: u64) {
    let mut dice = Dice::new(seed);
    let mut stage = Stage::with(never_replacing());
    let (followers, leader) = (stop_a_move_at_four_voters(&mut stage, ALPHA), stage.leader_of(ALPHA));
    let (leaving, mut others) = (followers[0], followers[1..].to_vec());
    let [far, near] = [2, 1].map(|left| others.remove(dice.below(left)));
    stage.kill(leaving);
    [leader, near].into_iter().for_each(|node| stage.set_flaw_between(node, far, Some(Flaw::Cut)));
    if dice.chance(0.5) {
        stage.set_flaw_between(leaving, dice.pick(&[leader, near]), Some(Flaw::Cut));
    }
    stage.lose_messages(|_| false);
    stage.start("stuck", [step(ALPHA, [Put(1)])]);
    stage.run_for(dice.pick(&[MILLISECOND, 5 * SECOND]));
    stage.restart(leaving);
    if dice.chance(0.5) {
        assert!(serves(&mut stage), "seed {seed}: all four are up, and wait: {:?}", stage.status(ALPHA));
    } else {
        (stage.conditions.repeats, stage.conditions.stragglers) = (dice.pick(&[0.0, 0.3]), dice.pick(&[0.0, 0.05]));
        let mut may_empty = true;
        for round in 0..dice.within(1..=6) {
            let (one, other) = (dice.pick(&[leader, near, far, leaving]), dice.pick(&[leader, near, far, leaving]));
            stage.start(&format!("row-{round}"), [step(ALPHA, [Put(1)])]);
            stage.run_for(dice.magnitude(10 * MILLISECOND..=4 * SECOND));
            if one != other && dice.chance(0.5) {
                stage.set_flaw_between(one, other, dice.pick(&[None, Some(Flaw::Cut), Some(Flaw::Delay(SECOND))]));
                continue;
            }
            stage.crash(one);
            if dice.chance(0.3) && std::mem::take(&mut may_empty) {
                stage.replace_disk(one, DiskCopy::default());
            }
            stage.restart(one);
        }
        stage.conditions = stage.conditions.healed();
    }
    stage.heal_and_check_every_promise();
}

/// `TIDEWATER_CUTS` gives another number of seeds.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_they_do_whether_or_not_the_one_that_restarted_has_heard_of_its_removal() {
    let seeds = 0..env::var("TIDEWATER_CUTS").map_or(4, |count| count.parse().unwrap());
    seeds.for_each(restart_the_voter_that_is_being_removed);
}

/// Two of the old three have restarted, and an old disk among them could hide that the promotion has committed.
/// The fourth voter's disk hangs.
fn restart_two_beside_a_half_promoted_fourth() -> Stage {
    let mut stage = Stage::with(never_replacing());
    let followers = stage.followers(ALPHA);
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![followers[0]], drained: true }));
    stage.await_event(|event| *event == Event::Trusted { shard: ALPHA });
    let (fourth, _) = stage.history().events(0).last().unwrap();
    followers.iter().for_each(|&it| stage.hold_flushes(it));
    stage.until(|cluster| cluster.half_promoted(ALPHA).is_some());
    assert_eq!(stage.half_promoted(ALPHA), Some(fourth));
    stage.hold_flushes(fourth);
    for &node in &followers {
        stage.crash(node);
        stage.release_flushes(node);
        stage.restart(node);
    }
    stage.run_for(30 * SECOND);
    stage
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_old_three_do_without_a_fourth_voter_whose_promotion_is_only_in_a_log() {
    let mut stage = restart_two_beside_a_half_promoted_fourth();
    assert!(serves(&mut stage), "all three are well, and none serves");
    stage.heal_and_check_every_promise();
}

/// The voter that leaves may have been removed, and then its disk and another of the three may both be bad.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_recovery_election_waits_for_a_fourth_voter_that_is_in_the_register_and_says_so() {
    let mut stage = Stage::with(never_replacing());
    stop_a_move_at_four_voters(&mut stage, ALPHA);
    let fourth = stage.members(ALPHA)[3];
    stage.cut_power(ALPHA);
    stage.hold_flushes(fourth);
    stage.lose_messages(|_| false);
    stage.run_for(30 * SECOND);
    let status = stage.status(ALPHA);
    assert_eq!((status.leader, status.waiting_for), (None, vec![fourth]));

    stage.kill(fourth);
    stage.run_for(2 * SECOND);
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    stage.await_new_leader(ALPHA);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "the old three are well, and wait for the fourth")] // Known issue: journal/bugs/old-three-wait-for-a-fourth.md
fn two_restarts_late_in_a_move_need_no_help_from_a_newcomer_that_has_died() {
    let mut stage = Stage::with(never_replacing());
    let followers = stop_a_move_at_four_voters(&mut stage, ALPHA);
    let fourth = stage.members(ALPHA)[3];
    followers.into_iter().for_each(|node| stage.crash(node));
    followers.into_iter().filter(|&node| node != fourth).for_each(|node| stage.restart(node));
    stage.run_for(30 * SECOND);
    stage.lose_messages(|_| false);
    let (has_served, status) = (serves(&mut stage), stage.status(ALPHA));
    assert!(has_served || status.waiting_for == [fourth], "{status:?}");

    stage.restart(fourth);
    assert!(serves(&mut stage), "its return is not enough: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
    assert!(has_served, "the old three are well, and wait for the fourth");
}

/// Word of its removal may still be on its way, and it would obey that as a voter: an empty disk that nobody spoilt.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_that_is_taken_back_before_it_has_retired_is_no_voter_until_it_holds_its_invitation() {
    fn is_notice(message: &Message) -> bool {
        matches!(message, Message::ForReplica { message: ReplicaMessage::Retire(..), .. })
    }
    fn is_invitation(message: &Message) -> bool {
        matches!(message, Message::ForReplica { shard: ALPHA, message: ReplicaMessage::Raft(append) }
            if format!("{:?}", append.entries).contains("joining: Some"))
    }
    let mut stage = Stage::with(Settings { chunk_bytes: 256, ..never_replacing() });
    let back = stage.followers(ALPHA)[0];
    let drain = |drained| Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![back], drained });
    let write = |stage: &mut Stage| {
        let id = format!("at-{}", stage.now());
        stage.start(&id, [step(ALPHA, [Put(1)])]);
        stage.run_for(MILLISECOND);
    };
    stage.lose_messages(is_notice);
    stage.ask(drain(true));
    stage.until(|cluster| !cluster.members(ALPHA).contains(&back));
    (0..20).for_each(|_| write(&mut stage));
    stage.run_for(SECOND);

    stage.ask(drain(false));
    let (first, is_change) = (stage.history().len(), |it: &Event| matches!(it, Event::MembersChanged { .. }));
    while !stage.history().events(first).any(|(_, event)| is_change(event)) {
        write(&mut stage);
    }
    stage.lose_messages(|message| is_notice(message) || is_invitation(message));
    stage.run_for(2 * SECOND);
    assert!(!stage.members(ALPHA).contains(&back), "it is a voter, and a late notice would still retire it");

    stage.lose_messages(|_| false);
    stage.until(|cluster| cluster.members(ALPHA).contains(&back));
    stage.heal_and_check_every_promise();
}
