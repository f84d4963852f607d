//! Whether two values differ only in the order of their sets.
//!
//! A digest must spread its probes over every array. With both values at hand, they go to those whose order differs.

use std::collections::{BTreeMap, BTreeSet};

use super::{Json, Place, Prober, hash};

/// Even for a large value. One probe serves for the same field in every item of a list.
const FEWEST_PROBES: usize = 8;

pub(super) fn only_sets_differ(earlier: &Prober, now: &Json) -> bool {
    let mut search = Search { prober: earlier, sets: BTreeSet::new() };
    unordered(earlier.whole) == unordered(now) && !search.finds_reordered_list([earlier.whole, now], &|whole| whole, 0)
}

struct Search<'a> {
    prober: &'a Prober<'a>,
    /// The paths at which a probe has found a set. The first list that one finds ends the search.
    sets: BTreeSet<u64>,
}

impl Search<'_> {
    /// The two parts differ in nothing but order.
    fn finds_reordered_list(&mut self, [earlier, now]: [&Json; 2], place: Place, path: u64) -> bool {
        if earlier == now {
            return false;
        }
        let [before, after] = [earlier, now].map(|part| part.items().iter().map(unordered).collect::<Vec<_>>());
        if before != after && !self.may_be_set(place, path) {
            return true;
        }
        let mut places = BTreeMap::<u64, Vec<usize>>::new();
        after.into_iter().enumerate().for_each(|(index, item)| places.entry(item).or_default().push(index));
        // Of two items that are alike but for order, there is no telling which has become which.
        let mut moves = before.iter().enumerate().filter(|(_, item)| places.get(item).is_some_and(|it| it.len() == 1));
        moves.any(|(from, item)| {
            let items = [&earlier.items()[from], &now.items()[places[item][0]]];
            self.finds_reordered_list(items, &|whole| &mut place(whole).items_mut()[from], hash(&[], path))
        }) || earlier.entries().iter().zip(now.entries().values()).any(|((key, earlier), now)| {
            self.finds_reordered_list([earlier, now], &|whole| place(whole).entry_mut(key), hash(key.as_bytes(), path))
        })
    }

    fn may_be_set(&mut self, place: Place, path: u64) -> bool {
        self.sets.len() >= self.prober.probes.max(FEWEST_PROBES) || !self.sets.insert(path) || self.prober.is_set(place)
    }
}

fn unordered(value: &Json) -> u64 {
    match value {
        Json::Scalar(text) => hash(text.as_bytes(), 0),
        Json::Array(items) => items.iter().map(|it| hash(&unordered(it).to_le_bytes(), 1)).fold(1, u64::wrapping_add),
        Json::Object(entries) => {
            entries.iter().map(|(key, it)| hash(key.as_bytes(), unordered(it))).fold(2, u64::wrapping_add)
        }
    }
}
