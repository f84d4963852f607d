//! Former members of the coordinator's own shard, which has no register.

use tidewater_protocol::{NodeId, Request, Response, SECOND, ShardId, ShardRequest};
use tidewater_simulator::{DiskCopy, generated::Operation::*};

use crate::stage::*;

const COORDINATOR: ShardId = ShardId::COORDINATOR;

fn restart_empty(stage: &mut Stage, node: NodeId) {
    stage.replace_disk(node, DiskCopy::default());
    stage.restart(node);
}

#[test]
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
fn old_members_hear_from_the_newcomer_though_a_power_loss_made_everyone_else_forget_the_move() {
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
    stage.run_for(2 * SECOND);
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
