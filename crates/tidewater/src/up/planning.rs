//! Works out the plan to run, from what the operator asks for and what the folder holds.

use tidewater_protocol::{Application, Growth, Layout, Redundancy, ServicePlan};

use super::{UpArgs, encryption, joining, own_address, say};
use crate::{
    Error,
    cluster::{
        ClusterFile, Folder, Plan, Ports, Proposal, Secret, Stage, Topology, is_ingress, membership, new_services,
        peers, random_hex, resize,
    },
};

/// What the operator asks for. Making one checks the flags and the cluster file, and changes nothing.
pub struct Requested<'a> {
    args: &'a UpArgs,
    application: &'a Application,
    /// The application's, with the counts that the flags give.
    services: Vec<ServicePlan>,
    /// Without one, the whole cluster runs on this host.
    pub file: Option<(ClusterFile, &'a str)>,
}

impl<'a> Requested<'a> {
    pub fn new(
        args: &'a UpArgs,
        application: &'a Application,
        defaults: &[ServicePlan],
        folder: &Folder,
    ) -> Result<Requested<'a>, Error> {
        let services = resize(&with_every_service(application, defaults), &args.shards, &args.nodes)?;
        // Shared nodes serve HTTP, and workers may bring them workflows.
        let has_ingress =
            |service: &ServicePlan| service.nodes == 0 || application.catalog().runs_workflows(&service.name);
        if !services.is_empty() && !services.iter().any(has_ingress) {
            return Err(Error::NoWorkflow);
        }
        let file = args.config.as_deref().map(ClusterFile::read).transpose()?.zip(args.machine.as_deref());
        let requested = Requested { args, application, services, file };
        match &requested.file {
            None => drop(requested.local_layout()?),
            Some((file, machine)) => {
                file.host_of(machine).and(file.tuning()).and(file.secret())?;
                if !folder.path().exists() {
                    file.draft(machine, application, &requested.services)?;
                }
                own_address::find(file, machine, args.listen)?;
            }
        }
        Ok(requested)
    }

    fn local_layout(&self) -> Result<Layout, Error> {
        let zones = self.args.zones.map_or(0, usize::from);
        let machines = self.args.machines.map_or(self.args.replicas.counts(&[]).most().max(zones), usize::from);
        let machines: Vec<_> = (0..machines).map(|number| format!("m{number}")).collect();
        let redundancy = Redundancy {
            zones: Redundancy::deal_zones(&machines, zones)?,
            leader_zone: self.args.leader_zone.clone(),
            replicas: self.args.replicas.counts(&machines),
        };
        let plan = Layout::plan_with(&machines, &self.services, &redundancy)?;
        let threads = tidewater_node::busy_threads(plan.nodes.len(), self.args.threads.map(|it| it as usize));
        Ok(self.args.sharing.resolve(&self.services, threads)?.apply_to(plan))
    }

    /// Fails if the folder holds a cluster that is not the one wished for.
    pub fn check_against(&self, saved: &Plan, folder: &Folder) -> Result<(), Error> {
        let differences = match (&self.file, &saved.machine) {
            (None, None) => local_differences(&saved.layout, &self.local_layout()?, self.args),
            (None, Some(_)) => vec![["a cluster file".into(), "without one".into()]],
            (Some(_), None) => vec![["all its nodes on this host".into(), "a cluster file".into()]],
            (Some(_), Some(_)) if saved.stage == Stage::Draft => vec![],
            (Some((file, _)), Some(_)) if !file.is_for(&saved.cluster) => {
                vec![[format!("the id that makes `{}`", saved.cluster), format!("`{}`", file.id())]]
            }
            (Some((file, machine)), Some(saved_machine)) => {
                file.check_against(&saved.shape())?;
                if let Some(origin) = &saved.origin {
                    let (shape, mut retired) = (saved.shape(), membership::retired_nodes(folder, saved));
                    // This machine may have been down during a decommission, or have an old disk.
                    if file.check_origin(origin, &shape, &retired).is_err() {
                        retired.extend(peers::drained_nodes(saved, folder));
                    }
                    file.check_origin(origin, &shape, &retired)?;
                }
                vec![[saved_machine, *machine].map(|machine| format!("--machine {machine}"))]
            }
        };
        match differences.into_iter().find(|[created, asked]| created != asked) {
            Some([created, asked]) => Err(Error::Conflict { dir: folder.path().into(), created, asked }),
            None => Ok(()),
        }
    }

    /// Fails if one of the plan's ports is in use. Of the saved settings only the retention stays, because what a
    /// shorter one lets expire is gone for good.
    pub fn plan(&self, saved: Option<Plan>, folder: &Folder, ports: &mut Ports) -> Result<(Plan, Secret), Error> {
        let (mut plan, secret) = match (&self.file, &saved) {
            (None, None) => (place_locally(self.local_layout()?, self.application, ports)?, Secret::generate()),
            (None, Some(saved)) => (saved.clone(), folder.secret()?),
            (Some((file, machine)), _) => (self.machine_plan(file, machine, saved.as_ref(), folder)?, file.secret()?),
        };
        let file = self.file.as_ref().map(|(file, _)| file);
        plan.tuning = self.args.tuning().or(file.map(ClusterFile::tuning).transpose()?.unwrap_or_default());
        if let Some(saved) = &saved {
            plan.tuning = plan.tuning.or(saved.tuning.inherited());
            plan.restored_micros = saved.restored_micros;
            (plan.companions, plan.tls) = (saved.companions.clone(), saved.tls);
        }
        let begun = saved.as_ref().filter(|saved| saved.stage != Stage::Draft);
        let origin = begun.and_then(|saved| saved.origin.clone());
        plan.origin = file.map(|file| origin.map_or_else(|| file.origin(), |origin| file.origin_after(origin)));
        encryption::settle(&mut plan, file, self.args, folder)?;
        begun.iter().try_for_each(|saved| joining::check_new_host(&saved.places, &[], &plan, folder, &secret))?;
        plan.local_addresses().try_for_each(|address| ports.reclaim(address))?;
        match file {
            Some(file) => {
                if let Some(joined) = joining::look_before_start(&plan, file, &self.services, folder, &secret)? {
                    joined.local_addresses().try_for_each(|address| ports.reclaim(address))?;
                    plan = joined;
                }
            }
            None => {
                self.add_new_services(&mut plan, folder, ports)?;
                self.change_leader_zone(&mut plan, ports)?;
            }
        }
        if let Some(draft) = saved.filter(|saved| saved.cluster != plan.cluster) {
            folder.set_draft_aside(&draft)?;
        }
        Ok((plan, secret))
    }

    /// On one host every node is stopped now, so nobody need agree to the growth.
    fn add_new_services(&self, plan: &mut Plan, folder: &Folder, ports: &mut Ports) -> Result<(), Error> {
        // A plan that was put back may be behind the data, which has then seen another next version.
        let in_data = membership::clusters_in_data(folder).filter(|it| it.extends(plan));
        let newest = in_data.max_by_key(|it| it.shape.layout.version).map(|it| it.shape.keeping(&plan.places));
        let shape = newest.unwrap_or_else(|| plan.shape());
        let added = new_services(&shape.layout, &self.services)?;
        for service in &added {
            say(format_args!("adding the service `{}`, with {} shards", service.name, service.shards));
        }
        plan.reshape(Proposal::with_services(shape, added, |it| ports.place(it.layout, it.machine, it.is_ingress))?);
        Ok(())
    }

    fn change_leader_zone(&self, plan: &mut Plan, ports: &mut Ports) -> Result<(), Error> {
        let (shape, leader_zone) = (plan.shape(), self.args.leader_zone.clone());
        if leader_zone.as_ref().is_some_and(|zone| zone != shape.layout.leader_zone.as_deref().unwrap_or_default()) {
            let growth = Growth { leader_zone, without: shape.layout.unused_nodes(), ..Growth::default() };
            let proposal = Proposal::new(&shape, growth, |it| ports.place(it.layout, it.machine, it.is_ingress))?;
            plan.reshape(proposal.apply_to(&shape)?);
        }
        Ok(())
    }

    /// Only `grow` grows a cluster. So a machine resumes in the shape that it has stored, whether its copy of the cluster
    /// file is behind that or ahead of it.
    fn machine_plan(
        &self,
        file: &ClusterFile,
        machine: &str,
        saved: Option<&Plan>,
        folder: &Folder,
    ) -> Result<Plan, Error> {
        let in_plan = saved.filter(|it| it.stage != Stage::Draft).map(|it| (it.cluster.clone(), it.shape(), it.stage));
        let in_data = || {
            let found = membership::clusters_in_data(folder).filter(|it| file.is_for(&it.cluster));
            found.max_by_key(|it| it.shape.layout.version).map(|it| (it.cluster, it.shape, Stage::Founded))
        };
        match in_plan.or_else(in_data) {
            Some((cluster, shape, stage)) => file.plan(cluster, machine, shape, stage),
            None => file.draft(machine, self.application, &self.services),
        }
    }
}

