//! Step 2: holds numbered seats, all or none. Sharded by flight.

use tidewater::{Failure, Handler, PlainValue, Pool, State, Table};

use super::{Turn, keep_capacity, records::record_name};
use crate::{
    order::{Checkout, Order, Seating, Trip, Unquoted},
    wire::{Cents, Id, Reason, SeatRecord, Seats, Stock},
};

pub const SERVICE: &str = "seat-hold";
pub const RECORDS: Table<SeatRecord> = Table::nested("records");
const FLIGHTS: Table<Flight> = Table::new("flights");
const SEATS: Pool = Pool::new("seats");

pub const HOLD: Handler<Checkout, Unquoted> = Handler::new(SERVICE, "hold", hold);
pub const RELEASE: Handler<Checkout, ()> = Handler::new(SERVICE, "release", release);
/// Gives the turn of the change that put the flight on sale, which may be this one.
pub const OPEN: Handler<(Id, Stock, Turn), Turn> = Handler::new(SERVICE, "open", open);
/// Gives the flight and how many of its seats are held.
pub const SHOW: Handler<Id, Option<(Flight, u64)>> = Handler::new(SERVICE, "show", show);

/// Written once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PlainValue)]
pub struct Flight {
    pub capacity: u32,
    /// Holds until `pricing` has a price. So a flight goes on sale in one action, and is never without a price.
    pub opening_price: Cents,
    #[serde(default)]
    pub opening_turn: Turn,
}

fn hold(state: &mut State, Checkout { id, order }: Checkout) -> Result<Unquoted, Failure> {
    let Order { traveler, card, flight, seats, hotel, car, points } = order;
    let Flight { capacity, opening_price, .. } = state.get(&FLIGHTS, &flight).ok_or(Reason::UnknownFlight)?;
    let record = SeatRecord { seats: take_seats(state, &flight, capacity, seats)?, flight };
    state.put(&RECORDS, &record_name(state, &id), &record);
    let SeatRecord { flight, seats } = record;
    Ok(Unquoted(Trip { checkout: id, traveler, card, flight, seats, hotel, car, points, subtotal: 0 }, opening_price))
}

fn take_seats(state: &mut State, flight: &str, capacity: u32, seating: Seating) -> Result<Seats, Reason> {
    match seating {
        Seating::Any(count) => {
            let mut seats = state.take_any(&SEATS, flight, count.into(), capacity).ok_or(Reason::SoldOut)?;
            seats.sort_unstable();
            Ok(seats.into())
        }
        Seating::These(numbers) => {
            let on_board = |number| u32::try_from(number).ok().filter(|&seat| seat <= capacity);
            let seats: Option<Seats> = numbers.into_iter().map(on_board).collect();
            seats.filter(|seats| state.take_these(&SEATS, flight, seats)).ok_or(Reason::SeatTaken)
        }
    }
}

fn release(state: &mut State, checkout: Checkout) -> Result<(), Failure> {
    let name = record_name(state, &checkout.id);
    if let Some(SeatRecord { flight, seats }) = state.get(&RECORDS, &name) {
        state.put_back(&SEATS, &flight, &seats);
        state.delete(&RECORDS, &name);
    }
    Ok(())
}

fn open(state: &mut State, (id, stock, turn): (Id, Stock, Turn)) -> Result<Turn, Failure> {
    if let Some(flight) = state.get(&FLIGHTS, &id) {
        return keep_capacity(flight.capacity, stock.capacity).map(|()| flight.opening_turn);
    }
    state.put(&FLIGHTS, &id, &Flight { capacity: stock.capacity, opening_price: stock.price, opening_turn: turn });
    Ok(turn)
}

fn show(state: &mut State, id: Id) -> Result<Option<(Flight, u64)>, Failure> {
    Ok(state.get(&FLIGHTS, &id).map(|flight| (flight, state.taken(&SEATS, &id))))
}
