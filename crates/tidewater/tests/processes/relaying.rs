//! A cluster whose nodes reach one another by way of relays.

use nix::sys::signal::Signal::{SIGKILL, SIGSTOP};
use tidewater::{ClusterInfo, http::reports::CountersReport};

use crate::harness::*;

pub fn orders_go_through_relays_and_around_a_paused_or_dead_one() {
    orders_go_around_a_paused_or_dead_relay("--direct-links 0");
}

pub fn orders_go_over_trunks_on_a_budget_and_around_a_paused_or_dead_porter() {
    orders_go_around_a_paused_or_dead_relay("--trunks --write-budget 200");
}

fn orders_go_around_a_paused_or_dead_relay(flags: &str) {
    for fault in [SIGSTOP, SIGKILL] {
        let site = Site::new();
        let (_up, info) = site.up(&format!("--machines 5 --shards orders=3,stock=10 {flags} --no-restart"));
        let place_orders = |batch: &str| {
            (0..20).for_each(|number| assert_eq!(ask(&info, "PUT", &format!("/orders/{batch}-{number}")), "sent"));
        };
        place_orders("before");
        signal(node(&info, &busiest_relay(&info)).pid, fault);
        place_orders("after");

        let taken: Vec<String> = serde_json::from_str(&ask(&info, "GET", "/taken")).unwrap();
        assert_eq!(taken.len(), 40);
    }
}

/// Other than the ingress that the test talks to.
fn busiest_relay(info: &ClusterInfo) -> String {
    let CountersReport { nodes } = serde_json::from_str(&ask(info, "GET", "/v1/counters")).unwrap();
    let relays = nodes.into_iter().filter_map(|(name, counters)| Some((counters?.messages_relayed, name)));
    let (relayed, name) = relays.filter(|(_, name)| name != "orders-0").max().unwrap();
    assert!(relayed > 0, "nothing was relayed");
    name
}
