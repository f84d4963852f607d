//! The cluster that `init` would found from a cluster file, be it new or restored.

use std::net::SocketAddr;

use tidewater_protocol::{Application, Layout, LayoutError, NodeLayout, Redundancy, ReplicaCounts, ServicePlan};
use toml::Spanned;

use super::{ClusterFile, Contents, Machine, addresses::UNRESOLVED};
use crate::{
    Error,
    cluster::{Place, Plan, Proposal, Sharing, Stage, Topology, is_ingress, is_ingress_like, new_services, restored},
};

impl ClusterFile {
    /// Of `defaults` only the names and the pairings are used: their counts may differ from machine to machine. Those
    /// that the file does not name are left out, since the cluster that this machine finds may have them.
    ///
    /// The id covers the file's growth too. So a draft is never ahead of a cluster whose nodes accept its links.
    pub fn draft(&self, machine: &str, application: &Application, defaults: &[ServicePlan]) -> Result<Plan, Error> {
        self.host_of(machine)?;
        let services = self.services(defaults)?;
        let layout = self.layout(None, |domains, redundancy| Layout::plan_with(domains, &services, redundancy))?;
        let layout = self.with_shared_shards(layout)?;
        let places = self.deal_nodes(&layout, |node| is_ingress(node, &layout, application));
        let mut shape = self.with_addresses(Topology { places, layout })?;
        for section in 0..self.sections() {
            shape = self.proposal_for_draft(section, &shape, defaults)?.apply_to(&shape)?;
        }
        self.plan(self.cluster_id(&shape), machine, shape, Stage::Draft)
    }

    fn with_shared_shards(&self, plan: Layout) -> Result<Layout, Error> {
        let Contents { shards, shards_per_node, own_shards, .. } = &self.contents;
        if let Some(name) = own_shards.iter().find(|name| !Sharing::may_name(name.get_ref(), shards.get_ref().keys())) {
            let problem = Error::unknown("service", name.get_ref(), shards.get_ref().keys());
            return Err(self.error(name.span(), problem.to_string()));
        }
        let Some(per_node) = *shards_per_node else { return Ok(plan) };
        Ok(Sharing { per_node, own_shards: own_shards.iter().map(ToString::to_string).collect() }.apply_to(plan))
    }

    /// Fails unless the file gives each of these services a number of shards.
    pub fn counted(&self, services: &[ServicePlan]) -> Result<Vec<ServicePlan>, Error> {
        let Contents { shards, nodes, .. } = &self.contents;
        let count = |value| self.within(value, 1..=u64::from(u16::MAX)).map(|count| count as usize);
        let service = |default: &ServicePlan| {
            let missing = || self.error(shards.span(), format!("add the number of shards for `{}`", default.name));
            let shards = count(self.first_count_of(&default.name).ok_or_else(missing)?)?;
            Ok(ServicePlan { shards, nodes: nodes.get(&default.name).map_or(Ok(0), count)?, ..default.clone() })
        };
        services.iter().map(service).collect()
    }

    /// A restored cluster has the backup's shards, and any of the build's `services` that were added since. The shards stay
    /// where they were if this file describes the old cluster, and are otherwise placed anew.
    pub fn shape_for_backup(&self, saved: &Topology, services: &[ServicePlan]) -> Result<Topology, Error> {
        let saved = if self.describes(saved) { saved.clone() } else { self.with_own_machines(saved)? };
        let mut hosts = self.hosts(self.sections())?;
        hosts.retain(|(machine, _)| machine.is_in(&saved));
        let added = self.counted(&new_services(&saved.layout, services)?)?;
        let shape = Proposal::with_services(self.with_addresses(saved)?, added, |it| self.place(it, &hosts))?;
        self.check_against(&shape).map(|()| shape)
    }

    fn describes(&self, saved: &Topology) -> bool {
        let listed = self.machines_after(self.sections());
        let is_listed = |name| listed.iter().any(|it| it.name.get_ref() == name && it.is_in(saved));
        saved.machines().all(is_listed) && self.check_machines_against(saved).is_ok()
    }

