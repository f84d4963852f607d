//! Placing shards on the one node that each machine has for all services.
//!
//! Machines form *copysets* of three, and a shard's replicas stay within one. All that a node replicates then goes to
//! two peers, in one write to each, however many shards it leads.

use std::cmp::Reverse;

use super::{Layout, NodeLayout, REPLICAS};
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
        for (place, led) in self.deal_leaders(nodes.len()).into_iter().enumerate() {
            let members = self.copyset(&nodes, place);
            for shard in led {
                let shard = &mut self.shards[usize::from(shard.0)];
                (shard.founders, shard.preferred) = (members.clone(), members.clone());
            }
        }
        self.copysets = nodes;
    }

    /// The shards that each node leads. The nodes differ by one at most, and within that, partners stay together.
    fn deal_leaders(&self, nodes: usize) -> Vec<Vec<ShardId>> {
        let mut bundles = vec![vec![]; self.shards.len()];
        for shard in self.shard_ids().filter(|&shard| self.service_of(shard).is_shared) {
            bundles[usize::from(self.partner(shard).0)].push(shard);
        }
        bundles.retain(|bundle| !bundle.is_empty());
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

    /// The node in this place, and its followers. Nodes that are left over join the last copyset, which is then a ring.
    pub(super) fn copyset(&self, nodes: &[NodeId], place: usize) -> Vec<NodeId> {
        let first = (place / REPLICAS).min(nodes.len() / REPLICAS - 1) * REPLICAS;
        let size = if first + 2 * REPLICAS > nodes.len() { nodes.len() - first } else { REPLICAS };
        let within = (0..size).map(|step| first + (place - first + step) % size);
        // With uneven domains, a copyset may not span three.
        let beyond = (0..nodes.len()).map(|step| (place + step) % nodes.len());
        let mut members: Vec<NodeId> = vec![];
        for node in within.chain(beyond).map(|place| nodes[place]) {
            let is_apart = members.iter().all(|&member| self.node(member).machine != self.node(node).machine);
            members.extend((is_apart && members.len() < REPLICAS).then_some(node));
        }
        members
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::layout::spreading::tests::plan;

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
