//! Where among its races a workflow asked for something. In a shortage of memory, rivals must go first together.

use std::{iter::successors, rc::Rc};

/// The side of each race that some code is in, from the innermost outwards.
#[derive(Clone, Debug, Default)]
pub(crate) struct Branch(Option<Rc<Fork>>);

#[derive(Debug)]
struct Fork {
    outer: Branch,
    race: u64,
    is_left: bool,
}

impl Branch {
    /// The two sides of a race that begins here.
    pub(super) fn fork(&self, race: u64) -> [Branch; 2] {
        [true, false].map(|is_left| Branch(Some(Rc::new(Fork { outer: self.clone(), race, is_left }))))
    }

    fn forks(&self) -> impl Iterator<Item = &Fork> {
        successors(self.0.as_deref(), |fork| fork.outer.0.as_deref())
    }

    /// Whether the two are on opposite sides of some race. Inner races begin later, so both lists go down.
    pub fn is_rival_of(&self, other: &Branch) -> bool {
        let mut others = other.forks().peekable();
        self.forks().any(|own| {
            while others.next_if(|other| other.race > own.race).is_some() {}
            others.peek().is_some_and(|other| other.race == own.race && other.is_left != own.is_left)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_sides_of_one_race_are_rivals_however_deep_they_lie() {
        let outside = Branch::default();
        let ([left, right], [other, _]) = (outside.fork(1), outside.fork(2));
        let ([inner, beside], [deep, _]) = (left.fork(3), right.fork(4));
        for (one, another) in [(&left, &right), (&inner, &beside), (&inner, &right), (&beside, &deep)] {
            assert!(one.is_rival_of(another) && another.is_rival_of(one));
        }
        for (one, another) in [(&left, &left), (&inner, &left), (&right, &other), (&deep, &outside)] {
            assert!(!one.is_rival_of(another) && !another.is_rival_of(one));
        }
    }
}
