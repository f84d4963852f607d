//! Each worker's connections, one to every thread of every node. Like TCP, one delivers in order until it closes.

use std::collections::BTreeMap;

use tidewater_protocol::{
    ConnectionId, Input, MILLISECOND, Micros, NodeId, OutsideCall, WorkerAction, WorkerEvent,
    frames::{Frame, LARGEST_FRAME, ToNode, ToWorker, VERSION, Welcome, write_frame},
    worker_core::{self, Closing},
};

use super::{ForWorker, WorkerId};
use crate::{
    Cluster, Moment, Observation,
    cluster::{BootId, CallUnderWay, Due},
};

pub(super) struct Connection {
    worker: WorkerId,
    node: BootId,
    id: ConnectionId,
    /// When the last frames each way arrive.
    reaches_worker: Micros,
    reaches_node: Micros,
    /// The calls that the worker has neither begun nor declined, by their ids, each with its place in the history.
    calls: BTreeMap<u32, (Moment, OutsideCall)>,
    /// The node has closed it. The worker may still be reading what came before that.
    is_closing: bool,
}

impl Cluster {
    /// Closes the worker's connections. It dials again.
    pub fn disconnect_worker(&mut self, id: WorkerId) {
        let own = self.workers.connections.iter().filter(|(_, connection)| connection.worker == id);
        own.map(|(&number, _)| number).collect::<Vec<_>>().into_iter().for_each(|number| self.hang_up_on_node(number));
        self.dial_soon(id);
    }

    /// A node has started or ended.
    pub(in crate::cluster) fn have_workers_dial(&mut self) {
        self.workers().into_iter().for_each(|id| self.dial_soon(id));
    }

    fn dial_soon(&mut self, id: WorkerId) {
        let pause = self.workers.plan.latency + self.dice.magnitude(20 * MILLISECOND..=200 * MILLISECOND);
        self.tell_worker(id, pause, ForWorker::Dial);
    }

    pub(super) fn dial(&mut self, id: WorkerId) {
        let own = self.workers.connections.iter().filter(|(_, connection)| connection.worker == id);
        let dead = own.filter(|(_, connection)| connection.is_closing || !self.is_current(connection.node));
        dead.map(|(&number, _)| number).collect::<Vec<_>>().into_iter().for_each(|number| self.hang_up_on_node(number));
        if self.workers.processes[&id].is_draining {
            return;
        }
        for (node, thread) in self.endpoints() {
            if self.workers.connections.values().any(|it| (it.worker, it.node, it.id.thread) == (id, node, thread)) {
                continue;
            }
            self.workers.last_number += 1;
            let (number, mut welcome) = (self.workers.last_number, vec![]);
            let process = self.workers.processes.get_mut(&id).expect("it is dialling");
            // The handshake is a real node's host's business, and not the protocol's.
            write_frame(&mut welcome, 0, &ToWorker::Welcome { welcome: Welcome { version: VERSION } })
                .expect("it fits");
            process.core.open(number, None);
            process.core.receive(number, &welcome);
            process.core.take_output(|connection, frames| frames.retain(|_| connection != number));
            let connected = WorkerEvent::Connected(process.info.clone());
            let connection = Connection {
                worker: id,
                node,
                id: ConnectionId { thread, number },
                reaches_worker: 0,
                reaches_node: 0,
                calls: BTreeMap::new(),
                is_closing: false,
            };
            self.workers.connections.insert(number, connection);
            self.send_to_node(number, connected);
        }
    }

    fn hang_up_on_node(&mut self, number: u64) {
        self.send_to_node(number, WorkerEvent::Closed);
        if let Some(connection) = self.workers.connections.remove(&number) {
            self.workers.processes.entry(connection.worker).and_modify(|process| process.core.closed(number));
        }
    }

    fn send_to_node(&mut self, number: u64, event: WorkerEvent) {
        let Some(connection) = self.workers.connections.get_mut(&number) else { return };
        connection.reaches_node =
            connection.reaches_node.max(self.now + self.dice.within(1..=self.workers.plan.latency));
        let input = Input::Worker { connection: connection.id, event };
        self.agenda.add(connection.reaches_node, Due::Input(connection.node, input));
    }

    pub(in crate::cluster) fn send_to_worker(&mut self, id: ConnectionId, action: WorkerAction) {
        let Some(connection) = self.workers.connections.get_mut(&id.number) else { return };
        let worker = connection.worker;
        match action {
            WorkerAction::Send(frames) => {
                let at = connection.reaches_worker.max(self.now + self.dice.within(1..=self.workers.plan.latency));
                connection.reaches_worker = at;
                self.note_requests(id.number, &frames);
                self.tell_worker(worker, at - self.now, ForWorker::Frames(id.number, frames));
            }
            WorkerAction::Close { why } => {
                assert!(why.contains("silent"), "a node closed the connection of a sound worker: {why}");
                connection.is_closing = true;
                self.dial_soon(worker);
            }
        }
    }

