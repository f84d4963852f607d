//! A registry with stand-ins for its leaders and its workers.

mod failover;
mod held_reads;
mod known_harm;
mod random;
mod replays;
mod sending;
mod shares;
mod suspects;
mod turns;

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};

use super::*;
use crate::{
    MILLISECOND, RunId, SECOND, StepId, ThreadId,
    frames::{Frame, LARGEST_FRAME, write_frame},
};

const SHARD: ShardId = ShardId(1);
const HANDLER: HandlerId = HandlerId::of("shop", "code");
const AT_MOST_ONCE: Kind = Kind::Call { may_repeat: false, time_limit: 60 * SECOND };

struct Rig {
    workers: Workers,
    now: Micros,
    peers: BTreeMap<u64, Peer>,
    last_number: u64,
    /// Each reply's ticket, and its name with any reason.
    replies: Vec<(Ticket, String)>,
    rooms: usize,
}

#[derive(Default)]
struct Peer {
    /// All but pings.
    frames: Vec<(u32, Json)>,
    /// When it came, and its number.
    ping: Option<(Micros, Json)>,
    pong_after: Micros,
    closed: Option<String>,
}

fn connection(number: u64) -> ConnectionId {
    ConnectionId { thread: ThreadId::MAIN, number }
}

fn origin(kind: Kind, serial: u64) -> Origin {
    let step = StepId { run: RunId { home: SHARD, incarnation: 1, serial }, position: 0 };
    Origin { shard: SHARD, kind, handler: HANDLER, step: Some(step), note: serial }
}

/// The registry never looks inside a body.
fn body(name: &str, serial: u64) -> Body {
    Body(crate::frames::write_body(&(name, serial)).unwrap().into(), 0)
}

impl Rig {
    fn new() -> Rig {
        let (peers, last_number, replies, rooms) = Default::default();
        let mut rig = Rig { workers: Workers::new(7), now: SECOND, peers, last_number, replies, rooms };
        rig.turn();
        rig
    }

    fn with_workers(count: usize) -> Rig {
        let mut rig = Rig::new();
        (0..count).for_each(|_| _ = rig.connect("old", 256, false));
        rig
    }

    fn connect(&mut self, build: &str, window: u32, is_local: bool) -> u64 {
        self.connect_process(self.last_number + 1, build, window, is_local)
    }

    fn connect_process(&mut self, process: u64, build: &str, window: u32, is_local: bool) -> u64 {
        self.last_number += 1;
        let versions: &[u32] = if build == "pausing" { &[1, 2] } else { &[1] };
        let hello = json!({"versions": versions, "token": "", "sdk": "", "worker": format!("w{process}"),
            "window": {"requests": window, "bytes": 1 << 20}, "polls": build == "polling"});
        let handler = json!({"input": {}, "output": {}, "query": false, "reads_outside": false});
        let manifest = json!({"build": build, "services": {"shop": {"handlers": {"code": handler}, "effects": {}, "workflows": {}}}});
        let (hello, manifest) = (serde_json::from_value(hello).unwrap(), serde_json::from_value(manifest).unwrap());
        self.workers.connect(connection(self.last_number), Arc::new(WorkerInfo::new(&hello, &manifest, is_local)));
        self.peers.insert(self.last_number, Peer::default());
        self.turn();
        self.last_number
    }

    fn kill(&mut self, number: u64) {
        self.peers.remove(&number);
        self.workers.lose(connection(number));
        self.turn();
    }

    fn send(&mut self, kind: Kind, serial: u64) -> Option<Ticket> {
        let ticket = match kind {
            Kind::Step => self.workers.send(origin(kind, serial), body("step", serial), None),
            Kind::Run => self.workers.send(origin(kind, serial), body("start", serial), None),
            Kind::Call { .. } => self.workers.call(origin(kind, serial), body("call", serial)),
        };
        self.turn();
        ticket
    }

    fn step(&mut self, serial: u64) -> Ticket {
        self.send(Kind::Step, serial).unwrap()
    }

    fn line(&mut self, serials: impl Iterator<Item = u64>) -> Vec<Ticket> {
        let inputs: Vec<_> = serials.map(|serial| (serial, serial.to_string())).collect();
        let steps = inputs.iter().map(|(serial, input)| {
            let input = crate::frames::Value::new(input.as_bytes()).unwrap();
            let step = crate::frames::LineStep { id: 0, name: "shop/code".into(), step: None, input, answer: None };
            (origin(Kind::Step, *serial), step)
        });
        let tickets = self.workers.line("key".into(), Default::default(), steps.collect(), None);
        self.turn();
        tickets
    }

