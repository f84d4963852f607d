//! Worker processes, each on the production [`WorkerCore`], and what can be done to them.
//!
//! [`connections`] carry their frames, and [`jobs`] their outside calls and slow handlers. A cluster with no remote service
//! throws no dice here.

mod connections;
mod jobs;

use std::{collections::BTreeMap, sync::Arc};

use tidewater_protocol::{
    Application, ManifestError, Micros, NodeId, WorkerInfo,
    frames::{Hello, VERSION, Window},
    worker_core::{CallJob, Progress, StepJob, WorkerCore},
};

use self::connections::Connection;
pub use self::jobs::Conduct;
use super::{CallUnderWay, Cluster, Due};

/// One process of a worker. A worker that is started again has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(u64);

/// Which code runs in workers, and how those behave.
#[derive(Clone, Debug)]
pub struct WorkerPlan {
    /// The services that the nodes leave to workers. Each worker has all of them.
    pub services: Vec<&'static str>,
    /// How many run at first, and again once everything is mended.
    pub count: usize,
    /// The longest that a frame is under way.
    pub latency: Micros,
    /// How many requests a node may have open on one connection.
    pub window: u32,
    /// What a handler that is declared slow does, given its input as JSON.
    pub conduct: fn(&[u8]) -> Conduct,
    /// Whether all are replaced when a node starts with another build, as a story that was written for linked code expects.
    pub follows_nodes: bool,
}

impl WorkerPlan {
    /// Two quick workers, close to the nodes.
    pub fn of(services: &[&'static str]) -> WorkerPlan {
        let count = if services.is_empty() { 0 } else { 2 };
        WorkerPlan {
            services: services.into(),
            count,
            latency: 100,
            window: 256,
            conduct: |_| Conduct::Takes(1_000),
            follows_nodes: false,
        }
    }
}

pub(super) struct Workers {
    plan: WorkerPlan,
    /// The build and the services of workers that the nodes know only by their manifests.
    brought: Option<(Arc<Application>, Vec<&'static str>)>,
    processes: BTreeMap<WorkerId, Process>,
    connections: BTreeMap<u64, Connection>,
    /// Each with the node whose calls are held.
    held_calls: Vec<(NodeId, WorkerId, ForWorker)>,
    /// Of processes and of connections.
    last_number: u64,
    reorder: Option<fn(&mut [&[u8]])>,
}

struct Process {
    core: WorkerCore,
    info: Arc<WorkerInfo>,
    build: Arc<Application>,
    is_draining: bool,
    /// While it is paused, what it has yet to notice.
    unnoticed: Option<Vec<ForWorker>>,
    /// It works, but its frames do not leave.
    is_held: bool,
}

/// What can be on the agenda for a worker.
pub(super) enum ForWorker {
    /// It drops its dead connections, and makes those that it lacks.
    Dial,
    Frames(u64, Vec<u8>),
    /// A call is about to leave it.
    Call(Box<(CallJob, CallUnderWay)>),
    Step(StepJob),
    Progress(Progress),
}

impl Workers {
    pub fn new(plan: WorkerPlan) -> Workers {
        Workers {
            plan,
            brought: None,
            processes: BTreeMap::new(),
            connections: BTreeMap::new(),
            held_calls: vec![],
            last_number: 0,
            reorder: None,
        }
    }
}

impl Cluster {
    /// The workers that have a process, even a paused one, oldest first.
    pub fn workers(&self) -> Vec<WorkerId> {
        self.workers.processes.keys().copied().collect()
    }

    /// Nodes follow this plan from their next start on. The workers that it lacks start now.
    pub fn plan_workers(&mut self, plan: WorkerPlan) {
        self.workers.plan = plan;
        self.start_missing_workers();
    }

    /// Starts a worker of the build that was deployed last. Workers with one label count as one build.
    pub fn start_worker(&mut self, label: &str) -> WorkerId {
        self.workers.last_number += 1;
        let id = WorkerId(self.workers.last_number);
        let hello = Hello {
            versions: vec![VERSION],
            token: String::new(),
            sdk: "simulator".into(),
            worker: id.0.to_string(),
            machine: None,
            endpoint: None,
            window: Window { requests: self.workers.plan.window, bytes: 16 << 20 },
            polls: false,
        };
        let deployed = || (self.application.clone(), self.remote_services());
        let (application, services) = self.workers.brought.clone().unwrap_or_else(deployed);
        let manifest = application.manifest(label, &services);
        let info = Arc::new(WorkerInfo::new(&hello, &manifest, false));
        let (core, build) = (WorkerCore::new(&application, hello, manifest), self.application.clone());
        self.workers
            .processes
            .insert(id, Process { core, info, build, is_draining: false, unnoticed: None, is_held: false });
        self.note(|_| format!("{id:?} starts"));
        self.tell_worker(id, 0, ForWorker::Dial);
        id
    }

