//! Machines in three regions that are 30 ms apart: where the leaders are, and what the loss of a region costs.

use std::collections::BTreeSet;

use tidewater_protocol::{
    Layout, MILLISECOND, Micros, NodeId, Redundancy, Request, SECOND, ServicePlan, Settings, ShardId, ShardRequest,
};
use tidewater_simulator::{
    Conditions, Handicap, NeverMended, Observation, Reshaped, Zoned,
    generated::{Generated, Operation, SERVICES},
    sweep,
};

use crate::{
    stage::{ALPHA, BETA, GAMMA, HOME, Stage, effect, step},
    stalls::serves,
};

fn in_zones(machines: usize, zones: usize, leader_zone: Option<&str>, settings: Settings) -> Stage {
    let machines = Vec::from_iter((0..machines).map(|number| format!("m{number}")));
    let services = SERVICES.map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 0, beside: None });
    let redundancy = Redundancy {
        zones: Redundancy::deal_zones(&machines, zones).unwrap(),
        leader_zone: leader_zone.map(Into::into),
        ..Redundancy::default()
    };
    let conditions = Conditions { zone_latency: 15 * MILLISECOND, ..Conditions::default() };
    Stage::of_layout(Layout::plan_with(&machines, &services, &redundancy).unwrap(), conditions, settings)
}

fn three_regions(leader_zone: Option<&str>) -> Stage {
    let mut stage = in_zones(6, 3, leader_zone, Settings { flush: 8 * MILLISECOND, ..Settings::default() });
    stage.run_for(10 * SECOND);
    stage
}

fn nodes_in(stage: &Stage, zone: &str) -> Vec<NodeId> {
    stage.nodes().into_iter().filter(|&node| stage.layout().zone_of(node) == zone).collect()
}

fn leading_zones(stage: &Stage) -> Vec<&str> {
    let zones = stage.layout().shard_ids().map(|shard| stage.layout().zone_of(stage.leader_of(shard)));
    BTreeSet::from_iter(zones).into_iter().collect()
}

fn reigns(stage: &Stage) -> usize {
    stage.layout().shard_ids().map(|shard| stage.reigns_of(shard)).sum()
}

fn survives_any_zone(stage: &Stage) -> bool {
    stage.layout().shard_ids().map(|shard| stage.roster(shard)).all(|roster| {
        let replicas = Vec::from_iter(roster.voters.iter().copied().chain(roster.suspended));
        stage.layout().vital_zone(&replicas).is_none()
    })
}

/// Runs eight steps, on every service, and then an outside call. Gives the time to that call.
fn check_out(stage: &mut Stage) -> Micros {
    let (began, seen) = (stage.now(), stage.history().len());
    let steps = [ALPHA, BETA, GAMMA, HOME].repeat(2).into_iter().map(|shard| step(shard, [Operation::Put(0)]));
    let ticket = stage.start(&format!("at-{began}"), Vec::from_iter(steps.chain([effect(ALPHA)])));
    assert!(stage.await_end(ticket).0.is_ok());
    let call = stage.history()[seen..].iter().find(|it| matches!(it.observation, Observation::CalledOutside(_)));
    call.unwrap().time - began
}

