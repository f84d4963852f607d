//! Rules 8, 9 and 11: what a new leader does with the records that it has gathered.

use tidewater_protocol::{Message, SECOND, Until};
use tidewater_simulator::{
    Link,
    generated::{self, Operation::*, WORKFLOW},
};

use super::*;

#[test]
fn a_step_that_only_its_carrier_had_saved_outlasts_a_power_cut_after_the_call() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.cut_power(ALPHA);
    let reader = stage.start("reader", [step(ALPHA, [Get(1)])]);
    assert!(stage.await_end(reader).0.is_ok());

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_record_that_is_in_its_own_log_is_not_logged_again() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Take { key: 1, amount: 1, limit: 9 }]);
    stage.run_for(A_WHILE);
    // The entry reaches the disks, and nobody hears that it has.
    stage.set_link(ALPHA, ALPHA, Link::Cut);
    stage.unstall_disks(ALPHA);
    stage.cut_power(ALPHA);

    stage.heal_and_check_every_promise();
    assert!(stage.commits_of(charged) > 0 && stage.fences_of(ALPHA) > 0);
    assert_eq!(stage.rescued_on(ALPHA), []);
}

#[test]
fn a_rescue_that_is_lost_is_made_again_by_the_next_leader() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Take { key: 1, amount: 1, limit: 9 }]);
    for _ in 0..2 {
        stage.cut_power(ALPHA);
        stage.await_close(ALPHA);
        stage.stall_disks(ALPHA);
        stage.run_for(A_WHILE);
    }
    assert_eq!(stage.reigns_of(ALPHA), 1);

    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged; 3]);
}

#[test]
fn a_rescue_that_has_committed_is_not_made_again() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Take { key: 1, amount: 1, limit: 9 }]);
    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);
    stage.lease(&[(ALPHA, GAMMA)]);
    stage.cut_power(ALPHA);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_rescue_is_not_made_again_from_a_carrier_that_has_not_heard_of_it() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Take { key: 1, amount: 1, limit: 9 }]);
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);
    stage.lease(&[(ALPHA, GAMMA)]);
    assert_eq!(stage.status(GAMMA).carried_lines, 1);

    stage.cut_power(ALPHA);
    stage.await_close(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_rescued_step_does_not_run_again_when_its_chain_is_sent_again() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    stage.stall_disks(ALPHA);
    stage.run_for(A_WHILE);
    let caller = stage.leader_of(GAMMA);
    stage.hold_outside_calls(caller);
    let chain = stage.charge("chain", [Put(1)]);
    stage.run_for(A_WHILE);
    let steps = stage.steps_on(ALPHA);

    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);
    stage.crash_leader(HOME);
    stage.run_for(2 * SECOND);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.steps_on(ALPHA), stage.rescued_on(ALPHA).len()), (steps, 1), "{:?}", stage.response(chain));
}

#[test]
fn a_rescued_record_is_discarded_if_what_it_used_elsewhere_is_lost() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    [BETA, ALPHA].into_iter().for_each(|shard| stage.stall_disks(shard));
    stage.start("orphan", [step(BETA, []), step(ALPHA, [Put(1)]), effect(GAMMA)]);
    stage.expect_no_call();
    let orphan = stage.last_step_on(ALPHA);

    stage.cut_power(ALPHA);
    stage.members(BETA).into_iter().for_each(|node| stage.crash(node));
    stage.await_new_leader(ALPHA);
    assert_eq!(stage.rescued_on(ALPHA), [orphan]);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.discarded_on(ALPHA).len(), 1);
}

#[test]
fn a_step_is_rescued_after_its_runs_low_watermark_has_passed() {
    let mut stage = with_leases(&[(ALPHA, GAMMA)]);
    let charged = stage.charge_on_a_carried_record("charged", [Put(1)]);
    stage.members(ALPHA).into_iter().for_each(|node| stage.crash(node));
    for number in 0..5 {
        let later = stage.start(&format!("later-{number}"), [effect(GAMMA)]);
        assert!(stage.await_end(later).0.is_ok());
        stage.run_for(SECOND);
    }

    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA), [charged]);
}

#[test]
fn a_rescued_write_settles_after_the_one_that_it_replaced_though_that_ones_verdict_was_lost() {
    let mut stage = with_leases(&[(ALPHA, GAMMA), (BETA, HOME)]);
    let script =
        vec![generated::Stage::Sleep(2_000), generated::Stage::Chain(vec![step(ALPHA, [Put(1)]), effect(GAMMA)])];
    let request = WORKFLOW.start(stage.layout(), "rewrite", &script, Until::Ended);
    let rewrite = stage.ask(request);
    stage.run_for(1_500 * MILLISECOND);

    // The first write rests on a step of Beta's, which only Alpha's present leader knows to be durable.
    stage.start("first", [step(BETA, []), step(ALPHA, [Put(1)]), effect(GAMMA)]);
    stage.await_event(|event| matches!(event, Event::Trace(Trace::Settled { point, .. }) if point.shard == ALPHA));
    let first = stage.last_step_on(ALPHA);
    assert!(stage.settled_on(ALPHA).contains(&first));
    stage.stall_disks(ALPHA);
    assert!(stage.await_end(rewrite).0.is_ok());

    stage.members(BETA).into_iter().for_each(|node| stage.crash(node));
    stage.lose_messages(|message| matches!(message, Message::PullNotices { .. }));
    stage.cut_power(ALPHA);
    stage.run_for(2 * SECOND);
    stage.heal_and_check_every_promise();
    assert_eq!(stage.rescued_on(ALPHA).len(), 1);
}
