//! A cluster begins only when an operator runs `init`, and an order that was given once founds nothing later.

use tidewater_protocol::{Event, Loss, MILLISECOND, Message, NodeId, Request, SECOND, Settings, ShardId};
use tidewater_simulator::{DiskCopy, generated::Operation::*};

use crate::stage::*;

fn with_a_saved_row(machines: usize) -> Stage {
    let mut stage = Stage::on_shared_nodes(machines, 1, Settings::default());
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
    stage
}

/// Gives the disks that they had.
fn restart_with(stage: &mut Stage, disks: Vec<(NodeId, DiskCopy)>) -> Vec<(NodeId, DiskCopy)> {
    disks.iter().for_each(|(node, _)| stage.kill(*node));
    let before: Vec<_> = disks.iter().map(|(node, _)| (*node, stage.copy_disk(*node))).collect();
    disks.into_iter().for_each(|(node, disk)| stage.replace_disk(node, disk));
    before.iter().for_each(|(node, _)| stage.restart(*node));
    before
}

fn restart_all_empty(stage: &mut Stage) -> Vec<(NodeId, DiskCopy)> {
    let empty = stage.nodes().into_iter().map(|node| (node, DiskCopy::default())).collect();
    restart_with(stage, empty)
}

fn gets_a_leader(stage: &mut Stage) -> bool {
    let begun = stage.history().len();
    stage.run_for(20 * SECOND);
    stage.history().events(begun).any(|(_, event)| matches!(event, Event::Leading { .. }))
}

#[test]
fn machines_that_all_boot_without_their_volumes_wait_and_go_on_when_those_are_back() {
    let mut stage = with_a_saved_row(3);
    let volumes = restart_all_empty(&mut stage);
    assert!(!gets_a_leader(&mut stage));

    restart_with(&mut stage, volumes);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn one_order_at_any_node_founds_a_cluster_on_empty_disks() {
    for node in (0..6).map(NodeId) {
        let mut stage = Stage::on_shared_nodes(6, 2, Settings::default());
        restart_all_empty(&mut stage);
        stage.run_for(SECOND);
        stage.submit(node, Request::Init);
        assert!(gets_a_leader(&mut stage));
    }
}

#[test]
fn init_changes_nothing_in_a_cluster_that_serves_or_that_is_restarting() {
    let mut stage = with_a_saved_row(3);
    stage.init();
    assert!(!gets_a_leader(&mut stage));
    stage.cut_power(ShardId::COORDINATOR);
    assert_eq!(stage.scan(ALPHA, "values").unwrap().len(), 1);
    stage.heal_and_check_every_promise();
}

#[test]
fn an_order_that_could_not_be_carried_out_lapses() {
    let mut stage = with_a_saved_row(6);
    restart_all_empty(&mut stage);
    stage.kill(NodeId(5));
    stage.submit(NodeId(0), Request::Init);
    assert!(!gets_a_leader(&mut stage));
    stage.restart(NodeId(5));
    assert!(!gets_a_leader(&mut stage));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_order_lapses_when_any_of_the_coordinators_founders_restarts() {
    for founder in 0..3 {
        let mut stage = with_a_saved_row(3);
        restart_all_empty(&mut stage);
        stage.lose_messages(|message| matches!(message, Message::CommitProbed { .. }));
        stage.submit(NodeId(0), Request::Init);
        stage.run_for(100 * MILLISECOND);
        let founder = stage.members(ShardId::COORDINATOR)[founder];
        restart_with(&mut stage, vec![(founder, DiskCopy::default())]);
        stage.run_for(SECOND);
        stage.lose_messages(|_| false);
        assert!(!gets_a_leader(&mut stage));
    }
}

/// All six have told the coordinator's founders that they know of no cluster. Then three get their volumes back.
#[test]
fn a_stray_init_is_refused_for_what_the_nodes_know_now_and_not_what_they_said_earlier() {
    let mut stage = with_a_saved_row(6);
    let (mut volumes, founders) = (restart_all_empty(&mut stage), stage.members(ShardId::COORDINATOR));
    stage.run_for(5 * SECOND);
    volumes.retain(|(node, _)| !founders.contains(node));
    restart_with(&mut stage, volumes);

    stage.init();
    assert!(!gets_a_leader(&mut stage));
    assert_eq!(stage.status(ShardId::COORDINATOR).halted, Some(Loss::LogsEndEarly));
}
