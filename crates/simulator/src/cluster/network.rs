//! The links between nodes.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tidewater_protocol::{
    Class, Input, Layout, MILLISECOND, Message, Micros, NodeId, SECOND, codec,
    message::{BACKLOG_BYTES, LONGEST_WAIT, LeaderMessage, MAX_MESSAGE_BYTES, Order, RaftKind, ReplicaMessage},
};

use super::{Cluster, Due, Flaw};

/// The latest that a straggler arrives: long enough to outlive its sender's incarnation, and the next.
const LATEST_STRAGGLER: Micros = 4 * SECOND;

/// What one direction between two nodes does with messages. Unlike a [`Flaw`], it lets no relay carry them round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Link {
    /// Delivers them, as the [`Conditions`](crate::Conditions) allow.
    #[default]
    Open,
    /// Loses them.
    Cut,
    /// Keeps them until it is set to something else.
    Held,
}

#[derive(Clone)]
pub(super) struct Packet {
    from: NodeId,
    to: NodeId,
    class: Class,
    bytes: Bytes,
    /// The sender's, which a link brings ahead of the message.
    layout: Arc<Layout>,
    throttled_for: Micros,
}

#[derive(Default)]
pub(super) struct Wire {
    link: Link,
    held: Vec<Packet>,
    /// Those that wait for another to be sent.
    waiting: Vec<Packet>,
    last_departure: Micros,
    last_arrival: Micros,
    /// By class.
    queues: [Queue; 4],
}

#[derive(Default)]
struct Queue {
    /// Of the packets that are under way or held.
    backlog_bytes: usize,
    /// Those that a narrow link has not sent yet. It is busy with the first.
    unsent: VecDeque<Packet>,
}

impl Cluster {
    /// One may be a request that starts a workflow, long after its client has given up.
    pub(crate) fn await_stragglers(&mut self) {
        self.run_for(self.last_straggler.saturating_sub(self.now));
    }

    /// Sets what happens to messages from each of `senders` to each of `receivers`, including those under way.
    /// Held messages arrive now if the link opens, and are lost if it is cut.
    pub fn set_links(&mut self, senders: &[NodeId], receivers: &[NodeId], link: Link) {
        self.note(|cluster| format!("{} -> {}: {link:?}", cluster.names(senders), cluster.names(receivers)));
        for &from in senders {
            for &to in receivers.iter().filter(|&&to| to != from) {
                let wire = self.wire(from, to);
                wire.link = link;
                std::mem::take(&mut wire.held).into_iter().for_each(|packet| self.arrive(packet));
            }
        }
    }

    /// Sets the links in both directions.
    pub fn set_links_between(&mut self, these: &[NodeId], those: &[NodeId], link: Link) {
        self.set_links(these, those, link);
        self.set_links(those, these, link);
    }

    /// Loses every message that `is_lost` picks, on all links, until this is called again.
    pub fn lose_messages(&mut self, is_lost: fn(&Message) -> bool) {
        self.is_lost = is_lost;
    }

    /// Tells `node` that its connection with `peer` broke, whether or not it did.
    pub fn hint_link_lost(&mut self, node: NodeId, peer: NodeId) {
        if !self.host(node).layout.has_node(peer) {
            return;
        }
        let delay = self.conditions.latency + self.dice.within(0..=self.conditions.jitter);
        self.give_after(delay, node, Input::LinkLost(peer));
    }

    /// Tells `node` that a new connection with `peer` was refused.
    pub(super) fn hint_gone(&mut self, node: NodeId, peer: NodeId) {
        if self.host(node).layout.has_node(peer) {
            self.give_after(3 * (self.conditions.latency + self.conditions.jitter), node, Input::Gone(peer));
        }
    }

