//! Workers that are real processes, in any language. Whoever drives the cluster carries their frames, and skips its time.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{
    ConnectionId, Input, ManifestError, NodeId, ThreadId, WallTime, WorkerAction, WorkerEvent, WorkerInfo,
    frames::Manifest,
};

use super::Cluster;

/// Connections of real workers have numbers from here on, far from those of simulated ones.
pub(super) const FIRST_NUMBER: u64 = 1 << 48;

/// A real worker's connection to the main thread of one node. It must not be used once that node has crashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RealConnection(u64);

#[derive(Default)]
pub(super) struct RealWorkers {
    /// By connection.
    nodes: Vec<NodeId>,
    pub unsent: Vec<(RealConnection, WorkerAction)>,
}

impl Cluster {
    /// Puts a real worker's manifest in force on every node.
    pub fn take_manifest(&mut self, manifest: &Manifest) -> Result<(), ManifestError> {
        self.announce(manifest, NodeId(0))?;
        let layout = self.layout.clone();
        layout.node_ids().for_each(|node| self.tell_layout(node, &layout));
        Ok(())
    }

    /// For a worker that has finished its handshake.
    pub fn connect_real_worker(&mut self, node: NodeId, worker: Arc<WorkerInfo>) -> RealConnection {
        let connection = RealConnection(FIRST_NUMBER + self.real_workers.nodes.len() as u64);
        self.real_workers.nodes.push(node);
        self.tell_of_real_worker(connection, WorkerEvent::Connected(worker));
        connection
    }

    /// Takes whole frames.
    pub fn receive_from_real_worker(&mut self, connection: RealConnection, frames: Bytes) {
        self.tell_of_real_worker(connection, WorkerEvent::Received(frames));
    }

    /// The node hears that the connection has closed.
    pub fn disconnect_real_worker(&mut self, connection: RealConnection) {
        self.tell_of_real_worker(connection, WorkerEvent::Closed);
    }

    /// What the nodes have had for real workers since this was last asked.
    pub fn take_actions_for_real_workers(&mut self) -> Vec<(RealConnection, WorkerAction)> {
        std::mem::take(&mut self.real_workers.unsent)
    }

    pub(super) fn keep_for_real_worker(&mut self, connection: ConnectionId, action: WorkerAction) {
        self.real_workers.unsent.push((RealConnection(connection.number), action));
    }

    fn tell_of_real_worker(&mut self, RealConnection(number): RealConnection, event: WorkerEvent) {
        let node = self.real_workers.nodes[(number - FIRST_NUMBER) as usize];
        self.give(node, Input::Worker { connection: ConnectionId { thread: ThreadId::MAIN, number }, event });
    }

    /// Has every node's wall clock show this time now.
    pub fn set_wall_clocks(&mut self, time: WallTime) {
        for node in self.nodes() {
            self.shift_wall_clock(node, time.wrapping_sub(self.wall_clock(node)) as i64);
            self.poll_by(node, ThreadId::MAIN, self.now);
        }
    }
}
