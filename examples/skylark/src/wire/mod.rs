//! The JSON that clients send and get. `examples/skylark/README.md` describes it route by route.

mod checkout;
mod records;

pub use checkout::{CheckoutReply, CheckoutRequest, Reason, SeatChoice, Status};
pub use records::*;
use serde::{Deserialize, Serialize};
use tidewater::PlainValue;

/// The name of a checkout, traveler, card, flight, hotel or car. Short ones need no allocation.
pub type Id = compact_str::CompactString;

/// Seat numbers, in rising order.
pub type Seats = smallvec::SmallVec<[u32; 4]>;

pub type Cents = u64;

/// The body of a `PUT` of a flight, hotel or car.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PlainValue)]
pub struct Stock {
    pub capacity: u32,
    pub price: Cents,
}

/// The reply to a `GET` of a flight, hotel or car.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockReply {
    pub capacity: u32,
    pub price: Cents,
    pub held: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TravelerReply {
    pub points: i64,
}
