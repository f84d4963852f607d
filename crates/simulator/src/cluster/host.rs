//! A node's process: its start, its turns on the processor, its pauses and its death.

use std::sync::Arc;

use tidewater_protocol::{
    Application, Boot, Input, Layout, Micros, Node, NodeId, Response, SECOND, Unavailable, WallTime,
};

use super::{CallUnderWay, Cluster, Due, Occasion, Work, disk::Disk};
use crate::{Dice, Observation};

/// A paused process's sockets hold this many messages, and lose the rest.
const INBOX_MESSAGES: usize = 2_000;

/// Wall clocks start in 2030, and disagree by this much.
const WALL_CLOCK_BASE: WallTime = 1_893_456_000 * SECOND;
const WALL_CLOCK_SKEW: Micros = SECOND;

/// One run of a node's process, from a start to a crash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Life {
    pub node: NodeId,
    number: u64,
}

/// What outlasts a process.
pub(super) struct Host {
    pub disk: Disk,
    /// The newest that it has heard of. It is kept apart from the disk, which may be lost or put back.
    pub layout: Arc<Layout>,
    pub held_calls: Option<Vec<CallUnderWay>>,
    /// The node crashes the next time that this comes up.
    pub doom: Option<Occasion>,
    pub process: Option<Process>,
    pub work: Work,
    starts: u64,
    /// How far the node's clock is ahead of true time.
    clock_lead: Micros,
    /// What its wall clock showed when the simulation began.
    wall_clock_base: WallTime,
}

pub(super) struct Process {
    node: Node,
    inbox: Vec<Input>,
    /// Any other [`Due::Poll`] on the agenda has been overtaken.
    next_poll: Micros,
    paused: bool,
    pub is_leaving: bool,
    told_wall_clock: bool,
    pub open_tickets: Vec<u64>,
}

impl Host {
    pub fn new(dice: &mut Dice, layout: Arc<Layout>) -> Host {
        let clock_lead = dice.magnitude(0..=1_000_000 * SECOND);
        Host {
            disk: Disk::new(dice),
            layout,
            held_calls: None,
            doom: None,
            process: None,
            work: Work::default(),
            starts: 0,
            clock_lead,
            wall_clock_base: WALL_CLOCK_BASE + clock_lead % WALL_CLOCK_SKEW,
        }
    }
}

