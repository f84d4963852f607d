//! Step 7: holds one car, if the order names one. Sharded by car.

use tidewater::{Failure, Handler, State, Table};

use super::{
    records::record_name,
    rentals::{self, Refusal},
    turns::{self, Turn},
};
use crate::{
    gateway::Charge,
    order::{Checkout, Trip},
    wire::{CarRecord, Id, Reason, Stock, StockReply},
};

pub const SERVICE: &str = "car";
pub const RECORDS: Table<CarRecord> = Table::nested("records");

/// The car's is the last price, so this step's result is what there is to pay.
pub const HOLD: Handler<Trip, Charge> = Handler::new(SERVICE, "hold", hold);
pub const RELEASE: Handler<Checkout, ()> = Handler::new(SERVICE, "release", release);
pub const TAKE_TURN: Handler<Id, Turn> = Handler::new(SERVICE, "take-turn", turns::take);
pub const STOCK: Handler<(Id, Stock, Turn), ()> = Handler::new(SERVICE, "stock", rentals::stock);
pub const SHOW: Handler<Id, Option<StockReply>> = Handler::new(SERVICE, "show", rentals::show);

fn hold(state: &mut State, mut trip: Trip) -> Result<Charge, Failure> {
    if let Some(car) = trip.car.take() {
        trip.subtotal += rentals::hold(state, &car).map_err(|refusal| match refusal {
            Refusal::Unknown => Reason::UnknownCar,
            Refusal::AllHeld => Reason::NoCar,
        })?;
        state.put(&RECORDS, &record_name(state, &trip.checkout), &CarRecord { car });
    }
    let Trip { checkout, card, flight, seats, subtotal, points, .. } = trip;
    Ok(Charge { checkout, card, amount: subtotal.saturating_sub(points), flight, seats })
}

fn release(state: &mut State, checkout: Checkout) -> Result<(), Failure> {
    let name = record_name(state, &checkout.id);
    if let Some(CarRecord { car }) = state.get(&RECORDS, &name) {
        rentals::release(state, &car);
        state.delete(&RECORDS, &name);
    }
    Ok(())
}
