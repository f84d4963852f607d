//! The payment gateway: what is said to it, the client that says it, and a fake one.

mod client;
pub mod fake;
mod several;
mod url;

pub use client::GatewayClient;
use serde::{Deserialize, Serialize};
pub use several::Gateways;
use tidewater::PlainValue;
pub use url::GatewayUrl;

use crate::wire::{Cents, Id, Seats};

/// The body of `POST /charges`.
#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Charge {
    pub checkout: Id,
    pub card: Id,
    pub amount: Cents,
    pub flight: Id,
    pub seats: Seats,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PlainValue)]
#[serde(rename_all = "snake_case")]
pub enum ChargeStatus {
    Approved,
    Declined,
    /// The charge had not arrived when it was resolved, so it will never be taken.
    Closed,
}

/// The gateway's answer to a charge or to a resolve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChargeReply {
    pub status: ChargeStatus,
    /// If the resolve had a charge for its body, and the gateway compares: whether the one that had arrived was for the
    /// same card, amount and flight.
    pub same: Option<bool>,
}
