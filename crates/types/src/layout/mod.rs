//! Which services, shards and nodes a cluster has, and where each replica starts out.

mod client_tokens;
mod dedicated;
mod growth;
mod manifests;
mod moving;
mod runtime_version;
mod shared;
mod sharing;
mod slots;
mod soundness;
mod spreading;
mod v1;
mod zones;

use std::{collections::BTreeMap, sync::Arc};

pub use client_tokens::ClientToken;
pub use growth::Growth;
pub use runtime_version::RuntimeVersion;
use serde::{Deserialize, Serialize};
pub use sharing::{Instance, SHARED, SharedShards};
pub use slots::{Depth, Slot, Slots, grown_shard_number, shard_number, shared_instance_number};
pub use soundness::check_file_name;
pub use v1::LayoutV1;
pub use zones::{Redundancy, ReplicaCounts};

use crate::{NodeId, ShardId, StoredManifests};

/// Replicas of each shard, unless the cluster was planned with other [`ReplicaCounts`].
pub const REPLICAS: usize = 3;

/// What an operator asks for, for one service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServicePlan {
    /// As its handlers and workflows give it.
    pub name: String,
    /// How many instances its keys are divided into.
    pub shards: usize,
    /// Usually zero: its shards then share each machine's one node with those of other services. Any other number gives
    /// it processes of its own, at least three and one for each shard. At three times `shards`, every replica has one.
    pub nodes: usize,
    /// An earlier service with the same keys, whose machines this one shares so that a hop between them stays local.
    pub beside: Option<String>,
}

/// A cluster's services, shards and nodes. It is planned once, and from then on is stored, and changed only by growth and by
/// workers' manifests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// How often it has changed.
    #[serde(rename = "edition")]
    pub version: u32,
    /// The [digest](Self::digest) of each earlier version.
    pub ancestors: Vec<u64>,
    /// The coordinator comes first.
    pub services: Vec<ServiceLayout>,
    /// Indexed by [`ShardId`].
    pub shards: Vec<ShardLayout>,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeLayout>,
    /// The names of the failure domains.
    pub machines: Vec<String>,
    /// The shared nodes that are in use. They replicate one another in runs of as many as a shard has replicas, and
    /// any left over join the last run.
    pub copysets: Vec<NodeId>,
    /// What workers have declared, by the name of the service.
    #[doc(hidden)]
    #[serde(default)]
    pub manifests: BTreeMap<String, Arc<StoredManifests>>,
    /// How many replicas the shards have.
    #[serde(default)]
    pub replicas: ReplicaCounts,
    /// The zone of each of the [failure domains](Self::machines). Empty if they have none.
    #[serde(default)]
    pub zones: Vec<String>,
    /// The zone that leads every shard while it is well.
    #[serde(default)]
    pub leader_zone: Option<String>,
    /// Whether no zone has ever held most of the coordinator's replicas. If so, none ever will.
    #[serde(default)]
    pub is_coordinator_zoned: bool,
    /// By their ids.
    #[doc(hidden)]
    #[serde(default)]
    pub client_tokens: BTreeMap<u32, ClientToken>,
    /// Nothing that a later version has added may be sent or stored.
    #[serde(default)]
    pub runtime_version: RuntimeVersion,
    /// The shards that services share.
    #[serde(default)]
    pub shared_shards: SharedShards,
}

/// One service, and where it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceLayout {
    /// As its handlers and workflows give it.
    pub name: String,
    /// Those that have any of its keys, in the order of their numbers.
    pub shards: Vec<ShardId>,
    /// How many shards it began with. The others were split from those.
    pub roots: usize,
    /// As planned, and an index into [`Layout::services`].
    pub beside: Option<usize>,
    /// Whether it runs on the machines' shared nodes, and not on nodes of its own.
    pub is_shared: bool,
    /// For each instance that it began with, the shared shard in which that began. Empty if it has shards of its own.
    #[serde(default, rename = "first_instances")]
    pub instances: Vec<ShardId>,
}

