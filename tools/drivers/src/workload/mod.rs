//! The traffic of a run. Each order is a pure function of its id, so nobody has to remember what was sent, and any
//! generator can work out what another one asked for.

mod ids;
mod inventory;
mod mix;
mod order;
mod sale;

use std::collections::BTreeMap;

pub use ids::CheckoutId;
pub use inventory::{Inventory, Item, ItemId, Kind};
pub use mix::Mix;
pub use order::{Card, Order, Seats};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::inventory::{Range, zipf};
use super::contract::Role;

type Random = Xoshiro256PlusPlus;

/// How many seats an order is for, each entry as likely as the next.
const PARTIES: [u32; 9] = [1, 1, 1, 1, 2, 2, 2, 3, 4];
/// The most frequent travelers spend one point a time, so that few of them run out in a minute at full rate.
const FREQUENT_TRAVELERS: u32 = 1_000;

/// All that a workload follows from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// Is in every id and key, so that runs on one cluster share nothing. It is also the seed.
    pub run: String,
    pub mix: Mix,
    /// Shards for each role.
    pub shards: BTreeMap<Role, usize>,
    /// Generators that share the run.
    pub parts: u32,
    /// Flights, and as many hotels and car depots, that the bulk of the orders choose from.
    pub items: usize,
    /// About how many all the parts will send. Only stock that sells out is measured by it.
    pub checkouts: usize,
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
        let random = &mut Random::seed_from_u64(self.seed ^ id.bits());
        let mix = &self.recipe.mix;
        let mut order = self.plain_order(id, random);
        if random.random_bool(mix.declined_share) {
            order.card = Card::Declined;
        }
        if random.random_bool(mix.trouble_share) {
            self.add_trouble(&mut order, random);
        }
        order
    }

    pub fn touches_hot_shard(&self, order: &Order) -> bool {
        self.inventory[order.flight].shard == 0
    }

    pub fn traveler_name(&self, traveler: u32) -> String {
        [&self.recipe.run, "-t", itoa::Buffer::new().format(traveler)].concat()
    }

    pub fn traveler_path(&self, traveler: u32) -> String {
        format!("/v1/travelers/{}", self.traveler_name(traveler))
    }

    pub fn card_name(&self, order: &Order) -> String {
        let prefix = match order.card {
            Card::Good => "",
            Card::Fraudulent => "fraud-",
            Card::Declined => "decline-",
        };
        [prefix, &self.recipe.run, "-c", itoa::Buffer::new().format(order.traveler)].concat()
    }

    fn plain_order(&self, id: CheckoutId, random: &mut Random) -> Order {
        let [flight, hotel, car] = match &self.inventory.sales {
            Some(sales) => {
                let progress = (id.number * self.recipe.parts as usize) as f64 / self.recipe.checkouts.max(1) as f64;
                let is_hot = random.random_bool(self.recipe.mix.hot_share);
                let flights = if is_hot { &sales.hot_flights } else { &sales.flights };
                [flights, &sales.hotels, &sales.cars].map(|sale| sale.draw(progress, random))
            }
            None => {
                let hotels = if self.recipe.mix.shared_hotel { Range::First } else { Range::Large };
                let hotel = self.inventory.hotels.draw(hotels, random);
                [self.flight(random), hotel, self.inventory.cars.draw(Range::Large, random)]
            }
        };
        let traveler = random.sample(self.travelers) as u32;
        let seats = Seats::Count(PARTIES[random.random_range(0..PARTIES.len())]);
        let points = self.points(traveler, random);
        Order { traveler, card: Card::Good, flight, seats, hotel: Some(hotel), car: Some(car), points }
    }

    fn flight(&self, random: &mut Random) -> ItemId {
        if self.recipe.mix.gentle {
            self.inventory.flights[self.seat_hold_shard(random)].draw(Range::Large, random)
        } else if random.random_bool(self.recipe.mix.hot_share) {
            self.inventory.flights[0].draw(Range::First, random)
        } else {
            self.inventory.draw_other_flight(random)
        }
    }

    fn points(&self, traveler: u32, random: &mut Random) -> u32 {
        match self.recipe.mix.gentle {
            true if random.random_bool(0.95) => 0,
            false if traveler <= FREQUENT_TRAVELERS => 1,
            _ => random.random_range(1..=10),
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
        // The last two leave out the hotel or the car, which makes less work.
        match random.random_range(0..if self.recipe.mix.gentle { 20 } else { 18 }) {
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
    use std::collections::HashMap;

    use super::*;

    const ORDERS: usize = 50_000;

    fn workload(mix: Mix, parts: u32) -> Workload {
        let shards = Role::ALL.into_iter().map(|role| (role, 8)).collect();
        Workload::new(Recipe { run: "test".into(), mix, shards, parts, items: 400, checkouts: ORDERS })
    }

    fn orders(workload: &Workload) -> impl Iterator<Item = Order> {
        (0..ORDERS).map(|number| workload.order(CheckoutId { part: 0, number }))
    }

    #[test]
    fn one_flight_has_a_fifth_of_the_orders_and_the_next_its_share_of_the_curve() {
        let (workload, mut counts) = (workload(Mix::default(), 1), HashMap::<_, usize>::new());
        orders(&workload).for_each(|order| *counts.entry(order.flight).or_default() += 1);
        let mut flights: Vec<_> = counts.into_iter().map(|(id, count)| (count, workload.inventory[id].shard)).collect();
        flights.sort_unstable_by(|one, other| other.cmp(one));
        assert!(matches!(flights[..2], [(9_500..10_500, 0), (5_600..6_600, 1)]), "{:?}", &flights[..2]);
    }

    #[test]
    fn every_order_takes_points_a_room_and_a_car_and_some_are_declined() {
        let workload = workload(Mix::default(), 1);
        assert!(orders(&workload).all(|order| order.points > 0 && order.holds().count() == 3));
        let declined = orders(&workload).filter(|order| order.card == Card::Declined).count();
        assert!((1_400..1_900).contains(&declined), "{declined} of 50,000");
    }

    #[test]
    fn flights_hotels_and_cars_sell_out_in_every_tenth_of_a_run() {
        let (workload, mut held) = (workload(Mix::selling_out(), 1), HashMap::<_, u32>::new());
        for tenth in orders(&workload).collect::<Vec<_>>().chunks(ORDERS / 10) {
            let (mut refusals, mut confirmed) = (BTreeMap::<_, usize>::new(), 0);
            for order in tenth.iter().filter(|order| order.doom(&workload.inventory).is_none()) {
                let lacks = |&(_, item, places): &(_, ItemId, u32)| {
                    held.get(&item).unwrap_or(&0) + places > workload.inventory[item].capacity
                };
                if let Some((step, ..)) = order.holds().find(lacks) {
                    *refusals.entry(step).or_default() += 1;
                } else {
                    order.holds().for_each(|(_, item, places)| *held.entry(item).or_default() += places);
                    confirmed += 1;
                }
            }
            assert!(refusals.len() == 3 && refusals.values().all(|&count| count > 50), "{refusals:?}");
            assert!(confirmed > 1_000, "{confirmed}");
        }
    }

    #[test]
    fn a_fifth_of_the_gentle_orders_fall_on_the_hot_shard() {
        let workload = workload(Mix::gentle(), 1);
        let on_first_shard = |order: &Order| tidewater::shard_number(&workload.inventory[order.flight].name, 8) == 0;
        let hot = orders(&workload).filter(on_first_shard).count();
        assert!((9_500..10_500).contains(&hot), "{hot} of 50,000");
    }

    #[test]
    fn one_flight_and_one_hotel_can_take_everything() {
        let mix = Mix { hot_share: 1.0, shared_hotel: true, trouble_share: 0.0, ..Mix::default() };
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

    #[test]
    fn default_ids_fall_in_no_order_and_gentle_ids_ascend() {
        let ascents = |mix| {
            let workload = workload(mix, 1);
            let ids = (1_000..2_000).map(|number| CheckoutId { part: 0, number });
            let names: Vec<_> = ids.clone().map(|id| workload.checkout_name(id)).collect();
            assert!(names.iter().map(|name| workload.parse_checkout(name)).eq(ids.map(Some)));
            names.windows(2).filter(|pair| pair[0] < pair[1]).count()
        };
        assert!((450..550).contains(&ascents(Mix::default())));
        assert_eq!(ascents(Mix::gentle()), 999);
    }

    #[test]
    fn an_id_with_another_checkouts_prefix_is_not_taken_for_ours() {
        let workload = workload(Mix::default(), 1);
        let [one, other] = [1, 2].map(|number| workload.checkout_name(CheckoutId { part: 0, number }));
        assert_eq!(workload.parse_checkout(&format!("{}{}", &one[..8], &other[8..])), None);
        assert_eq!(workload.parse_checkout(&one[9..]), None);
    }
}
