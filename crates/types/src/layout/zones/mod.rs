//! Zones and replica counts: what a cluster is laid out to survive, and where its leaders are to be.
//!
//! A zone is a group of failure domains that may be lost together. A shard's replicas are never in one domain, and are
//! spread over the zones as evenly as the domains allow. A layout without zones behaves as one with a single zone.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Layout, LayoutError, REPLICAS};
use crate::{NodeId, ShardId};

#[cfg(test)]
mod tests;

const MOST_REPLICAS: usize = 5;

/// How many replicas the shards have: three or five. It is fixed when the cluster is planned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaCounts {
    /// Of each service's shards.
    pub shards: usize,
    /// Of the coordinator's shard.
    pub coordinator: usize,
}

impl ReplicaCounts {
    /// Fills in what the operator of a new cluster, with the failure domain of each machine in `domains`, has left open.
    ///
    /// Every shard's restart waits for the coordinator, which costs next to nothing. So it gets five replicas if they fit.
    pub fn chosen(shards: Option<usize>, coordinator: Option<usize>, domains: &[String]) -> ReplicaCounts {
        let fitting = if BTreeSet::from_iter(domains).len() >= MOST_REPLICAS { MOST_REPLICAS } else { REPLICAS };
        ReplicaCounts { shards: shards.unwrap_or(REPLICAS), coordinator: coordinator.unwrap_or(fitting) }
    }

    /// Fails unless a shard can have this many replicas.
    pub fn check(count: usize) -> Result<usize, LayoutError> {
        if matches!(count, REPLICAS | MOST_REPLICAS) { Ok(count) } else { Err(LayoutError::ReplicaCount(count)) }
    }

    /// The cluster needs this many failure domains.
    pub fn most(self) -> usize {
        self.shards.max(self.coordinator)
    }
}

impl Default for ReplicaCounts {
    fn default() -> ReplicaCounts {
        ReplicaCounts { shards: REPLICAS, coordinator: REPLICAS }
    }
}

/// What an operator asks of a new cluster as a whole. The default is three replicas, and no zones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Redundancy {
    /// How many replicas the shards have.
    pub replicas: ReplicaCounts,
    /// The zone of each failure domain, by the domain's name. Either every domain has one, or none has.
    pub zones: BTreeMap<String, String>,
    /// The zone that is to lead every shard.
    pub leader_zone: Option<String>,
}

impl Redundancy {
    /// For a coordinator whose count the operator has left open: three replicas in three zones outlast the loss of any
    /// zone, and five do not if one zone must hold three of them.
    pub fn fit_coordinator_to_zones(&mut self) {
        let zones = BTreeSet::from_iter(self.zones.values());
        let room_in = |zone: &&String| self.zones.values().filter(|it| it == zone).count().min(MOST_REPLICAS / 2);
        if zones.len() >= REPLICAS
            && self.replicas.shards == REPLICAS
            && zones.iter().map(room_in).sum::<usize>() < MOST_REPLICAS
        {
            self.replicas.coordinator = REPLICAS;
        }
    }

    /// Deals the domains in turn to `count` zones, which are named `z0`, `z1` and so on.
    pub fn deal_zones(domains: &[String], count: usize) -> Result<BTreeMap<String, String>, LayoutError> {
        if count > domains.len() {
            return Err(LayoutError::TooManyZones { zones: count, domains: domains.len() });
        }
        Ok(domains.iter().cloned().zip((0..count).map(|number| format!("z{number}")).cycle()).collect())
    }
}

/// The [`Layout::leader_rank`] of the zone that leads while the leader zone is lost.
const STANDBY_RANK: usize = 1;

impl Layout {
    /// How many replicas the shard has when none is being moved.
    pub fn replicas_of(&self, shard: ShardId) -> usize {
        if shard == ShardId::COORDINATOR { self.replicas.coordinator } else { self.replicas.shards }
    }

    /// Whether the failure domains have been given zones.
    pub fn has_zones(&self) -> bool {
        !self.zones.is_empty()
    }

    /// The name of the node's zone, which is empty in a layout without zones.
    pub fn zone_of(&self, node: NodeId) -> &str {
        self.zone_of_domain(self.node(node).machine)
    }

    /// The names of the zones, each once.
    pub fn zone_names(&self) -> BTreeSet<&str> {
        self.zones.iter().map(String::as_str).collect()
    }

    /// The most replicas of the shard that these nodes could ever hold at once.
    pub fn most_replicas_on(&self, shard: ShardId, nodes: impl Iterator<Item = NodeId>) -> usize {
        let mut domains: BTreeMap<&str, BTreeSet<usize>> = BTreeMap::new();
        nodes.for_each(|node| _ = domains.entry(self.zone_of(node)).or_default().insert(self.node(node).machine));
        domains.values().map(|in_zone| in_zone.len().min(self.most_in_a_zone(shard))).sum()
    }

