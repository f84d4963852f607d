//! The `[[growth]]` sections of a cluster file. Each is one step from the layout that the cluster has.

use std::{collections::BTreeMap, net::IpAddr, ops::Range};

use serde::Deserialize;
use tidewater_protocol::{Growth, NodeId, ServiceLayout, ServicePlan};
use toml::Spanned;

use super::{ClusterFile, Machine, PerService};
use crate::{
    Error,
    cluster::{Newcomer, Place, Proposal, Topology},
};

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Section {
    #[serde(default)]
    machines: Vec<Machine>,
    #[serde(default)]
    shards: PerService,
    /// Machines that are to hold nothing from now on.
    #[serde(default)]
    without: Vec<Spanned<String>>,
    /// For a cluster that began without zones: the zone of each failure domain.
    #[serde(default)]
    zones: BTreeMap<String, String>,
    /// Empty for none.
    leader_zone: Option<String>,
}

impl Section {
    pub(super) fn changes_machines(&self) -> bool {
        !(self.machines.is_empty() && self.without.is_empty() && self.zones.is_empty() && self.leader_zone.is_none())
    }

    /// Whether the cluster has all that this asks for, apart from its leader zone.
    fn is_applied_in(&self, shape: &Topology) -> bool {
        let layout = &shape.layout;
        let has_shards = |(name, count): (&String, &Spanned<u64>)| {
            layout.service(name).is_some_and(|service| layout.instance_count(service) as u64 >= *count.get_ref())
        };
        let unused = layout.unused_nodes();
        self.machines.iter().all(|machine| machine.is_in(shape))
            && self.zones.iter().all(|asked| layout.machines.iter().zip(&layout.zones).any(|it| it == asked))
            && self.shards.iter().all(has_shards)
            && self.without.iter().flat_map(|machine| shape.nodes_on(machine.get_ref())).all(|it| unused.contains(&it))
    }
}

impl ClusterFile {
    pub(super) fn sections(&self) -> usize {
        self.contents.growth.len()
    }

    fn first_sections(&self, count: usize) -> impl Iterator<Item = &Section> {
        self.contents.growth[..count].iter().map(Spanned::get_ref)
    }

    /// How many shards the service begins with: as the top of the file says, or else the first section that names it.
    pub(super) fn first_count_of(&self, service: &str) -> Option<&Spanned<u64>> {
        let mut sections = self.first_sections(self.sections());
        self.contents.shards.get_ref().get(service).or_else(|| sections.find_map(|it| it.shards.get(service)))
    }

    pub(super) fn machines_after(&self, sections: usize) -> Vec<&Machine> {
        self.machines().iter().chain(self.first_sections(sections).flat_map(|section| &section.machines)).collect()
    }

    /// The sections that the cluster has yet to apply. Fails if it has grown in a way that the earlier ones do not tell
    /// of, since the later ones were then written for another cluster than this has become.
    pub fn pending_sections(&self, shape: &Topology) -> Result<Range<usize>, Error> {
        self.check_against(shape)?;
        let sections = Vec::from_iter(self.first_sections(self.sections()).take_while(|it| it.is_applied_in(shape)));
        // A later leader zone overrides an earlier one, so only those after the one in force are still to come.
        let in_force = shape.layout.leader_zone.as_deref().unwrap_or_default();
        let past = sections.iter().rposition(|it| it.leader_zone.as_deref() == Some(in_force)).map_or(0, |it| it + 1);
        let applied = past + sections[past..].iter().take_while(|it| it.leader_zone.is_none()).count();
        match self.unlisted_growth(applied, shape)? {
            None => Ok(applied..self.sections()),
            Some(growth) => Err(Error::Refused(format!(
                "nothing was changed: it has not grown as this file says, since {growth}; append the section to the \
                 cluster's newest file"
            ))),
        }
    }