    pub(super) fn send(&mut self, from: NodeId, to: NodeId, message: &Message) {
        if self.flaws.get(&(from, to)) == Some(&Flaw::Cut) || self.dice.chance(self.conditions.loss) {
            return;
        }
        match message {
            Message::ForReplica { message: ReplicaMessage::Override(_), .. } => self.coverage.mark("override ordered"),
            Message::ForReplica { message: ReplicaMessage::RecoveryElection(it), .. } if it.skipped.is_some() => {
                self.coverage.mark("recovery election without a voter")
            }
            Message::ForReplica { message: ReplicaMessage::Granted(_), .. } => {
                self.coverage.mark("vote in a recovery election")
            }
            Message::ForReplica { message: ReplicaMessage::Raft(raft), .. } if raft.is_handover => {
                self.coverage.mark("vote asked for in a handover");
            }
            Message::ForReplica { message: ReplicaMessage::Raft(raft) | ReplicaMessage::Ballot(raft), .. }
                if raft.kind == RaftKind::VoteResponse && raft.rejection.is_none() =>
            {
                self.coverage.mark("vote in an election");
                self.last_voted_for = Some(to);
            }
            Message::ForReplica { message: ReplicaMessage::Pull { number, .. }, .. } => {
                self.furthest_pull = self.furthest_pull.max(*number);
            }
            Message::ForLeader { message: LeaderMessage::Order(Order::Replace { joining, .. }), .. } => {
                self.last_invited = Some(*joining);
            }
            _ => {}
        }
        let (bytes, layout) = (codec::encode(message), self.host(from).layout.clone());
        // A real link would drop it, and again each time that it is sent.
        assert!(bytes.len() <= MAX_MESSAGE_BYTES, "no link carries a message of {} bytes", bytes.len());
        let class = message.class();
        if self.queue(from, to, class).backlog_bytes >= BACKLOG_BYTES {
            return self.coverage.mark("message dropped from a full link");
        }
        self.queue(from, to, class).backlog_bytes += bytes.len();
        self.count_message([from, to], bytes.len());
        let packet = Packet { from, to, class, bytes, layout, throttled_for: self.throttle_delay(message) };
        if self.dice.chance(self.conditions.repeats) {
            let at = self.now + self.dice.magnitude(100..=LATEST_STRAGGLER);
            self.last_straggler = self.last_straggler.max(at);
            self.queue(from, to, class).backlog_bytes += packet.bytes.len();
            self.agenda.add(at, Due::Arrival(packet.clone()));
        }
        let wire = self.wire(from, to);
        wire.waiting.push(packet);
        if !message.may_wait() {
            self.depart(from, to);
        } else if wire.waiting.len() == 1 {
            let due = wire.last_departure + LONGEST_WAIT;
            self.agenda.add(due.max(self.now), Due::Departure(from, to));
        }
    }

    pub(super) fn depart(&mut self, from: NodeId, to: NodeId) {
        self.wire(from, to).last_departure = self.now;
        for packet in std::mem::take(&mut self.wire(from, to).waiting) {
            let (class, unsent) = (packet.class, &mut self.queue(from, to, packet.class).unsent);
            unsent.push_back(packet);
            if unsent.len() == 1 {
                self.begin_sending(from, to, class);
            }
        }
    }

    /// What waits for another write is still in the process's memory, and dies with it.
    pub(super) fn drop_unwritten(&mut self, node: NodeId) {
        for (_, wire) in self.wires.iter_mut().filter(|((from, _), _)| *from == node) {
            for packet in wire.waiting.drain(..) {
                wire.queues[packet.class as usize].backlog_bytes -= packet.bytes.len();
            }
        }
    }

    fn begin_sending(&mut self, from: NodeId, to: NodeId, class: Class) {
        while let Some(bytes) = self.queue(from, to, class).unsent.front().map(|packet| packet.bytes.len()) {
            match self.time_to_send(from, bytes) {
                0 => self.transmit_first(from, to, class),
                time => return self.agenda.add(self.now + time, Due::Sent(from, to, class)),
            }
        }
    }

    pub(super) fn end_sending(&mut self, from: NodeId, to: NodeId, class: Class) {
        self.transmit_first(from, to, class);
        self.begin_sending(from, to, class);
    }

    fn transmit_first(&mut self, from: NodeId, to: NodeId, class: Class) {
        let packet = self.queue(from, to, class).unsent.pop_front().expect("it was being sent");
        let mut at = self.pass_uplink(from, packet.bytes.len());
        at += self.conditions.latency + self.dice.within(0..=self.conditions.jitter);
        if self.layout.zone_of(from) != self.layout.zone_of(to) {
            at += self.conditions.zone_latency;
        }
        at += self.link_delay(packet.from, packet.to) + self.flaw_delay(packet.from, packet.to);
        if self.dice.chance(self.conditions.stragglers) {
            at += self.dice.magnitude(MILLISECOND / 4..=LATEST_STRAGGLER);
            self.last_straggler = self.last_straggler.max(at);
        } else {
            let wire = self.wire(packet.from, packet.to);
            at = at.max(wire.last_arrival);
            wire.last_arrival = at;
        }
        self.agenda.add(at + packet.throttled_for, Due::Arrival(packet));
    }

    pub(super) fn arrive(&mut self, packet: Packet) {
        let Packet { from, to, .. } = packet;
        let wire = self.wire(from, to);
        if wire.link != Link::Held {
            wire.queues[packet.class as usize].backlog_bytes -= packet.bytes.len();
        }
        match wire.link {
            Link::Cut => {}
            Link::Held => wire.held.push(packet),
            Link::Open => {
                let message = codec::decode(&packet.bytes).expect("a message decodes as it was encoded");
                self.narrate_message(from, to, &message);
                if self.is_up(to) {
                    self.tell_layout(to, &packet.layout);
                }
                match &message {
                    Message::Parcel(parcel) if self.wire(parcel.from, parcel.to).link != Link::Open => {}
                    Message::Parcel(_) => self.give_parcel(to, from, message),
                    _ => self.give(to, Input::Message { from, message }),
                }
            }
        }
    }

    fn queue(&mut self, from: NodeId, to: NodeId, class: Class) -> &mut Queue {
        &mut self.wire(from, to).queues[class as usize]
    }

    fn wire(&mut self, from: NodeId, to: NodeId) -> &mut Wire {
        self.wires.entry((from, to)).or_default()
    }
}
