//! A node that loses packets stalls each of its connections now and then, and seldom two at the same moment.

use tidewater_protocol::{MILLISECOND, NodeId, SECOND, Settings};
use tidewater_simulator::{Link, generated::Operation::*};

use crate::stage::*;

/// One workflow every 5 ms.
fn keep_busy(stage: &mut Stage, milliseconds: u64) {
    for _ in 0..milliseconds / 5 {
        let id = stage.now().to_string();
        stage.start(&id, [step(ALPHA, [Put(1)])]);
        stage.run_for(5 * MILLISECOND);
    }
}

fn busy_trio() -> (Stage, [NodeId; 3]) {
    let mut stage = Stage::on_shared_nodes(3, 1, Settings::default());
    keep_busy(&mut stage, 500);
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    (stage, [leader, followers[0], followers[1]])
}

/// As when TCP waits to send a packet again.
fn stall(stage: &mut Stage, from: NodeId, to: NodeId) {
    stage.set_links(&[from], &[to], Link::Held);
    keep_busy(stage, 220);
    stage.set_links(&[from], &[to], Link::Open);
    keep_busy(stage, 200);
}

#[test]
fn a_leader_that_each_follower_has_lately_found_silent_gives_way_though_they_never_did_at_once() {
    let (mut stage, [leader, first, second]) = busy_trio();
    stall(&mut stage, leader, first);
    assert_eq!(stage.leader_of(ALPHA), leader, "one accuser moves nothing");

    stall(&mut stage, leader, second);
    assert_ne!(stage.leader_of(ALPHA), leader);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn leadership_does_not_go_round_among_nodes_that_all_have_each_other_on_probation() {
    let (mut stage, [leader, first, second]) = busy_trio();
    for (from, to) in [(first, second), (leader, first), (leader, second)] {
        stall(&mut stage, from, to);
    }
    keep_busy(&mut stage, 500);
    stage.run_for(5 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1);
    stage.heal_and_check_every_promise();
}
