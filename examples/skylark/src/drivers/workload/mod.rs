//! The traffic of a run. Each order is a pure function of its id, so nobody has to remember what was sent, and any
//! generator can work out what another one asked for.

mod ids;
mod inventory;
mod order;

use std::collections::BTreeMap;

pub use ids::CheckoutId;
pub use inventory::{Inventory, Item, ItemId, Kind};
pub use order::{Card, Order, Seats};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::inventory::{Range, zipf};
use super::contract::Role;

type Random = Xoshiro256PlusPlus;

/// What the orders look like.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Mix {
    /// Travelers to draw from
    #[arg(long, default_value_t = Mix::default().travelers, value_parser = clap::value_parser!(u32).range(1..))]
    pub travelers: u32,
    /// The exponent of the travelers' Zipf curve
    #[arg(long, default_value_t = Mix::default().traveler_skew, value_parser = share)]
    pub traveler_skew: f64,
    /// The same for flights, hotels and car depots. At 1, the first hotel has an eighth of all checkouts
    #[arg(long, default_value_t = Mix::default().item_skew, value_parser = share)]
    pub item_skew: f64,
    /// The share of checkouts on seat-hold/0. With few shards it is raised to an even share
    #[arg(long, default_value_t = Mix::default().hot_share, value_parser = share)]
    pub hot_share: f64,
    /// Put the hot shard's share on one single flight
    #[arg(long)]
    pub single_flight: bool,
    /// Book the same hotel in every checkout
    #[arg(long)]
    pub shared_hotel: bool,
    /// The share of checkouts that court failure: bad cards, named seats, items that run out, too many points
    #[arg(long, default_value_t = Mix::default().trouble_share, value_parser = share)]
    pub trouble_share: f64,
    /// Give every flight, hotel and car depot a life-size capacity, so that the popular ones run out
    #[arg(long)]
    pub scarce: bool,
}

impl Default for Mix {
    fn default() -> Mix {
        Mix {
            travelers: 4_000_000,
            traveler_skew: 0.7,
            item_skew: 1.0,
            hot_share: 0.2,
            single_flight: false,
            shared_hotel: false,
            trouble_share: 0.02,
            scarce: false,
        }
    }
}

fn share(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1".into())
}

/// All that a workload follows from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// Starts every id and key, so that runs on one cluster share nothing. It is also the seed.
    pub run: String,
    pub mix: Mix,
    /// Shards for each role.
    pub shards: BTreeMap<Role, usize>,
    /// Generators that share the run.
    pub parts: u32,
    /// Flights, and as many hotels and car depots, that the bulk of the orders choose from.
    pub items: usize,
}

impl Recipe {
    pub fn fresh_run_name() -> String {
        rand::rng().sample_iter(rand::distr::Alphanumeric).take(5).map(char::from).collect()
    }
}

pub struct Workload {
    pub recipe: Recipe,
    pub inventory: Inventory,
    seed: u64,
    travelers: Zipf<f64>,
}

impl Workload {
    pub const HOT_SHARD: &str = "seat-hold/0";

    pub fn new(recipe: Recipe) -> Workload {
        Workload {
            inventory: Inventory::new(&recipe),
            seed: xxh3_64(recipe.run.as_bytes()),
            travelers: zipf(recipe.mix.travelers as usize, recipe.mix.traveler_skew),
            recipe,
        }
    }

    pub fn order(&self, id: CheckoutId) -> Order {
        let random = &mut Random::seed_from_u64(self.seed ^ (u64::from(id.part) << 40 | id.number as u64));
        let mut order = self.plain_order(random);
        if random.random_bool(self.recipe.mix.trouble_share) {
            self.add_trouble(&mut order, random);
        }
        order
    }

    pub fn touches_hot_shard(&self, order: &Order) -> bool {
        self.inventory[order.flight].shard == 0
    }

    pub fn traveler_name(&self, traveler: u32) -> String {
        format!("{}-t{traveler}", self.recipe.run)
    }

    pub fn card_name(&self, order: &Order) -> String {
        let prefix = match order.card {
            Card::Good => "",
            Card::Fraudulent => "fraud-",
            Card::Declined => "decline-",
        };
        format!("{prefix}{}-c{}", self.recipe.run, order.traveler)
    }

