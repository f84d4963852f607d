//! Rules 2 and 3: a record goes to one carrier, and only if it can be rescued alone.

use tidewater_simulator::{
    Link,
    generated::{Ending, Operation::*, Task},
};

use super::*;

#[test]
fn a_home_does_not_carry_the_records_of_a_chain_that_failed_before_its_carrier() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.stall_disks(ALPHA);
    let failing = Task { ending: Ending::Fail, ..step(BETA, []) };
    let chain = stage.start("chain", [step(ALPHA, [Put(1)]), failing, effect(GAMMA)]);
    stage.run_for(A_WHILE);
    assert_eq!((stage.stamps_on(ALPHA), stage.response(chain)), (1, None));

    stage.cut_power(ALPHA);
    assert!(stage.await_end(chain).0.is_err());
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), []);
}

/// Alpha runs a step that no carrier gets, and then one that uses its work.
fn build_on_an_unsaved_step(saved: Vec<Operation>, unsaved: Operation, dependent: Operation) {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let earlier = stage.charge("earlier", saved);
    assert!(stage.await_end(earlier).0.is_ok());
    stage.run_for(3 * A_WHILE);

    stage.stall_disks(ALPHA);
    stage.set_link(ALPHA, BETA, Link::Cut);
    stage.start("unsaved", [step(ALPHA, [unsaved]), step(BETA, []), effect(GAMMA)]);
    stage.run_for(A_MOMENT);
    let (stamps, steps) = (stage.stamps_on(ALPHA), stage.steps_on(ALPHA).len());
    stage.charge("dependent", [dependent]);
    stage.expect_no_call();
    assert_eq!((stage.stamps_on(ALPHA), stage.steps_on(ALPHA).len()), (stamps, steps + 1));

    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), []);
}

#[test]
fn a_step_that_read_an_unsaved_row_is_not_stamped() {
    build_on_an_unsaved_step(vec![], Put(1), Get(1));
}

#[test]
fn a_step_that_overwrote_an_unsaved_row_is_not_stamped() {
    build_on_an_unsaved_step(vec![], Put(1), Put(1));
}

#[test]
fn a_step_that_found_no_row_after_an_unsaved_delete_is_not_stamped() {
    build_on_an_unsaved_step(vec![Put(1)], Delete(1), Get(1));
}

#[test]
fn a_step_that_took_a_seat_whose_return_is_unsaved_is_not_stamped() {
    let take = || TakeThese { key: 1, items: vec![7] };
    build_on_an_unsaved_step(vec![take()], PutBack { key: 1, items: vec![7] }, take());
}

#[test]
fn two_takes_from_ample_stock_are_both_stamped_and_both_rescued() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let take = || [Take { key: 1, amount: 1, limit: 2 }];
    stage.stall_disks(ALPHA);
    let tickets = ["one", "two"].map(|id| stage.charge(id, take()));
    assert_eq!(tickets.map(|ticket| stage.await_end(ticket).0.is_ok()), [true; 2]);

    stage.cut_power(ALPHA);
    let third = stage.start("third", [Task { ending: Ending::FailIfRefused, ..step(ALPHA, take()) }]);
    assert!(stage.await_end(third).0.is_err(), "the stock was oversold");
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA).len(), 2);
}

#[test]
fn a_seat_that_an_unsaved_discard_has_freed_is_not_taken_by_a_stamped_step() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let take = || TakeThese { key: 1, items: vec![7] };
    stage.stall_disks(BETA);
    stage.set_link(ALPHA, HOME, Link::Cut);
    stage.start("orphan", [step(BETA, []), step(ALPHA, [take()])]);
    stage.run_for(A_WHILE);

    stage.set_link(BETA, ALPHA, Link::Cut);
    stage.cut_power(BETA);
    stage.await_event(|event| matches!(event, Event::RolledBack { shard: ALPHA, .. }));
    stage.stall_disks(ALPHA);
    let steps = stage.steps_on(ALPHA).len();
    stage.charge("rival", [take()]);
    stage.expect_no_call();
    assert_eq!(stage.steps_on(ALPHA).len(), steps + 1);

    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
}
