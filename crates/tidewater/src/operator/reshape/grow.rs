//! `grow`.

use std::path::{Path, PathBuf};

use clap::value_parser;
use tidewater_protocol::{Growth, Layout, NodeId, Redundancy, ServicePlan};

use super::Session;
use crate::{
    Counts, Error,
    cluster::{ClusterFile, Ports, Proposal, Topology, shared_hosts},
    http::{operator::reshaping::SHAPE, reports::CountersReport},
};

#[derive(Clone, Debug, clap::Args)]
#[group(required = true)]
pub struct GrowArgs {
    /// For a cluster on one host: how many machines it is to have
    #[arg(long, value_parser = value_parser!(u8).range(3..=250))]
    machines: Option<u8>,
    /// For a cluster on one host: how many instances its services are to have, as `8` or `orders=5,stock=8`. A service
    /// that this build has and the cluster lacks is added if it is named
    #[arg(long)]
    shards: Option<Counts>,
    /// For a cluster on one host that has no zones: deal its machines in turn to this many
    #[arg(long, value_parser = value_parser!(u8).range(1..=250))]
    zones: Option<u8>,
    /// For a cluster on one host: move every leader to this zone. '' spreads them over all zones
    #[arg(long)]
    leader_zone: Option<String>,
    /// For any other: its cluster file, with a new `[[growth]]` section at the end
    #[arg(long, conflicts_with_all = ["machines", "shards", "zones", "leader_zone"])]
    config: Option<PathBuf>,
}

/// What came of putting a growth to the cluster.
#[derive(PartialEq)]
enum Outcome {
    Done,
    /// A worker's manifest became the next version instead, so the growth must be worked out again.
    Overtaken,
}

impl Session {
    /// Only a service that this program's `build` has can be added, so that a mistyped name adds none.
    pub(super) fn grow(&mut self, args: &GrowArgs, build: &[ServicePlan]) -> Result<(), Error> {
        let before = self.shape.layout.shared_shards.shards.len();
        while self.try_to_grow(args, build)? == Outcome::Overtaken {}
        let layout = &self.shape.layout;
        if layout.shared_shards.shards.len() > before {
            let sharing = layout.services.iter().filter(|service| service.shares_shards());
            let counts = Vec::from_iter(sharing.map(|it| format!("{}={}", it.name, layout.instance_count(it))));
            eprintln!("a shared shard splits with every instance in it, which makes {}", counts.join(","));
        }
        self.rebalance()
    }

    /// On one host a growth leaves drained machines out unasked. Says whether this one, which does not, is in force.
    pub(super) fn take_back_undrained_nodes(&mut self) -> Result<bool, Error> {
        let (growth, mut ports) =
            (Growth { without: self.drained()?.into_iter().collect(), ..Growth::default() }, Ports::default());
        let proposal = Proposal::new(&self.shape, growth, |it| ports.place(it.layout, it.machine, it.is_ingress))?;
        drop(ports);
        Ok(self.propose(&proposal)? == Outcome::Done)
    }

    fn try_to_grow(&mut self, args: &GrowArgs, build: &[ServicePlan]) -> Result<Outcome, Error> {
        match (&args.config, self.is_local) {
            (None, true) => self.grow_locally(args, build),
            (Some(file), false) => self.grow_by_file(file, build),
            (None, false) => Err(Error::CannotGrow("add a `[[growth]]` section to its file, and give --config")),
            (Some(_), true) => Err(Error::CannotGrow("it has no cluster file, so give --machines or --shards")),
        }
    }

    fn grow_locally(&mut self, args: &GrowArgs, build: &[ServicePlan]) -> Result<Outcome, Error> {
        let layout = &self.shape.layout;
        let machines = args.machines.map_or(layout.machines.len(), usize::from);
        if machines < layout.machines.len() {
            return Err(Error::CannotGrow("it has more machines than that already; `drain` empties one"));
        }
        let (counts, services) = (args.shards.clone().unwrap_or_default(), &layout.services[1..]);
        let mut added = vec![];
        for (name, shards) in counts.named.iter().filter(|(name, _)| services.iter().all(|it| it.name != *name)) {
            let of_workers = layout.manifests.keys().filter(|&name| build.iter().all(|it| it.name != *name));
            let unknown = || Error::unknown("service", name, build.iter().map(|it| &it.name).chain(of_workers));
            let service = build.iter().find(|service| service.name == *name).ok_or_else(unknown)?;
            added.push(ServicePlan { shards: *shards, ..service.clone() });
        }
        let changed = services.iter().filter_map(|service| {
            // A split of a shared shard may have given a service more than was asked for.
            let has = layout.instance_count(service);
            let least = if service.shares_shards() { has.min(service.first_instance_count() + 1) } else { has };
            counts.of(&service.name).filter(|count| !(least..=has).contains(count)).map(|it| (service.name.clone(), it))
        });
        let new = Vec::from_iter((layout.machines.len()..machines).map(|number| format!("m{number}")));
        let zones = args.zones.map_or(layout.zone_names().len(), usize::from);
        let growth = Growth {
            zones: Redundancy::deal_zones(&[&layout.machines[..], &new].concat(), zones)?,
            leader_zone: args.leader_zone.clone().filter(|it| it != layout.leader_zone.as_deref().unwrap_or_default()),
            machines: new,
            services: added,
            shards: changed.collect(),
            without: self.drained()?.into_iter().collect(),
        };
        let keeps_zones = zones == layout.zone_names().len() && growth.leader_zone.is_none();
        if keeps_zones && growth.machines.is_empty() && growth.services.is_empty() && growth.shards.is_empty() {
            return Ok(Outcome::Done);
        }
        let mut ports = Ports::default();
        let proposal = Proposal::new(&self.shape, growth, |it| ports.place(it.layout, it.machine, it.is_ingress))?;
        // `up` takes them over.
        drop(ports);
        self.propose(&proposal)
    }

