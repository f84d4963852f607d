//! The main thread's part in writing: its own frames, and those that wait for a link, a preface, a stamp or room.

use serde::{Serialize, de::DeserializeOwned};
use tidewater_protocol::{Class, Micros, NodeId};

use super::{LinkId, Links, channel::Left, congestion::FORGOTTEN_AFTER, outlet::add_once};
use crate::Counters;

impl<T: Serialize + DeserializeOwned + Send + 'static> Links<T> {
    /// Queues an urgent value until the next [`Links::write`].
    pub fn send(&mut self, to: NodeId, value: &T, counters: &mut Counters) {
        self.send_by(0, Class::Urgent, to, value, counters);
    }

    /// Queues a value until something else is written to this peer, or else until `lull` after the last write.
    pub(super) fn send_by(&mut self, lull: Micros, class: Class, to: NodeId, value: &T, counters: &mut Counters) {
        if let Some(peer) = self.peers.get(usize::from(to.0)) {
            peer.channel.add(0, |_| lull, class, value, counters);
            add_once(&mut self.to_write, to);
        }
    }

    /// Sends a value only so that the prefaces go ahead of it. The log says nothing if the peer cannot be dialled.
    pub fn knock(&mut self, to: NodeId, value: &T, counters: &mut Counters) {
        if self.peers[usize::from(to.0)].channel.is_empty() {
            self.send(to, value, counters);
            self.peers[usize::from(to.0)].channel.note_knock();
        }
    }

    /// Sets the lull that work is given, so that a [congested](super::congestion) network is sent fewer packets.
    pub fn note_round_trip(&mut self, now: Micros, to: NodeId, took: Micros) {
        let peer = &mut self.peers[usize::from(to.0)];
        peer.congestion.note_round_trip(now, took);
        peer.channel.set_gap(peer.congestion.gap(now, self.links.len()), now + FORGOTTEN_AFTER);
    }

    /// Writes a value to every peer that has an open link, for a thread other than the one that serves them. It dials
    /// nobody, and leaves the time of each last write as it was.
    pub fn tell_all_now(&mut self, now: Micros, value: &T) {
        let uncounted = &mut Counters::default();
        // While that thread reads nothing, a busy peer fills its link, gives it up, and dials again.
        while let Some(opened) = self.reception.next_caller() {
            // A refusal goes unlogged, since the log may be what has stuck.
            self.add(now, opened, uncounted).ok();
        }
        for place in 0..self.peers.len() {
            let (node, peer) = (NodeId(place as u16), &self.peers[place]);
            if let Some(now) = peer.sending_on.map(|_| peer.channel.last_write()) {
                self.send(node, value, uncounted);
                self.write_peer(now, node, uncounted);
            }
        }
    }

    /// Writes what is queued for each peer, as far as its link has room, and says when to read and write again at the latest.
    pub fn write(&mut self, now: Micros, counters: &mut Counters) -> Micros {
        let (mut to_write, mut due) = (std::mem::take(&mut self.to_write), Micros::MAX);
        self.channels.take_left(&mut to_write);
        to_write.retain(|&node| self.write_peer(now, node, counters).inspect(|&next| due = due.min(next)).is_some());
        self.to_write = to_write;
        counters.open_links = (self.links.len() + self.dials) as u64;
        if self.heard.is_empty() && self.to_read.is_empty() { due.min(self.next_sweep) } else { now }
    }

    /// Something must go ahead of the next frames on every link.
    pub(super) fn hold_channels(&self) {
        self.peers.iter().for_each(|peer| peer.channel.hold());
    }

    /// If frames still wait, for their time, for a link or for room in it, says when to try again at the latest.
    fn write_peer(&mut self, now: Micros, node: NodeId, counters: &mut Counters) -> Option<Micros> {
        let place = usize::from(node.0);
        loop {
            let left = self.peers[place].channel.write(now, counters);
            let sending_on = self.peers[place].sending_on;
            if let Some(id) = sending_on
                && let Err(why) = self.links[id].wire.check()
            {
                self.close(now, id, why);
                return None;
            }
            match (left, sending_on) {
                (Left::Nothing, _) => return None,
                (Left::Until(time), _) => return Some(time),
                (Left::ToMainThread, Some(id)) if self.links[id].wire.is_full() => return Some(Micros::MAX),
                (Left::ToMainThread, Some(id)) => self.clear_channel(now, id),
                (Left::ToMainThread, None) => {
                    if !self.peers[place].is_dialling && now >= self.peers[place].next_dial {
                        self.dial(now, node);
                    }
                    let peer = &self.peers[place];
                    return Some(if peer.is_dialling { Micros::MAX } else { peer.next_dial });
                }
            }
        }
    }

    /// Gives the peer's channel whatever this link lacks of the prefaces and stamps.
    fn clear_channel(&mut self, now: Micros, id: LinkId) {
        let (link, mut head) = (&mut self.links[id], vec![]);
        if link.layout_version < self.identity.layout_version.number() {
            link.layout_version = self.identity.layout_version.number();
            head.extend_from_slice(&self.preface);
        }
        if !std::mem::replace(&mut link.has_told_tenancies, true) {
            head.extend_from_slice(&self.tenancies_preface);
        }
        let until = self.screen.as_mut().map_or(Micros::MAX, |screen| {
            if now >= screen.stamps.due(link.told) {
                screen.stamp(now, link, &mut head);
            }
            screen.stamps.due(link.told)
        });
        let channel = &self.peers[usize::from(link.peer.0)].channel;
        channel.set_address(self.identity.address_of(link.peer));
        channel.clear(&link.wire, &head, until);
    }
}
