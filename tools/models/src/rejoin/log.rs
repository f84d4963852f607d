//! Logs and sets of replicas, packed so that a state is small.

pub type Term = u8;
pub type Id = usize;

/// Five bits an entry: its term, whether it changes the members, and whether that change takes the move back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(u64);

const TERM: u64 = 0b111;
const CHANGE: u64 = 0b1000;
const BACK: u64 = 0b1_0000;
const WIDTH: u8 = 5;
const EACH_ENTRY: u64 = ((1 << 60) - 1) / 0b1_1111;

impl Log {
    pub fn length(self) -> u8 {
        (64 - self.0.leading_zeros() as u8).div_ceil(WIDTH)
    }

    pub fn append(&mut self, term: Term, is_change: bool) {
        self.0 |= (u64::from(term) | if is_change { CHANGE } else { 0 }) << (WIDTH * self.length());
    }

    pub fn append_move_back(&mut self, term: Term) {
        self.0 |= (u64::from(term) | BACK) << (WIDTH * self.length());
    }

    pub fn prefix(self, length: u8) -> Log {
        Log(self.0 & ((1 << (WIDTH * length)) - 1))
    }

    pub fn extends(self, other: Log) -> bool {
        self.prefix(other.length()) == other
    }

    /// How many entries the two share.
    pub fn agreement(self, other: Log) -> u8 {
        self.length().min((self.0 ^ other.0).trailing_zeros() as u8 / WIDTH)
    }

    /// Ordered as Raft orders logs.
    pub fn last(self) -> (Term, u8) {
        ((self.0 >> (WIDTH * self.length().saturating_sub(1)) & TERM) as Term, self.length())
    }

    pub fn newest_members(self) -> Members {
        match self.0 & (BACK * EACH_ENTRY) {
            0 => Members((self.0 & (CHANGE * EACH_ENTRY)).count_ones() as u8),
            _ => Members::MOVED_BACK,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(u8);

impl Set {
    pub fn has(self, id: Id) -> bool {
        self.0 & 1 << id != 0
    }

    pub fn with(self, id: Id) -> Set {
        Set(self.0 | 1 << id)
    }

    pub fn without(self, id: Id) -> Set {
        Set(self.0 & !(1 << id))
    }

    pub fn includes(self, other: Set) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn within(self, other: Set) -> Set {
        Set(self.0 & other.0)
    }

    pub fn length(self) -> u32 {
        self.0.count_ones()
    }

    /// Every set of this many replicas.
    pub fn all(replicas: usize) -> impl Iterator<Item = Set> {
        (0..1 << replicas).map(Set)
    }

    fn is_majority_of(self, voters: Set) -> bool {
        2 * (self.0 & voters.0).count_ones() > voters.0.count_ones()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Quorums {
    #[default]
    Majorities,
    /// Of four voters, a majority of the old three and one of the new three.
    Joint,
    AnyTwoMachines,
}

impl Quorums {
    pub fn include(self, set: Set, members: Members) -> bool {
        let is_majority_of = |members: Members| set.is_majority_of(members.voters());
        let ends = members.ends_of_move();
        match self {
            _ if members.voters().length() == 3 => is_majority_of(members),
            Quorums::Majorities => is_majority_of(members),
            Quorums::Joint => ends.into_iter().all(is_majority_of),
            Quorums::AnyTwoMachines => ends.into_iter().any(is_majority_of),
        }
    }
}

/// How far the replacement has got: replica 3 is a learner; it is a fourth voter; an entry appended under the
/// four confirms that; replica 2 has left, or else replica 3 has. The confirmation counts as a change, since it tells
/// its holders of a commit. In a second replacement, replica 4 takes the place of replica 1 in the same three steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Members(u8);

impl Members {
    pub const CONFIRMED: Members = Members(2);
    pub const REPLACED: Members = Members(3);
    pub const REPLACED_AGAIN: Members = Members(6);
    pub const MOVED_BACK: Members = Members(7);
    pub const LEAVING: Id = 2;
    pub const JOINING: Id = 3;
    pub const JOINING_NEXT: Id = 4;

    pub fn voters(self) -> Set {
        Set([0b0111, 0b1111, 0b1111, 0b1011, 0b1_1011, 0b1_1011, 0b1_1001, 0b0111][usize::from(self.0)])
    }

    pub fn previous(self) -> Members {
        if self == Members::MOVED_BACK { Members::CONFIRMED } else { Members(self.0.saturating_sub(1)) }
    }

    pub fn next(self) -> Members {
        Members(self.0 + 1)
    }

    /// Of four voters: the three before their move, and the three after it.
    fn ends_of_move(self) -> [Members; 2] {
        let before = self.0 - self.0 % 3;
        [Members(before), Members(before + 3)]
    }

    pub fn has_removed(self, id: Id) -> bool {
        self.removed() == Some(id) || (self == Members::REPLACED_AGAIN && id == 1)
    }

    /// The voter that has gone, if the first move has ended.
    pub fn removed(self) -> Option<Id> {
        match self {
            Members::MOVED_BACK => Some(Members::JOINING),
            _ => (self >= Members::REPLACED).then_some(Members::LEAVING),
        }
    }
}
