//! How far away the other nodes are. Pings tell that of the peers, and the probes of routes that of the rest.

use std::collections::BTreeMap;

use crate::{Micros, NodeId, SECOND};

/// The least round trip to each lately. It follows a longer one within a few dozen samples.
#[derive(Default)]
pub struct Distance(BTreeMap<NodeId, Micros>);

impl Distance {
    /// A busy node's own turns lengthen a round trip. A bound on runs that allowed for those would lengthen them more.
    pub fn add(&mut self, node: NodeId, took: Micros, is_busy: bool) {
        let furthest = took.min(if is_busy { 0 } else { SECOND / 4 });
        let least = self.0.entry(node).or_insert(furthest);
        let rise = took.saturating_sub(*least).min(furthest) / 16;
        *least = took.min(*least + rise);
    }

    pub fn mean_round_trip(&self) -> Micros {
        self.0.values().sum::<Micros>() / self.0.len().max(1) as Micros
    }
}
