//! What a request must satisfy before it may change anything.

use percent_encoding::percent_decode_str;
use tidewater::http::Problem;

use crate::{
    order::{Order, Seating},
    wire::{Cents, CheckoutRequest, Id, SeatChoice, Stock},
};

const MOST_SEATS: u64 = 9;
const MOST_CAPACITY: u32 = 100_000_000;
const MOST_PRICE: Cents = 1_000_000_000_000_000_000;

// The dearest checkout, with a room and a car, can be added up without overflow.
const _: () = assert!(MOST_PRICE.checked_mul(MOST_SEATS + 2).is_some());

pub fn path_id(segment: &str) -> Result<Id, Problem> {
    let decoded = if segment.contains('%') { percent_decode_str(segment).decode_utf8_lossy() } else { segment.into() };
    id("the id in the path", decoded.into())
}

fn id(what: &str, id: Id) -> Result<Id, Problem> {
    // It has no branch for each byte, which the processor would guess wrongly in an id of letters and digits.
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() | (byte == b'.') | (byte == b'_') | (byte == b'-');
    if (1..=64).contains(&id.len()) && id.bytes().fold(true, |are_allowed, byte| are_allowed & is_allowed(byte)) {
        Ok(id)
    } else {
        Err(Problem::bad_request(format!("{what} must be 1 to 64 characters of A-Z, a-z, 0-9, `.`, `_` and `-`")))
    }
}

pub fn stock(stock: Stock) -> Result<Stock, Problem> {
    demand((1..=MOST_CAPACITY).contains(&stock.capacity), "`capacity` must be from 1 to 100,000,000")?;
    demand(stock.price <= MOST_PRICE, "`price` must be at most 10^18 cents")?;
    Ok(stock)
}

/// Also brings the request into one form, because the runtime tells a repeat from a conflict by comparing inputs.
pub fn order(request: CheckoutRequest) -> Result<Order, Problem> {
    Ok(Order {
        traveler: id("`traveler`", request.traveler)?,
        card: id("`card`", request.card)?,
        flight: id("`flight`", request.flight)?,
        seats: seating(request.seats)?,
        hotel: request.hotel.map(|hotel| id("`hotel`", hotel)).transpose()?,
        car: request.car.map(|car| id("`car`", car)).transpose()?,
        points: request.points.unwrap_or(0),
    })
}

fn seating(choice: SeatChoice) -> Result<Seating, Problem> {
    let fits = |count| demand((1..=MOST_SEATS).contains(&count), "`seats` must ask for 1 to 9 seats");
    match choice {
        SeatChoice::Count(count) => fits(count).map(|()| Seating::Any(count as u8)),
        SeatChoice::Numbers(mut numbers) => {
            fits(numbers.len() as u64)?;
            numbers.sort_unstable();
            demand(numbers[0] >= 1, "seat numbers start at 1")?;
            demand(numbers.is_sorted_by(|earlier, later| earlier < later), "`seats` names a seat twice")?;
            Ok(Seating::These(numbers))
        }
    }
}

fn demand(holds: bool, otherwise: &'static str) -> Result<(), Problem> {
    if holds { Ok(()) } else { Err(Problem::bad_request(otherwise)) }
}
