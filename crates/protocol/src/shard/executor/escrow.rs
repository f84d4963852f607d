//! Counters and pools, which let strangers share inventory without depending on one another.
//!
//! An answer that would be the same whichever undecided takes and returns survive depends on none of them. Only an
//! answer that hangs on their fate waits for it, or at last depends on them.

use bytes::Bytes;

use super::{
    transaction::{Transaction, WaitPolicy},
    versions::{escrow_amount, written_key},
};
use crate::state_machine::{Items, Write};

impl Transaction<'_> {
    pub(super) fn fits(&mut self, key: &Bytes, amount: i128, limit: i128) -> bool {
        let wanted = self.state_machine.rows.counter(key, self.store) + self.own_change(key) + amount;
        let Some(writers) = self.writers(key) else { return wanted <= limit };
        let (at_worst, at_best) = (wanted + writers.takes, wanted - writers.returns);
        if at_best <= limit && limit < at_worst {
            writers.numbers.iter().for_each(|&number| self.contend_with(number));
        }
        wanted + writers.takes - writers.returns <= limit
    }

    /// What all undecided actions, and this one, add to the settled amount.
    pub(super) fn exact_change(&mut self, key: &Bytes) -> i128 {
        let Some(writers) = self.writers(key) else { return self.own_change(key) };
        writers.numbers.iter().for_each(|&number| self.build_on(number));
        writers.takes - writers.returns + self.own_change(key)
    }

    /// The lowest free items. Those that undecided actions have touched are a last resort.
    pub(super) fn find_free(&mut self, key: &Bytes, count: usize, capacity: u32) -> Option<Vec<u32>> {
        let writers = self.writers(key);
        let touched = writers.and_then(|writers| writers.items.as_deref());
        let own = self.own_marks(key);
        let settled = self.state_machine.rows.pool(key, self.store);
        let (mut free, mut next) = (Vec::with_capacity(count.min(16)), 1);
        while free.len() < count && next <= u64::from(capacity) {
            if let Some(range) = settled.get(&next).or_else(|| touched?.ranges.get(&next)) {
                next = range.end;
                continue;
            }
            if own.iter().all(|&(item, _)| u64::from(item) != next) {
                free.push(next as u32);
            }
            next += 1;
        }
        if free.len() < count {
            let mut doubtful: Vec<u32> = own.iter().map(|&(item, _)| item).collect();
            doubtful.extend(touched.iter().flat_map(|touched| touched.marks.keys()));
            doubtful.retain(|item| (1..=capacity).contains(item));
            doubtful.sort_unstable();
            doubtful.dedup();
            if free.len() + doubtful.len() < count {
                return None;
            }
            writers.iter().flat_map(|writers| &writers.numbers).for_each(|&number| self.contend_with(number));
            let wanted = count - free.len();
            free.extend(doubtful.into_iter().filter(|&item| !self.is_taken(key, item)).take(wanted));
        }
        (free.len() == count).then_some(free)
    }

    pub(super) fn are_free(&mut self, key: &Bytes, items: &[u32]) -> bool {
        if items.iter().any(|&item| self.last_marker(key, item).is_none() && self.is_taken(key, item)) {
            return false;
        }
        for &item in items {
            self.last_marker(key, item).into_iter().for_each(|(number, _)| self.contend_with(number));
        }
        items.iter().all(|&item| !self.is_taken(key, item))
    }

    pub(super) fn held_among(&mut self, key: &Bytes, items: &[u32]) -> Items {
        let mut held = Items::new();
        for &item in items {
            self.last_marker(key, item).into_iter().for_each(|(number, _)| self.build_on(number));
            if self.is_taken(key, item) && !held.contains(&item) {
                held.push(item);
            }
        }
        held
    }

    pub(super) fn mark(&mut self, key: Bytes, items: Items, taken: bool) {
        if !items.is_empty() {
            self.footprint.writes.push(Write::Mark { key, items, taken });
        }
    }

    /// The answer hangs on a stranger's undecided action.
    fn contend_with(&mut self, number: u64) {
        if self.wait_policy == WaitPolicy::Full { self.wait_for(number) } else { self.build_on(number) }
    }

    fn build_on(&mut self, number: u64) {
        self.wait_if_stale(number);
        self.depend_on(number);
    }

    /// As things stand if every undecided action survives.
    fn is_taken(&mut self, key: &Bytes, item: u32) -> bool {
        let own = self.own_marks(key).into_iter().rfind(|&(marked, _)| marked == item).map(|(_, taken)| taken);
        own.or(self.last_marker(key, item).map(|(_, taken)| taken))
            .unwrap_or_else(|| self.state_machine.rows.pool(key, self.store).contains(&u64::from(item)))
    }

    fn last_marker(&self, key: &Bytes, item: u32) -> Option<(u64, bool)> {
        self.writers(key)?.items.as_ref()?.marks.get(&item)?.last().copied()
    }

    fn own_change(&self, key: &Bytes) -> i128 {
        self.footprint.writes.iter().filter(|write| written_key(write) == Some(key)).map(escrow_amount).sum()
    }

    fn own_marks(&self, sought: &Bytes) -> Vec<(u32, bool)> {
        let mut marks = vec![];
        for write in &self.footprint.writes {
            if let Write::Mark { key, items, taken } = write
                && key == sought
            {
                marks.extend(items.iter().map(|&item| (item, *taken)));
            }
        }
        marks
    }
}
