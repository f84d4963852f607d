//! The operator's `init`, without which no cluster begins.

use tidewater_protocol::{MILLISECOND, Micros, NodeId, Request};

use super::{Cluster, Due};

const ORDER_EVERY: Micros = 100 * MILLISECOND;

impl Cluster {
    /// Runs `init` beside the cluster. As the command does, it repeats its order until the coordinator next gets a leader.
    pub fn init(&mut self) {
        self.note(|_| "the operator runs init".into());
        if !std::mem::replace(&mut self.is_init_running, true) {
            self.order_init(0);
        }
    }

    /// Interrupts [`init`](Self::init). An order that it has given holds for some seconds more.
    pub fn stop_init(&mut self) {
        self.is_init_running = false;
    }

    /// The nodes take turns, since any of them may be down or cut off.
    pub(super) fn order_init(&mut self, turn: usize) {
        if self.is_init_running {
            self.submit(NodeId((turn % self.hosts.len()) as u16), Request::Init);
            self.agenda.add(self.now + ORDER_EVERY, Due::Init(turn + 1));
        }
    }
}
