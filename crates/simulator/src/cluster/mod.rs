//! A whole cluster in one thread: the production nodes, on a simulated network, disks and clocks.
//!
//! It only does what it is told. [`simulate`](crate::simulate) tells it things at random; a scenario test, one by one.

mod agenda;
mod backup;
mod bad_links;
mod catching_up;
mod clients;
mod conditions;
mod digest;
mod disk;
mod disk_faults;
mod growth;
mod handicaps;
mod host;
mod inbox;
mod init;
mod narration;
mod network;
mod outputs;
mod outside;
mod real_workers;
mod roster;
mod shard_copy;
mod store;
mod throttle;
mod work;
mod workers;

use std::{collections::BTreeMap, sync::Arc};

use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Application, Class, Incarnation, Input, Layout, Message, Micros, NodeId, Point, Request, Response, Settings,
    ShardId, ThreadId,
};

use self::roster::Roster;
pub(crate) use self::{agenda::Agenda, clients::TIMEOUT};
pub use self::{
    backup::Backup,
    bad_links::Flaw,
    conditions::{Conditions, DiskKind},
    disk_faults::DiskCopy,
    handicaps::Handicap,
    narration::Narration,
    network::Link,
    outputs::Occasion,
    real_workers::RealConnection,
    throttle::Throttle,
    work::Work,
    workers::{Conduct, WorkerId, WorkerPlan},
};
use self::{
    digest::Digest,
    host::{BootId, Host},
    network::{Packet, Wire},
    outside::CallUnderWay,
    throttle::Throttled,
    workers::{ForWorker, Workers},
};
use crate::{
    Coverage, Dice, History, Observation,
    sweep::{LOG_ONCE, WORKERS, choice_of},
};

/// Far beyond any healthy run, and well short of filling the memory.
const LONGEST_HISTORY: usize = 1_000_000;

/// Everything that decides how a cluster behaves when left alone.
#[derive(Clone)]
pub struct Blueprint {
    /// All chance follows from it.
    pub seed: u64,
    /// The nodes and shards to begin with.
    pub layout: Arc<Layout>,
    /// What the nodes run.
    pub application: Arc<Application>,
    /// The same for every node.
    pub settings: Settings,
    /// How the world behaves at first.
    pub conditions: Conditions,
    /// How much is printed.
    pub narration: Narration,
}

/// Nodes, with their network, disks and clocks. Time passes only while it is run.
pub struct Cluster {
    /// A test may change them at any time.
    pub conditions: Conditions,
    /// The rare things that have happened so far.
    pub coverage: Coverage,
    /// The last node that was sent a vote.
    pub last_voted_for: Option<NodeId>,
    /// The last that a shard was told to take in.
    pub(crate) last_invited: Option<NodeId>,
    /// The highest number of any chunk of a snapshot that has been asked for, since this was last cleared.
    pub(crate) furthest_pull: u64,
    layout: Arc<Layout>,
    application: Arc<Application>,
    settings: Settings,
    narration: Narration,
    digest: Option<Digest>,
    now: Micros,
    dice: Dice,
    agenda: Agenda<Due>,
    hosts: Vec<Host>,
    workers: Workers,
    real_workers: real_workers::RealWorkers,
    /// By sender and receiver.
    wires: FxHashMap<(NodeId, NodeId), Wire>,
    flaws: FxHashMap<(NodeId, NodeId), Flaw>,
    is_lost: fn(&Message) -> bool,
    allocations_so_far: fn() -> u64,
    throttled: Throttled,
    /// By ticket.
    responses: Vec<Option<Response>>,
    /// By ticket. Each is asked again once it has an aim.
    awaited_orders: BTreeMap<u64, Request>,
    /// The newest incarnation of each shard that has served, and where.
    leaders: Vec<Option<(Incarnation, NodeId)>>,
    members: Vec<Roster>,
    /// Each entry that may make a learner a voter, committed or not.
    promotions: Vec<(Point, NodeId)>,
    /// When the last outside call that nobody waits for will arrive.
    last_late_call: Micros,
    /// Likewise the last message that was delayed or repeated.
    last_straggler: Micros,
    is_init_running: bool,
    history: History,
}

