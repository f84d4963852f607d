//! A change of price that its ingress gave up on, and that arrives after a later one was confirmed.

use std::sync::Arc;

use skylark::{
    order::{Order, Seating},
    wire::Stock,
    workflows::{
        checkout::CHECKOUT,
        inventory::{Kind, PUT_IN_TURN, PUT_STOCK, StockChange, TAKE_TURN},
    },
};
use tidewater_protocol::{Layout, Settings, Until, Value, Workflow};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Response, narration, value};

use crate::gateway::Gateway;

fn run<In: Value, Out: Value>(cluster: &mut Cluster, workflow: &Workflow<In, Out>, id: &str, input: &In) -> Out {
    let response = cluster.insist(&workflow.start(cluster.layout(), id, input, Until::Ended)).unwrap();
    let Response::Ended { outcome: Ok(output), .. } = response else { panic!("{id} got {response:?}") };
    value::decode(&output).unwrap()
}

#[test]
fn a_try_that_was_given_up_does_not_overwrite_a_later_price() {
    // With one later change, it is the price with which the item went on sale that must hold.
    for later_changes in [1, 2] {
        let machines = ["m0", "m1", "m2"].map(String::from);
        let cluster = &mut Cluster::start(Blueprint {
            seed: 1,
            layout: Arc::new(Layout::plan(&machines, &skylark::layout::plan(2)).unwrap()),
            application: Arc::new(skylark::application(Gateway::default())),
            settings: Settings::default(),
            conditions: Conditions::default(),
            narration: narration(),
        });
        for kind in [Kind::Flight, Kind::Hotel, Kind::Car] {
            let change = |price| StockChange { kind, id: "x".into(), stock: Stock { capacity: 10, price } };
            let turn = run(cluster, &TAKE_TURN, &format!("{kind:?}"), &change(1));
            (0..later_changes).for_each(|number| run(cluster, &PUT_STOCK, &format!("{kind:?}{number}"), &change(900)));
            run(cluster, &PUT_IN_TURN, &format!("{kind:?}"), &(change(1), turn));
        }

        let (traveler, card, flight, item) = ("t".into(), "c".into(), "x".into(), || Some("x".into()));
        let order = Order { traveler, card, flight, seats: Seating::Any(1), hotel: item(), car: item(), points: 0 };
        assert_eq!(run(cluster, &CHECKOUT, "trip", &order).result.unwrap().amount, 3 * 900);
    }
}
