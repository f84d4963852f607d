//! Right answers and right books, at the wrong time.

use super::{
    Doctor,
    model::{CHECKOUTS, FLUSH, TURN},
};
use crate::check::{Rule::*, record::*};

#[test]
fn an_acknowledgement_a_charge_or_an_outcome_ahead_of_its_flush() {
    let changes: [fn(&mut Doctor, usize); 3] = [
        |doctor, number| doctor.exchange(Ask::Detach(number)).ended -= 1,
        |doctor, number| doctor.charge(number).arrived_micros -= FLUSH + 1,
        |doctor, number| doctor.exchange(Ask::Put(number)).ended -= 1,
    ];
    for change in changes {
        let mut doctor = Doctor::new();
        let number = doctor.plain();
        change(&mut doctor, number);
        doctor.assert_breaks(&[NothingEarly]);
    }
}

#[test]
fn a_checkout_that_vanishes_or_runs_again() {
    let mut doctor = Doctor::new();
    for got in [Got::NotFound, doctor.exchange(Ask::Detach(3)).got.clone()] {
        let look = doctor.exchange(Ask::Get(3));
        (look.sent, look.got) = (3 * TURN + 4 * FLUSH, got);
        doctor.assert_breaks(&[NothingForgotten]);
        // The same answer is right for a request that left before anything was known.
        doctor.exchange(Ask::Get(3)).sent = 3 * TURN;
        doctor.assert_breaks(&[]);
    }
}

/// The read of its flight that follows a checkout, and the seats that it showed.
fn read_after(doctor: &mut Doctor, number: usize) -> (Exchange, i64) {
    let (ask, sent) = (Ask::Item(doctor.order(number).flight), number as Time * TURN);
    let read = doctor.exchanges().find(|exchange| exchange.ask == ask && exchange.sent > sent).unwrap();
    let Got::Reading(held) = read.got else { panic!("the model answers every read") };
    (read.clone(), held)
}

#[test]
fn a_read_that_misses_a_confirmed_seat_or_shows_one_that_nobody_wanted() {
    for error in [-1, 1] {
        let mut doctor = Doctor::new();
        let number = doctor.plain();
        let (read, held) = read_after(&mut doctor, number);
        doctor.record.events.push(Event::Exchange(Exchange { got: Got::Reading(held + error), ..read }));
        doctor.assert_breaks(&[DurableReads]);
    }
}

#[test]
fn a_read_that_shows_a_seat_which_a_rollback_then_takes_away() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    let (read, held) = read_after(&mut doctor, number);
    let while_running = |after: Time, held| {
        let sent = number as Time * TURN + after;
        Event::Exchange(Exchange { sent, ended: sent + 1, got: Got::Reading(held), ..read.clone() })
    };
    doctor.record.events.extend([while_running(10, held - 1), while_running(20, held)]);
    doctor.assert_breaks(&[]);
    doctor.record.events.push(while_running(30, held - 1));
    doctor.assert_breaks(&[DurableReads]);
}

#[test]
fn a_rollback_of_a_checkout_whose_shards_never_failed() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    doctor.change_outcome(number, |reply| reply.rollbacks = 1);
    doctor.assert_breaks(&[NoExcessRollback]);

    let last_look = doctor.exchanges().filter(|exchange| exchange.ask == Ask::Cluster).last().unwrap();
    let Got::Cluster(view) = &mut last_look.got else { panic!("the model answers every look") };
    view.shards[0].incarnation += 1;
    doctor.record.header.loses_work = true;
    doctor.assert_breaks(&[]);
}

#[test]
fn a_schedule_that_should_have_lost_work_and_lost_none() {
    let mut doctor = Doctor::new();
    doctor.record.header.loses_work = true;
    doctor.assert_breaks(&[WorkWasLost]);
}

#[test]
fn a_shard_that_claims_to_be_caught_up_with_a_replica_dead() {
    let last_look = CHECKOUTS as Time * TURN;
    let killed = |before: Time| Event::Killed { at: last_look - before, node: "b".into() };
    let mut doctor = Doctor::new();
    doctor.record.events.push(killed(900_000));
    doctor.assert_breaks(&[]);
    doctor.record.events.push(killed(1_100_000));
    doctor.assert_breaks(&[HonestCaughtUp]);
    doctor.record.events.push(Event::Restarted { at: last_look - 1, node: "b".into() });
    doctor.assert_breaks(&[]);
}

#[test]
fn a_node_that_exits_and_a_cluster_that_stays_down() {
    let mut doctor = Doctor::new();
    doctor.record.events.push(Event::Exited { node: "b".into() });
    doctor.record.events.push(Event::Overdue { at: 0, what: "every shard serves".into() });
    doctor.assert_breaks(&[NoNodeExits, Recovers]);
}
