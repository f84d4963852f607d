//! Placing a service that has processes of its own, so that its faults and its load are kept apart from the others'.

use std::{cmp::Reverse, collections::BTreeSet};

use super::{Layout, NodeLayout, ServicePlan};
use crate::{NodeId, ShardId};

impl Layout {
    /// Adds the nodes of the next service, and gives the members of each of its shards. No node leads two.
    pub(super) fn add_dedicated_nodes(&mut self, plan: &ServicePlan, later: &[ServicePlan]) -> Vec<Vec<NodeId>> {
        let replicas = self.replicas_of(ShardId(self.shards.len() as u16));
        let least = plan.nodes.max(plan.shards).max(replicas);
        let machines = if self.has_zones() {
            self.machines_across_zones(plan.shards, least, replicas)
        } else {
            let first = self.first_machine(plan, least, later);
            (first..first + least).map(|machine| machine % self.machines.len()).collect()
        };
        let (service, first_node, count) = (Some(self.services.len()), self.nodes.len(), machines.len());
        let node = |(number, machine)| NodeLayout { name: format!("{}-{number}", plan.name), service, machine };
        self.nodes.extend(machines.into_iter().enumerate().map(node));

        let mut hosted: Vec<usize> = (0..count).map(|number| usize::from(number < plan.shards)).collect();
        let members_of = |number: usize| {
            let mut members = vec![number];
            while members.len() < replicas {
                let machine = |member: usize| self.nodes[first_node + member].machine;
                let follower = (1..count)
                    .map(|step| (number + step) % count)
                    .filter(|&other| members.iter().all(|&member| machine(member) != machine(other)))
                    .min_by_key(|&other| {
                        (self.zone_misfit(machine(other), members.iter().map(|&it| machine(it))), hosted[other])
                    })
                    .expect("the nodes span a machine for each replica");
                hosted[follower] += 1;
                members.push(follower);
            }
            members.iter().map(|member| NodeId((first_node + member) as u16)).collect()
        };
        (0..plan.shards).map(members_of).collect()
    }

    /// The machine of each of a service's nodes, the leaders' first. There are more than `least` if the followers need
    /// nodes in other zones.
    fn machines_across_zones(&self, shards: usize, least: usize, replicas: usize) -> Vec<usize> {
        let (all, zones) = (0..self.machines.len(), self.zone_names());
        let followers = if self.leader_zone.is_some() { (replicas - 1) * shards.div_ceil(replicas) } else { 0 };
        // How many of a shard's replicas fit on these machines, for each limit on the replicas in one zone.
        let room = |machines: &BTreeSet<usize>| {
            let size = |zone: &str| machines.iter().filter(|&&it| self.zone_of_domain(it) == zone).count();
            let within = |limit| zones.iter().map(|zone| size(zone).min(limit)).sum::<usize>().min(replicas);
            Vec::from_iter((1..=replicas).map(within))
        };
        let most_room = room(&all.clone().collect());
        let (mut led, mut held) = (vec![0; all.len()], vec![0; all.len()]);
        self.shards.iter().filter_map(|it| it.founders.first()).for_each(|&it| led[self.node(it).machine] += 1);
        self.nodes.iter().for_each(|node| held[node.machine] += 1);

        let mut chosen: Vec<usize> = vec![];
        while chosen.len() < least.max(shards + followers) || room(&chosen.iter().copied().collect()) != most_room {
            let leads = chosen.len() < shards;
            let unfitness = |&machine: &usize| {
                let as_leader = leads.then(|| (self.leader_rank_of_domain(machine), led[machine]));
                let own = chosen.iter().filter(|&&it| it == machine).count();
                let adds_no_room = own > 0 && chosen.len() >= least.max(shards + followers);
                (as_leader, adds_no_room, self.zone_misfit(machine, chosen.iter().copied()), own, held[machine])
            };
            let machine = all.clone().min_by_key(unfitness).expect("there are machines");
            led[machine] += usize::from(leads);
            chosen.push(machine);
        }
        chosen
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
    use super::*;
    use crate::REPLICAS;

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