    /// Starts two workers with services that the nodes' build need not declare, as all later workers will be. The node
    /// `first` hears their manifest, and adds the services that the cluster lacks.
    pub fn bring_workers(
        &mut self,
        build: &Application,
        services: &[&'static str],
        first: NodeId,
    ) -> Result<(), ManifestError> {
        self.announce(&build.manifest("", services), first)?;
        (self.workers.brought, self.workers.plan.count) = (Some((Arc::new(build.clone()), services.into())), 2);
        (0..2).for_each(|_| _ = self.start_worker(""));
        Ok(())
    }

    /// Nodes that start from now on declare these services remote, and link the others.
    pub fn leave_to_workers(&mut self, services: &[&'static str]) {
        self.workers.plan.services = services.into();
    }

    /// Ends the process and closes its connections, as `kill -9` does.
    pub fn kill_worker(&mut self, id: WorkerId) {
        if self.workers.processes.remove(&id).is_some() {
            self.note(|_| format!("{id:?} ends"));
            self.disconnect_worker(id);
        }
    }

    /// Stops the process, even between taking a call and making it.
    pub fn pause_worker(&mut self, id: WorkerId) {
        self.note(|_| format!("{id:?} pauses"));
        self.workers.processes.entry(id).and_modify(|process| _ = process.unnoticed.get_or_insert_default());
    }

    /// Lets the worker go on working, but keeps all that it says from leaving until it is resumed.
    pub fn hold_replies(&mut self, id: WorkerId) {
        self.note(|_| format!("{id:?}'s frames are held"));
        self.workers.processes.entry(id).and_modify(|process| process.is_held = true);
    }

    /// Has every worker change the order of the frames that it writes together, against the protocol.
    pub fn reorder_replies(&mut self, reorder: fn(&mut [&[u8]])) {
        self.workers.reorder = Some(reorder);
    }

    /// Ends a pause, and lets held replies leave.
    pub fn resume_worker(&mut self, id: WorkerId) {
        let Some(process) = self.workers.processes.get_mut(&id) else { return };
        let (was_held, unnoticed) = (std::mem::take(&mut process.is_held), process.unnoticed.take());
        if was_held || unnoticed.is_some() {
            self.note(|_| format!("{id:?} resumes"));
            unnoticed.into_iter().flatten().for_each(|news| self.reach_worker(id, news));
            self.run_worker(id);
        }
    }

    /// As on SIGTERM: the worker finishes what it has, and then ends.
    pub fn drain_worker(&mut self, id: WorkerId) {
        self.note(|_| format!("{id:?} drains"));
        if let Some(process) = self.workers.processes.get_mut(&id) {
            process.is_draining = true;
            process.core.drain();
            self.tell_worker(id, 0, ForWorker::Dial);
        }
    }

    pub(super) fn mend_workers(&mut self) {
        self.workers().into_iter().for_each(|id| self.resume_worker(id));
        self.start_missing_workers();
    }

    pub(crate) fn start_missing_workers(&mut self) {
        let serving = self.workers.processes.values().filter(|process| !process.is_draining).count();
        (serving..self.workers.plan.count).for_each(|_| _ = self.start_worker(""));
    }

    /// A node is starting.
    pub(super) fn replace_workers_that_follow_nodes(&mut self) {
        let is_old = |id: &WorkerId| !Arc::ptr_eq(&self.workers.processes[id].build, &self.application);
        let old: Vec<_> = self.workers().into_iter().filter(is_old).collect();
        if self.workers.plan.follows_nodes && !old.is_empty() {
            old.into_iter().for_each(|id| self.kill_worker(id));
            self.start_missing_workers();
        }
    }

    /// What a node that starts now runs.
    pub(super) fn linked_application(&self) -> Application {
        Application::clone(&self.application).remote(&self.remote_services())
    }

    fn remote_services(&self) -> Vec<&'static str> {
        self.workers.plan.services.iter().copied().filter(|it| self.application.services().contains(it)).collect()
    }

    fn tell_worker(&mut self, id: WorkerId, delay: Micros, news: ForWorker) {
        self.agenda.add(self.now + delay, Due::Worker(id, news));
    }

    pub(super) fn reach_worker(&mut self, id: WorkerId, news: ForWorker) {
        let Some(process) = self.workers.processes.get_mut(&id) else { return };
        if let Some(unnoticed) = &mut process.unnoticed {
            return unnoticed.push(news);
        }
        match news {
            ForWorker::Dial => self.dial(id),
            ForWorker::Frames(connection, frames) => process.core.receive(connection, &frames),
            ForWorker::Call(call) => self.make_workers_call(id, call.0, call.1),
            ForWorker::Step(job) => process.core.advance(job.run_until_read()),
            ForWorker::Progress(progress) => process.core.advance(progress),
        }
        self.run_worker(id);
    }
}
