//! One TCP connection between two nodes that have proved who they are, and the bytes that wait on either side of it.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use mio::{Interest, Registry, Token, net::TcpStream};
use serde::de::DeserializeOwned;
use tidewater_protocol::{Micros, NodeId, SECOND};

use super::{Broken, frame, session::Session, stamps::Told};
use crate::{Counters, cluster::generation::Claim, runtime::poller::Ready};

/// For connecting and the handshake together, and for the answer to a goodbye.
pub const TIMEOUT: Micros = 2 * SECOND;
pub const IDLE_AFTER: Micros = 60 * SECOND;
/// A buffer that grew past this in a burst is given back once it is empty.
pub const KEPT_BUFFER_BYTES: usize = 1 << 20;

pub struct Link {
    stream: TcpStream,
    session: Option<Box<Session>>,
    /// This end has said goodbye, and still takes what the peer sent before it heard.
    is_closing: bool,
    pub peer: NodeId,
    pub was_dialled: bool,
    /// The version of the layout that the peer will have by the time that it reads the next frame, at least.
    pub layout_version: u32,
    /// This node had not heard of the peer, and so could not hold it to its certificate.
    pub is_herald: bool,
    /// By which the peer speaks for its node.
    pub claim: Claim,
    pub own_claim: Claim,
    /// It has carried all the claims that this node knows of.
    pub has_told_tenancies: bool,
    pub told: Option<Told>,
    pub has_read_stamp: bool,
    pub is_owed_stamp: bool,
    /// Its other end may have been put back in time, so its frames are dropped.
    pub is_muted: bool,
    /// When it last carried a frame, or this end said goodbye.
    active_at: Micros,
    /// The start of a frame whose end has not come yet.
    partial: Vec<u8>,
    /// What the socket has not taken yet. With TLS, it is encrypted already.
    unsent: BytesMut,
    readable: bool,
    ended: bool,
}

impl Link {
    pub fn new(stream: std::net::TcpStream, session: Option<Box<Session>>, peer: NodeId, partial: Vec<u8>) -> Link {
        Link {
            stream: TcpStream::from_std(stream),
            session,
            is_closing: false,
            peer,
            was_dialled: false,
            layout_version: 0,
            is_herald: false,
            claim: Claim::default(),
            own_claim: Claim::default(),
            has_told_tenancies: false,
            told: None,
            has_read_stamp: false,
            is_owed_stamp: false,
            is_muted: false,
            active_at: 0,
            partial,
            unsent: BytesMut::new(),
            readable: false,
            ended: false,
        }
    }

    /// From now on `registry` reports on it, beginning with whatever is ready already.
    pub fn register(&mut self, now: Micros, registry: &Registry, token: Token) -> io::Result<()> {
        self.active_at = now;
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn is_open(&self) -> bool {
        !self.is_closing
    }

    /// Whether the socket may hold bytes for which no further readiness will be reported.
    pub fn is_readable(&self) -> bool {
        self.readable
    }

    #[cfg(test)]
    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// The kernel goes by the real time too, and ends a link whose peer has taken nothing for two seconds.
    #[cfg(test)]
    pub fn stop_the_clock(&self) {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_user_timeout(None).unwrap();
    }

    /// Whether the socket has refused some of the last write, and will report when it has room.
    pub fn is_full(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// When an open link becomes idle, or a closing one is given up.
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
            partial.extend_from_slice(self.digest(now, &scratch[..count], deliver)?);
        } else {
            self.take_in(&scratch[..count], &mut partial)?;
            let left = self.digest(now, &partial, deliver)?.len();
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
        mut bytes: &'a [u8],
        mut deliver: impl FnMut(NodeId, T),
    ) -> Result<&'a [u8], Broken> {
        while let Some(value) = frame::take(&mut bytes)? {
            deliver(self.peer, value);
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
        self.is_closing = true;
        self.write(now, &frame::GOODBYE)
    }
}

/// Writes until all is written or the socket is full, since only a full socket reports when it has room again.
fn write_some(stream: &mut TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match stream.write(&bytes[written..]) {
            Ok(count) => written += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
