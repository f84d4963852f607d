//! One replica is down for long, so the other two take its vote away, and can then restart without it.

use tidewater_protocol::{
    Event, MILLISECOND, Message, Micros, NodeId, NotOverridden, OutsideKind, Request, SECOND, Settings, ShardId,
    message::{Payload, ReplicaMessage},
};
use tidewater_simulator::{DiskCopy, Flaw, Link, generated::Operation};

use crate::{
    stage::{A_MOMENT, ALPHA, Stage, effect, step},
    stalls::serves,
};

/// Does `harm` to a follower, and waits until the suspension is recorded. Gives the leader, its partner and the third.
fn suspend(stage: &mut Stage, shard: ShardId, harm: fn(&mut Stage, NodeId)) -> [NodeId; 3] {
    let third = stage.followers(shard).into_iter().find(|&node| node != stage.ingress).unwrap();
    harm(stage, third);
    stage.run_for(6 * SECOND);
    let roster = stage.roster(shard);
    assert_eq!((roster.suspended, roster.is_recorded), (Some(third), true));
    let leader = stage.leader_of(shard);
    [leader, *roster.voters.iter().find(|&&voter| voter != leader).unwrap(), third]
}

fn crash(stage: &mut Stage, node: NodeId) {
    stage.crash(node);
}

fn pause(stage: &mut Stage, node: NodeId) {
    stage.pause(node);
}

fn do_work(stage: &mut Stage, id: &str) {
    let ticket = stage.start(id, [step(ALPHA, [Operation::Put(0)])]);
    assert!(stage.await_end(ticket).0.is_ok());
}

/// Crashes these nodes together, and starts them again once their disks have been `tampered` with.
fn restart_with(stage: &mut Stage, nodes: &[NodeId], tampered: impl FnOnce(&mut Stage)) {
    nodes.iter().for_each(|&node| stage.crash(node));
    tampered(stage);
    nodes.iter().for_each(|&node| stage.restart(node));
}

fn gets_a_leader_within(stage: &mut Stage, shard: ShardId, span: Micros) -> bool {
    let before = stage.reigns_of(shard);
    stage.run_for(span);
    stage.reigns_of(shard) > before
}

