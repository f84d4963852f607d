//! Calls that pass from one leader to the next.

use tidewater_protocol::{Event, MILLISECOND, Micros, NodeId, OutsideKind, SECOND, Settings};
use tidewater_simulator::{Link, Observation, Ticket, generated::Operation::Put};

use crate::stage::*;

impl Stage {
    /// Who has been asked to make such a call, in order.
    pub fn callers(&self, kind: OutsideKind) -> Vec<NodeId> {
        let is_such = |observation: &_| matches!(observation, Observation::CalledOutside(call) if call.kind == kind);
        self.history().iter().filter(|it| is_such(&it.observation)).map(|it| it.node).collect()
    }

    /// Stops just as alpha's leader has made a call, whose answer it will not get.
    fn make_a_call_that_hangs(&mut self) -> (Ticket, NodeId) {
        let caller = self.leader_of(ALPHA);
        self.hold_outside_calls(caller);
        let payment = self.start("payment", [effect(ALPHA)]);
        self.await_call();
        (payment, caller)
    }

    fn await_call(&mut self) {
        self.until(|cluster| {
            cluster.history().iter().any(|it| matches!(it.observation, Observation::CalledOutside(_)))
        });
    }

    /// Stops once the followers have been sent an intent, and before any disk has it.
    fn log_an_intent(&mut self) -> Ticket {
        let payment = self.start("payment", [effect(ALPHA)]);
        self.run_for(5 * MILLISECOND);
        payment
    }

    #[track_caller]
    fn ends_with_one_call_by(&mut self, caller: NodeId, payment: Ticket) {
        assert!(self.await_end(payment).0.is_ok());
        self.heal_and_check_every_promise();
        assert_eq!(self.callers(OutsideKind::Call), [caller]);
    }
}

#[test]
fn a_call_that_is_queued_in_a_live_process_is_waited_for_however_long_and_resolved_only_once_it_has_ended() {
    let mut stage = Stage::new();
    let (_, caller) = stage.make_a_call_that_hangs();
    stage.leave(caller);
    stage.run_for(100 * MILLISECOND);
    assert_ne!(stage.leader_of(ALPHA), caller, "the handover does not wait for the call");

    stage.run_for(10 * SECOND);
    assert_eq!(stage.callers(OutsideKind::Resolve), []);
    let successor = stage.leader_of(ALPHA);
    stage.release_outside_calls(caller);
    stage.run_for(100 * MILLISECOND);
    // Its client has timed out, and asks again.
    let payment = stage.start("payment", [effect(ALPHA)]);
    stage.ends_with_one_call_by(caller, payment);
    assert_eq!((stage.outside.calls_taken(), stage.callers(OutsideKind::Resolve)), (1, vec![successor]));
}

#[test]
fn so_it_is_where_flushes_are_so_slow_that_other_messages_are_seldom_sent_again() {
    let mut stage = Stage::with(Settings { flush: 400 * MILLISECOND, speculate: false, ..Settings::default() });
    stage.run_for(5 * SECOND);
    let (_, caller) = stage.make_a_call_that_hangs();
    stage.leave(caller);
    stage.run_for(15 * SECOND);
    assert_ne!(stage.leader_of(ALPHA), caller);

    stage.release_outside_calls(caller);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.outside.calls_taken(), stage.outside.calls_closed()), (1, 0));
}

#[test]
fn a_leader_that_stops_leaves_word_for_a_step_that_comes_to_its_successor_much_later() {
    let mut stage = Stage::new();
    stage.stall_disks(BETA);
    let payment = stage.start("payment", [step(BETA, []), effect(ALPHA)]);
    stage.run_for(A_MOMENT);
    let leaver = stage.leader_of(ALPHA);
    stage.leave(leaver);
    stage.run_for(100 * MILLISECOND);
    stage.kill(leaver);

    stage.run_for(SECOND);
    stage.unstall_disks(BETA);
    let successor = stage.leader_of(ALPHA);
    stage.ends_with_one_call_by(successor, payment);
    assert_eq!(stage.outside.calls_taken(), 1);
}

