//! Which services, shards and nodes a cluster has, and where each replica starts out.

mod growth;
mod slots;

pub use growth::Growth;
use serde::{Deserialize, Serialize};
pub use slots::{Depth, Slot, Slots, grown_shard_number, shard_number};

use crate::{NodeId, ShardId};

/// Replicas of each shard.
pub const REPLICAS: usize = 3;

/// What an operator asks for, for one service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServicePlan {
    /// As its handlers and workflows give it.
    pub name: String,
    /// How many parts its keys are divided into.
    pub shards: usize,
    /// Raised to `shards` and to three. At three times `shards`, every replica has a process of its own.
    pub nodes: usize,
    /// An earlier service with the same keys, whose machines this one shares so that a hop between them stays local.
    pub beside: Option<String>,
}

/// A cluster's services, shards and nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// How often it has grown.
    pub edition: u32,
    /// The coordinator comes first.
    pub services: Vec<ServiceLayout>,
    /// Indexed by [`ShardId`].
    pub shards: Vec<ShardLayout>,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeLayout>,
    /// The names of the failure domains.
    pub machines: Vec<String>,
}

/// One service, and where it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceLayout {
    /// As its handlers and workflows give it.
    pub name: String,
    /// In the order of their numbers.
    pub shards: Vec<ShardId>,
    /// How many shards it began with. The others were split from those.
    pub roots: usize,
}

/// One shard, and where its replicas start out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLayout {
    /// Such as `seat-hold/4`.
    pub name: String,
    /// An index into [`Layout::services`].
    pub service: usize,
    /// Its place among its service's shards.
    pub number: usize,
    /// The first members, with the first leader in front. Later changes live in the shard's own log.
    pub founders: Vec<NodeId>,
    /// Where the coordinator keeps the replicas if it can, with the leader in front. Growth changes it.
    pub preferred: Vec<NodeId>,
}

/// One node, and the machine that it is on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLayout {
    /// Such as `seat-hold-4`.
    pub name: String,
    /// An index into [`Layout::services`].
    pub service: usize,
    /// An index into [`Layout::machines`].
    pub machine: usize,
}

/// Why a cluster cannot be laid out as asked.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is described by its message")]
pub enum LayoutError {
    #[error("a cluster needs at least {REPLICAS} machines, one for each replica of a shard; got {0}")]
    TooFewMachines(usize),
    #[error("service `{0}` needs at least one shard")]
    NoShards(String),
    #[error("service `{0}` is named twice")]
    Repeated(String),
    #[error("a cluster holds at most 65,535 shards and as many nodes; ask for fewer")]
    TooLarge,
    #[error("the cluster already has a machine named `{0}`")]
    RepeatedMachine(String),
    #[error("the application has no service named `{0}`")]
    NoSuchService(String),
    #[error("service `{service}` has {has} shards and cannot shrink; ask for {has} to {most}")]
    CannotGrowTo { service: String, has: usize, most: usize },
}

impl Layout {
    /// Spreads the services, and a coordinator, evenly over the machines. The same arguments give the same layout.
    pub fn plan(machines: &[String], services: &[ServicePlan]) -> Result<Layout, LayoutError> {
        if machines.len() < REPLICAS {
            return Err(LayoutError::TooFewMachines(machines.len()));
        }
        let mut layout =
            Layout { edition: 0, services: vec![], shards: vec![], nodes: vec![], machines: machines.to_vec() };
        layout.add(&ServicePlan { name: "coordinator".into(), shards: 1, nodes: REPLICAS, beside: None }, &[])?;
        for (position, service) in services.iter().enumerate() {
            layout.add(service, &services[position + 1..])?;
        }
        Ok(layout)
    }

    fn add(&mut self, plan: &ServicePlan, later: &[ServicePlan]) -> Result<(), LayoutError> {
        let count = plan.nodes.max(plan.shards).max(REPLICAS);
        if plan.shards == 0 {
            return Err(LayoutError::NoShards(plan.name.clone()));
        } else if self.service(&plan.name).is_some() {
            return Err(LayoutError::Repeated(plan.name.clone()));
        } else if count.saturating_add(self.nodes.len()) > usize::from(u16::MAX) {
            return Err(LayoutError::TooLarge);
        }
        let (service, first_node) = (self.services.len(), self.nodes.len());
        let first_machine = self.first_machine(plan, count, later);
        self.nodes.extend((0..count).map(|number| NodeLayout {
            name: format!("{}-{number}", plan.name),
            service,
            machine: (first_machine + number) % self.machines.len(),
        }));

        let mut hosted: Vec<usize> = (0..count).map(|number| usize::from(number < plan.shards)).collect();
        let mut shards = vec![];
        for number in 0..plan.shards {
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
            shards.push(ShardId(self.shards.len() as u16));
            let founders: Vec<_> = members.iter().map(|member| NodeId((first_node + member) as u16)).collect();
            let name = format!("{}/{number}", plan.name);
            self.shards.push(ShardLayout { name, service, number, preferred: founders.clone(), founders });
        }
        self.services.push(ServiceLayout { name: plan.name.clone(), shards, roots: plan.shards });
        Ok(())
    }

    /// Where a service's run of machines begins: beside its partner, or else where there is most room.
    fn first_machine(&self, plan: &ServicePlan, count: usize, later: &[ServicePlan]) -> usize {
        if let Some(partner) = plan.beside.as_deref().and_then(|name| self.service(name)) {
            return self.node(self.shard(partner.shards[0]).founders[0]).machine;
        }
        let machines = self.machines.len();
        let mut nodes_on = vec![0; machines];
        // The coordinator's nodes are all but idle, and room is kept for the services that will join the others.
        for node in self.nodes.iter().filter(|node| node.service != 0) {
            let joins = |later: &&ServicePlan| later.beside.as_ref() == Some(&self.services[node.service].name);
            nodes_on[node.machine] += 1 + later.iter().filter(joins).count();
        }
        let crowding = |first: usize| (0..count).map(|step| nodes_on[(first + step) % machines]).sum::<usize>();
        // Ties rotate, so that one machine does not get every service's first leader.
        let candidates = (0..machines).map(|step| (self.services.len() + step) % machines);
        // Runs that tile the machines leave no gaps that are too short for the next service.
        let tiles = |first: usize| plan.shards >= machines || first.is_multiple_of(plan.shards);
        candidates.min_by_key(|&first| (crowding(first), !tiles(first))).expect("there are machines")
    }

    /// The service with this name.
    pub fn service(&self, name: &str) -> Option<&ServiceLayout> {
        self.services.iter().find(|service| service.name == name)
    }

    /// Panics unless the layout [has the shard](Self::has_shard).
    pub fn shard(&self, shard: ShardId) -> &ShardLayout {
        &self.shards[usize::from(shard.0)]
    }

    pub(crate) fn service_of(&self, shard: ShardId) -> &ServiceLayout {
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
