//! Seeing a hang-up that lies behind bytes which hyper has not come to.
//!
//! In HTTP/1.1 it looks for the end of the stream only if nothing follows the request in hand, not even an empty line. So
//! the socket itself is asked, and the client's machine too if the socket may be full. In HTTP/2 a reset is a frame like
//! any other, so the connection must catch up first, and the client is sent a PING.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, Interest},
    net::TcpStream,
    sync::Notify,
    task::yield_now,
    time::{sleep, timeout},
};

use super::{
    half_close::{self, StreamEnd},
    ping::{self, Pings},
    probe::Probe,
};
use crate::net::socket;

/// Half of what a new socket takes in. With less unread, nothing is held back on the client's machine.
const NEARLY_FULL: u64 = 32 << 10;
/// For what a client's machine may hold, which is 4 MiB on Linux, and for the buffers above the socket.
const BYTES_ELSEWHERE: u64 = 5 << 20;
/// A connection that is behind asks its socket by how much, each time that it has read this many bytes.
const MEASURE_EVERY: u64 = 64 << 10;

tokio::task_local! {
    static LINE: Arc<Line>;
}

/// What the routes of one connection share with its socket.
#[derive(Default)]
pub struct Line {
    /// Known once the preface has been read. Until then, and in HTTP/1.1, there is one request at a time, which a place bounds.
    pub(super) is_http2: OnceLock<bool>,
    pub(super) end: StreamEnd,
    reads: Mutex<Reads>,
    /// Whether a request of HTTP/1.1 is open, whose answer has not begun.
    takes_a_probe: AtomicBool,
    is_in_question: AtomicBool,
    probe: Mutex<Option<Probe>>,
    pub(super) pings: Mutex<Pings>,
    ping_answered: Notify,
}

#[derive(Clone, Copy, Default)]
struct Reads {
    /// Where the last read was, if it found nothing. In the lobby that says little of a socket that has moved.
    found_empty_on: Option<ThreadId>,
    bytes: u64,
    bytes_since_empty: u64,
    /// Those of them that may have come out of a full socket, and may not have been replaced yet.
    just_read: u64,
    /// The most that was ever seen waiting in the socket.
    most_unread: u64,
    /// When the machine had last got data, as of the latest look.
    last_arrival: Option<Instant>,
}

impl Line {
    pub fn of_this_route() -> Option<Arc<Line>> {
        LINE.try_with(Arc::clone).ok()
    }

    /// For the connection, or one of its streams.
    pub(super) fn carry<Work: Future<Output = ()>>(self: Arc<Self>, work: Work) -> impl Future<Output = ()> {
        LINE.scope(self, work)
    }

    /// If the client has left, the route is dropped by the end of its next turn.
    pub async fn look(&self) {
        if self.is_http2.get() == Some(&true) {
            self.ping().await;
        }
        let began = self.reads.lock().bytes;
        loop {
            // A socket that has just moved seems empty until its runtime has asked, which it does before it fires a timer.
            let was_behind = self.is_behind(began);
            sleep(Duration::from_millis(1)).await;
            yield_now().await;
            if !was_behind && !self.is_behind(began) {
                break;
            }
        }
        self.is_in_question.store(true, Relaxed);
        yield_now().await;
        // Each of these turns ends with a check.
        while self.probe.lock().is_some() {
            sleep(Duration::from_millis(1)).await;
        }
    }

    async fn ping(&self) {
        self.is_in_question.store(true, Relaxed);
        let question = self.pings.lock().ask();
        loop {
            let answered = self.ping_answered.notified();
            if self.pings.lock().is_answered(question) {
                return;
            }
            // Nothing signals that a machine has acknowledged it.
            _ = timeout(ping::PATIENCE / 4, answered).await;
        }
    }

    /// After a [look](Self::look), a time by which the route's request had reached this machine.
    pub fn last_arrival(&self) -> Option<Instant> {
        self.reads.lock().last_arrival
    }

