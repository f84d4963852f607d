//! Leaders and workers that do all that they may, in a random order. The workers check what they are sent.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::*;

const WINDOW: usize = 3;

struct World {
    rig: Rig,
    dice: Rng,
    last_serial: u64,
    live: BTreeMap<Ticket, Live>,
    /// What the workers have, by connection and id.
    open: BTreeMap<(u64, u32), Open>,
    kept: BTreeSet<(u64, u32)>,
    calls_written: BTreeSet<u64>,
    calls_refused: BTreeSet<u64>,
}

struct Live {
    kind: Kind,
    serial: u64,
    is_awaited: bool,
    reader: Option<(u64, u32)>,
}

#[derive(Clone)]
struct Open {
    name: Json,
    serial: u64,
    must_say_begun: bool,
    is_cancelled: bool,
}

#[test]
fn every_request_ends_once_no_call_is_repeated_and_nothing_leaks_whatever_workers_do() {
    for seed in 0..300 {
        let (last_serial, live, open, kept, calls_written, calls_refused) = Default::default();
        let (rig, dice) = (Rig::new(), Rng::with_seed(seed));
        let mut world = World { rig, dice, last_serial, live, open, kept, calls_written, calls_refused };
        for _ in 0..400 {
            world.act();
            world.observe(None);
        }
        world.heal();
    }
}

impl World {
    fn act(&mut self) {
        let worker = self.dice.choice(self.rig.peers.keys().copied().collect::<Vec<_>>());
        let ticket = self.dice.choice(self.live.keys().copied().collect::<Vec<_>>());
        match (self.dice.u8(..32), worker, ticket) {
            (0..2, ..) if self.rig.peers.len() < 3 => _ = self.rig.connect("old", WINDOW as u32, false),
            (2, Some(worker), _) => self.kill(worker),
            (3, Some(worker), _) if self.dice.u8(..4) == 0 => self.rig.say(worker, 0, json!(["drain"])),
            (4, Some(worker), _) => self.rig.delay_pongs(worker, if self.dice.bool() { 0 } else { Micros::MAX }),
            (5..8, ..) => {
                self.rig.now += self.dice.choice([1, 30, 30, 150, 150, 150, 150, 31_000]).unwrap() * MILLISECOND;
                self.rig.turn();
            }
            (8..13, ..) => {
                self.last_serial += 1;
                let kind = self.dice.choice([Kind::Step, Kind::Run, AT_MOST_ONCE]).unwrap();
                self.rig.send(kind, self.last_serial).into_iter().for_each(|it| self.add(it, kind, self.last_serial));
            }
            (13, ..) => {
                let serials = self.last_serial + 1..=self.last_serial + 3;
                self.last_serial += 3;
                self.rig.line(serials.clone()).into_iter().zip(serials).for_each(|it| self.add(it.0, Kind::Step, it.1));
            }
            (14, _, Some(ticket)) => self.release(ticket),
            (15..20, _, Some(ticket)) if !self.live[&ticket].is_awaited => {
                let live = self.live.remove(&ticket).unwrap();
                if self.rig.workers.activate(ticket, body("activate", live.serial)) {
                    self.add(ticket, Kind::Run, live.serial);
                }
                self.rig.turn();
            }
            _ => self.reply(),
        }
    }

    fn add(&mut self, ticket: Ticket, kind: Kind, serial: u64) {
        self.live.insert(ticket, Live { kind, serial, is_awaited: true, reader: None });
    }

    fn release(&mut self, ticket: Ticket) {
        self.live.remove(&ticket);
        self.rig.workers.release(ticket);
        self.rig.turn();
    }

    fn kill(&mut self, worker: u64) {
        self.open.retain(|place, _| place.0 != worker);
        self.kept.retain(|place| place.0 != worker);
        self.rig.kill(worker);
    }

