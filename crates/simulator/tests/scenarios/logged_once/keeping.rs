//! Rule 10: a carrier keeps a record for as long as its shard may need it, and no longer.

use tidewater_protocol::SECOND;
use tidewater_simulator::generated::Operation::*;

use super::*;

/// Gamma alone has a charged step, and Alpha is down until the end.
fn with_a_record_to_keep(settings: Settings) -> (Stage, Point) {
    let mut stage = Stage::with(settings);
    stage.lease(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.members(ALPHA).into_iter().for_each(|node| stage.crash(node));
    (stage, charged)
}

#[test]
fn a_carrier_keeps_a_record_through_a_checkpoint_and_a_power_cut() {
    let (mut stage, charged) = with_a_record_to_keep(Settings { checkpoint_interval: SECOND, ..settings() });
    stage.run_for(5 * SECOND);
    stage.cut_power(GAMMA);
    stage.await_new_leader(GAMMA);
    assert_eq!(stage.status(GAMMA).carried_lines, 1);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_carrier_keeps_a_record_though_every_replica_of_it_is_replaced() {
    let (mut stage, charged) = with_a_record_to_keep(Settings { replace_after: SECOND, ..settings() });
    stage.members(GAMMA).into_iter().for_each(|node| stage.lose_for_good(GAMMA, node));

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_carrier_keeps_a_record_whose_index_a_later_incarnation_has_committed() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.cut_power(ALPHA);
    stage.await_close(ALPHA);
    stage.members(ALPHA).into_iter().for_each(|node| stage.crash(node));
    stage.run_for(3 * SECOND);
    assert_eq!(stage.status(GAMMA).carried_lines, 1);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged; 2]);
}

#[test]
fn a_carrier_lets_a_record_go_once_its_own_shard_has_saved_it() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.charge_on_a_carried_record("charged", [Put(1)]);
    assert_eq!(stage.status(GAMMA).carried_lines, 1);

    stage.unstall_disks(ALPHA);
    stage.run_for(2 * SECOND);
    assert_eq!(stage.status(GAMMA).carried_lines, 0);
    stage.heal_and_check_every_promise();
}