    fn unlisted_growth(&self, sections: usize, shape: &Topology) -> Result<Option<String>, Error> {
        let (layout, machines, left_out) =
            (&shape.layout, self.machines_after(sections), self.left_out(sections, shape)?);
        let listed = |service: &ServiceLayout| {
            let counts =
                [self.contents.shards.get_ref()].into_iter().chain(self.first_sections(sections).map(|it| &it.shards));
            counts.filter_map(|counts| counts.get(&service.name)).last().map(|count| *count.get_ref() as usize)
        };
        // Services that share shards may have more instances than is listed, if the last split was needed by one of them, or
        // by a new machine.
        let is_one_for_each_machine =
            machines.len() > self.machines().len() && layout.shared_shards.shards.len() <= machines.len();
        let is_sharing_explained = is_one_for_each_machine
            || layout.services.iter().any(|service| {
                service.shares_shards() && listed(service) > Some(layout.instance_count_before_last_split(service))
            });
        for service in layout.services.iter().filter(|service| !(service.shares_shards() && is_sharing_explained)) {
            let has = layout.instance_count(service);
            if let Some(listed) = listed(service).filter(|&listed| listed != has) {
                return Ok(Some(format!("`{}` has {has} shards, not {listed}", service.name)));
            }
        }
        for (node, Place { machine, .. }) in layout.node_ids().zip(&shape.places) {
            if machines.iter().all(|listed| listed.name.get_ref() != machine) {
                return Ok(Some(format!("it has the machine `{machine}`")));
            } else if layout.node(node).service.is_none()
                && !layout.copysets.contains(&node)
                && !left_out.contains(&node)
            {
                return Ok(Some(format!("it has left out the machine `{machine}`")));
            }
        }
        Ok(None)
    }

    /// What the section with this index makes of the shape. It adds those of the build's `services` that it is the first to name.
    pub fn proposal(&self, index: usize, shape: &Topology, services: &[ServicePlan]) -> Result<Proposal, Error> {
        let section = &self.contents.growth[index];
        let added =
            services.iter().filter(|service| shape.layout.service(&service.name).is_none()).filter_map(|service| {
                let shards = *section.get_ref().shards.get(&service.name)?.get_ref() as usize;
                Some(ServicePlan { shards, nodes: 0, ..service.clone() })
            });
        let mut zones = section.get_ref().zones.clone();
        zones.extend(self.zones_of(&section.get_ref().machines)?);
        let growth = Growth {
            zones,
            leader_zone: section.get_ref().leader_zone.clone(),
            services: added.collect(),
            machines: section.get_ref().machines.iter().map(Machine::domain).cloned().collect(),
            shards: section.get_ref().shards.iter().map(|(name, it)| (name.clone(), *it.get_ref() as usize)).collect(),
            without: self.left_out(index + 1, shape)?.into_iter().collect(),
        };
        let mut in_use = self.hosts(index + 1)?;
        in_use.retain(|(machine, _)| self.first_sections(index + 1).all(|it| !it.without.contains(&machine.name)));
        match Proposal::new(shape, growth, |newcomer| self.place(newcomer, &in_use)) {
            Err(Error::Layout(error)) => Err(self.error(section.span(), error.to_string())),
            made => made,
        }
    }

    /// Like [`proposal`](Self::proposal), but it passes over the services that the build lacks. Workers may have added
    /// those, and only the cluster's own layout tells. `grow` finds a name that is mistyped.
    pub(super) fn proposal_for_draft(
        &self,
        index: usize,
        shape: &Topology,
        services: &[ServicePlan],
    ) -> Result<Proposal, Error> {
        let mut file = self.clone();
        file.contents.growth[index].get_mut().shards.retain(|name, _| services.iter().any(|it| it.name == *name));
        file.proposal(index, shape, services)
    }

    /// The nodes of the machines that the first so many sections leave out.
    fn left_out(&self, sections: usize, shape: &Topology) -> Result<Vec<NodeId>, Error> {
        let machines = self.machines_after(sections);
        let known = || machines.iter().map(|machine| machine.name.get_ref());
        let names: Vec<_> = self.first_sections(sections).flat_map(|section| &section.without).collect();
        match names.iter().find(|name| !known().any(|known| known == name.get_ref())) {
            Some(name) => Err(self.error(name.span(), Error::unknown("machine", name.get_ref(), known()).to_string())),
            None => Ok(names.iter().flat_map(|name| shape.nodes_on(name.get_ref())).collect()),
        }
    }

    /// On the machine of its domain that has the fewest nodes, at the next ports there.
    pub(super) fn place(&self, newcomer: Newcomer, machines: &[(&Machine, IpAddr)]) -> Result<Place, Error> {
        let Newcomer { layout, machine, is_ingress, taken } = newcomer;
        let domain = &layout.machines[machine];
        let nodes_on = |machine: &Machine| taken.iter().filter(|it| it.machine == *machine.name.get_ref()).count();
        let candidates = machines.iter().filter(|(machine, _)| machine.domain() == domain);
        let &host = candidates.min_by_key(|(machine, _)| nodes_on(machine)).ok_or_else(|| {
            self.error(
                self.contents.machines.span(),
                format!("the cluster has a domain `{domain}`, and this file none"),
            )
        })?;
        self.next_place(host, is_ingress, taken)
    }
}
