//! Reading several runs as one, by a tree of losers (Knuth, section 5.4.1).
//!
//! Random keys make every comparison a coin toss. So the tree compares the keys' first bytes as integers, with no branch.

use std::{cmp::Ordering, hint::select_unpredictable};

use super::block::{BlockCursor, Entry, abbreviated};
use crate::error::Fault;

/// A run's blocks, in order.
pub type Blocks = Box<dyn Iterator<Item = Result<Vec<u8>, Fault>>>;

/// The first 32 bytes of a key. They reach past a table's name, and past the time in a row of the index.
type Abbreviation = [u128; 2];

/// The newest entry for each key, in key order. It ends at its first error.
pub struct Overlay {
    /// Oldest first.
    fronts: Vec<Front>,
    /// For each inner node, the front that lost there. Node `n` has the children `2n` and `2n + 1`, and the fronts follow.
    losers: Vec<usize>,
    winner: usize,
    /// Whether the winner's entry has been given.
    is_given: bool,
}

struct Front {
    abbreviation: Abbreviation,
    cursor: BlockCursor,
    blocks: Blocks,
    has_ended: bool,
    /// A newer run is at the same key. Every such front has met one in the tree before it can win.
    is_hidden: bool,
}

impl Front {
    #[inline]
    fn advance(&mut self) -> Result<(), Fault> {
        self.is_hidden = false;
        while !self.cursor.advance()? {
            let Some(block) = self.blocks.next() else {
                (self.has_ended, self.abbreviation) = (true, [u128::MAX; 2]);
                return Ok(());
            };
            self.cursor.enter(block?);
        }
        let bytes: [u8; 32] = abbreviated(self.cursor.key());
        let halves = bytes.as_chunks().0;
        self.abbreviation = [u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1])];
        Ok(())
    }
}

impl Overlay {
    /// Begins at the key `first`.
    pub fn new(oldest_first: impl Iterator<Item = Blocks>, first: &[u8]) -> Result<Overlay, Fault> {
        let mut fronts = vec![];
        for blocks in oldest_first {
            let (abbreviation, cursor, has_ended, is_hidden) = Default::default();
            let mut front = Front { abbreviation, cursor, blocks, has_ended, is_hidden };
            front.advance()?;
            while !front.has_ended && front.cursor.key() < first {
                front.advance()?;
            }
            fronts.extend((!front.has_ended).then_some(front));
        }
        let mut overlay = Overlay { losers: vec![0; fronts.len()], fronts, winner: 0, is_given: false };
        if !overlay.fronts.is_empty() {
            overlay.winner = overlay.play_all_below(1);
        }
        Ok(overlay)
    }

    /// Gives the winner.
    fn play_all_below(&mut self, node: usize) -> usize {
        node.checked_sub(self.fronts.len()).unwrap_or_else(|| {
            let (left, right) = (self.play_all_below(2 * node), self.play_all_below(2 * node + 1));
            let (winner, loser) = if self.wins_in_full(left, right) { (left, right) } else { (right, left) };
            self.losers[node] = loser;
            winner
        })
    }

    #[inline]
    pub fn next(&mut self) -> Result<Option<Entry<'_>>, Fault> {
        while let Some(front) = self.fronts.get_mut(self.winner).filter(|front| !front.has_ended) {
            if !std::mem::replace(&mut self.is_given, true) && !front.is_hidden {
                return Ok(Some(self.fronts[self.winner].cursor.entry()));
            }
            // Going on without a run would bring back the older rows that it hides.
            front.advance().inspect_err(|_| self.fronts.clear())?;
            self.replay();
        }
        Ok(None)
    }

    /// Finds the next winner, once the last has moved on.
    #[inline]
    fn replay(&mut self) {
        let (mut winner, mut node) = (self.winner, (self.winner + self.fronts.len()) / 2);
        while node > 0 {
            let other = self.losers[node];
            let ([high, low], [other_high, other_low]) =
                (self.fronts[winner].abbreviation, self.fronts[other].abbreviation);
            let wins = if (high ^ other_high) | (low ^ other_low) == 0 {
                self.wins_in_full(winner, other)
            } else {
                (high < other_high) | ((high == other_high) & (low < other_low))
            };
            (winner, self.losers[node]) = select_unpredictable(wins, (winner, other), (other, winner));
            node /= 2;
        }
        (self.winner, self.is_given) = (winner, false);
    }

    /// The lower key wins, and of two equal ones the newer.
    fn wins_in_full(&mut self, one: usize, other: usize) -> bool {
        let rank = |front: usize| (self.fronts[front].has_ended, self.fronts[front].cursor.key());
        match rank(one).cmp(&rank(other)) {
            Ordering::Equal => {
                self.fronts[one.min(other)].is_hidden = true;
                one > other
            }
            unequal => unequal.is_lt(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn any_number_of_runs_read_as_their_newest_entries_though_their_keys_begin_alike() {
        let mut random = fastrand::Rng::with_seed(1);
        for count in 0..40 {
            let key = |random: &mut fastrand::Rng| {
                let start = vec![[0, 0xff][random.usize(..2)]; [1, 15, 31, 40][random.usize(..4)]];
                Vec::from_iter(start.into_iter().chain((0..random.usize(..4)).map(|_| [0, 0xff][random.usize(..2)])))
            };
            let mut run = |number: u8| {
                let entries = (0..random.usize(..30)).map(|_| (key(&mut random), random.bool().then(|| vec![number])));
                BTreeMap::from_iter(entries)
            };
            let (runs, first) = (Vec::from_iter((0..count).map(&mut run)), key(&mut random));
            let block = |(key, value): (Vec<u8>, Option<Vec<u8>>)| {
                let mut block = vec![];
                Entry { key: &key, value: value.as_deref() }.append_to(&mut block, 0);
                Ok(block)
            };
            let blocks = runs.iter().map(|run| Box::new(run.clone().into_iter().map(block)) as Blocks);
            let (mut overlay, mut expected) = (Overlay::new(blocks, &first).unwrap(), BTreeMap::new());
            expected.extend(runs.into_iter().flatten());
            for (key, value) in expected.split_off(&first) {
                assert!(overlay.next().unwrap().is_some_and(|it| it.key == key && it.value == value.as_deref()));
            }
            assert!(overlay.next().unwrap().is_none());
        }
    }
}
