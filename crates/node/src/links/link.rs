//! One TCP connection between two nodes: its handshake, and the bytes that wait on either side of it.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::IpAddr,
};

use bytes::{Buf, BytesMut};
use mio::{Interest, Registry, Token, net::TcpStream};
use serde::de::DeserializeOwned;
use tidewater_protocol::{Micros, NodeId, SECOND};

use super::{
    Broken, frame,
    handshake::{Handshake, Identity},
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
    stream: TcpStream,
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
    /// What the socket has not taken yet. With TLS, it is encrypted already.
    unsent: BytesMut,
    readable: bool,
    ended: bool,
}

impl Link {
    pub fn new(stream: TcpStream, identity: &Identity, dialled: Option<(NodeId, IpAddr)>, now: Micros) -> Link {
        let (dialled, address) = dialled.unzip();
        let (handshake, mut unsent) = (Handshake::new(identity, dialled), BytesMut::new());
        let mut session = identity.key.tls.as_ref().map(|tls| Box::new(Session::new(tls, address)));
        queue(&mut session, handshake.greeting(), &mut unsent);
        Link {
            stream,
            session,
            unsent,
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

    /// From now on `registry` reports on it, beginning with whatever is ready already.
    pub fn register(&mut self, now: Micros, registry: &Registry, token: Token) -> io::Result<()> {
        (self.active_at, self.readable) = (now, false);
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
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
        self.unsent.len()
    }

    pub fn remote_address(&self) -> String {
        self.stream.peer_addr().map_or_else(|_| "unknown".into(), |address| address.to_string())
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
        let count = match self.stream.read(scratch) {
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
        let waiting = self.unsent.len();
        let decrypted = session.decrypt(received, plain, &mut self.unsent);
        let written = if self.unsent.len() > waiting { self.write_unsent() } else { Ok(()) };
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
            let send = |reply: &[u8]| queue(&mut self.session, reply, &mut self.unsent);
            let proved = handshake.advance(identity, &mut bytes, send);
            self.layout_version = handshake.peers_layout_version;
            // Even a peer that is being refused gets this end's half, so that its log tells the reason too.
            let written = self.write_unsent();
            let Some(peer) = proved? else { return written.map(|()| bytes) };
            self.session.iter().try_for_each(|session| session.check_peer_is(peer, identity))?;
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

    /// Writes whole frames, keeping what the socket does not take.
    pub fn write(&mut self, now: Micros, frames: &[u8]) -> Result<(), Broken> {
        self.active_at = now;
        if let Some(session) = &mut self.session {
            let is_socket_full = !self.unsent.is_empty();
            session.encrypt(frames, &mut self.unsent);
            return if is_socket_full { Ok(()) } else { self.write_unsent() };
        }
        let written = if self.unsent.is_empty() { write_some(&mut self.stream, frames)? } else { 0 };
        self.unsent.extend_from_slice(&frames[written..]);
        Ok(())
    }

    pub fn write_unsent(&mut self) -> Result<(), Broken> {
        if !self.unsent.is_empty() {
            let written = write_some(&mut self.stream, &self.unsent)?;
            self.unsent.advance(written);
            if self.unsent.is_empty() {
                self.unsent = BytesMut::new();
            }
        }
        Ok(())
    }

    pub fn say_goodbye(&mut self, now: Micros) -> Result<(), Broken> {
        self.phase = Phase::Closing;
        self.write(now, &frame::GOODBYE)
    }
}

fn queue(session: &mut Option<Box<Session>>, plain: &[u8], unsent: &mut BytesMut) {
    match session {
        Some(session) => session.encrypt(plain, unsent),
        None => unsent.extend_from_slice(plain),
    }
}

/// Writes until all is written or the socket is full, since only a full socket reports when it has room again.
fn write_some(stream: &mut TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match stream.write(&bytes[written..]) {
            Ok(count) => written += count,
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
