//! Growing, draining and restarting a cluster that is at work: first with nothing else wrong, and then in a storm.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_protocol::{
    Action, Cause, Event, Growth, Layout, MILLISECOND, Micros, NodeId, OutsideKind, SECOND, ServicePlan, Settings,
    ShardId, ShardRequest, SplitStage, Trace,
};
use tidewater_simulator::{
    Blueprint, Cluster, Conditions, Dice, Observation, Request, Reshaped, Response, Workload, check,
    generated::Generated, narration, sweep,
};

/// A healthy cluster with a steady stream of requests.
struct Busy {
    cluster: Cluster,
    workload: Generated,
    dice: Dice,
    /// Nodes that clients stay away from, as they would from a closed ingress.
    closed: Vec<NodeId>,
}

/// For each service: nodes of its own, or none, so that all share one on each machine.
const NODES: [usize; 2] = [3, 0];

impl Busy {
    fn start(seed: u64, nodes: usize) -> Busy {
        let mut dice = Dice::new(seed);
        let workload = Generated::splittable(&mut dice);
        let application = workload.application();
        let plan = |name: &&str| ServicePlan { name: name.to_string(), shards: 2, nodes, beside: None };
        let services: Vec<_> = application.services().iter().map(plan).collect();
        let layout = Arc::new(Layout::plan(&["m0", "m1", "m2"].map(String::from), &services).unwrap());
        let application = Arc::new(application);
        let settings = Settings { fails_on_defects: Generated::FAILS_ON_DEFECTS, ..Settings::default() };
        let conditions = Conditions { threads: if nodes == 0 { (2, 4) } else { (1, 1) }, ..Conditions::default() };
        let blueprint = Blueprint { seed, layout, application, settings, conditions, narration: narration() };
        let mut busy = Busy { cluster: Cluster::start(blueprint), workload, dice, closed: vec![] };
        busy.cluster.run_for(2 * SECOND);
        busy.work_for(SECOND);
        busy
    }

    fn work_for(&mut self, span: Micros) {
        for _ in 0..span / (5 * MILLISECOND) {
            let open: Vec<_> = self.cluster.nodes().into_iter().filter(|node| !self.closed.contains(node)).collect();
            let request = self.workload.next_request(&mut self.dice, self.cluster.layout());
            self.cluster.submit(self.dice.pick(&open), request);
            self.cluster.run_for(5 * MILLISECOND);
        }
    }

    fn grow(&mut self, machines: &[&str], shards: usize) {
        let services = self.cluster.layout().services[1..].iter().map(|service| (service.name.clone(), shards));
        let (machines, shards) = (machines.iter().map(|name| name.to_string()).collect(), services.collect());
        self.cluster.grow(&Growth { machines, shards, ..Growth::default() }, NodeId(0)).unwrap();
    }

    fn nodes_on(&self, machine: usize) -> Vec<NodeId> {
        self.cluster.nodes().into_iter().filter(|&node| self.cluster.layout().node(node).machine == machine).collect()
    }

    fn splits_at(&self, wanted: SplitStage) -> usize {
        let events = self.cluster.history().events(0);
        events.filter(|(_, event)| matches!(event, Event::Split { stage, .. } if *stage == wanted)).count()
    }

