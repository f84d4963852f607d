//! Best-effort delivery of values to other nodes.
//!
//! A link is dialled when there is first something to send, carries both directions, and is closed when idle. So a
//! node's connections follow whom it works with, not the size of the cluster.
//!
//! The main thread opens, reads and closes links. Every thread writes to them, through its [`outlet`], and decodes the
//! work that [`sorting`] has dealt it.

mod broken;
mod channel;
mod congestion;
pub mod frame;
pub mod handshake;
mod link;
mod opening;
mod outbox;
pub mod outlet;
mod peer;
pub mod probe;
mod reception;
pub mod screening;
pub mod session;
pub mod sorting;
pub mod stamps;
#[cfg(test)]
mod tests;
mod wire;
mod writing;

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use broken::Broken;
use channel::Channel;
use handshake::{Identity, LayoutVersion, Refusal};
use link::Link;
use mio::{Registry, Token};
use opening::Opened;
use outlet::Channels;
use peer::Peer;
use reception::{Arrival, Reception};
use screening::Screen;
use serde::{Serialize, de::DeserializeOwned};
use slab::Slab;
use sorting::{Frames, Sort};
use tidewater_protocol::{Micros, NodeId, SECOND, ThreadId};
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
    /// These are for that thread to decode.
    For(ThreadId, Frames),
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
    channels: Arc<Channels>,
    sort: Option<Sort>,
    /// How many peers are being dialled.
    dials: usize,
    dials_held_until: Micros,
    /// The peers whose frames this thread must see to, the longest waiting first.
    to_write: Vec<NodeId>,
    to_read: Vec<LinkId>,
    heard: Vec<Heard<T>>,
    scratch: Vec<u8>,
    next_sweep: Micros,
    next_warning: Micros,
}

/// The other threads may outlive the links, and must not keep their sockets open.
impl<T> Drop for Links<T> {
    fn drop(&mut self) {
        self.peers.iter().for_each(|peer| peer.channel.detach());
    }
}

impl<T: Serialize + DeserializeOwned + Send + 'static> Links<T> {
    /// `wake` must lead to a [`Links::read`] and a [`Links::write`].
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
        let reception = Reception::new(listener, &identity, wake.clone())?;
        reception.expect(&identity);
        let mut links = Links {
            preface: vec![],
            tenancies_preface: vec![],
            peers: vec![],
            channels: Arc::new(Channels::new(wake)),
            sort: None,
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
            next_sweep: Micros::MAX,
            next_warning: 0,
        };
        links.add_peers();
        Ok(links)
    }

    fn add_peers(&mut self) {
        let mut channels = self.channels.all.lock();
        for &address in self.identity.addresses.iter().skip(self.peers.len()) {
            let channel = channels.push_mut(Arc::new(Channel::new(address)));
            self.peers.push(Peer::new(channel.clone()));
        }
    }

    pub fn channels(&self) -> Arc<Channels> {
        self.channels.clone()
    }

    pub fn sort_with(&mut self, sort: Sort) {
        self.sort = Some(sort);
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
        self.add_peers();
        self.hold_channels();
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
        self.hold_channels();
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
        let (peer, mut received) = (link.peer, 0);
        let digest =
            |bytes: &mut &[u8]| sorting::sort_frames(peer, bytes, self.sort.as_ref(), &mut self.heard, &mut received);
        let read = link.read(now, &mut self.scratch, counters, digest);
        counters.messages_received += received;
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
        let is_needed = !peer.channel.is_knocked_at();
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
