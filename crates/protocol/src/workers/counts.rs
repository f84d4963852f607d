//! Figures about the requests for workers, for operators.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

use super::Workers;
use crate::{Micros, SECOND, ShardId};

/// A home that has said nothing for so long has another leader.
const WAITING_RUNS_COUNT_FOR: Micros = SECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    /// Steps, calls and activations, each time that one was sent.
    pub sent: u64,
    /// Of those, the ones whose connection closed, or whose time limit passed.
    pub lost: u64,
    /// With workers at present.
    pub open: u64,
    /// Waiting for a worker at present.
    pub queued: u64,
}

impl Sum for RequestCounts {
    fn sum<All: Iterator<Item = RequestCounts>>(all: All) -> RequestCounts {
        all.fold(RequestCounts::default(), |sum, it| RequestCounts {
            sent: sum.sent + it.sent,
            lost: sum.lost + it.lost,
            open: sum.open + it.open,
            queued: sum.queued + it.queued,
        })
    }
}

impl Workers {
    pub fn counts(&self) -> Option<RequestCounts> {
        let open = || self.connections.values().map(|connection| connection.open.len() as u64).sum();
        let waiting_runs = self.waiting_runs.values().filter(|(_, at)| self.now - at < WAITING_RUNS_COUNT_FOR);
        let queued = (self.queues.len() + waiting_runs.map(|(runs, _)| runs).sum::<usize>()) as u64;
        (self.last_ticket > 0 || !self.waiting_runs.is_empty()).then(|| RequestCounts {
            open: open(),
            queued,
            ..self.counts
        })
    }

    /// So many of this home's runs wait for a worker to connect, or for a place in the queues.
    pub fn note_waiting_runs(&mut self, home: ShardId, runs: usize) {
        if runs > 0 || self.waiting_runs.contains_key(&home) {
            self.waiting_runs.insert(home, (runs, self.now));
        }
    }
}
