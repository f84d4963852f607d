//! Counters and pools, which let strangers share inventory without depending on one another.
//!
//! Every answer is the one that is right if all undecided actions survive. Far from the end of the stock it stays right
//! whichever of them do, and depends on none. At the end, a grant depends on just enough returns to make room for it,
//! and a refusal on just enough takes to leave none. Neither waits, so neither costs a flush.

use std::collections::{BTreeMap, BTreeSet};

use super::transaction::Transaction;
use crate::{
    row_key::Kind,
    state_machine::{Change, Items, Taken},
};

/// An undecided action, and how much of the stock it takes or returns.
type Share = (u64, i128);

/// The items that this action has marked, and whether it took each the last time.
type OwnMarks = BTreeMap<u32, bool>;

impl Transaction<'_> {
    pub(super) fn fits(&mut self, key: &[u8], amount: i128, limit: i128) -> bool {
        let room = limit - self.state_machine.rows.counter(key, self.store) - self.own_change(key) - amount;
        let Some(writers) = self.writers(key) else { return room >= 0 };
        let fits = room - writers.takes + writers.returns >= 0;
        // At worst a grant sees every take survive, and a refusal every return.
        let (sign, needed) = if fits { (-1, writers.takes - room) } else { (1, room + writers.returns + 1) };
        let needed = needed - i128::from(fits && crate::mutant("count-on-unsettled-returns"));
        if crate::mutant("takes-depend-on-strangers") {
            writers.writes.iter().for_each(|write| self.build_on(write.number));
        }
        if needed > 0 {
            let shares = writers.writes.iter().map(|write| (write.number, sign * i128::from(write.amount)));
            if crate::mutant("contend-with-everyone") {
                shares.clone().for_each(|(number, _)| self.build_on(number));
            }
            self.build_on_enough(shares.filter(|&(_, share)| share > 0).collect(), needed);
        }
        fits
    }

    /// What all undecided actions, and this one, add to the settled amount.
    pub(super) fn exact_change(&mut self, key: &[u8]) -> i128 {
        let Some(writers) = self.writers(key) else { return self.own_change(key) };
        let wait_for = self.footprint.wait_for.clone();
        writers.writes.iter().for_each(|write| self.build_on(write.number));
        // Takes do not queue behind this step, so during each wait others grow stale, and it would never run.
        if self.has_waited {
            self.footprint.wait_for = wait_for;
        }
        writers.takes - writers.returns + self.own_change(key)
    }

    /// The lowest free items. Those that undecided actions have returned are a last resort.
    pub(super) fn find_free(&mut self, key: &[u8], count: usize, capacity: u32) -> Option<Vec<u32>> {
        let own = self.own_marks(key);
        let is_own = |item: u32| own.contains_key(&item);
        let touched = self.writers(key).and_then(|writers| writers.items.as_deref());
        let mut free = self.lowest_untouched(key, count, capacity, |item| is_own(item as u32).then_some(item + 1));
        let put_back = own.iter().filter(|&(item, taken)| !taken && (1..=capacity).contains(item));
        free.extend(put_back.map(|(&item, _)| item).take(count - free.len()));
        if free.len() == count {
            return Some(free);
        }

        let (mut taken, mut returned) = (vec![], vec![]);
        for (item, marker, is_taken) in touched?.last_marks() {
            if (1..=capacity).contains(&item) && !is_own(item) {
                if is_taken { &mut taken } else { &mut returned }.push((marker, item));
            }
        }
        let missing = count - free.len();
        if returned.len() < missing {
            let needed = (taken.len() + returned.len() + 1)
                .saturating_sub(missing + usize::from(crate::mutant("refuse-for-unsettled-takes")));
            self.build_on_enough(shares_of(&mut taken), needed as i128);
            return None;
        }
        let chosen = self.build_on_enough(shares_of(&mut returned), missing as i128);
        let chosen: BTreeSet<u64> = chosen.into_iter().map(|(number, _)| number).collect();
        let is_chosen = |marker| chosen.contains(&marker);
        free.extend(returned.into_iter().filter(|&(marker, _)| is_chosen(marker)).map(|(_, item)| item).take(missing));
        Some(free)
    }

    /// The lowest free items that no undecided action has marked. `skip` gives the end of a run of items to leave out.
    fn lowest_untouched(
        &mut self,
        key: &[u8],
        count: usize,
        capacity: u32,
        skip: impl Fn(u64) -> Option<u64>,
    ) -> Vec<u32> {
        let touched = self.writers(key).and_then(|writers| writers.items.as_deref());
        let settled = self.state_machine.rows.pool(key, self.store);
        let (mut free, mut next) = (Vec::with_capacity(count.min(16)), 1);
        while free.len() < count && next <= u64::from(capacity) {
            match settled.get(next).map(|range| range.end).or_else(|| touched?.end_of_run(next)).or_else(|| skip(next))
            {
                Some(end) => next = end,
                None => {
                    free.push(next as u32);
                    next += 1;
                }
            }
        }
        free
    }

    /// Items to offer a worker, which it could take without depending on any action. This takes none.
    pub(super) fn untouched_items(&mut self, key: &[u8], count: usize, capacity: u32, but: Option<&Taken>) -> Vec<u32> {
        let (key, _) = self.escrow_row(key, Kind::Pool);
        self.lowest_untouched(key, count, capacity, |item| but?.get(item).map(|range| range.end))
    }

    /// What the key's own counter comes to if every undecided action survives. This depends on none of them.
    pub(super) fn likely_total(&mut self, key: &[u8]) -> i64 {
        let change = self.writers(key).map_or(0, |writers| writers.takes - writers.returns);
        (self.state_machine.rows.counter(key, self.store) + change).clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    pub(super) fn are_free(&mut self, key: &[u8], sorted: &[u32]) -> bool {
        let own = self.own_marks(key);
        let marks = self.writers(key).and_then(|it| it.items.as_ref()).map(|it| it.last_marks_of(sorted));
        let (mut takers, mut returners, mut unmarked) = (vec![], vec![], Items::new());
        for (place, &item) in sorted.iter().enumerate() {
            match (own.get(&item), marks.as_ref().and_then(|marks| marks[place])) {
                (Some(true), _) => return false,
                (Some(false), _) => {}
                (None, Some((number, true))) => takers.push((number, 1)),
                (None, Some((number, false))) => returners.push(number),
                (None, None) => unmarked.push(item),
            }
        }
        if !unmarked.is_empty() && self.state_machine.rows.pool(key, self.store).places_in(&unmarked).next().is_some() {
            return false;
        }
        if takers.is_empty() {
            returners.into_iter().for_each(|number| self.build_on(number));
            return true;
        }
        self.build_on_enough(takers, 1);
        false
    }

    pub(super) fn held_among(&mut self, key: &[u8], items: &[u32]) -> Items {
        let (own, mut held, mut met) = (self.own_marks(key), Items::new(), BTreeSet::new());
        for &item in items {
            self.last_marker(key, item).into_iter().for_each(|(number, _)| self.build_on(number));
            if self.is_taken(key, item, &own) && met.insert(item) {
                held.push(item);
            }
        }
        held
    }

    pub(super) fn add(&mut self, key: &[u8], is_own: bool, amount: i64) {
        if amount != 0 {
            self.footprint.writes.writer().add(key, is_own, amount);
            self.written += key.len();
        }
    }

    pub(super) fn mark(&mut self, key: &[u8], is_own: bool, items: &[u32], taken: bool) {
        if !items.is_empty() {
            self.footprint.writes.writer().mark(key, is_own, items, taken);
            self.written += key.len() + size_of_val(items);
        }
    }

    /// Builds on shares that add up to what is `needed`, and gives them. Those least likely to be lost go first.
    fn build_on_enough(&mut self, mut shares: Vec<Share>, mut needed: i128) -> Vec<Share> {
        if shares.iter().map(|&(_, share)| share).sum::<i128>() > needed {
            shares.sort_by_cached_key(|&(number, _)| (self.risk_of(number), number));
        }
        shares.retain(|&(_, share)| {
            needed -= share;
            needed + share > 0
        });
        shares.iter().for_each(|&(number, _)| self.build_on(number));
        shares
    }

    /// As things stand if every undecided action survives.
    fn is_taken(&mut self, key: &[u8], item: u32, own: &OwnMarks) -> bool {
        own.get(&item)
            .copied()
            .or(self.last_marker(key, item).map(|(_, taken)| taken))
            .unwrap_or_else(|| self.state_machine.rows.pool(key, self.store).contains(item.into()))
    }

    fn last_marker(&self, key: &[u8], item: u32) -> Option<(u64, bool)> {
        self.writers(key)?.items.as_ref()?.last_mark(item)
    }

    fn own_change(&self, key: &[u8]) -> i128 {
        self.own_changes(key).map(|change| i128::from(change.escrow_amount())).sum()
    }

    fn own_marks(&self, sought: &[u8]) -> OwnMarks {
        let mut marks = OwnMarks::new();
        for change in self.own_changes(sought) {
            if let Change::Mark { items, taken } = change {
                marks.extend(items.decode().into_iter().map(|item| (item, taken)));
            }
        }
        marks
    }
}

/// Sorts the items by the action that marked them, and counts each action's.
fn shares_of(marks: &mut [(u64, u32)]) -> Vec<Share> {
    marks.sort_unstable();
    marks.chunk_by(|one, next| one.0 == next.0).map(|own| (own[0].0, own.len() as i128)).collect()
}
