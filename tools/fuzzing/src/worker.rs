//! A worker's replies, to a leader that waits for its steps, calls and decisions.
//!
//! An input has one frame's body on each line. Each answers the oldest open request of its kind, so an input leads a run as
//! far as it likes.

use std::sync::{Arc, LazyLock};

use serde_json::json;
use tidewater_protocol::{
    Catalog, ConnectionId, Input, NodeId, ThreadId, Until, WorkerAction, WorkerEvent, WorkerInfo,
    frames::{Frame, LARGEST_FRAME, Manifest, ToNode, ToWorker, write_frame},
};

use crate::specimens::{self, ERRAND, LAYOUT, TinyCluster};

const CONNECTION: ConnectionId = ConnectionId { thread: ThreadId::MAIN, number: 0 };
/// Of the cluster's steps. A call waits for a few flushes.
const PATIENCE: usize = 12;

static MANIFEST: LazyLock<Manifest> = LazyLock::new(|| {
    let handler = |reads_outside| json!({"input": {}, "output": {}, "query": false, "reads_outside": reads_outside});
    let effect = |kind, records| {
        json!({"input": {}, "output": {}, "kind": kind, "records": records, "small_results": records,
            "may_repeat_after_restore": false})
    };
    let desk = json!({
        "handlers": {"note": handler(false), "look": handler(true)},
        "effects": {"pay": effect("at-most-once", true), "mail": effect("idempotent", false)},
        "workflows": {"errand": {"input": {}, "output": {}, "exposed": true, "signals": {"go": {}}}},
    });
    serde_json::from_value(json!({"build": "1", "services": {"desk": desk}})).expect("it is a manifest")
});

pub fn seeds() -> Vec<Vec<u8>> {
    include_str!("worker-seeds.txt").split("\n\n").map(|script| script.trim().into()).collect()
}

pub fn decode(input: &[u8]) -> bool {
    let lines = input.split(|&byte| byte == b'\n');
    let script: Result<Vec<_>, _> = lines.map(|body| Frame { id: 0, body }.decode().map(|it| (it, body))).collect();
    script.map(|script| play(&script)).is_ok()
}

/// Says how many of the replies met a request.
fn play(script: &[(ToNode, &[u8])]) -> usize {
    let mut worker = Worker::connect();
    let played = script.iter().filter(|(reply, body)| worker.answer(reply, body)).count();
    (0..PATIENCE).for_each(|_| worker.step());
    assert_eq!(worker.cluster.specimens.stops, []);
    played
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Step,
    Call,
    Run,
}

struct Worker {
    cluster: TinyCluster,
    open: Vec<(NodeId, u32, Kind)>,
}

impl Worker {
    fn connect() -> Worker {
        let catalog = Catalog::default().with_manifest(&MANIFEST).expect("it conflicts with nothing");
        let mut cluster = TinyCluster::with_catalog(&Arc::new(catalog));
        cluster.starts_workflows = false;
        let hello =
            json!({"versions": [1], "token": "", "sdk": "", "worker": "", "window": {"requests": 8, "bytes": 9999}});
        let info = Arc::new(WorkerInfo::new(&serde_json::from_value(hello).expect("it is a hello"), &MANIFEST, true));
        let connected = || Input::Worker { connection: CONNECTION, event: WorkerEvent::Connected(info.clone()) };
        cluster.inputs.extend(LAYOUT.node_ids().map(|node| (node, connected())));
        let request = ERRAND.start(&LAYOUT, "k", &"text".into(), Until::Ended);
        cluster.inputs.push((specimens::worker(), Input::Request { ticket: 0, request }));

        let mut worker = Worker { cluster, open: vec![] };
        while worker.open.is_empty() {
            worker.step();
        }
        worker
    }

    fn answer(&mut self, reply: &ToNode, body: &[u8]) -> bool {
        let fits = |kind: &Kind| match reply {
            ToNode::Read { .. } | ToNode::Done { .. } | ToNode::Again { .. } => *kind == Kind::Step,
            ToNode::Answer { .. } | ToNode::Unclear { .. } | ToNode::NotCalled { .. } => *kind == Kind::Call,
            ToNode::Decision { .. } | ToNode::Miss => *kind == Kind::Run,
            _ => true,
        };
        for _ in 0..PATIENCE {
            self.step();
            let Some(place) = self.open.iter().position(|(.., kind)| fits(kind)) else { continue };
            let ((node, id, _), mut frame) = (self.open[place], vec![]);
            if !matches!(reply, ToNode::Read { .. }) {
                self.open.remove(place);
            }
            Frame { id, body }.write(&mut frame);
            self.send(node, frame);
            return true;
        }
        false
    }

