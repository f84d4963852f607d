//! The writing half of a link, which any of the node's threads may use.

use std::{
    io::{self, ErrorKind, IoSlice},
    net::TcpStream,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use bytes::{Buf, BytesMut};
use nix::libc::MSG_NOSIGNAL;
use parking_lot::Mutex;
use socket2::SockRef;
use tidewater_protocol::Micros;

use super::{Broken, session::Session};

pub struct Wire {
    pub stream: TcpStream,
    pub is_encrypted: bool,
    sending: Mutex<Sending>,
    /// The socket has refused some of the last write, and will report when it has room.
    is_full: AtomicBool,
    /// When the link last carried a frame, or this end said goodbye.
    pub active_at: AtomicU64,
}

struct Sending {
    session: Option<Box<Session>>,
    /// What the socket has not taken yet. With TLS, it is encrypted already.
    unsent: BytesMut,
    /// A socket reports its error once, so the thread that meets the error keeps it for the one that closes the link.
    failure: Option<io::Error>,
}

impl Wire {
    pub fn new(stream: TcpStream, session: Option<Box<Session>>) -> Wire {
        Wire {
            stream,
            is_encrypted: session.is_some(),
            sending: Mutex::new(Sending { session, unsent: BytesMut::new(), failure: None }),
            is_full: AtomicBool::new(false),
            active_at: AtomicU64::new(0),
        }
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(SeqCst)
    }

    #[cfg(test)]
    pub fn unsent_bytes(&self) -> usize {
        self.sending.lock().unsent.len()
    }

    /// Writes whole frames with one system call, and keeps what the socket does not take. Returns false if the write failed.
    pub fn write<const N: usize>(&self, now: Micros, pieces: [&[u8]; N]) -> bool {
        self.active_at.fetch_max(now, SeqCst);
        let sending = &mut *self.sending.lock();
        let was_full = !sending.unsent.is_empty();
        let mut slices = pieces.map(IoSlice::new);
        let mut rest = &mut slices[..];
        let written = match &mut sending.session {
            Some(session) => {
                rest.iter().for_each(|piece| session.encrypt(piece, &mut sending.unsent));
                if was_full { Ok(()) } else { self.drain(sending) }
            }
            None => {
                let written = if was_full { Ok(()) } else { write_some(&self.stream, &mut rest) };
                rest.iter().for_each(|piece| sending.unsent.extend_from_slice(piece));
                written
            }
        };
        self.note(sending, written)
    }

    /// For a socket that has room again. Returns false if the write failed.
    pub fn write_unsent(&self) -> bool {
        let sending = &mut *self.sending.lock();
        let written = self.drain(sending);
        self.note(sending, written)
    }

    /// Fails once after a write has.
    pub fn check(&self) -> Result<(), Broken> {
        self.sending.lock().failure.take().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Appends the plain text of what the socket gave.
    pub fn take_in(&self, received: &[u8], plain: &mut Vec<u8>) -> Result<(), Broken> {
        if !self.is_encrypted {
            plain.extend_from_slice(received);
            return Ok(());
        }
        let sending = &mut *self.sending.lock();
        let (session, waiting) = (sending.session.as_mut().expect("the link is encrypted"), sending.unsent.len());
        let decrypted = session.decrypt(received, plain, &mut sending.unsent);
        let written = if sending.unsent.len() > waiting { self.drain(sending) } else { Ok(()) };
        self.is_full.store(!sending.unsent.is_empty(), SeqCst);
        decrypted.and(written.map_err(Broken::from))
    }

    fn drain(&self, Sending { unsent, .. }: &mut Sending) -> io::Result<()> {
        if !unsent.is_empty() {
            let mut slices = [IoSlice::new(unsent)];
            let mut rest = &mut slices[..];
            write_some(&self.stream, &mut rest)?;
            match rest.first().map(|left| left.len()) {
                Some(left) => unsent.advance(unsent.len() - left),
                None => *unsent = BytesMut::new(),
            }
        }
        Ok(())
    }

    fn note(&self, sending: &mut Sending, written: io::Result<()>) -> bool {
        self.is_full.store(!sending.unsent.is_empty(), SeqCst);
        written.map_err(|error| sending.failure.get_or_insert(error)).is_ok()
    }
}

/// Writes until all is written or the socket is full, since only a full socket reports when it has room again.
fn write_some(stream: &TcpStream, rest: &mut &mut [IoSlice]) -> io::Result<()> {
    IoSlice::advance_slices(rest, 0);
    while !rest.is_empty() {
        let sent = match rest.iter().skip(1).all(|piece| piece.is_empty()) {
            true => SockRef::from(stream).send_with_flags(&rest[0], MSG_NOSIGNAL),
            false => SockRef::from(stream).send_vectored_with_flags(rest, MSG_NOSIGNAL),
        };
        match sent {
            Ok(count) => IoSlice::advance_slices(rest, count),
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
