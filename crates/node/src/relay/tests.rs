//! Relays joined by a network that delivers at once, and notes which links it would have needed.

use std::collections::{BTreeSet, VecDeque};

use super::*;
use crate::links::IDLE_AFTER;

const NODES: u16 = 100;
const LIMIT: usize = 4;

const ANN: NodeId = NodeId(12);
const BOB: NodeId = NodeId(57);
const CORNERS: [NodeId; 2] = [NodeId(17), NodeId(52)];

#[derive(Default)]
struct Network {
    sender: u16,
    under_way: VecDeque<(NodeId, NodeId, Envelope<u32>)>,
    paused: BTreeSet<NodeId>,
    cut: BTreeSet<(NodeId, NodeId)>,
    used: BTreeSet<(NodeId, NodeId)>,
}

impl Post<u32> for Network {
    fn post(&mut self, to: NodeId, envelope: Envelope<u32>) {
        let from = NodeId(self.sender);
        self.used.extend([(from, to), (to, from)]);
        if !self.paused.contains(&to) && !self.is_failing(to) {
            self.under_way.push_back((from, to, envelope));
        }
    }

    fn is_failing(&self, peer: NodeId) -> bool {
        self.cut.contains(&(NodeId(self.sender), peer))
    }

    fn hang_up(&mut self, peer: NodeId) {
        self.used.remove(&(NodeId(self.sender), peer));
        self.used.remove(&(peer, NodeId(self.sender)));
    }
}

struct Cluster {
    relays: Vec<Relay>,
    network: Network,
    now: Micros,
}

impl Cluster {
    fn with_limit(limit: usize) -> Cluster {
        Cluster::of(&crate::Network { direct_links: limit, trunks: false, write_budget: None })
    }

    fn with_trunks() -> Cluster {
        Cluster::of(&crate::Network { direct_links: 0, trunks: true, write_budget: None })
    }

    fn of(settings: &crate::Network) -> Cluster {
        let relays = (0..NODES).map(|node| with_machines(|machines| Relay::new(NodeId(node), settings, machines)));
        Cluster { relays: relays.collect(), network: Network::default(), now: 0 }
    }

    /// Says whether all of the messages arrived, in order and under their sender's name.
    fn delivers(&mut self, from: NodeId, to: NodeId) -> bool {
        self.network.sender = from.0;
        (1..=3).for_each(|number| self.relays[usize::from(from.0)].send(self.now, to, number, &mut self.network));
        let mut arrived = vec![];
        while let Some((peer, at, envelope)) = self.network.under_way.pop_front() {
            self.network.sender = at.0;
            let opened = self.relays[usize::from(at.0)].open(self.now, peer, envelope, &mut self.network);
            arrived.extend(opened.map(|(sender, number)| (sender, at, number)));
        }
        arrived == [1, 2, 3].map(|number| (from, to, number))
    }

    /// Gives the most links that any node is left with.
    fn all_talk_to_all(&mut self) -> usize {
        for (from, to) in (0..NODES).flat_map(|from| (0..NODES).map(move |to| (NodeId(from), NodeId(to)))) {
            assert!(from == to || self.delivers(from, to), "{from:?} to {to:?}");
        }
        (0..NODES).map(|node| self.network.used.iter().filter(|link| link.0.0 == node).count()).max().unwrap()
    }

    fn has_linked(&self, one: NodeId, other: NodeId) -> bool {
        self.network.used.contains(&(one, other))
    }
}

/// Twenty machines of five nodes.
fn machine_of(node: NodeId) -> u16 {
    node.0 % 20
}

fn with_machines<T>(make: impl FnOnce(&[&str]) -> T) -> T {
    let names: Vec<String> = (0..NODES).map(|node| machine_of(NodeId(node)).to_string()).collect();
    make(&names.iter().map(String::as_str).collect::<Vec<_>>())
}

fn porters() -> [NodeId; 2] {
    let trunks = with_machines(Trunks::between);
    let porters = [trunks.porter(ANN, BOB).unwrap(), trunks.porter(BOB, ANN).unwrap()];
    assert!(!porters.contains(&ANN) && !porters.contains(&BOB));
    porters
}

#[test]
fn when_all_talk_to_all_each_keeps_its_row_its_column_and_the_limit() {
    assert!(Cluster::with_limit(LIMIT).all_talk_to_all() <= 9 + 9 + LIMIT);
}

