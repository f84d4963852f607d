//! Every count that follows from the number of replicas.
//!
//! With `n` voters, commits by `w` of them and one bad disk, any `n - w + 2` voters include a good disk with every commit.
//!
//! | replicas | voters | a commit takes | a recovery election takes |
//! |---|---|---|---|
//! | three | 3 | 2 | 3 |
//! | three, with one suspended | 2 | 2 | 2 |
//! | three, during a move | 4 | 3 | 4, or the old three until the register holds the fourth |
//! | five | 5 | 3 | 4 |
//! | five, with one suspended | 4 | 3 | 3 |
//! | five, during a move | 6 | 4 | 5, since the old five may still be in force |
//!
//! A shard at rest has an odd number of voters. A suspended replica takes the learner's place, and a move empties that
//! place as it adds its voter. So the members alone say which row applies.

use super::Members;
use crate::{Layout, NodeId};

impl Members {
    /// How many replicas the shard has when none is being moved.
    pub(crate) fn replica_count(&self) -> usize {
        self.voters.len() + usize::from(self.lacks_a_voter()) - usize::from(self.extra_voter().is_some())
    }

    /// Whether a voter is [suspended](Members::suspended).
    pub(super) fn lacks_a_voter(&self) -> bool {
        self.voters.len().is_multiple_of(2) && self.joining.is_some()
    }

    /// The learner that a replacement has promoted, until the voter that it replaces has been removed.
    pub(crate) fn extra_voter(&self) -> Option<NodeId> {
        self.voters.last().copied().filter(|_| self.voters.len().is_multiple_of(2) && self.joining.is_none())
    }

    /// How many voters must hold an entry to commit it, or must agree to elect a leader.
    pub(crate) fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// How many [recovery voters](Members::recovery_voters) may be left out, so that the rest still share two with every
    /// quorum: none of three replicas, and one of five. Of those two, one may be a bad disk or the leader.
    pub(crate) fn skippable(&self) -> usize {
        if crate::mutant("five-skip-two") {
            return self.replica_count().saturating_sub(3);
        }
        (self.replica_count() / 2).saturating_sub(1)
    }

    /// The voter that leaves and the extra one, if they may be lost together. So that the shard survives that, a quorum
    /// is then a majority of the old voters and one of the new, as in Raft's joint consensus.
    /// They may be if they share a machine, or one of three or more zones.
    pub(crate) fn swap(&self, layout: &Layout) -> Option<(NodeId, NodeId)> {
        let (leaving, extra) = (self.leaving?, self.extra_voter()?);
        let is_last_step = leaving != extra && self.voters.contains(&leaving);
        let are_together = layout.node(leaving).machine == layout.node(extra).machine
            || (layout.zone_of(leaving) == layout.zone_of(extra) && layout.zone_names().len() > 2);
        (is_last_step && are_together).then_some((leaving, extra))
    }

    pub(crate) fn is_quorum(&self, layout: &Layout, is_in: impl Fn(NodeId) -> bool) -> bool {
        let present = self.voters.iter().filter(|&&voter| is_in(voter)).count();
        let all_stay = |(leaving, extra)| !is_in(leaving) && !is_in(extra);
        present + usize::from(self.swap(layout).is_some_and(all_stay)) >= self.majority()
    }
}
