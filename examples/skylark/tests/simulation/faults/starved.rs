//! Machines whose hosts are crowded, so that each is stopped for some milliseconds at a time, and now and then for long.

use std::collections::BTreeMap;

use tidewater::NodeId;
use tidewater_protocol::{MILLISECOND, Micros, SECOND};
use tidewater_simulator::Dice;

use super::peak::Peak;

/// How a host treats one machine.
#[derive(Clone, Copy)]
struct Crowding {
    /// The mean time between two stops.
    gap: Micros,
    /// Stops follow a Pareto distribution of this scale: one in a hundred is ten times as long.
    shortest_stop: Micros,
}

const QUIET: Crowding = Crowding { gap: 200 * MILLISECOND, shortest_stop: MILLISECOND };
const CROWDED: Crowding = Crowding { gap: 50 * MILLISECOND, shortest_stop: 6 * MILLISECOND };
const STARVED: Crowding = Crowding { gap: 20 * MILLISECOND, shortest_stop: 15 * MILLISECOND };

/// The cluster, and when each machine is next stopped or resumed.
struct Hosts {
    peak: Peak,
    dice: Dice,
    next_change: BTreeMap<NodeId, (Micros, bool)>,
}

impl Hosts {
    fn new(machines: usize, seed: u64) -> Hosts {
        let peak = Peak::with_shared_shards(machines, 1, seed);
        let next_change = peak.nodes().into_iter().map(|node| (node, (0, false))).collect();
        Hosts { peak, dice: Dice::new(seed), next_change }
    }

    /// Gives the number of changes of leader.
    fn run(&mut self, seconds: u64, crowding: impl Fn(NodeId, Micros) -> Crowding) -> usize {
        let (before, end) = (self.peak.changes_of_leader, self.peak.now() + seconds * SECOND);
        while self.peak.now() < end {
            let now = self.peak.now();
            for (&node, (due, is_stopped)) in self.next_change.iter_mut().filter(|(_, (due, _))| *due <= now) {
                let Crowding { gap, shortest_stop } = crowding(node, now);
                let chance = self.dice.within(1..=10_000u64) as f64 / 10_000.0;
                let span = if *is_stopped { gap as f64 * -chance.ln() } else { shortest_stop as f64 / chance.sqrt() };
                (*due, *is_stopped) = (now + span as Micros, !*is_stopped);
                if *is_stopped { self.peak.pause(node) } else { self.peak.resume(node) }
            }
            // A tenth of the usual load keeps every node pinging.
            if (now / MILLISECOND).is_multiple_of(10) {
                self.peak.pass(MILLISECOND);
            } else {
                self.peak.run_for(MILLISECOND);
            }
        }
        self.peak.changes_of_leader - before
    }
}

/// Each machine is starved for two seconds in twelve, at a time of its own.
fn in_bursts(node: NodeId, now: Micros) -> Crowding {
    if (now / SECOND + 5 * u64::from(node.0)) % 12 < 2 { STARVED } else { CROWDED }
}

/// The first machine of each copyset is always starved.
fn one_in_three(others: Crowding) -> impl Fn(NodeId, Micros) -> Crowding {
    move |node, _| if node.0 % 3 == 0 { STARVED } else { others }
}

#[test]
fn leaders_stay_when_every_machine_is_starved_in_its_turn() {
    let mut hosts = Hosts::new(6, 1);
    hosts.run(12, in_bursts);
    let changes = hosts.run(48, in_bursts);
    assert!(changes <= 4, "{changes} changes of leader");
}

#[test]
fn a_machine_that_stays_starved_hands_over_once_and_is_not_tried_again() {
    for others in [QUIET, CROWDED] {
        let mut hosts = Hosts::new(6, 1);
        hosts.run(30, one_in_three(others));
        let changes = hosts.run(30, one_in_three(others));
        assert_eq!([0, 3].map(|node| hosts.peak.led_by(NodeId(node)).len()), [0, 0]);
        assert!(changes <= 2, "{changes} changes of leader");
    }
}

#[test]
#[ignore = "prints the table in journal/placement.md, which takes minutes"]
fn changes_of_leader_on_crowded_hosts() {
    type Pattern<'a> = &'a dyn Fn(NodeId, Micros) -> Crowding;
    let hosts: [(&str, Pattern); 5] = [
        ("all crowded", &|_, _| CROWDED),
        ("starved in bursts", &in_bursts),
        ("one in three starved, the rest crowded", &one_in_three(CROWDED)),
        ("one in three starved, the rest quiet", &one_in_three(QUIET)),
        ("one in three crowded, the rest quiet", &|node, _| if node.0 % 3 == 0 { CROWDED } else { QUIET }),
    ];
    for (name, crowding) in hosts {
        let runs = (1..=3).map(|seed| {
            let mut hosts = Hosts::new(24, seed);
            let changes = [10, 60].map(|seconds| hosts.run(seconds, crowding));
            let idle = hosts.peak.nodes().into_iter().filter(|&node| hosts.peak.led_by(node).is_empty()).count();
            format!("{} + {} ({idle} lead nothing)", changes[0], changes[1])
        });
        println!("{name}: {}", runs.collect::<Vec<_>>().join("; "));
    }
}
