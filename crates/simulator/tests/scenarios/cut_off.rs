//! A machine that its clients still reach, and the other machines do not.

use tidewater_protocol::{MILLISECOND, NodeId, SECOND, ShardId, Unavailable};
use tidewater_simulator::{Link, Response, generated::Operation::*};

use crate::stage::*;

#[test]
fn a_machine_that_is_cut_off_soon_sends_its_clients_elsewhere_and_serves_them_again_once_it_is_back() {
    let mut stage = Stage::new();
    let machine_of = |node: NodeId| &stage.layout().node(node).machine;
    let (inside, outside): (Vec<_>, Vec<_>) =
        stage.nodes().into_iter().partition(|&node| machine_of(node) == machine_of(stage.ingress));
    stage.set_links_between(&inside, &outside, Link::Cut);
    stage.run_for(3 * SECOND);

    let refused = stage.start("stranded", [step(ALPHA, [Put(1)])]);
    stage.run_for(SECOND);
    assert_eq!(stage.response(refused), Some(&Response::Unavailable(Unavailable::CutOff)));

    stage.set_links_between(&inside, &outside, Link::Open);
    let again = stage.start("stranded", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(again).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
fn nobody_waits_at_a_node_that_has_found_itself_cut_off() {
    let mut stage = Stage::new();
    stage.ingress = stage.leader_of(ALPHA);
    let (ingress, mut others) = (stage.ingress, stage.nodes());
    others.retain(|&node| node != ingress);
    stage.set_links_between(&[ingress], &others, Link::Cut);
    let early = stage.start("early", [step(ALPHA, [Put(1)])]);
    // An idle node pings its peers seldom.
    stage.run_for(SECOND);
    let late = stage.start("late", [step(ALPHA, [Put(2)])]);
    stage.run_for(MILLISECOND);

    let refusal = Response::Unavailable(Unavailable::CutOff);
    assert_eq!([early, late].map(|ticket| stage.response(ticket)), [Some(&refusal); 2]);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_node_that_had_no_reason_to_hear_from_anyone_still_waits_for_a_slow_answer() {
    let mut stage = Stage::new();
    stage.members(ShardId::COORDINATOR).into_iter().for_each(|node| stage.crash(node));
    stage.run_for(5 * SECOND);

    stage.stall_disks(ALPHA);
    let slow = stage.start("slow", [step(ALPHA, [Put(1)])]);
    let almost_too_long = stage.settings().request_timeout() - SECOND / 4;
    stage.run_for(almost_too_long);
    stage.unstall_disks(ALPHA);
    assert!(stage.await_end(slow).0.is_ok());
    stage.heal_and_check_every_promise();
}
