//! Outside calls, and steps that must not be done twice.

use tidewater_protocol::{MILLISECOND, NodeId, SECOND, ShardId};
use tidewater_simulator::{Link, Observation, Response, generated::Operation::*};

use crate::stage::*;

#[test]
fn a_leader_paused_between_barrier_and_call_finds_the_call_closed_when_it_wakes() {
    let mut stage = Stage::new();
    let sleeper = stage.leader_of(ALPHA);
    stage.hold_outside_calls(sleeper);
    let payment = stage.start("payment", [effect(ALPHA)]);
    stage.until(|cluster| cluster.history().iter().any(|it| matches!(it.observation, Observation::CalledOutside(_))));
    stage.pause(sleeper);

    // The next leader finds the intent, and resolves it instead of calling.
    assert!(stage.await_end(payment).0.is_ok());
    assert_eq!((stage.reigns_of(ALPHA), stage.outside.calls()), (2, 0));

    stage.resume(sleeper);
    stage.release_outside_calls(sleeper);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.outside.calls(), stage.outside.calls_taken()), (1, 0));
}

#[test]
fn a_call_waits_for_the_disks_of_every_step_before_it_but_not_for_the_coordinator() {
    let mut stage = Stage::new();
    stage.members(ShardId::COORDINATOR).into_iter().for_each(|node| stage.kill(node));
    stage.stall_disks(ALPHA);
    let payment = stage.start("payment", [step(ALPHA, [Put(1)]), step(BETA, []), effect(GAMMA)]);

    stage.run_for(2 * SECOND);
    assert_eq!((stage.steps_on(BETA).len(), stage.outside.calls(), stage.response(payment)), (1, 0, None));

    stage.unstall_disks(ALPHA);
    assert!(stage.await_end(payment).0.is_ok());
    stage.heal_and_check_every_promise();
    assert_eq!(stage.outside.calls(), 1);
}

#[test]
fn a_step_is_remembered_until_its_workflows_end_is_saved() {
    let mut stage = Stage::new();

    // The start and the step are saved. The end is not.
    stage.set_link(ALPHA, HOME, Link::Held);
    let ended_too_soon = stage.start("ended-too-soon", [step(ALPHA, [GiveBack { key: 1, amount: 1 }])]);
    stage.run_for(20 * MILLISECOND);
    stage.stall_disks(HOME);
    stage.set_link(ALPHA, HOME, Link::Open);
    stage.run_for(A_MOMENT);

    // A later workflow's chain tells alpha which runs it may forget, and alpha has time to do so.
    stage.start("later", [step(ALPHA, [])]);
    stage.run_for(SECOND);
    assert_eq!(stage.steps_on(ALPHA).len(), 2);

    stage.cut_power(HOME);
    assert!(stage.await_end(ended_too_soon).0.is_ok());
    stage.heal_and_check_every_promise();
    assert_eq!(stage.steps_on(ALPHA).len(), 3, "only the later workflow, whose start was lost, ran again");
}

#[test]
fn a_workflow_that_was_reported_ended_is_not_reported_running_by_the_next_leader() {
    let mut stage = Stage::new();
    let first = stage.start("told", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(first).0.is_ok());

    // The end is in the log. The verdict on it dies with the leader, and the next cannot hear that alpha's part is saved.
    stage.set_link(ALPHA, HOME, Link::Held);
    let leader = stage.leader_of(HOME);
    stage.kill(leader);
    stage.await_new_leader(HOME);
    let poll = stage.poll("told");
    stage.run_for(SECOND);
    assert_eq!(stage.response(poll), None);

    stage.set_link(ALPHA, HOME, Link::Open);
    assert!(stage.await_end(poll).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_backlog_of_calls_is_not_all_left_in_doubt_by_a_failover() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.hold_outside_calls(leader);
    let payments: Vec<_> =
        (0..1_500).map(|number| stage.start(&format!("payment-{number}"), [effect(ALPHA)])).collect();
    stage.run_for(200 * MILLISECOND);
    stage.kill(leader);

    payments.into_iter().for_each(|payment| assert!(stage.await_end(payment).0.is_ok()));
    assert_eq!(stage.outside.calls_taken(), 1_500 - 1_024, "those that were only waiting for room are made after all");
    stage.release_outside_calls(leader);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_crash_just_after_a_stall_closes_little_of_the_backlog_whenever_it_comes() {
    for delay in [5, 10, 20, 40] {
        let mut stage = Stage::new();
        stage.set_link(HOME, ALPHA, Link::Held);
        (0..900).for_each(|number| _ = stage.start(&format!("payment-{number}"), [effect(ALPHA)]));
        stage.run_for(50 * MILLISECOND);
        stage.set_link(HOME, ALPHA, Link::Open);
        stage.run_for(delay * MILLISECOND);
        let leader = stage.leader_of(ALPHA);
        stage.kill(leader);

        stage.run_for(3 * SECOND);
        stage.heal_and_check_every_promise();
        let closed = stage.outside.calls_closed();
        assert!(closed <= 160, "{closed} calls were closed by a crash after {delay} ms");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_lasting_rate_of_calls_widens_the_window_until_none_waits_for_it() {
    let mut stage = Stage::new();
    for number in 0..30_000 {
        stage.start(&format!("payment-{number}"), [effect(ALPHA)]);
        if number % 30 == 29 {
            stage.run_for(MILLISECOND);
        }
    }
    let uncalled = 30_000 - stage.outside.calls();
    assert!(uncalled <= 30 * 12, "{uncalled} calls are more than those of one flush");
}

/// Offers a call every millisecond, strikes the shard that makes them halfway through, and counts those never made.
fn calls_closed_by(fault: impl Fn(&mut Stage, NodeId)) -> usize {
    let mut stage = Stage::new();
    let leader = stage.leader_of(BETA);
    for number in 0..100 {
        if number == 50 {
            fault(&mut stage, leader);
        }
        stage.start(&format!("payment-{number}"), [step(ALPHA, []), effect(BETA)]);
        stage.run_for(MILLISECOND);
    }
    stage.run_for(3 * SECOND);
    stage.heal_and_check_every_promise();
    assert!(stage.reigns_of(BETA) > 1);
    stage.outside.calls_closed()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_that_is_killed_closes_only_what_a_follower_had_acknowledged_and_one_that_comes_back_closes_nothing() {
    let killed = calls_closed_by(|stage, leader| stage.kill(leader));
    let paused = calls_closed_by(|stage, leader| stage.pause(leader));
    let deaf = calls_closed_by(|stage, leader| {
        let followers = stage.followers(BETA);
        stage.set_links(&followers, &[leader], Link::Cut);
    });
    assert!(killed <= 2 && (paused, deaf) == (0, 0), "{killed}, {paused} and {deaf}");
}

#[test]
fn a_leader_that_goes_silent_for_good_closes_one_flush_of_calls() {
    let closed = calls_closed_by(|stage, leader| stage.crash(leader));
    assert!((1..=10).contains(&closed), "{closed}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn calls_that_wait_for_one_shards_disks_leave_room_for_those_that_do_not() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    (0..1_500).for_each(|number| _ = stage.start(&format!("held-{number}"), [step(ALPHA, []), effect(BETA)]));
    stage.run_for(100 * MILLISECOND);

    let free = stage.start("free", [effect(BETA)]);
    stage.run_for(100 * MILLISECOND);
    assert!(matches!(stage.response(free), Some(Response::Ended { .. })));
    stage.heal_and_check_every_promise();
}