#[test]
fn a_cluster_within_the_limit_relays_nothing() {
    assert_eq!(Cluster::with_limit(NODES.into()).all_talk_to_all(), 99);
}

#[test]
fn a_place_that_has_fallen_idle_goes_to_another_peer() {
    let mut cluster = Cluster::with_limit(1);
    assert!(cluster.delivers(ANN, NodeId(99)) && cluster.delivers(ANN, BOB) && !cluster.has_linked(ANN, BOB));
    cluster.now += IDLE_AFTER + SECOND;
    assert!(cluster.delivers(ANN, BOB) && cluster.has_linked(ANN, BOB));
}

#[test]
fn a_paused_relay_gives_way_to_the_other_corner_and_that_to_a_direct_link() {
    let mut cluster = Cluster::with_limit(0);
    for corner in CORNERS {
        assert!(!cluster.has_linked(ANN, BOB));
        cluster.network.paused.insert(corner);
        cluster.now += PATIENCE;
        assert!(!cluster.delivers(ANN, BOB));
        cluster.now += PATIENCE;
        assert!(cluster.delivers(ANN, BOB));
    }
    assert!(cluster.has_linked(ANN, BOB));

    cluster.network.paused.clear();
    cluster.now += PATIENCE;
    assert!(cluster.delivers(ANN, BOB));
    cluster.network.used.clear();
    assert!(cluster.delivers(ANN, BOB) && !cluster.has_linked(ANN, BOB));
}

#[test]
fn a_relay_whose_link_broke_is_avoided_at_once() {
    let mut cluster = Cluster::with_limit(0);
    cluster.network.paused.insert(CORNERS[0]);
    cluster.relays[usize::from(ANN.0)].link_lost(0, CORNERS[0]);
    assert!(cluster.delivers(ANN, BOB));
}

#[test]
fn what_a_relay_cannot_pass_on_comes_back_and_goes_straight_there() {
    let mut cluster = Cluster::with_limit(0);
    cluster.network.cut.insert((CORNERS[0], BOB));
    assert!(cluster.delivers(ANN, BOB) && cluster.has_linked(ANN, BOB));
}

#[test]
fn with_trunks_all_talk_to_all_over_one_link_for_each_two_machines() {
    let mut cluster = Cluster::with_trunks();
    cluster.all_talk_to_all();
    let between_machines = cluster.network.used.iter().filter(|(one, other)| machine_of(*one) < machine_of(*other));
    assert_eq!(between_machines.count(), 20 * 19 / 2);
}

#[test]
fn a_paused_porter_at_either_end_is_gone_around_until_it_answers_again() {
    for porter in porters() {
        let mut cluster = Cluster::with_trunks();
        cluster.network.paused.insert(porter);
        assert!(!cluster.delivers(ANN, BOB));
        cluster.now += PATIENCE;
        assert!(cluster.delivers(ANN, BOB));

        cluster.network.paused.clear();
        cluster.now += PATIENCE;
        assert!(cluster.delivers(ANN, BOB));
        cluster.network.used.clear();
        assert!(cluster.delivers(ANN, BOB) && cluster.has_linked(porters()[0], porters()[1]));
    }
}

#[test]
fn what_the_far_porter_cannot_hand_over_comes_back_and_goes_straight_there() {
    let mut cluster = Cluster::with_trunks();
    cluster.network.cut.insert((porters()[1], BOB));
    assert!(cluster.delivers(ANN, BOB) && cluster.has_linked(ANN, BOB));
}

#[test]
fn an_envelope_that_names_a_stranger_or_its_own_receiver_is_dropped() {
    let (mut relay, mut network) = (Cluster::with_limit(0).relays.remove(ANN.0.into()), Network::default());
    for node in [ANN, NodeId(NODES)] {
        assert_eq!(relay.open(0, BOB, Envelope::Relayed { from: node, message: 1 }, &mut network), None);
        assert_eq!(relay.open(0, BOB, Envelope::Onward { to: node, message: 1 }, &mut network), None);
        assert_eq!(relay.open(0, BOB, Envelope::Carried { from: node, to: ANN, message: 1 }, &mut network), None);
    }
    let to_a_stranger = Envelope::Carried { from: BOB, to: NodeId(NODES), message: 1 };
    assert_eq!(relay.open(0, BOB, to_a_stranger, &mut network), None);
    assert!(network.under_way.is_empty());
}