    fn assert_no_harm_was_done(mut self) {
        let endings = self.cluster.come_to_rest().unwrap();
        self.workload.audit(&mut self.cluster, &endings).unwrap();
        assert_eq!(check(&mut self.cluster), []);
        assert_eq!(self.cluster.coverage.count("action lost"), 0);
        let (mut callers, mut arrived, mut killed) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for sighting in self.cluster.history().iter() {
            let is_harm = match &sighting.observation {
                Observation::Reported(Event::Trace(Trace::Discarded { .. })) => true,
                // A kill closes calls on purpose, which excuses only what comes after it.
                Observation::Reported(Event::Trace(Trace::Acted { action, .. })) => {
                    if let Action::Advance { run, cause: Cause::Kill, .. } = **action {
                        killed.insert(run);
                    }
                    false
                }
                Observation::Answered { response, .. } => matches!(response, Response::Unavailable(_)),
                Observation::CalledOutside(call) if call.kind == OutsideKind::Call => {
                    callers.insert(call.step, sighting.node);
                    false
                }
                Observation::ReachedOutside(step) => {
                    arrived.insert(*step);
                    false
                }
                // A successor asks for the answer to a call that has arrived, which closes nothing.
                Observation::CalledOutside(call) => {
                    let is_inherited = arrived.contains(&call.step) && callers.get(&call.step) != Some(&sighting.node);
                    !is_inherited && !killed.contains(&call.step.run)
                }
                _ => false,
            };
            assert!(!is_harm, "{sighting:?}");
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn shards_split_twice_over_and_no_request_fails_or_is_rolled_back() {
    for (seed, nodes) in (0..4).flat_map(|seed| NODES.map(|nodes| (seed, nodes))) {
        let mut busy = Busy::start(seed, nodes);
        let before = busy.cluster.layout().shards.len();
        busy.grow(&[], 7);
        busy.work_for(4 * SECOND);
        assert_eq!(busy.splits_at(SplitStage::Serving), busy.cluster.layout().shards.len() - before);
        busy.assert_no_harm_was_done();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_waits_for_a_slow_outside_call_and_its_keys_are_served_meanwhile() {
    let is_thawed = |seed, nodes| {
        let mut busy = Busy::start(seed, nodes);
        busy.cluster.nodes().into_iter().for_each(|node| busy.cluster.hold_outside_calls(node));
        busy.grow(&[], 4);
        busy.work_for(2 * SECOND);
        busy.cluster.nodes().into_iter().for_each(|node| busy.cluster.release_outside_calls(node));
        let is_thawed = busy.splits_at(SplitStage::Thawed) > 0;
        busy.assert_no_harm_was_done();
        is_thawed
    };
    for nodes in NODES {
        assert!((0..4).filter(|&seed| is_thawed(seed, nodes)).count() > 0, "no seed had a call under way");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_new_machine_takes_its_share_and_then_all_of_a_drained_one() {
    NODES.into_iter().for_each(|nodes| add_a_machine_and_drain_another(Busy::start(1, nodes)));
}

fn add_a_machine_and_drain_another(mut busy: Busy) {
    busy.grow(&["m3"], 2);
    busy.work_for(8 * SECOND);
    busy.cluster.submit(NodeId(0), Request::Rebalance);
    busy.work_for(SECOND);
    let layout = busy.cluster.layout().clone();
    for (id, shard) in layout.shard_ids().zip(&layout.shards) {
        assert_eq!(busy.cluster.leader(id), Some(shard.preferred[0]), "{}", shard.name);
        assert!(busy.cluster.members(id).iter().all(|member| shard.preferred.contains(member)), "{}", shard.name);
    }

    let nodes = busy.nodes_on(0);
    let drain = ShardRequest::Drain { nodes: nodes.clone(), drained: true };
    busy.cluster.submit(NodeId(0), Request::Shard(ShardId::COORDINATOR, drain));
    busy.work_for(4 * SECOND);
    assert!(layout.shard_ids().flat_map(|shard| busy.cluster.members(shard)).all(|member| !nodes.contains(&member)));
    busy.assert_no_harm_was_done();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn machines_that_hand_over_before_they_restart_lose_nothing() {
    NODES.into_iter().for_each(|nodes| restart_each_machine(Busy::start(2, nodes)));
}

fn restart_each_machine(mut busy: Busy) {
    for machine in 0..3 {
        let nodes = busy.nodes_on(machine);
        busy.closed.clone_from(&nodes);
        nodes.iter().for_each(|&node| busy.cluster.leave(node));
        busy.work_for(SECOND);
        nodes.iter().for_each(|&node| busy.cluster.kill(node));
        nodes.iter().for_each(|&node| busy.cluster.restart(node));
        busy.work_for(SECOND);
    }
    busy.assert_no_harm_was_done();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn every_promise_holds_when_faults_strike_in_the_middle_of_splits() {
    // Two of the paths below come about twice in a hundred seeds, and any change to the protocol draws them anew.
    let Some(coverage) = sweep::<Reshaped<Generated>>(0..400) else { return };
    for rare in ["split", "split resumed", "split thawed", "split released again", "split served again"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}