    fn plain_order(&self, random: &mut Random) -> Order {
        let mix = &self.recipe.mix;
        let shard = self.seat_hold_shard(random);
        let flights = if shard == 0 && mix.single_flight { Range::First } else { Range::Large };
        let hotels = if mix.shared_hotel { Range::First } else { Range::Large };
        Order {
            traveler: random.sample(self.travelers) as u32,
            card: Card::Good,
            flight: self.inventory.flights[shard].draw(flights, random),
            seats: Seats::Count([1, 1, 1, 1, 2, 2, 2, 3, 4][random.random_range(0..9)]),
            hotel: Some(self.inventory.hotels.draw(hotels, random)),
            car: Some(self.inventory.cars.draw(Range::Large, random)),
            // Few and small, so that even a frequent traveler's balance lasts through a long run.
            points: if random.random_bool(0.05) { random.random_range(1..=10) } else { 0 },
        }
    }

    fn seat_hold_shard(&self, random: &mut Random) -> usize {
        let shards = self.inventory.flights.len();
        let hot_share = self.recipe.mix.hot_share.max(1.0 / shards as f64);
        if random.random_bool(hot_share) { 0 } else { random.random_range(1..shards) }
    }

    fn add_trouble(&self, order: &mut Order, random: &mut Random) {
        let inventory = &self.inventory;
        let flights = &inventory.flights[inventory[order.flight].shard];
        match random.random_range(0..20) {
            0..2 => order.card = Card::Fraudulent,
            2..5 => order.card = Card::Declined,
            5..8 => order.flight = flights.draw(Range::Small, random),
            8..11 => {
                order.flight = flights.draw(Range::Small, random);
                // The last of these seats may be past the end of the plane.
                let first = random.random_range(1..=inventory[order.flight].capacity);
                order.seats = Seats::Named((first..first + order.seats.count()).collect());
            }
            11..13 => order.points = random.random_range(400..=1400),
            13 => order.hotel = Some(inventory.hotels.draw(Range::Small, random)),
            14 => order.car = Some(inventory.cars.draw(Range::Small, random)),
            15 => order.flight = flights.draw(Range::Unknown, random),
            16 => order.hotel = Some(inventory.hotels.draw(Range::Unknown, random)),
            17 => order.car = Some(inventory.cars.draw(Range::Unknown, random)),
            18 => order.hotel = None,
            _ => order.car = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workload(mix: Mix, parts: u32) -> Workload {
        let shards = Role::ALL.into_iter().map(|role| (role, 8)).collect();
        Workload::new(Recipe { run: "test".into(), mix, shards, parts, items: 400 })
    }

    fn orders(workload: &Workload) -> impl Iterator<Item = Order> {
        (0..50_000).map(|number| workload.order(CheckoutId { part: 0, number }))
    }

    #[test]
    fn a_fifth_of_the_orders_fall_on_the_hot_shard() {
        let workload = workload(Mix::default(), 1);
        let on_first_shard = |order: &Order| tidewater::shard_number(&workload.inventory[order.flight].name, 8) == 0;
        let hot = orders(&workload).filter(on_first_shard).count();
        assert!((9_500..10_500).contains(&hot), "{hot} of 50,000");
    }

    #[test]
    fn one_flight_and_one_hotel_can_take_everything() {
        let mix = Mix { hot_share: 1.0, single_flight: true, shared_hotel: true, trouble_share: 0.0, ..Mix::default() };
        let workload = workload(mix, 1);
        let first = orders(&workload).next().unwrap();
        assert!(orders(&workload).all(|order| order.flight == first.flight && order.hotel == first.hotel));
    }

    #[test]
    fn each_part_uses_only_ids_that_go_to_its_own_gateway() {
        let workload = workload(Mix::default(), 7);
        for id in (0..7).flat_map(|part| (0..100).map(move |number| CheckoutId { part, number })) {
            let name = workload.checkout_name(id);
            assert_eq!(tidewater::shard_number(&name, 7), id.part as usize);
            assert_eq!(workload.parse_checkout(&name), Some(id));
        }
        assert_eq!(workload.parse_checkout("tester-0-1-0"), None);
    }
}
