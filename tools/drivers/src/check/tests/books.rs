//! Right answers, and books that do not bear them out.

use skylark::gateway::{ChargeStatus, fake::Call};

use super::Doctor;
use crate::{
    check::{Evidence, Rule::*},
    contract::*,
    workload::CheckoutId,
};

#[test]
fn a_second_charge_even_one_that_the_gateway_never_acted_on() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    let again = Call { answer: None, ..doctor.charge(number).clone() };
    doctor.add(Evidence::Gateway(again));
    doctor.assert_breaks(&[OneCharge]);
}

#[test]
fn a_charge_for_the_wrong_amount_or_for_seats_that_were_rolled_back() {
    let changes: [fn(&mut Call); 3] = [
        |call| call.body.as_mut().unwrap().amount += 1,
        |call| call.body.as_mut().unwrap().seats[0] += 1,
        |call| call.answer = Some(ChargeStatus::Closed),
    ];
    for change in changes {
        let mut doctor = Doctor::new();
        let number = doctor.plain();
        change(doctor.charge(number));
        doctor.assert_breaks(&[RightCharge]);
    }
}

#[test]
fn a_booking_that_was_never_charged() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    doctor.charge(number).checkout = "of-another-run".into();
    doctor.assert_breaks(&[RightCharge]);
}

#[test]
fn a_card_that_was_charged_for_a_failed_checkout() {
    let mut doctor = Doctor::new();
    let number = doctor.failed_with(Reason::Declined);
    doctor.charge(number).answer = Some(ChargeStatus::Approved);
    doctor.assert_breaks(&[RightCharge]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_record_that_is_lost_repeated_or_altered_in_any_service() {
    for role in Role::services() {
        let mut doctor = Doctor::new();
        let is_full = |reply: Reply| reply.reason.is_none();
        let spends =
            |doctor: &Doctor, number| doctor.order(number).points > 0 && doctor.order(number).holds().count() == 3;
        let number = (0..).find(|&number| spends(&doctor, number) && is_full(doctor.outcome(number))).unwrap();
        let line = doctor.line(role, number).clone();
        let breaks_records = |doctor: &Doctor| {
            crate::check::judge(&doctor.record).verdict.broken_rules().contains(&RecordsMatchOutcomes)
        };

        doctor.add(Evidence::Record(role, line.clone()));
        assert!(breaks_records(&doctor), "{role}, repeated");
        doctor.remove(|evidence| matches!(evidence, Evidence::Record(of, found) if (*of, found) == (role, &line)));
        assert!(breaks_records(&doctor), "{role}, lost");
        let (key, quantity, booking) = (Some("x".into()), Some(0), Some("X".into()));
        doctor.add(Evidence::Record(role, RecordLine { key, quantity, booking, ..line }));
        assert!(breaks_records(&doctor), "{role}, altered");
    }
}

#[test]
fn a_room_that_a_failed_checkout_never_gave_back() {
    let mut doctor = Doctor::new();
    let number = doctor.failed_with(Reason::Declined);
    let key = doctor.order(number).hotel.map(|hotel| doctor.workload.inventory[hotel].name.clone());
    doctor.add(Evidence::Record(Role::Hotel, RecordLine { checkout: doctor.name(number), key, ..Default::default() }));
    doctor.assert_breaks(&[RecordsMatchOutcomes, HeldMatchesBookings]);
}

#[test]
fn one_seat_in_two_bookings_that_are_each_consistent() {
    let mut doctor = Doctor::new();
    let plain = doctor.plain_checkouts();
    let seats = doctor.outcome(plain[0]).seats;
    doctor.change_outcome(plain[1], |reply| reply.seats = seats.clone());
    doctor.charge(plain[1]).body.as_mut().unwrap().seats = seats[..].into();
    doctor.line(Role::SeatHold, plain[1]).seats = seats;
    doctor.assert_breaks(&[SeatSoldOnce]);
}

#[test]
fn a_seat_that_another_generator_was_sold_too() {
    let mut doctor = Doctor::new();
    let number = doctor.plain();
    let mut theirs = (0..).map(|number| CheckoutId { part: 1, number });
    let theirs = theirs.find(|&id| doctor.workload.order(id).flight == doctor.order(number).flight).unwrap();
    let line =
        RecordLine { checkout: format!("model-1-{}-0", theirs.number), ..doctor.line(Role::SeatHold, number).clone() };
    doctor.add(Evidence::Record(Role::SeatHold, line));
    doctor.assert_breaks(&[SeatSoldOnce, HeldMatchesBookings]);
}

#[test]
fn one_booking_code_issued_twice() {
    let mut doctor = Doctor::new();
    let plain = doctor.plain_checkouts();
    let code = doctor.outcome(plain[0]).booking;
    doctor.change_outcome(plain[1], |reply| reply.booking = code.clone());
    doctor.line(Role::Confirmation, plain[1]).booking = code;
    doctor.assert_breaks(&[UniqueBookings]);
}

#[test]
fn a_seat_or_a_point_that_leaked() {
    let mut doctor = Doctor::new();
    *doctor.evidence().find_map(|it| if let Evidence::Held { held, .. } = it { Some(held) } else { None }).unwrap() +=
        1;
    doctor.assert_breaks(&[HeldMatchesBookings]);
    let balance =
        doctor.evidence().find_map(|it| if let Evidence::Balance { points, .. } = it { Some(points) } else { None });
    *balance.unwrap() -= 1;
    doctor.assert_breaks(&[HeldMatchesBookings, PointsMatchBookings]);
}