    fn grow_by_file(&mut self, path: &Path, build: &[ServicePlan]) -> Result<Outcome, Error> {
        let file = ClusterFile::read(path)?;
        if !file.is_for(&self.cluster) {
            return Err(Error::CannotGrow("this file has another `id`; append the section to the cluster's own file"));
        }
        for section in file.pending_sections(&self.shape)? {
            let proposal = file.proposal(section, &self.shape, build)?;
            if let Some(place) = proposal.places.iter().find(|place| place.listen.ip().is_unspecified()) {
                let host = place.host();
                return Err(Error::Refused(format!("`{}` does not resolve; check its spelling", host.to_str())));
            }
            let grown = file.with_addresses(proposal.apply_to(&self.shape)?)?;
            let is_new = |node: NodeId| self.shape.nodes_on(&grown.places[usize::from(node.0)].machine).is_empty();
            if let Some(conflict) = shared_hosts::new_conflict(&grown, is_new, &[], shared_hosts::resolved) {
                return Err(Error::Refused(format!("the section was not applied: {conflict}; name each host once")));
            }
            if self.drained()?.iter().any(|node| !proposal.growth.without.contains(node)) {
                return Err(Error::CannotGrow("a machine is drained; undrain it, or name it in `without = [...]`"));
            }
            if self.propose(&proposal)? == Outcome::Overtaken {
                return Ok(Outcome::Overtaken);
            }
        }
        Ok(Outcome::Done)
    }

    fn propose(&mut self, proposal: &Proposal) -> Result<Outcome, Error> {
        let wanted = proposal.apply_to(&self.shape)?;
        self.check_founders(&wanted)?;
        let in_force: Topology = self.remote.post_json(SHAPE, proposal)?;
        let has_won = in_force.layout == wanted.layout || in_force.layout.extends(&wanted.layout);
        let outcome = if has_won && in_force.machines().take(wanted.places.len()).eq(wanted.machines()) {
            Outcome::Done
        } else if have_only_workers_changed(&self.shape.layout, &in_force.layout) {
            Outcome::Overtaken
        } else {
            return Err(Error::CannotGrow("another growth came first; look at `status`, and try again"));
        };
        self.shape = in_force;
        Ok(outcome)
    }

    /// A new shard waits for all of its founders. A dead machine whose replicas have been rebuilt elsewhere is
    /// easily forgotten, since nothing else waits for it.
    fn check_founders(&self, wanted: &Topology) -> Result<(), Error> {
        let (layout, shards) = (&self.shape.layout, self.shards()?);
        let founders = wanted.layout.shards[layout.shards.len()..].iter().flat_map(|shard| &shard.founders);
        // A replica of the coordinator's five may have had nowhere to go.
        let is_idle =
            |node: &NodeId| shards.iter().skip(1).all(|shard| !shard.replicas.contains(&layout.node(*node).name));
        let idle: Vec<_> = founders.copied().filter(|&node| layout.has_node(node)).filter(is_idle).collect();
        if idle.is_empty() {
            return Ok(());
        }
        let CountersReport { nodes } = self.remote.get("/v1/counters")?;
        let is_silent = |node: &NodeId| nodes.get(&layout.node(*node).name).is_none_or(Option::is_none);
        idle.into_iter().find(is_silent).map_or(Ok(()), |node| {
            let machine = &self.shape.places[usize::from(node.0)].machine;
            Err(Error::Refused(format!(
                "nothing was changed: a new shard would wait for {machine}, which does not answer; bring it back, or \
                 drain it and, with a cluster file, name it in the new section's `without = [...]`"
            )))
        })
    }
}

fn have_only_workers_changed(before: &Layout, after: &Layout) -> bool {
    let added = after.services.strip_prefix(&before.services[..]);
    after.extends(before)
        && (&after.nodes, &after.copysets) == (&before.nodes, &before.copysets)
        && (&after.zones, &after.leader_zone) == (&before.zones, &before.leader_zone)
        && added.is_some_and(|added| added.iter().all(|service| after.manifests.contains_key(&service.name)))
}
