//! The runs that a home has in memory, in the order of their ids.
//!
//! Runs come in that order and mostly leave in it, and one action asks for the same run many times. So they are kept in a
//! queue that remembers its last answer. A run that leaves from the middle leaves a tombstone.

use std::{
    cell::Cell,
    collections::VecDeque,
    ops::{Bound, Index, RangeBounds},
};

use crate::RunId;

pub struct LiveRuns<R> {
    /// The first is never a tombstone.
    entries: VecDeque<(RunId, Option<Box<R>>)>,
    count: usize,
    /// Only a guess, which is checked.
    last_found: Cell<usize>,
}

impl<R> Default for LiveRuns<R> {
    fn default() -> Self {
        LiveRuns { entries: VecDeque::new(), count: 0, last_found: Cell::new(0) }
    }
}

impl<R> LiveRuns<R> {
    pub fn len(&self) -> usize {
        self.count
    }

    /// The entry that has the id, or else the place for one.
    #[inline]
    fn find(&self, id: &RunId) -> Result<usize, usize> {
        match self.entries.get(self.last_found.get()) {
            Some((found, _)) if found == id => Ok(self.last_found.get()),
            _ => self.search(id),
        }
    }

    #[inline(never)]
    fn search(&self, id: &RunId) -> Result<usize, usize> {
        let place = match self.entries.back() {
            Some((last, _)) if last >= id => {
                // Serial numbers seldom skip, and the runs that are asked for most are the latest.
                let guess = (self.entries.len() - 1).wrapping_sub(last.serial.wrapping_sub(id.serial) as usize);
                match self.entries.get(guess) {
                    Some((guessed, _)) if guessed == id => Ok(guess),
                    _ => self.entries.binary_search_by(|(other, _)| other.cmp(id)),
                }
            }
            _ => Err(self.entries.len()),
        };
        self.last_found.set(place.unwrap_or_else(|free| free));
        place
    }

    #[inline]
    pub fn get(&self, id: &RunId) -> Option<&R> {
        self.entries[self.find(id).ok()?].1.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, id: &RunId) -> Option<&mut R> {
        let place = self.find(id).ok()?;
        self.entries[place].1.as_deref_mut()
    }

    pub fn contains_key(&self, id: &RunId) -> bool {
        self.get(id).is_some()
    }

    pub fn get_or_insert_with(&mut self, id: RunId, make: impl FnOnce() -> Box<R>) -> &mut R {
        let place = self.find(&id).unwrap_or_else(|free| {
            self.entries.insert(free, (id, None));
            free
        });
        self.count += usize::from(self.entries[place].1.is_none());
        self.entries[place].1.get_or_insert_with(make)
    }

    pub fn remove(&mut self, id: &RunId) -> Option<Box<R>> {
        let place = self.find(id).ok()?;
        let run = self.entries[place].1.take()?;
        self.count -= 1;
        while self.entries.pop_front_if(|(_, run)| run.is_none()).is_some() {}
        if self.entries.len() > 2 * self.count {
            self.entries.retain(|(_, run)| run.is_some());
        }
        Some(run)
    }

    pub fn first_id(&self) -> Option<RunId> {
        self.entries.front().map(|&(id, _)| id)
    }

    pub fn range(&self, ids: impl RangeBounds<RunId>) -> impl DoubleEndedIterator<Item = (&RunId, &R)> {
        let before = |id: &RunId| self.entries.partition_point(|(other, _)| other < id);
        let through = |id: &RunId| self.entries.partition_point(|(other, _)| other <= id);
        let start = match ids.start_bound() {
            Bound::Included(id) => before(id),
            Bound::Excluded(id) => through(id),
            Bound::Unbounded => 0,
        };
        let end = match ids.end_bound() {
            Bound::Included(id) => through(id),
            Bound::Excluded(id) => before(id),
            Bound::Unbounded => self.entries.len(),
        };
        self.entries.range(start..end).filter_map(|(id, run)| Some((id, run.as_deref()?)))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&RunId, &R)> {
        self.range(..)
    }

    pub fn keys(&self) -> impl Iterator<Item = &RunId> {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl Iterator<Item = &R> {
        self.iter().map(|(_, run)| run)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut R> {
        self.entries.iter_mut().filter_map(|(_, run)| run.as_deref_mut())
    }
}

impl<R> Index<&RunId> for LiveRuns<R> {
    type Output = R;

    fn index(&self, id: &RunId) -> &R {
        self.get(id).expect("the run is live")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::ShardId;

    #[test]
    fn live_runs_behave_as_an_ordered_map_and_keep_few_tombstones() {
        let (mut live, mut model, mut random) = (LiveRuns::default(), BTreeMap::new(), fastrand::Rng::with_seed(1));
        for step in 0..20_000u64 {
            let mut draw =
                || RunId { home: ShardId(1), incarnation: random.u64(..2), serial: step / 200 + random.u64(..20) };
            let (added, removed, sought) = (draw(), draw(), draw());
            if step % 3_000 < 2_000 {
                assert_eq!(live.get_or_insert_with(added, || Box::new(step)), model.entry(added).or_insert(step));
            }
            assert_eq!(live.remove(&removed).map(|it| *it), model.remove(&removed));
            assert_eq!((live.get(&sought), live.len()), (model.get(&sought), model.len()));
            assert_eq!(live.first_id(), model.keys().next().copied());
            let after = (Bound::Excluded(sought), Bound::Unbounded);
            assert!(live.range(after).eq(model.range(after)) && live.range(..sought).eq(model.range(..sought)));
            assert!(live.range(..=sought).eq(model.range(..=sought)) && live.entries.len() <= 2 * live.len());
        }
    }
}
