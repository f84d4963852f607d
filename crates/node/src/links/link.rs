//! One TCP connection between two nodes: its handshake, and the bytes that wait on either side of it.

use std::{
    io::{ErrorKind, Read},
    net::IpAddr,
    sync::Arc,
};

use bytes::BytesMut;
use mio::net::TcpStream;
use serde::de::DeserializeOwned;
use tidewater_protocol::{Micros, NodeId, SECOND};

use super::{
    Broken, frame,
    handshake::{Handshake, Identity},
    outlet::Outlet,
    session::Session,
};
use crate::{Counters, poller::Ready};

/// For connecting and the handshake together, and for the answer to a goodbye.
pub const TIMEOUT: Micros = 2 * SECOND;
pub const IDLE_AFTER: Micros = 60 * SECOND;
/// A buffer that grew past this in a burst is given back once it is empty.
pub const KEPT_BUFFER_BYTES: usize = 1 << 20;

enum Phase {
    Opening(Box<Handshake>),
    Open,
    /// This end has said goodbye, and still takes what the peer sent before it heard.
    Closing,
}

pub struct Link {
    pub outlet: Arc<Outlet>,
    session: Option<Box<Session>>,
    phase: Phase,
    /// Known from the start at the end that dialled, and after the handshake at the other.
    pub peer: Option<NodeId>,
    pub was_dialled: bool,
    /// The version of the layout that the peer will have by the time that it reads the next frame, at least.
    pub layout_version: u32,
    /// When the phase began or, for an open link, when it last carried a frame.
    active_at: Micros,
    /// The start of a frame whose end has not come yet.
    partial: Vec<u8>,
    readable: bool,
    ended: bool,
}

impl Link {
    pub fn new(stream: TcpStream, identity: &Identity, dialled: Option<(NodeId, IpAddr)>, now: Micros) -> Link {
        let (dialled, address) = dialled.unzip();
        let (handshake, outlet) = (Handshake::new(identity, dialled), Arc::new(Outlet::new(stream)));
        let mut session = identity.key.tls.as_ref().map(|tls| Box::new(Session::new(tls, address)));
        queue(&mut session, handshake.greeting(), &outlet);
        Link {
            outlet,
            session,
            phase: Phase::Opening(Box::new(handshake)),
            peer: dialled,
            was_dialled: dialled.is_some(),
            layout_version: 0,
            active_at: now,
            partial: vec![],
            readable: false,
            ended: false,
        }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.phase, Phase::Opening(_))
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    /// Whether the socket may hold bytes for which no further readiness will be reported.
    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn unsent_bytes(&self) -> usize {
        self.outlet.unsent_bytes()
    }

    pub fn remote_address(&self) -> String {
        self.outlet.stream.peer_addr().map_or_else(|_| "unknown".into(), |address| address.to_string())
    }

    /// When an open link becomes idle, or any other is given up.
    pub fn deadline(&self) -> Micros {
        self.active_at + if self.is_open() { IDLE_AFTER } else { TIMEOUT }
    }

    pub fn note(&mut self, ready: Ready) {
        self.ended |= ready.ended;
        self.readable |= ready.readable || ready.ended;
    }

    /// Reads once, and hands over each whole frame.
    pub fn read<T: DeserializeOwned>(
        &mut self,
        now: Micros,
        identity: &Identity,
        scratch: &mut [u8],
        counters: &mut Counters,
        deliver: impl FnMut(NodeId, T),
    ) -> Result<(), Broken> {
        counters.reads += 1;
        let count = match (&self.outlet.stream).read(scratch) {
            Ok(0) => return Err(Broken::Closed),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        counters.bytes_received += count as u64;
        // A short read has emptied the socket, so a second would be wasted: unless the end is still to be seen.
        self.readable = count == scratch.len() || (self.ended && count > 0);

        let mut partial = std::mem::take(&mut self.partial);
        if partial.is_empty() && self.session.is_none() {
            partial.extend_from_slice(self.digest(now, identity, &scratch[..count], deliver)?);
        } else {
            self.take_in(&scratch[..count], &mut partial)?;
            let left = self.digest(now, identity, &partial, deliver)?.len();
            partial.drain(..partial.len() - left);
        }
        if !partial.is_empty() || partial.capacity() <= KEPT_BUFFER_BYTES {
            self.partial = partial;
        }
        Ok(())
    }

    fn take_in(&mut self, received: &[u8], plain: &mut Vec<u8>) -> Result<(), Broken> {
        let Some(session) = &mut self.session else {
            plain.extend_from_slice(received);
            return Ok(());
        };
        let mut answer = BytesMut::new();
        let decrypted = session.decrypt(received, plain, &mut answer);
        self.outlet.queue(|unsent| unsent.extend_from_slice(&answer));
        let written = if answer.is_empty() { Ok(()) } else { self.write_unsent() };
        decrypted.and(written)
    }

    /// Returns the bytes that must wait for more.
    fn digest<'a, T: DeserializeOwned>(
        &mut self,
        now: Micros,
        identity: &Identity,
        mut bytes: &'a [u8],
        mut deliver: impl FnMut(NodeId, T),
    ) -> Result<&'a [u8], Broken> {
        if let Phase::Opening(handshake) = &mut self.phase {
            let send = |reply: &[u8]| queue(&mut self.session, reply, &self.outlet);
            let proved = handshake.advance(identity, &mut bytes, send);
            self.layout_version = handshake.peers_layout_version;
            // Even a peer that is being refused gets this end's half, so that its log tells the reason too.
            let written = self.write_unsent();
            let Some(peer) = proved? else { return written.map(|()| bytes) };
            (self.peer, self.phase) = (Some(peer), Phase::Open);
        }
        let peer = self.peer.expect("the handshake has named the peer");
        while let Some(value) = frame::take(&mut bytes)? {
            deliver(peer, value);
        }
        if self.is_open() {
            self.active_at = now;
        }
        Ok(bytes)
    }

    pub fn queue(&mut self, now: Micros, frames: &[u8]) {
        self.active_at = now;
        queue(&mut self.session, frames, &self.outlet);
    }

    pub fn write_unsent(&mut self) -> Result<(), Broken> {
        Ok(self.outlet.write()?)
    }

    pub fn say_goodbye(&mut self, now: Micros) -> Result<(), Broken> {
        self.phase = Phase::Closing;
        self.queue(now, &frame::GOODBYE);
        self.write_unsent()
    }
}

fn queue(session: &mut Option<Box<Session>>, plain: &[u8], outlet: &Outlet) {
    outlet.queue(|unsent| match session {
        Some(session) => session.encrypt(plain, unsent),
        None => unsent.extend_from_slice(plain),
    });
}