    /// Whether the node may hold a replica of the shard beside those on the `others`.
    #[doc(hidden)]
    pub fn is_apart(&self, shard: ShardId, node: NodeId, others: impl Iterator<Item = NodeId> + Clone) -> bool {
        others.clone().all(|other| self.node(other).machine != self.node(node).machine)
            && self.count_in_zone_of(node, others) < self.most_in_a_zone(shard)
    }

    /// The coordinator of a cluster that began in enough zones never has a majority in one. Its commit probe can then
    /// do without a whole zone, by the argument that otherwise lets it do without a minority's worth of machines.
    fn most_in_a_zone(&self, shard: ShardId) -> usize {
        if shard == ShardId::COORDINATOR && self.is_coordinator_zoned {
            self.replicas.coordinator / 2
        } else {
            usize::MAX
        }
    }

    /// A shard is led by the well replica of the lowest rank. The leader zone comes first, and then the other zones in
    /// the order of their first machines. So all shards fail over to the same zone, with no need to agree on it.
    /// Without a leader zone, every node's rank is zero.
    pub fn leader_rank(&self, node: NodeId) -> usize {
        self.leader_rank_of_domain(self.node(node).machine)
    }

    /// The zone without which these replicas would have no majority, if the layout has zones and there is one.
    pub fn vital_zone(&self, replicas: &[NodeId]) -> Option<&str> {
        let is_vital = |&&node: &&NodeId| 2 * self.count_in_zone_of(node, replicas.iter().copied()) >= replicas.len();
        replicas.iter().find(is_vital).filter(|_| self.has_zones()).map(|&node| self.zone_of(node))
    }

    /// How many of `others` are in the node's zone.
    #[doc(hidden)]
    pub fn count_in_zone_of(&self, node: NodeId, others: impl Iterator<Item = NodeId>) -> usize {
        others.filter(|&other| self.zone_of(other) == self.zone_of(node)).count()
    }

    pub(super) fn zone_of_domain(&self, domain: usize) -> &str {
        self.zones.get(domain).map_or("", String::as_str)
    }

    pub(super) fn leader_rank_of_domain(&self, domain: usize) -> usize {
        let zone = self.zone_of_domain(domain);
        let Some(leader_zone) = self.leader_zone.as_ref().filter(|&it| it != zone) else { return 0 };
        STANDBY_RANK + self.zones.iter().filter(|&it| it != leader_zone).take_while(|&it| it != zone).count()
    }

    /// Orders the domains for a shard's next replica, best first, given the domains of its `others`. The emptiest zone
    /// is best. Of empty ones, the leader zone and its standby come first, since every shard needs a replica in both.
    #[doc(hidden)]
    pub fn zone_misfit(&self, domain: usize, others: impl Iterator<Item = usize>) -> (usize, usize) {
        match others.filter(|&other| self.zone_of_domain(other) == self.zone_of_domain(domain)).count() {
            0 => (0, self.leader_rank_of_domain(domain).min(STANDBY_RANK + 1)),
            crowding => (crowding, 0),
        }
    }

    /// Gives zones to the domains that have none. A domain never changes its zone.
    pub(super) fn add_zones(&mut self, zones: &BTreeMap<String, String>) -> Result<(), LayoutError> {
        if let Some(unknown) = zones.keys().find(|&domain| !self.machines.contains(domain)) {
            return Err(LayoutError::NoSuchDomain(unknown.clone()));
        } else if zones.is_empty() && !self.has_zones() {
            return Ok(());
        }
        for (index, domain) in self.machines.iter().enumerate() {
            match (self.zones.get(index), zones.get(domain).filter(|zone| !zone.is_empty())) {
                (None, None) => return Err(LayoutError::NoZone(domain.clone())),
                (None, Some(zone)) => self.zones.push(zone.clone()),
                (Some(zone), Some(asked)) if zone != asked => {
                    return Err(LayoutError::OtherZone { domain: domain.clone(), zone: zone.clone() });
                }
                (Some(_), _) => {}
            }
        }
        Ok(())
    }

    /// An empty name stands for no leader zone.
    pub(super) fn set_leader_zone(&mut self, zone: &str) -> Result<(), LayoutError> {
        if !zone.is_empty() && !self.zone_names().contains(zone) {
            return Err(LayoutError::NoSuchZone(zone.into()));
        }
        self.leader_zone = (!zone.is_empty()).then(|| zone.into());
        Ok(())
    }
}
