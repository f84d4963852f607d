//! Flaws in single links, and the host's part in going round them.

use tidewater_protocol::{Message, Micros, NodeId, Output, ThreadId};

use super::{Cluster, inbox::MOST_MESSAGES};

/// What is wrong with the wire from one node to another. What they send each other through a relay is spared.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// It loses everything.
    Cut,
    /// Everything takes this much longer.
    Delay(Micros),
    /// The chance that a packet is lost, which holds up the connection until the packet is sent again.
    Loss(f64),
}

impl Cluster {
    /// Replaces the flaw of one direction.
    pub fn set_flaw(&mut self, from: NodeId, to: NodeId, flaw: Option<Flaw>) {
        self.note(|cluster| format!("{} -> {}: flaw {flaw:?}", cluster.names(&[from]), cluster.names(&[to])));
        self.flaws.remove(&(from, to));
        self.flaws.extend(flaw.map(|flaw| ((from, to), flaw)));
    }

    /// Replaces those of both.
    pub fn set_flaw_between(&mut self, one: NodeId, other: NodeId, flaw: Option<Flaw>) {
        self.set_flaw(one, other, flaw);
        self.set_flaw(other, one, flaw);
    }

    pub(super) fn flaw_delay(&mut self, from: NodeId, to: NodeId) -> Micros {
        match self.flaws.get(&(from, to)) {
            Some(&Flaw::Delay(extra)) => extra,
            Some(&Flaw::Loss(chance)) => self.retransmission_delay(chance),
            Some(Flaw::Cut) | None => 0,
        }
    }

    pub(super) fn steer(&mut self, from: NodeId, to: NodeId, message: Message) {
        match &message {
            // Tests pick the messages to lose one by one.
            Message::RaftBatch(batch) if batch.messages().any(|part| (self.is_lost)(&part)) => {
                return batch.messages().for_each(|part| self.steer(from, to, part));
            }
            Message::RaftBatch(_) => {}
            _ if (self.is_lost)(&message) => return,
            _ => {}
        }
        let (now, host) = (self.clock(from), &mut self.hosts[usize::from(from.0)]);
        let Some(process) = host.process.as_mut() else { return };
        if let Some((hop, message)) = process.detours.steer(to, message, &host.layout, now) {
            self.send(from, hop, &message);
        }
        self.serve_detours(from);
    }

    pub(super) fn give_parcel(&mut self, node: NodeId, sender: NodeId, parcel: Message) {
        if let Some(process) = self.host_mut(node).process.as_mut().filter(|it| it.parcels.len() < MOST_MESSAGES) {
            process.parcels.push((sender, parcel));
            self.poll_by(node, ThreadId::MAIN, self.now);
        }
    }

    pub(super) fn open_parcels(&mut self, node: NodeId) {
        let now = self.clock(node);
        let Some(process) = &mut self.host_mut(node).process else { return };
        let opened = process.parcels.drain(..).filter_map(|(sender, it)| process.detours.receive(sender, it, now));
        for input in opened.collect::<Vec<_>>() {
            self.give(node, input);
        }
        self.serve_detours(node);
    }

    fn serve_detours(&mut self, node: NodeId) {
        let (clock, host) = (self.clock(node), &mut self.hosts[usize::from(node.0)]);
        let due = host.process.as_mut().map(|process| process.detours.poll(&host.layout, clock));
        if let Some(due) = due.filter(|&due| due < Micros::MAX) {
            self.poll_by(node, ThreadId::MAIN, self.now + due.saturating_sub(clock).max(1));
        }
        while let Some(output) = self.host_mut(node).process.as_mut().and_then(|it| it.detours.next_output()) {
            match output {
                Output::Send { to, message } => self.send(node, to, &message),
                Output::Event(event) => self.report(node, event),
                _ => unreachable!("detours only send and report"),
            }
        }
    }
}
