//! A list whose first items are made only when something looks at it.
//!
//! A chain that succeeds owes an undo for several of its steps, and most runs then end without ever looking at those.

use std::{
    cell::{Cell, OnceCell},
    ops::{Deref, DerefMut},
};

/// Reads as a `Vec` of the `Batch`'s items.
pub(super) struct LazyList<Batch: IntoIterator> {
    /// Set only while there is no `list`.
    first: Cell<Option<Batch>>,
    list: OnceCell<Vec<Batch::Item>>,
}

impl<Batch: IntoIterator> Default for LazyList<Batch> {
    fn default() -> Self {
        LazyList { first: Cell::new(None), list: OnceCell::new() }
    }
}

impl<Batch: IntoIterator> LazyList<Batch> {
    pub fn add(&mut self, batch: Batch) {
        match self.first.get_mut() {
            free @ None if self.list.get().is_none() => *free = Some(batch),
            _ => self.extend(batch),
        }
    }
}

impl<Batch: IntoIterator> Deref for LazyList<Batch> {
    type Target = Vec<Batch::Item>;

    fn deref(&self) -> &Self::Target {
        self.list.get_or_init(|| self.first.take().map_or(vec![], Vec::from_iter))
    }
}

impl<Batch: IntoIterator> DerefMut for LazyList<Batch> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        _ = Deref::deref(self);
        self.list.get_mut().expect("it has just been made")
    }
}
