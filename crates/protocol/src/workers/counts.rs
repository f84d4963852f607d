//! Figures about the requests for workers, for operators.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

use super::Workers;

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
        (self.last_ticket > 0).then(|| RequestCounts { open: open(), queued: self.queues.len() as u64, ..self.counts })
    }
}
