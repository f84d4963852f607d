//! Placing shards on the one node that each machine has for all services.
//!
//! Machines form *copysets* of three or five, and a shard's replicas stay within one. All that a node replicates then goes
//! to the same few peers, in one write to each, however many shards it leads.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{Layout, NodeLayout};
use crate::{NodeId, ShardId};

impl Layout {
    /// The domains take turns, so that neighbours can make a copyset.
    pub(super) fn add_shared_nodes(&mut self, domains: &[String]) {
        let rank = |host: usize| domains[..host].iter().filter(|earlier| **earlier == domains[host]).count();
        let mut hosts: Vec<usize> = (0..domains.len()).collect();
        hosts.sort_by_key(|&host| rank(host));
        for host in hosts {
            let machine = self.machines.iter().position(|it| *it == domains[host]).expect("every domain is listed");
            self.nodes.push(NodeLayout { name: format!("node-{host}"), service: None, machine });
        }
    }

    pub(super) fn shared_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.node_ids().filter(|&node| self.node(node).service.is_none())
    }

    pub(super) fn place_shared_shards(&mut self) {
        let nodes: Vec<NodeId> = self.shared_nodes().collect();
        let nodes = self.with_zones_in_turn(nodes);
        let places = self.leading_places(&nodes);
        self.seat_shards(&nodes, places.iter().copied().zip(self.deal_leaders(places.len())));
        self.shards.iter_mut().for_each(|shard| shard.founders.clone_from(&shard.preferred));
        self.copysets = nodes;
    }

    /// The zones take turns, so that neighbours are in different ones. Each zone's nodes keep their order.
    pub(super) fn with_zones_in_turn(&self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let mut places: Vec<usize> = (0..nodes.len()).collect();
        places.sort_by_cached_key(|&place| {
            let turn = self.count_in_zone_of(nodes[place], nodes[..place].iter().copied());
            (turn, self.zones.iter().position(|zone| zone == self.zone_of(nodes[place])))
        });
        places.into_iter().map(|place| nodes[place]).collect()
    }

    /// The places of the nodes that are to lead: all, or those of the leader zone.
    pub(super) fn leading_places(&self, nodes: &[NodeId]) -> Vec<usize> {
        let best = nodes.iter().map(|&node| self.leader_rank(node)).min();
        (0..nodes.len()).filter(|&place| Some(self.leader_rank(nodes[place])) == best).collect()
    }

    /// Sets the preferred nodes of the shards that are led from each place.
    pub(super) fn seat_shards(&mut self, nodes: &[NodeId], led: impl Iterator<Item = (usize, Vec<ShardId>)>) {
        let mut leaders_followed = vec![0; self.nodes.len()];
        for (place, shards) in led {
            let members = self.copyset(nodes, place, self.replicas.most(), &leaders_followed);
            if self.has_zones() {
                members[1..self.replicas.shards].iter().for_each(|it| leaders_followed[usize::from(it.0)] += 1);
            }
            for shard in shards {
                self.shards[usize::from(shard.0)].preferred = members[..self.replicas_of(shard)].to_vec();
            }
        }
    }

    /// The shards that each node leads. The nodes differ by one at most, and within that, partners stay together.
    fn deal_leaders(&self, nodes: usize) -> Vec<Vec<ShardId>> {
        let mut bundles = self.bundles(self.shard_ids().filter(|&shard| self.service_of(shard).is_shared));
        bundles.sort_by_key(|bundle| (Reverse(bundle.len()), bundle[0] == ShardId::COORDINATOR));

        let mut led: Vec<Vec<ShardId>> = vec![vec![]; nodes];
        for bundle in bundles {
            let service = self.shard(bundle[0]).service;
            let of_service = |led: &[ShardId]| led.iter().filter(|&&it| self.shard(it).service == service).count();
            led.iter_mut().min_by_key(|led| (of_service(led), led.len())).expect("there are nodes").extend(bundle);
        }
        while let Some(fullest) = (0..nodes).max_by_key(|&node| led[node].len())
            && let Some(emptiest) = (0..nodes).find(|&node| led[node].len() + 1 < led[fullest].len())
        {
            let moved = led[fullest].pop();
            led[emptiest].extend(moved);
        }
        led
    }

    /// Puts partners together, in the order of each bundle's first shard.
    pub(super) fn bundles(&self, shards: impl Iterator<Item = ShardId>) -> Vec<Vec<ShardId>> {
        let mut bundles: BTreeMap<ShardId, Vec<ShardId>> = BTreeMap::new();
        shards.for_each(|shard| bundles.entry(self.partner(shard)).or_default().push(shard));
        bundles.into_values().collect()
    }

    /// The node in this place, and its followers. Nodes that are left over join the last copyset, which is then a ring.
    fn copyset(&self, nodes: &[NodeId], place: usize, count: usize, leaders_followed: &[usize]) -> Vec<NodeId> {
        let replicas = self.replicas.shards;
        let first = (place / replicas).min(nodes.len() / replicas - 1) * replicas;
        let size = if first + 2 * replicas > nodes.len() { nodes.len() - first } else { replicas };
        let within = (0..size).map(|step| nodes[first + (place - first + step) % size]);
        // With uneven domains or zones, a copyset may span too few.
        let mut beyond = Vec::from_iter((0..nodes.len()).map(|step| nodes[(place + step) % nodes.len()]));
        beyond.sort_by_key(|node| leaders_followed[usize::from(node.0)]);
        let domain = |node: &NodeId| self.node(*node).machine;
        let mut members = vec![nodes[place]];
        while members.len() < count {
            let candidates = within.clone().chain(beyond.iter().copied());
            let apart = candidates.filter(|node| members.iter().all(|member| domain(member) != domain(node)));
            let follower = apart.min_by_key(|node| self.zone_misfit(domain(node), members.iter().map(domain)));
            members.push(follower.expect("there is a domain for each replica"));
        }
        members
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::{REPLICAS, layout::spreading::tests::plan};

    #[test]
    fn each_machine_has_one_node_with_its_share_of_leaders_and_only_two_followers() {
        for (machines, shards) in (3..=14).chain([80]).flat_map(|machines| [1, 3, 40].map(|it| (machines, it))) {
            let layout = plan(0..machines, shards);
            assert_eq!(layout.nodes.len(), machines);
            let led_by = |node| layout.shards.iter().filter(move |shard| shard.founders[0] == node);
            let counts: Vec<usize> = layout.node_ids().map(|node| led_by(node).count()).collect();
            assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "{counts:?}");
            for node in layout.node_ids() {
                assert!(led_by(node).flat_map(|shard| &shard.founders).collect::<BTreeSet<_>>().len() <= REPLICAS);
            }
        }
    }

    #[test]
    fn shards_with_the_same_keys_are_led_together() {
        let layout = plan(0..12, 40);
        let leaders = |name| layout.service(name).unwrap().shards.iter().map(|&it| layout.shard(it).founders[0]);
        assert!(leaders("orders").eq(leaders("bills")));
    }

    #[test]
    fn no_two_replicas_share_a_domain_however_uneven_the_domains_are() {
        let layout = plan([0, 0, 0, 0, 0, 1, 1, 2], 8);
        assert_eq!(layout.nodes.len(), 8);
        for shard in &layout.shards {
            let domains: BTreeSet<_> = shard.founders.iter().map(|&node| layout.node(node).machine).collect();
            assert_eq!(domains.len(), REPLICAS, "{shard:?}");
        }
    }
}
