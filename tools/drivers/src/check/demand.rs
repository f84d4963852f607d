//! Whether something could really have run out. A checkout that fails holds its takings for a moment first, so a
//! refusal is judged against all that was ever taken, not against what is held at the end.

use rustc_hash::{FxHashMap, FxHashSet};

use super::Ending;
use crate::{
    contract::{Reason, Role, STARTING_POINTS},
    workload::{Inventory, ItemId, Order, Seats},
};

#[derive(Default)]
pub(super) struct Demand {
    places: FxHashMap<ItemId, u64>,
    points: FxHashMap<u32, u64>,
    named_seats: FxHashSet<(ItemId, u32)>,
    /// Flights on which seats that nobody was told about may have been held and given back.
    churned: FxHashSet<ItemId>,
}

impl Demand {
    /// Counts an order that held seats. Another generator's has no `ending`, and may have got as far as its doom.
    pub fn add(&mut self, order: &Order, ending: Option<Ending>, inventory: &Inventory) {
        let failure = ending.map_or_else(|| order.doom(inventory), |ending| ending.failure);
        let passed = |step| failure.is_none_or(|reason: Reason| step < reason.step());
        for (_, item, places) in order.holds().filter(|&(step, ..)| passed(step)) {
            *self.places.entry(item).or_default() += u64::from(places);
        }
        if order.points > 0 && passed(Role::Loyalty) {
            *self.points.entry(order.traveler).or_default() += u64::from(order.points);
        }
        match &order.seats {
            Seats::Named(seats) => self.named_seats.extend(seats.iter().map(|&seat| (order.flight, seat))),
            Seats::Count(_) if ending.is_some_and(Ending::is_confirmed) => {}
            Seats::Count(_) => self.churned.extend([order.flight]),
        }
    }

    pub fn justifies(&self, reason: Reason, order: &Order, inventory: &Inventory, sold: &SoldSeats) -> bool {
        let ran_out = |item: ItemId, wanted: u32| {
            self.places.get(&item).unwrap_or(&0) + u64::from(wanted) > u64::from(inventory[item].capacity)
        };
        let flight = order.flight;
        let out_of_reach = |&seat: &u32| {
            seat > inventory[flight].capacity
                || sold.contains(flight, seat)
                || self.named_seats.contains(&(flight, seat))
                || self.churned.contains(&flight)
        };
        match reason {
            Reason::SoldOut => ran_out(flight, order.seats.count()),
            Reason::SeatTaken => matches!(&order.seats, Seats::Named(seats) if seats.iter().any(out_of_reach)),
            Reason::NoRoom => order.hotel.is_some_and(|hotel| ran_out(hotel, 1)),
            Reason::NoCar => order.car.is_some_and(|car| ran_out(car, 1)),
            Reason::NotEnoughPoints => {
                self.points.get(&order.traveler).unwrap_or(&0) + u64::from(order.points) > STARTING_POINTS.into()
            }
            _ => true,
        }
    }
}

/// A sparse bit set, since a long run sells tens of millions of seats.
#[derive(Default)]
pub(super) struct SoldSeats(FxHashMap<(ItemId, u32), u64>);

impl SoldSeats {
    /// False if the seat was sold already.
    pub fn insert(&mut self, flight: ItemId, seat: u32) -> bool {
        let (word, bit) = (self.0.entry((flight, seat / 64)).or_default(), 1 << (seat % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    fn contains(&self, flight: ItemId, seat: u32) -> bool {
        self.0.get(&(flight, seat / 64)).is_some_and(|word| word & (1 << (seat % 64)) != 0)
    }
}
