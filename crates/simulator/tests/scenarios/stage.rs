//! A healthy cluster with one shard in each service, and words for telling stories about it.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
};

use tidewater_protocol::{
    Action, Event, Layout, MILLISECOND, Micros, NodeId, NotOverridden, Outcome, Point, Request, Restoration, SECOND,
    ServicePlan, Settings, ShardId, ShardRequest, ShardStatus, Trace, Until,
};
use tidewater_simulator::{
    Backup, Blueprint, Cluster, Conditions, Link, Response, Ticket, check,
    generated::{self, Operation, SERVICES, Task, WORKFLOW, Witness},
    narration,
};

pub const HOME: ShardId = ShardId(1);
pub const ALPHA: ShardId = ShardId(2);
pub const BETA: ShardId = ShardId(3);
pub const GAMMA: ShardId = ShardId(4);

/// Enough for a chain to run from end to end, and too little for a flush.
pub const A_MOMENT: Micros = 2 * MILLISECOND;

pub struct Stage {
    cluster: Cluster,
    pub outside: Witness,
    /// The node that clients talk to. Unless nodes are shared, it holds no replica.
    pub ingress: NodeId,
}

pub fn step(shard: ShardId, operations: impl Into<Vec<Operation>>) -> Task {
    Task { service: usize::from(shard.0) - 1, operations: operations.into(), ..Task::default() }
}

pub fn effect(shard: ShardId) -> Task {
    Task { calls_outside: true, ..step(shard, []) }
}

impl Stage {
    pub fn new() -> Stage {
        Stage::with(Settings::default())
    }

    /// A replica that is gone for a second is replaced.
    pub fn quick_to_replace() -> Stage {
        Stage::with(Settings { replace_after: SECOND, ..Settings::default() })
    }

    /// Each service has six nodes on six machines, of which three are spare.
    pub fn with(settings: Settings) -> Stage {
        Stage::laid_out(6, 6, Conditions::default(), settings)
    }

    /// Each service has three nodes, on the same three machines.
    pub fn on_three_machines() -> Stage {
        Stage::laid_out(3, 3, Conditions::default(), Settings::default())
    }

    /// Each machine has one node, with this many threads.
    pub fn on_shared_nodes(machines: usize, threads: u64, settings: Settings) -> Stage {
        Stage::laid_out(machines, 0, Conditions { threads: (threads, threads), ..Conditions::default() }, settings)
    }

    pub fn laid_out(machines: usize, nodes: usize, conditions: Conditions, settings: Settings) -> Stage {
        let mut stage = Stage::just_started(machines, nodes, conditions, settings);
        stage.run_for(2 * SECOND);
        stage
    }

    /// No shard has been founded yet.
    pub fn just_started(machines: usize, nodes: usize, conditions: Conditions, settings: Settings) -> Stage {
        Stage::of_first_services(SERVICES.len(), (machines, nodes), conditions, settings)
    }

    /// Likewise, with only so many of the services, in the layout and in the build.
    pub fn of_first_services(
        count: usize,
        (machines, nodes): (usize, usize),
        conditions: Conditions,
        settings: Settings,
    ) -> Stage {
        let machines: Vec<String> = (0..machines).map(|number| format!("m{number}")).collect();
        let services = SERVICES.map(|name| ServicePlan { name: name.into(), shards: 1, nodes, beside: None });
        Stage::of_layout(Layout::plan(&machines, &services[..count]).unwrap(), conditions, settings)
    }

    /// Likewise, in any layout with one shard in each service.
    pub fn of_layout(layout: Layout, conditions: Conditions, settings: Settings) -> Stage {
        let (count, outside) = (layout.services.len() - 1, Witness::default());
        let ingress = layout.node_ids().max_by_key(|node| !layout.shards[count].founders.contains(node)).unwrap();
        let cluster = Cluster::start(Blueprint {
            seed: 1,
            layout: Arc::new(layout),
            application: Arc::new(generated::application(count, outside.clone())),
            conditions,
            narration: narration(),
            settings,
        });
        Stage { cluster, outside, ingress }
    }

    /// Goes on with a new cluster of the same layout. No shard has a leader yet.
    pub fn restore_from(&mut self, backup: &Backup, restoration: &Restoration, settings: Settings) {
        let application = Arc::new(generated::application(SERVICES.len(), self.outside.clone()));
        let (layout, conditions) = (self.layout().clone(), Conditions::default());
        let blueprint = Blueprint { seed: 2, layout, application, conditions, narration: narration(), settings };
        self.cluster = Cluster::restore(blueprint, backup, restoration);
    }

    /// Starts a workflow of one chain. Time stands still.
    pub fn start(&mut self, id: &str, chain: impl Into<Vec<Task>>) -> Ticket {
        self.ask(WORKFLOW.start(self.layout(), id, &vec![generated::Stage::Chain(chain.into())], Until::Ended))
    }

    pub fn poll(&mut self, id: &str) -> Ticket {
        self.ask(WORKFLOW.look(self.layout(), id, Until::Accepted))
    }

    pub fn ask(&mut self, request: Request) -> Ticket {
        self.cluster.submit(self.ingress, request)
    }

    /// What an operator would be told of the shard now.
    #[track_caller]
    pub fn status(&mut self, shard: ShardId) -> ShardStatus {
        let ticket = self.ask(Request::Inspect);
        self.until(|cluster| cluster.response(ticket).is_some());
        let Some(Response::Cluster(shards)) = self.response(ticket) else { panic!("the cluster was not inspected") };
        shards[usize::from(shard.0)].clone()
    }

