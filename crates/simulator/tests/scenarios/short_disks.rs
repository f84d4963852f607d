//! Nodes that are short of disk space.

use tidewater_protocol::{NodeId, SECOND, Settings};
use tidewater_simulator::{Response, generated::Operation::Put};

use crate::stage::*;

/// Four machines, with a follower of `ALPHA` and the node that has no replica of it.
fn four_machines() -> (Stage, NodeId, NodeId) {
    let stage = Stage::on_shared_nodes(4, 1, Settings { replace_after: SECOND, ..Settings::default() });
    let follower = stage.followers(ALPHA).into_iter().find(|&node| node != stage.ingress).unwrap();
    let spare = stage.nodes().into_iter().find(|node| !stage.members(ALPHA).contains(node)).unwrap();
    (stage, follower, spare)
}

#[test]
fn a_dead_machines_replica_is_not_rebuilt_on_a_short_node_until_that_has_room() {
    let (mut stage, follower, spare) = four_machines();
    stage.set_short_of_space(&[spare]);
    stage.crash(follower);
    stage.run_for(10 * SECOND);
    assert!(!stage.members(ALPHA).contains(&spare));
    stage.set_short_of_space(&[]);
    stage.until(|cluster| cluster.members(ALPHA).contains(&spare));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_short_node_that_has_been_replaced_stops_no_workflow() {
    let (mut stage, follower, _) = four_machines();
    stage.lose_for_good(ALPHA, follower);
    stage.run_for(10 * SECOND);
    let members = stage.members(ALPHA);
    for (id, short, is_taken) in [("a", [follower, members[0]], true), ("b", [members[0], members[1]], false)] {
        stage.set_short_of_space(&short);
        stage.run_for(SECOND);
        let ticket = stage.start(id, [step(ALPHA, [Put(1)])]);
        stage.run_for(5 * SECOND);
        assert_eq!(matches!(stage.response(ticket), Some(Response::Ended { .. })), is_taken, "{short:?}");
    }
}
