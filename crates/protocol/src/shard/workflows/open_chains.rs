//! The chains and children that a run has asked for, and that have no result yet.
//!
//! A run may await 10,000 children, and has an action for each. So nothing that an action asks of this list looks at them all.

use std::ops::{Deref, DerefMut, Range, RangeInclusive};

use smallvec::SmallVec;

use super::sent::Sent;
use crate::Catalog;

/// In the order of their positions.
#[derive(Default)]
pub struct OpenChains {
    /// Boxed, so that taking one from among thousands moves little.
    all: SmallVec<[Box<Sent>; 1]>,
    /// The positions of those that were not known to be children when they were added.
    of_steps: SmallVec<[u32; 4]>,
    /// None before this position is unsent. `None` if all have been sent.
    unsent_from: Option<u32>,
}

impl OpenChains {
    pub fn push(&mut self, sent: Box<Sent>, catalog: &Catalog) {
        if !catalog.is_workflow(sent.command.hops[0].handler) {
            self.of_steps.push(sent.position);
        }
        self.unsent_from.get_or_insert(sent.position);
        self.all.push(sent);
    }

    fn index_of(&self, position: u32) -> Option<usize> {
        self.all.binary_search_by_key(&position, |sent| sent.position).ok()
    }

    pub fn at(&self, position: u32) -> Option<&Sent> {
        Some(&self.all[self.index_of(position)?])
    }

    pub fn at_mut(&mut self, position: u32) -> Option<&mut Sent> {
        self.index_of(position).map(|index| &mut *self.all[index])
    }

    pub fn remove(&mut self, position: u32) -> Option<Box<Sent>> {
        let index = self.index_of(position)?;
        if let Ok(place) = self.of_steps.binary_search(&position) {
            self.of_steps.remove(place);
        }
        Some(self.all.remove(index))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Box<Sent>> + use<> {
        std::mem::take(self).all.into_iter()
    }

    /// The indexes of those at these positions.
    pub fn among(&self, positions: RangeInclusive<u32>) -> Range<usize> {
        let first = self.all.partition_point(|sent| sent.position < *positions.start());
        first..first + self.all[first..].partition_point(|sent| sent.position <= *positions.end())
    }

    /// All but the children.
    pub fn of_steps<'a>(&'a self, catalog: &Catalog) -> impl Iterator<Item = &'a Sent> {
        let chains = self.of_steps.iter().filter_map(|&position| self.at(position));
        chains.filter(|sent| !catalog.is_workflow(sent.command.hops[0].handler))
    }

    /// Those that have yet to leave for the first time, or are to go again at once.
    pub fn unsent(&self) -> impl Iterator<Item = &Sent> + Clone {
        let indexes = self.unsent_from.map_or(0..0, |first| self.among(first..=u32::MAX));
        self.all[indexes].iter().map(Box::as_ref).filter(|sent| sent.due == 0)
    }

    /// The position of the first [`unsent`](Self::unsent) one. The caller must now send them all.
    pub fn take_first_unsent(&mut self) -> Option<u32> {
        self.unsent_from.take()
    }

    /// Has each step that is tried again in place sent at once, to get its final refusal, if it is `given_up`.
    pub fn end_retries(&mut self, given_up: impl Fn(u32) -> bool) {
        for place in 0..self.of_steps.len() {
            let position = self.of_steps[place];
            if let Some(sent) = self.at_mut(position).filter(|sent| sent.refusals.is_some() && given_up(position)) {
                (sent.refusals, sent.due) = (None, 0);
                self.unsent_from = Some(self.unsent_from.map_or(position, |first| first.min(position)));
            }
        }
    }
}

impl Deref for OpenChains {
    type Target = [Box<Sent>];

    fn deref(&self) -> &[Box<Sent>] {
        &self.all
    }
}

impl DerefMut for OpenChains {
    fn deref_mut(&mut self) -> &mut [Box<Sent>] {
        &mut self.all
    }
}
