//! Rule 1: a shard stamps records only for carriers that its next leader will ask.

use tidewater_protocol::SECOND;
use tidewater_simulator::generated::Operation::*;

use super::*;

#[test]
fn a_carrier_is_not_used_until_its_lease_has_committed() {
    let mut stage = Stage::with(settings());
    stage.stall_disks(ALPHA);
    let first = stage.charge("first", [Put(1)]);
    stage.run_for(A_MOMENT);
    let second = stage.charge("second", [Put(2)]);
    stage.expect_no_call();

    stage.cut_power(ALPHA);
    assert_eq!([first, second].map(|ticket| stage.await_end(ticket).0.is_ok()), [true; 2]);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), []);
}

#[test]
fn a_shard_that_loses_its_leader_serves_nothing_until_its_carrier_is_back() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.members(GAMMA).into_iter().for_each(|node| stage.crash(node));
    stage.cut_power(ALPHA);
    let reader = stage.start("reader", [step(ALPHA, [Get(1)])]);

    stage.run_for(3 * SECOND);
    assert_eq!((stage.last_step_on(ALPHA), stage.response(reader)), (charged, None));
    assert_eq!(stage.status(ALPHA).awaited_carriers, [GAMMA]);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_carrier_that_has_been_down_for_long_holds_up_no_failover() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.members(GAMMA).into_iter().for_each(|node| stage.crash(node));
    stage.run_for(15 * SECOND);

    stage.crash_leader(ALPHA);
    stage.await_new_leader(ALPHA);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_retired_carrier_is_not_used_until_it_has_been_leased_again() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.members(GAMMA).into_iter().for_each(|node| stage.pause(node));
    // Steps go on wanting it while it commits nothing.
    for number in 0..20 {
        stage.charge(&format!("waiting-{number}"), []);
        stage.run_for(100 * MILLISECOND);
    }
    let stamps = stage.stamps_on(ALPHA);
    stage.stall_disks(ALPHA);
    stage.charge("unsaved", [Put(1)]);
    stage.run_for(A_MOMENT);
    stage.members(GAMMA).into_iter().for_each(|node| stage.resume(node));
    stage.run_for(A_WHILE);
    assert_eq!(stage.stamps_on(ALPHA), stamps);

    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.fences_of(ALPHA), 0);
}
