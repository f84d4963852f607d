//! One shard thread's connections with workers. A turn reads each at most once, and writes each once.
//!
//! The thread has the sockets itself, since passing frames through the main thread would add two wake-ups to every step.

use std::{
    io::{self, ErrorKind, Read, Write},
    sync::Arc,
};

use bytes::{Buf, Bytes, BytesMut};
use mio::{Interest, Registry, Token, net::TcpStream};
use rustc_hash::FxHashMap;
use tidewater_protocol::{
    ConnectionId, Input, ThreadId, WorkerAction, WorkerEvent, WorkerInfo,
    frames::{LARGEST_FRAME, ToWorker},
};

use super::pipe::Pipe;
use crate::runtime::poller::Ready;

/// A connection's number is its token in the poller, where links have the lower ones.
const FIRST_NUMBER: u64 = 1 << 32;
/// About a hundred replies, so that one worker cannot make a turn long.
const READ_BYTES: usize = 64 << 10;
/// For all the thread's connections together. Past this, the one that holds most is closed.
const MOST_BUFFERED_BYTES: usize = 4 * LARGEST_FRAME;

/// A connection whose handshake is over, on its way to its thread.
pub struct Accepted {
    pub(super) stream: std::net::TcpStream,
    pub(super) pipe: Pipe,
    pub(super) worker: Arc<WorkerInfo>,
    pub(super) held: Box<dyn Send>,
}

pub struct Sockets {
    thread: ThreadId,
    registry: Registry,
    open: FxHashMap<u64, Socket>,
    next_number: u64,
    /// How many of the open ones are with workers that poll.
    pollers: usize,
    /// Readiness is edge-triggered, so a socket stays here until a read has emptied it.
    to_read: Vec<u64>,
    to_write: Vec<u64>,
    /// Closed here, which the protocol has yet to hear.
    lost: Vec<u64>,
    scratch: Vec<u8>,
}

struct Socket {
    stream: TcpStream,
    pipe: Pipe,
    worker: Arc<WorkerInfo>,
    /// No further edge will come, so the socket is read to its end.
    has_ended: bool,
    _held: Box<dyn Send>,
}

