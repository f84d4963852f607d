//! A node's verdict on its peers, and theirs on it. Each thread has a copy.

use std::collections::BTreeMap;

use super::{HealthFault, pace::Pace};
use crate::{Micros, NodeId};

/// A peer is left out until it has either answered or been silent for too long.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health(pub(super) BTreeMap<NodeId, PeerHealth>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerHealth {
    pub ailment: Option<HealthFault>,
    pub unreachable_since: Option<Micros>,
    pub complaint: Option<HealthFault>,
    pub has_quicker_disk: bool,
    pub has_lagging_disk: bool,
    pub has_very_slow_disk: bool,
    pub has_hung_disk: bool,
    pub memory: Option<usize>,
    pub retention: Option<Micros>,
    pub is_retention_given: bool,
    pub pace: Option<Pace>,
}

impl Health {
    pub fn ailment(&self, node: NodeId) -> Option<HealthFault> {
        self.0.get(&node)?.ailment
    }

    /// In bytes, as the node last said.
    pub(crate) fn memory(&self, node: NodeId) -> Option<usize> {
        self.0.get(&node)?.memory
    }

    /// As the node last said.
    pub(crate) fn retention(&self, node: NodeId) -> Option<Micros> {
        self.0.get(&node)?.retention
    }

    /// Whether an operator gave it that, as against the default or what it last had.
    pub(crate) fn was_given_retention(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.is_retention_given)
    }

    /// As much of a span on this node's clock as every peer's clock bears out. Retentions and the periods of rates are
    /// minimums, so the slowest clock is the safe one. A dead peer is left out, since its last pings may have been read late.
    pub(crate) fn agreed_time(&self, own_time: Micros) -> Micros {
        let answering = self.0.values().filter(|peer| !peer.ailment.is_some_and(HealthFault::is_unreachable));
        answering.filter_map(|peer| peer.pace).min().unwrap_or(Pace::FULL).of(own_time)
    }

    pub(crate) fn changes_since(&self, earlier: &Health) -> Vec<(NodeId, Option<HealthFault>)> {
        let all = self.0.iter().map(|(&node, peer)| (node, peer.ailment));
        all.filter(|&(node, ailment)| ailment != earlier.ailment(node)).collect()
    }

    /// Whether it answers, if slowly, and so has no stuck thread. That stands in for the heartbeats of its quiet shards.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.0.contains_key(&node) && !self.is_unreachable(node)
    }

    pub fn is_unreachable(&self, node: NodeId) -> bool {
        self.ailment(node).is_some_and(HealthFault::is_unreachable)
    }

    pub(crate) fn unreachable_since(&self, node: NodeId) -> Option<Micros> {
        self.0.get(&node)?.unreachable_since
    }

    pub fn is_isolated(&self) -> bool {
        !self.0.is_empty() && self.0.keys().all(|&node| self.is_unreachable(node))
    }

    /// Whether this node's flushes have long taken much longer than that one's, and not because of slow code.
    pub(crate) fn has_quicker_disk(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.has_quicker_disk)
    }

    /// Whether its flushes take a good part of an election's time or more, though not many seconds.
    pub(crate) fn has_lagging_disk(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.has_lagging_disk)
    }

    /// Whether its flushes take many seconds, though not so many that it counts as hung.
    pub(crate) fn has_very_slow_disk(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.has_very_slow_disk)
    }

    /// Whether it last said that a flush had taken so long that its shards should stop counting on it.
    pub(crate) fn has_hung_disk(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.has_hung_disk)
    }

    /// Why the node finds this one too unwell to lead, if it does.
    pub fn complaint(&self, node: NodeId) -> Option<HealthFault> {
        self.0.get(&node)?.complaint
    }
}