fn slowest_checkout(stage: &mut Stage) -> Micros {
    let after_a_pause = |number: u64| {
        stage.run_for(number % 4 * number * 31 * MILLISECOND);
        check_out(stage)
    };
    (0..20).map(after_a_pause).max().unwrap()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn with_a_leader_zone_nine_steps_cost_one_round_trip_between_regions_and_nobody_is_voted_out() {
    let [gathered, spread] = [Some("z1"), None].map(|leader_zone| {
        let mut stage = three_regions(leader_zone);
        stage.ingress = nodes_in(&stage, "z1")[0];
        let slowest = slowest_checkout(&mut stage);
        assert_eq!(reigns(&stage), stage.layout().shards.len());
        stage.heal_and_check_every_promise();
        slowest
    });
    println!("the slowest took {gathered} us with a leader zone, and {spread} us without");
    assert!(gathered < 50 * MILLISECOND && spread > 100 * MILLISECOND);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn every_shard_serves_within_two_seconds_of_a_zones_loss_and_of_each_reboot_after_it() {
    for (leader_zone, lost) in [(Some("z0"), "z0"), (Some("z0"), "z1"), (None, "z2")] {
        let mut stage = three_regions(leader_zone);
        let (gone, left): (Vec<_>, Vec<_>) =
            stage.nodes().into_iter().partition(|&it| stage.layout().zone_of(it) == lost);
        stage.ingress = left[0];
        check_out(&mut stage);
        gone.into_iter().for_each(|node| stage.pause(node));
        let mut waits = vec![check_out(&mut stage)];
        for (place, &node) in left.iter().enumerate() {
            stage.run_for(10 * SECOND);
            stage.ingress = left[(place + 1) % left.len()];
            stage.crash(node);
            stage.restart(node);
            waits.push(check_out(&mut stage));
        }
        println!("without {lost}, checkouts took {waits:?} us");
        assert!(waits.iter().all(|&wait| wait < 2 * SECOND));
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn leaders_gather_in_one_other_zone_and_return_a_few_at_a_time() {
    let mut stage = three_regions(Some("z1"));
    stage.ingress = nodes_in(&stage, "z0")[0];
    assert_eq!(leading_zones(&stage), ["z1"]);
    nodes_in(&stage, "z1").into_iter().for_each(|node| stage.crash(node));
    stage.run_for(2 * SECOND);
    assert_eq!(leading_zones(&stage), ["z0"]);
    assert!(slowest_checkout(&mut stage) < 50 * MILLISECOND);

    let before = reigns(&stage);
    nodes_in(&stage, "z1").into_iter().for_each(|node| stage.restart(node));
    for _ in 0..100 {
        let earlier = reigns(&stage);
        stage.run_for(SECOND / 5);
        assert!(reigns(&stage) - earlier <= 2);
    }
    assert_eq!((leading_zones(&stage), reigns(&stage) - before), (vec!["z1"], stage.layout().shards.len()));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_lost_zones_replicas_are_not_rebuilt_in_the_other_two() {
    let mut stage = three_regions(None);
    nodes_in(&stage, "z2").into_iter().for_each(|node| stage.crash(node));
    stage.run_for(60 * SECOND);
    assert!(survives_any_zone(&stage));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_lost_zones_replicas_are_rebuilt_in_a_fourth() {
    let mut stage = in_zones(8, 4, None, Settings::default());
    stage.run_for(5 * SECOND);
    let lost = nodes_in(&stage, "z1");
    lost.iter().for_each(|&node| stage.crash(node));
    stage.run_for(45 * SECOND);
    assert!(stage.layout().shard_ids().all(|shard| stage.roster(shard).suspended.is_none()));
    assert!(stage.layout().shard_ids().flat_map(|shard| stage.members(shard)).all(|node| !lost.contains(&node)));
    assert!(survives_any_zone(&stage));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_dead_machine_of_the_leader_zone_is_replaced_within_it_and_its_shards_are_led_from_there_again() {
    let mut stage = three_regions(Some("z0"));
    let dead = stage.leader_of(ALPHA);
    stage.crash(dead);
    stage.run_for(45 * SECOND);
    assert_eq!((leading_zones(&stage), survives_any_zone(&stage)), (vec!["z0"], true));
    assert_ne!(stage.leader_of(ALPHA), dead);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_leader_zone_that_is_much_further_from_the_others_than_they_are_from_each_other_keeps_its_leaders() {
    let mut stage = in_zones(3, 3, Some("z0"), Settings::default());
    stage.conditions.zone_latency = MILLISECOND / 2;
    stage.set_handicap(NodeId(0), Some(Handicap::Delay(60 * MILLISECOND)));
    stage.run_for(10 * SECOND);
    slowest_checkout(&mut stage);
    assert_eq!((leading_zones(&stage), reigns(&stage)), (vec!["z0"], stage.layout().shards.len()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cluster_in_zones_keeps_every_promise_through_random_faults() {
    let Some(coverage) = sweep::<Zoned<Generated>>(0..40) else { return };
    assert!(coverage.count("fault in a whole zone") > 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cluster_in_zones_keeps_every_promise_while_it_grows_and_changes_its_leader_zone() {
    sweep::<Zoned<Reshaped<Generated>>>(0..20);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cluster_in_zones_serves_with_a_quorum_though_the_other_faults_last() {
    sweep::<Zoned<NeverMended<Generated>>>(0..30);
}

#[test]
fn a_shard_outlives_the_zone_within_which_one_of_its_replicas_is_moving() {
    for zone in ["z0", "z1", "z2"] {
        let mut stage = three_regions(None);
        let lost = nodes_in(&stage, zone);
        let old = stage.members(ALPHA).into_iter().find(|it| lost.contains(it)).unwrap();
        stage.ingress = stage.nodes().into_iter().find(|it| !lost.contains(it)).unwrap();
        stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![old], drained: true }));
        stage.until(|cluster| cluster.members(ALPHA).iter().filter(|it| lost.contains(it)).count() == 2);
        stage.run_for(40 * MILLISECOND);
        assert_eq!(stage.members(ALPHA).len(), 4);
        lost.iter().for_each(|&node| stage.crash(node));
        assert!(serves(&mut stage), "without {zone}: {:?}", stage.status(ALPHA));
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[should_panic(expected = "the drain waits")] // Known issue: journal/bugs/drain-waits-for-a-suspended-replica.md
fn a_machine_can_be_drained_within_its_zone_while_another_zone_is_lost() {
    let mut stage = three_regions(None);
    let old = stage.members(ALPHA).into_iter().find(|it| nodes_in(&stage, "z1").contains(it)).unwrap();
    stage.ingress = nodes_in(&stage, "z2")[0];
    nodes_in(&stage, "z0").into_iter().for_each(|node| stage.crash(node));
    stage.run_for(10 * SECOND);
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes: vec![old], drained: true }));
    assert!(stage.run_until(60 * SECOND, |cluster| !cluster.members(ALPHA).contains(&old)), "the drain waits");
}
