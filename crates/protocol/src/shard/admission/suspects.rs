//! Which shard makes chains slow. No chain can tell, but that shard is on the routes of the slow ones and not of the prompt.
//!
//! A shard that all chains pass is never a suspect, and in a general overload none is.

use rustc_hash::FxHashMap;

use crate::{MILLISECOND, Micros, ShardId};

const REVIEW_EVERY: Micros = 200 * MILLISECOND;
/// Fewer chains than this, of either kind, could be chance.
const LEAST_EVIDENCE: usize = 8;

#[derive(Clone, Copy, Default)]
struct Chains {
    prompt: usize,
    slow: usize,
}

impl Chains {
    fn add(&mut self, is_prompt: bool) {
        *if is_prompt { &mut self.prompt } else { &mut self.slow } += 1;
    }

    fn halve(&mut self) {
        *self = Chains { prompt: self.prompt / 2, slow: self.slow / 2 };
    }
}

#[derive(Default)]
pub struct Suspects {
    all: Chains,
    through: FxHashMap<ShardId, Chains>,
    next_review: Micros,
}

impl Suspects {
    pub fn chain_returned(&mut self, route: &[ShardId], is_prompt: bool) {
        self.all.add(is_prompt);
        route.iter().for_each(|&shard| self.through.entry(shard).or_default().add(is_prompt));
    }

    /// How many in a thousand of the recent chains through this shard were prompt.
    pub fn promptness(&self, shard: ShardId) -> usize {
        self.through.get(&shard).map_or(0, |chains| 1_000 * chains.prompt / (chains.prompt + chains.slow))
    }

    /// Names each shard whose share of the prompt chains is under a quarter of its share of the slow ones.
    pub fn review(&mut self, now: Micros) -> Vec<ShardId> {
        if now < self.next_review {
            return vec![];
        }
        let (all, mut suspects) = (self.all, vec![]);
        self.through.retain(|&shard, chains| {
            let fair_share = all.prompt * chains.slow / all.slow.max(1);
            if chains.slow.min(fair_share) >= LEAST_EVIDENCE && 4 * chains.prompt < fair_share {
                suspects.push(shard);
            }
            chains.halve();
            chains.prompt + chains.slow > 0
        });
        self.all.halve();
        self.next_review = now + REVIEW_EVERY;
        suspects
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CART: ShardId = ShardId(1);
    const HOTELS: [ShardId; 2] = [ShardId(2), ShardId(3)];

    /// Takes the numbers of prompt and of slow chains for each hotel.
    fn suspects_after(chains: [(usize, usize); 2]) -> Vec<ShardId> {
        let mut suspects = Suspects::default();
        for (hotel, (prompt, slow)) in HOTELS.into_iter().zip(chains) {
            (0..prompt + slow).for_each(|number| suspects.chain_returned(&[CART, hotel], number < prompt));
        }
        suspects.review(0)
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
