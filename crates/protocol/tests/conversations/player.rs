//! Plays a node's side of a conversation against a `WorkerCore`, and is that core's host.

use std::{
    collections::VecDeque,
    future::ready,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
    time::Duration,
};

use futures_util::FutureExt;
use serde_json::{Value as Json, json};
use tidewater_protocol::{
    Application,
    frames::{Frame, Hello, LARGEST_FRAME, VERSION, Window},
    worker_core::{Progress, WorkerCore, WorkerEvent},
};

pub struct Player {
    core: WorkerCore,
    connection: u64,
    is_open: bool,
    /// Between the lines `! hold` and `! release`, replays get no turns.
    holds_replays: bool,
    /// Between the lines `! clog` and `! unclog`, nothing is written.
    is_clogged: bool,
    /// The worker's frames that no line has expected yet.
    heard: VecDeque<(u32, Json)>,
    jobs: (Sender<Progress>, Receiver<Progress>),
}

fn matches(pattern: &Json, found: &Json) -> bool {
    match (pattern, found) {
        (Json::String(any), _) if any == "*" => true,
        (Json::String(optional), _) if optional == "?" => found.is_null(),
        (Json::String(part), Json::String(text)) if part.starts_with('~') => text.contains(&part[1..]),
        (Json::Array(patterns), Json::Array(items)) => {
            patterns.len() == items.len() && patterns.iter().zip(items).all(|(pattern, item)| matches(pattern, item))
        }
        (Json::Object(patterns), Json::Object(fields)) => {
            let mut patterns = patterns.iter().filter(|(name, it)| **it != "?" || fields.contains_key(*name));
            patterns.clone().count() == fields.len()
                && patterns.all(|(name, pattern)| fields.get(name).is_some_and(|it| matches(pattern, it)))
        }
        _ => pattern == found,
    }
}

impl Player {
    pub fn play(application: &Application, script: &str) {
        let (token, sdk, worker, machine, endpoint) = Default::default();
        let window = Window { requests: 256, bytes: 1 << 20 };
        let hello = Hello { versions: vec![VERSION], token, sdk, worker, machine, endpoint, window, polls: false };
        let core = WorkerCore::new(application, hello, application.manifest("test", &["shop"])).with_sliced_replays();
        let mut player = Player {
            core,
            connection: 0,
            is_open: false,
            holds_replays: false,
            is_clogged: false,
            heard: VecDeque::new(),
            jobs: channel(),
        };
        player.reconnect();
        script.replace("\n ", " ").lines().for_each(|line| player.play_line(line));
        if player.is_open {
            player.send(0, r#"["ping", 99]"#);
            player.expect(0, &json!(["pong", 99]));
            assert_eq!(player.heard, [], "the worker has said more");
        }
    }

    fn play_line(&mut self, line: &str) {
        match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
            [">", id, body] => self.send(id.parse().unwrap(), body),
            ["<", id, pattern] => self.expect(id.parse().unwrap(), &serde_json::from_str(pattern).unwrap()),
            ["!", "bytes", hex] => {
                let byte = |start| u8::from_str_radix(&hex[start..start + 2], 16).unwrap();
                self.core.receive(self.connection, &(0..hex.len()).step_by(2).map(byte).collect::<Vec<_>>());
            }
            ["!", "hold"] => self.holds_replays = true,
            ["!", "release"] => self.holds_replays = false,
            ["!", "clog"] => self.is_clogged = true,
            ["!", "unclog"] => self.is_clogged = false,
            ["!", "slice"] => assert!(self.core.replay(|| false), "no replay is under way"),
            ["!", "silent"] => assert_eq!(self.heard, [], "the worker has said more"),
            ["!", "stop"] => self.core.drain(),
            ["!", "closed"] => assert!(!self.is_open, "the connection is still open"),
            ["!", "reconnected"] => self.reconnect(),
            [""] | ["#", ..] => {}
            _ => panic!("cannot play {line}"),
        }
        self.serve();
    }

    fn reconnect(&mut self) {
        self.core.closed(self.connection);
        (self.connection, self.is_open) = (self.connection + 1, true);
        self.heard.clear();
        self.core.open(self.connection, Some("m0/0".into()));
        self.send(0, r#"["welcome", {"version": 1}]"#);
        self.expect(0, &json!(["hello", "*"]));
        self.expect(0, &json!(["manifest", "*"]));
    }

    fn send(&mut self, id: u32, body: &str) {
        let frame = [&(body.len() as u32).to_le_bytes(), &id.to_le_bytes(), body.as_bytes()].concat();
        self.core.receive(self.connection, &frame);
        self.serve();
    }

    fn expect(&mut self, id: u32, pattern: &Json) {
        loop {
            if let Some(place) = self.heard.iter().position(|(other, _)| *other == id) {
                let (_, found) = self.heard.remove(place).unwrap();
                return assert!(matches(pattern, &found), "expected {pattern}, and found {found}");
            }
            let progress = self.jobs.1.recv_timeout(Duration::from_secs(60));
            self.core.advance(progress.unwrap_or_else(|_| panic!("expected {pattern}, and found nothing")));
            self.serve();
        }
    }

    fn serve(&mut self) {
        loop {
            self.core.take_output(|_, bytes| {
                if self.is_clogged {
                    return;
                }
                let mut rest = &std::mem::take(bytes)[..];
                while let Some((frame, after)) = Frame::split(rest, LARGEST_FRAME).unwrap() {
                    self.heard.push_back((frame.id, frame.decode().unwrap()));
                    rest = after;
                }
            });
            match self.core.next_event() {
                Some(WorkerEvent::Close { .. }) => self.is_open = false,
                // Any call that does not answer at once passes its time limit.
                Some(WorkerEvent::Call(job)) => self.core.advance(job.run(ready(())).now_or_never().unwrap()),
                Some(WorkerEvent::Step(job)) => {
                    let jobs = self.jobs.0.clone();
                    thread::spawn(move || job.run(|progress| _ = jobs.send(progress)));
                }
                Some(WorkerEvent::Endpoints(_)) => {}
                None if !self.holds_replays && self.core.replay(|| false) => {}
                None => return,
            }
        }
    }
}
