//! Placing a service that has processes of its own, so that its faults and its load are kept apart from the others'.

use std::cmp::Reverse;

use super::{Layout, NodeLayout, REPLICAS, ServicePlan};
use crate::NodeId;

impl Layout {
    /// Adds the nodes of the next service, and gives the members of each of its shards. No node leads two.
    pub(super) fn add_dedicated_nodes(&mut self, plan: &ServicePlan, later: &[ServicePlan]) -> Vec<Vec<NodeId>> {
        let count = plan.nodes.max(plan.shards).max(REPLICAS);
        let (service, first_node) = (Some(self.services.len()), self.nodes.len());
        let first_machine = self.first_machine(plan, count, later);
        self.nodes.extend((0..count).map(|number| NodeLayout {
            name: format!("{}-{number}", plan.name),
            service,
            machine: (first_machine + number) % self.machines.len(),
        }));

        let mut hosted: Vec<usize> = (0..count).map(|number| usize::from(number < plan.shards)).collect();
        let members_of = |number: usize| {
            let mut members = vec![number];
            while members.len() < REPLICAS {
                let machine = |member: usize| self.nodes[first_node + member].machine;
                let follower = (1..count)
                    .map(|step| (number + step) % count)
                    .filter(|&other| members.iter().all(|&member| machine(member) != machine(other)))
                    .min_by_key(|&other| hosted[other])
                    .expect("three nodes in a row are on three machines");
                hosted[follower] += 1;
                members.push(follower);
            }
            members.iter().map(|member| NodeId((first_node + member) as u16)).collect()
        };
        (0..plan.shards).map(members_of).collect()
    }

    /// Makes the machines differ by one leader at most, as far as moving dedicated nodes can.
    pub(super) fn even_out_dedicated_leaders(&mut self) {
        // Two machines trade all of one service's nodes, which keeps each shard's replicas apart.
        while let Some((service, from, to)) = self.evening_trade() {
            for node in self.nodes.iter_mut().filter(|node| node.service == Some(service)) {
                if node.machine == from || node.machine == to {
                    node.machine = from + to - node.machine;
                }
            }
        }
    }

    /// A service that leads more on one machine than on another, which leads at least two fewer in all.
    fn evening_trade(&self) -> Option<(usize, usize, usize)> {
        let machines = 0..self.machines.len();
        let mut led = vec![vec![0; machines.len()]; self.services.len()];
        self.shards.iter().for_each(|shard| led[shard.service][self.node(shard.founders[0]).machine] += 1);
        let is_dedicated = |&service: &usize| !self.services[service].is_shared;
        let (mut dedicated, shared): (Vec<_>, Vec<_>) = (0..self.services.len()).partition(is_dedicated);
        // Services that are beside one another part only if they must.
        let has_partner = |it: usize| {
            self.services[it].beside.is_some() || self.services.iter().any(|other| other.beside == Some(it))
        };
        dedicated.sort_by_key(|&service| (has_partner(service), Reverse(service)));

        let load = |machine: usize| {
            let sum = |services: &[usize]| services.iter().map(|&service| led[service][machine]).sum::<usize>();
            // A domain of several hosts is meant to lead more of the shared shards.
            let hosts = self.shared_nodes().filter(|&node| self.node(node).machine == machine).count();
            sum(&dedicated) + sum(&shared) / hosts.max(1)
        };
        let loads: Vec<usize> = machines.clone().map(load).collect();
        dedicated.iter().find_map(|&service| {
            let led = &led[service];
            // A service's own leaders differ by one at most.
            let from = machines.clone().max_by_key(|&machine| (led[machine], loads[machine]))?;
            let to = machines.clone().min_by_key(|&machine| (led[machine], loads[machine]))?;
            (led[from] > led[to] && loads[from] > loads[to] + 1).then_some((service, from, to))
        })
    }

    /// Where a service's run of machines begins: beside its partner, or else where there is most room.
    fn first_machine(&self, plan: &ServicePlan, count: usize, later: &[ServicePlan]) -> usize {
        if let Some(partner) = plan.beside.as_deref().and_then(|name| self.service(name)).filter(|it| !it.is_shared) {
            return self.node(self.shard(partner.shards[0]).founders[0]).machine;
        }
        let machines = self.machines.len();
        let mut nodes_on = vec![0; machines];
        // The coordinator's nodes are all but idle, and room is kept for the services that will join the others.
        for node in &self.nodes {
            let Some(service @ 1..) = node.service else { continue };
            let joins = |later: &&ServicePlan| later.beside.as_ref() == Some(&self.services[service].name);
            nodes_on[node.machine] += 1 + later.iter().filter(joins).count();
        }
        let crowding = |first: usize| (0..count).map(|step| nodes_on[(first + step) % machines]).sum::<usize>();
        // Ties rotate, so that one machine does not get every service's first leader.
        let candidates = (0..machines).map(|step| (self.services.len() + step) % machines);
        // Runs that tile the machines leave no gaps that are too short for the next service.
        let tiles = |first: usize| plan.shards >= machines || first.is_multiple_of(plan.shards);
        candidates.min_by_key(|&first| (crowding(first), !tiles(first))).expect("there are machines")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn leaders_on_dedicated_nodes_are_spread_evenly_over_the_machines_and_replicas_stay_apart() {
        let sizes = [(1, 3), (1, 5), (2, 3), (2, 6), (7, 7)];
        for (machines, (shards, nodes)) in (3..=13).flat_map(|machines| sizes.map(|it| (machines, it))) {
            let service = |number: usize| ServicePlan {
                name: format!("s{number}"),
                shards,
                nodes,
                beside: (number >= 8).then(|| "s0".into()),
            };
            let domains: Vec<_> = (0..machines).map(|number| format!("m{number}")).collect();
            let layout = Layout::plan(&domains, &Vec::from_iter((0..10).map(service))).unwrap();

            let mut led = vec![0; machines];
            for shard in &layout.shards {
                led[layout.node(shard.preferred[0]).machine] += 1;
                let apart: BTreeSet<_> = shard.preferred.iter().map(|&node| layout.node(node).machine).collect();
                assert_eq!(apart.len(), REPLICAS, "{shard:?}");
            }
            assert!(led.iter().max().unwrap() - led.iter().min().unwrap() <= 1, "{shards} on {nodes}: {led:?}");
        }
    }
}