    fn send(&mut self, node: NodeId, frame: Vec<u8>) {
        let event = WorkerEvent::Received(frame.into());
        self.cluster.inputs.push((node, Input::Worker { connection: CONNECTION, event }));
    }

    /// Whatever a worker has said, the node must say nothing that another worker could not read.
    fn step(&mut self) {
        self.cluster.step();
        for (node, action) in std::mem::take(&mut self.cluster.specimens.for_workers) {
            let WorkerAction::Send(bytes) = action else { continue };
            let mut bytes = &bytes[..];
            while let Some((frame, rest)) = Frame::split(bytes, LARGEST_FRAME).expect("it fits") {
                bytes = rest;
                match frame.decode().expect("the node's frame is sound") {
                    ToWorker::Step { .. } => self.open.push((node, frame.id, Kind::Step)),
                    ToWorker::Line { steps, .. } => self.open.extend(steps.iter().map(|it| (node, it.id, Kind::Step))),
                    ToWorker::Call { .. } | ToWorker::Resolve { .. } => self.open.push((node, frame.id, Kind::Call)),
                    ToWorker::Start { .. } | ToWorker::Activate { .. } => self.open.push((node, frame.id, Kind::Run)),
                    ToWorker::Ping { number } => {
                        let mut pong = vec![];
                        write_frame(&mut pong, 0, &ToNode::Pong { number }).expect("it is short");
                        self.send(node, pong);
                    }
                    _ => {}
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use serde_json::Value;

    use super::*;

    fn scripts() -> Vec<Vec<Value>> {
        let parse =
            |seed: Vec<u8>| serde_json::Deserializer::from_slice(&seed).into_iter().map(Result::unwrap).collect();
        seeds().into_iter().map(parse).collect()
    }

    fn parts(value: &Value, pointer: String, found: &mut Vec<(String, Value)>) {
        let items = value.as_array().into_iter().flatten().enumerate().map(|(index, item)| (index.to_string(), item));
        for (name, part) in items.chain(value.as_object().into_iter().flatten().map(|(name, it)| (name.clone(), it))) {
            found.push((format!("{pointer}/{name}"), part.clone()));
            parts(part, format!("{pointer}/{name}"), found);
        }
    }

    #[test]
    fn every_reply_of_a_worker_seed_meets_a_request() {
        for seed in seeds() {
            let lines = seed.split(|&byte| byte == b'\n');
            let script: Vec<_> = lines.map(|body| (serde_json::from_slice(body).unwrap(), body)).collect();
            assert_eq!(play(&script), script.len(), "{}", String::from_utf8_lossy(&seed));
        }
    }

    /// Few changes to bytes leave JSON whole, so this changes values.
    #[test]
    fn no_well_formed_nonsense_from_a_worker_stops_a_leader() {
        let inputs = std::env::var("TIDEWATER_INPUTS").map_or(2_000, |count| count.parse().unwrap());
        let (scripts, mut dice, mut spares) = (scripts(), Rng::with_seed(1), vec![]);
        let extremes =
            json!([0, 1, 2, 3, u32::MAX, 1u64 << 53, i64::MAX, u64::MAX, "", "\0", "é".repeat(3_000), null, []]);
        parts(&json!([scripts, vec![extremes; 12]]), String::new(), &mut spares);
        for _ in 0..inputs {
            let mut script = json!(scripts[dice.usize(..scripts.len())]);
            let text = |script: &Value| Vec::from_iter(script.as_array().unwrap().iter().map(Value::to_string));
            let mut changes = dice.u8(1..6);
            while changes > 0 {
                let (mut own, mut changed) = (vec![], script.clone());
                parts(&script, String::new(), &mut own);
                let (pointer, spare) = (dice.choice(own).unwrap().0, spares[dice.usize(..spares.len())].1.clone());
                let (parent, index) = pointer.rsplit_once('/').unwrap();
                match changed.pointer_mut(parent).and_then(Value::as_array_mut) {
                    Some(items) if dice.bool() => {
                        items.insert(index.parse::<usize>().unwrap() + dice.usize(..2), spare)
                    }
                    _ => *changed.pointer_mut(&pointer).unwrap() = spare,
                }
                if text(&changed).iter().all(|line| serde_json::from_str::<ToNode>(line).is_ok()) {
                    (script, changes) = (changed, changes - 1);
                }
            }
            let input = text(&script).join("\n");
            assert!(std::panic::catch_unwind(|| decode(input.as_bytes())).is_ok(), "{input}");
        }
    }
}
