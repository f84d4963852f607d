//! Answers that are wrong in themselves.

use skylark::gateway::ChargeStatus;

use super::Doctor;
use crate::{
    check::{Evidence, Rule::*, judge, record::*},
    contract::*,
};

#[test]
fn a_reply_that_is_one_cent_off() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    doctor.change_outcome(number, |reply| *reply.amount.as_mut().unwrap() += 1);
    doctor.assert_breaks(&[RightAnswer]);
}

#[test]
fn a_reply_with_a_seat_too_many() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    doctor.change_outcome(number, |reply| reply.seats.push(9999));
    doctor.assert_breaks(&[RightAnswer, RightCharge, RecordsMatchOutcomes]);
}

#[test]
fn a_reply_that_names_the_wrong_shard_or_skips_a_step() {
    let changes: [fn(&mut Reply); 2] =
        [|reply| reply.shards[2] = "seat-hold/1".into(), |reply| _ = reply.shards.remove(4)];
    for change in changes {
        let mut doctor = Doctor::new();
        let number = doctor.plain();
        doctor.change_outcome(number, change);
        doctor.assert_breaks(&[RightShards]);
    }
}

#[test]
fn a_second_answer_with_another_booking_code() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    let again = Reply { booking: Some("OTHER".into()), ..doctor.outcome(number) };
    doctor.exchange(Ask::Get(number)).got = Got::Checkout(again);
    doctor.assert_breaks(&[OneOutcome]);
}

#[test]
fn an_error_that_is_not_retryable() {
    let mut doctor = Doctor::new();
    doctor.exchange(Ask::Detach(3)).got = Got::Retryable;
    doctor.assert_breaks(&[]);
    for got in [Got::Nonsense("500".into()), Got::Conflict] {
        doctor.exchange(Ask::Detach(3)).got = got;
        doctor.assert_breaks(&[OnlyRetryableErrors]);
    }
}

#[test]
fn a_taken_id_that_accepts_another_body() {
    let mut doctor = Doctor::new();
    doctor.exchange(Ask::PutAnother(3)).got = Got::Checkout(doctor.outcome(3));
    doctor.assert_breaks(&[ConflictsRefused]);
}

#[test]
fn a_refusal_of_something_that_never_ran_out() {
    use Reason::*;
    for reason in [UnknownFlight, SoldOut, SeatTaken, Fraud, NotEnoughPoints, NoRoom, UnknownCar, NoCar, Declined] {
        let mut doctor = Doctor::new();
        let number = doctor.plain();
        doctor.change_outcome(number, |reply| (reply.status, reply.reason) = (Status::Failed, Some(reason)));
        assert!(judge(&doctor.record).verdict.broken_rules().contains(&JustifiedFailure), "{reason:?}");
    }
}

#[test]
fn a_fraudulent_card_that_gets_past_the_check() {
    let mut doctor = Doctor::new();
    let number = doctor.failed_with(Reason::Fraud);
    doctor.change_outcome(number, |reply| reply.reason = Some(Reason::PaymentUnresolved));
    assert!(judge(&doctor.record).verdict.broken_rules().contains(&JustifiedFailure));
}

#[test]
fn too_many_unresolved_payments_unless_the_gateway_was_at_fault() {
    let mut doctor = Doctor::new();
    for unresolved in 1..=7 {
        let number = doctor.failed_with(Reason::Declined);
        doctor.change_outcome(number, |reply| reply.reason = Some(Reason::PaymentUnresolved));
        doctor.line(Role::Payment, number).status = Some(PaymentStatus::Closed);
        doctor.charge(number).answer = Some(ChargeStatus::Closed);
        doctor.assert_breaks(if unresolved <= 6 { &[] } else { &[FewUnresolved] });
    }
    doctor.record.header.harms_gateway = true;
    doctor.assert_breaks(&[]);
}

#[test]
fn an_acknowledged_checkout_that_never_ends() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    doctor.exchange(Ask::Put(number)).got = Got::Retryable;
    doctor.exchange(Ask::Get(number)).got = doctor.exchange(Ask::Detach(number)).got.clone();
    doctor.assert_breaks(&[EveryCheckoutEnds]);
    doctor.remove(|evidence| matches!(evidence, Evidence::Held { .. }));
    doctor.assert_breaks(&[EveryCheckoutEnds, Recovers]);
}
