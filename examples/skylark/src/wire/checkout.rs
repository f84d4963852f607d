//! A checkout's request and reply.

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{SeqAccess, Visitor, value::SeqAccessDeserializer},
};
use strum::{EnumString, IntoStaticStr};
use tidewater::PlainValue;

use super::{Cents, Id, Seats};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckoutRequest {
    pub traveler: Id,
    pub card: Id,
    pub flight: Id,
    pub seats: SeatChoice,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hotel: Option<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub car: Option<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub points: Option<u64>,
}

/// Wider than a seat number, because a number that no flight has is a refusal and not a malformed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum SeatChoice {
    Count(u64),
    Numbers(Vec<u64>),
}

// By hand, since serde's `untagged` copies its input and cannot say what it expected.
impl<'de> Deserialize<'de> for SeatChoice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct CountOrNumbers;

        impl<'de> Visitor<'de> for CountOrNumbers {
            type Value = SeatChoice;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("a count of seats or a list of seat numbers")
            }

            fn visit_u64<E>(self, count: u64) -> Result<SeatChoice, E> {
                Ok(SeatChoice::Count(count))
            }

            fn visit_seq<A: SeqAccess<'de>>(self, numbers: A) -> Result<SeatChoice, A::Error> {
                Vec::deserialize(SeqAccessDeserializer::new(numbers)).map(SeatChoice::Numbers)
            }
        }

        deserializer.deserialize_any(CountOrNumbers)
    }
}

/// A running checkout has only an id and a status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckoutReply {
    pub id: Id,
    pub status: Status,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    #[serde(default, skip_serializing_if = "Seats::is_empty")]
    pub seats: Seats,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Cents>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub booking: Option<Id>,
    /// One `role/N` for each role reached.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollbacks: Option<u32>,
}

impl CheckoutReply {
    pub fn running(id: Id) -> CheckoutReply {
        CheckoutReply {
            id,
            status: Status::Running,
            reason: None,
            seats: Seats::new(),
            amount: None,
            booking: None,
            shards: vec![],
            rollbacks: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Running,
    Confirmed,
    Failed,
    /// It has ended, as by an operator's kill, and may have been charged and booked.
    InDoubt,
}

/// Why a checkout failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, PlainValue, EnumString, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Reason {
    UnknownFlight,
    SoldOut,
    SeatTaken,
    Fraud,
    NotEnoughPoints,
    UnknownHotel,
    NoRoom,
    UnknownCar,
    NoCar,
    Declined,
    PaymentUnresolved,
}

impl Reason {
    /// The checkout's status, as an operator reads it.
    pub fn in_words(self) -> &'static str {
        match self {
            Reason::UnknownFlight => "unknown flight",
            Reason::SoldOut => "flight sold out",
            Reason::SeatTaken => "seat taken",
            Reason::Fraud => "refused at fraud check",
            Reason::NotEnoughPoints => "not enough points",
            Reason::UnknownHotel => "unknown hotel",
            Reason::NoRoom => "no room left",
            Reason::UnknownCar => "unknown car",
            Reason::NoCar => "no car left",
            Reason::Declined => "declined at payment",
            Reason::PaymentUnresolved => "unresolved at payment",
        }
    }

    /// The number, from 1, of the step that gives this reason.
    pub fn step(self) -> usize {
        match self {
            Reason::UnknownFlight | Reason::SoldOut | Reason::SeatTaken => 2,
            Reason::Fraud => 4,
            Reason::NotEnoughPoints => 5,
            Reason::UnknownHotel | Reason::NoRoom => 6,
            Reason::UnknownCar | Reason::NoCar => 7,
            Reason::Declined | Reason::PaymentUnresolved => 8,
        }
    }
}
