//! Every configuration that a modelled group can have, and its quorums.
//!
//! Each configuration follows exactly one other, so it also names all that came before it. A confirmation, which is an
//! empty entry in the protocol, counts as a change here, since it tells its holders that the change before it has committed.

use std::iter::successors;

use super::log::{Id, Set};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Members(u8);

struct Configuration {
    /// Its place in [`CONFIGURATIONS`]. A group's first configuration follows itself.
    follows: u8,
    voters: Set,
    /// The voters, and one whose suspension is not yet recorded.
    recovery_voters: Set,
    /// The first voter to have left for good.
    removed: Option<Id>,
}

const fn after(follows: u8, voters: &[Id]) -> Configuration {
    Configuration { follows, voters: Set::of(voters), recovery_voters: Set::of(voters), removed: None }
}

impl Configuration {
    const fn recovering_with(self, recovery_voters: &[Id]) -> Configuration {
        Configuration { recovery_voters: Set::of(recovery_voters), ..self }
    }

    const fn having_removed(self, id: Id) -> Configuration {
        Configuration { removed: Some(id), ..self }
    }
}

const THREE: &[Id] = &[0, 1, 2];
const FIVE: &[Id] = &[0, 1, 2, 3, 4];
const SIX: &[Id] = &[0, 1, 2, 3, 4, 5];

static CONFIGURATIONS: [Configuration; 25] = [
    after(0, THREE),
    // 1 to 3: replica 3 becomes a fourth voter, that is confirmed, and replica 2 leaves.
    after(0, &[0, 1, 2, 3]),
    after(1, &[0, 1, 2, 3]),
    after(2, &[0, 1, 3]).having_removed(2),
    // 4 to 6: replica 4 takes the place of replica 1 in the same way.
    after(3, &[0, 1, 3, 4]).having_removed(2),
    after(4, &[0, 1, 3, 4]).having_removed(2),
    after(5, &[0, 3, 4]).having_removed(2),
    // 7: the first move is taken back.
    after(2, THREE).having_removed(3),
    // 8 to 11: replica 2 is suspended, that is confirmed and recorded, and it is reinstated.
    after(0, &[0, 1]).recovering_with(THREE),
    after(8, &[0, 1]).recovering_with(THREE),
    after(9, &[0, 1]),
    after(10, THREE),
    // 12 to 14: replica 1 is suspended next.
    after(11, &[0, 2]).recovering_with(THREE),
    after(12, &[0, 2]).recovering_with(THREE),
    after(13, &[0, 2]),
    // 15: replica 3 takes its place, in one step.
    after(14, &[0, 2, 3]).having_removed(1),
    // 16 to 20: a group of five suspends replica 4, and reinstates it.
    after(16, FIVE),
    after(16, &[0, 1, 2, 3]).recovering_with(FIVE),
    after(17, &[0, 1, 2, 3]).recovering_with(FIVE),
    after(18, &[0, 1, 2, 3]),
    after(19, FIVE),
    // 21: replica 5 takes the suspended one's place, in one step.
    after(19, &[0, 1, 2, 3, 5]).having_removed(4),
    // 22 to 24: replica 5 becomes a sixth voter, that is confirmed, and replica 4 leaves.
    after(16, SIX),
    after(22, SIX),
    after(23, &[0, 1, 2, 3, 5]).having_removed(4),
];

/// Marks the entry that reinstates a suspended replica with its own help, and without a majority of the voters.
const FORCED: u8 = 0x80;

impl Members {
    pub const FOUNDERS: Members = Members(0);
    pub const CONFIRMED: Members = Members(2);
    pub const REPLACED: Members = Members(3);
    pub const REPLACED_AGAIN: Members = Members(6);
    pub const MOVED_BACK: Members = Members(7);
    pub const PAIR: Members = Members(10);
    pub const REINSTATED: Members = Members(11);
    pub const SECOND_SUSPENSION_CONFIRMED: Members = Members(13);
    pub const SECOND_PAIR: Members = Members(14);
    pub const SUSPENDED_REPLACED: Members = Members(15);
    pub const FIVE: Members = Members(16);
    pub const FIFTH_SUSPENDED: Members = Members(17);
    pub const FOUR_OF_FIVE: Members = Members(19);
    pub const FIFTH_REINSTATED: Members = Members(20);
    pub const SUSPENDED_FIFTH_REPLACED: Members = Members(21);
    pub const SIXTH_PROMOTED: Members = Members(22);
    pub const SIXTH_CONFIRMED: Members = Members(23);
    pub const FIFTH_REPLACED: Members = Members(24);
    pub const LEAVING: Id = 2;
    pub const JOINING: Id = 3;
    pub const JOINING_NEXT: Id = 4;