/// One shard, and where its replicas start out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLayout {
    /// Such as `seat-hold/4`, or `shared/4` if services share it.
    pub name: String,
    /// An index into [`Layout::services`]. All shared shards name the first service that shares: see [`Layout::services_in`].
    pub service: usize,
    /// Its place among its service's shards, or among the shared ones.
    pub number: usize,
    /// The first members, with the first leader in front. Later changes live in the shard's own log.
    pub founders: Vec<NodeId>,
    /// Where the coordinator keeps the replicas if it can, with the leader in front. Growth changes it.
    pub preferred: Vec<NodeId>,
}

/// One node, and the machine that it is on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLayout {
    /// Such as `node-4`, or `seat-hold-4` if it is dedicated to that service.
    pub name: String,
    /// The service that it is dedicated to, if any, as an index into [`Layout::services`].
    pub service: Option<usize>,
    /// An index into [`Layout::machines`].
    pub machine: usize,
}

/// Why a cluster cannot be laid out as asked.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is described by its message")]
pub enum LayoutError {
    #[error("a cluster needs at least {REPLICAS} machines in different failure domains, one for each replica; got {0}")]
    TooFewMachines(usize),
    #[error("{replicas} replicas need {replicas} machines in different failure domains; got {domains}")]
    TooFewForReplicas { replicas: usize, domains: usize },
    #[error("a shard has three replicas or five, not {0}")]
    ReplicaCount(usize),
    #[error("{zones} zones need {zones} machines at least; got {domains}")]
    TooManyZones { zones: usize, domains: usize },
    #[error("one zone would hold most of the coordinator's replicas; add machines in another zone first")]
    TooFewZones,
    #[error("`{0}` has no zone; give a zone to every machine, or to none")]
    NoZone(String),
    #[error("`{domain}` is in the zone `{zone}`, and cannot be in another")]
    OtherZone { domain: String, zone: String },
    #[error("no machine is in the zone `{0}`, so it cannot be the leader zone")]
    NoSuchZone(String),
    #[error("the cluster has no failure domain `{0}`")]
    NoSuchDomain(String),
    #[error("service `{0}` needs at least one shard")]
    NoShards(String),
    #[error("service `{0}` is named twice")]
    Repeated(String),
    #[error("a cluster holds at most 65,535 shards and as many nodes; ask for fewer")]
    TooLarge,
    #[error("the application has no service named `{0}`")]
    NoSuchService(String),
    #[error("service `{service}` has {has} shards and cannot shrink; ask for {has} to {most}")]
    CannotGrowTo { service: String, has: usize, most: usize },
    #[error("{0:?} cannot be a name, since files are named after it; choose one with no slash or control character")]
    NotAFileName(String),
    #[error("two nodes are named `{0}`, and would share a folder; a service with nodes of its own cannot be `node`")]
    RepeatedNode(String),
    #[error("the layout's services, shards and nodes do not fit together")]
    Unsound,
}

impl Layout {
    /// Spreads the services, and a coordinator, evenly over the machines. The same arguments give the same layout.
    ///
    /// `domains` has the failure domain of each machine. No two replicas of a shard are in the same one.
    pub fn plan(domains: &[String], services: &[ServicePlan]) -> Result<Layout, LayoutError> {
        Layout::plan_with(domains, services, &Redundancy::default())
    }

    /// Like [`plan`](Self::plan), with zones or other numbers of replicas.
    pub fn plan_with(
        domains: &[String],
        services: &[ServicePlan],
        redundancy: &Redundancy,
    ) -> Result<Layout, LayoutError> {
        let mut layout = Layout { replicas: redundancy.replicas, ..Layout::default() };
        for domain in domains {
            if !layout.machines.contains(domain) {
                layout.machines.push(domain.clone());
            }
        }
        layout.check_room(layout.machines.len())?;
        layout.add_zones(&redundancy.zones)?;
        redundancy.leader_zone.iter().try_for_each(|zone| layout.set_leader_zone(zone))?;
        let is_any_shared = services.is_empty() || services.iter().any(|service| service.nodes == 0);
        if is_any_shared {
            layout.add_shared_nodes(domains);
        }
        let nodes = if is_any_shared { 0 } else { layout.replicas.coordinator };
        layout.add(&ServicePlan { name: "coordinator".into(), shards: 1, nodes, beside: None }, &[])?;
        for (position, service) in services.iter().enumerate() {
            layout.add(service, &services[position + 1..])?;
        }
        layout.place_shared_shards();
        if !layout.has_zones() {
            layout.even_out_dedicated_leaders();
        }
        layout.runtime_version = RuntimeVersion::OWN;
        layout.is_coordinator_zoned = layout.has_zones() && layout.vital_zone(&layout.shards[0].founders).is_none();
        layout.check().map(|()| layout)
    }

