//! Shards of five replicas, which commit on three and restart with four.

use tidewater_protocol::{
    Layout, MILLISECOND, Micros, NodeId, NotOverridden, OutsideKind, Redundancy, ReplicaCounts, SECOND, ServicePlan,
    Settings, ShardId,
};
use tidewater_simulator::{
    Conditions, DiskCopy, FiveReplicas, Flaw, Handicap, Link, Moving, Observation, Overridden, Reshaped, Zoned,
    generated::{Generated, Operation, SERVICES},
    sweep,
};

use crate::stage::{A_MOMENT, ALPHA, BETA, GAMMA, Stage, effect, step};

type Five = FiveReplicas<Generated>;

const FIVE: ReplicaCounts = ReplicaCounts { shards: 5, coordinator: 5 };

fn laid_out(machines: usize, nodes: usize, zones: usize, replicas: ReplicaCounts) -> Stage {
    let machines = Vec::from_iter((0..machines).map(|number| format!("m{number}")));
    let services = SERVICES.map(|name| ServicePlan { name: name.into(), shards: 1, nodes, beside: None });
    let zones = Redundancy::deal_zones(&machines, zones).unwrap();
    let layout = Layout::plan_with(&machines, &services, &Redundancy { replicas, zones, leader_zone: None }).unwrap();
    let mut stage = Stage::of_layout(layout, Conditions::default(), Settings::default());
    stage.run_for(2 * SECOND);
    stage
}

fn on_five_machines() -> Stage {
    laid_out(5, 0, 0, FIVE)
}

fn with_nodes_of_their_own() -> (Stage, [NodeId; 5]) {
    let stage = laid_out(5, 5, 0, FIVE);
    let leader_first = stage.members(ALPHA).try_into().unwrap();
    (stage, leader_first)
}

/// Runs a step on every service, from some node that is up. Gives the time that it took.
#[track_caller]
fn do_work(stage: &mut Stage) -> Micros {
    let began = stage.now();
    stage.ingress = stage.nodes().into_iter().rfind(|&node| stage.is_up(node)).unwrap();
    let ticket =
        stage.start(&format!("at-{began}"), [ALPHA, BETA, GAMMA].map(|shard| step(shard, [Operation::Put(0)])));
    assert!(stage.await_end(ticket).0.is_ok());
    stage.now() - began
}

fn cut_power(stage: &mut Stage, gone: &[NodeId], tamper: impl FnOnce(&mut Stage)) {
    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    tamper(stage);
    stage.nodes().into_iter().filter(|node| !gone.contains(node)).for_each(|node| stage.restart(node));
}

