//! Works out the plan to run, from what the operator asks for and what the folder holds.

use tidewater_protocol::{Application, Layout, REPLICAS, ServicePlan};

use super::UpArgs;
use crate::{
    Error,
    cluster::{ClusterFile, Folder, Plan, Ports, Secret, digest, is_ingress, random_hex, resize},
};

/// What the operator asks for. Making one checks the flags and the cluster file, and changes nothing.
pub enum Requested {
    /// The whole cluster on this host.
    Local(Layout),
    /// One machine of a cluster file.
    Machine(Box<Plan>, Secret),
}

impl Requested {
    pub fn new(args: &UpArgs, application: &Application, defaults: &[ServicePlan]) -> Result<Requested, Error> {
        let defaults = with_every_service(application, defaults);
        if !defaults.iter().any(|service| application.runs_workflows(&service.name)) {
            return Err(Error::NoWorkflow);
        }
        if let Some((path, machine)) = args.config.as_ref().zip(args.machine.as_ref()) {
            let file = ClusterFile::read(path)?;
            return Ok(Requested::Machine(Box::new(file.plan(machine, application, &defaults)?), file.secret()?));
        }
        let machines = args.machines.map_or(REPLICAS, usize::from);
        let machines: Vec<_> = (0..machines).map(|number| format!("m{number}")).collect();
        Ok(Requested::Local(Layout::plan(&machines, &resize(&defaults, &args.shards, &args.nodes)?)?))
    }

    /// Only `grow` grows a cluster. So a machine resumes in the shape that it last heard of, whether its copy of the
    /// cluster file is behind that or ahead of it.
    pub fn follow(&mut self, saved: &Plan) {
        if let Requested::Machine(plan, _) = self
            && plan.layout.agrees_with(&saved.layout)
        {
            plan.reshape(saved.shape().keeping(&plan.places));
        }
    }

    /// Fails if the folder holds a cluster that is not the one wished for.
    pub fn check_against(&self, saved: &Plan, args: &UpArgs, folder: &Folder) -> Result<(), Error> {
        let differences = match (self, &saved.machine) {
            (Requested::Local(layout), None) => local_differences(&saved.layout, layout, args),
            (Requested::Local(_), Some(_)) => vec![["a cluster file".into(), "without one".into()]],
            (Requested::Machine(..), None) => vec![["all its nodes on this host".into(), "a cluster file".into()]],
            (Requested::Machine(plan, _), Some(_)) => vec![
                [saved, plan].map(|plan| format!("the id, machines and shards that make `{}`", plan.cluster)),
                [saved, plan].map(|plan| format!("growth that ends in layout {}", digest(&plan.layout))),
                [saved, plan].map(|plan| format!("--machine {}", plan.machine.as_deref().unwrap_or_default())),
                [saved, plan].map(|plan| {
                    let names = plan.local_nodes().map(|(node, _)| plan.layout.node(node).name.as_str());
                    format!("the nodes {}", names.collect::<Vec<_>>().join(", "))
                }),
            ],
        };
        match differences.into_iter().find(|[created, asked]| created != asked) {
            Some([created, asked]) => Err(Error::Conflict { dir: folder.path().into(), created, asked }),
            None => Ok(()),
        }
    }

    /// Fails if one of the plan's ports is in use. Of the saved settings only the retention stays, because what a
    /// shorter one lets expire is gone for good.
    pub fn into_plan(
        self,
        saved: Option<Plan>,
        application: &Application,
        folder: &Folder,
        ports: &mut Ports,
    ) -> Result<(Plan, Secret), Error> {
        let (plan, secret) = match (self, saved) {
            (Requested::Local(layout), None) => {
                return Ok((place_locally(layout, application, ports)?, Secret::generate()));
            }
            (Requested::Local(_), Some(mut saved)) => {
                saved.tuning = saved.tuning.inherited();
                (saved, folder.secret()?)
            }
            (Requested::Machine(mut plan, secret), saved) => {
                plan.is_unconfirmed = saved.as_ref().is_none_or(|saved| saved.is_unconfirmed);
                plan.tuning = plan.tuning.or(saved.as_ref().map(|saved| saved.tuning.inherited()).unwrap_or_default());
                plan.companions = saved.map(|saved| saved.companions).unwrap_or_default();
                (*plan, secret)
            }
        };
        plan.local_addresses().try_for_each(|address| ports.reclaim(address))?;
        Ok((plan, secret))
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
    let services = both(&|layout| {
        let mut names: Vec<_> = layout.services.iter().map(|service| service.name.as_str()).collect();
        names.sort_unstable();
        format!("the services {}", names.join(", "))
    });
    // The flags that created a cluster must still resume it after it has grown.
    let figure = |flag: String, count: &dyn Fn(&Layout) -> usize| {
        let least = if saved.version > 0 { count(saved) } else { 0 };
        both(&|layout| format!("{flag}{}", count(layout).max(least)))
    };
    let mut figures = vec![services];
    if args.machines.is_some() {
        figures.push(figure("--machines ".into(), &|layout| layout.machines.len()));
    }
    for name in wished.services[1..].iter().map(|service| &service.name) {
        if args.shards.as_ref().is_some_and(|counts| counts.of(name).is_some()) {
            let shards = |layout: &Layout| layout.service(name).map_or(0, |service| service.shards.len());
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
    Ok(Plan::new(random_hex::<16>(), None, layout, places))
}