    fn with_own_machines(&self, saved: &Topology) -> Result<Topology, Error> {
        if let Some(section) = self.contents.growth.iter().find(|section| section.get_ref().changes_machines()) {
            let problem = "this file's machines are not the backup's, so the shards are placed anew; list the new \
                           cluster's machines at the top, and leave only `shards` in `[[growth]]` sections";
            return Err(self.error(section.span(), problem.into()));
        }
        let replicas = Some(saved.layout.replicas.shards);
        let layout = self.layout(replicas, |domains, redundancy| saved.layout.moved_to(domains, redundancy))?;
        Ok(Topology { places: self.deal_nodes(&layout, |node| is_ingress_like(node, saved)), layout })
    }

    /// Has `plan` lay shards out on the machines at the top of the file. `replicas` counts if the file gives no number.
    fn layout(
        &self,
        replicas: Option<usize>,
        plan: impl FnOnce(&[String], &Redundancy) -> Result<Layout, LayoutError>,
    ) -> Result<Layout, Error> {
        let domains: Vec<String> = self.machines().iter().map(Machine::domain).cloned().collect();
        let leader_zone = self.contents.leader_zone.as_ref();
        let check = |count: &Spanned<usize>| {
            ReplicaCounts::check(*count.get_ref()).map_err(|error| self.error(count.span(), error.to_string()))
        };
        let [shards, coordinator] =
            [&self.contents.replicas, &self.contents.coordinator_replicas].map(|it| it.as_ref().map(check).transpose());
        let mut redundancy = Redundancy {
            zones: self.zones_of(self.machines())?,
            leader_zone: leader_zone.map(ToString::to_string),
            replicas: ReplicaCounts::chosen(shards?.or(replicas), coordinator?, &domains),
        };
        if self.contents.coordinator_replicas.is_none() {
            redundancy.fit_coordinator_to_zones();
        }
        plan(&domains, &redundancy).map_err(|error| match error {
            LayoutError::TooFewMachines(count) => self.error(
                self.contents.machines.span(),
                format!("a shard's three replicas need three failure domains, and these machines are in {count}"),
            ),
            LayoutError::TooFewForReplicas { .. } => self.error(self.contents.machines.span(), error.to_string()),
            LayoutError::NoSuchZone(_) => {
                self.error(leader_zone.map(|it| it.span()).unwrap_or_default(), error.to_string())
            }
            other => self.error(self.contents.shards.span(), other.to_string()),
        })
    }

    fn services(&self, defaults: &[ServicePlan]) -> Result<Vec<ServicePlan>, Error> {
        let Contents { shards, nodes, .. } = &self.contents;
        let known = defaults.iter().map(|service| &service.name);
        // A backup brings its workers' services, which no build has. `restore` has checked their lines against it.
        let is_restored = restored::shards_in(self.id()) > 0;
        let mut named = shards.get_ref().iter().filter(|_| !is_restored).chain(nodes);
        if let Some((name, count)) = named.find(|(name, _)| !known.clone().any(|known| known == *name)) {
            let problem = if defaults.is_empty() { Error::NoServices } else { Error::unknown("service", name, known) };
            return Err(self.error(count.span(), problem.to_string()));
        }
        self.counted(&Vec::from_iter(defaults.iter().filter(|it| shards.get_ref().contains_key(&it.name)).cloned()))
    }

    /// Deals each domain's nodes out to its machines in turn. The addresses are yet to be filled in.
    fn deal_nodes(&self, layout: &Layout, is_ingress: impl Fn(&NodeLayout) -> bool) -> Vec<Place> {
        const UNSET: SocketAddr = SocketAddr::new(UNRESOLVED, 0);
        let in_domain = |domain| self.machines().iter().filter(move |machine| machine.domain() == domain).cycle();
        let mut turns: Vec<_> = layout.machines.iter().map(in_domain).collect();
        let places = layout.nodes.iter().map(|node| Place {
            machine: turns[node.machine].next().expect("every domain has a machine").name.to_string(),
            listen: UNSET,
            ingress: is_ingress(node).then_some(UNSET),
            host_name: None,
        });
        places.collect()
    }
}
