//! A call is neither closed nor kept waiting while the process that logged its intent can speak for it.

use tidewater_protocol::{Event, Growth, MILLISECOND, Message, NodeId, SECOND, SplitStage, message::LeaderMessage};
use tidewater_simulator::{
    Handicap, Link, Observation, Ticket,
    generated::{Operation::*, Task},
};

use crate::stage::*;

impl Stage {
    /// Alpha has saved the intent, and its call waits for beta's disks. Gives alpha's leader.
    fn save_an_intent_that_must_wait(&mut self) -> (Ticket, NodeId) {
        self.stall_disks(BETA);
        let payment = self.start("payment", [step(BETA, []), effect(ALPHA)]);
        self.run_for(20 * MILLISECOND);
        (payment, self.leader_of(ALPHA))
    }

    #[track_caller]
    fn closes_nothing_of(&mut self, calls: usize) {
        self.heal_and_check_every_promise();
        assert_eq!((self.outside.calls_taken(), self.outside.calls_closed()), (calls, 0));
    }
}

#[test]
fn a_leader_whose_record_of_an_answer_is_rolled_back_does_not_wait_for_its_own_word() {
    let mut stage = Stage::new();
    let caller = stage.leader_of(ALPHA);
    stage.hold_outside_calls(caller);
    let payment = stage.start("payment", [Task { calls_outside: true, ..step(ALPHA, [Get(1)]) }]);
    stage.until(|cluster| cluster.history().iter().any(|it| matches!(it.observation, Observation::CalledOutside(_))));

    // Recording the answer reads what is about to be lost.
    stage.stall_disks(BETA);
    stage.start("doomed", [step(BETA, []), step(ALPHA, [Put(1)])]);
    stage.run_for(A_MOMENT);
    stage.release_outside_calls(caller);
    stage.run_for(A_MOMENT);
    let lost_at = stage.now();
    stage.cut_power(BETA);

    assert_eq!(stage.await_end(payment).1, 1);
    assert!(stage.now() - lost_at < SECOND, "it took {} ms", (stage.now() - lost_at) / MILLISECOND);
    stage.closes_nothing_of(1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_old_leaders_word_does_not_wait_behind_its_successors_backlog() {
    let mut stage = Stage::new();
    let (_, sleeper) = stage.save_an_intent_that_must_wait();
    stage.pause(sleeper);
    stage.unstall_disks(BETA);
    stage.run_for(SECOND);

    let successor = stage.leader_of(ALPHA);
    stage.set_handicap(successor, Some(Handicap::CostlyWork(5 * MILLISECOND)));
    (0..1_000).for_each(|number| _ = stage.start(&format!("crowd-{number}"), [step(ALPHA, [])]));
    stage.run_for(20 * MILLISECOND);
    stage.resume(sleeper);
    stage.run_for(100 * MILLISECOND);
    assert_eq!(stage.outside.calls_taken(), 1);
    stage.closes_nothing_of(1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_last_word_of_a_leader_that_stops_is_kept_though_its_successors_entry_is_full() {
    let mut stage = Stage::new();
    let (_, leaver) = stage.save_an_intent_that_must_wait();
    let followers = stage.followers(ALPHA);
    stage.leave(leaver);
    stage.await_new_leader(ALPHA);
    stage.set_links(&[leaver], &followers, Link::Held);

    stage.set_link(HOME, ALPHA, Link::Held);
    let large = Task { calls_outside: true, ..step(ALPHA, vec![Get(1); 10_000]) };
    (0..40).for_each(|number| _ = stage.start(&format!("large-{number}"), [large.clone()]));
    stage.run_for(20 * MILLISECOND);
    stage.set_link(HOME, ALPHA, Link::Open);
    stage.run_for(MILLISECOND);
    stage.set_links(&[leaver], &followers, Link::Open);
    stage.run_for(A_MOMENT);
    stage.kill(leaver);
    stage.unstall_disks(BETA);
    stage.run_for(SECOND);
    stage.closes_nothing_of(41);
}

#[test]
fn a_leader_whose_own_disk_has_stalled_hands_over_and_speaks_for_its_calls() {
    let mut stage = Stage::new();
    let leaver = stage.leader_of(ALPHA);
    stage.hold_flushes(leaver);
    let (payment, _) = stage.save_an_intent_that_must_wait();
    stage.leave(leaver);
    stage.await_new_leader(ALPHA);
    stage.unstall_disks(BETA);
    assert_eq!(stage.await_end(payment).1, 0);
    stage.closes_nothing_of(1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_that_outlives_both_its_followers_closes_no_call_however_often_it_leads_again() {
    let mut stage = Stage::new();
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    for number in 0..3_000 {
        match number % 1_000 {
            50 => followers.iter().for_each(|&it| stage.kill(it)),
            150 => followers.iter().for_each(|&it| stage.restart(it)),
            _ => {}
        }
        stage.start(&format!("payment-{number}"), [step(BETA, []), effect(ALPHA)]);
        stage.run_for(MILLISECOND);
    }
    assert_eq!((stage.leader_of(ALPHA), stage.reigns_of(ALPHA)), (leader, 4));
    stage.closes_nothing_of(3_000);
}

/// Twenty steps have their intents, and come again only after a handover and a split.
fn hand_over_and_split() -> Stage {
    let mut stage = Stage::new();
    let first = stage.leader_of(ALPHA);
    stage.stall_disks(BETA);
    for route in 0..20 {
        stage.start(&format!("payment-{route}"), [step(BETA, []), Task { route, ..effect(ALPHA) }]);
    }
    stage.run_for(20 * MILLISECOND);
    stage.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Chain(_), .. }));
    stage.leave(first);
    stage.await_new_leader(ALPHA);
    stage.unstall_disks(BETA);

    stage.grow(&Growth { shards: [("alpha".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    stage.await_event(|event| matches!(event, Event::Split { stage: SplitStage::Serving, .. }));
    assert_eq!(stage.outside.calls(), 0);
    stage.lose_messages(|_| false);
    stage
}

#[test]
fn a_leader_that_has_handed_over_still_speaks_for_calls_that_a_split_has_moved() {
    let mut stage = hand_over_and_split();
    stage.run_for(3 * SECOND);
    stage.closes_nothing_of(20);
}

#[test]
fn the_last_word_of_a_leader_that_has_stopped_moves_with_a_split() {
    // Healing ends the process that was leaving.
    hand_over_and_split().closes_nothing_of(20);
}
