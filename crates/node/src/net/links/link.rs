//! One TCP connection between two nodes that have proved who they are, and the bytes that wait on either side of it.

use std::{
    io::{self, ErrorKind, Read},
    net::TcpStream,
    os::fd::AsRawFd,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use tidewater_protocol::{Micros, NodeId, SECOND};

use super::{Broken, frame, session::Session, stamps::Told, wire::Wire};
use crate::{Counters, cluster::generation::Claim, runtime::poller::Ready};

/// For connecting and the handshake together, and for the answer to a goodbye.
pub const TIMEOUT: Micros = 2 * SECOND;
pub const IDLE_AFTER: Micros = 60 * SECOND;
/// A buffer that grew past this in a burst is given back once it is empty.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

pub struct Link {
    pub wire: Arc<Wire>,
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
    /// The start of a frame whose end has not come yet.
    partial: Vec<u8>,
    readable: bool,
    ended: bool,
}

impl Link {
    pub fn new(stream: TcpStream, session: Option<Box<Session>>, peer: NodeId, partial: Vec<u8>) -> Link {
        Link {
            wire: Arc::new(Wire::new(stream, session)),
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
            partial,
            readable: false,
            ended: false,
        }
    }

    /// From now on `registry` reports on it, beginning with whatever is ready already.
    pub fn register(&mut self, now: Micros, registry: &Registry, token: Token) -> io::Result<()> {
        self.wire.active_at.store(now, SeqCst);
        registry.register(&mut SourceFd(&self.wire.stream.as_raw_fd()), token, Interest::READABLE | Interest::WRITABLE)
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
        self.wire.unsent_bytes()
    }

    /// The kernel goes by the real time too, and ends a link whose peer has taken nothing for two seconds.
    #[cfg(test)]
    pub fn stop_the_clock(&self) {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.wire.stream).set_tcp_user_timeout(None).unwrap();
    }

    /// When an open link becomes idle, or a closing one is given up.
    pub fn deadline(&self) -> Micros {
        self.wire.active_at.load(SeqCst) + if self.is_open() { IDLE_AFTER } else { TIMEOUT }
    }

    pub fn note(&mut self, ready: Ready) {
        self.ended |= ready.ended;
        self.readable |= ready.readable || ready.ended;
    }

    /// Reads once. `digest` is given the bytes, and takes the whole frames off them.
    pub fn read(
        &mut self,
        now: Micros,
        scratch: &mut [u8],
        counters: &mut Counters,
        mut digest: impl FnMut(&mut &[u8]) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        counters.reads += 1;
        let count = match (&self.wire.stream).read(scratch) {
            Ok(0) => return self.wire.check().and(Err(Broken::Closed)),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        counters.bytes_received += count as u64;
        // A short read has emptied the socket, so a second would be wasted: unless the end is still to be seen.
        self.readable = count == scratch.len() || (self.ended && count > 0);

        // Without TLS, only a frame that spans two reads is copied.
        let mut received = &scratch[..count];
        while !received.is_empty() && (self.wire.is_encrypted || !self.partial.is_empty()) {
            let wanted = if self.wire.is_encrypted { count } else { frame::bytes_lacking(&self.partial) };
            let piece;
            (piece, received) = received.split_at(wanted.min(received.len()));
            self.wire.take_in(piece, &mut self.partial)?;
            let mut rest = &self.partial[..];
            digest(&mut rest)?;
            self.partial.drain(..self.partial.len() - rest.len());
        }
        digest(&mut received)?;
        self.partial.extend_from_slice(received);
        if self.partial.is_empty() && self.partial.capacity() > KEPT_BUFFER_BYTES {
            self.partial = vec![];
        }
        if self.is_open() {
            self.wire.active_at.fetch_max(now, SeqCst);
        }
        Ok(())
    }

    /// Writes whole frames, ahead of any that wait for the peer.
    pub fn write(&mut self, now: Micros, frames: &[u8]) -> Result<(), Broken> {
        if self.wire.write(now, [frames]) { Ok(()) } else { self.wire.check() }
    }

    pub fn write_unsent(&mut self) -> Result<(), Broken> {
        if self.wire.write_unsent() { Ok(()) } else { self.wire.check() }
    }

    pub fn say_goodbye(&mut self, now: Micros) -> Result<(), Broken> {
        self.is_closing = true;
        self.write(now, &frame::GOODBYE)
    }
}
