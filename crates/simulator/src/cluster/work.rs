//! Counting what each node does, to see how that grows with the cluster.

use tidewater_protocol::NodeId;

use super::Cluster;
use crate::History;

/// What one node has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// Times that it was polled.
    pub turns: u64,
    /// Sent and received.
    pub messages: u64,
    /// Of those messages.
    pub bytes: u64,
}

impl Cluster {
    /// Each node's work since this was last called, in the layout's order.
    pub fn take_work(&mut self) -> Vec<Work> {
        self.hosts.iter_mut().map(|host| std::mem::take(&mut host.work)).collect()
    }

    /// For a run that is too large to keep. Its promises cannot be [checked](crate::check) afterwards.
    pub fn take_history(&mut self) -> History {
        std::mem::take(&mut self.history)
    }

    pub(super) fn count_message(&mut self, ends: [NodeId; 2], bytes: usize) {
        for node in ends {
            let work = &mut self.host_mut(node).work;
            (work.messages, work.bytes) = (work.messages + 1, work.bytes + bytes as u64);
        }
    }
}
