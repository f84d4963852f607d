//! The cluster that `init` would found from a cluster file, be it new or restored.

use std::net::{Ipv4Addr, SocketAddr};

use tidewater_protocol::{Application, Layout, LayoutError, ServicePlan};

use super::{ClusterFile, Contents, Machine};
use crate::{
    Error,
    cluster::{Place, Plan, Stage, Topology, is_ingress},
};

impl ClusterFile {
    /// Of `defaults` only the names and the pairings are used: their counts may differ from machine to machine.
    ///
    /// The id covers the file's growth too. So a draft is never ahead of a cluster whose nodes accept its links.
    pub fn draft(&self, machine: &str, application: &Application, defaults: &[ServicePlan]) -> Result<Plan, Error> {
        self.host_of(machine)?;
        let layout = self.layout(defaults)?;
        let mut shape = self.with_addresses(Topology { places: self.deal_nodes(&layout, application), layout })?;
        for section in 0..self.sections() {
            shape = self.proposal(section, &shape)?.apply_to(&shape)?;
        }
        self.plan(self.cluster_id(&shape), machine, shape, Stage::Draft)
    }

    /// A restored cluster has the backup's layout, at this file's addresses.
    pub fn plan_for_backup(&self, machine: &str, shape: &Topology) -> Result<Plan, Error> {
        self.host_of(machine)?;
        self.check_against(shape)?;
        let listed = self.machines_after(self.sections());
        if let Some(missing) = shape.machines().find(|name| listed.iter().all(|it| it.name.get_ref() != *name)) {
            let problem = format!(
                "the backup has a machine `{missing}`; give this file the machines and growth that the old one had"
            );
            return Err(self.error(self.contents.machines.span(), problem));
        }
        self.plan(self.cluster_id(shape), machine, shape.clone(), Stage::Restored)
    }

    fn layout(&self, defaults: &[ServicePlan]) -> Result<Layout, Error> {
        let domains: Vec<String> = self.machines().iter().map(Machine::domain).cloned().collect();
        Layout::plan(&domains, &self.services(defaults)?).map_err(|error| match error {
            LayoutError::TooFewMachines(count) => self.error(
                self.contents.machines.span(),
                format!("a shard's three replicas need three failure domains, and these machines are in {count}"),
            ),
            other => self.error(self.contents.shards.span(), other.to_string()),
        })
    }

    fn services(&self, defaults: &[ServicePlan]) -> Result<Vec<ServicePlan>, Error> {
        let Contents { shards, nodes, .. } = &self.contents;
        let known = defaults.iter().map(|service| &service.name);
        let mut named = shards.get_ref().iter().chain(nodes);
        if let Some((name, count)) = named.find(|(name, _)| !known.clone().any(|known| known == *name)) {
            return Err(self.error(count.span(), Error::unknown("service", name, known).to_string()));
        }
        let count = |value| self.within(value, 1..=u64::from(u16::MAX)).map(|count| count as usize);
        let service = |default: &ServicePlan| {
            let missing = || self.error(shards.span(), format!("add the number of shards for `{}`", default.name));
            let shards = count(shards.get_ref().get(&default.name).ok_or_else(missing)?)?;
            Ok(ServicePlan { shards, nodes: nodes.get(&default.name).map_or(Ok(0), count)?, ..default.clone() })
        };
        defaults.iter().map(service).collect()
    }

    /// Deals each domain's nodes out to its machines in turn. The addresses are yet to be filled in.
    fn deal_nodes(&self, layout: &Layout, application: &Application) -> Vec<Place> {
        const UNSET: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);
        let in_domain = |domain| self.machines().iter().filter(move |machine| machine.domain() == domain).cycle();
        let mut turns: Vec<_> = layout.machines.iter().map(in_domain).collect();
        let places = layout.nodes.iter().map(|node| Place {
            machine: turns[node.machine].next().expect("every domain has a machine").name.to_string(),
            listen: UNSET,
            ingress: is_ingress(node, layout, application).then_some(UNSET),
        });
        places.collect()
    }
}
