//! A window for each shard through which most chains come back late.
//!
//! One overloaded shard delays too few of all chains to close the overall window. Its queue would grow until every
//! client of it timed out, and its work would all be for nobody. So only the workflows that are bound for it are refused.
//!
//! A stopped shard sends nothing back, and gets no window: its workflows wait, and end soon after it has a new leader.

use rustc_hash::FxHashMap;

use super::window::{MOST_ALLOWANCE, Window, spent_of};
use crate::{Micros, Settings, ShardId};

#[derive(Default)]
struct Bottleneck {
    window: Window,
    /// Chains that are bound for it, as of the last count.
    under_way: usize,
    last_return: Micros,
}

#[derive(Default)]
pub struct Bottlenecks(FxHashMap<ShardId, Bottleneck>);

impl Bottlenecks {
    /// Nothing tells which shard on the route was slow. But the others are also on the routes of many quick chains.
    pub fn chain_returned(&mut self, route: &[ShardId], took: Micros, now: Micros, settings: &Settings) {
        for &shard in route {
            let bottleneck = self.0.entry(shard).or_default();
            bottleneck.window.chain_returned(spent_of(took, settings) > MOST_ALLOWANCE);
            bottleneck.last_return = now;
        }
    }

    pub fn tick(&mut self, now: Micros, settings: &Settings) {
        self.0.retain(|_, Bottleneck { window, under_way, last_return }| {
            window.tick();
            *under_way = 0;
            !window.is_widest() && now - *last_return < settings.request_timeout()
        });
    }

    /// Whether so many chains would fill any window. If not, they need not be counted.
    pub fn could_be_filled_by(&self, chains: usize, settings: &Settings) -> bool {
        self.0.values().any(|bottleneck| bottleneck.window.is_full_after(0, chains, settings))
    }

    /// After each tick. `bound_for` names a shard once for each chain that needs it.
    pub fn count(&mut self, bound_for: impl Iterator<Item = ShardId>) {
        for shard in bound_for {
            self.0.entry(shard).and_modify(|bottleneck| bottleneck.under_way += 1);
        }
    }

    pub fn is_any_full(&self, settings: &Settings) -> bool {
        self.0.keys().any(|&shard| self.is_full_after(0, shard, settings))
    }

    /// For a client that has been trying for `waited`.
    pub fn is_full_after(&self, waited: Micros, shard: ShardId, settings: &Settings) -> bool {
        self.0.get(&shard).is_some_and(|it| it.window.is_full_after(waited, it.under_way, settings))
    }
}