/// What can be on the agenda. Whatever names a [`BootId`] lapses when that boot ends.
enum Due {
    Arrival(Packet),
    Departure(NodeId, NodeId),
    Sent(NodeId, NodeId, Class),
    OutsideArrival(CallUnderWay),
    Input(BootId, Input),
    Poll(BootId, ThreadId),
    FlushEnd(BootId, u64),
    Apply(BootId, tidewater_protocol::Batch),
    StoreApply(BootId, ShardId),
    StoreSync(BootId, ShardId),
    Fetched(BootId, ShardId, u64),
    Init(usize),
    Worker(WorkerId, ForWorker),
    WorkerDeath(WorkerId),
    WorkerRestart,
}

impl Cluster {
    /// Starts every node, on an empty disk, and [`init`](Self::init). With `TIDEWATER_WORKERS=always`, all the code is in
    /// workers, and with `TIDEWATER_LOG_ONCE=always`, chains are logged once.
    pub fn start(blueprint: Blueprint) -> Cluster {
        let workers =
            WorkerPlan::of(if choice_of(WORKERS) == Some(true) { blueprint.application.services() } else { &[] });
        Cluster::start_with_workers(blueprint, WorkerPlan { follows_nodes: true, ..workers })
    }

    /// Likewise, with some of the application's services in workers, which it also starts.
    pub fn start_with_workers(mut blueprint: Blueprint, workers: WorkerPlan) -> Cluster {
        blueprint.settings.trace = true;
        blueprint.settings.log_once |= choice_of(LOG_ONCE) == Some(true);
        Cluster::start_as_given(blueprint, workers)
    }

    /// Starts nodes that record no trace, as in production, so that their [`Work`] is what it would be there. Their
    /// promises cannot be [checked](crate::check).
    pub fn start_untraced(mut blueprint: Blueprint) -> Cluster {
        blueprint.settings.trace = false;
        Cluster::start_as_given(blueprint, WorkerPlan::of(&[]))
    }

    fn start_as_given(blueprint: Blueprint, workers: WorkerPlan) -> Cluster {
        let Blueprint { seed, layout, application, settings, conditions, narration } = blueprint;
        let mut dice = Dice::new(seed);
        let mut cluster = Cluster {
            hosts: layout.node_ids().map(|_| Host::new(&mut dice, layout.clone())).collect(),
            workers: Workers::new(workers),
            real_workers: Default::default(),
            wires: FxHashMap::default(),
            flaws: FxHashMap::default(),
            leaders: vec![None; layout.shards.len()],
            members: layout.shards.iter().map(|shard| Roster::first(shard.founders.clone())).collect(),
            settings,
            agenda: Agenda::new(),
            history: History::default(),
            coverage: Coverage::default(),
            responses: vec![],
            awaited_orders: BTreeMap::new(),
            digest: (narration == Narration::Digest).then(|| Digest::new(seed)),
            is_lost: |_| false,
            allocations_so_far: || 0,
            throttled: Throttled::default(),
            last_voted_for: None,
            last_invited: None,
            furthest_pull: 0,
            promotions: vec![],
            now: 0,
            last_late_call: 0,
            last_straggler: 0,
            is_init_running: false,
            conditions,
            layout,
            application,
            narration,
            dice,
        };
        cluster.layout.node_ids().for_each(|node| cluster.restart(node));
        cluster.start_missing_workers();
        cluster.init();
        cluster
    }

    /// Virtual time since the start.
    pub fn now(&self) -> Micros {
        self.now
    }

    /// The build that was deployed last.
    pub(crate) fn application(&self) -> &Application {
        &self.application
    }

