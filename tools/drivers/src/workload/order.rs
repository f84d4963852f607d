//! One checkout's request, and what the contract says must follow from it.

use serde::Serialize;

use super::{Inventory, ItemId, Workload};
use crate::contract::{Reason, Role, STARTING_POINTS};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    pub traveler: u32,
    pub card: Card,
    pub flight: ItemId,
    pub seats: Seats,
    pub hotel: Option<ItemId>,
    pub car: Option<ItemId>,
    pub points: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Card {
    Good,
    Fraudulent,
    Declined,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Seats {
    Count(u32),
    /// In rising order.
    Named(Vec<u32>),
}

impl Seats {
    pub fn count(&self) -> u32 {
        match self {
            Seats::Count(count) => *count,
            Seats::Named(seats) => seats.len() as u32,
        }
    }
}

impl Order {
    pub fn fare(&self, inventory: &Inventory) -> u64 {
        inventory[self.flight].price * u64::from(self.seats.count())
    }

    pub fn amount(&self, inventory: &Inventory) -> u64 {
        let extras: u64 = [self.hotel, self.car].into_iter().flatten().map(|item| inventory[item].price).sum();
        (self.fare(inventory) + extras).saturating_sub(self.points.into())
    }

    /// Each item that the order holds, with the step that holds it and how many places.
    pub fn holds(&self) -> impl Iterator<Item = (Role, ItemId, u32)> + use<> {
        let (hotel, car) = (self.hotel.map(|item| (Role::Hotel, item, 1)), self.car.map(|item| (Role::Car, item, 1)));
        [Some((Role::SeatHold, self.flight, self.seats.count())), hotel, car].into_iter().flatten()
    }

    /// The first failure that the order must meet, whatever the other orders do.
    pub fn doom(&self, inventory: &Inventory) -> Option<Reason> {
        let unknown = |item: Option<ItemId>| item.is_some_and(|item| !inventory[item].is_stocked());
        let dooms = [
            (unknown(Some(self.flight)), Reason::UnknownFlight),
            (self.card == Card::Fraudulent, Reason::Fraud),
            (self.points > STARTING_POINTS, Reason::NotEnoughPoints),
            (unknown(self.hotel), Reason::UnknownHotel),
            (unknown(self.car), Reason::UnknownCar),
            (self.card == Card::Declined, Reason::Declined),
        ];
        dooms.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }
}

impl Workload {
    /// The body of `PUT /v1/checkouts/{id}`.
    pub fn body(&self, order: &Order) -> Vec<u8> {
        #[derive(Serialize)]
        struct Body<'a> {
            traveler: String,
            card: String,
            flight: &'a str,
            seats: &'a Seats,
            #[serde(skip_serializing_if = "Option::is_none")]
            hotel: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            car: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            points: Option<u32>,
        }
        let name = |item: ItemId| self.inventory[item].name.as_str();
        let body = Body {
            traveler: self.traveler_name(order.traveler),
            card: self.card_name(order),
            flight: name(order.flight),
            seats: &order.seats,
            hotel: order.hotel.map(name),
            car: order.car.map(name),
            points: (order.points > 0).then_some(order.points),
        };
        let mut json = Vec::with_capacity(256);
        serde_json::to_writer(&mut json, &body).expect("an order is plain data");
        json
    }
}
