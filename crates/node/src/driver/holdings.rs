//! Tells the nodes that are workers' seeds which of this node's threads hold which replicas.

use std::collections::BTreeMap;

use tidewater_protocol::{Micros, NodeId, SECOND};

use super::{Driver, Frame};
use crate::net::workers::directory::Holdings;

/// Changes are told at once. Asking again covers for lost frames and restarts.
const ASK_EVERY: Micros = SECOND;

#[derive(Default)]
pub struct Subscriptions {
    /// When each seed last asked.
    seeds: BTreeMap<NodeId, Micros>,
    next_ask: Micros,
}

impl Driver<'_> {
    pub(super) fn exchange_holdings(&mut self, now: Micros) {
        let directory = &self.host.handle.0.workers;
        let has_changed = directory.take_has_changed();
        if !has_changed && now < self.subscriptions.next_ask {
            return;
        }
        self.subscriptions.next_ask = now + ASK_EVERY;
        if directory.is_seed() {
            self.send_to_all_others(&Frame::AskHoldings);
        }
        if has_changed {
            self.subscriptions.seeds.retain(|_, asked| now < *asked + 3 * ASK_EVERY);
            self.subscriptions.seeds.clone().into_keys().for_each(|seed| self.tell_holdings(seed));
        }
    }

    pub(super) fn subscribe_to_holdings(&mut self, now: Micros, seed: NodeId) {
        self.subscriptions.seeds.insert(seed, now);
        self.tell_holdings(seed);
    }

    pub(super) fn take_holdings(&mut self, from: NodeId, holdings: Holdings) {
        let shape = self.host.handle.shape();
        let machine = |node: NodeId| &shape.places[usize::from(node.0)].machine;
        self.host.handle.0.workers.learn(from, holdings, machine(from) != machine(self.host.config.id));
    }

    fn tell_holdings(&mut self, seed: NodeId) {
        self.send(seed, &Frame::Holdings(self.host.handle.0.workers.holdings_of(self.host.config.id)));
    }
}
