//! Which shard holds chains up. No chain can tell, but that shard is on the routes of the late ones and not of the prompt.
//!
//! A shard that all chains pass is never a suspect, and in a general overload none is.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use crate::{MILLISECOND, Micros, ShardId};

const REVIEW_EVERY: Micros = 200 * MILLISECOND;
/// Fewer chains than this, of either kind, could be chance.
const LEAST_EVIDENCE: usize = 8;
/// A shard has stopped if it is blamed for this many overdue chains before any comes back through it.
const STOPPED_AFTER: usize = 1_000;

#[derive(Clone, Copy, Default)]
struct Chains {
    prompt: usize,
    late: usize,
}

impl Chains {
    fn add(&mut self, is_late: bool) {
        *if is_late { &mut self.late } else { &mut self.prompt } += 1;
    }

    fn halve(&mut self) {
        *self = Chains { prompt: self.prompt / 2, late: self.late / 2 };
    }
}

#[derive(Default)]
struct Record {
    chains: Chains,
    last_prompt: Micros,
    last_return: Micros,
    /// Since then.
    overdue: usize,
}

#[derive(Default)]
pub struct Suspects {
    all: Chains,
    shards: FxHashMap<ShardId, Record>,
    /// Whether any shard had a chain overdue at the last review, or has been blamed for one since.
    has_overdue: bool,
    next_review: Micros,
}

impl Suspects {
    /// While all is well, it need not be told of prompt chains.
    pub fn is_watching(&self) -> bool {
        self.all.late > 0 || self.has_overdue
    }

    pub fn heard_from(&mut self, route: &[ShardId], is_prompt: bool, now: Micros) {
        for &shard in route {
            let record = self.shards.entry(shard).or_default();
            (record.last_return, record.overdue) = (now, 0);
            record.last_prompt = if is_prompt { now } else { record.last_prompt };
        }
    }

    pub fn count(&mut self, route: &[ShardId], is_late: bool) {
        self.all.add(is_late);
        route.iter().for_each(|&shard| self.shards.entry(shard).or_default().chains.add(is_late));
    }

    /// Blames the shard that has been silent longest. Of equals it is the last, since the others are on the way to it.
    pub fn count_overdue(&mut self, route: &[ShardId]) {
        let silence = |shard: &&ShardId| Reverse(self.shards.get(shard).map_or(0, |record| record.last_return));
        if let Some(&shard) = route.iter().max_by_key(silence) {
            self.shards.entry(shard).or_default().overdue += 1;
            self.has_overdue = true;
        }
    }

    pub fn is_stopped(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|record| record.overdue >= STOPPED_AFTER)
    }

    pub fn last_prompt(&self, shard: ShardId) -> Micros {
        self.shards.get(&shard).map_or(0, |record| record.last_prompt)
    }

    /// Names the shards that have stopped, and those whose share of the prompt chains is under a quarter of their share
    /// of the late ones. Each comes with its share of all chains.
    pub fn review(&mut self, now: Micros) -> Vec<(ShardId, f32)> {
        if now < self.next_review || !self.is_watching() {
            return vec![];
        }
        let (all, mut suspects) = (self.all, vec![]);
        for (&shard, Record { chains, overdue, .. }) in &mut self.shards {
            let fair_share = all.prompt * chains.late / all.late.max(1);
            // Many shards that each hold up a few, as on an overloaded machine, are better dealt with together.
            let matters = chains.late.min(fair_share) >= LEAST_EVIDENCE && 16 * chains.late >= all.late;
            if *overdue >= STOPPED_AFTER || (matters && 4 * chains.prompt < fair_share) {
                suspects.push((shard, (chains.prompt + chains.late) as f32 / (all.prompt + all.late).max(1) as f32));
            }
            chains.halve();
        }
        self.all.halve();
        self.has_overdue = self.shards.values().any(|record| record.overdue > 0);
        self.next_review = now + REVIEW_EVERY;
        suspects
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CART: ShardId = ShardId(1);
    const HOTELS: [ShardId; 2] = [ShardId(2), ShardId(3)];

    /// Takes the numbers of prompt and of late chains for each hotel.
    fn suspects_after(chains: [(usize, usize); 2]) -> Vec<ShardId> {
        let mut suspects = Suspects::default();
        for (hotel, (prompt, late)) in HOTELS.into_iter().zip(chains) {
            (0..prompt + late).for_each(|number| suspects.count(&[CART, hotel], number >= prompt));
        }
        suspects.review(0).into_iter().map(|(shard, _)| shard).collect()
    }

    #[test]
    fn the_slow_shard_alone_is_named_whether_few_of_the_chains_pass_it_or_nearly_all() {
        assert_eq!(suspects_after([(2_000, 0), (5, 100)]), [HOTELS[1]]);
        assert_eq!(suspects_after([(20, 0), (0, 2_000)]), [HOTELS[1]]);
    }

    #[test]
    fn nobody_is_named_when_all_are_slow_alike_or_on_the_word_of_a_few_chains() {
        assert_eq!(suspects_after([(100, 900), (80, 920)]), []);
        assert_eq!(suspects_after([(0, 1_000), (0, 1_000)]), []);
        assert_eq!(suspects_after([(2_000, 0), (0, 3)]), []);
    }
}
