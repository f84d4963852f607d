//! Best-effort delivery of values to other nodes.
//!
//! A link is dialled when there is first something to send, carries both directions, and is closed when idle. So a
//! node's connections follow whom it works with, not the size of the cluster.

mod broken;
mod congestion;
pub mod frame;
pub mod handshake;
mod link;
mod opening;
mod outbox;
mod peer;
pub mod probe;
mod reception;
pub mod screening;
pub mod session;
pub mod stamps;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use broken::Broken;
use handshake::{Identity, LayoutVersion, Refusal};
use link::{KEPT_BUFFER_BYTES, Link};
use mio::{Registry, Token};
use opening::Opened;
use peer::Peer;
use reception::{Arrival, Reception};
use screening::Screen;
use serde::{Serialize, de::DeserializeOwned};
use slab::Slab;
use tidewater_protocol::{
    Class, Micros, NodeId, SECOND, codec,
    message::{BACKLOG_BYTES, MAX_MESSAGE_BYTES},
};
use tidewater_storage::Wake;

use crate::{
    Boots, ClusterKey, Counters, Generations, Place, Topology,
    cluster::generation::Ousted,
    net::{names::Name, socket, workers::handshake::WorkerPort},
    runtime::poller::Ready,
};

/// One read takes at most this, so that a flood on one link cannot starve the others.
const READ_BYTES: usize = 512 << 10;

type LinkId = usize;

#[derive(Debug, PartialEq)]
pub enum Heard<T> {
    From(NodeId, T),
    /// The first frame of a node that a later growth has added. Its link is not kept.
    Herald(T),
    /// The link with this peer was reset or refused.
    Lost(NodeId),
    /// Nothing listens at its address.
    Gone(NodeId),
    /// A peer knows of a later claim than this host's.
    Ousted {
        why: Ousted,
        was_dialled: bool,
    },
    /// A stamp has brought news.
    Boots {
        known: Boots,
        is_superseded: bool,
    },
    /// A caller was refused, and may be let in if this node dials it.
    Unconfirmed(NodeId),
    /// A peer that got no link says that these nodes are decommissioned, this one among them.
    Decommissioned(BTreeSet<NodeId>),
}

pub struct Links<T> {
    identity: Identity,
    /// The node dials from the address that it listens on.
    source: IpAddr,
    /// The frame that brings a peer up to this version of the layout.
    preface: Vec<u8>,
    /// Likewise for the tenancies.
    tenancies_preface: Vec<u8>,
    screen: Option<Screen<T>>,
    registry: Registry,
    reception: Reception<T>,
    links: Slab<Link>,
    peers: Vec<Peer>,
    /// How many peers are being dialled.
    dials: usize,
    dials_held_until: Micros,
    /// The peers whose outbox holds something, the longest waiting first.
    to_write: Vec<NodeId>,
    to_read: Vec<LinkId>,
    heard: Vec<Heard<T>>,
    scratch: Vec<u8>,
    /// Of one write.
    frames: Vec<u8>,
    next_sweep: Micros,
    next_warning: Micros,
}

