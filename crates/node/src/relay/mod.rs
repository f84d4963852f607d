//! A bound on a node's links: past a limit of [`direct_peers`], messages go by way of another node, on the [`grid`].
//! With [`trunks`], all messages between two machines go by way of their porters instead.
//!
//! A pair of nodes keeps to one way for as long as it works, so news still arrives ahead of what relies on it. When the
//! way changes, messages may be lost or overtaken, just as when a link is dialled anew. A relay is believed about who
//! sent what, because it has proved the same key as any sender would.

mod direct_peers;
mod grid;
#[cfg(test)]
mod tests;
mod trunks;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{MILLISECOND, Micros, NodeId, SECOND};

use self::{direct_peers::DirectPeers, trunks::Trunks};
use crate::Network;

/// A relay that has been silent for this long is probed, and one that then takes as long again is avoided.
const PATIENCE: Micros = 200 * MILLISECOND;
/// How long a peer is reached directly after a relay has failed to reach it.
const DETOUR: Micros = 10 * SECOND;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Envelope<T> {
    /// Outside the limit, and always straight to its peer.
    Exempt(T),
    Direct(T),
    Onward {
        to: NodeId,
        message: T,
    },
    Relayed {
        from: NodeId,
        message: T,
    },
    /// The relay cannot reach this node.
    Returned {
        to: NodeId,
        message: T,
    },
    Probe,
    Alive,
    /// The sender of this has no room for another direct peer.
    Full,
    /// From one porter to the other.
    Carried {
        from: NodeId,
        to: NodeId,
        message: T,
    },
}

/// The links, as far as relaying needs them.
pub trait Post<T> {
    fn post(&mut self, to: NodeId, envelope: Envelope<T>);

    /// Whether the last link with this peer broke, and no other has opened since.
    fn is_failing(&self, peer: NodeId) -> bool;

    /// Closes the link with this peer, as if it had fallen idle.
    fn hang_up(&mut self, peer: NodeId);
}

#[derive(Clone, Copy, Default)]
struct Peer {
    detour_until: Micros,
    next_probe: Micros,
    /// From then on it is no use as a relay, unless it is heard from.
    silent_from: Option<Micros>,
}

/// How a node keeps its links few.
enum Scheme {
    Grid(DirectPeers),
    Trunks(Trunks),
}

pub struct Relay {
    own: NodeId,
    scheme: Scheme,
    peers: Vec<Peer>,
}

impl Relay {
    /// `machines` has the name of each node's machine.
    pub fn new(own: NodeId, network: &Network, machines: &[&str]) -> Relay {
        let scheme = match network.trunks {
            true => Scheme::Trunks(Trunks::between(machines)),
            false => Scheme::Grid(DirectPeers::new(own, machines.len(), network.direct_links)),
        };
        Relay { own, scheme, peers: vec![Peer::default(); machines.len()] }
    }

    pub fn grow(&mut self, machines: &[&str]) {
        match &mut self.scheme {
            Scheme::Grid(direct) => direct.grow(machines.len()),
            Scheme::Trunks(trunks) => *trunks = Trunks::between(machines),
        }
        self.peers.resize(machines.len(), Peer::default());
    }

    pub fn send<T>(&mut self, now: Micros, to: NodeId, message: T, links: &mut impl Post<T>) {
        let (own, may_relay) = (self.own, now >= self.peer(to).detour_until);
        let relay = match &mut self.scheme {
            Scheme::Grid(direct) => direct
                .way_around(now, to)
                .filter(|_| may_relay)
                .and_then(|grid| grid.corners(own, to).find(|&corner| self.is_fit_to_relay(now, corner, links))),
            Scheme::Trunks(trunks) => trunks
                .porter(own, to)
                .filter(|&porter| may_relay && (porter == own || self.is_fit_to_relay(now, porter, links))),
        };
        match relay {
            Some(relay) if relay == own => self.carry(now, own, to, message, links),
            Some(relay) => links.post(relay, Envelope::Onward { to, message }),
            None => links.post(to, Envelope::Direct(message)),
        }
    }