    /// With all growth so far.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// What every node runs with.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// All that has been seen so far.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Every node, up or down.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.layout.node_ids().collect()
    }

    /// The node on which the shard's newest incarnation began to serve. It may have died since.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.leaders[usize::from(shard.0)].map(|(_, node)| node)
    }

    /// The shard's [members](Self::members) other than its leader.
    pub fn followers(&self, shard: ShardId) -> Vec<NodeId> {
        self.members(shard).into_iter().filter(|&member| Some(member) != self.leader(shard)).collect()
    }

    /// Ends every fault, and starts every node that is down.
    pub fn mend_everything(&mut self) {
        self.conditions = self.conditions.healed();
        self.lose_messages(|_| false);
        let nodes = self.nodes();
        self.set_links(&nodes, &nodes, Link::Open);
        self.flaws.clear();
        for node in nodes {
            self.crash_on(node, None);
            self.set_handicap(node, None);
            self.set_disk_full(node, false);
            self.set_reads_failing(node, false);
            self.release_flushes(node);
            self.release_outside_calls(node);
            self.resume(node);
            self.finish_leaving(node);
            self.supervise(node);
            self.restart(node);
        }
        self.mend_workers();
    }

    /// Lets this much virtual time pass.
    pub fn run_for(&mut self, span: Micros) {
        self.run_until(span, |_| false);
    }

    /// Runs until `done`, which is asked whenever the history has grown, and says whether that came within `span`.
    pub fn run_until(&mut self, span: Micros, mut done: impl FnMut(&Cluster) -> bool) -> bool {
        let limit = self.now + span;
        let mut asked_at = None;
        loop {
            if asked_at.replace(self.history.len()) != Some(self.history.len()) && done(self) {
                return true;
            }
            let Some((at, due)) = self.agenda.take_due(limit) else {
                self.now = limit;
                return false;
            };
            self.now = at;
            self.carry_on(due);
        }
    }

    fn carry_on(&mut self, due: Due) {
        match due {
            Due::Arrival(packet) => self.arrive(packet),
            Due::Init(turn) => self.order_init(turn),
            Due::Worker(worker, news) => self.reach_worker(worker, news),
            Due::WorkerDeath(worker) => self.kill_worker(worker),
            Due::WorkerRestart => self.start_missing_workers(),
            Due::Departure(from, to) => self.depart(from, to),
            Due::Sent(from, to, class) => self.end_sending(from, to, class),
            Due::OutsideArrival(call) => self.arrive_outside(call),
            Due::Input(boot_id, input) if self.is_current(boot_id) => self.give(boot_id.node, input),
            Due::Poll(boot_id, thread) if self.is_current(boot_id) => self.poll(boot_id, thread),
            Due::FlushEnd(boot_id, number) if self.is_current(boot_id) => self.end_flush(boot_id.node, number),
            Due::Apply(boot_id, batch) if self.is_current(boot_id) => {
                let before = (self.allocations_so_far)();
                tidewater_protocol::Applier::new(Box::new(self.host(boot_id.node).disk.store.clone())).apply(batch);
                self.count_allocations(boot_id.node, before);
            }
            Due::StoreApply(boot_id, shard) if self.is_current(boot_id) => self.apply_store_change(boot_id, shard),
            Due::Fetched(boot_id, shard, ticket) if self.is_current(boot_id) => {
                self.give(boot_id.node, Input::Fetched { shard, ticket })
            }
            Due::StoreSync(boot_id, shard) if self.is_current(boot_id) => self.sync_store_change(boot_id, shard),
            _ => {}
        }
    }

    fn observe(&mut self, node: NodeId, observation: Observation) {
        self.narrate_observation(node, &observation);
        assert!(self.history.len() < LONGEST_HISTORY, "the cluster is going round in circles");
        self.history.push(self.now, node, observation);
    }

    fn host(&self, node: NodeId) -> &Host {
        &self.hosts[usize::from(node.0)]
    }

    fn host_mut(&mut self, node: NodeId) -> &mut Host {
        &mut self.hosts[usize::from(node.0)]
    }
}
