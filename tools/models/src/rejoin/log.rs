//! Logs and sets of replicas, packed so that a state is small.

use super::members::Members;

pub type Term = u8;
pub type Id = usize;

/// Four bits an entry: its term, and whether it changes the members. The top byte has the newest members, from which
/// the earlier ones follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u64);

const TERM: u64 = 0b111;
const CHANGE: u64 = 0b1000;
const WIDTH: u8 = 4;
const ENTRY_BITS: u8 = 56;
const ENTRIES: u64 = (1 << ENTRY_BITS) - 1;
const EACH_ENTRY: u64 = ENTRIES / 0b1111;

impl Log {
    /// The first term's log, as far as the entry that made these members.
    pub fn leading_to(members: Members) -> Log {
        if members == members.previous() {
            return Log::new(1, members);
        }
        let mut log = Log::leading_to(members.previous());
        log.append_change(1, members);
        log
    }

    fn new(entries: u64, newest: Members) -> Log {
        Log(entries | u64::from(newest.to_byte()) << ENTRY_BITS)
    }

    fn entries(self) -> u64 {
        self.0 & ENTRIES
    }

    pub fn length(self) -> u8 {
        (64 - self.entries().leading_zeros() as u8).div_ceil(WIDTH)
    }

    pub fn append(&mut self, term: Term) {
        assert!(WIDTH * self.length() < ENTRY_BITS, "the log is full");
        self.0 |= u64::from(term) << (WIDTH * self.length());
    }

    pub fn append_change(&mut self, term: Term, members: Members) {
        assert_eq!(members.previous(), self.newest_members());
        self.append(term | CHANGE as Term);
        *self = Log::new(self.entries(), members);
    }

    pub fn prefix(self, length: u8) -> Log {
        if length == 0 {
            return Log::default();
        }
        let kept = self.entries() & ((1 << (WIDTH * length)) - 1);
        let dropped_changes = ((self.entries() ^ kept) & (CHANGE * EACH_ENTRY)).count_ones();
        Log::new(kept, (0..dropped_changes).fold(self.newest_members(), |members, _| members.previous()))
    }

    pub fn extends(self, other: Log) -> bool {
        self.agreement(other) == other.length()
    }

    /// How many entries the two share. A term has one leader, so entries with one term and index make the same change.
    pub fn agreement(self, other: Log) -> u8 {
        self.length().min((self.entries() ^ other.entries()).trailing_zeros() as u8 / WIDTH)
    }

    /// Ordered as Raft orders logs.
    pub fn last(self) -> (Term, u8) {
        ((self.last_entry() & TERM) as Term, self.length())
    }

    pub fn ends_in_a_change(self) -> bool {
        self.last_entry() & CHANGE != 0
    }

    fn last_entry(self) -> u64 {
        self.entries() >> (WIDTH * self.length().saturating_sub(1))
    }

    pub fn newest_members(self) -> Members {
        Members::from_byte((self.0 >> ENTRY_BITS) as u8)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(u8);

impl Set {
    pub const fn of(mut ids: &[Id]) -> Set {
        let mut bits = 0;
        while let [id, rest @ ..] = ids {
            (bits, ids) = (bits | 1 << *id, rest);
        }
        Set(bits)
    }

    pub fn ids(self) -> impl Iterator<Item = Id> {
        (0..u8::BITS as Id).filter(move |&id| self.has(id))
    }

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

    pub fn outside(self, other: Set) -> Set {
        Set(self.0 & !other.0)
    }

    pub fn swapping(self, one: Id, other: Id) -> Set {
        if self.has(one) == self.has(other) { self } else { Set(self.0 ^ (1 << one | 1 << other)) }
    }

    pub fn length(self) -> u32 {
        self.0.count_ones()
    }

    /// Every set of this many replicas.
    pub fn all(replicas: usize) -> impl Iterator<Item = Set> {
        (0..1 << replicas).map(Set)
    }

    pub fn is_majority_of(self, voters: Set) -> bool {
        2 * (self.0 & voters.0).count_ones() > voters.0.count_ones()
    }
}
