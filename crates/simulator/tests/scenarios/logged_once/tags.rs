//! Rules 4 and 5: a rescue keeps one record and no other, and a line stands only for what it carries.

use tidewater_protocol::Until;
use tidewater_simulator::{
    Link,
    generated::{self, Operation::*, WORKFLOW},
};

use super::*;

#[test]
fn a_rescued_record_does_not_hide_a_lost_one_before_it() {
    let mut stage = with_leases(&[(ALPHA, GAMMA), (ALPHA, HOME), (BETA, GAMMA), (BETA, HOME)]);
    stage.stall_disks(ALPHA);
    stage.set_link(BETA, HOME, Link::Cut);
    stage.start("lost", [step(ALPHA, [Put(1)]), step(BETA, [Put(1)])]);
    stage.run_for(A_MOMENT);
    let lost = stage.last_step_on(ALPHA);

    // Its own step on Alpha is carried, but it also inherits the earlier one through Beta's row.
    stage.start("reader", [step(ALPHA, [Put(2)]), step(BETA, [Get(1)]), effect(GAMMA)]);
    stage.expect_no_call();
    let carried = stage.last_step_on(ALPHA);

    stage.cut_power(ALPHA);
    stage.await_event(|event| matches!(event, Event::RolledBack { shard: BETA, .. }));
    stage.heal_and_check_every_promise();
    assert!(lost <= carried && stage.rescued_on(ALPHA).len() <= 1);
    assert_eq!(stage.discarded_on(BETA).len(), 2);
}

#[test]
fn a_step_after_a_rescued_one_is_kept() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.stall_disks(ALPHA);
    let chain = stage.start("chain", [step(ALPHA, [Put(1)]), step(BETA, [Put(1)]), effect(GAMMA)]);
    assert_eq!(stage.await_end(chain).1, 0);
    let (first, second) = (stage.last_step_on(ALPHA), stage.last_step_on(BETA));
    assert!(!stage.settled_on(BETA).contains(&second));

    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [first]);
    assert!(stage.settled_on(BETA).contains(&second));
}

#[test]
fn two_steps_of_one_chain_on_one_shard_are_both_rescued() {
    let mut stage = with_leases(&[(ALPHA, GAMMA), (BETA, GAMMA)]);
    stage.stall_disks(ALPHA);
    let tasks = [step(ALPHA, [Put(1)]), step(BETA, []), step(ALPHA, [Put(2)]), effect(GAMMA)];
    let chain = stage.start("chain", tasks);
    assert_eq!(stage.await_end(chain).1, 0);

    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA).len(), 2);
}

#[test]
fn a_call_waits_for_its_carriers_own_commit() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    [ALPHA, GAMMA].into_iter().for_each(|shard| stage.stall_disks(shard));
    let chain = stage.charge("chain", [Put(1)]);
    stage.expect_no_call();

    [ALPHA, GAMMA].into_iter().for_each(|shard| stage.cut_power(shard));
    assert!(stage.await_end(chain).0.is_ok());
    stage.heal_and_check_every_promise();
    assert_eq!((stage.stamps_on(ALPHA) > 0, stage.rescued_on(ALPHA)), (true, vec![]));
}

#[test]
fn a_step_after_a_homes_unsaved_line_is_lost_with_the_record_that_it_carried() {
    let mut stage = with_leases(&[(ALPHA, HOME), (BETA, HOME)]);
    stage.stall_disks(ALPHA);
    stage.set_link(ALPHA, HOME, Link::Held);
    let script = [vec![step(ALPHA, [Put(1)])], vec![step(BETA, [Put(1)])]].map(generated::Stage::Chain);
    let request = WORKFLOW.start(stage.layout(), "run", &script.into(), Until::Accepted);
    let accepted = stage.ask(request);
    stage.until(|cluster| cluster.response(accepted).is_some());

    stage.stall_disks(HOME);
    stage.set_link(ALPHA, HOME, Link::Open);
    stage.run_for(A_WHILE);
    let orphan = stage.last_step_on(BETA);

    [ALPHA, HOME].into_iter().for_each(|shard| stage.cut_power(shard));
    stage.heal_and_check_every_promise();
    assert_eq!((stage.rescued_on(ALPHA), stage.discarded_on(BETA)), (vec![], vec![orphan]));
}