    pub(super) fn to_byte(self) -> u8 {
        self.0
    }

    pub(super) fn from_byte(byte: u8) -> Members {
        Members(byte)
    }

    fn configuration(self) -> &'static Configuration {
        let reinstated = if self.is_of_five() { Members::FIFTH_REINSTATED } else { Members::REINSTATED };
        &CONFIGURATIONS[usize::from(if self.is_forced() { reinstated.0 } else { self.0 })]
    }

    pub(super) fn voters(self) -> Set {
        self.configuration().voters
    }

    pub(super) fn recovery_voters(self) -> Set {
        self.configuration().recovery_voters
    }

    pub(super) fn previous(self) -> Members {
        Members(if self.is_forced() { self.0 & !FORCED } else { self.configuration().follows })
    }

    /// This configuration and those before it, newest first.
    fn history(self) -> impl Iterator<Item = Members> {
        successors(Some(self), |&members| Some(members.previous()).filter(|&previous| previous != members))
    }

    pub(super) fn precedes(self, later: Members) -> bool {
        later.history().skip(1).any(|earlier| earlier == self)
    }

    /// The next configuration on the way to `last`.
    pub(super) fn next_towards(self, last: Members) -> Option<Members> {
        last.history().find(|&later| later != self && later.previous() == self)
    }

    pub(super) fn then_forced(self) -> Members {
        Members(self.0 | FORCED)
    }

    pub(super) fn is_forced(self) -> bool {
        self.0 & FORCED != 0
    }

    pub(super) fn lacks_a_voter(self) -> bool {
        self.voters().length() < self.founders().length()
    }

    pub(super) fn is_of_five(self) -> bool {
        self.0 & !FORCED >= Members::FIVE.0
    }

    pub(super) fn founders(self) -> Set {
        Set::of(if self.is_of_five() { FIVE } else { THREE })
    }

    /// During a move: the members before it, and those after it.
    fn ends_of_move(self) -> [Members; 2] {
        let before = self.0 - self.0 % 3;
        match self.is_of_five() {
            true => [Members::FIVE, Members::FIFTH_REPLACED],
            false => [Members(before), Members(before + 3)],
        }
    }

    pub(super) fn fourth_voter(self) -> Option<Id> {
        self.voters().ids().nth(THREE.len()).filter(|_| !self.is_of_five())
    }

    pub(super) fn is_confirmation_of_move(self) -> bool {
        [Members::CONFIRMED, Members::SIXTH_CONFIRMED].contains(&self)
    }

    pub(super) fn has_removed(self, id: Id) -> bool {
        self.removed() == Some(id) || (self == Members::REPLACED_AGAIN && id == 1)
    }

    /// The voter that has gone, if the first move has ended.
    pub(super) fn removed(self) -> Option<Id> {
        self.configuration().removed
    }

    /// Whether this is the change that ends the first move.
    pub(super) fn is_removal(self) -> bool {
        self.removed() != self.previous().removed()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Quorums {
    #[default]
    Majorities,
    /// During a move, a majority of the old voters and one of the new.
    Joint,
    AnyTwoMachines,
}

impl Quorums {
    pub fn include(self, set: Set, members: Members) -> bool {
        let is_majority_of = |members: Members| set.is_majority_of(members.voters());
        match self {
            _ if members.voters().length() <= members.founders().length() => is_majority_of(members),
            Quorums::Majorities => is_majority_of(members),
            Quorums::Joint => members.ends_of_move().into_iter().all(is_majority_of),
            Quorums::AnyTwoMachines => members.ends_of_move().into_iter().any(is_majority_of),
        }
    }
}
