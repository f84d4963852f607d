//! Which way a message leaves the node, and how soon.

use std::collections::VecDeque;

use tidewater_protocol::{Message, Micros, NodeId, codec};

use super::{Driver, Frame};
use crate::{
    Counters,
    links::Links,
    relay::{Envelope, Post},
};

/// Each question may dial a node and wake it. Hundreds in one turn would hold up the heartbeats, and cost an election.
const QUESTIONS_A_TURN: usize = 8;
const MOST_QUESTIONS: usize = 1 << 17;

/// The frames of questions to every node, waiting for their turn.
#[derive(Default)]
pub struct Questions(VecDeque<(NodeId, Frame)>);

impl Questions {
    pub fn add(&mut self, to: NodeId, frame: Frame) {
        if self.0.len() < MOST_QUESTIONS {
            self.0.push_back((to, frame));
        }
    }
}

struct Wire<'a> {
    links: &'a mut Links<Frame>,
    counters: &'a mut Counters,
    now: Micros,
}

impl Post<Message> for Wire<'_> {
    fn post(&mut self, to: NodeId, envelope: Envelope<Message>) {
        match envelope {
            Envelope::Relayed { .. } => self.counters.messages_relayed += 1,
            // Whoever waits for these takes their delay for a failure.
            Envelope::Exempt(_) | Envelope::Probe | Envelope::Alive => self.links.hurry(to),
            _ => {}
        }
        self.links.send(to, &Frame::Envelope(envelope), self.counters);
    }

    fn is_failing(&self, peer: NodeId) -> bool {
        self.links.is_failing(peer)
    }

    fn hang_up(&mut self, peer: NodeId) {
        self.links.hang_up(self.now, peer);
    }
}

impl Driver<'_> {
    pub(super) fn send(&mut self, now: Micros, to: NodeId, message: Message) {
        self.host.counters.tag_bytes_sent += message.tag().map_or(0, codec::size) as u64;
        let mut wire = Wire { links: &mut self.links, counters: &mut self.host.counters, now };
        // These judge a node by its silence, which must not be another node's doing.
        match message {
            Message::Inspect { .. } => self.questions.add(to, Frame::Envelope(Envelope::Exempt(message))),
            Message::ForReplica { .. } | Message::Inspected { .. } => wire.post(to, Envelope::Exempt(message)),
            _ => self.relay.send(now, to, message, &mut wire),
        }
    }

    pub(super) fn open(&mut self, now: Micros, peer: NodeId, envelope: Envelope<Message>) -> Option<(NodeId, Message)> {
        self.relay.open(
            now,
            peer,
            envelope,
            &mut Wire { links: &mut self.links, counters: &mut self.host.counters, now },
        )
    }

    /// Says whether more are waiting.
    pub(super) fn send_some_questions(&mut self) -> bool {
        let Questions(waiting) = &mut self.questions;
        for (to, frame) in waiting.drain(..QUESTIONS_A_TURN.min(waiting.len())) {
            self.links.send(to, &frame, &mut self.host.counters);
            self.links.hurry(to);
        }
        !waiting.is_empty()
    }
}
