//! The workers that are connected to one thread, and the requests that its leaders have for them.
//!
//! A leader encodes a request once, and gets a [`Ticket`] for it. This registry then finds a worker that answers, and gives the
//! leader a [`Reply`]. `sdks/protocol/PROTOCOL.md` has the conversation.
//!
//! - `sending` is what a leader can ask, and `receiving` turns a worker's frames into replies.
//! - `choice` picks the worker, and `queues` hold what no window has room for. `recording` keeps an answer with its worker.
//! - `failover` moves requests from workers that die, stall or overrun, and `setbacks` finds the code that causes that.
//!   `known_harm` tells the next leader. A replay that is suspected takes `turns` with other work.
//! - A `connection` has one worker's window, pings and unsent frames, of which each name gets one of the `shares`. `held_reads` wait until it has taken earlier answers.
//!   `host` is what the host gives and takes.

mod choice;
mod connection;
mod counts;
mod failover;
mod held_reads;
mod host;
mod known_harm;
mod queues;
mod receiving;
mod recording;
mod request;
mod sending;
mod setbacks;
mod shares;
#[cfg(test)]
mod tests;
mod turns;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rustc_hash::FxHashMap;

pub use self::counts::RequestCounts;
pub use self::host::{ConnectionId, WorkerAction, WorkerEvent, WorkerInfo};
pub use self::receiving::Delivery;
pub use self::recording::{Recorder, Runner};
pub use self::request::{Body, Kind, Origin, Reply, Ticket};
pub use self::sending::MOST_LINE_BYTES;
pub use self::setbacks::{HELD_BACK_FOR, NEXT_TRY};
use self::{connection::Connection, queues::Queues, request::Request, setbacks::Setbacks};
use crate::{HandlerId, Micros, Output, Quarantine, ShardId};

pub struct Workers {
    now: Micros,
    /// Among all the cluster's threads.
    thread_number: usize,
    connections: BTreeMap<ConnectionId, Connection>,
    /// The connections that have each handler, in the order in which this thread prefers them.
    ranked: FxHashMap<HandlerId, Vec<ConnectionId>>,
    requests: FxHashMap<Ticket, Request>,
    last_ticket: u64,
    counts: RequestCounts,
    /// By home: its runs that wait for a worker outside the queues, and when it last said so.
    waiting_runs: BTreeMap<ShardId, (usize, Micros)>,
    queues: Queues,
    setbacks: Setbacks,
    quarantine: Arc<Quarantine>,
    /// Shards that found no room, and are told when there may be some.
    awaiting_room: Vec<ShardId>,
    /// Since the queues were last tried, some worker may have become able to take more.
    has_more_room: bool,
    next_check: Micros,
    next_sweep: Micros,
    notices: VecDeque<Notice>,
    closed: Vec<(ConnectionId, String)>,
}

/// What the thread must tell its leaders, besides what a frame brings.
#[derive(Debug)]
pub enum Notice {
    Reply(Ticket, Origin, Reply<'static>),
    Room(ShardId),
    NewWorker,
}

impl Workers {
    pub fn new(thread_number: usize) -> Workers {
        Workers {
            now: 0,
            thread_number,
            connections: BTreeMap::new(),
            ranked: FxHashMap::default(),
            requests: FxHashMap::default(),
            last_ticket: 0,
            counts: RequestCounts::default(),
            waiting_runs: BTreeMap::new(),
            queues: Queues::default(),
            setbacks: Setbacks::default(),
            quarantine: Arc::default(),
            awaiting_room: vec![],
            has_more_room: false,
            next_check: 0,
            next_sweep: 0,
            notices: VecDeque::new(),
            closed: vec![],
        }
    }

    pub fn advance_clock(&mut self, now: Micros) {
        self.now = now;
    }

    pub fn connect(&mut self, id: ConnectionId, worker: Arc<WorkerInfo>) {
        self.lose(id);
        self.setbacks.note_survivor(&worker).into_iter().for_each(|(handler, step)| self.withdraw_harm(handler, step));
        self.connections.insert(id, Connection::new(worker, self.now));
        self.rank();
        self.has_more_room = true;
        self.notices.push_back(Notice::NewWorker);
    }

    /// If not, [`next_notice`](Self::next_notice) would do nothing.
    #[inline]
    pub fn may_have_notices(&self) -> bool {
        self.now >= self.deadline() || self.has_more_room || !self.notices.is_empty()
    }

    /// Does what is due, and gives the next thing to tell a leader. Call it until it gives nothing.
    pub fn next_notice(&mut self) -> Option<Notice> {
        if self.now >= self.deadline() {
            self.check();
        }
        if std::mem::take(&mut self.has_more_room) {
            self.send_queued();
            self.notices.extend(self.awaiting_room.drain(..).map(Notice::Room));
        }
        // A leader may have released the ticket since.
        while let Some(notice) = self.notices.pop_front() {
            match &notice {
                Notice::Reply(ticket, ..) if !self.requests.contains_key(ticket) => continue,
                Notice::Reply(ticket, _, reply) if reply.is_final() => _ = self.requests.remove(ticket),
                _ => {}
            }
            return Some(notice);
        }
        None
    }

    pub fn has_notices(&self) -> bool {
        !self.notices.is_empty()
    }

    /// When [`next_notice`](Self::next_notice) next has something to do, if nothing arrives.
    pub fn deadline(&self) -> Micros {
        if self.connections.is_empty() && self.requests.is_empty() { Micros::MAX } else { self.next_check }
    }

    /// If not, [`drain_into`](Self::drain_into) would do nothing.
    #[inline]
    pub fn may_have_outputs(&self) -> bool {
        !(self.connections.is_empty() && self.closed.is_empty())
    }

    /// Ends a turn, with one output for each connection that has something to send.
    pub fn drain_into(&mut self, outputs: &mut Vec<Output>) {
        for (&connection, state) in &mut self.connections {
            let unsent = state.take_unsent(self.now);
            outputs.extend(unsent.map(|bytes| Output::Worker { connection, action: WorkerAction::Send(bytes) }));
        }
        let close = |(connection, why)| Output::Worker { connection, action: WorkerAction::Close { why } };
        outputs.extend(self.closed.drain(..).map(close));
    }
}
