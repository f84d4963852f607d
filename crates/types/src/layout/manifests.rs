//! Storing workers' manifests in the layout, and adding the services that they bring.
//!
//! A change is the layout's next version. So it is agreed, spread, saved and backed up as any growth is, and no node
//! knows a step without knowing its service's shards.

use std::{cmp::Ordering, collections::BTreeSet, sync::Arc};

use super::{Growth, Layout, ServicePlan};
use crate::{Catalog, ManifestDigest, ManifestError, NodeId, StoredManifests, frames::Manifest};

const DEFAULT_SHARDS: usize = 3;
/// In one manifest's service, and in the whole cluster for each shared node. Shards cannot be removed, so a worker's
/// mistake must not be able to add more than the nodes can hold. An operator's `grow` has no such limit.
const MOST_SHARDS: usize = 256;
/// Of all services together. Every node saves the whole layout at each change.
const MOST_BYTES: usize = 4 << 20;

impl Layout {
    /// Whether a worker with this manifest can serve with no change to the layout.
    pub fn knows(&self, manifest: &Manifest) -> bool {
        let mut services = manifest.services.iter();
        services.all(|(name, it)| self.manifests.get(name).is_some_and(|stored| stored.knows(ManifestDigest::of(it))))
    }

    /// The next version, in which this manifest is in force. `built_in` is the catalog of the nodes' own build.
    ///
    /// A new manifest that differs from an earlier build's only in defaults is taken for that build's, and only made known.
    ///
    /// A shard begins only once all its first members are up. So where others can stand in for the `absent` nodes, those
    /// are not among them. The coordinator moves the replicas when they return.
    pub fn with_manifest(
        &self,
        manifest: &Manifest,
        built_in: &Arc<Catalog>,
        absent: &BTreeSet<NodeId>,
    ) -> Result<Layout, ManifestError> {
        built_in.with_layout(self).with_manifest(manifest)?;
        let mut next = self.with_services_of(manifest)?;
        (self.shards.len()..next.shards.len()).for_each(|shard| next.replace_absent_founders(shard, absent));
        let age_of = |(name, service)| self.manifests.get::<String>(name)?.compare_outline(service);
        let has_only_new_defaults = !self.knows(manifest) && manifest.services.iter().all(|it| age_of(it).is_some());
        for (name, service) in &manifest.services {
            let stored = match self.manifests.get(name) {
                Some(earlier) if has_only_new_defaults && age_of((name, service)) == Some(Ordering::Less) => {
                    earlier.knowing(service)
                }
                earlier => StoredManifests::new(service, earlier.map(Arc::as_ref)),
            };
            next.manifests.insert(name.clone(), Arc::new(stored));
        }
        let bytes = next.manifests.values().map(|stored| stored.size()).sum();
        if bytes > MOST_BYTES { Err(ManifestError::TooLarge { bytes, most: MOST_BYTES }) } else { Ok(next) }
    }

    fn with_services_of(&self, manifest: &Manifest) -> Result<Layout, ManifestError> {
        let mut room = (MOST_SHARDS * self.copysets.len()).saturating_sub(self.shards.len());
        let mut services = vec![];
        for (name, service) in manifest.services.iter().filter(|(name, _)| self.service(name).is_none()) {
            let (shards, most) = (service.shards.map_or(DEFAULT_SHARDS, |it| it.get() as usize), room.min(MOST_SHARDS));
            if self.copysets.is_empty() {
                return Err(ManifestError::NoSharedNodes(name.clone()));
            } else if shards > most {
                return Err(ManifestError::TooManyShards { service: name.clone(), shards, most });
            }
            room -= shards;
            services.push(ServicePlan { name: name.clone(), shards, nodes: 0, beside: None });
        }
        if services.is_empty() {
            return Ok(self.next_version());
        }
        Ok(self.grown(&Growth { services, without: self.unused_nodes(), ..Growth::default() })?)
    }

    fn replace_absent_founders(&mut self, shard: usize, absent: &BTreeSet<NodeId>) {
        let mut founders = self.shards[shard].founders.clone();
        for seat in 0..founders.len() {
            let others = founders.iter().filter(|&&other| other != founders[seat]);
            let machines = Vec::from_iter(others.map(|&other| self.node(other).machine));
            let can_stand_in =
                |node: &&NodeId| !absent.contains(node) && !machines.contains(&self.node(**node).machine);
            // Each shard begins its search elsewhere, so that no node stands in for all.
            let nodes = self.copysets.iter().cycle().skip(shard).take(self.copysets.len());
            // With a whole zone absent, another holds two founders. The coordinator spreads them when the zone returns.
            let misfit = |node: &&NodeId| self.zone_misfit(self.node(**node).machine, machines.iter().copied());
            if absent.contains(&founders[seat])
                && let Some(&stand_in) = nodes.filter(can_stand_in).min_by_key(misfit)
            {
                founders[seat] = stand_in;
            }
        }
        self.shards[shard].founders = founders;
    }

    /// Shares the memory of the manifests that `earlier` has too, since a process keeps every version that it has known.
    pub fn share_manifests_with(&mut self, earlier: &Layout) {
        for (name, stored) in &mut self.manifests {
            if let Some(same) = earlier.manifests.get(name).filter(|&it| it == stored) {
                stored.clone_from(same);
            }
        }
    }
}
