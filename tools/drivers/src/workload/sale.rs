//! Stock that keeps selling out. Demand moves along a row of small items and wants more than each has, so at any
//! moment some are at their last places while failed checkouts give places back.

use rand::RngExt;

use super::{ItemId, Random};

/// The share of the demand that there is stock for. It is low because a checkout that one item refuses returns what
/// it took of the others, and all three kinds must run out even so.
const SUPPLY: f64 = 0.6;

pub(super) struct Sale {
    items: Vec<ItemId>,
    /// How many items share the demand at one time.
    at_once: usize,
}

impl Sale {
    /// `places` is what the whole run asks for, and `add` stocks one item of the given capacity.
    pub fn new(places: f64, capacity: u32, at_once: usize, mut add: impl FnMut(u32) -> ItemId) -> Sale {
        let count = (SUPPLY * places / f64::from(capacity)).ceil().max(1.0) as usize;
        Sale { items: (0..count).map(|_| add(capacity)).collect(), at_once }
    }

    /// `progress` is the share of the run that has passed.
    pub fn draw(&self, progress: f64, random: &mut Random) -> ItemId {
        let oldest = (progress * self.items.len() as f64) as usize;
        self.items[(oldest + random.random_range(0..self.at_once)) % self.items.len()]
    }
}