#[test]
fn word_that_the_first_leader_never_called_says_nothing_of_the_second() {
    let mut stage = Stage::new();
    let (first, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    followers.iter().for_each(|&follower| stage.hold_outside_calls(follower));
    let payment = stage.log_an_intent();
    stage.leave(first);
    stage.await_call();

    let second = stage.leader_of(ALPHA);
    stage.kill(second);
    stage.ends_with_one_call_by(second, payment);
    assert_eq!(stage.callers(OutsideKind::Resolve).len(), 1);
}

#[test]
fn the_followers_of_a_killed_leader_show_that_it_cannot_have_called() {
    let mut stage = Stage::new();
    let (leader, payment) = (stage.leader_of(ALPHA), stage.log_an_intent());
    stage.kill(leader);
    stage.await_new_leader(ALPHA);
    let successor = stage.leader_of(ALPHA);
    stage.ends_with_one_call_by(successor, payment);
    assert_eq!(stage.outside.calls_taken(), 1);
}

#[test]
fn nobody_waits_for_the_word_of_a_process_that_is_gone() {
    let mut stage = Stage::new();
    let (payment, caller) = stage.make_a_call_that_hangs();
    stage.kill(caller);
    stage.run_for(200 * MILLISECOND);
    assert!(stage.response(payment).is_some());
    stage.ends_with_one_call_by(caller, payment);
}

/// The leader calls on the word of one follower. The other holds the intent too, and has not acknowledged it.
/// It is also sent one more entry, so that it wins the next election.
fn call_without_one_follower(stage: &mut Stage) -> (Ticket, [NodeId; 3]) {
    let followers = stage.followers(ALPHA);
    stage.hold_flushes(followers[1]);
    let (payment, caller) = stage.make_a_call_that_hangs();
    stage.set_links(&[caller], &[followers[0]], Link::Cut);
    stage.start("later", [step(ALPHA, [])]);
    stage.run_for(10 * MILLISECOND);
    (payment, [caller, followers[0], followers[1]])
}

#[test]
fn one_follower_that_never_acknowledged_an_intent_does_not_speak_for_the_other() {
    let mut stage = Stage::new();
    let (payment, [caller, _, slow]) = call_without_one_follower(&mut stage);
    stage.kill(caller);
    stage.run_for(MILLISECOND);
    stage.release_flushes(slow);
    stage.ends_with_one_call_by(caller, payment);
}

#[test]
fn a_follower_that_has_restarted_does_not_know_what_it_acknowledged() {
    let mut stage = Stage::new();
    let (payment, caller) = stage.make_a_call_that_hangs();
    stage.cut_power(ALPHA);
    stage.release_outside_calls(caller);
    stage.ends_with_one_call_by(caller, payment);
}

#[test]
fn the_disks_of_a_leader_and_a_follower_that_died_together_show_that_it_cannot_have_called() {
    let mut stage = Stage::new();
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let disks = [leader, followers[0]].map(|node| (node, stage.copy_disk(node)));
    let payment = stage.log_an_intent();
    for (node, disk_without_the_intent) in disks {
        stage.kill(node);
        stage.replace_disk(node, disk_without_the_intent);
    }
    stage.run_for(A_MOMENT);
    [leader, followers[0]].into_iter().for_each(|node| stage.restart(node));
    stage.ends_with_one_call_by(followers[1], payment);
    assert_eq!(stage.outside.calls_taken(), 1);
}

/// Gives the leader that was killed, its successor, and the third replica.
fn fail_over(stage: &mut Stage) -> [NodeId; 3] {
    let first = stage.leader_of(ALPHA);
    stage.kill(first);
    stage.await_new_leader(ALPHA);
    stage.run_for(SECOND);
    [first, stage.leader_of(ALPHA), stage.followers(ALPHA).into_iter().find(|&it| it != first).unwrap()]
}

#[test]
fn so_do_those_of_two_leaders_that_died_in_turn_though_the_first_never_heard_of_the_second() {
    let mut stage = Stage::new();
    let [first, second, survivor] = fail_over(&mut stage);
    let disk_without_the_intent = stage.copy_disk(second);
    let payment = stage.log_an_intent();
    stage.kill(second);
    stage.replace_disk(second, disk_without_the_intent);
    stage.run_for(100 * MILLISECOND);
    [first, second].into_iter().for_each(|node| stage.restart(node));
    stage.ends_with_one_call_by(survivor, payment);
    assert_eq!(stage.outside.calls_taken(), 1);
}

#[test]
fn a_disk_that_never_heard_of_the_caller_shows_nothing_by_itself() {
    let mut stage = Stage::new();
    let [first, ..] = fail_over(&mut stage);
    let old_disk = stage.copy_disk(first);
    stage.restart(first);
    stage.run_for(SECOND);
    let slow = stage.followers(ALPHA).into_iter().find(|&it| it != first).unwrap();
    stage.hold_flushes(slow);
    let (payment, caller) = stage.make_a_call_that_hangs();
    stage.hold_flushes(caller);
    stage.start("later", [step(ALPHA, [])]);
    stage.run_for(A_MOMENT);
    [caller, first].into_iter().for_each(|node| stage.kill(node));
    stage.replace_disk(first, old_disk);
    stage.run_for(MILLISECOND);
    [caller, slow].into_iter().for_each(|node| stage.release_flushes(node));
    stage.run_for(A_MOMENT);
    [caller, first].into_iter().for_each(|node| stage.restart(node));
    stage.ends_with_one_call_by(caller, payment);
}

#[test]
fn one_of_those_disks_shows_nothing_since_it_may_be_an_old_one() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    let old_disk = stage.copy_disk(leader);
    let (payment, [caller, prompt, slow]) = call_without_one_follower(&mut stage);
    [caller, prompt].into_iter().for_each(|node| stage.kill(node));
    stage.replace_disk(caller, old_disk);
    stage.run_for(MILLISECOND);
    stage.release_flushes(slow);
    stage.run_for(A_MOMENT);
    stage.set_links(&[caller], &[prompt], Link::Open);
    [caller, prompt].into_iter().for_each(|node| stage.restart(node));
    stage.ends_with_one_call_by(caller, payment);
}

