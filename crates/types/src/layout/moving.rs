//! Laying a backup's shards out on other machines.

use super::{Layout, LayoutError, Redundancy, ServiceLayout, ServicePlan};

impl Layout {
    /// The same services and shards, placed as a new cluster's would be on machines in these failure `domains`.
    ///
    /// Shard ids keep their meaning, since stored runs name them. Node ids do not, so this is only for a restore.
    pub fn moved_to(&self, domains: &[String], redundancy: &Redundancy) -> Result<Layout, LayoutError> {
        let unused = self.unused_nodes();
        let in_use = || self.node_ids().filter(|node| !unused.contains(node));
        let plan = |(index, service): (usize, &ServiceLayout)| ServicePlan {
            name: service.name.clone(),
            shards: self.family(service.shards[0]).0.len(),
            nodes: in_use().filter(|&node| self.node(node).service == Some(index)).count(),
            beside: service.beside.map(|partner| &self.services[partner]).and_then(|partner| {
                (!partner.shares_shards() && !service.shares_shards()).then(|| partner.name.clone())
            }),
        };
        // The first service that shares shards stands for all that do.
        let has_shards = |&(index, service): &(usize, &ServiceLayout)| self.shard(service.shards[0]).service == index;
        let planned = Vec::from_iter(self.services.iter().enumerate().filter(has_shards));
        let plans = Vec::from_iter(planned[1..].iter().copied().map(plan));
        let mut placed = Layout::plan_with(domains, &plans, redundancy)?;
        placed.nodes.iter_mut().for_each(|node| node.service = node.service.map(|it| planned[it].0));

        // The version goes on counting, since tokens take their ids from it.
        let Layout { version, ancestors, mut services, mut shards, manifests, client_tokens, .. } = self.next_version();
        for (&(index, service), twin) in planned.iter().zip(&placed.services) {
            services[index].is_shared = twin.is_shared;
            for (shard, &twin) in self.family(service.shards[0]).0.iter().zip(&twin.shards) {
                let (shard, nodes) = (&mut shards[usize::from(shard.0)], &placed.shard(twin).founders);
                (shard.founders, shard.preferred) = (nodes.clone(), nodes.clone());
            }
        }
        let shared_shards = self.shared_shards.clone();
        let moved = Layout { version, ancestors, services, shards, manifests, client_tokens, shared_shards, ..placed };
        moved.check().map(|()| moved)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Growth, REPLICAS};

    fn machines(count: usize) -> Vec<String> {
        (0..count).map(|number| format!("m{number}")).collect()
    }

    #[test]
    fn a_grown_layout_moves_to_any_number_of_machines_and_every_key_keeps_its_shard() {
        for (nodes, count) in [0, 3, 12].into_iter().flat_map(|nodes| [3, 4, 11].map(|count| (nodes, count))) {
            let plan = |name: &str| ServicePlan { name: name.into(), shards: 2, nodes, beside: None };
            let growth = Growth { shards: vec![("stock".into(), 3), ("orders".into(), 5)], ..Growth::default() };
            let old = Layout::plan(&machines(7), &[plan("orders"), plan("stock")]).unwrap().grown(&growth).unwrap();
            let moved = old.moved_to(&machines(count), &Redundancy::default()).unwrap();

            assert_eq!(moved.machines, machines(count));
            for shard in &moved.shards {
                let domains = BTreeSet::from_iter(shard.founders.iter().map(|&node| moved.node(node).machine));
                assert_eq!(domains.len(), REPLICAS, "{shard:?}");
            }
            for (service, key) in (0..100).flat_map(|key| ["orders", "stock"].map(|it| (it, key.to_string()))) {
                assert_eq!(moved.shard_of(service, &key), old.shard_of(service, &key));
            }
            assert_eq!(old.moved_to(&machines(2), &Redundancy::default()), Err(LayoutError::TooFewMachines(2)));
        }
    }
}