/// A service that the application gave no layout gets one shard.
pub fn with_every_service(application: &Application, defaults: &[ServicePlan]) -> Vec<ServicePlan> {
    let left_out = application.services().iter().filter(|&&name| defaults.iter().all(|service| service.name != name));
    let smallest = left_out.map(|&name| ServicePlan { name: name.into(), shards: 1, nodes: 0, beside: None });
    defaults.iter().cloned().chain(smallest).collect()
}

/// Each figure that the flags fix, as it was created and as it is asked for. Defaults follow the host, so may differ.
fn local_differences(saved: &Layout, wished: &Layout, args: &UpArgs) -> Vec<[String; 2]> {
    let both = |describe: &dyn Fn(&Layout) -> String| [saved, wished].map(describe);
    // The flags that created a cluster must still resume it after it has grown.
    let figure = |flag: String, count: &dyn Fn(&Layout) -> usize| {
        let least = if saved.version > 0 { count(saved) } else { 0 };
        both(&|layout| format!("{flag}{}", count(layout).max(least)))
    };
    let mut figures = vec![];
    if args.machines.is_some() {
        figures.push(figure("--machines ".into(), &|layout| layout.machines.len()));
    }
    if args.replicas.replicas.is_some() {
        figures.push(both(&|layout| format!("--replicas {}", layout.replicas.shards)));
    }
    if args.replicas.coordinator_replicas.is_some() {
        figures.push(both(&|layout| format!("--coordinator-replicas {}", layout.replicas.coordinator)));
    }
    if args.zones.is_some() {
        figures.push(both(&|layout| match layout.zone_names().len() {
            0 => "no zones".into(),
            count => format!("--zones {count}"),
        }));
    }
    if let Some(service) = args.sharing.contradicted_by(saved) {
        figures.push([format!("{service} in shared shards"), format!("--own-shards {service}")]);
    }
    for name in wished.services[1..].iter().map(|service| &service.name).filter(|name| saved.service(name).is_some()) {
        if args.shards.as_ref().is_some_and(|counts| counts.of(name).is_some()) {
            let shards = |layout: &Layout| layout.service(name).map_or(0, |service| layout.instance_count(service));
            figures.push(figure(format!("--shards {name}="), &shards));
        }
        if args.nodes.as_ref().is_some_and(|counts| counts.of(name).is_some()) {
            let nodes = |layout: &Layout| layout.node_ids().filter(|&node| layout.role(node) == name).count();
            let [created, asked] = figure(format!("--nodes {name}="), &nodes);
            figures.push([if nodes(saved) == 0 { format!("{name} on shared nodes") } else { created }, asked]);
        }
    }
    figures
}

fn place_locally(layout: Layout, application: &Application, ports: &mut Ports) -> Result<Plan, Error> {
    let mut places = vec![];
    for node in &layout.nodes {
        places.push(ports.place(&layout, node.machine, is_ingress(node, &layout, application))?);
    }
    Ok(Plan::new(random_hex::<16>(), None, Topology { layout, places }, Stage::Draft))
}
