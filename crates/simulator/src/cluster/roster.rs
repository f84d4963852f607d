//! Who each shard's replicas are, going by the changes that have committed.

use tidewater_protocol::{NodeId, Point, ShardId};

use super::Cluster;
use crate::Observation;

pub struct Roster {
    /// Of the entry that made the change.
    pub(super) index: u64,
    pub voters: Vec<NodeId>,
    pub suspended: Option<NodeId>,
    /// Whether the voters can restart without the suspended replica yet.
    pub is_recorded: bool,
}

impl Roster {
    pub(super) fn first(voters: Vec<NodeId>) -> Roster {
        Roster { index: 0, voters, suspended: None, is_recorded: true }
    }
}

impl Cluster {
    /// As of the latest committed change.
    pub fn roster(&self, shard: ShardId) -> &Roster {
        &self.members[usize::from(shard.0)]
    }

    /// The shard's voters, and a replica that is suspended.
    pub fn members(&self, shard: ShardId) -> Vec<NodeId> {
        let Roster { voters, suspended, .. } = self.roster(shard);
        voters.iter().copied().chain(*suspended).collect()
    }

    /// The learner whose promotion has not committed, and is in the best log on any of the members' disks.
    pub fn half_promoted(&self, shard: ShardId) -> Option<NodeId> {
        let (Roster { index: committed, voters, .. }, members) = (self.roster(shard), self.members(shard));
        let saved =
            self.history().iter().filter(|it| members.contains(&it.node)).filter_map(|it| match it.observation {
                Observation::OnDisk(point) if point.shard == shard => Some(point),
                _ => None,
            });
        let &(promotion, learner) = self.promotions.iter().filter(|(it, _)| it.shard == shard).max()?;
        let overwrites = |it: Point| it.incarnation > promotion.incarnation && it.index <= promotion.index;
        let is_held = || saved.clone().any(|it| it.incarnation == promotion.incarnation && it.index >= promotion.index);
        let is_pending = promotion.index > *committed && !voters.contains(&learner);
        (is_pending && is_held() && !saved.clone().any(overwrites)).then_some(learner)
    }
}