impl Sockets {
    pub fn new(thread: ThreadId, registry: Registry) -> Sockets {
        let (open, to_read, to_write, lost, scratch) = Default::default();
        Sockets { thread, registry, open, next_number: FIRST_NUMBER, pollers: 0, to_read, to_write, lost, scratch }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_poller(&self) -> bool {
        self.pollers > 0
    }

    pub fn has_unread(&self) -> bool {
        !self.to_read.is_empty() || !self.lost.is_empty()
    }

    /// If the poller refuses the socket, it is closed, and the worker dials again.
    pub fn add(&mut self, Accepted { stream, pipe, worker, held }: Accepted) -> Option<Input> {
        let (mut stream, number) = (TcpStream::from_std(stream), self.next_number);
        self.registry.register(&mut stream, Token(number as usize), Interest::READABLE | Interest::WRITABLE).ok()?;
        self.next_number += 1;
        self.pollers += usize::from(worker.polls);
        self.open.insert(number, Socket { stream, pipe, worker: worker.clone(), has_ended: false, _held: held });
        // The handshake may have read more than it needed.
        self.to_read.push(number);
        self.scratch.resize(READ_BYTES, 0);
        Some(self.input(number, WorkerEvent::Connected(worker)))
    }

    pub fn read(&mut self, ready: &[Ready], mut give: impl FnMut(Input)) {
        if self.open.is_empty() && !self.has_unread() {
            return;
        }
        for ready in ready {
            let number = ready.token.0 as u64;
            let Some(socket) = self.open.get_mut(&number) else { continue };
            socket.has_ended |= ready.ended;
            if (ready.readable || ready.ended) && !self.to_read.contains(&number) {
                self.to_read.push(number);
            }
            if ready.writable && !socket.pipe.unsent.is_empty() {
                self.write(number);
            }
        }
        let mut to_read = std::mem::take(&mut self.to_read);
        to_read.retain(|&number| {
            let Some(socket) = self.open.get_mut(&number) else { return false };
            let read = socket.read(&mut self.scratch).map_err(|why| self.lose(number, why.as_deref()));
            let Ok((frames, has_more)) = read else { return false };
            match frames {
                Some(frames) => give(self.input(number, WorkerEvent::Received(frames))),
                None => self.bound_buffers(),
            }
            has_more
        });
        self.to_read = to_read;
        while let Some(number) = self.lost.pop() {
            give(self.input(number, WorkerEvent::Closed));
        }
    }

    pub fn carry_out(&mut self, ConnectionId { number, .. }: ConnectionId, action: WorkerAction) {
        let Some(socket) = self.open.get_mut(&number) else { return };
        match action {
            WorkerAction::Send(frames) => {
                socket.pipe.queue(frames);
                self.to_write.push(number);
            }
            WorkerAction::Close { why } => self.lose(number, Some(&why)),
        }
    }

    /// Sends what [`carry_out`](Self::carry_out) was given.
    pub fn flush(&mut self) {
        while let Some(number) = self.to_write.pop() {
            self.write(number);
        }
    }

    fn write(&mut self, number: u64) {
        let Some(socket) = self.open.get_mut(&number) else { return };
        match socket.write() {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.bound_buffers(),
            // The answers that the worker sent before it died are still to be read.
            Err(_) => {
                (socket.pipe.unsent, socket.has_ended) = (BytesMut::new(), true);
                self.to_read.push(number);
            }
        }
    }

    fn bound_buffers(&mut self) {
        let sizes = self.open.iter().map(|(&number, it)| (it.pipe.received.len() + it.pipe.unsent.len(), number));
        if sizes.clone().map(|(bytes, _)| bytes).sum::<usize>() > MOST_BUFFERED_BYTES
            && let Some((_, number)) = sizes.max()
        {
            self.lose(number, Some("too much waits in its buffers"));
        }
    }

    /// `fault` is the worker's, and both ends' logs get it.
    fn lose(&mut self, number: u64, fault: Option<&str>) {
        const LONGEST_REASON: usize = 1024;
        let Some(mut socket) = self.open.remove(&number) else { return };
        self.lost.push(number);
        self.pollers -= usize::from(socket.worker.polls);
        if let Some(why) = fault.map(|why| &why[..why.floor_char_boundary(LONGEST_REASON)]) {
            tracing::warn!(worker = ?socket.worker.id, build = ?socket.worker.build, "closed a worker's connection: {why:?}");
            socket.pipe.say(&ToWorker::Refused { why: why.into(), is_final: false });
            socket.write().ok();
        }
    }

    fn input(&self, number: u64, event: WorkerEvent) -> Input {
        Input::Worker { connection: ConnectionId { thread: self.thread, number }, event }
    }
}

impl Socket {
    /// Gives the whole frames, and says whether more may wait. An error has a reason if the worker is at fault.
    fn read(&mut self, scratch: &mut [u8]) -> Result<(Option<Bytes>, bool), Option<String>> {
        let (count, has_more) = match self.stream.read(scratch) {
            Ok(count @ 1..) => (count, count == scratch.len() || self.has_ended),
            Err(error) if error.kind() == ErrorKind::Interrupted => (0, true),
            Err(error) if error.kind() == ErrorKind::WouldBlock && !self.has_ended => (0, false),
            _ => return Err(None),
        };
        // TLS may end in the read that brings the last answers.
        let has_tls_ended = self.pipe.take_in(&scratch[..count]).is_err();
        self.has_ended |= has_tls_ended;
        match self.pipe.take_frames(usize::MAX, LARGEST_FRAME)? {
            None if has_tls_ended => Err(None),
            frames => Ok((frames, has_more || has_tls_ended)),
        }
    }

    fn write(&mut self) -> io::Result<()> {
        while !self.pipe.unsent.is_empty() {
            match self.stream.write(&self.pipe.unsent) {
                Ok(count) => self.pipe.unsent.advance(count),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.pipe.unsent = BytesMut::new();
        Ok(())
    }
}
