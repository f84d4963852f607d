//! Gives an HTTP/2 connection one write in a turn, like `TCP_CORK`, and one look at a socket that is empty.
//!
//! `h2` reads and flushes its stream for every request that it hands on, and flushes again after every frame that is not
//! tiny. Each of those would pass through the ingress's guards, and each flush would be a system call and a TLS record.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most that is held back: about a hundred small answers.
pub const CORK_BYTES: usize = 32 << 10;

/// `h2` owns one clone, and the connection's task marks the turns with another.
pub struct Corked<Stream>(Arc<Mutex<State<Stream>>>);

struct State<Stream> {
    stream: Stream,
    /// A read of this turn was pending, so the task will be woken when there is more.
    is_drained: bool,
    /// It has no capacity between turns, unless the socket is full.
    unwritten: Vec<u8>,
    /// Nothing has been written since a flush was asked for. Only then do the bytes end with a whole frame.
    wants_flush: bool,
}

impl<Stream> Clone for Corked<Stream> {
    fn clone(&self) -> Self {
        Corked(self.0.clone())
    }
}

impl<Stream: AsyncWrite + Unpin> Corked<Stream> {
    pub fn new(stream: Stream) -> Corked<Stream> {
        Corked(Arc::new(Mutex::new(State { stream, is_drained: false, unwritten: vec![], wants_flush: false })))
    }

    /// Writes what the turn has left. If the socket is full, the task is woken for another turn.
    pub fn end_turn(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        state.is_drained = false;
        ready!(state.poll_write_out(context))?;
        state.unwritten = vec![];
        if state.wants_flush { Pin::new(&mut state.stream).poll_flush(context) } else { Poll::Ready(Ok(())) }
    }
}

impl<Stream: AsyncWrite + Unpin> State<Stream> {
    fn poll_write_out(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unwritten.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unwritten))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => drop(self.unwritten.drain(..written)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Corked<Stream> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        let read =
            if state.is_drained { Poll::Pending } else { Pin::new(&mut state.stream).poll_read(context, buffer) };
        state.is_drained = read.is_pending();
        read
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Corked<Stream> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, all: &[IoSlice]) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock();
        state.wants_flush = false;
        if state.unwritten.len() == CORK_BYTES {
            ready!(state.poll_write_out(context))?;
        }
        let before = state.unwritten.len();
        for slice in all {
            let room = CORK_BYTES - state.unwritten.len();
            state.unwritten.extend_from_slice(&slice[..room.min(slice.len())]);
        }
        Poll::Ready(Ok(state.unwritten.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.0.lock().wants_flush = true;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        state.wants_flush = false;
        ready!(state.poll_write_out(context))?;
        Pin::new(&mut state.stream).poll_shutdown(context)
    }
}
