//! Step 5: takes points from the traveler's balance. Sharded by traveler.

use tidewater::{Counter, Failure, Handler, State, Table};

use super::records::record_name;
use crate::{
    order::{Checkout, Trip},
    wire::{Id, LoyaltyRecord, Reason},
};

pub const SERVICE: &str = "loyalty";
pub const OPENING_BALANCE: u64 = 1000;
pub const RECORDS: Table<LoyaltyRecord> = Table::nested("records");
const SPENT: Counter = Counter::new("spent");

pub const SPEND: Handler<Trip, Trip> = Handler::new(SERVICE, "spend", spend);
pub const REFUND: Handler<Checkout, ()> = Handler::new(SERVICE, "refund", refund);
pub const BALANCE: Handler<Id, i64> = Handler::new(SERVICE, "balance", balance);

fn spend(state: &mut State, mut trip: Trip) -> Result<Trip, Failure> {
    let (traveler, points) = (std::mem::take(&mut trip.traveler), trip.points);
    if points == 0 {
        return Ok(trip);
    } else if points > OPENING_BALANCE || !state.take(&SPENT, &traveler, points, OPENING_BALANCE) {
        return Err(Reason::NotEnoughPoints.into());
    }
    state.put(&RECORDS, &record_name(state, &trip.checkout), &LoyaltyRecord { traveler, points });
    Ok(trip)
}

fn refund(state: &mut State, checkout: Checkout) -> Result<(), Failure> {
    let name = record_name(state, &checkout.id);
    if let Some(LoyaltyRecord { traveler, points }) = state.get(&RECORDS, &name) {
        state.give_back(&SPENT, &traveler, points);
        state.delete(&RECORDS, &name);
    }
    Ok(())
}

fn balance(state: &mut State, traveler: Id) -> Result<i64, Failure> {
    Ok(OPENING_BALANCE as i64 - state.used(&SPENT, &traveler))
}
