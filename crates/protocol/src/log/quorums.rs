//! Every count that follows from the number of replicas.
//!
//! With `n` voters, commits by `w` of them and `b` bad disks, any `n - w + b + 1` voters include a good disk with every
//! commit. That is all of three, both of a pair, and four of five.

use super::Members;
use crate::{NodeId, REPLICAS};

/// The quorums of every shard.
pub const QUORUMS: Quorums = Quorums { replicas: REPLICAS };

/// How many of a group's disks may be old, empty or damaged at once.
const BAD_DISKS: usize = 1;

#[derive(Clone, Copy)]
pub struct Quorums {
    /// How many voters a shard has at rest.
    replicas: usize,
}

impl Quorums {
    /// How many voters must hold an entry to commit it, or must agree to elect a leader.
    pub fn majority(self, members: &Members) -> usize {
        members.voters.len() / 2 + 1
    }

    /// How many voters must take part in a recovery election. During a replacement that is more than the formula
    /// gives for a majority, because two of four can commit in a [swap](Members::swap).
    pub fn recovery(self, members: &Members) -> usize {
        members.recovery_voters().count()
    }

    /// Whether a voter is [suspended](Members::suspended).
    pub fn lacks_a_voter(self, members: &Members) -> bool {
        members.voters.len() < self.replicas
    }

    /// The learner that a replacement has promoted, until the voter that it replaces has been removed.
    pub fn extra_voter(self, members: &Members) -> Option<NodeId> {
        members.voters.get(self.replicas).copied()
    }

    pub fn has_extra_voter(self, members: &Members) -> bool {
        self.extra_voter(members).is_some()
    }

    /// Whether a shard can ever have this many voters.
    pub fn allows(self, voters: usize) -> bool {
        (self.replicas - 1..=self.replicas + 1).contains(&voters)
    }

    /// How many failure domains may be silent, so that a good disk still tells of an entry that every replica holds.
    pub fn most_silent_domains(self) -> usize {
        self.replicas - BAD_DISKS - 1
    }

    /// Whether all of a shard's replicas could be in this many failure domains.
    pub fn fit_in(self, domains: usize) -> bool {
        domains >= self.replicas
    }
}
