//! Gathers every node's counters.

use tidewater_protocol::{Micros, NodeId, SECOND};

use crate::{Counters, runtime::reply};

const TIMEOUT: Micros = SECOND;

/// In the layout's order, with `None` for a node that did not answer in time.
pub type Tally = Vec<Option<Counters>>;

/// One round of asking. Whoever asks while it is under way, and in the same layout, shares its result.
pub struct CounterPoll {
    tally: Tally,
    askers: Vec<reply::Sender<Tally>>,
    /// When to answer with what has come in.
    pub deadline: Micros,
}

impl CounterPoll {
    pub fn begin(now: Micros, nodes: usize) -> CounterPoll {
        CounterPoll { tally: vec![None; nodes], askers: vec![], deadline: now + TIMEOUT }
    }

    pub fn add_asker(&mut self, asker: reply::Sender<Tally>) {
        self.askers.push(asker);
    }

    pub fn record(&mut self, node: NodeId, counters: Counters) {
        // The cluster may have grown since the round began.
        let Some(slot) = self.tally.get_mut(usize::from(node.0)) else { return };
        *slot = Some(counters);
        if self.tally.iter().all(Option::is_some) {
            self.deadline = 0;
        }
    }

    pub fn finish(self) {
        for asker in self.askers {
            asker.send(self.tally.clone());
        }
    }
}