    /// Whether HTTP/2 may have frames to read that were sent before it had read so many bytes. A busy connection may never
    /// find its socket empty.
    fn is_behind(&self, began: u64) -> bool {
        let reads = *self.reads.lock();
        self.is_http2.get() == Some(&true)
            && reads.found_empty_on != Some(thread::current().id())
            && reads.bytes - began < reads.most_unread + BYTES_ELSEWHERE
    }

    /// The socket may no longer be empty, and what waits there may be a reset.
    pub(super) fn note_put_off_read(&self) {
        self.reads.lock().found_empty_on = None;
    }

    pub(super) fn note_read(&self, read: Poll<usize>, socket: &TcpStream) {
        let mut reads = self.reads.lock();
        let Poll::Ready(bytes) = read else {
            (reads.found_empty_on, reads.bytes_since_empty, reads.just_read) = (Some(thread::current().id()), 0, 0);
            return;
        };
        let before = reads.bytes_since_empty;
        reads.found_empty_on = None;
        reads.bytes += bytes as u64;
        reads.bytes_since_empty += bytes as u64;
        if before / MEASURE_EVERY < reads.bytes_since_empty / MEASURE_EVERY {
            reads.most_unread = reads.most_unread.max(socket::unread(socket).unwrap_or(0));
        }
        // A client that keeps a little ahead never leaves the socket empty. But that cannot have held more than this sum.
        reads.just_read += bytes as u64;
        if self.is_http2.get() != Some(&true)
            && (NEARLY_FULL / 4..NEARLY_FULL).contains(&reads.just_read)
            && socket::unread(socket).is_ok_and(|unread| reads.just_read + unread < NEARLY_FULL)
        {
            reads.just_read = 0;
        }
    }

    pub(super) fn note_request(&self, version: hyper::Version) {
        self.takes_a_probe.store(version == hyper::Version::HTTP_11, Relaxed);
    }

    /// A look that the route gave up is forgotten.
    pub(super) fn note_answer(&self) {
        if self.takes_a_probe.swap(false, Relaxed) {
            self.is_in_question.store(false, Relaxed);
            *self.probe.lock() = None;
        }
    }

    /// For each flush, with which a connection ends its turn, and before which it has written all that it had. Until a route
    /// asks, a client that has only stopped sending is still answered.
    pub(super) fn check<Stream: AsyncWrite + Unpin>(
        &self,
        stream: &mut Stream,
        socket: fn(&mut Stream) -> &mut TcpStream,
        context: &mut Context,
    ) -> io::Result<()> {
        let mut probe = self.probe.lock();
        if let Some(sent) = &mut *probe
            && sent.is_answered(stream, socket, context)?
        {
            *probe = None;
        }
        // One that is under way is older than a new question, and no answer to it.
        if probe.is_none() && self.is_in_question.load(Relaxed) {
            self.is_in_question.store(false, Relaxed);
            let readiness = socket(stream).ready(Interest::READABLE).now_or_never().transpose()?;
            if self.end.has_come.load(Relaxed) || readiness.is_some_and(|it| it.is_read_closed()) {
                // A client that has only half-closed is told why it gets nothing more.
                if self.takes_a_probe.load(Relaxed) {
                    _ = Pin::new(stream).poll_write(context, half_close::refusal().as_bytes());
                }
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            let age = socket::since_last_data(&*socket(stream));
            self.reads.lock().last_arrival = age.ok().and_then(|age| Instant::now().checked_sub(age));
            *probe = self.ask(socket(stream))?;
        }
        if self.is_http2.get() == Some(&true) && self.pings.lock().advance(stream, socket, context)? {
            self.ping_answered.notify_waiters();
        }
        Ok(())
    }

    /// Gives a probe if the socket cannot tell.
    fn ask(&self, socket: &TcpStream) -> io::Result<Option<Probe>> {
        let just_read = self.reads.lock().just_read;
        if self.is_http2.get() == Some(&true) || just_read + socket::unread(socket)? < NEARLY_FULL {
            Ok(None)
        } else if self.takes_a_probe.load(Relaxed) {
            Ok(Some(Probe::new()))
        } else {
            tracing::warn!(
                "a route was dropped, since its client may have hung up behind much that is unread; have it read its body \
                 before it gives an order"
            );
            Err(io::ErrorKind::ConnectionAborted.into())
        }
    }
}