#[test]
fn a_replica_that_starts_over_while_its_call_is_queued_does_not_disown_it() {
    let mut stage = Stage::new();
    stage.start("saved", [step(ALPHA, [Put(1)])]);
    stage.run_for(30 * SECOND);
    let (payment, caller) = stage.make_a_call_that_hangs();
    stage.damage_table(caller, ALPHA);
    stage.merge_tables(caller, ALPHA);
    stage.await_event(|event| matches!(event, Event::Damaged { .. }));
    stage.run_for(SECOND);
    stage.ends_with_one_call_by(caller, payment);
}

/// 200 payments a second, for so long.
fn pay_steadily(stage: &mut Stage, span: Micros) {
    for _ in 0..span / (5 * MILLISECOND) {
        stage.start(&format!("payment-{}", stage.now()), [effect(ALPHA)]);
        stage.run_for(5 * MILLISECOND);
    }
}

fn with_a_slow_flush() -> Stage {
    let mut stage = Stage::with(Settings { flush: 200 * MILLISECOND, ..Settings::default() });
    stage.run_for(3 * SECOND);
    stage
}

#[test]
fn a_leader_that_falls_silent_for_good_closes_the_calls_of_a_moment_and_not_of_a_whole_slow_flush() {
    let mut stage = with_a_slow_flush();
    pay_steadily(&mut stage, SECOND);
    let leader = stage.leader_of(ALPHA);
    stage.pause(leader);
    stage.run_for(10 * SECOND);
    stage.kill(leader);
    stage.heal_and_check_every_promise();
    assert!(stage.outside.calls_closed() <= 6, "{} calls were closed", stage.outside.calls_closed());
    assert_eq!(stage.outside.calls_taken() + stage.outside.calls_closed(), 200);
}

#[test]
fn a_leader_that_has_only_had_nothing_to_say_during_a_slow_flush_does_not_wait_for_its_next_heartbeat() {
    let mut stage = with_a_slow_flush();
    for number in 0..10 {
        let (began, write) = (stage.now(), stage.start(&format!("write-{number}"), [step(ALPHA, [Put(1)])]));
        assert!(stage.await_end(write).0.is_ok());
        assert!(stage.now() - began < 225 * MILLISECOND, "it took {} µs", stage.now() - began);
        stage.run_for(370 * MILLISECOND);
    }
}

#[test]
fn a_leader_whose_followers_fall_silent_leaves_word_of_its_calls_before_all_three_crash() {
    let mut stage = Stage::new();
    pay_steadily(&mut stage, 100 * MILLISECOND);
    stage.followers(ALPHA).into_iter().for_each(|follower| stage.pause(follower));
    pay_steadily(&mut stage, 500 * MILLISECOND);
    stage.cut_power(ALPHA);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.outside.calls_taken(), stage.outside.calls_closed()), (120, 0));
}

#[test]
fn a_leader_that_is_heard_and_hears_nothing_for_good_closes_no_call() {
    let mut stage = Stage::new();
    pay_steadily(&mut stage, 100 * MILLISECOND);
    let (leader, all) = (stage.leader_of(ALPHA), stage.nodes());
    stage.log_an_intent();
    stage.set_links(&all, &[leader], Link::Cut);
    stage.run_for(10 * SECOND);
    assert_eq!((stage.outside.calls_taken(), stage.outside.calls_closed()), (21, 0));
    stage.heal_and_check_every_promise();
}

/// 900 steps come to alpha's leader at once, as after a stall.
fn release_a_backlog(stage: &mut Stage) -> NodeId {
    stage.set_link(HOME, ALPHA, Link::Held);
    (0..900).for_each(|number| _ = stage.start(&format!("payment-{number}"), [effect(ALPHA)]));
    stage.run_for(50 * MILLISECOND);
    stage.set_link(HOME, ALPHA, Link::Open);
    stage.leader_of(ALPHA)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_that_is_voted_out_with_a_whole_backlog_in_one_slow_flush_and_comes_back_closes_none_of_it() {
    let mut stage = with_a_slow_flush();
    let leader = release_a_backlog(&mut stage);
    stage.run_for(195 * MILLISECOND);
    stage.pause(leader);
    stage.run_for(3 * SECOND);
    assert_ne!(stage.leader_of(ALPHA), leader);
    stage.heal_and_check_every_promise();
    assert_eq!((stage.outside.calls_taken(), stage.outside.calls_closed()), (900, 0));
}

#[test]
#[should_panic(expected = "of 900 calls were closed")] // Known issue: journal/bugs/crashes-leave-many-unresolved.md
fn a_leader_that_dies_just_as_its_calls_would_leave_closes_at_most_one_in_a_hundred() {
    let mut stage = Stage::new();
    let leader = release_a_backlog(&mut stage);
    stage.hold_outside_calls(leader);
    stage.await_call();
    stage.kill(leader);
    stage.run_for(3 * SECOND);
    let closed = stage.outside.calls_closed();
    assert!(closed <= 9, "{closed} of 900 calls were closed");
}
