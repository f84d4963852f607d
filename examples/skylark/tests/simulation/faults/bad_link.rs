//! One bad link between two well machines is gone round, and nothing else is.

use tidewater::NodeId;
use tidewater_protocol::{MILLISECOND, Micros, SECOND, Settings};
use tidewater_simulator::{Flaw, Handicap};

use super::{DELAY, STARVED, peak::Peak};

impl Peak {
    /// A machine that is home to checkouts, and one of its own copyset or of another.
    fn busy_link(&self, share_shards: bool) -> (NodeId, NodeId) {
        let leaders =
            |service| self.layout().service(service).unwrap().shards.iter().map(|&it| self.leader(it).unwrap());
        let homes = leaders(skylark::workflows::SERVICE);
        let mut pairs = homes.flat_map(|home| self.others(home).into_iter().map(move |other| (home, other)));
        pairs.find(|&(home, other)| self.members(self.led_by(home)[0]).contains(&other) == share_shards).unwrap()
    }

    fn p99_of_next(&mut self, span: Micros) -> Micros {
        let began = self.now();
        self.pass(span);
        self.cost_since(began).p99
    }
}

/// Twice in a row, clients must notice nothing from two seconds after the link went bad until it is in use again.
fn is_gone_round(machines: usize, share_shards: bool, flaw: Flaw, is_one_way: bool) {
    let mut peak = Peak::on(machines, 1, Settings::default());
    let ((one, other), usual, began) = (peak.busy_link(share_shards), peak.p99_of_next(0), peak.now());
    for _ in 0..2 {
        peak.set_flaw(one, other, Some(flaw));
        peak.set_flaw(other, one, Some(flaw).filter(|_| !is_one_way));
        peak.pass(2 * SECOND);
        let during = peak.p99_of_next(0);
        assert!(peak.detours.contains_key(&(one, other)), "{:?}", peak.detours);
        peak.mend_everything();
        let afterwards = peak.p99_of_next(3 * SECOND);
        println!("{machines} machines, {flaw:?}: p99 {usual} µs, then {during}, and {afterwards} through the mending");
        assert!(during.max(afterwards) <= usual * 3 / 2 && peak.detours.is_empty(), "{:?}", peak.detours);
    }
    let cost = peak.cost_since(began);
    assert_eq!((cost.refused, cost.unresolved, peak.changes_of_leader), (0, 0, 0));
}

#[test]
fn a_link_is_cut_between_two_of_three_machines() {
    is_gone_round(3, true, Flaw::Cut, false);
}

#[test]
fn a_link_is_cut_between_two_copysets() {
    is_gone_round(10, false, Flaw::Cut, false);
}

#[test]
fn a_link_is_cut_one_way() {
    is_gone_round(6, true, Flaw::Cut, true);
}

#[test]
fn a_link_is_slow() {
    is_gone_round(6, true, Flaw::Delay(100 * MILLISECOND), true);
}

#[test]
fn a_link_loses_many_packets() {
    is_gone_round(6, false, Flaw::Loss(0.3), false);
}

#[test]
fn a_relay_that_cannot_reach_the_far_end_any_more_is_replaced() {
    let mut peak = Peak::new();
    let ((one, other), usual) = (peak.busy_link(false), peak.p99_of_next(0));
    peak.set_flaw_between(one, other, Some(Flaw::Cut));
    peak.pass(SECOND);
    let relay = peak.detours[&(one, other)];
    peak.set_flaw_between(relay, other, Some(Flaw::Cut));
    peak.pass(2 * SECOND);
    assert!(peak.p99_of_next(0) <= usual * 3 / 2 && peak.detours[&(one, other)] != relay);
}

#[test]
fn no_link_is_blamed_for_a_machine_that_is_dead_or_slow() {
    let harms: [fn(&mut Peak, NodeId); 4] = [
        |peak, victim| peak.crash(victim),
        |peak, victim| peak.pause(victim),
        |peak, victim| peak.set_handicap(victim, Some(STARVED)),
        |peak, victim| peak.set_handicap(victim, Some(DELAY)),
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let mut peak = Peak::new();
        let victim = peak.pick_victim();
        harm(&mut peak, victim);
        peak.pass(2 * SECOND);
        peak.mend_everything();
        peak.pass(SECOND);
        assert_eq!(peak.changes_of_route, 0, "harm {number}");
    }
}

#[test]
fn no_link_is_blamed_when_all_are_slow_and_uneven() {
    let mut peak = Peak::new();
    peak.conditions.jitter = 50 * MILLISECOND;
    for (number, node) in peak.nodes().into_iter().enumerate() {
        peak.set_handicap(node, Some(Handicap::Delay(number as u64 * 20 * MILLISECOND)));
    }
    peak.pass(5 * SECOND);
    assert_eq!(peak.changes_of_route, 0);
}

#[test]
fn a_link_that_often_seems_well_but_goes_on_losing_packets_is_tried_less_and_less_often() {
    let mut peak = Peak::new();
    let ((one, other), usual) = (peak.busy_link(false), peak.p99_of_next(0));
    peak.set_flaw_between(one, other, Some(Flaw::Loss(0.05)));
    peak.pass(2 * SECOND);
    assert!(peak.p99_of_next(28 * SECOND) <= usual * 3 / 2);
}

/// Its connections stall one at a time, and each then looks like a bad link.
#[test]
fn the_detours_round_a_machine_that_loses_packets_end_soon_after_its_fault() {
    let mut peak = Peak::new();
    let (victim, _) = peak.busy_link(true);
    peak.set_handicap(victim, Some(Handicap::Loss(0.05)));
    peak.pass(10 * SECOND);
    peak.mend_everything();
    peak.pass(3 * SECOND);
    assert!(peak.changes_of_route > 0 && peak.detours.is_empty(), "{:?}", peak.detours);
}

#[test]
fn no_link_is_blamed_when_every_machine_has_more_work_than_it_can_do() {
    let mut peak = Peak::new();
    for node in peak.nodes() {
        peak.set_handicap(node, Some(Handicap::CostlyWork(2 * MILLISECOND)));
    }
    peak.pass(3 * SECOND);
    assert_eq!(peak.changes_of_route, 0);
}
