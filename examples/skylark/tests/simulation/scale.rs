//! The work of one node, in clusters of growing size: idle, at a fixed rate for each instance, and through a failure.
//!
//!     cargo test --release -p skylark --features slow --test simulation scale -- --include-ignored --nocapture

use std::sync::Arc;

use skylark::{
    order::{Order, Seating},
    wire::{Id, Stock},
    workflows::{
        checkout::CHECKOUT,
        inventory::{Kind, PUT_STOCK, StockChange},
    },
};
use tidewater::{Layout, ServicePlan, Until};
use tidewater_protocol::{Event, MILLISECOND, Micros, SECOND, Settings};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Dice, Request, Response, Ticket, narration};

use crate::{gateway::Gateway, travelers::name};

/// Checkouts a second for each instance, which makes 3,000 at 400 instances.
const RATE: f64 = 7.5;
const PHASE: Micros = 3 * SECOND;
const STRIDE: Micros = 10 * MILLISECOND;

/// In a larger cluster fewer messages find company on their way, until each goes alone.
const LEVEL: f64 = 1.5;

#[test]
fn a_node_works_about_as_hard_among_400_instances_as_among_40() {
    assert_level(&[40, 400]);
}

#[test]
#[ignore = "takes minutes and several gigabytes"]
fn a_node_works_about_as_hard_among_4_000_instances_as_among_400() {
    assert_level(&[400, 4_000]);
}

fn assert_level(sizes: &[usize; 2]) {
    println!("instances phase   for a node and a second:   turns  messages     bytes");
    let [small, large] = sizes.map(|instances| Trial::new(instances).run());
    for ((phase, small), (_, large)) in small.into_iter().zip(large) {
        let is_level = small.iter().zip(large).all(|(small, large)| large < LEVEL * small);
        assert!(is_level, "{phase}: turns, messages and bytes grew from {small:.0?} to {large:.0?}");
    }
}

struct Trial {
    cluster: Cluster,
    layout: Arc<Layout>,
    dice: Dice,
    instances: usize,
    tickets: Vec<Ticket>,
    elections: usize,
}

impl Trial {
    fn new(instances: usize) -> Trial {
        let machines: Vec<_> = (0..instances / 5).map(|number| format!("m{number}")).collect();
        let widen = |service| ServicePlan { shards: instances / 10, nodes: instances / 10, ..service };
        let services: Vec<_> = skylark::layout::plan(2).into_iter().map(widen).collect();
        let layout = Arc::new(Layout::plan(&machines, &services).unwrap());
        let cluster = Cluster::start(Blueprint {
            seed: 1,
            layout: layout.clone(),
            application: Arc::new(skylark::application(Gateway::default())),
            settings: Settings::default(),
            conditions: Conditions::default(),
            narration: narration(),
        });
        Trial { cluster, layout, dice: Dice::new(1), instances, tickets: vec![], elections: 0 }
    }

    fn run(mut self) -> Vec<(&'static str, [f64; 3])> {
        let mut phases = vec![self.measure("starting", 0.0), self.measure("idle", 0.0)];
        assert_eq!(self.elections, self.layout.shards.len(), "each shard has had one leader");
        self.stock_up();
        self.pass(PHASE, RATE);
        phases.push(self.measure("loaded", RATE));

        let led = self.fail_a_machine();
        phases.push(self.measure("a machine lost", RATE));
        self.pass(SECOND, 0.0);
        assert_eq!(self.elections, self.layout.shards.len() + led, "only the lost leaders were replaced");
        let has_ended =
            |&ticket: &Ticket| matches!(self.cluster.response(ticket), Some(Response::Ended { outcome: Ok(_), .. }));
        assert!(self.tickets.iter().all(has_ended), "a workflow is stuck");
        phases
    }

    /// The mean node's turns, messages and bytes in a second.
    fn measure(&mut self, phase: &'static str, rate: f64) -> (&'static str, [f64; 3]) {
        self.cluster.take_work();
        self.pass(PHASE, rate);
        // The coordinator's nodes come first. Theirs is the one job that follows the size of the cluster.
        let work = self.cluster.take_work().split_off(3);
        let totals = work.iter().fold([0; 3], |[a, b, c], work| [a + work.turns, b + work.messages, c + work.bytes]);
        let means @ [turns, messages, bytes] = totals.map(|total| (total * SECOND / PHASE) as f64 / work.len() as f64);
        println!("{:9} {phase:<32}{turns:8.0}{messages:10.0}{bytes:10.0}", self.instances);
        (phase, means)
    }

    fn pass(&mut self, span: Micros, rate: f64) {
        let arrivals = (rate * self.instances as f64 * STRIDE as f64 / SECOND as f64) as u64;
        for _ in 0..span / STRIDE {
            let began = self.cluster.now();
            for arrival in 0..arrivals {
                self.cluster.run_for(began + arrival * STRIDE / arrivals - self.cluster.now());
                self.check_out();
            }
            self.cluster.run_for(began + STRIDE - self.cluster.now());
            let history = self.cluster.take_history();
            self.elections += history.events(0).filter(|(_, event)| matches!(event, Event::Leading { .. })).count();
        }
    }

    fn stock_up(&mut self) {
        for (number, kind) in (0..self.instances).flat_map(|it| [Kind::Flight, Kind::Hotel, Kind::Car].map(|k| (it, k)))
        {
            let change = StockChange { kind, id: name(number), stock: Stock { capacity: 10_000, price: 100 } };
            self.submit(PUT_STOCK.start(&self.layout, &self.next_id(), &change, Until::Ended));
        }
        self.pass(SECOND / 2, 0.0);
    }

    fn check_out(&mut self) {
        let (id, mut item) = (self.next_id(), || name(self.dice.below(self.instances)));
        let (flight, hotel, car, seats) = (item(), Some(item()), Some(item()), Seating::Any(1));
        let order = Order { traveler: id.clone(), card: id.clone(), flight, seats, hotel, car, points: 10 };
        self.submit(CHECKOUT.start(&self.layout, &id, &order, Until::Ended));
    }

    /// All of one length, so that a cluster that has seen more does not send more bytes.
    fn next_id(&self) -> Id {
        format!("k{:08}", self.tickets.len()).into()
    }

    fn submit(&mut self, request: Request) {
        let Request::Shard(home, _) = request else { unreachable!("a workflow starts on a shard") };
        self.tickets.push(self.cluster.submit(self.cluster.leader(home).unwrap(), request));
    }

    /// One with no ingress, so that no client has to ask again. Gives the number of shards that it led.
    fn fail_a_machine(&mut self) -> usize {
        let layout = self.layout.clone();
        let nodes_on = |machine| layout.node_ids().filter(|&node| layout.node(node).machine == machine).collect();
        let mut machines = (0..layout.machines.len()).map(nodes_on);
        let nodes: Vec<_> =
            machines.find(|nodes: &Vec<_>| nodes.iter().all(|&it| layout.node(it).service > Some(1))).unwrap();
        nodes.iter().for_each(|&node| self.cluster.crash(node));
        layout.shard_ids().filter(|&shard| nodes.contains(&self.cluster.leader(shard).unwrap())).count()
    }
}
