//! The `[[growth]]` sections of a cluster file. Each makes one version of the layout, so they are only ever appended.

use std::net::{IpAddr, SocketAddr};

use serde::Deserialize;
use tidewater_protocol::{Application, Growth, ServiceLayout, ServicePlan};
use toml::Spanned;

use super::{ClusterFile, Machine, PerService};
use crate::{
    Error,
    cluster::{Newcomer, Place, Proposal, Topology},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Section {
    #[serde(default)]
    machines: Vec<Machine>,
    #[serde(default)]
    shards: PerService,
    /// Machines that are to hold nothing from now on.
    #[serde(default)]
    without: Vec<Spanned<String>>,
}

impl ClusterFile {
    pub fn versions(&self) -> u32 {
        self.contents.growth.len() as u32
    }

    pub(super) fn machines_at(&self, layout_version: u32) -> Vec<&Machine> {
        let added =
            self.contents.growth[..layout_version as usize].iter().flat_map(|section| &section.get_ref().machines);
        self.machines().iter().chain(added).collect()
    }

    /// Whether this is that cluster's file, and its first sections are the growths that gave the cluster this shape.
    pub fn leads_to(&self, cluster: &str, shape: &Topology) -> Result<bool, Error> {
        let services = &shape.layout.services;
        let service = |it: &ServiceLayout| {
            let beside = it.beside.map(|earlier| services[earlier].name.clone());
            ServicePlan { name: it.name.clone(), shards: 1, nodes: 0, beside }
        };
        let services: Vec<_> = services[1..].iter().map(service).collect();
        let Some(any) = self.machines().first() else { return Ok(false) };
        let plan = self.plan(any.name.get_ref(), &Application::new(), &services)?;
        let has_its_machines = plan.shape().machines().take(shape.places.len()).eq(shape.machines());
        Ok(plan.cluster == cluster && plan.layout.agrees_with(&shape.layout) && has_its_machines)
    }

    /// The step that follows this shape, if the file has one.
    pub fn proposal(&self, shape: &Topology) -> Result<Option<Proposal>, Error> {
        let layout_version = shape.layout.version + 1;
        let Some(sections) = self.contents.growth.get(..layout_version as usize) else { return Ok(None) };
        let machines = self.machines_at(layout_version);
        let hosts = self.resolve_hosts(&machines)?;
        let left_out = self.left_out(sections, &machines)?;
        let in_use: Vec<_> = machines.into_iter().zip(hosts).filter(|(it, _)| !left_out.contains(&&it.name)).collect();

        let section = &sections[sections.len() - 1];
        let mut growth = Growth::default();
        growth.machines.extend(section.get_ref().machines.iter().map(Machine::domain).cloned());
        growth.shards.extend(section.get_ref().shards.iter().map(|(name, it)| (name.clone(), *it.get_ref() as usize)));
        let is_left_out = |place: &Place| left_out.iter().any(|name| *name.get_ref() == place.machine);
        let nodes = shape.layout.node_ids().zip(&shape.places);
        growth.without.extend(nodes.filter(|(_, place)| is_left_out(place)).map(|(node, _)| node));
        match Proposal::new(shape, growth, |newcomer| self.place(newcomer, &in_use)) {
            Err(Error::Layout(error)) => Err(self.error(section.span(), error.to_string())),
            made => made.map(Some),
        }
    }

    fn left_out<'a>(
        &self,
        sections: &'a [Spanned<Section>],
        machines: &[&Machine],
    ) -> Result<Vec<&'a Spanned<String>>, Error> {
        let known = || machines.iter().map(|machine| machine.name.get_ref());
        let names: Vec<_> = sections.iter().flat_map(|section| &section.get_ref().without).collect();
        match names.iter().find(|name| !known().any(|known| known == name.get_ref())) {
            Some(name) => Err(self.error(name.span(), Error::unknown("machine", name.get_ref(), known()).to_string())),
            None => Ok(names),
        }
    }

    /// On the machine of its domain that has the fewest nodes, at the next ports there.
    fn place(&self, newcomer: Newcomer, machines: &[(&Machine, IpAddr)]) -> Result<Place, Error> {
        let Newcomer { layout, machine, is_ingress, taken } = newcomer;
        let (domain, base_port) = (&layout.machines[machine], &self.contents.base_port);
        let nodes_on = |machine: &Machine| taken.iter().filter(|it| it.machine == *machine.name.get_ref()).count();
        let candidates = machines.iter().filter(|(machine, _)| machine.domain() == domain);
        let &(machine, host) = candidates.min_by_key(|(machine, _)| nodes_on(machine)).ok_or_else(|| {
            self.error(
                self.contents.machines.span(),
                format!("the cluster has a domain `{domain}`, and this file none"),
            )
        })?;

        let used = taken.iter().flat_map(Place::addresses);
        let last = used.filter(|address| address.ip() == host).map(|address| u32::from(address.port())).max();
        let first = last.map_or((*base_port.get_ref()).into(), |last| last + 1);
        let address = |port: u32| match u16::try_from(port) {
            Ok(port) => Ok(SocketAddr::new(host, port)),
            Err(_) => Err(self.error(base_port.span(), "the nodes' ports must all be from 1 to 65535".into())),
        };
        let (listen, ingress) = (address(first)?, is_ingress.then(|| address(first + 1)).transpose()?);
        Ok(Place { machine: machine.name.get_ref().clone(), listen, ingress })
    }
}
