//! Where among its races and joins a workflow asked for something.
//!
//! What a race's loser has learnt is dropped with it.

use std::{cell::Cell, iter::successors, rc::Rc};

/// The side of each race or join that some code is in, from the innermost outwards.
#[derive(Clone, Debug, Default)]
pub(crate) struct Branch(Option<Rc<Fork>>);

#[derive(Debug)]
struct Fork {
    outer: Branch,
    number: u64,
    sides_are: Relation,
    /// This side of a join is a chain or a wait for a signal and nothing more, so no code of the workflow's receives its result.
    is_bare: Cell<bool>,
    has_lost: Cell<bool>,
}

/// Of two things that are under way at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    Rivals,
    Joined,
}

impl Branch {
    /// Makes the sides of a race or a join that begins here.
    pub(super) fn fork(&self, number: u64, sides_are: Relation) -> impl Fn() -> Branch + use<> {
        let outer = self.clone();
        move || {
            let (is_bare, has_lost) = Default::default();
            Branch(Some(Rc::new(Fork { outer: outer.clone(), number, sides_are, is_bare, has_lost })))
        }
    }

    pub(super) fn mark_as_bare(&self) {
        self.0.iter().for_each(|fork| fork.is_bare.set(true));
    }

    /// The number of the join, if this is a side of one that was [marked](Self::mark_as_bare).
    pub(super) fn join_of_bare_side(&self) -> Option<u64> {
        self.0.as_ref().filter(|fork| fork.is_bare.get()).map(|fork| fork.number)
    }

    pub(super) fn lose(&self) {
        self.0.iter().for_each(|fork| fork.has_lost.set(true));
    }

    /// The side of a race that is over, and was lost.
    pub(super) fn lost() -> Branch {
        let side = Branch::default().fork(0, Relation::Rivals)();
        side.lose();
        side
    }

    /// That of the innermost race or join.
    pub(super) fn number(&self) -> u64 {
        self.0.as_ref().map_or(0, |fork| fork.number)
    }

    pub(super) fn is_in_race(&self) -> bool {
        self.forks().any(|fork| fork.sides_are == Relation::Rivals)
    }

    /// Whether it is inside the loser of any race.
    pub(super) fn has_lost(&self) -> bool {
        self.forks().any(|fork| fork.has_lost.get())
    }

    fn forks(&self) -> impl Iterator<Item = &Fork> {
        successors(self.0.as_deref(), |fork| fork.outer.0.as_deref())
    }
}
