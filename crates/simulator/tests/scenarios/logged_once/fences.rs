//! Rules 6 and 7: a new leader hears of every record that a carrier will ever rely on.

use tidewater_protocol::SECOND;
use tidewater_simulator::{Link, generated::Operation::*};

use super::*;

#[test]
fn a_chain_that_reaches_its_carrier_after_the_fence_makes_no_call_on_its_record() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.stall_disks(ALPHA);
    stage.set_link(BETA, GAMMA, Link::Held);
    stage.start("late", [step(ALPHA, [Put(1)]), step(BETA, []), effect(GAMMA)]);
    stage.run_for(3 * A_MOMENT);

    // Gamma has answered the fence, and cannot know the cut while the close is unsaved.
    stage.cut_power(ALPHA);
    stage.await_close(ALPHA);
    stage.stall_disks(ALPHA);
    stage.set_link(BETA, GAMMA, Link::Open);
    stage.expect_no_call();

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), []);
}

#[test]
fn a_deposed_leaders_records_are_rescued_until_the_fence_and_not_after() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let (old, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    stage.set_links_between(&[old], &followers, Link::Cut);
    let early = stage.charge("early", [Put(1)]);
    assert_eq!(stage.await_end(early).1, 0);
    let carried = stage.last_step_on(ALPHA);

    let carriers = stage.members(GAMMA);
    stage.set_links(&[old], &carriers, Link::Held);
    stage.charge("late", [Put(2)]);
    stage.await_fence(ALPHA);
    stage.set_links(&[old], &carriers, Link::Open);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [carried]);
}

#[test]
fn a_fence_is_answered_only_once_it_has_committed() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.cut_power(ALPHA);
    stage.await_fence(ALPHA);
    stage.stall_disks(GAMMA);
    stage.run_for(A_WHILE);
    assert_eq!(stage.rescued_on(ALPHA), []);

    stage.cut_power(GAMMA);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.rescued_on(ALPHA), stage.fences_of(ALPHA)), (vec![charged], 2));
}

#[test]
fn a_new_leader_waits_for_each_of_its_carriers() {
    let mut stage = with_leases(&[(ALPHA, BETA), (ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.set_link(GAMMA, ALPHA, Link::Cut);
    stage.members(GAMMA).into_iter().for_each(|node| stage.pause(node));
    stage.cut_power(ALPHA);
    stage.await_fence(ALPHA);
    stage.run_for(SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn shards_that_carry_for_each_other_both_recover_from_one_power_cut() {
    let mut stage = with_leases(&[(ALPHA, GAMMA), (GAMMA, ALPHA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    [ALPHA, GAMMA].into_iter().for_each(|shard| stage.cut_power(shard));

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
    assert!(stage.fences_of(GAMMA) > 0);
}

#[test]
fn a_carrier_that_waits_for_its_own_carrier_holds_up_nobody() {
    let mut stage = with_leases(&[(ALPHA, GAMMA), (GAMMA, BETA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.members(BETA).into_iter().for_each(|node| stage.crash(node));
    [ALPHA, GAMMA].into_iter().for_each(|shard| stage.cut_power(shard));

    stage.await_new_leader(ALPHA);
    assert_eq!((stage.rescued_on(ALPHA), stage.reigns_of(GAMMA)), (vec![charged], 1));
    stage.heal_and_check_every_promise();
}

#[test]
fn an_answer_to_an_earlier_leaders_fence_does_not_count() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let (old_carrier, askers) = (stage.leader_of(GAMMA), stage.members(ALPHA));
    stage.set_links(&[old_carrier], &askers, Link::Held);
    stage.cut_power(ALPHA);
    stage.await_fence(ALPHA);
    stage.run_for(20 * MILLISECOND);
    stage.crash(old_carrier);
    stage.await_new_leader(ALPHA);

    stage.lease(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.members(GAMMA).into_iter().for_each(|node| stage.pause(node));
    stage.cut_power(ALPHA);
    stage.run_for(SECOND);
    stage.set_links(&[old_carrier], &askers, Link::Open);
    stage.run_for(A_WHILE);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}
