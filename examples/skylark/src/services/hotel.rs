//! Step 6: holds one room, if the order names a hotel. Sharded by hotel.

use tidewater::{Failure, Handler, State, Table};

use super::{
    records::record_name,
    rentals::{self, Refusal},
    turns::{self, Turn},
};
use crate::{
    order::{Checkout, Trip},
    wire::{HotelRecord, Id, Reason, Stock, StockReply},
};

pub const SERVICE: &str = "hotel";
pub const RECORDS: Table<HotelRecord> = Table::nested("records");

pub const HOLD: Handler<Trip, Trip> = Handler::new(SERVICE, "hold", hold);
pub const RELEASE: Handler<Checkout, ()> = Handler::new(SERVICE, "release", release);
pub const TAKE_TURN: Handler<Id, Turn> = Handler::new(SERVICE, "take-turn", turns::take);
pub const STOCK: Handler<(Id, Stock, Turn), ()> = Handler::new(SERVICE, "stock", rentals::stock);
pub const SHOW: Handler<Id, Option<StockReply>> = Handler::new(SERVICE, "show", rentals::show);

fn hold(state: &mut State, mut trip: Trip) -> Result<Trip, Failure> {
    if let Some(hotel) = trip.hotel.take() {
        trip.subtotal += rentals::hold(state, &hotel).map_err(|refusal| match refusal {
            Refusal::Unknown => Reason::UnknownHotel,
            Refusal::AllHeld => Reason::NoRoom,
        })?;
        state.put(&RECORDS, &record_name(state, &trip.checkout), &HotelRecord { hotel });
    }
    Ok(trip)
}

fn release(state: &mut State, checkout: Checkout) -> Result<(), Failure> {
    let name = record_name(state, &checkout.id);
    if let Some(HotelRecord { hotel }) = state.get(&RECORDS, &name) {
        rentals::release(state, &hotel);
        state.delete(&RECORDS, &name);
    }
    Ok(())
}
