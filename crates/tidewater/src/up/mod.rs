//! The `up` command: starts a cluster, or one machine's share of it, with one process for each node.

mod args;
mod child;
#[cfg(target_os = "linux")]
mod disk_core;
mod encryption;
mod joining;
mod log_rotation;
mod own_address;
mod planning;
mod readiness;
mod roster;
mod shared_addresses;
mod supervisor;

use std::{
    collections::BTreeSet,
    fmt,
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    time::Duration,
};

pub use args::UpArgs;
use child::{Child, Logs};
use planning::Requested;
pub(crate) use planning::with_every_service;
use roster::Roster;
use supervisor::Supervisor;

use crate::{
    Application, ClusterInfo, Error, ServicePlan, WorkerInfo,
    cluster::{ClusterFile, Folder, PidFile, Plan, Ports, Secret, new_hosts, shared_hosts, zones},
    own_path::own_path,
    worker::Access,
};

/// A cluster that is ready to start. Its folder is locked until this is dropped.
pub struct Up {
    folder: Folder,
    cluster_file: Option<ClusterFile>,
    plan: Plan,
    secret: Secret,
    program: String,
    restarts: bool,
    keeps_aslr: bool,
    logs: Logs,
    node_arguments: Vec<String>,
    companions: Vec<Child>,
    workers: Vec<WorkerInfo>,
    published: serde_json::Map<String, serde_json::Value>,
    ports: Ports,
    _running: PidFile,
}

impl Up {
    /// Creates the cluster's folder, or resumes from it, first stopping any of its nodes that are still running.
    ///
    /// `services` is the layout that they get unless the operator asks for another; one that it leaves out gets one
    /// shard. Services that run workflows in `application` become ingresses.
    pub fn prepare(args: &UpArgs, application: &Application, services: &[ServicePlan]) -> Result<Up, Error> {
        let folder = Folder::at(&args.dir)?;
        let requested = Requested::new(args, application, services, &folder)?;
        folder.create()?;
        let what = format!("`up` on {}", folder.path().display());
        let running = PidFile::claim(&folder.up_pid_file(), &what, Duration::from_millis(500))?;
        if folder.has_restore_draft()? {
            return Err(Error::UnfinishedRestore(folder.path().into()));
        }
        running.sign(std::process::id());

        let saved = folder.saved_plan()?;
        if saved.is_none() && args.config.is_none() && folder.has_any_node_had_data()? {
            return Err(Error::PlanMissing(folder.path().into()));
        }
        saved.iter().try_for_each(|saved| requested.check_against(saved, &folder))?;
        folder.unpublish()?;
        child::stop_strays(&folder)?;
        let mut ports = Ports::default();
        let (plan, secret) = requested.plan(saved, &folder, &mut ports)?;
        Ok(Up {
            folder,
            cluster_file: requested.file.map(|(file, _)| file),
            plan,
            secret,
            program: own_path()?.display().to_string(),
            restarts: !args.no_restart,
            keeps_aslr: args.keep_aslr,
            logs: if args.no_log_files { Logs::StandardError } else { Logs::Files },
            node_arguments: vec![],
            companions: vec![],
            workers: vec![],
            published: Default::default(),
            ports,
            _running: running,
        })
    }

    /// The cluster's folder, as an absolute path.
    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// A loopback address for a companion. It is the same each time that the cluster resumes.
    pub fn reserve_address(&mut self, name: &str) -> Result<SocketAddr, Error> {
        let address = match self.plan.companions.get(name) {
            Some(&address) => self.ports.reclaim(address).map(|()| address)?,
            None => self.ports.allot(Ipv4Addr::LOCALHOST.into())?,
        };
        self.plan.companions.insert(name.into(), address);
        Ok(address)
    }

    /// Also runs this program with these arguments, logging to `logs/NAME.log`. It is restarted and stopped like a
    /// node, and the cluster is ready only once it listens on the address reserved under its name, if there is one.
    pub fn add_companion(&mut self, name: &str, arguments: impl IntoIterator<Item = impl Into<String>>) {
        let command = [self.program.clone()].into_iter().chain(arguments.into_iter().map(Into::into));
        self.companions.push(Child::companion(name.into(), command.collect()));
    }

    /// The path of this program.
    pub fn program(&self) -> &str {
        &self.program
    }

