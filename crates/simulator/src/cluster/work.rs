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
    /// Raft entries that it has written to its log.
    pub entries: u64,
    /// All that it has written to its log.
    pub bytes_logged: u64,
    /// Made by its shards' threads and its followers, if the test [counts them](Cluster::count_allocations_with).
    pub allocations: u64,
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

    /// From now on [`Work`] has allocations. `so_far` reads the count of the test's own allocator.
    pub fn count_allocations_with(&mut self, so_far: fn() -> u64) {
        self.allocations_so_far = so_far;
    }

    /// `before` is what `allocations_so_far` gave when the node's code was entered.
    pub(super) fn count_allocations(&mut self, node: NodeId, before: u64) {
        self.host_mut(node).work.allocations += (self.allocations_so_far)() - before;
    }

    pub(super) fn count_flush(&mut self, node: NodeId, entries: usize, bytes: usize) {
        let work = &mut self.host_mut(node).work;
        (work.entries, work.bytes_logged) = (work.entries + entries as u64, work.bytes_logged + bytes as u64);
    }

    pub(super) fn count_message(&mut self, ends: [NodeId; 2], bytes: usize) {
        for node in ends {
            let work = &mut self.host_mut(node).work;
            (work.messages, work.bytes) = (work.messages + 1, work.bytes + bytes as u64);
        }
    }
}
