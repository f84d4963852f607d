//! The frozen binary form of a layout, from which its digests are made.
//!
//! Those digests are in the id of every cluster that has a cluster file, in its data folders, in each grown layout's
//! `ancestors` and in each backup's checksum. So these bytes must never change, whatever becomes of [`Layout`].
//!
//! To add a field, give it a `serde` default for the JSON files, and write it as a `LaterField` only where it
//! differs from that default. The conversions below name every field, so the compiler points here.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{ClientToken, Layout, NodeLayout, ReplicaCounts, RuntimeVersion, ServiceLayout, ShardLayout, SharedShards};
use crate::{NodeId, ShardId, StoredManifests, codec};

/// A [`Layout`] with the fields that it had in plan format 4, in their order.
#[derive(Serialize, Deserialize)]
pub struct LayoutV1 {
    version: u32,
    ancestors: Vec<u64>,
    services: Vec<ServiceV1>,
    shards: Vec<ShardV1>,
    nodes: Vec<NodeV1>,
    machines: Vec<String>,
    copysets: Vec<NodeId>,
}

type ServiceV1 = (String, Vec<ShardId>, usize, Option<usize>, bool);
type ShardV1 = (String, usize, usize, Vec<NodeId>, Vec<NodeId>);
type NodeV1 = (String, Option<usize>, usize);

/// Append new variants, and write them in this order.
#[derive(Serialize, Deserialize)]
enum LaterField {
    Manifests(BTreeMap<String, Arc<StoredManifests>>),
    Replicas(ReplicaCounts),
    Zones(Vec<String>),
    LeaderZone(String),
    CoordinatorZoned,
    ClientTokens(BTreeMap<u32, ClientToken>),
    RuntimeVersion(RuntimeVersion),
    /// With the instances of each service.
    SharedShards(SharedShards, Vec<Vec<ShardId>>),
}

impl Layout {
    /// The same for one layout in every build.
    pub fn frozen_bytes(&self) -> bytes::Bytes {
        let mut bytes = codec::encode(&LayoutV1::from(self.clone())).to_vec();
        self.append_later_fields(&mut bytes);
        bytes.into()
    }

    /// Appends what a [`LayoutV1`] lacks, which is nothing if those fields have their defaults.
    pub fn append_later_fields(&self, bytes: &mut Vec<u8>) {
        if !self.manifests.is_empty() {
            codec::append(&LaterField::Manifests(self.manifests.clone()), bytes);
        }
        if self.replicas != ReplicaCounts::default() {
            codec::append(&LaterField::Replicas(self.replicas), bytes);
        }
        if self.has_zones() {
            codec::append(&LaterField::Zones(self.zones.clone()), bytes);
        }
        if let Some(zone) = &self.leader_zone {
            codec::append(&LaterField::LeaderZone(zone.clone()), bytes);
        }
        if self.is_coordinator_zoned {
            codec::append(&LaterField::CoordinatorZoned, bytes);
        }
        if !self.client_tokens.is_empty() {
            codec::append(&LaterField::ClientTokens(self.client_tokens.clone()), bytes);
        }
        if self.runtime_version != RuntimeVersion::default() {
            codec::append(&LaterField::RuntimeVersion(self.runtime_version), bytes);
        }
        if self.shared_shards != SharedShards::default() {
            let instances = self.services.iter().map(|service| service.instances.clone()).collect();
            codec::append(&LaterField::SharedShards(self.shared_shards.clone(), instances), bytes);
        }
    }

    /// Reads what [`append_later_fields`](Self::append_later_fields) wrote.
    pub fn with_later_fields(mut self, bytes: &[u8]) -> Result<Layout, codec::DecodeError> {
        for field in codec::decode_all(bytes) {
            match field? {
                LaterField::Manifests(manifests) => self.manifests = manifests,
                LaterField::Replicas(replicas) => self.replicas = replicas,
                LaterField::Zones(zones) => self.zones = zones,
                LaterField::LeaderZone(zone) => self.leader_zone = Some(zone),
                LaterField::CoordinatorZoned => self.is_coordinator_zoned = true,
                LaterField::ClientTokens(tokens) => self.client_tokens = tokens,
                LaterField::RuntimeVersion(version) => self.runtime_version = version,
                LaterField::SharedShards(shards, instances) => {
                    self.shared_shards = shards;
                    self.services.iter_mut().zip(instances).for_each(|(service, it)| service.instances = it);
                }
            }
        }
        Ok(self)
    }