    /// Gives the message and its first sender, if the envelope holds one for this node.
    pub fn open<T>(
        &mut self,
        now: Micros,
        peer: NodeId,
        envelope: Envelope<T>,
        links: &mut impl Post<T>,
    ) -> Option<(NodeId, T)> {
        (self.peer(peer).silent_from, self.peer(peer).next_probe) = (None, now + PATIENCE);
        match envelope {
            Envelope::Exempt(message) => return Some((peer, message)),
            Envelope::Direct(message) => {
                if let Scheme::Grid(direct) = &mut self.scheme
                    && !direct.admits(now, peer)
                {
                    links.post(peer, Envelope::Full);
                }
                return Some((peer, message));
            }
            Envelope::Relayed { from: other, .. }
            | Envelope::Carried { from: other, .. }
            | Envelope::Onward { to: other, .. }
            | Envelope::Returned { to: other, .. }
                if other == self.own || usize::from(other.0) >= self.peers.len() => {}
            Envelope::Relayed { from, message } => return Some((from, message)),
            Envelope::Onward { to, message } => self.carry(now, peer, to, message, links),
            Envelope::Carried { from, to, message } if to == self.own => return Some((from, message)),
            Envelope::Carried { to, .. } if usize::from(to.0) >= self.peers.len() => {}
            Envelope::Carried { from, to, message } => self.hand_over(from, to, message, links),
            // If the node is dead, a link of its own is also how the sender finds out.
            Envelope::Returned { to, message } => {
                self.peer(to).detour_until = now + DETOUR;
                links.post(to, Envelope::Direct(message));
            }
            Envelope::Probe => links.post(peer, Envelope::Alive),
            Envelope::Alive => {}
            Envelope::Full => {
                if let Scheme::Grid(direct) = &mut self.scheme
                    && direct.note_full(peer)
                {
                    links.hang_up(peer);
                }
            }
        }
        None
    }

    pub fn link_lost(&mut self, now: Micros, peer: NodeId) {
        self.peer(peer).silent_from = Some(now);
    }

    /// Takes a message over the trunk, if there is one that works and that does not end at its node anyway.
    fn carry<T>(&mut self, now: Micros, from: NodeId, to: NodeId, message: T, links: &mut impl Post<T>) {
        let Scheme::Trunks(trunks) = &self.scheme else { return self.hand_over(from, to, message, links) };
        match trunks.porter(to, self.own) {
            Some(porter) if porter != to && self.is_fit_to_relay(now, porter, links) => {
                links.post(porter, Envelope::Carried { from, to, message });
            }
            _ => self.hand_over(from, to, message, links),
        }
    }

    /// The last hop.
    fn hand_over<T>(&self, from: NodeId, to: NodeId, message: T, links: &mut impl Post<T>) {
        if from == self.own {
            links.post(to, Envelope::Direct(message));
        } else if links.is_failing(to) {
            links.post(to, Envelope::Probe);
            links.post(from, Envelope::Returned { to, message });
        } else {
            links.post(to, Envelope::Relayed { from, message });
        }
    }

    /// A paused process keeps its sockets open, so only asking shows that it would pass nothing on.
    fn is_fit_to_relay<T>(&mut self, now: Micros, corner: NodeId, links: &mut impl Post<T>) -> bool {
        let peer = self.peer(corner);
        if now >= peer.next_probe {
            peer.next_probe = now + PATIENCE;
            peer.silent_from.get_or_insert(now + PATIENCE);
            links.post(corner, Envelope::Probe);
        }
        peer.silent_from.is_none_or(|silent_from| now < silent_from)
    }

    fn peer(&mut self, node: NodeId) -> &mut Peer {
        &mut self.peers[usize::from(node.0)]
    }
}
