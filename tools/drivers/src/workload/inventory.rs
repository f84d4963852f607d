//! The flights, hotels and car depots of a run.

use std::ops::Index;

use rand::RngExt;
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};
use tidewater::shard_number;
use xxhash_rust::xxh3::xxh3_64;

use super::{PARTIES, Random, Recipe, sale::Sale};
use crate::contract::Role;

const PLENTY: u32 = 100_000_000;
const LIFE_SIZE: u32 = 180;
const SMALL_ITEMS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Flight,
    Hotel,
    Car,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ItemId(u32);

#[derive(Clone, Debug)]
pub struct Item {
    pub kind: Kind,
    pub name: String,
    /// Zero for an item that the cluster is never told about.
    pub capacity: u32,
    pub price: u64,
    pub shard: usize,
}

impl Item {
    pub fn path(&self) -> String {
        let collection = match self.kind {
            Kind::Flight => "flights",
            Kind::Hotel => "hotels",
            Kind::Car => "cars",
        };
        format!("/v1/{collection}/{}", self.name)
    }

    pub fn is_stocked(&self) -> bool {
        self.capacity > 0
    }

    pub fn is_plentiful(&self) -> bool {
        self.capacity == PLENTY
    }
}

pub struct Inventory {
    items: Vec<Item>,
    /// One shelf for each seat-hold shard, so that the workload decides how hot each is.
    pub(super) flights: Vec<Shelf>,
    pub(super) hotels: Shelf,
    pub(super) cars: Shelf,
    /// Over the large flights of all shards, but for the hot one.
    flight_ranks: Zipf<f64>,
    /// Takes the place of the large items, if stock is to keep selling out.
    pub(super) sales: Option<Sales>,
}

pub(super) struct Sales {
    /// One at a time, all on the hot shard.
    pub hot_flights: Sale,
    pub flights: Sale,
    pub hotels: Sale,
    pub cars: Sale,
}

/// Items that stand in for one another.
pub(super) struct Shelf {
    large: Vec<ItemId>,
    large_ranks: Zipf<f64>,
    small: Vec<ItemId>,
    small_ranks: Zipf<f64>,
    unknown: ItemId,
}

#[derive(Clone, Copy)]
pub(super) enum Range {
    /// The most popular of the large items.
    First,
    Large,
    /// Items that run out one after another, so that some orders race for the last places.
    Small,
    Unknown,
}

impl Inventory {
    pub(super) fn new(recipe: &Recipe) -> Inventory {
        let mut items = vec![];
        let shards = recipe.shards[&Role::SeatHold];
        let mut shelf = |kind, shard, count| Shelf::fill(&mut items, recipe, kind, shard, count);
        let flights =
            (0..shards).map(|shard| shelf(Kind::Flight, Some(shard), recipe.items.div_ceil(shards))).collect();
        let (hotels, cars) = (shelf(Kind::Hotel, None, recipe.items), shelf(Kind::Car, None, recipe.items));
        let flight_ranks = zipf((shards * recipe.items.div_ceil(shards) - 1).max(1), recipe.mix.item_skew);
        let sales = recipe.mix.sell_out.then(|| Sales::open(&mut items, recipe));
        Inventory { items, flights, hotels, cars, flight_ranks, sales }
    }

    /// The ranks are dealt out to the shards in turn, so that a shard's load does not hang on the luck of a hash.
    pub(super) fn draw_other_flight(&self, random: &mut Random) -> ItemId {
        let (rank, shards) = (random.sample(self.flight_ranks) as usize, self.flights.len());
        self.flights[rank % shards].large[rank / shards]
    }

    pub fn stocked(&self) -> impl Iterator<Item = (ItemId, &Item)> {
        (0..).map(ItemId).zip(&self.items).filter(|(_, item)| item.is_stocked())
    }
}

impl Index<ItemId> for Inventory {
    type Output = Item;

    fn index(&self, id: ItemId) -> &Item {
        &self.items[id.0 as usize]
    }
}

impl Sales {
    fn open(items: &mut Vec<Item>, recipe: &Recipe) -> Sales {
        let (checkouts, hot_share) = (recipe.checkouts as f64, recipe.mix.hot_share);
        let seats = checkouts * f64::from(PARTIES.iter().sum::<u32>()) / PARTIES.len() as f64;
        // At 30,000 checkouts a second, each item is on sale for about a tenth of a second: several checkouts long.
        Sales {
            hot_flights: Sale::new(hot_share * seats, 600, 1, stocker(items, recipe, Kind::Flight, "hot", Some(0))),
            flights: Sale::new((1.0 - hot_share) * seats, 90, 32, stocker(items, recipe, Kind::Flight, "sale", None)),
            hotels: Sale::new(checkouts, 50, 32, stocker(items, recipe, Kind::Hotel, "sale", None)),
            cars: Sale::new(checkouts, 60, 32, stocker(items, recipe, Kind::Car, "sale", None)),
        }
    }
}

/// Adds an item of the given capacity with each call. It makes up names, keeping to those that `shard` owns if one is
/// given.
fn stocker(
    items: &mut Vec<Item>,
    recipe: &Recipe,
    kind: Kind,
    series: &str,
    shard: Option<usize>,
) -> impl FnMut(u32) -> ItemId {
    let (letter, role) = match kind {
        Kind::Flight => ('f', Role::SeatHold),
        Kind::Hotel => ('h', Role::Hotel),
        Kind::Car => ('d', Role::Car),
    };
    let owner = move |name: &str| shard_number(name, recipe.shards[&role]);
    let mut names = (0..)
        .map(move |number: u32| format!("{}-{letter}{series}{number}", recipe.run))
        .filter(move |name| shard.is_none_or(|shard| owner(name) == shard));
    move |capacity| {
        let name = names.next().expect("names never run out");
        let price = 3_000 + xxh3_64(name.as_bytes()) % 40_000;
        items.push(Item { kind, shard: owner(&name), name, capacity, price });
        ItemId(items.len() as u32 - 1)
    }
}

impl Shelf {
    fn fill(items: &mut Vec<Item>, recipe: &Recipe, kind: Kind, shard: Option<usize>, count: usize) -> Shelf {
        let mut add = stocker(items, recipe, kind, "", shard);
        Shelf {
            large: (0..count).map(|_| add(if recipe.mix.scarce { LIFE_SIZE } else { PLENTY })).collect(),
            large_ranks: zipf(count, recipe.mix.item_skew),
            small: (1..=SMALL_ITEMS as u32).map(|rank| add(3 * rank * rank)).collect(),
            small_ranks: zipf(SMALL_ITEMS, 1.0),
            unknown: add(0),
        }
    }

    pub(super) fn draw(&self, range: Range, random: &mut Random) -> ItemId {
        match range {
            Range::First => self.large[0],
            Range::Large => self.large[random.sample(self.large_ranks) as usize - 1],
            Range::Small => self.small[random.sample(self.small_ranks) as usize - 1],
            Range::Unknown => self.unknown,
        }
    }
}

pub(super) fn zipf(count: usize, exponent: f64) -> Zipf<f64> {
    Zipf::new(count as f64, exponent).expect("the command line allows only positive counts and exponents")
}