    fn reply(&mut self) {
        let Some((place, open)) = self.dice.choice(self.open.clone()) else { return };
        let mut replies = vec![json!(["busy"]), json!(["unfit", "why"])];
        replies.extend(match open.name.as_str().unwrap() {
            _ if open.must_say_begun => [json!(["begun"]), json!(["begun"])],
            "step" if open.is_cancelled => [json!(["cancelled"]), done()],
            "step" => [read(), done()],
            "call" => [json!(["answer", 1]), json!(["unclear", "why"])],
            "activate" if self.dice.bool() => [waiting_decision(), json!(["miss"])],
            _ => [waiting_decision(), json!(["decision", [[["return", 1]]]])],
        });
        let reply = self.dice.choice(replies).unwrap();
        if reply[0] == "read" || reply[0] == "begun" {
            self.open.get_mut(&place).unwrap().must_say_begun = false;
        } else {
            self.open.remove(&place);
        }
        if reply == waiting_decision() {
            self.kept.insert(place);
        } else if reply[0] != "busy" {
            self.kept.remove(&place);
        }
        if reply[0] == "busy" || reply[0] == "unfit" {
            self.calls_refused.insert(open.serial);
        }
        self.rig.say(place.0, place.1, reply);
        self.observe(Some(place));
    }

    fn observe(&mut self, speaker: Option<(u64, u32)>) {
        self.rig.take_frames().into_iter().for_each(|(number, id, message)| self.take_frame((number, id), &message));
        for (ticket, reply) in std::mem::take(&mut self.rig.replies) {
            let live = self.live.get_mut(&ticket).filter(|it| it.is_awaited).expect("a reply came that nobody awaits");
            if live.kind == Kind::Step && ["read", "done"].contains(&&*reply) {
                assert_eq!(*live.reader.get_or_insert(speaker.unwrap()), speaker.unwrap(), "two attempts were mixed");
            }
            if live.kind == AT_MOST_ONCE && (reply == "Returned" || reply.starts_with("Unfit")) {
                assert!(self.calls_refused.contains(&live.serial), "a call that may have been made counts as unmade");
            }
            match &*reply {
                "Restarted" => live.reader = None,
                "read" | "NoWorker" => {}
                "decision" if self.kept.contains(&speaker.unwrap()) => live.is_awaited = false,
                _ => _ = self.live.remove(&ticket),
            }
        }
        if let Some((&number, peer)) = self.rig.peers.iter().find(|(_, peer)| peer.closed.is_some()) {
            assert!(matches!(peer.closed.as_deref(), Some("bye" | "it has been silent for 10 s")), "{:?}", peer.closed);
            self.kill(number);
            self.observe(None);
        }
    }

    fn take_frame(&mut self, place: (u64, u32), message: &Json) {
        match message[0].as_str().unwrap() {
            "bye" => {
                assert!(self.open.keys().all(|open| open.0 != place.0), "`bye` came with a request open");
                self.rig.peers.get_mut(&place.0).unwrap().closed = Some("bye".into());
            }
            "cancel" => self.open.get_mut(&place).unwrap().is_cancelled = true,
            "forget" => assert!(self.kept.remove(&place) && !self.open.contains_key(&place)),
            "line" => {
                for step in message[3].as_array().unwrap() {
                    self.take_frame((place.0, step[0].as_u64().unwrap() as u32), &json!(["step", step[3]]));
                }
            }
            name => {
                let request = if name == "alone" { &message[1] } else { message };
                let (serial, must_say_begun) = (request[1].as_u64().unwrap(), name == "alone");
                assert!(name != "call" || self.calls_written.insert(serial), "a call was written twice");
                assert_eq!(name == "activate", self.kept.contains(&place));
                let open = Open { name: request[0].clone(), serial, must_say_begun, is_cancelled: false };
                assert!(self.open.insert(place, open).is_none(), "an open id was used again");
                assert!(self.open.keys().filter(|open| open.0 == place.0).count() <= WINDOW);
            }
        }
    }

    fn heal(&mut self) {
        self.rig.peers.values_mut().for_each(|peer| peer.pong_after = 0);
        self.rig.connect("old", WINDOW as u32, false);
        for round in 0.. {
            self.rig.wait(MILLISECOND);
            self.observe(None);
            self.reply();
            let at_rest = self.live.iter().find(|(_, live)| !live.is_awaited).map(|(&ticket, _)| ticket);
            at_rest.into_iter().for_each(|ticket| self.release(ticket));
            self.observe(None);
            if self.live.is_empty() && self.open.is_empty() {
                break;
            }
            assert!(round < 50_000, "{} requests never ended", self.live.len());
        }
        self.rig.wait(300 * MILLISECOND);
        let Workers { requests, queues, connections, .. } = &self.rig.workers;
        assert!(requests.is_empty() && queues.is_empty() && self.kept.is_empty());
        assert!(connections.values().all(|it| it.open.is_empty() && it.kept.is_empty() && it.fits(WINDOW, 1 << 20)));
    }
}
