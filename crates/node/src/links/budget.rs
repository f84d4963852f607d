//! A limit on a node's writes to other machines, for a network that runs out of packets before it runs out of bytes.
//!
//! Such a network queues beyond the socket, where messages can no longer join one another. Held here instead, all that
//! waits for one peer leaves in one write. So the more there is to send, the less each message costs.

use tidewater_protocol::{Micros, SECOND};

/// Writes that a quiet node may make at once.
const BURST: Micros = 8;

pub struct Budget {
    /// Zero if there is no limit.
    interval: Micros,
    /// When the writes made so far will have been paid for.
    paid_at: Micros,
}

impl Budget {
    pub fn of(writes_a_second: Option<u64>) -> Budget {
        Budget { interval: writes_a_second.map_or(0, |rate| SECOND / rate.max(1)), paid_at: 0 }
    }

    /// Says whether there was a write to spend.
    pub fn spend(&mut self, now: Micros) -> bool {
        let paid_at = self.paid_at.max(now) + self.interval;
        let is_allowed = paid_at <= now + BURST * self.interval;
        if is_allowed {
            self.paid_at = paid_at;
        }
        is_allowed
    }

    /// When it is worth waking to spend again: not for each single write.
    pub fn refilled_at(&self) -> Micros {
        self.paid_at.saturating_sub((BURST - 2) * self.interval)
    }
}
