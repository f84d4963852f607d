//! A small, healthy cluster for a story to play out on.

use std::collections::BTreeMap;

use tidewater_protocol::{
    Action, Application, Event, Failure, HandlerId, Layout, Micros, Point, Response, RunOrder, RunReport, ServicePlan,
    Settings, Trace, Until, Value, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, narration, value};

pub fn start(application: Application, settings: Settings) -> Cluster {
    Cluster::start(blueprint(application, settings))
}

/// For the tests of what a step's defect says, and of what its run does about it.
pub fn failing_on_defects() -> Settings {
    Settings { fails_on_defects: true, ..Settings::default() }
}

pub fn blueprint(application: Application, settings: Settings) -> Blueprint {
    let plan = |name: &&str| ServicePlan { name: name.to_string(), shards: 1, nodes: 3, beside: None };
    let services: Vec<_> = application.services().iter().map(plan).collect();
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap().into();
    let (application, conditions) = (application.into(), Conditions::default());
    Blueprint { seed: 1, layout, application, settings, conditions, narration: narration() }
}

/// For tests of what a shard holds in memory, in which sleepers stand for runs that cannot leave it.
pub fn without_eviction() -> Settings {
    Settings { evict_after: Micros::MAX, ..Settings::default() }
}

/// The most results of this handler that runs have held at once, before they ended or were evicted.
pub fn most_held_at_once(cluster: &Cluster, sought: HandlerId, least_bytes: usize) -> usize {
    let (mut held, mut most) = (BTreeMap::new(), 0);
    for (_, event) in cluster.history().events(0) {
        match event {
            Event::Trace(Trace::Evicted(run)) => _ = held.remove(run),
            Event::Trace(Trace::Acted { action, .. }) => match &**action {
                Action::Advance { run, ending: Some(_), .. } => _ = held.remove(run),
                Action::Step { step, handler, transcript, .. }
                    if *handler == sought && transcript.outcome.as_ref().is_ok_and(|it| it.len() >= least_bytes) =>
                {
                    *held.entry(step.run).or_insert(0) += 1;
                    most = most.max(held.values().sum());
                }
                _ => {}
            },
            _ => {}
        }
    }
    most
}

pub fn cut_power(cluster: &mut Cluster) {
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
}

/// Where each run of this handler was logged.
pub fn points_of(cluster: &Cluster, sought: HandlerId) -> Vec<Point> {
    let point = |(_, event): (_, &Event)| {
        let Event::Trace(Trace::Acted { point, action, .. }) = event else { return None };
        matches!(**action, Action::Step { handler, .. } if handler == sought).then_some(*point)
    };
    cluster.history().events(0).filter_map(point).collect()
}

/// One workflow, by its id.
pub struct Role<Input, Output>(pub Workflow<Input, Output>, pub &'static str);

impl<Input: Value, Output: Value> Role<Input, Output> {
    pub fn start(&self, cluster: &mut Cluster, input: &Input) -> Response {
        cluster.insist(&self.0.start(cluster.layout(), self.1, input, Until::Accepted)).unwrap()
    }

    pub fn poll(&self, cluster: &mut Cluster) -> Response {
        cluster.insist(&self.0.look(cluster.layout(), self.1, Until::Accepted)).unwrap()
    }

    pub fn order(&self, cluster: &mut Cluster, order: RunOrder) -> Response {
        cluster.insist(&self.0.order(cluster.layout(), self.1, order)).unwrap()
    }

    pub fn describe(&self, cluster: &mut Cluster) -> RunReport {
        let Response::Runs { mut runs, .. } = self.order(cluster, RunOrder::Describe) else { panic!("it is not live") };
        runs.remove(0)
    }

    pub fn result(&self, cluster: &mut Cluster) -> Result<Output, Failure> {
        match cluster.insist(&self.0.look(cluster.layout(), self.1, Until::Ended)).unwrap() {
            Response::Ended { outcome, .. } => outcome.map(|bytes| value::decode(&bytes).unwrap()),
            other => panic!("{} has not ended: {other:?}", self.1),
        }
    }
}