    /// Also runs a worker, which is looked after like a companion. The cluster is ready only once it has connected.
    ///
    /// `--cluster FILE` is appended to the command, and on a machine of a cluster file `--machine NAME` too.
    pub fn add_worker(&mut self, name: &str, services: &[&str], language: &str, mut command: Vec<String>) {
        command.extend(["--cluster".into(), self.dir().join(Access::FILE_NAME).display().to_string()]);
        command.extend(self.plan.machine.iter().flat_map(|machine| ["--machine".into(), machine.clone()]));
        let services = services.iter().map(|&service| service.into()).collect();
        self.workers.push(WorkerInfo { name: name.into(), services, language: language.into(), pid: 0, command });
    }

    /// Appends arguments to every node's command.
    pub fn add_node_arguments(&mut self, arguments: impl IntoIterator<Item = impl Into<String>>) {
        self.node_arguments.extend(arguments.into_iter().map(Into::into));
    }

    /// Adds a field to `cluster.json`.
    pub fn publish(&mut self, field: &str, value: impl Into<serde_json::Value>) {
        self.published.insert(field.into(), value.into());
    }

    /// Starts everything, and looks after it until SIGINT or SIGTERM. Call it outside any async runtime.
    pub fn run(self) -> Result<(), Error> {
        self.folder.save(&self.plan, &self.secret)?;
        if self.plan.tls {
            encryption::keep_warning_of_expiry(&self.plan, &self.folder);
            if let Some(file) = self.cluster_file.clone() {
                let (folder, say) = (self.folder.clone(), |news| say(format_args!("{news}")));
                std::thread::spawn(move || new_hosts::keep_plan_current(file.path(), &folder, say));
            }
        }
        let Up { program, node_arguments, ports, .. } = self;
        let roster = Roster { folder: self.folder.clone(), program, node_arguments, ports };
        roster.reserve_ports(&self.plan);
        let info = ClusterInfo {
            ingress: self.plan.ingress_urls(),
            token: self.secret.operator_token(),
            client_token: self.secret.client_token(),
            worker_addresses: self.plan.worker_addresses(),
            worker_token: self.secret.worker_key().token_for_all(),
            authority: self.plan.tls.then(|| self.folder.certificates().authority_file()),
            nodes: roster.nodes(&self.plan, 0),
            workers: self.workers,
            extra: self.published,
        };
        if !info.workers.is_empty() {
            self.folder.save_worker_access(&Access::of(&info))?;
        }
        let companions = self.companions.iter().filter_map(|child| self.plan.companions.get(&child.name).copied());
        let (companions, folder) = (companions.collect(), self.folder.clone());
        let nodes = info.nodes.iter().map(|node| Child::node(node.name.clone(), node.command.clone()));
        let shares_addresses = !self.keeps_aslr && shared_addresses::suit(&self.plan);
        let nodes = nodes.map(|node| node.sharing_addresses(shares_addresses));
        let workers = info.workers.iter().map(|worker| Child::companion(worker.name.clone(), worker.command.clone()));
        let children = nodes.chain(workers).chain(self.companions).collect();

        say(format_args!(
            "starting {} nodes, with their logs in {}/logs",
            info.nodes.len(),
            self.folder.path().display()
        ));
        if shares_addresses {
            say(format_args!(
                "on this crowded host the nodes run without ASLR, which is quicker; --keep-aslr keeps it"
            ));
        }
        zones::warnings(&self.plan.layout, &[]).iter().for_each(|warning| say(format_args!("{warning}")));
        let ignored = self.cluster_file.iter().flat_map(|file| file.ignored_lines(&self.plan.shape()));
        ignored.chain(shared_hosts::warning(&self.plan)).for_each(|warning| say(format_args!("{warning}")));
        let unresolved = self.plan.places.iter().filter(|place| place.listen.ip().is_unspecified());
        for name in BTreeSet::from_iter(unresolved.filter_map(|place| place.host_name.as_ref())) {
            say(format_args!("warning: `{name}` does not resolve; the nodes will keep trying it"));
        }
        if let Some(reason) = readiness::why_not_joined(&self.plan, &self.folder) {
            say(format_args!("{reason}"));
        }
        let awaited_workers = info.workers.clone();
        let supervisor = Supervisor {
            folder: self.folder,
            cluster: self.plan.cluster.clone(),
            cluster_file: self.cluster_file,
            roster,
            children,
            info,
            restarts: self.restarts,
            logs: self.logs,
        };
        #[cfg(target_os = "linux")]
        disk_core::guard();
        supervisor.run(move || readiness::wait(&folder, self.plan, companions, awaited_workers))
    }
}

/// Unlike `eprintln!`, it does not panic when the terminal has gone.
fn say(news: fmt::Arguments) {
    writeln!(std::io::stderr(), "{news}").ok();
}
