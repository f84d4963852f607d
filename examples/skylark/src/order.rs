//! A checkout's data, in the shapes that it takes on its way through the services.

use tidewater::{Failure, PlainValue};

use crate::wire::{Cents, Id, Reason, Seats};

/// What the client asked for. Requests that mean the same give equal orders.
#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Order {
    pub traveler: Id,
    pub card: Id,
    pub flight: Id,
    pub seats: Seating,
    pub hotel: Option<Id>,
    pub car: Option<Id>,
    pub points: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub enum Seating {
    Any(u8),
    /// In rising order, with no repeats.
    These(Vec<u64>),
}

/// The input of the first step, and of every undo.
#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Checkout {
    pub id: Id,
    pub order: Order,
}

/// A checkout that holds its seats. Every step logs and sends this, so the last to need a field empties it.
#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Trip {
    pub checkout: Id,
    pub traveler: Id,
    pub card: Id,
    pub flight: Id,
    pub seats: Seats,
    pub hotel: Option<Id>,
    pub car: Option<Id>,
    pub points: u64,
    /// The prices so far, before points.
    pub subtotal: Cents,
}

/// A trip whose fare is still to be quoted, with its flight's opening price.
#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Unquoted(pub Trip, pub Cents);

/// A checkout whose charge was approved.
#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Paid {
    pub checkout: Id,
    pub seats: Seats,
    pub amount: Cents,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Booking {
    pub code: Id,
    pub seats: Seats,
    pub amount: Cents,
}

impl From<Reason> for Failure {
    fn from(reason: Reason) -> Failure {
        Failure::new(<&str>::from(reason))
    }
}