    /// Tells this layout, and the growths that led to it, from any other.
    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.frozen_bytes())
    }
}

impl From<Layout> for LayoutV1 {
    fn from(
        Layout {
            version,
            ancestors,
            services,
            shards,
            nodes,
            machines,
            copysets,
            manifests: _,
            replicas: _,
            zones: _,
            leader_zone: _,
            is_coordinator_zoned: _,
            client_tokens: _,
            runtime_version: _,
            shared_shards: _,
        }: Layout,
    ) -> LayoutV1 {
        let service = |ServiceLayout { name, shards, roots, beside, is_shared, instances: _ }| {
            (name, shards, roots, beside, is_shared)
        };
        let shard =
            |ShardLayout { name, service, number, founders, preferred }| (name, service, number, founders, preferred);
        let node = |NodeLayout { name, service, machine }| (name, service, machine);
        LayoutV1 {
            version,
            ancestors,
            services: services.into_iter().map(service).collect(),
            shards: shards.into_iter().map(shard).collect(),
            nodes: nodes.into_iter().map(node).collect(),
            machines,
            copysets,
        }
    }
}

impl From<LayoutV1> for Layout {
    fn from(LayoutV1 { version, ancestors, services, shards, nodes, machines, copysets }: LayoutV1) -> Layout {
        let service = |(name, shards, roots, beside, is_shared)| ServiceLayout {
            name,
            shards,
            roots,
            beside,
            is_shared,
            instances: vec![],
        };
        let shard =
            |(name, service, number, founders, preferred)| ShardLayout { name, service, number, founders, preferred };
        let node = |(name, service, machine)| NodeLayout { name, service, machine };
        Layout {
            version,
            ancestors,
            services: services.into_iter().map(service).collect(),
            shards: shards.into_iter().map(shard).collect(),
            nodes: nodes.into_iter().map(node).collect(),
            machines,
            copysets,
            manifests: BTreeMap::new(),
            replicas: ReplicaCounts::default(),
            zones: vec![],
            leader_zone: None,
            is_coordinator_zoned: false,
            client_tokens: BTreeMap::new(),
            runtime_version: RuntimeVersion::default(),
            shared_shards: SharedShards::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every field has a value of its own. The digest is the one that the release with plan format 4 gave.
    #[test]
    fn a_layouts_digest_never_changes() {
        let layout: Layout = serde_json::from_str(
            r#"{"edition": 1, "ancestors": [12345678901234567890], "machines": ["a", "b", "c"], "copysets": [2, 0, 1],
            "services": [{"name": "coordinator", "shards": [0], "roots": 1, "beside": null, "is_shared": true},
                         {"name": "stock", "shards": [1, 2], "roots": 1, "beside": 0, "is_shared": false}],
            "shards": [{"name": "coordinator/0", "service": 0, "number": 0, "founders": [0, 1, 2], "preferred": [1, 2, 0]},
                       {"name": "stock/0", "service": 1, "number": 0, "founders": [3, 1, 2], "preferred": [3, 2, 1]},
                       {"name": "stock/1", "service": 1, "number": 1, "founders": [2, 3, 1], "preferred": [2, 1, 3]}],
            "nodes": [{"name": "node-0", "service": null, "machine": 0}, {"name": "node-1", "service": null, "machine": 1},
                      {"name": "node-2", "service": null, "machine": 2}, {"name": "stock-0", "service": 1, "machine": 0}]}"#,
        )
        .unwrap();
        assert_eq!(layout.digest(), 17_797_645_501_895_022_757);
        assert_eq!(Layout::from(codec::decode::<LayoutV1>(&layout.frozen_bytes()).unwrap()), layout);
    }
}
