//! Former members of the coordinator's own shard, which has no register.

use std::collections::BTreeSet;

use tidewater_protocol::{Event, NodeId, Request, Response, SECOND, ShardId, ShardRequest};
use tidewater_simulator::{DiskCopy, generated::Operation::*};

use crate::stage::*;

const COORDINATOR: ShardId = ShardId::COORDINATOR;

fn restart_empty(stage: &mut Stage, node: NodeId) {
    stage.replace_disk(node, DiskCopy::default());
    stage.restart(node);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn blank_machines_in_the_founders_places_do_not_found_a_second_cluster() {
    let mut stage = Stage::quick_to_replace();
    let mut founders = vec![];
    for shard in [COORDINATOR, ALPHA] {
        for founder in stage.members(shard) {
            stage.lose_for_good(shard, founder);
            founders.push(founder);
        }
    }
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
    let reigns = [COORDINATOR, ALPHA].map(|shard| stage.reigns_of(shard));

    // Nobody who knows better is up, however long they wait.
    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    founders.into_iter().for_each(|node| restart_empty(&mut stage, node));
    stage.run_for(20 * SECOND);
    assert_eq!([COORDINATOR, ALPHA].map(|shard| stage.reigns_of(shard)), reigns);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn old_members_hear_from_the_newcomer_though_a_power_loss_made_everyone_else_forget_the_move() {
    [2, 4, 60].into_iter().for_each(old_members_wait_for_a_witness_that_is_late_by);
}

fn old_members_wait_for_a_witness_that_is_late_by(seconds: u64) {
    let mut stage = Stage::quick_to_replace();
    let (aged, followers) = (stage.leader_of(COORDINATOR), stage.followers(COORDINATOR));
    let (behind, old_disk) = (followers[0], stage.copy_disk(aged));
    let removed = followers[1];
    let former_disk = stage.copy_disk(removed);
    stage.lose_for_good(COORDINATOR, behind);
    let newcomer = *stage.members(COORDINATOR).last().unwrap();
    stage.lose_for_good(COORDINATOR, removed);
    let (reigns, witness) = (stage.reigns_of(COORDINATOR), *stage.members(COORDINATOR).last().unwrap());

    // Of the present three, one gets an old disk, one stays down, and one is late.
    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    stage.replace_disk(aged, old_disk);
    stage.replace_disk(removed, former_disk);
    let others = stage.nodes().into_iter().filter(|node| ![newcomer, witness].contains(node));
    others.for_each(|node| stage.restart(node));
    stage.run_for(seconds * SECOND);
    stage.restart(witness);

    stage.run_for(10 * SECOND);
    assert_eq!(stage.reigns_of(COORDINATOR), reigns, "they wait for the third present member");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_dead_node_and_one_empty_disk_only_delay_the_coordinators_restart() {
    let mut stage = Stage::new();
    let (members, bystander) = (stage.members(COORDINATOR), stage.followers(ALPHA)[0]);
    members.iter().chain([&bystander]).for_each(|&node| stage.crash(node));
    stage.replace_disk(members[0], DiskCopy::default());
    members.into_iter().for_each(|node| stage.restart(node));

    let report = stage.ask(Request::Shard(COORDINATOR, ShardRequest::Recoveries));
    stage.until(|cluster| cluster.response(report).is_some());
    assert!(matches!(stage.response(report), Some(Response::Recoveries(_))));
    stage.heal_and_check_every_promise();
}

/// Cuts all power, and brings back all but this many machines, of those that hold no replica of the coordinator.
fn restart_without_machines(stage: &mut Stage, count: usize) -> Vec<NodeId> {
    let (layout, members) = (stage.layout().clone(), stage.members(COORDINATOR));
    let machine = |node: &NodeId| &layout.node(*node).machine;
    let needed: BTreeSet<_> = members.iter().chain([&stage.ingress]).map(machine).collect();
    let all: BTreeSet<_> = layout.nodes.iter().map(|node| &node.machine).collect();
    let gone: Vec<_> = all.difference(&needed).copied().take(count).collect();
    assert_eq!(gone.len(), count);

    let (dead, alive): (Vec<_>, Vec<_>) = layout.node_ids().partition(|node| gone.contains(&machine(node)));
    layout.node_ids().for_each(|node| stage.crash(node));
    alive.into_iter().for_each(|node| stage.restart(node));
    dead
}

#[test]
fn one_dead_machine_does_not_delay_the_coordinators_restart() {
    let mut stage = Stage::new();
    restart_without_machines(&mut stage, 1);
    stage.run_for(SECOND);
    assert_eq!(stage.reigns_of(COORDINATOR), 2);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn with_two_machines_silent_the_coordinator_says_whom_it_waits_for_until_an_operator_overrides() {
    let mut stage = Stage::new();
    let dead = restart_without_machines(&mut stage, 2);
    stage.await_event(|event| *event == Event::Waiting { shard: COORDINATOR, nodes: dead.clone() });
    stage.run_for(60 * SECOND);
    let status = stage.status(COORDINATOR);
    assert_eq!((status.leader, status.waiting_for), (None, dead));

    stage.ask(Request::Override(COORDINATOR));
    stage.await_new_leader(COORDINATOR);
    stage.heal_and_check_every_promise();
}

#[test]
fn decommissioned_nodes_are_not_waited_for_and_never_hold_the_coordinator_again() {
    let mut stage = Stage::quick_to_replace();
    let founders = stage.members(COORDINATOR);
    founders.iter().for_each(|&founder| stage.lose_for_good(COORDINATOR, founder));
    stage.decommission(founders.clone());
    stage.cut_power(COORDINATOR);
    stage.await_new_leader(COORDINATOR);

    // They are where the layout would like the coordinator to be.
    stage.mend_everything();
    let undrain = Request::Shard(COORDINATOR, ShardRequest::Drain { nodes: founders.clone(), drained: false });
    assert_eq!(stage.insist(&undrain), Ok(Response::Conflict));
    stage.run_for(20 * SECOND);
    assert!(stage.members(COORDINATOR).iter().all(|member| !founders.contains(member)));
    stage.heal_and_check_every_promise();
}

/// Were B left out, only A and the newcomer would know of the move: one bad disk and one dead machine would hide it.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_voter_of_the_coordinator_leaves_only_once_all_who_stay_know_of_the_move_or_else_the_dead_one_goes() {
    for comes_back in [true, false] {
        let mut stage = Stage::new();
        let [b, c] = stage.followers(COORDINATOR)[..] else { panic!("there are two followers") };
        let machine = &stage.layout().node(c).machine;
        let nodes = stage.nodes().into_iter().filter(|&node| stage.layout().node(node).machine == *machine).collect();
        stage.crash(b);
        stage.ask(Request::Shard(COORDINATOR, ShardRequest::Drain { nodes, drained: true }));
        stage.run_for(20 * SECOND);
        assert_eq!(stage.members(COORDINATOR).len(), 4);

        if comes_back {
            stage.restart(b);
        }
        stage.until(|cluster| cluster.members(COORDINATOR).len() == 3);
        assert_eq!([b, c].map(|node| stage.members(COORDINATOR).contains(&node)), [comes_back, !comes_back]);
        stage.heal_and_check_every_promise();
    }
}

/// The one that is missing may be all that is left of a cluster that is not new.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_new_cluster_is_founded_only_once_all_of_its_nodes_are_up() {
    let mut stage = Stage::new();
    let (nodes, late) = (stage.nodes(), stage.followers(ALPHA)[0]);
    nodes.iter().for_each(|&node| stage.kill(node));
    nodes.iter().for_each(|&node| stage.replace_disk(node, DiskCopy::default()));
    let begun = stage.history().len();
    nodes.iter().filter(|&&node| node != late).for_each(|&node| stage.restart(node));
    stage.init();
    stage.run_for(20 * SECOND);
    assert!(!stage.history().events(begun).any(|(_, event)| matches!(event, Event::Leading { .. })));
    assert_eq!(stage.status(COORDINATOR).waiting_for, [late]);

    stage.restart(late);
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
}
