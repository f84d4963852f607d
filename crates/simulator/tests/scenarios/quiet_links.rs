//! One request crosses a cut link that carries nothing else.

use tidewater_protocol::SECOND;
use tidewater_simulator::{Flaw, Response};

use crate::stage::{HOME, Stage};

#[test]
fn a_lone_request_goes_round_a_cut_link_at_its_second_repeat() {
    let mut stage = Stage::new();
    let (layout, leader) = (stage.layout().clone(), stage.leader_of(HOME));
    let has_replica = |node| layout.shards.iter().any(|shard| shard.founders.contains(&node));
    let is_apart = |node| layout.node(node).machine != layout.node(leader).machine;
    let ingress = layout.node_ids().find(|&node| !has_replica(node) && is_apart(node)).unwrap();
    stage.ingress = ingress;
    stage.set_flaw_between(ingress, leader, Some(Flaw::Cut));
    stage.run_for(SECOND);
    let (began, ticket) = (stage.now(), stage.poll("unknown"));
    stage.until(|cluster| cluster.response(ticket).is_some());
    assert_eq!(stage.response(ticket), Some(&Response::NotFound));
    // The third comes after over a second.
    assert!(stage.now() - began < 7 * SECOND / 10, "it took {} µs", stage.now() - began);
}
