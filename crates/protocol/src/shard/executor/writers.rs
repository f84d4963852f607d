//! The undecided actions that changed each counter and pool.
//!
//! Most keys have one such action, for a few milliseconds. So a key's list is handed on to the next key that needs one, with its
//! memory, which is then still in the processor's cache.

use std::collections::VecDeque;

use hashbrown::HashTable;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::touched::TouchedItems;
use crate::state_machine::{Change, RowWrite};

const MOST_SPARE: usize = 256;
/// A list with room for more is not handed on.
const FEW_WRITES: usize = 16;

#[derive(Default)]
pub struct Escrow {
    by_key: HashTable<Box<Writers>>,
    #[expect(clippy::vec_box, reason = "each goes back into the table as it is")]
    spare: Vec<Box<Writers>>,
}

/// The undecided actions that changed one counter or pool.
#[derive(Default)]
pub struct Writers {
    key: SmallVec<[u8; 32]>,
    /// Oldest first.
    pub writes: VecDeque<Written>,
    /// How much they take, and how much they give back.
    pub takes: i128,
    pub returns: i128,
    pub items: Option<Box<TouchedItems>>,
}

pub struct Written {
    /// Of the action.
    pub number: u64,
    /// How much it takes; negative if it gives back.
    pub amount: i64,
}

impl Escrow {
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&Writers> {
        self.by_key.find(xxh3_64(key), |writers| *writers.key == *key).map(|writers| &**writers)
    }

    /// An action `is_large` if it marks too many items to index each.
    pub fn insert(&mut self, number: u64, RowWrite { key, change, .. }: RowWrite, is_large: bool) {
        let entry = self.by_key.entry(xxh3_64(key), |writers| *writers.key == *key, |writers| xxh3_64(&writers.key));
        let reused = || {
            let mut writers = self.spare.pop().unwrap_or_default();
            writers.key = SmallVec::from_slice(key);
            writers
        };
        let writers = entry.or_insert_with(reused).into_mut();
        writers.writes.push_back(Written { number, amount: change.escrow_amount() });
        writers.count(change.escrow_amount(), 1);
        if let Change::Mark { items, taken } = change {
            writers.items.get_or_insert_default().insert(number, &items.decode(), taken, is_large);
        }
    }

    pub fn remove(&mut self, number: u64, RowWrite { key, change, .. }: RowWrite) {
        let mut entry =
            self.by_key.find_entry(xxh3_64(key), |writers| *writers.key == *key).ok().expect("it was indexed");
        let writers = entry.get_mut();
        if writers.writes.len() == 1 {
            let (mut writers, _) = entry.remove();
            if self.spare.len() < MOST_SPARE && writers.writes.capacity() <= FEW_WRITES {
                writers.writes.clear();
                (writers.takes, writers.returns, writers.items) = (0, 0, None);
                self.spare.push(writers);
            }
            return;
        }
        let removed = writers
            .writes
            .pop_front_if(|first| first.number == number)
            .or_else(|| writers.writes.remove(writers.writes.partition_point(|earlier| earlier.number < number)));
        writers.count(removed.expect("it was indexed").amount, -1);
        if let (Change::Mark { items, .. }, Some(touched)) = (change, &mut writers.items) {
            touched.remove(number, &items.decode());
        }
    }
}

impl Writers {
    fn count(&mut self, amount: i64, sign: i128) {
        let amount = i128::from(amount);
        self.takes += sign * amount.max(0);
        self.returns += sign * (-amount).max(0);
    }
}
