//! Where among its races and joins a workflow asked for something.
//!
//! In a shortage of memory, rivals must go first together. And what a race's loser has learnt is dropped with it.

use std::{cell::Cell, iter::successors, rc::Rc};

/// The side of each race or join that some code is in, from the innermost outwards.
#[derive(Clone, Debug, Default)]
pub(crate) struct Branch(Option<Rc<Fork>>);

#[derive(Debug)]
struct Fork {
    outer: Branch,
    number: u64,
    side: usize,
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
    /// As when the workflow has a combinator of its own.
    Unknown,
}

impl Branch {
    /// The sides of a race or a join that begins here.
    pub(super) fn fork(&self, number: u64, sides_are: Relation) -> impl Fn(usize) -> Branch + use<> {
        let outer = self.clone();
        move |side| {
            let (is_bare, has_lost) = Default::default();
            Branch(Some(Rc::new(Fork { outer: outer.clone(), number, side, sides_are, is_bare, has_lost })))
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
        let side = Branch::default().fork(0, Relation::Rivals)(0);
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

    /// That of the fork at which the two part. Inner forks begin later, so both lists go down.
    pub fn relation_to(&self, other: &Branch) -> Relation {
        let mut others = other.forks().peekable();
        let parting = self.forks().find(|own| {
            while others.next_if(|other| other.number > own.number).is_some() {}
            others.peek().is_some_and(|other| other.number == own.number && other.side != own.side)
        });
        parting.map_or(Relation::Unknown, |fork| fork.sides_are)
    }
}

#[cfg(test)]
mod tests {
    use super::{Relation::*, *};

    #[test]
    fn only_the_two_sides_of_one_race_are_rivals_however_deep_they_lie() {
        let race = |branch: &Branch, number| [0, 1].map(branch.fork(number, Rivals));
        let outside = Branch::default();
        let ([left, right], [other, _]) = (race(&outside, 1), race(&outside, 2));
        let ([inner, beside], [deep, _]) = (race(&left, 3), race(&right, 4));
        for (one, another) in [(&left, &right), (&inner, &beside), (&inner, &right), (&beside, &deep)] {
            assert_eq!((one.relation_to(another), another.relation_to(one)), (Rivals, Rivals));
        }
        for (one, another) in [(&left, &left), (&inner, &left), (&right, &other), (&deep, &outside)] {
            assert_eq!((one.relation_to(another), another.relation_to(one)), (Unknown, Unknown));
        }
    }

    #[test]
    fn the_sides_of_a_join_are_joined_and_each_is_a_rival_of_what_the_join_races() {
        let [left, right] = [0, 1].map(Branch::default().fork(1, Rivals));
        let [first, second] = [0, 1].map(left.fork(2, Joined));
        assert_eq!((first.relation_to(&second), second.relation_to(&right)), (Joined, Rivals));
    }
}