    fn say(&mut self, number: u64, id: u32, message: Json) {
        let mut bytes = vec![];
        write_frame(&mut bytes, id, &message).unwrap();
        self.receive(number, &bytes);
    }

    fn receive(&mut self, number: u64, mut bytes: &[u8]) {
        while let Some(delivery) = self.workers.receive(connection(number), &mut bytes) {
            let ticket = delivery.ticket;
            self.replies.extend(delivery.replies().map(|reply| (ticket, describe(reply))));
        }
        while let Some(frame) = self.workers.release_held(connection(number)) {
            let Some(delivery) = self.workers.receive_held(connection(number), &frame) else { continue };
            let ticket = delivery.ticket;
            self.replies.extend(delivery.replies().map(|reply| (ticket, describe(reply))));
        }
        self.turn();
    }

    fn turn(&mut self) {
        self.workers.advance_clock(self.now);
        while let Some(notice) = self.workers.next_notice() {
            match notice {
                Notice::Reply(ticket, _, reply) => self.replies.push((ticket, describe(reply))),
                Notice::Room(_) => self.rooms += 1,
                Notice::NewWorker => {}
            }
        }
        let mut outputs = vec![];
        self.workers.drain_into(&mut outputs);
        for output in outputs {
            let Output::Worker { connection, action } = output else { unreachable!() };
            let peer = self.peers.get_mut(&connection.number).unwrap();
            match action {
                WorkerAction::Close { why } => peer.closed = Some(why),
                WorkerAction::Send(bytes) => peer.receive(&bytes, self.now),
            }
        }
        let pong = self.peers.iter_mut().find_map(|(&number, peer)| {
            Some((number, peer.ping.take_if(|(came, _)| self.now - *came >= peer.pong_after)?.1))
        });
        if let Some((number, ping)) = pong {
            self.say(number, 0, json!(["pong", ping]));
        }
    }

    fn wait(&mut self, span: Micros) {
        let step = if span > SECOND { 50 * MILLISECOND } else { MILLISECOND };
        for _ in 0..span / step {
            self.now += step;
            self.turn();
        }
    }

    fn delay_pongs(&mut self, number: u64, delay: Micros) {
        self.peers.get_mut(&number).unwrap().pong_after = delay;
    }

    /// Each with its connection's number and its id.
    fn take_frames(&mut self) -> Vec<(u64, u32, Json)> {
        let peers = self.peers.iter_mut();
        peers.flat_map(|(&number, peer)| peer.frames.drain(..).map(move |(id, body)| (number, id, body))).collect()
    }

    /// Says where it went.
    #[track_caller]
    fn expect_frame(&mut self, expected: Json) -> (u64, u32) {
        match &self.take_frames()[..] {
            [(number, id, body)] if *body == expected => (*number, *id),
            frames => panic!("expected only {expected}, and got {frames:?}"),
        }
    }

    #[track_caller]
    fn expect_replies(&mut self, expected: &[(Ticket, &str)]) {
        let replies = std::mem::take(&mut self.replies);
        assert_eq!(Vec::from_iter(replies.iter().map(|(ticket, reply)| (*ticket, reply.as_str()))), expected);
    }
}

impl Peer {
    fn receive(&mut self, mut bytes: &[u8], now: Micros) {
        while let Some((frame, rest)) = Frame::split(bytes, LARGEST_FRAME).unwrap() {
            match frame.decode::<Json>().unwrap() {
                ping if ping[0] == "ping" => self.ping = Some((now, ping[1].clone())),
                message => self.frames.push((frame.id, message)),
            }
            bytes = rest;
        }
    }
}

fn describe(reply: Reply) -> String {
    match reply {
        Reply::Message { message, .. } => json!(message)[0].as_str().unwrap().into(),
        Reply::Unknown(_) => "Unknown".into(),
        Reply::Unfit(why) => format!("Unfit: {why}"),
        Reply::Harmful(why) => format!("Harmful: {why}"),
        other => format!("{other:?}"),
    }
}

fn done() -> Json {
    json!(["done", [], null])
}

fn read() -> Json {
    json!(["read", [], ["get", "table", null]])
}

fn waiting_decision() -> Json {
    json!(["decision", [[["sleep", 1, 0, 5]]]])
}
