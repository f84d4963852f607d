//! The items of one pool that undecided actions took or put back.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::state_machine::Taken;

/// An action that marks more is kept whole. Indexing an item, and later dropping it, takes a microsecond.
pub const MOST_INDEXED: usize = 1_024;

/// An action, and whether it took the item.
type Mark = (u64, bool);

#[derive(Default)]
pub struct TouchedItems {
    /// Those that are in `marks`.
    ranges: Taken,
    /// Oldest first.
    marks: FxHashMap<u32, SmallVec<[Mark; 2]>>,
    /// Oldest first.
    wholes: Vec<Whole>,
}

/// What one large action comes to. No item is in both sets.
#[derive(Default)]
struct Whole {
    number: u64,
    taken: Taken,
    returned: Taken,
}

impl TouchedItems {
    pub fn insert(&mut self, number: u64, items: &[u32], taken: bool, is_large: bool) {
        if is_large {
            if self.wholes.last().is_none_or(|whole| whole.number != number) {
                self.wholes.push(Whole { number, ..Whole::default() });
            }
            let whole = self.wholes.last_mut().expect("it is there by now");
            whole.taken.mark(items, taken);
            return whole.returned.mark(items, !taken);
        }
        for &item in items {
            self.ranges.insert(item.into());
            self.marks.entry(item).or_default().push((number, taken));
        }
    }

    pub fn remove(&mut self, number: u64, items: &[u32]) {
        if self.wholes.extract_if(.., |whole| whole.number == number).count() > 0 {
            return;
        }
        for &item in items {
            if let Entry::Occupied(mut marks) = self.marks.entry(item) {
                marks.get_mut().retain(|(marker, _)| *marker != number);
                if marks.get().is_empty() {
                    marks.remove();
                    self.ranges.remove(item.into());
                }
            }
        }
    }

    /// If the item is touched, the end of some run of touched items that holds it.
    pub fn end_of_run(&self, item: u64) -> Option<u64> {
        let in_wholes = || self.wholes.iter().find_map(|it| it.taken.get(item).or_else(|| it.returned.get(item)));
        self.ranges.get(item).or_else(in_wholes).map(|range| range.end)
    }

    pub fn last_mark(&self, item: u32) -> Option<Mark> {
        let mark_by = |whole: &Whole| {
            let taken = whole.taken.contains(item.into());
            (taken || whole.returned.contains(item.into())).then_some((whole.number, taken))
        };
        self.marks.get(&item).and_then(|marks| marks.last().copied()).max(self.wholes.iter().rev().find_map(mark_by))
    }

    /// The [`last_mark`](Self::last_mark) of each item. To seek each in every large action would take ten times as long.
    pub fn last_marks_of(&self, sorted: &[u32]) -> SmallVec<[Option<Mark>; 8]> {
        let mut last = SmallVec::from_iter(sorted.iter().map(|item| self.marks.get(item)?.last().copied()));
        for whole in &self.wholes {
            for (set, taken) in [(&whole.taken, true), (&whole.returned, false)] {
                set.places_in(sorted).for_each(|place| last[place] = Some((whole.number, taken)).max(last[place]));
            }
        }
        last
    }

    /// Each item, the action that marked it last, and whether that took it.
    pub fn last_marks(&self) -> impl Iterator<Item = (u32, u64, bool)> {
        let indexed = self.marks.iter().filter_map(|(&item, marks)| Some((item, *marks.last()?)));
        let in_wholes = self.wholes.iter().flat_map(|whole| {
            [(&whole.taken, true), (&whole.returned, false)].into_iter().flat_map(|(set, taken)| {
                let mark = (whole.number, taken);
                set.iter().cloned().flatten().map(move |item| (item as u32, mark))
            })
        });
        let last = indexed.chain(in_wholes).filter(|&(item, mark)| self.last_mark(item) == Some(mark));
        last.map(|(item, (number, taken))| (item, number, taken))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_makes_no_difference_which_actions_are_kept_whole() {
        let mut dice = fastrand::Rng::with_seed(1);
        let (mut indexed, mut mixed, mut undecided) = (TouchedItems::default(), TouchedItems::default(), vec![]);
        for number in 0..2_000 {
            let write = |_| (Vec::from_iter((0..4).map(|_| dice.u32(..40))), dice.bool());
            let (writes, is_large) = (Vec::from_iter((0..2).map(write)), dice.bool());
            for (items, taken) in &writes {
                indexed.insert(number, items, *taken, false);
                mixed.insert(number, items, *taken, is_large);
            }
            undecided.push((number, writes));
            if undecided.len() > 5 {
                let (number, writes) = undecided.remove(dice.usize(..5));
                for (items, _) in writes {
                    [&mut indexed, &mut mixed].into_iter().for_each(|it| it.remove(number, &items));
                }
            }
            assert_eq!(BTreeSet::from_iter(mixed.last_marks()), BTreeSet::from_iter(indexed.last_marks()));
            assert_eq!(mixed.last_marks().count(), indexed.last_marks().count());
            let all = Vec::from_iter(0..40);
            assert!(mixed.last_marks_of(&all).into_iter().eq(all.iter().map(|&item| indexed.last_mark(item))));
            assert!((0..40).all(|item| mixed.end_of_run(item).is_some() == indexed.end_of_run(item).is_some()));
        }
    }
}