#[test]
fn five_replicas_serve_within_two_seconds_of_losing_two_machines_at_once() {
    for lost in [[0, 1], [0, 3], [2, 4]] {
        let mut stage = on_five_machines();
        do_work(&mut stage);
        lost.into_iter().for_each(|node| stage.crash(NodeId(node)));
        assert!(do_work(&mut stage) < 2 * SECOND);
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn five_replicas_restart_after_a_power_cut_with_one_machine_gone_and_another_on_an_old_disk() {
    for (gone, aged) in [(0, 1), (2, 0), (4, 2)].map(|(gone, aged)| (NodeId(gone), NodeId(aged))) {
        let mut stage = on_five_machines();
        let old_disk = stage.copy_disk(aged);
        do_work(&mut stage);
        cut_power(&mut stage, &[gone], |stage| stage.replace_disk(aged, old_disk));
        assert!(do_work(&mut stage) < 2 * SECOND);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_replicas_restart_after_a_power_cut_with_one_disk_hung_and_another_old() {
    for (hung, aged) in (0..5).map(|hung| (NodeId(hung), NodeId((hung + 1) % 5))) {
        let mut stage = on_five_machines();
        let old_disk = stage.copy_disk(aged);
        do_work(&mut stage);
        cut_power(&mut stage, &[], |stage| {
            stage.replace_disk(aged, old_disk);
            stage.hold_flushes(hung);
        });
        stage.run_for(15 * SECOND);
        assert!(do_work(&mut stage) < SECOND);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_replicas_go_on_when_one_disk_hangs_and_two_others_restart() {
    for restarted in [[0, 1], [1, 2]] {
        let (mut stage, leader_first) = with_nodes_of_their_own();
        stage.hold_flushes(leader_first[4]);
        do_work(&mut stage);
        restarted.into_iter().for_each(|place| stage.crash(leader_first[place]));
        restarted.into_iter().for_each(|place| stage.restart(leader_first[place]));
        stage.run_for(15 * SECOND);
        assert!(do_work(&mut stage) < SECOND);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_replicas_restart_after_a_power_cut_although_every_sync_takes_five_seconds() {
    let (mut stage, members) = with_nodes_of_their_own();
    do_work(&mut stage);
    members.into_iter().for_each(|node| stage.crash(node));
    members.into_iter().for_each(|node| stage.set_handicap(node, Some(Handicap::SlowDisk(5 * SECOND))));
    members.into_iter().for_each(|node| stage.restart(node));
    stage.run_for(90 * SECOND);
    assert!(stage.reigns_of(ALPHA) > 1);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_caller_with_a_slow_disk_wins_its_recovery_election_though_a_voter_asks_for_pre_votes() {
    for slow in [1, 2] {
        let (mut stage, members @ [dead, _, _, restarted @ ..]) = with_nodes_of_their_own();
        do_work(&mut stage);
        stage.run_for(SECOND);
        stage.set_handicap(members[slow], Some(Handicap::SlowDisk(800 * MILLISECOND)));
        restarted.into_iter().chain([dead]).for_each(|node| stage.crash(node));
        restarted.into_iter().for_each(|node| stage.restart(node));
        stage.run_for(10 * SECOND);
        assert!(stage.status(ALPHA).leader.is_some());
        do_work(&mut stage);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn votes_relayed_to_a_deaf_rival_do_not_keep_spoiling_a_slow_recovery_election() {
    let (mut stage, [dead, one, other, deaf, slow]) = with_nodes_of_their_own();
    [dead, one, other].into_iter().for_each(|from| stage.set_flaw(from, deaf, Some(Flaw::Cut)));
    do_work(&mut stage);
    stage.set_handicap(slow, Some(Handicap::SlowDisk(800 * MILLISECOND)));
    [dead, slow].into_iter().for_each(|node| stage.crash(node));
    stage.restart(slow);
    stage.run_for(60 * SECOND);
    assert!(stage.status(ALPHA).leader.is_some());
    do_work(&mut stage);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_commit_on_three_disks_survives_when_one_of_them_is_gone_and_one_is_old() {
    let (mut stage, [gone, aged, holder, behind @ ..]) = with_nodes_of_their_own();
    let old_disk = stage.copy_disk(aged);
    behind.into_iter().for_each(|node| stage.crash(node));
    do_work(&mut stage);
    cut_power(&mut stage, &[gone, holder], |stage| stage.replace_disk(aged, old_disk));
    stage.run_for(5 * SECOND);
    let status = stage.status(ALPHA);
    assert_eq!((status.leader, status.waiting_for), (None, vec![gone, holder]));
    stage.restart(holder);
    do_work(&mut stage);
    stage.heal_and_check_every_promise();
}

#[test]
fn with_two_empty_disks_five_replicas_halt_until_all_the_other_three_are_there() {
    let (mut stage, [late, one, other, ..]) = with_nodes_of_their_own();
    do_work(&mut stage);
    let empty = |stage: &mut Stage| [one, other].into_iter().for_each(|it| stage.replace_disk(it, DiskCopy::default()));
    cut_power(&mut stage, &[late], empty);
    stage.run_for(3 * SECOND);
    assert!(stage.status(ALPHA).halted.is_some());
    stage.restart(late);
    do_work(&mut stage);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn with_a_zone_lost_the_other_three_of_five_replicas_serve_within_a_second_of_each_reboot() {
    for shards in [3, 5] {
        let mut stage = laid_out(6, 0, 3, ReplicaCounts { shards, ..FIVE });
        let (lost, left): (Vec<_>, Vec<_>) =
            stage.nodes().into_iter().partition(|&it| stage.layout().zone_of(it) == "z0");
        lost.iter().for_each(|&node| stage.crash(node));
        for node in left {
            stage.run_for(10 * SECOND);
            stage.crash(node);
            stage.restart(node);
            assert!(do_work(&mut stage) < SECOND, "after {node:?} rebooted");
        }
        cut_power(&mut stage, &lost, |_| {});
        assert!(do_work(&mut stage) < 2 * SECOND);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn two_dead_machines_are_both_replaced_and_a_later_power_cut_does_not_wait_for_them() {
    for shards in [3, 5] {
        let (mut stage, dead) = (laid_out(7, 0, 0, ReplicaCounts { shards, ..FIVE }), [NodeId(0), NodeId(3)]);
        dead.into_iter().for_each(|node| stage.crash(node));
        stage.run_for(45 * SECOND);
        assert!(stage.layout().shard_ids().flat_map(|shard| stage.members(shard)).all(|node| !dead.contains(&node)));
        cut_power(&mut stage, &dead, |_| {});
        do_work(&mut stage);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_override_restarts_five_replicas_with_any_three_even_if_one_of_those_is_suspended() {
    for (is_suspended, has_leader_gone) in [(false, true), (true, true), (true, false)] {
        let (mut stage, [leader, one, other, _, fifth]) = with_nodes_of_their_own();
        stage.crash(fifth);
        stage.run_for(if is_suspended { 7 * SECOND } else { 0 });
        do_work(&mut stage);
        cut_power(&mut stage, &[if has_leader_gone { leader } else { one }, other, fifth], |_| {});
        stage.run_for(2 * SECOND);
        assert!(matches!(stage.try_override(ALPHA), Err(NotOverridden::TooFew(_))));
        stage.restart(fifth);
        stage.run_for(3 * SECOND);
        assert_eq!((stage.reigns_of(ALPHA), stage.try_override(ALPHA)), (1, Ok(())));
        do_work(&mut stage);
        assert!(stage.roster(ALPHA).voters.contains(&fifth));
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_coordinator_of_five_restarts_with_two_machines_silent_but_not_with_three() {
    let mut stage = laid_out(9, 0, 0, ReplicaCounts { shards: 3, ..FIVE });
    let mut strangers = stage.nodes();
    strangers.retain(|node| !stage.members(ShardId::COORDINATOR).contains(node));
    cut_power(&mut stage, &strangers[..3], |_| {});
    stage.run_for(3 * SECOND);
    assert_eq!(stage.reigns_of(ShardId::COORDINATOR), 1);
    stage.restart(strangers[0]);
    stage.await_new_leader(ShardId::COORDINATOR);
    stage.heal_and_check_every_promise();
}

/// The leader and one follower are no quorum, but it may have committed the intent with two.
#[test]
fn a_dead_leaders_call_is_made_after_all_if_three_of_its_four_followers_deny_the_intent() {
    for (acknowledgements, calls_and_resolves) in [(1, (1, 0)), (2, (0, 1))] {
        let (mut stage, [leader, followers @ ..]) = with_nodes_of_their_own();
        followers[acknowledgements..].iter().for_each(|&node| stage.hold_flushes(node));
        stage.set_links(&followers, &[leader], Link::Cut);
        let ticket = stage.start("charge", [effect(ALPHA)]);
        stage.run_for(10 * A_MOMENT);
        [leader, followers[0]].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(100 * MILLISECOND);
        stage.unstall_disks(ALPHA);
        stage.until(|cluster| cluster.response(ticket).is_some());
        assert_eq!(
            (stage.callers(OutsideKind::Call).len(), stage.callers(OutsideKind::Resolve).len()),
            calls_and_resolves
        );
        stage.heal_and_check_every_promise();
    }
}

/// This is etcd's `async_storage_writes_append_aba_race`. Only a replica that is catching up gets as far as the third
/// write: a voter's rejection, which would bring it, waits for the first two.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_entry_that_is_written_replaced_and_written_again_does_not_count_as_saved_after_the_first_flush() {
    for (is_catching_up, flushes_landed) in
        [false, true].into_iter().flat_map(|it| (1..=4).map(move |count| (it, count)))
    {
        let (mut stage, [first, slow, others @ ..]) = with_nodes_of_their_own();
        stage.hold_flushes(slow);
        stage.set_links_between(&[first], &others, Link::Cut);
        if is_catching_up {
            stage.crash(slow);
            stage.restart(slow);
        }
        let ticket = stage.start("raced", [step(ALPHA, [Operation::Put(0)])]);

        // The second leader's first entry reaches only the slow disk.
        stage.await_mark("vote in an election");
        let second = stage.last_voted_for.unwrap();
        stage.set_links(&[second], &others, Link::Cut);
        stage.run_for(150 * MILLISECOND);
        stage.kill(second);

        // The first leader wins again, and one of its voters dies before it has saved anything. So it needs the slow disk.
        let (doomed, seen) = (others.into_iter().find(|&node| node != second).unwrap(), stage.history().len());
        stage.set_handicap(doomed, Some(Handicap::SlowDisk(20 * MILLISECOND)));
        stage.set_links_between(&[first], &others, Link::Open);
        stage.until(|cluster| {
            cluster.history()[seen..]
                .iter()
                .any(|it| it.node == first && matches!(it.observation, Observation::OnDisk(_)))
        });
        stage.kill(doomed);
        stage.run_for(150 * MILLISECOND);

        let (raced, seen) = (stage.steps_on(ALPHA)[0], stage.history().len());
        if flushes_landed == 4 {
            stage.release_flushes(slow);
            let is_write =
                |it: &Observation| matches!(it, Observation::OnDisk(point) if point.incarnation == raced.incarnation);
            let mut landed = Vec::from_iter(stage.history()[seen..].iter().map(|it| is_write(&it.observation)));
            landed.dedup();
            assert_eq!(landed, [true, false, true][..2 + usize::from(is_catching_up)]);
        } else {
            stage.land_held_flushes(slow, flushes_landed);
            stage.run_for(100 * MILLISECOND);
            assert_eq!((stage.commits_of(raced), stage.response(ticket)), (0, None));
        }
        stage.cut_power(ALPHA);
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_replicas_in_zones_keep_every_promise_while_the_cluster_grows() {
    sweep::<Zoned<Reshaped<Five>>>(0..20);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn five_replicas_that_are_always_on_the_move_keep_every_promise() {
    let Some(coverage) = sweep::<Moving<Five>>(0..20) else { return };
    assert!(coverage.count("fault with two voters on one machine") > 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn overrides_of_five_sound_replicas_keep_every_promise() {
    let Some(coverage) = sweep::<Overridden<Five>>(0..20) else { return };
    assert!(coverage.count("override ordered") > 0);
}

/// Two of five are dead, and only the one that restarts reaches both of the others.
fn restart_the_only_replica_that_reaches_the_rest(sync: Micros) {
    let (mut stage, [leader, cut, slow, dead, late]) = with_nodes_of_their_own();
    do_work(&mut stage);
    stage.crash(dead);
    stage.run_for(15 * SECOND);
    do_work(&mut stage);
    stage.crash(late);
    stage.set_flaw_between(leader, cut, Some(Flaw::Cut));
    stage.crash(slow);
    stage.set_handicap(slow, Some(Handicap::SlowDisk(sync)));
    stage.restart(slow);
    assert!(crate::stalls::serves(&mut stage), "three of five are up, and none serves for a minute");
}

#[test]
fn three_of_five_serve_though_the_one_that_joins_a_cut_link_restarts_with_a_slow_disk() {
    restart_the_only_replica_that_reaches_the_rest(900 * MILLISECOND);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn three_of_five_serve_across_a_cut_link_however_slow_the_restarted_disk_is() {
    [100, 300, 600, 1_500, 3_000]
        .into_iter()
        .for_each(|sync| restart_the_only_replica_that_reaches_the_rest(sync * MILLISECOND));
}

#[test]
fn control_three_of_five_serve_though_the_one_that_joins_a_cut_link_restarts() {
    restart_the_only_replica_that_reaches_the_rest(0);
}