/// On three machines the coordinator is a pair too, and must restart before any other shard can.
#[test]
fn with_one_machine_down_every_shard_serves_within_half_a_second_of_a_second_ones_restart() {
    for threads in [1, 2] {
        for restarts in [&[0][..], &[1], &[0, 1]] {
            let mut stage = Stage::on_shared_nodes(3, threads, Settings::default());
            let pair = suspend(&mut stage, ALPHA, crash);
            do_work(&mut stage, "before");
            let shards: Vec<(ShardId, usize)> =
                stage.layout().shard_ids().map(|it| (it, stage.reigns_of(it))).collect();
            restarts.iter().for_each(|&place| stage.crash(pair[place]));
            restarts.iter().for_each(|&place| stage.restart(pair[place]));
            stage.run_for(SECOND / 2);
            assert!(shards.iter().all(|&(shard, before)| stage.reigns_of(shard) > before), "{restarts:?}");
            do_work(&mut stage, "after");
            stage.heal_and_check_every_promise();
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_pair_loses_nothing_when_either_comes_back_with_an_old_or_empty_disk() {
    for place in [0, 1] {
        for copied_after in [None, Some(0), Some(6 * SECOND)] {
            let mut stage = Stage::on_three_machines();
            let nodes = [stage.leader_of(ALPHA), stage.followers(ALPHA)[0], stage.followers(ALPHA)[1]];
            stage.crash(nodes[2]);
            stage.run_for(copied_after.unwrap_or(0));
            let disk = copied_after.map_or(DiskCopy::default(), |_| stage.copy_disk(nodes[place]));
            stage.run_for(6 * SECOND);
            do_work(&mut stage, "before");
            restart_with(&mut stage, &nodes[..2], |stage| stage.replace_disk(nodes[place], disk));
            do_work(&mut stage, "after");
            stage.heal_and_check_every_promise();
        }
    }
}

#[test]
fn a_pair_with_two_empty_disks_halts_though_the_suspended_replica_returns() {
    let mut stage = Stage::on_three_machines();
    let [leader, partner, third] = suspend(&mut stage, ALPHA, crash);
    do_work(&mut stage, "before");
    restart_with(&mut stage, &[leader, partner], |stage| {
        [leader, partner].into_iter().for_each(|node| stage.replace_disk(node, DiskCopy::default()));
    });
    stage.restart(third);
    assert!(!gets_a_leader_within(&mut stage, ALPHA, 5 * SECOND));
    assert!(stage.status(ALPHA).halted.is_some());
}

#[test]
fn a_pair_does_not_restart_alone_until_its_confirmation_has_committed() {
    fn follows_a_suspension(message: &Message) -> bool {
        matches!(message, Message::ForReplica { shard: ALPHA, message: ReplicaMessage::Raft(append) }
            if append.entries.iter().any(|entry| matches!(entry.payload, Payload::Items(_))))
    }
    let mut stage = Stage::on_three_machines();
    let [partner, third] = [stage.followers(ALPHA)[0], stage.followers(ALPHA)[1]];
    stage.crash(third);
    stage.until(|cluster| cluster.roster(ALPHA).suspended.is_some());
    stage.lose_messages(follows_a_suspension);
    stage.run_for(SECOND);
    stage.crash(partner);
    stage.lose_messages(|_| false);
    stage.restart(partner);
    assert!(!gets_a_leader_within(&mut stage, ALPHA, 5 * SECOND));
    assert_eq!(stage.status(ALPHA).waiting_for, [third]);
    stage.restart(third);
    do_work(&mut stage, "after");
    stage.heal_and_check_every_promise();
}

#[test]
fn status_names_a_suspended_replica_until_it_is_back() {
    let mut stage = Stage::on_three_machines();
    let [.., third] = suspend(&mut stage, ALPHA, crash);
    let status = stage.status(ALPHA);
    assert_eq!((status.replicas.len(), status.waiting_for, status.caught_up), (3, vec![third], false));
    stage.restart(third);
    stage.run_for(2 * SECOND);
    assert!(stage.status(ALPHA).caught_up);
    assert_eq!(stage.roster(ALPHA).voters.len(), 3);
}

#[test]
fn a_replica_that_returns_from_a_pause_can_outlive_the_leader_a_fifth_of_a_second_later() {
    let mut stage = Stage::on_three_machines();
    let [leader, _, third] = suspend(&mut stage, ALPHA, pause);
    do_work(&mut stage, "before");
    stage.resume(third);
    stage.run_for(200 * MILLISECOND);
    stage.crash(leader);
    do_work(&mut stage, "after");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_voter_that_only_its_leader_cannot_reach_keeps_its_vote() {
    let mut stage = Stage::on_three_machines();
    let (leader, follower) = (stage.leader_of(ALPHA), stage.followers(ALPHA)[0]);
    stage.set_flaw_between(leader, follower, Some(Flaw::Cut));
    stage.run_for(20 * SECOND);
    assert_eq!((stage.roster(ALPHA).suspended, stage.reigns_of(ALPHA)), (None, 1));
    stage.crash(leader);
    do_work(&mut stage, "after");
    stage.heal_and_check_every_promise();
}

/// Gives the lead away from the preferred node, which comes first in what this gives. `Request::Rebalance` hands it back.
fn displace_the_leader(stage: &mut Stage) -> [NodeId; 3] {
    let preferred = stage.leader_of(ALPHA);
    stage.kill(preferred);
    stage.await_new_leader(ALPHA);
    stage.restart(preferred);
    stage.run_for(SECOND / 2);
    let third = stage.followers(ALPHA).into_iter().find(|&node| node != preferred).unwrap();
    [preferred, stage.leader_of(ALPHA), third]
}

#[test]
fn a_change_of_leader_does_not_begin_the_wait_for_a_suspension_again() {
    let mut stage = Stage::on_three_machines();
    let [preferred, partner, third] = displace_the_leader(&mut stage);
    stage.kill(third);
    stage.run_for(4 * SECOND);
    stage.ask(Request::Rebalance);
    stage.run_for(2 * SECOND);
    assert_eq!((stage.leader_of(ALPHA), stage.roster(ALPHA).suspended), (preferred, Some(third)));
    restart_with(&mut stage, &[partner], |_| {});
    do_work(&mut stage, "after");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_voter_that_only_a_new_leader_has_long_been_unable_to_reach_keeps_its_vote() {
    let mut stage = Stage::on_three_machines();
    let [preferred, _, third] = displace_the_leader(&mut stage);
    stage.set_flaw_between(preferred, third, Some(Flaw::Cut));
    stage.run_for(4 * SECOND);
    stage.ask(Request::Rebalance);
    stage.run_for(10 * SECOND);
    assert_eq!((stage.leader_of(ALPHA), stage.coverage.count("voter suspended")), (preferred, 0));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_pair_keeps_its_leader_however_long_the_third_stays_away() {
    let mut stage = Stage::on_three_machines();
    suspend(&mut stage, ALPHA, crash);
    assert!(!gets_a_leader_within(&mut stage, ALPHA, 100 * SECOND));
}

/// The one case that a suspension gives up: the two could be the very ones that a restarted pair has done without.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn half_a_pair_and_the_suspended_replica_wait_for_an_override_which_loses_nothing() {
    for (place, has_restarted) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut stage = Stage::on_three_machines();
        let nodes = suspend(&mut stage, ALPHA, if has_restarted { crash } else { pause });
        do_work(&mut stage, "before");
        stage.crash(nodes[place]);
        stage.run_for(3 * SECOND);
        assert!(matches!(stage.try_override(ALPHA), Err(NotOverridden::TooFew(_))));
        if has_restarted {
            stage.restart(nodes[2])
        } else {
            stage.resume(nodes[2])
        }
        assert!(!gets_a_leader_within(&mut stage, ALPHA, 10 * SECOND));
        assert_eq!(stage.status(ALPHA).waiting_for, [nodes[place]]);

        assert_eq!(stage.try_override(ALPHA), Ok(()));
        do_work(&mut stage, "after");
        assert_eq!(stage.roster(ALPHA).voters.len(), 3);
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_suspended_replica_is_replaced_and_the_old_pair_cannot_restart_the_shard() {
    for shard in [ALPHA, ShardId::COORDINATOR] {
        let mut stage = Stage::on_shared_nodes(5, 1, Settings { replace_after: 15 * SECOND, ..Settings::default() });
        let [leader, partner, third] = suspend(&mut stage, shard, crash);
        let old_disks = [leader, partner].map(|node| stage.copy_disk(node));
        stage.restart(third);
        stage.run_for(2 * SECOND);
        stage.ingress = leader;
        stage.lose_for_good(shard, partner);
        assert_eq!(stage.coverage.count("replica added"), 0);
        assert_eq!((stage.roster(shard).voters.len(), stage.roster(shard).suspended), (3, None));
        do_work(&mut stage, "before");

        // One present member has a bad disk and another is down, so only the newcomer knows better.
        let mut nodes = stage.nodes();
        nodes.retain(|&node| node != third);
        stage.crash(third);
        restart_with(&mut stage, &nodes, |stage| {
            [leader, partner].into_iter().zip(old_disks).for_each(|(node, disk)| stage.replace_disk(node, disk));
        });
        assert!(!gets_a_leader_within(&mut stage, shard, 5 * SECOND));
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_suspended_replica_that_returns_during_its_replacement_is_taken_back_with_its_data() {
    let mut stage = Stage::with(Settings { replace_after: 10 * SECOND, ..Settings::default() });
    let [.., third] = suspend(&mut stage, ALPHA, crash);
    let members = stage.members(ALPHA);
    stage.await_event(|event| matches!(event, Event::MembersChanged { shard: ALPHA, .. }));
    let service = |node: NodeId| stage.layout().node(node).service;
    let mut spares = stage.nodes();
    spares.retain(|&node| service(node) == service(third) && !members.contains(&node));
    stage.set_links(&members, &spares, Link::Cut);
    stage.restart(third);
    stage.until(|cluster| cluster.roster(ALPHA).voters.contains(&third));
    assert!(!stage.history().events(0).any(|(node, event)| node == third && matches!(event, Event::Retired { .. })));
    stage.heal_and_check_every_promise();
}

/// The members changed in that leader's own term, but before the intent.
#[test]
fn a_call_that_a_pairs_leader_never_made_is_made_after_its_restart() {
    let mut stage = Stage::on_three_machines();
    let [leader, partner, _] = suspend(&mut stage, ALPHA, crash);
    stage.hold_flushes(partner);
    let ticket = stage.start("charge", [effect(ALPHA)]);
    stage.run_for(10 * A_MOMENT);
    stage.kill(leader);
    stage.run_for(SECOND);
    stage.release_flushes(partner);
    stage.restart(leader);
    assert!(stage.await_end(ticket).0.is_ok());
    assert_eq!((stage.callers(OutsideKind::Call).len(), stage.callers(OutsideKind::Resolve).len()), (1, 0));
    stage.heal_and_check_every_promise();
}

/// They restart before any disk says that the reinstatement has committed, so the pair is in force again.
#[test]
fn three_replicas_that_restart_just_after_a_reinstatement_serve_with_the_pairs_link_cut() {
    for cuts in [&[(1, 0)][..], &[(0, 1)], &[(0, 1), (1, 0)]] {
        let mut stage = Stage::new();
        let nodes @ [.., third] = suspend(&mut stage, ALPHA, pause);
        stage.resume(third);
        stage.until(|cluster| cluster.roster(ALPHA).voters.contains(&third));
        restart_with(&mut stage, &nodes, |stage| {
            cuts.iter().for_each(|&(from, to)| stage.set_flaw(nodes[from], nodes[to], Some(Flaw::Cut)));
        });
        assert!(serves(&mut stage), "the third replica reaches both others, and none serves: {cuts:?}");
        stage.heal_and_check_every_promise();
    }
}
