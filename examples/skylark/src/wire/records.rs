//! The lines of `GET /v1/records/{service}`.

use serde::{Deserialize, Serialize};
use tidewater::PlainValue;

use super::{Cents, Id, Seats};
use crate::gateway::ChargeStatus;

/// What one service keeps for one checkout. The service stores `record` under a key that begins with the checkout's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLine<Record> {
    pub checkout: Id,
    #[serde(flatten)]
    pub record: Record,
}

/// The last line, which only a complete listing has.
pub const END_LINE: &str = "{\"end\": true}";

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct CartRecord {
    pub traveler: Id,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct SeatRecord {
    pub flight: Id,
    pub seats: Seats,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct PricingRecord {
    pub fare: Cents,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct FraudRecord {
    pub card: Id,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct LoyaltyRecord {
    pub traveler: Id,
    pub points: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct HotelRecord {
    pub hotel: Id,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct CarRecord {
    pub car: Id,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct PaymentRecord {
    pub amount: Cents,
    pub status: ChargeStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct ConfirmationRecord {
    pub booking: Id,
}
