//! A window of its own for each shard that has been found to make chains slow.
//!
//! The overall window would answer one overloaded shard badly. If few chains pass it, its queue would grow until all its
//! clients timed out. If most do, the workflows that do not need it would be refused too.
//!
//! A stopped shard sends nothing back, and gets no window: its workflows wait, and end soon after it has a new leader.

use rustc_hash::FxHashMap;

use super::{suspects::Suspects, window::Window};
use crate::{Micros, SECOND, Settings, ShardId};

/// How long a bottleneck outlasts the suspicion of it, unless its window is holding work back.
const LINGER: Micros = SECOND;

struct Bottleneck {
    window: Window,
    /// Chains that are bound for it, as of the last count.
    under_way: usize,
    last_suspected: Micros,
    last_return: Micros,
}

#[derive(Default)]
pub struct Bottlenecks(FxHashMap<ShardId, Bottleneck>);

impl Bottlenecks {
    pub fn suspect(&mut self, shard: ShardId, now: Micros) {
        // In the time that suspicion takes to form, a window would have closed this far.
        let window = Window::half_open();
        let new = Bottleneck { window, under_way: 0, last_suspected: now, last_return: now };
        self.0.entry(shard).or_insert(new).last_suspected = now;
    }

    /// Says whether a bottleneck answers for this chain. Of several, the least prompt does: the others may only
    /// be on the way to it.
    pub fn chain_returned(&mut self, route: &[ShardId], is_late: bool, suspects: &Suspects, now: Micros) -> bool {
        let passed = route.iter().filter(|shard| self.0.contains_key(shard));
        let Some(least) = passed.map(|&shard| suspects.promptness(shard)).min() else { return false };
        for &shard in route {
            self.0.entry(shard).and_modify(|it| {
                it.window.chain_returned(is_late && suspects.promptness(shard) == least);
                it.last_return = now;
            });
        }
        true
    }

    pub fn tick(&mut self, now: Micros, settings: &Settings) {
        self.0.retain(|_, Bottleneck { window, under_way, last_suspected, last_return, .. }| {
            window.tick();
            *under_way = 0;
            (!window.is_widest() || now - *last_suspected < LINGER) && now - *last_return < settings.request_timeout()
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
