//! What a client sees of Skylark. These types are written from the contract and are not shared with the server, so
//! that a mistake on one side is not quietly matched on the other.

use std::fmt;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

pub const STARTING_POINTS: u32 = 1000;

/// In the order that a checkout reaches them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Checkout,
    Cart,
    SeatHold,
    Pricing,
    Fraud,
    Loyalty,
    Hotel,
    Car,
    Payment,
    Confirmation,
}

impl Role {
    pub const ALL: [Role; 10] = {
        use Role::*;
        [Checkout, Cart, SeatHold, Pricing, Fraud, Loyalty, Hotel, Car, Payment, Confirmation]
    };

    /// The nine steps.
    pub fn services() -> impl Iterator<Item = Role> {
        Role::ALL.into_iter().skip(1)
    }

    pub fn name(self) -> &'static str {
        match self {
            Role::Checkout => "checkout",
            Role::Cart => "cart",
            Role::SeatHold => "seat-hold",
            Role::Pricing => "pricing",
            Role::Fraud => "fraud",
            Role::Loyalty => "loyalty",
            Role::Hotel => "hotel",
            Role::Car => "car",
            Role::Payment => "payment",
            Role::Confirmation => "confirmation",
        }
    }

    /// Splits a name such as `seat-hold/4`.
    pub fn of_shard(shard: &str) -> Option<(Role, usize)> {
        let slash = shard.bytes().rposition(|byte| byte == b'/')?;
        Some((Role::ALL.into_iter().find(|role| role.name() == &shard[..slash])?, shard[slash + 1..].parse().ok()?))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.name())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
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
    /// The step that fails a checkout for this reason.
    pub fn step(self) -> Role {
        match self {
            Reason::UnknownFlight | Reason::SoldOut | Reason::SeatTaken => Role::SeatHold,
            Reason::Fraud => Role::Fraud,
            Reason::NotEnoughPoints => Role::Loyalty,
            Reason::UnknownHotel | Reason::NoRoom => Role::Hotel,
            Reason::UnknownCar | Reason::NoCar => Role::Car,
            Reason::Declined | Reason::PaymentUnresolved => Role::Payment,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Running,
    Confirmed,
    Failed,
}

/// The body of a 200 or a 202 about a checkout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub id: String,
    pub status: Status,
    #[serde(default)]
    pub seats: Vec<u32>,
    pub amount: Option<u64>,
    pub booking: Option<String>,
    pub reason: Option<Reason>,
    #[serde(default)]
    pub shards: Vec<CompactString>,
    #[serde(default)]
    pub rollbacks: u32,
}

/// One line of `GET /v1/records/{service}`. Each service fills in its own few fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordLine {
    #[serde(default)]
    pub checkout: String,
    #[serde(alias = "traveler", alias = "flight", alias = "card", alias = "hotel", alias = "car")]
    pub key: Option<String>,
    #[serde(alias = "fare", alias = "points", alias = "amount")]
    pub quantity: Option<u64>,
    #[serde(default)]
    pub seats: Vec<u32>,
    pub status: Option<PaymentStatus>,
    pub booking: Option<String>,
    #[serde(default)]
    pub end: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    Approved,
    Declined,
    Closed,
}

/// The answer to a `GET` of an item or of a traveler.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Reading {
    #[serde(alias = "held", alias = "points")]
    pub value: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterView {
    pub shards: Vec<ShardView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardView {
    pub name: String,
    pub leader: Option<String>,
    pub incarnation: u64,
    pub replicas: Vec<String>,
    pub caught_up: bool,
    /// Set for a shard that was added after the cluster was created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub split_from: Option<String>,
    /// Set for an instance that lies in a shard with others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<String>,
}

impl ClusterView {
    pub fn shard(&self, name: &str) -> Option<&ShardView> {
        self.shards.iter().find(|shard| shard.name == name)
    }

    pub fn is_healthy(&self) -> bool {
        self.shards.iter().all(|shard| shard.caught_up && shard.leader.is_some())
    }

    /// The shards whose incarnation is not the one that they had in `earlier`.
    pub fn failed_over_since<'a>(&'a self, earlier: &'a ClusterView) -> impl Iterator<Item = &'a str> {
        // A shard shows 0 when none of its replicas answers in time.
        let differ = |then: u64, now: u64| then != now && then > 0 && now > 0;
        let changed = move |now: &&ShardView| {
            earlier.shard(&now.name).is_none_or(|then| differ(then.incarnation, now.incarnation))
        };
        self.shards.iter().filter(changed).map(|shard| shard.name.as_str())
    }
}
