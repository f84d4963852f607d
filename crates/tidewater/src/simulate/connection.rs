//! One connection of the test's worker to a simulated node, and the requests that the worker owes a reply to.

use std::{
    collections::BTreeMap,
    io::Write,
    net::{Shutdown, TcpStream},
    time::Instant,
};

use tidewater_protocol::{
    NodeId,
    frames::{Frame, LARGEST_FRAME, SIGNAL_CHECK, ToNode, ToWorker, write_frame},
};
use tidewater_simulator::RealConnection;

pub struct Connection {
    pub socket: TcpStream,
    /// `None` for the connection on which the worker learns the endpoints.
    pub node: Option<(NodeId, RealConnection)>,
    open: BTreeMap<u32, Open>,
}

struct Open {
    /// `None` for an activation or a query.
    step: Option<String>,
    is_call: bool,
    idempotency_key: Option<String>,
    /// `None` while the worker waits for the node to answer a read.
    since: Option<Instant>,
}

/// What the worker is busy with.
#[derive(Clone, Copy)]
pub struct Owed {
    pub since: Instant,
    pub is_call: bool,
}

impl Connection {
    pub fn new(socket: TcpStream, node: Option<(NodeId, RealConnection)>) -> Connection {
        Connection { socket, node, open: BTreeMap::new() }
    }

    /// A step that waits for a read holds up the rest of its line, so then nothing counts as owed.
    pub fn owed(&self) -> impl Iterator<Item = Owed> {
        let is_reading = self.open.values().any(|open| open.since.is_none());
        let open = self.open.values().filter(move |_| !is_reading);
        open.filter_map(|open| Some(Owed { since: open.since?, is_call: open.is_call }))
    }

    /// Sends the node's frames, but for its pings, whose answers it gives back. Virtual time would soon pass their limit.
    pub fn send(&mut self, mut frames: &[u8]) -> Vec<u8> {
        let (mut passed, mut pongs) = (vec![], vec![]);
        while let Ok(Some((frame, rest))) = Frame::split(frames, LARGEST_FRAME) {
            frames = rest;
            match frame.decode().expect("a node wrote it") {
                ToWorker::Ping { number } => _ = write_frame(&mut pongs, 0, &ToNode::Pong { number }),
                request => {
                    self.note_request(frame.id, request);
                    frame.write(&mut passed);
                }
            }
        }
        _ = self.socket.write_all(&passed);
        pongs
    }

    fn note_request(&mut self, id: u32, request: ToWorker) {
        let since = Some(Instant::now());
        let key =
            if let ToWorker::Call { idempotency_key: Some(key), .. } = &request { Some(key.to_string()) } else { None };
        let mut open = |id, name: Option<&str>, is_call| {
            let step = name.filter(|name| !name.ends_with(SIGNAL_CHECK)).map(String::from);
            self.open.insert(id, Open { step, is_call, idempotency_key: key.clone(), since });
        };
        match request {
            ToWorker::Step { name, step, .. } => open(id, step.and(Some(&name)), false),
            ToWorker::Line { steps, .. } => {
                steps.iter().for_each(|it| open(it.id, it.step.as_ref().and(Some(&it.name)), false));
            }
            ToWorker::Call { name, .. } | ToWorker::Resolve { name, .. } => open(id, Some(&name), true),
            ToWorker::Start { .. } | ToWorker::Activate { .. } => open(id, None, false),
            ToWorker::Alone { request } => self.note_request(id, *request),
            ToWorker::Value { .. } => _ = self.open.entry(id).and_modify(|open| open.since = since),
            _ => {}
        }
    }

    /// Gives the name of the step whose code has just ended, if one has, with any idempotency key.
    pub fn note_reply(&mut self, id: u32, reply: &ToNode) -> Option<(String, Option<String>)> {
        match reply {
            ToNode::Done { .. } | ToNode::Failed { .. } | ToNode::Answer { .. } | ToNode::Unclear { .. } => {
                return self.open.remove(&id).and_then(|open| Some((open.step?, open.idempotency_key)));
            }
            ToNode::Read { .. } => _ = self.open.entry(id).and_modify(|open| open.since = None),
            ToNode::Again { .. } | ToNode::Cancelled | ToNode::NotCalled { .. } => _ = self.open.remove(&id),
            ToNode::Decision { .. } | ToNode::Miss | ToNode::Unfit { .. } | ToNode::Busy => _ = self.open.remove(&id),
            _ => {}
        }
        None
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }
}