impl<T: Serialize + DeserializeOwned + Send + 'static> Links<T> {
    /// `wake` is called when the lobby has news of a link, and must lead to a [`Links::read`].
    pub fn new(
        node: NodeId,
        key: ClusterKey,
        addresses: Arc<[SocketAddr]>,
        listener: std::net::TcpListener,
        registry: Registry,
        wake: Wake,
    ) -> io::Result<Links<T>> {
        let identity = Identity {
            node,
            key,
            addresses,
            names: vec![],
            layout_version: LayoutVersion::default(),
            tenancies: Generations::default(),
            confirmed: Default::default(),
        };
        let source = listener.local_addr()?.ip();
        let reception = Reception::new(listener, &identity, wake)?;
        reception.expect(&identity);
        Ok(Links {
            preface: vec![],
            tenancies_preface: vec![],
            peers: identity.addresses.iter().map(|_| Peer::default()).collect(),
            identity,
            source,
            registry,
            reception,
            links: Slab::new(),
            dials: 0,
            dials_held_until: 0,
            screen: None,
            to_write: vec![],
            to_read: vec![],
            heard: vec![],
            scratch: vec![0; READ_BYTES],
            frames: vec![],
            next_sweep: Micros::MAX,
            next_warning: 0,
        })
    }

    pub fn accept_workers(&self, port: WorkerPort) -> io::Result<()> {
        self.reception.accept_workers(port)
    }

    /// Takes up the host names of the nodes that are new among these.
    pub fn learn_names(&mut self, places: &[Place]) {
        let known = self.identity.names.len();
        self.identity.names.extend(places.iter().skip(known).map(Name::of));
        self.reception.expect(&self.identity);
    }

    /// From now on the node is dialled at this place, and a caller in its name needs that host's certificate.
    pub fn move_peer(&mut self, node: NodeId, place: &Place) {
        let (at, mut addresses) = (usize::from(node.0), self.identity.addresses.to_vec());
        (addresses[at], self.identity.names[at]) = (place.listen, Name::of(place));
        self.identity.addresses = addresses.into();
        self.identity.confirmed.remove(&node);
        self.reception.expect(&self.identity);
    }

    /// From now on, a peer that is not known to have this shape is sent `preface` ahead of anything else.
    pub fn grow(&mut self, shape: &Topology, preface: &T) {
        self.identity.addresses = shape.places.iter().map(|place| place.listen).collect();
        self.peers.resize_with(self.identity.addresses.len(), Peer::default);
        self.identity.layout_version = LayoutVersion::of(&shape.layout);
        self.learn_names(&shape.places);
        self.preface.clear();
        assert!(frame::append(preface, &mut self.preface), "the largest layout fits a frame");
    }

    /// From now on no host that these have ousted is heard or written to, and every other gets `preface` first.
    pub fn settle(&mut self, now: Micros, tenancies: &Generations, preface: &T) {
        self.identity.tenancies = tenancies.clone();
        self.reception.expect(&self.identity);
        self.tenancies_preface.clear();
        assert!(frame::append(preface, &mut self.tenancies_preface), "a claim for every node fits a frame");
        self.links.iter_mut().for_each(|(_, link)| link.has_told_tenancies = false);
        let identity = self.identity.clone();
        self.refuse(now, |link| {
            let refusal = identity.refusal_of_host(link.peer, link.claim);
            // A dial to the address that the name had would let the former host claim again.
            refusal.inspect(|_| identity.name_of(link.peer).into_iter().for_each(Name::refresh))
        });
        self.links
            .iter()
            .map(|(id, _)| id)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| self.renew_if_outdated(now, id));
    }

    /// A peer holds a link to the claim that it was opened with.
    fn renew_if_outdated(&mut self, now: Micros, id: LinkId) {
        let link = &self.links[id];
        if link.is_open() && link.own_claim.since_micros != self.identity.own_claim().since_micros {
            self.say_goodbye(now, link.peer, id);
        }
    }

    /// Ends the links with a peer that could not open them now.
    pub fn part_from(&mut self, now: Micros, node: NodeId, why: &Refusal) {
        self.refuse(now, |link| (link.peer == node).then(|| why.clone()));
    }

    fn refuse(&mut self, now: Micros, why: impl Fn(&Link) -> Option<Refusal>) {
        let refused: Vec<_> = self.links.iter().filter_map(|(id, link)| Some((id, why(link)?))).collect();
        refused.into_iter().for_each(|(id, why)| self.close(now, id, why.into()));
    }

    /// Sends a value only so that the prefaces go ahead of it. The log says nothing if the peer cannot be dialled.
    pub fn knock(&mut self, to: NodeId, value: &T, counters: &mut Counters) {
        if self.peers[usize::from(to.0)].outbox.is_empty() {
            self.send(to, value, counters);
            self.peers[usize::from(to.0)].is_knocked_at = true;
        }
    }

    /// Serves the sockets that are ready, and fills the empty `heard` with what came of it.
    pub fn read(&mut self, now: Micros, ready: &[Ready], counters: &mut Counters, heard: &mut Vec<Heard<T>>) {
        for &ready in ready {
            self.note(now, ready.token.0, ready);
        }
        while let Some(arrival) = self.reception.next_arrival() {
            self.welcome(now, arrival, counters);
        }
        let mut to_read = std::mem::take(&mut self.to_read);
        to_read.retain(|&id| self.read_link(now, id, counters));
        self.to_read = to_read;
        if now >= self.next_sweep {
            self.sweep(now);
        }
        std::mem::swap(&mut self.heard, heard);
    }

    /// Queues an urgent value until the next [`Links::write`].
    pub fn send(&mut self, to: NodeId, value: &T, counters: &mut Counters) {
        self.send_by(0, Class::Urgent, to, value, counters);
    }

    pub fn note_round_trip(&mut self, now: Micros, to: NodeId, took: Micros) {
        self.peers[usize::from(to.0)].congestion.note_round_trip(now, took);
    }

    /// The lull that work should be given, so that a [congested](congestion) network is sent fewer packets.
    pub fn gap_to(&self, now: Micros, to: NodeId) -> Micros {
        self.peers.get(usize::from(to.0)).map_or(0, |peer| peer.congestion.gap(now, self.links.len()))
    }

    /// Queues a value until something else is written to this peer, or else until `lull` after the last write.
    pub fn send_by(&mut self, lull: Micros, class: Class, to: NodeId, value: &T, counters: &mut Counters) {
        let Some(peer) = self.peers.get_mut(usize::from(to.0)) else { return };
        let (was_empty, queued) = (peer.outbox.is_empty(), peer.outbox.bytes(class));
        let address = || self.identity.address_of(to);
        peer.is_knocked_at = false;
        if queued >= BACKLOG_BYTES {
            if !std::mem::replace(&mut peer.is_backlogged, true) {
                tracing::warn!(peer = %address(), "dropping messages, since {BACKLOG_BYTES} bytes already wait for this peer");
            }
            counters.messages_dropped += 1;
            return;
        } else if !peer.outbox.add(class, value) {
            let bytes = codec::size(value);
            tracing::error!(peer = %address(), bytes, "dropped a message of over {MAX_MESSAGE_BYTES} bytes; please report this bug");
            counters.messages_dropped += 1;
            return;
        }
        peer.is_backlogged &= !was_empty;
        counters.messages_sent += 1;
        counters.bytes_sent += (peer.outbox.bytes(class) - queued) as u64;
        let deadline = peer.last_write + lull;
        peer.write_by = if was_empty { deadline } else { peer.write_by.min(deadline) };
        if was_empty && !self.to_write.contains(&to) {
            self.to_write.push(to);
        }
    }

    /// Writes a value to every peer that has an open link, for a thread other than the one that serves them. It dials
    /// nobody, and leaves the time of each last write as that thread told it.
    pub fn tell_all_now(&mut self, now: Micros, value: &T) {
        let uncounted = &mut Counters::default();
        // While that thread reads nothing, a busy peer fills its link, gives it up, and dials again.
        while let Some(opened) = self.reception.next_caller() {
            // A refusal goes unlogged, since the log may be what has stuck.
            self.add(now, opened, uncounted).ok();
        }
        for place in 0..self.peers.len() {
            let (node, peer) = (NodeId(place as u16), &self.peers[place]);
            if let Some(now) = peer.sending_on.map(|_| peer.last_write) {
                self.send(node, value, uncounted);
                self.write_peer(now, node, uncounted);
            }
        }
    }

    /// Writes what is queued for each peer, as far as its link has room, and says when to read and write again at the latest.
    pub fn write(&mut self, now: Micros, counters: &mut Counters) -> Micros {
        let mut to_write = std::mem::take(&mut self.to_write);
        to_write.retain(|&node| self.write_peer(now, node, counters));
        self.to_write = to_write;
        counters.open_links = (self.links.len() + self.dials) as u64;
        if !self.heard.is_empty() || !self.to_read.is_empty() {
            return now;
        }
        let waiting = self.to_write.iter().map(|node| &self.peers[usize::from(node.0)]);
        let due = |peer: &Peer| match peer.write_by > now {
            true => Some(peer.write_by),
            false => (peer.sending_on.is_none() && !peer.is_dialling).then_some(peer.next_dial),
        };
        waiting.filter_map(due).fold(self.next_sweep, Micros::min)
    }

    /// Says whether the peer's outbox still waits, for its time, for a link or for room in it.
    fn write_peer(&mut self, now: Micros, node: NodeId, counters: &mut Counters) -> bool {
        let peer = &mut self.peers[usize::from(node.0)];
        if peer.outbox.is_empty() {
            return false;
        } else if now < peer.write_by {
            return true;
        }
        let Some(id) = peer.sending_on else {
            if !peer.is_dialling && now >= peer.next_dial {
                self.dial(now, node);
            }
            return true;
        };
        peer.last_write = now;
        let link = &mut self.links[id];
        // What a link has been given can no longer be passed, so it is given little at a time.
        while !link.is_full() && !peer.outbox.is_empty() {
            if link.layout_version < self.identity.layout_version.number() {
                link.layout_version = self.identity.layout_version.number();
                self.frames.extend_from_slice(&self.preface);
            }
            if !std::mem::replace(&mut link.has_told_tenancies, true) {
                self.frames.extend_from_slice(&self.tenancies_preface);
            }
            if let Some(screen) = self.screen.as_mut().filter(|it| it.stamps.is_due(now, link.told)) {
                screen.stamp(now, link, &mut self.frames);
            }
            peer.outbox.take_write(&mut self.frames);
            counters.writes += 1;
            let written = link.write(now, &self.frames);
            self.frames.clear();
            self.frames.shrink_to(KEPT_BUFFER_BYTES);
            if let Err(why) = written {
                self.close(now, id, why);
                return false;
            }
        }
        !peer.outbox.is_empty()
    }

    fn note(&mut self, now: Micros, id: LinkId, ready: Ready) {
        let Some(link) = self.links.get_mut(id) else { return };
        let was_readable = link.is_readable();
        link.note(ready);
        if link.is_readable() && !was_readable {
            self.to_read.push(id);
        }
        // If the link has ended, reading tells how: it may have been a goodbye.
        if ready.writable && !ready.ended {
            link.write_unsent().unwrap_or_else(|why| self.close(now, id, why));
        }
    }

    /// Says whether the link has more to read.
    fn read_link(&mut self, now: Micros, id: LinkId, counters: &mut Counters) -> bool {
        let Some(link) = self.links.get_mut(id).filter(|link| link.is_readable()) else { return false };
        let heard_before = self.heard.len();
        let deliver = |from, value| self.heard.push(Heard::From(from, value));
        let read = link.read(now, &mut self.scratch, counters, deliver);
        counters.messages_received += (self.heard.len() - heard_before) as u64;
        self.screen_heard(id, heard_before);
        match read {
            Ok(()) => self.answer_stamp(now, id),
            Err(why) => self.close(now, id, why),
        }
        self.links.get(id).is_some_and(Link::is_readable)
    }

    fn dial(&mut self, now: Micros, node: NodeId) {
        if now < self.dials_held_until {
            return self.dial_failed(now, node, Broken::Silent);
        }
        let mut address = self.identity.address_of(node);
        // A folder that was put back claims again only when it is dialled, and the file may still give a former host.
        if std::mem::take(&mut self.peers[usize::from(node.0)].has_called_in_vain)
            && self.identity.name_of(node).is_none()
            && self.identity.tenancies.believes_claim_of(node)
        {
            address = self.identity.tenancies.address_after(node, address).unwrap_or(address);
        }
        if address.ip().is_unspecified() {
            let why = format!("`{}` does not resolve", self.identity.host_of(node).to_str());
            return self.dial_failed(now, node, io::Error::other(why).into());
        }
        match socket::dial(self.source, address) {
            Ok(stream) => {
                self.reception.call(node, stream);
                (self.peers[usize::from(node.0)].is_dialling, self.dials) = (true, self.dials + 1);
            }
            Err(error) => self.dial_failed(now, node, error.into()),
        }
    }

    fn dial_failed(&mut self, now: Micros, node: NodeId, why: Broken) {
        self.identity.name_of(node).into_iter().for_each(Name::refresh);
        let (peer, address) = (&mut self.peers[usize::from(node.0)], self.identity.address_of(node));
        let is_needed = !peer.is_knocked_at;
        if peer.sending_on.is_none() {
            peer.failed(now, &why);
            self.heard.extend(why.suggests_death().then_some(Heard::Lost(node)));
            self.heard.extend(why.is_closed_port().then_some(Heard::Gone(node)));
        }
        match why {
            Broken::Refused(_) | Broken::Garbled if self.may_warn(now) => {
                tracing::warn!(peer = %address, "refused a link: {why}")
            }
            Broken::Socket(_) if is_needed && !why.suggests_death() && self.may_warn(now) => {
                tracing::warn!(peer = %address, "cannot dial: {why}")
            }
            _ => tracing::debug!(peer = node.0, "a dial failed: {why}"),
        }
    }

    fn welcome(&mut self, now: Micros, arrival: Arrival<T>, counters: &mut Counters) {
        counters.bytes_received += arrival.bytes_received as u64;
        if let Some(node) = arrival.dialled {
            (self.peers[usize::from(node.0)].is_dialling, self.dials) = (false, self.dials - 1);
        }
        let Err(why) = arrival.outcome.and_then(|opened| self.add(now, opened, counters)) else { return };
        match (&why, arrival.dialled) {
            (&Broken::Refused(Refusal::Replaced(why)), dialled) => {
                self.heard.push(Heard::Ousted { why, was_dialled: dialled.is_none() })
            }
            (&Broken::Refused(Refusal::Unconfirmed(node)), None)
                if self.identity.knows(node) && node != self.identity.node =>
            {
                self.peers[usize::from(node.0)].has_called_in_vain = true;
                self.heard.push(Heard::Unconfirmed(node))
            }
            (Broken::Refused(Refusal::Decommissioned(nodes)), _) => {
                self.heard.push(Heard::Decommissioned(nodes.clone()))
            }
            (&Broken::Refused(Refusal::Doubted(claim)), Some(node))
            | (&Broken::Refused(Refusal::Successor(node, claim)), _) => {
                self.identity.confirmed.insert(node, claim);
                self.reception.expect(&self.identity);
            }
            _ => {}
        }
        match arrival.dialled {
            Some(node) => self.dial_failed(now, node, why),
            None if self.may_warn(now) => tracing::warn!("cannot accept a link: {why}"),
            None => {}
        }
    }

    fn add(&mut self, now: Micros, (mut link, frames): Opened<T>, counters: &mut Counters) -> Result<(), Broken> {
        let (node, dialled_by_lower) = (link.peer, link.was_dialled == (self.identity.node < link.peer));
        if link.is_herald {
            self.heard.extend(frames.into_iter().next().map(Heard::Herald));
            return Ok(());
        } else if let Some(refusal) = self.identity.refusal_of_host(node, link.claim) {
            // One end was ousted during the handshake.
            return Err(refusal.into());
        }
        counters.messages_received += frames.len() as u64;
        link.register(now, &self.registry, Token(self.links.vacant_key()))?;
        self.next_sweep = self.next_sweep.min(link.deadline());
        let id = self.links.insert(link);
        self.peers[usize::from(node.0)].opened(now, id, dialled_by_lower);
        self.dials_held_until = 0;
        let heard_before = self.heard.len();
        self.heard.extend(frames.into_iter().map(|frame| Heard::From(node, frame)));
        self.screen_heard(id, heard_before);
        self.renew_if_outdated(now, id);
        self.answer_stamp(now, id);
        Ok(())
    }

    fn close(&mut self, now: Micros, id: LinkId, why: Broken) {
        let node = self.links.remove(id).peer;
        if matches!(why, Broken::Refused(_) | Broken::Garbled) && self.may_warn(now) {
            tracing::warn!(peer = %self.identity.address_of(node), "refused a link: {why}");
        }
        tracing::debug!(peer = node.0, "a link ended: {why}");
        if self.peers[usize::from(node.0)].closed(now, id, &why) && why.suggests_death() {
            self.heard.push(Heard::Lost(node));
        }
    }

    /// Says goodbye on idle links, and gives up on goodbyes that get no answer.
    fn sweep(&mut self, now: Micros) {
        let due: Vec<_> = self.links.iter().filter(|(_, link)| link.deadline() <= now).map(|(id, _)| id).collect();
        for id in due {
            match self.links[id].is_open() {
                true => self.say_goodbye(now, self.links[id].peer, id),
                false => self.close(now, id, Broken::Silent),
            }
        }
        self.next_sweep = self.links.iter().map(|(_, link)| link.deadline()).min().unwrap_or(Micros::MAX);
    }

    fn say_goodbye(&mut self, now: Micros, node: NodeId, id: LinkId) {
        self.peers[usize::from(node.0)].closed(now, id, &Broken::Idle);
        self.next_sweep = self.next_sweep.min(now + link::TIMEOUT);
        self.links[id].say_goodbye(now).unwrap_or_else(|why| self.close(now, id, why));
    }

    /// A stranger must not be able to fill the log.
    fn may_warn(&mut self, now: Micros) -> bool {
        let may = now >= self.next_warning;
        if may {
            self.next_warning = now + 5 * SECOND;
        }
        may
    }
}
