//! Step 3: quotes the fare. Sharded by flight.

use tidewater::{Failure, Handler, State, Table};

use super::{
    records::record_name,
    turns::{self, Turn},
};
use crate::{
    order::{Trip, Unquoted},
    wire::{Cents, Id, PricingRecord},
};

pub const SERVICE: &str = "pricing";
pub const RECORDS: Table<PricingRecord> = Table::nested("records");
/// A flight with no row here still has its opening price.
const PRICES: Table<Cents> = Table::new("prices");

pub const QUOTE: Handler<Unquoted, Trip> = Handler::new(SERVICE, "quote", quote);
pub const TAKE_TURN: Handler<Id, Turn> = Handler::new(SERVICE, "take-turn", turns::take);
pub const REPRICE: Handler<(Id, Cents, Turn), ()> = Handler::new(SERVICE, "reprice", reprice);
pub const SHOW: Handler<Id, Option<Cents>> = Handler::new(SERVICE, "show", show);

fn quote(state: &mut State, Unquoted(trip, opening_price): Unquoted) -> Result<Trip, Failure> {
    let fare = state.get(&PRICES, &trip.flight).unwrap_or(opening_price) * trip.seats.len() as u64;
    state.put(&RECORDS, &record_name(state, &trip.checkout), &PricingRecord { fare });
    Ok(Trip { subtotal: fare, ..trip })
}

fn reprice(state: &mut State, (flight, price, turn): (Id, Cents, Turn)) -> Result<(), Failure> {
    if turns::spend(state, &flight, turn) {
        state.put(&PRICES, &flight, &price);
    }
    Ok(())
}

fn show(state: &mut State, flight: Id) -> Result<Option<Cents>, Failure> {
    Ok(state.get(&PRICES, &flight))
}