    /// Gives the operator's order, and says whether it was passed on.
    #[track_caller]
    pub fn try_override(&mut self, shard: ShardId) -> Result<(), NotOverridden> {
        let ticket = self.ask(Request::Override(shard));
        self.until(|cluster| cluster.response(ticket).is_some());
        match self.response(ticket) {
            Some(Response::Done) => Ok(()),
            Some(Response::NotOverridden(why)) => Err(why.clone()),
            other => panic!("the order was not answered: {other:?}"),
        }
    }

    /// Waits for the workflow's outcome, and its count of rollbacks.
    #[track_caller]
    pub fn await_end(&mut self, ticket: Ticket) -> (Outcome, u32) {
        self.until(|cluster| cluster.response(ticket).is_some());
        match self.response(ticket) {
            Some(Response::Ended { outcome, rollbacks, .. }) => (outcome.clone(), *rollbacks),
            other => panic!("the workflow did not end: {other:?}"),
        }
    }

    #[track_caller]
    pub fn until(&mut self, done: impl FnMut(&Cluster) -> bool) {
        assert!(self.run_until(20 * SECOND, done), "the story cannot go on");
    }

    /// Runs until the next event that `is_awaited`.
    #[track_caller]
    pub fn await_event(&mut self, is_awaited: impl Fn(&Event) -> bool) {
        let mut seen = self.history().len();
        self.until(|cluster| {
            let first = std::mem::replace(&mut seen, cluster.history().len());
            cluster.history().events(first).any(|(_, event)| is_awaited(event))
        });
    }

    /// Runs until something that leaves no event, only this mark, next happens. A message sent then is still under way.
    #[track_caller]
    pub fn await_mark(&mut self, mark: &'static str) {
        let (before, deadline) = (self.coverage.count(mark), self.now() + 20 * SECOND);
        while self.coverage.count(mark) == before {
            assert!(self.now() < deadline, "the story cannot go on");
            let latency = self.conditions.latency;
            self.run_for(latency / 2);
        }
    }

    #[track_caller]
    pub fn await_new_leader(&mut self, of: ShardId) {
        self.await_event(|event| matches!(event, Event::Leading { shard, .. } if *shard == of));
    }

    pub fn leader_of(&self, shard: ShardId) -> NodeId {
        self.leader(shard).unwrap()
    }

    /// From now on, nothing that the shard does is saved.
    pub fn stall_disks(&mut self, shard: ShardId) {
        self.members(shard).into_iter().for_each(|node| self.hold_flushes(node));
    }

    pub fn unstall_disks(&mut self, shard: ShardId) {
        self.members(shard).into_iter().for_each(|node| self.release_flushes(node));
    }

    /// Crashes all the shard's replicas at once, and starts them again.
    pub fn cut_power(&mut self, shard: ShardId) {
        self.members(shard).into_iter().for_each(|node| self.crash(node));
        self.unstall_disks(shard);
        self.members(shard).into_iter().for_each(|node| self.restart(node));
    }

    /// Crashes a replica, and waits until another has settled into its place.
    #[track_caller]
    pub fn lose_for_good(&mut self, shard: ShardId, node: NodeId) {
        self.crash(node);
        self.until(|cluster| !cluster.members(shard).contains(&node));
        self.run_for(2 * SECOND);
    }

    #[track_caller]
    pub fn decommission(&mut self, nodes: Vec<NodeId>) {
        let request = Request::Shard(ShardId::COORDINATOR, ShardRequest::Decommission { nodes });
        let is_done = (0..100).any(|_| self.insist(&request) == Ok(Response::Done));
        assert!(is_done, "the story cannot go on");
    }

    pub fn set_link(&mut self, from: ShardId, to: ShardId, link: Link) {
        let (senders, receivers) = (self.members(from), self.members(to));
        self.set_links(&senders, &receivers, link);
    }

    /// The point of each run of a handler on the shard, lost and discarded ones too.
    pub fn steps_on(&self, shard: ShardId) -> Vec<Point> {
        self.points_on(shard, |trace| match trace {
            Trace::Acted { point, action, .. } if matches!(**action, Action::Step { .. }) => Some(*point),
            _ => None,
        })
    }

    pub fn settled_on(&self, shard: ShardId) -> Vec<Point> {
        self.points_on(shard, |trace| if let Trace::Settled { point, .. } = trace { Some(*point) } else { None })
    }

    pub fn discarded_on(&self, shard: ShardId) -> Vec<Point> {
        self.points_on(shard, |trace| if let Trace::Discarded { point, .. } = trace { Some(*point) } else { None })
    }

    /// How many replicas have committed the point.
    pub fn commits_of(&self, point: Point) -> usize {
        self.points_on(point.shard, |trace| (*trace == Trace::Committed(point)).then_some(point)).len()
    }

    /// How many leaders have served the shard.
    pub fn reigns_of(&self, of: ShardId) -> usize {
        let events = self.history().events(0);
        events.filter(|(_, event)| matches!(event, Event::Leading { shard, .. } if *shard == of)).count()
    }

    fn points_on(&self, shard: ShardId, point_of: impl Fn(&Trace) -> Option<Point>) -> Vec<Point> {
        let traced = |(_, event): (_, &Event)| if let Event::Trace(trace) = event { point_of(trace) } else { None };
        self.history().events(0).filter_map(traced).filter(|point| point.shard == shard).collect()
    }

    #[track_caller]
    pub fn heal_and_check_every_promise(&mut self) {
        self.mend_everything();
        self.come_to_rest().unwrap();
        assert_eq!(check(self), []);
        self.outside.audit(self.history()).unwrap();
    }
}

impl Deref for Stage {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
