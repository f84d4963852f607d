//! Nodes that are short of disk space.

use tidewater_protocol::{MILLISECOND, NodeId, SECOND, Settings};
use tidewater_simulator::{
    Response,
    generated::{Operation::Put, Task},
};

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

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_copy_that_does_not_fit_is_deleted_and_is_made_once_there_is_room() {
    let settings = Settings { chunk_bytes: 128, replace_after: 3_600 * SECOND, ..Settings::default() };
    let mut stage = Stage::with(Settings { checkpoint_interval: SECOND / 4, retained_log_bytes: 0, ..settings });
    let away = stage.followers(ALPHA)[0];
    stage.crash(away);
    for route in 0..100 {
        stage.start(&format!("row-{route}"), [Task { route, ..step(ALPHA, [Put(1)]) }]);
        stage.run_for(30 * MILLISECOND);
    }
    stage.set_room_for_copies(away, Some(10));
    stage.restart(away);
    let staged = Vec::from_iter((0..5_000).map(|_| {
        stage.run_for(MILLISECOND);
        stage.staged_rows(away, ALPHA)
    }));
    assert!(staged.iter().all(|&rows| rows < 50), "the copy went on");
    assert!(staged.iter().skip_while(|&&rows| rows <= 10).any(|&rows| rows == 0), "the copy kept its room");

    stage.set_room_for_copies(away, None);
    stage.run_for(10 * SECOND);
    assert!(stage.status(ALPHA).caught_up);
    stage.heal_and_check_every_promise();
}
