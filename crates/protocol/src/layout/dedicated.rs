//! Placing a service that has processes of its own, so that its faults and its load are kept apart from the others'.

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