    fn add(&mut self, plan: &ServicePlan, later: &[ServicePlan]) -> Result<(), LayoutError> {
        let most = plan
            .nodes
            .max(plan.shards)
            .max(self.replicas.most())
            .saturating_add(self.nodes.len().max(self.shards.len()));
        if plan.shards == 0 {
            return Err(LayoutError::NoShards(plan.name.clone()));
        } else if self.service(&plan.name).is_some() {
            return Err(LayoutError::Repeated(plan.name.clone()));
        } else if most > usize::from(u16::MAX) {
            return Err(LayoutError::TooLarge);
        }
        let (service, is_shared) = (self.services.len(), plan.nodes == 0);
        let members = if is_shared { vec![vec![]; plan.shards] } else { self.add_dedicated_nodes(plan, later) };
        let mut shards = vec![];
        for (number, founders) in members.into_iter().enumerate() {
            shards.push(ShardId(self.shards.len() as u16));
            let name = format!("{}/{number}", plan.name);
            self.shards.push(ShardLayout { name, service, number, preferred: founders.clone(), founders });
        }
        let beside = self.services.iter().position(|earlier| Some(&earlier.name) == plan.beside.as_ref());
        let (name, roots) = (plan.name.clone(), plan.shards);
        self.services.push(ServiceLayout { name, shards, roots, beside, is_shared, instances: vec![] });
        Ok(())
    }

    /// The first of the shards that hold the same keys as this one, in services that are planned beside one another.
    #[doc(hidden)]
    pub fn partner(&self, shard: ShardId) -> ShardId {
        let service = self.service_of(shard);
        let partner = service.beside.map(|it| &self.services[it]).filter(|it| it.roots == service.roots);
        let partner = partner.filter(|it| !it.shares_shards() && !service.shares_shards());
        partner.and_then(|it| it.shards.get(self.shard(shard).number)).map_or(shard, |&it| self.partner(it))
    }

    /// Whether the node is of the kind that this shard is planned for.
    #[doc(hidden)]
    pub fn is_meant_for(&self, node: NodeId, shard: ShardId) -> bool {
        self.node(node).service == (!self.service_of(shard).is_shared).then_some(self.shard(shard).service)
    }

    /// The name of the one service that the node is for, or `mixed`.
    pub fn role(&self, node: NodeId) -> &str {
        self.node(node).service.map_or("mixed", |service| &self.services[service].name)
    }

    /// The service with this name.
    pub fn service(&self, name: &str) -> Option<&ServiceLayout> {
        self.services.iter().find(|service| service.name == name)
    }

    /// Panics unless the layout [has the shard](Self::has_shard).
    pub fn shard(&self, shard: ShardId) -> &ShardLayout {
        &self.shards[usize::from(shard.0)]
    }

    /// The service of which this is a shard. A shared shard gives the first service that shares, which may have nothing in
    /// it: ask [`services_in`](Self::services_in).
    pub fn service_of(&self, shard: ShardId) -> &ServiceLayout {
        &self.services[self.shard(shard).service]
    }

    /// Panics unless the layout [has the node](Self::has_node).
    pub fn node(&self, node: NodeId) -> &NodeLayout {
        &self.nodes[usize::from(node.0)]
    }

    /// False for a shard that only a later growth brings.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        usize::from(shard.0) < self.shards.len()
    }

    /// False for a node that only a later growth brings.
    pub fn has_node(&self, node: NodeId) -> bool {
        usize::from(node.0) < self.nodes.len()
    }

    /// Every shard, the coordinator's first.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        (0..self.shards.len() as u16).map(ShardId)
    }

    /// Every node.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }
}
