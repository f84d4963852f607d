//! A set of a pool's items, as ranges.
//!
//! One step may mark a quarter of a million items that lie apart, and its thread answers no ping meanwhile. So the ranges
//! lie side by side in short sorted leaves, where a change costs some tens of nanoseconds. A tree took ten times as long.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error, ser::SerializeSeq};
use smallvec::SmallVec;

const LEAF_RANGES: usize = 128;

/// Wider than an item, so that a range can end after the last one. No leaf is empty, and no two ranges touch.
#[derive(Default)]
pub struct Taken(SmallVec<[Vec<Range<u64>>; 1]>);

impl Taken {
    /// Where the first range is that ends at `end` or later. If none does, it is after the last.
    fn seek(&self, end: u64) -> (usize, usize) {
        let is_before = |leaf: &Vec<Range<u64>>| leaf[leaf.len() - 1].end < end;
        match self.0.last() {
            Some(last) if is_before(last) => (self.0.len() - 1, last.len()),
            Some(_) => {
                let leaf = self.0.partition_point(is_before);
                (leaf, self.0[leaf].partition_point(|range| range.end < end))
            }
            None => (0, 0),
        }
    }

    /// The range that holds the item.
    pub fn get(&self, item: u64) -> Option<&Range<u64>> {
        let (leaf, place) = self.seek(item + 1);
        self.0.get(leaf)?.get(place).filter(|range| range.start <= item)
    }

    pub fn contains(&self, item: u64) -> bool {
        self.get(item).is_some()
    }

    /// The places in `sorted` of the items that this set holds, found in one pass over both.
    pub fn places_in(&self, sorted: &[u32]) -> impl Iterator<Item = usize> {
        let (mut leaf, mut place) = self.seek(sorted.first().map_or(0, |&first| u64::from(first) + 1));
        let are_held = sorted.iter().map(|&item| u64::from(item)).map_while(move |item| {
            while self.0.get(leaf)?.last()?.end <= item {
                (leaf, place) = (leaf + 1, 0);
            }
            place += self.0[leaf][place..].iter().position(|range| item < range.end)?;
            Some(self.0[leaf][place].start <= item)
        });
        are_held.enumerate().filter_map(|(place, is_held)| is_held.then_some(place))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Range<u64>> {
        self.0.iter().flatten()
    }

    /// In order, each change finds the last one's leaf still in the cache.
    pub fn mark(&mut self, items: &[u32], taken: bool) {
        let mut sorted = super::super::Items::from_slice(items);
        sorted.sort_unstable();
        sorted.into_iter().map(u64::from).for_each(|item| if taken { self.insert(item) } else { self.remove(item) });
    }

    pub fn insert(&mut self, item: u64) {
        let (leaf, place) = self.seek(item);
        match self.0.get_mut(leaf).and_then(|ranges| ranges.get_mut(place)) {
            Some(range) if range.end == item => {
                range.end += 1;
                let next = if place + 1 < self.0[leaf].len() { (leaf, place + 1) } else { (leaf + 1, 0) };
                if self.0.get(next.0).is_some_and(|ranges| ranges[next.1].start == item + 1) {
                    self.0[leaf][place].end = self.take_out(next).end;
                }
            }
            Some(range) if range.start <= item + 1 => range.start = range.start.min(item),
            _ => self.put_in((leaf, place), item..item + 1),
        }
    }

    pub fn remove(&mut self, item: u64) {
        let (leaf, place) = self.seek(item + 1);
        let found = self.0.get_mut(leaf).and_then(|ranges| ranges.get_mut(place));
        let Some(range) = found.filter(|range| range.start <= item) else { return };
        match (range.start == item, range.end == item + 1) {
            (true, true) => _ = self.take_out((leaf, place)),
            (true, false) => range.start += 1,
            (false, true) => range.end -= 1,
            (false, false) => {
                let rest = item + 1..std::mem::replace(&mut range.end, item);
                self.put_in((leaf, place + 1), rest);
            }
        }
    }

    fn put_in(&mut self, (leaf, place): (usize, usize), range: Range<u64>) {
        let Some(ranges) = self.0.get_mut(leaf) else { return self.0.push(vec![range]) };
        ranges.insert(place, range);
        if ranges.len() == LEAF_RANGES {
            let upper = ranges.split_off(LEAF_RANGES / 2);
            self.0.insert(leaf + 1, upper);
        }
    }

    fn take_out(&mut self, (leaf, place): (usize, usize)) -> Range<u64> {
        let range = self.0[leaf].remove(place);
        if self.0[leaf].is_empty() {
            self.0.remove(leaf);
        }
        range
    }
}

impl Serialize for Taken {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.0.iter().map(Vec::len).sum()))?;
        self.iter().try_for_each(|range| list.serialize_element(&(range.start, range.end)))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for Taken {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Taken, D::Error> {
        let pairs = Vec::<(u64, u64)>::deserialize(deserializer)?;
        if !pairs.iter().flat_map(|&(start, end)| [start, end]).is_sorted_by(|one, next| one < next) {
            return Err(D::Error::custom("a pool's ranges are out of order"));
        }
        let leaf = |pairs: &[(u64, u64)]| pairs.iter().map(|&(start, end)| start..end).collect();
        Ok(Taken(pairs.chunks(LEAF_RANGES / 2).map(leaf).collect()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::codec;

    #[test]
    fn it_holds_what_a_plain_set_would_in_the_fewest_ranges_as_it_fills_and_empties() {
        let (mut taken, mut plain, mut dice) = (Taken::default(), BTreeSet::new(), fastrand::Rng::with_seed(1));
        for percent_taken in [30, 50, 90, 100, 100, 70, 10, 0, 0, 50] {
            for _ in 0..10_000 {
                let (item, is_taken) = (dice.u32(..2_000), dice.u8(..100) < percent_taken);
                taken.mark(&[item], is_taken);
                _ = if is_taken { plain.insert(u64::from(item)) } else { plain.remove(&u64::from(item)) };
            }
            assert!(taken.iter().cloned().flatten().eq(plain.iter().copied()));
            assert!((0..2_001).all(|item| taken.contains(item) == plain.contains(&item)));
            for one_in in [1, 3, 500] {
                let sought = Vec::from_iter((0..2_001).filter(|_| dice.u32(..one_in) == 0));
                let places = (0..sought.len()).filter(|&place| plain.contains(&sought[place].into()));
                assert!(taken.places_in(&sought).eq(places));
            }
            taken = codec::decode(&codec::encode(&taken)).expect("no two ranges touch");
        }
    }

    #[test]
    fn a_row_is_a_list_of_pairs() {
        let mut taken = Taken::default();
        taken.mark(&[7, 1, 2], true);
        assert_eq!(codec::encode(&taken)[..], [2, 1, 3, 7, 8]);
    }
}
