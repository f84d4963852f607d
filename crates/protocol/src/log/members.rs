//! Who a shard's replicas are.

use serde::{Deserialize, Serialize};

use super::{EntryId, QUORUMS};
use crate::{Incarnation, Layout, NodeId, ShardId};

/// A replica is replaced in three changes: the new one joins as a learner, becomes a fourth voter, and the old one
/// leaves. So there are three or four voters, and any three of four are a quorum. In a swap, so are two.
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

    pub(crate) fn all(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().chain(self.joining)
    }

    pub(crate) fn includes(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    pub(crate) fn majority(&self) -> usize {
        QUORUMS.majority(self)
    }

    /// The voter that leaves and the fourth, if they are on one machine. So that the shard can lose that machine, the
    /// other two are then a quorum, as in Raft's joint consensus: they are a majority of the old three and of the new.
    pub(crate) fn swap(&self, layout: &Layout) -> Option<(NodeId, NodeId)> {
        let (leaving, fourth) = (self.leaving?, QUORUMS.extra_voter(self)?);
        let is_last_step = self.joining.is_none() && leaving != fourth && self.voters.contains(&leaving);
        (is_last_step && layout.node(leaving).machine == layout.node(fourth).machine).then_some((leaving, fourth))
    }

    pub(crate) fn is_quorum(&self, layout: &Layout, is_in: impl Fn(NodeId) -> bool) -> bool {
        let voters = self.voters.iter().copied();
        let stay = |(leaving, fourth)| voters.clone().all(|it| it == leaving || it == fourth || is_in(it));
        voters.clone().filter(|&voter| is_in(voter)).count() >= self.majority() || self.swap(layout).is_some_and(stay)
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        let is_repeated = |(place, node)| self.all().take(place).any(|earlier| earlier == node);
        QUORUMS.allows(self.voters.len())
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
