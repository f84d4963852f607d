//! Pairs of histories that leave the same disks on the replicas that are up. One must be served, and the other loses work.

use tidewater_protocol::{
    Layout, NodeId, Redundancy, ReplicaCounts, Request, SECOND, ServicePlan, ShardId, ShardRequest,
};
use tidewater_simulator::{
    Conditions, DiskCopy, Response,
    generated::{Operation::Put, SERVICES, VALUES},
};

use crate::{stage::*, stalls::never_replacing};

/// Two of five die, and the others restart and are overridden. Gives the rows that the shard then has, if it serves.
fn rows_after_an_override_of_five(has_an_old_disk_lost_a_row: bool) -> Option<usize> {
    let machines = Vec::from_iter((0..5).map(|number| format!("m{number}")));
    let services = SERVICES.map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 5, beside: None });
    let replicas = ReplicaCounts { shards: 5, coordinator: 5 };
    let layout = Layout::plan_with(&machines, &services, &Redundancy { replicas, zones: [].into(), leader_zone: None });
    let mut stage = Stage::of_layout(layout.unwrap(), Conditions::default(), never_replacing());
    stage.run_for(2 * SECOND);
    let [leader, holder, aged, behind @ ..]: [NodeId; 5] = stage.members(ALPHA).try_into().unwrap();
    let old_disk = stage.copy_disk(aged);
    behind.into_iter().chain(stage.members(ShardId::COORDINATOR)).for_each(|node| stage.crash(node));
    if has_an_old_disk_lost_a_row {
        let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
        assert!(stage.await_end(saved).0.is_ok());
    }
    // Until the home has saved that the step is settled, it would send it again.
    stage.run_for(3 * SECOND);

    let nodes = stage.nodes();
    nodes.iter().for_each(|&node| stage.crash(node));
    stage.replace_disk(aged, old_disk);
    nodes.iter().filter(|it| ![leader, holder].contains(it)).for_each(|&node| stage.restart(node));
    stage.run_for(5 * SECOND);
    stage.try_override(ALPHA).ok()?;
    stage.run_for(5 * SECOND);
    Some(stage.rows("alpha", &VALUES).ok()?.len())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "the confirmed row is gone")] // Known issue: journal/bugs/histories-that-look-alike.md
fn an_override_of_five_tells_a_row_that_an_old_disk_has_lost_from_one_that_was_never_written() {
    assert_eq!(rows_after_an_override_of_five(false), Some(0), "three sound disks do not serve");
    assert_ne!(rows_after_an_override_of_five(true), Some(0), "the confirmed row is gone");
}

/// The coordinator's third replica is suspended, and the pair restarts while the third is down.
fn does_the_coordinators_pair_restart(was_overridden_meanwhile: bool) -> bool {
    let mut stage = Stage::on_shared_nodes(3, 1, never_replacing());
    let [left_out, partner, third]: [NodeId; 3] = stage.members(ShardId::COORDINATOR).try_into().unwrap();
    stage.ingress = partner;
    stage.crash(third);
    stage.run_for(10 * SECOND);
    [left_out, partner].into_iter().for_each(|node| stage.crash(node));
    if was_overridden_meanwhile {
        let old_disk = stage.copy_disk(partner);
        [partner, third].into_iter().for_each(|node| stage.restart(node));
        stage.run_for(5 * SECOND);
        stage.try_override(ShardId::COORDINATOR).unwrap();
        stage.run_for(2 * SECOND);
        let drain = ShardRequest::Drain { nodes: vec![left_out], drained: true };
        let drained = stage.ask(Request::Shard(ShardId::COORDINATOR, drain));
        stage.until(|cluster| matches!(cluster.response(drained), Some(Response::Done)));
        [partner, third].into_iter().for_each(|node| stage.crash(node));
        stage.replace_disk(partner, old_disk);
    }
    [left_out, partner].into_iter().for_each(|node| stage.restart(node));
    stage.run_for(10 * SECOND);
    stage.leader(ShardId::COORDINATOR).is_some()
}

#[test]
#[should_panic(expected = "the confirmed drain is gone")] // Known issue: journal/bugs/histories-that-look-alike.md
fn a_coordinators_pair_with_an_old_disk_tells_whether_an_override_has_done_without_it() {
    assert!(does_the_coordinators_pair_restart(false), "a sound pair does not restart");
    assert!(!does_the_coordinators_pair_restart(true), "the confirmed drain is gone");
}

/// Empty disks are also what a new cluster has, and `init` must found that.
#[test]
#[should_panic(expected = "it answers without the confirmed row")] // Known issue: journal/bugs/histories-that-look-alike.md
fn init_tells_machines_that_have_all_lost_their_folders_from_new_ones() {
    let mut stage = Stage::on_shared_nodes(3, 1, never_replacing());
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
    let nodes = stage.nodes();
    nodes.iter().for_each(|&node| stage.crash(node));
    nodes.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
    nodes.iter().for_each(|&node| stage.restart(node));
    stage.run_for(SECOND);
    stage.ask(Request::Init);
    stage.run_for(5 * SECOND);
    assert!(!stage.rows("alpha", &VALUES).is_ok_and(|rows| rows.is_empty()), "it answers without the confirmed row");
}
