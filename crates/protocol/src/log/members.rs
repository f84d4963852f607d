//! Who a shard's replicas are.

use serde::{Deserialize, Serialize};

use super::EntryId;
use crate::{Incarnation, Layout, NodeId, ShardId};

/// A replica is replaced in three changes: the new one joins as a learner, becomes an extra voter, and the old one
/// leaves.
///
/// A voter that has long been silent is *suspended*, which leaves two of three, or four of five. The record is stored, and
/// so can gain no field:
///
/// | `voters` | `joining` | `leaving` | |
/// |---|---|---|---|
/// | A, B | C | C | C has no vote, but a recovery election still needs it |
/// | A, B | C | | the suspension is recorded, and the pair can restart alone |
/// | A, B | D | C | the learner D is to take C's place |
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The entry that made this change.
    pub version: EntryId,
    pub voters: Vec<NodeId>,
    pub joining: Option<NodeId>,
    pub leaving: Option<NodeId>,
    /// In the coordinator's shard: nodes that will never be members again, so that a commit probe need not hear from
    /// them. The list only grows, so it is true however old the disk that it is read from.
    pub decommissioned: Vec<NodeId>,
    /// The term that an operator's last override began, or zero. What this log lacks of earlier terms was given up.
    pub overridden: Incarnation,
}

impl Members {
    pub(crate) fn founding(layout: &Layout, shard: ShardId) -> Members {
        let voters = layout.shard(shard).founders.clone();
        Members {
            version: EntryId::default(),
            voters,
            joining: None,
            leaving: None,
            decommissioned: vec![],
            overridden: 0,
        }
    }

    pub(crate) fn have_changed(&self) -> bool {
        self.version != EntryId::default()
    }

    /// The replica whose vote has been taken away.
    pub(crate) fn suspended(&self) -> Option<NodeId> {
        self.leaving.or(self.joining).filter(|_| self.lacks_a_voter())
    }

    /// The same, until the suspension is recorded.
    pub(crate) fn being_suspended(&self) -> Option<NodeId> {
        self.suspended().filter(|_| self.joining == self.leaving)
    }

    /// The newcomer of a replacement, until it is promoted.
    pub(crate) fn newcomer(&self) -> Option<NodeId> {
        self.joining.filter(|&learner| Some(learner) != self.suspended())
    }

    /// The voters, and a replica that is suspended. Of their disks, one may be bad.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.voters.iter().copied().chain(self.suspended())
    }

    /// Those whom a recovery election may ask. They include all who can help to commit the entries that follow this change.
    pub(crate) fn recovery_voters(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.voters
            .iter()
            .copied()
            .chain(self.being_suspended().filter(|_| !crate::mutant("pair-restarts-before-the-record")))
    }

    pub(crate) fn is_recovery_voter(&self, node: NodeId) -> bool {
        self.recovery_voters().any(|voter| voter == node)
    }

    /// The same members, with a suspended replica a voter again.
    pub(crate) fn reinstated(&self) -> Members {
        match self.suspended() {
            Some(_) => Members { voters: self.replicas().collect(), joining: None, leaving: None, ..self.clone() },
            None => self.clone(),
        }
    }

    /// Those of whom an override by this caller needs a quorum. A suspended replica counts, though it has no vote.
    pub(crate) fn for_override_by(&self, caller: NodeId) -> Members {
        if self.replicas().any(|replica| replica == caller) { self.reinstated() } else { self.clone() }
    }

    /// The voters and the learner, who are sent the log.
    pub(crate) fn all(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().chain(self.joining)
    }

    pub(crate) fn includes(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        let is_repeated = |(place, node)| self.all().take(place).any(|earlier| earlier == node);
        [layout.replicas.shards, layout.replicas.coordinator].contains(&self.replica_count())
            && self.suspended().is_none_or(|suspended| !self.voters.contains(&suspended))
            && self
                .all()
                .chain(self.leaving)
                .chain(self.decommissioned.iter().copied())
                .all(|node| layout.has_node(node))
            && !self.all().enumerate().any(is_repeated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The Raft library panics on such members.
    #[test]
    fn a_voter_cannot_also_be_joining() {
        let service = crate::ServicePlan { name: "desk".into(), shards: 1, nodes: 3, beside: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[service]).unwrap();
        let members = Members::founding(&layout, ShardId(1));
        assert!(members.fits(&layout));
        assert!(!Members { joining: Some(members.voters[0]), ..members }.fits(&layout));
    }
}
