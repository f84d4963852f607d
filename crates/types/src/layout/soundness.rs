//! What must hold of any layout, whether it was made here or read from a file, a backup or a peer.

use std::collections::BTreeSet;

use super::{Layout, LayoutError, NodeLayout, REPLICAS, ReplicaCounts, ServiceLayout};
use crate::{NodeId, ShardId};

/// Refuses a name that, joined to a folder, could lead anywhere but to an entry of that folder.
pub fn check_file_name(name: &str) -> Result<(), LayoutError> {
    let is_unfit = matches!(name, "" | "." | "..") || name.contains(|it: char| it == '/' || it.is_control());
    if is_unfit { Err(LayoutError::NotAFileName(name.into())) } else { Ok(()) }
}

impl Layout {
    /// Past this check, every index in the layout is in range, and each node's name is a file name of its own.
    pub fn check(&self) -> Result<(), LayoutError> {
        // Growth names a service's new nodes after it.
        self.services.iter().try_for_each(|service| check_file_name(&service.name))?;
        let mut names = BTreeSet::new();
        for NodeLayout { name, .. } in &self.nodes {
            check_file_name(name)?;
            if !names.insert(name) {
                return Err(LayoutError::RepeatedNode(name.clone()));
            }
        }
        self.check_room(self.machines.len())?;
        let own = self.services.iter().filter(|service| !service.shares_shards());
        let listed = own.map(|service| service.shards.len()).sum::<usize>() + self.shared_shards.shards.len();
        let is_sound = (1..=usize::from(u16::MAX)).contains(&listed)
            && listed == self.shards.len()
            && self.ancestors.len() == self.version as usize
            && self.nodes.len() <= usize::from(u16::MAX)
            && self.services.iter().enumerate().all(|(index, service)| self.is_sound_service(index, service))
            && self.has_sound_sharing()
            && self.shard_ids().all(|shard| self.has_sound_replicas(shard))
            && [0, self.machines.len()].contains(&self.zones.len())
            && self.leader_zone.iter().all(|zone| self.zones.contains(zone))
            && self.nodes.iter().all(|node| self.is_sound_node(node))
            && self.manifests.keys().all(|name| self.service(name).is_some())
            && self.copysets.iter().all(|&node| self.has_node(node));
        if is_sound {
            self.check_room_for_coordinator(self.shards[0].preferred.iter().copied())
        } else {
            Err(LayoutError::Unsound)
        }
    }

    /// Fails unless so many failure domains can keep each shard's replicas apart.
    pub fn check_room(&self, domains: usize) -> Result<(), LayoutError> {
        ReplicaCounts::check(self.replicas.shards).and(ReplicaCounts::check(self.replicas.coordinator))?;
        match self.replicas.most() {
            replicas if domains >= replicas => Ok(()),
            REPLICAS => Err(LayoutError::TooFewMachines(domains)),
            replicas => Err(LayoutError::TooFewForReplicas { replicas, domains }),
        }
    }

    /// Fails if no zone may hold most of the coordinator's replicas, and on these nodes one would have to.
    pub fn check_room_for_coordinator(&self, nodes: impl Iterator<Item = NodeId>) -> Result<(), LayoutError> {
        let replicas = self.replicas.coordinator;
        if self.is_coordinator_zoned && self.most_replicas_on(ShardId::COORDINATOR, nodes) < replicas {
            Err(LayoutError::TooFewZones)
        } else {
            Ok(())
        }
    }

    fn is_sound_service(&self, index: usize, service: &ServiceLayout) -> bool {
        let agrees = |(number, &shard): (usize, &ShardId)| {
            self.has_shard(shard) && (self.shard(shard).service, self.shard(shard).number) == (index, number)
        };
        (1..=service.shards.len()).contains(&service.roots)
            && service.beside.is_none_or(|earlier| earlier < index)
            && (service.shares_shards() || service.shards.iter().enumerate().all(agrees))
    }

    fn is_sound_node(&self, node: &NodeLayout) -> bool {
        node.machine < self.machines.len() && node.service.is_none_or(|service| service < self.services.len())
    }

    fn has_sound_replicas(&self, shard: ShardId) -> bool {
        [&self.shard(shard).founders, &self.shard(shard).preferred].into_iter().all(|nodes| {
            let known: BTreeSet<_> = nodes.iter().filter(|&&node| self.has_node(node)).collect();
            nodes.len() == self.replicas_of(shard) && known.len() == nodes.len()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::{ServicePlan, codec};

    fn with_dedicated(name: &str) -> Result<Layout, LayoutError> {
        let service = |name: &str, nodes| ServicePlan { name: name.into(), shards: 2, nodes, beside: None };
        Layout::plan(&["a", "b", "c"].map(String::from), &[service("orders", 0), service(name, 3)])
    }

    #[test]
    fn a_service_cannot_give_its_nodes_a_path_or_the_names_of_others() {
        for name in ["../up", "/root", "a/b", "", "new\nline"] {
            assert_eq!(with_dedicated(name), Err(LayoutError::NotAFileName(name.into())));
        }
        assert_eq!(with_dedicated("node"), Err(LayoutError::RepeatedNode("node-0".into())));
    }

    #[test]
    fn whichever_byte_is_forged_a_layout_that_passes_is_safe_to_use() {
        let sound = codec::encode(&with_dedicated("stock").unwrap());
        for (at, byte) in (0..sound.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut forged = sound.to_vec();
            forged[at] = byte;
            let Some(layout) = codec::decode::<Layout>(&forged).ok().filter(|it| it.check().is_ok()) else { continue };
            for shard in layout.shard_ids() {
                let (service, found) = (layout.service_of(shard), layout.shard(shard));
                assert!(layout.has_shard(layout.shard_of(&service.name, "key").unwrap()));
                assert!(layout.has_shard(layout.partner(layout.root(shard))));
                for &node in found.founders.iter().chain(&found.preferred).chain(&layout.copysets) {
                    assert!(!layout.role(node).is_empty() && layout.node(node).machine < layout.machines.len());
                    assert_eq!(Path::new("nodes").join(&layout.node(node).name).parent(), Some("nodes".as_ref()));
                }
            }
        }
    }
}