    /// A call counts as made when it leaves the node, which is the last that the node can do about it.
    pub(in crate::cluster) fn note_call(&mut self, node: NodeId, (to, id): (ConnectionId, u32), call: OutsideCall) {
        let noted = (self.history.len(), call.clone());
        self.workers.connections.entry(to.number).and_modify(|connection| _ = connection.calls.insert(id, noted));
        self.observe(node, Observation::CalledOutside(call));
    }

    /// Carries out all that the worker's core has ready.
    pub(super) fn run_worker(&mut self, id: WorkerId) {
        while let Some(process) = self.workers.processes.get_mut(&id) {
            for run in process.core.take_runs() {
                let node = self.workers.connections[&run.connection].node.node;
                self.observe(node, Observation::HandlerRan(Box::new(run)));
            }
            let process = self.workers.processes.get_mut(&id).expect("it was there a moment ago");
            match process.core.next_event() {
                Some(worker_core::WorkerEvent::Call(job)) => {
                    let connection = self.workers.connections.get_mut(&job.connection).expect("the call came by it");
                    let (_, call) = connection.calls.remove(&job.id).expect("the node has traced its call");
                    let call = CallUnderWay::unawaited(call, connection.node.node, self.now);
                    self.begin_workers_call(id, job, call);
                }
                Some(worker_core::WorkerEvent::Step(job)) => self.begin_slow_step(id, job),
                Some(worker_core::WorkerEvent::Close { connection, why }) => {
                    assert_eq!(why, Closing::Bye, "a worker closed the connection of a sound node");
                    self.hang_up_on_node(connection);
                    self.dial_soon(id);
                }
                Some(worker_core::WorkerEvent::Endpoints(_)) => {}
                None if process.is_held => return,
                None => {
                    let mut written = vec![];
                    process.core.take_output(|number, frames| written.push((number, std::mem::take(frames))));
                    if written.is_empty() {
                        let is_done = process.is_draining && process.core.is_idle();
                        if is_done && self.workers.connections.values().all(|connection| connection.worker != id) {
                            self.kill_worker(id);
                        }
                        return;
                    }
                    for (number, mut frames) in written {
                        if let Some(reorder) = self.workers.reorder {
                            frames = reordered(&frames, reorder);
                        }
                        self.note_replies(number, &frames);
                        self.send_to_node(number, WorkerEvent::Received(frames.into()));
                    }
                }
            }
        }
    }

    fn note_replies(&mut self, number: u64, mut frames: &[u8]) {
        while let Some((frame, rest)) = Frame::split(frames, LARGEST_FRAME).expect("the core wrote it") {
            frames = rest;
            self.narrate_frame(number, "->", frame);
            let mark = match frame.decode().expect("the core wrote it") {
                ToNode::Busy => "worker busy",
                ToNode::Unfit { .. } | ToNode::NotCalled { .. } => "worker unfit",
                reply => {
                    self.coverage.add("worker's read", matches!(reply, ToNode::Read { .. }).into());
                    self.coverage.add("worker's step cancelled", matches!(reply, ToNode::Cancelled).into());
                    self.coverage.add("request run alone", matches!(reply, ToNode::Begun).into());
                    continue;
                }
            };
            self.coverage.mark(mark);
            let declined = self.workers.connections.get_mut(&number).and_then(|it| it.calls.remove(&frame.id));
            if let Some((moment, call)) = declined {
                self.history.amend(moment, Observation::DeclinedCall(call));
            }
        }
    }

    pub(super) fn note_requests(&mut self, number: u64, mut frames: &[u8]) {
        while let Some((frame, rest)) = Frame::split(frames, LARGEST_FRAME).expect("a node wrote it") {
            frames = rest;
            self.narrate_frame(number, "<-", frame);
            self.coverage.add("line sent", frame.body.starts_with(br#"["line""#).into());
            self.coverage.add("step sent to a worker", frame.body.starts_with(br#"["step""#).into());
        }
    }
}

fn reordered(mut bytes: &[u8], reorder: fn(&mut [&[u8]])) -> Vec<u8> {
    let mut frames = vec![];
    while let Some((_, rest)) = Frame::split(bytes, LARGEST_FRAME).expect("the core wrote it") {
        frames.push(&bytes[..bytes.len() - rest.len()]);
        bytes = rest;
    }
    reorder(&mut frames);
    frames.concat()
}