impl Cluster {
    /// Whether the node has a process, even a paused one.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.host(node).process.is_some()
    }

    /// Starts the node from what is on its disk, unless it is up already or its disk is full.
    pub fn restart(&mut self, id: NodeId) {
        if self.is_up(id) || self.host(id).disk.is_full {
            return;
        }
        let (store, recovered) = self.recover_disk(id);
        let (layout, application, settings) =
            (self.host(id).layout.clone(), self.application.clone(), self.settings.clone());
        let boot = Boot { id, layout, application, settings, seed: self.dice.seed(), store, recovered };
        self.observe(id, Observation::Started);
        let node = Node::new(self.clock(id), boot)
            .unwrap_or_else(|error| panic!("{} cannot start: {error}", self.names(&[id])));
        let host = self.host_mut(id);
        host.starts += 1;
        host.process = Some(Process {
            node,
            inbox: vec![],
            told_wall_clock: false,
            next_poll: Micros::MAX,
            paused: false,
            is_leaving: false,
            open_tickets: vec![],
        });
        self.poll_by(id, self.now);
    }

    /// Cuts the node's power. Its peers are told nothing.
    pub fn crash(&mut self, node: NodeId) {
        let host = &mut self.hosts[usize::from(node.0)];
        let Some(process) = host.process.take() else { return };
        host.doom = None;
        host.disk.crash(&mut self.dice);
        self.observe(node, Observation::Crashed);
        for ticket in process.open_tickets {
            self.respond(node, ticket, Response::Unavailable(Unavailable::NodeDown));
        }
    }

    /// Crashes the node and closes its connections, as `kill -9` does.
    pub fn kill(&mut self, node: NodeId) {
        self.crash(node);
        self.layout.node_ids().for_each(|peer| self.hint_link_lost(peer, node));
    }

    /// Makes the node crash in the middle of its outputs, the next time that `occasion` comes up.
    pub fn crash_on(&mut self, node: NodeId, occasion: Option<Occasion>) {
        self.host_mut(node).doom = occasion;
    }

    /// Stops the process. Its clock goes on, its inputs pile up, and writes that it has begun still end.
    pub fn pause(&mut self, node: NodeId) {
        self.note(|cluster| format!("{} pauses", cluster.names(&[node])));
        if let Some(process) = &mut self.host_mut(node).process {
            process.paused = true;
        }
    }

    /// Wakes a paused process.
    pub fn resume(&mut self, node: NodeId) {
        if let Some(process) = self.host_mut(node).process.as_mut().filter(|process| process.paused) {
            (process.paused, process.next_poll) = (false, Micros::MAX);
            self.note(|cluster| format!("{} resumes", cluster.names(&[node])));
            self.poll_by(node, self.now);
        }
    }

    /// Moves the monotonic clock alone.
    pub fn jump_clock(&mut self, node: NodeId, forward: Micros) {
        self.note(|cluster| format!("{}'s clock jumps by {forward} µs", cluster.names(&[node])));
        self.host_mut(node).clock_lead += forward;
        self.shift_wall_clock(node, 0);
        self.poll_by(node, self.now);
    }

    /// Sets the node's wall clock forward, or back.
    pub fn shift_wall_clock(&mut self, node: NodeId, micros: i64) {
        let host = self.host_mut(node);
        host.wall_clock_base = host.wall_clock_base.saturating_add_signed(micros);
        host.process.iter_mut().for_each(|process| process.told_wall_clock = false);
    }

    /// Nodes run this code from their next start on.
    pub fn deploy(&mut self, application: Application) {
        self.application = application.into();
    }

    pub(super) fn lives(&self, life: Life) -> bool {
        self.is_up(life.node) && self.life(life.node) == life
    }

    fn life(&self, node: NodeId) -> Life {
        Life { node, number: self.host(node).starts }
    }

    fn clock(&self, node: NodeId) -> Micros {
        self.now + self.host(node).clock_lead
    }

    pub(super) fn give(&mut self, node: NodeId, input: Input) {
        let Some(process) = &mut self.host_mut(node).process else { return };
        if process.inbox.len() < INBOX_MESSAGES || !matches!(input, Input::Message { .. }) {
            process.inbox.push(input);
        }
        if process.inbox.len() == 1 {
            let at = self.now + self.dice.within(0..=self.conditions.busy);
            self.poll_by(node, at);
        }
    }

    pub(super) fn give_after(&mut self, delay: Micros, node: NodeId, input: Input) {
        self.agenda.add(self.now + delay, Due::Input(self.life(node), input));
    }

    fn poll_by(&mut self, node: NodeId, at: Micros) {
        if let Some(process) = self.host_mut(node).process.as_mut().filter(|process| at < process.next_poll) {
            process.next_poll = at;
            self.agenda.add(at, Due::Poll(self.life(node)));
        }
    }

    pub(super) fn poll(&mut self, life: Life) {
        let (now, clock) = (self.now, self.clock(life.node));
        let wall_time = now + self.host(life.node).wall_clock_base;
        let process = self.host_mut(life.node).process.as_mut();
        let Some(process) = process.filter(|process| !process.paused && process.next_poll == now) else { return };
        process.next_poll = Micros::MAX;
        if !std::mem::replace(&mut process.told_wall_clock, true) {
            process.node.handle(clock, Input::WallClock(wall_time));
        }
        process.inbox.drain(..).for_each(|input| process.node.handle(clock, input));
        let mut outputs = vec![];
        let again = match process.node.poll(clock, &mut outputs) {
            Ok(again) => again,
            Err(_) if self.host(life.node).disk.store.fails_reads.get() => {
                self.coverage.mark("failed read");
                return self.kill(life.node);
            }
            Err(error) => panic!("{} stopped on a sound store: {error}", self.names(&[life.node])),
        };
        self.host_mut(life.node).work.turns += 1;
        // Even a node that asks to be polled at once lets time move on.
        self.poll_by(life.node, now.saturating_add(again.saturating_sub(clock).max(1)));
        self.carry_out(life, outputs);
    }
}
