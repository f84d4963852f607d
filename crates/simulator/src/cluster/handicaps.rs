//! Ways in which one node can be slow, and yet alive.

use tidewater_protocol::{Input, MILLISECOND, Message, Micros, NodeId, ShardId, ThreadId};

use super::Cluster;

/// A lost packet is usually sent again at once. If that is lost too, or nothing follows it, TCP waits for a timeout.
const RETRANSMISSION_TIMEOUT: Micros = 200 * MILLISECOND;
const TIMEOUTS_AMONG_LOSSES: f64 = 0.1;

/// It belongs to the machine, and outlasts a restart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Handicap {
    /// Each flush, and each change to its store, takes this much longer.
    SlowDisk(Micros),
    /// Only the changes to its store do.
    SlowStore(Micros),
    /// Its threads run only for the first part of each period.
    Starved {
        /// The length of that part.
        runs: Micros,
        /// And of the period.
        every: Micros,
    },
    /// The last of its threads does not run at all.
    StuckThread,
    /// All that it sends takes this much longer.
    Delay(Micros),
    /// The chance that a packet to or from it is lost, which holds up its connection until the packet is sent again.
    Loss(f64),
    /// No fault, but a way to overload it: each piece of [work](tidewater_protocol::Class::Work) keeps a thread busy for this long.
    CostlyWork(Micros),
    /// Likewise: each of its links takes this long to send a kilobyte of any one class.
    NarrowLinks(Micros),
    /// All that it sends joins one queue in the network, which takes this long for a kilobyte. Not even a ping can pass.
    NarrowUplink(Micros),
}

impl Cluster {
    /// Replaces the node's handicap.
    pub fn set_handicap(&mut self, node: NodeId, handicap: Option<Handicap>) {
        if std::mem::replace(&mut self.host_mut(node).handicap, handicap) != handicap {
            self.note(|cluster| format!("{}'s handicap: {handicap:?}", cluster.names(&[node])));
        }
    }

    /// What a host tells its own replica for each 20 ms that the shard's code keeps its thread.
    pub fn excuse(&mut self, node: NodeId, shard: ShardId) {
        self.give(node, Input::Message { from: node, message: Message::excuse(shard) });
    }

    pub(super) fn disk_delay(&self, node: NodeId) -> Micros {
        if let Some(Handicap::SlowDisk(extra)) = self.host(node).handicap { extra } else { 0 }
    }

    pub(super) fn store_delay(&self, node: NodeId) -> Micros {
        if let Some(Handicap::SlowStore(extra)) = self.host(node).handicap { extra } else { self.disk_delay(node) }
    }

    pub(super) fn cost_of_work(&self, node: NodeId) -> Micros {
        if let Some(Handicap::CostlyWork(cost)) = self.host(node).handicap { cost } else { 0 }
    }

    pub(super) fn time_to_send(&self, node: NodeId, bytes: usize) -> Micros {
        if let Some(Handicap::NarrowLinks(cost)) = self.host(node).handicap { cost * bytes as u64 / 1_000 } else { 0 }
    }

    /// Queues the bytes, and gives the time at which the last of them is through.
    pub(super) fn pass_uplink(&mut self, node: NodeId, bytes: usize) -> Micros {
        let (now, host) = (self.now, self.host_mut(node));
        let Some(Handicap::NarrowUplink(cost)) = host.handicap else { return now };
        host.uplink_free_at = host.uplink_free_at.max(now) + cost * bytes as u64 / 1_000;
        host.uplink_free_at
    }

    pub(super) fn link_delay(&mut self, from: NodeId, to: NodeId) -> Micros {
        let handicaps = [from, to].map(|node| self.host(node).handicap);
        let mut delay = if let Some(Handicap::Delay(extra)) = handicaps[0] { extra } else { 0 };
        for handicap in handicaps {
            if let Some(Handicap::Loss(chance)) = handicap {
                delay += self.retransmission_delay(chance);
            }
        }
        delay
    }

    pub(super) fn retransmission_delay(&mut self, chance_of_loss: f64) -> Micros {
        if !self.dice.chance(chance_of_loss) {
            return 0;
        }
        let is_timeout = self.dice.chance(TIMEOUTS_AMONG_LOSSES);
        if is_timeout { RETRANSMISSION_TIMEOUT } else { MILLISECOND + 2 * self.conditions.latency }
    }

    /// When the thread may next try to run, if not now.
    pub(super) fn held_up_until(&self, node: NodeId, thread: ThreadId, threads: usize) -> Option<Micros> {
        match self.host(node).handicap? {
            Handicap::Starved { runs, every } if self.now % every >= runs => Some(self.now.next_multiple_of(every)),
            Handicap::StuckThread if thread.index() + 1 == threads => Some(self.now + 10 * MILLISECOND),
            _ => None,
        }
    }
}
