//! A client's connection on its way from the lobby to a thread that serves HTTP.
//!
//! Only HTTP's parser can find a token among the bytes, so it serves the connection from the start. At the first request with
//! a valid token, or that its route vouches for, the connection's future, its streams' futures and its socket all move,
//! with their state as it is.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use hyper::{HeaderMap, Request, http::Extensions};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::{
    budget::MOST_BUFFERED,
    line::Line,
    read_queue::{ReadQueue, Reader},
};
use crate::net::preauth::{Holding, SLICE_BYTES, Visit};

/// There is no telling how much of what an HTTP/2 connection has sent is still in memory, so all of it counts. One that
/// has sent this much without a token is asked to reconnect, well before it would be turned out.
const RECONNECT_AFTER_BYTES: usize = 4 << 10;

/// The id of the valid token in a request's headers, if they have one.
pub type Credentials = Arc<dyn Fn(&HeaderMap) -> Option<u32> + Send + Sync>;

/// Says that a request, given by its extensions, comes from a caller whom the application knows. Its connection is then
/// served like one that has shown a token. That lets nobody through a check of the token.
///
/// Call it once a route's own authentication has passed, and before the route does its work.
pub fn vouch_for(request: &Extensions) {
    request.get::<Arc<Guest>>().inspect(|guest| guest.visit.prove());
}

/// Whether a request, given by its extensions, came on a connection that has shown a token or been vouched for.
pub fn is_authenticated(request: &Extensions) -> bool {
    request.get::<Arc<Guest>>().is_none_or(|guest| guest.is_proved())
}

pub struct Guest {
    visit: Visit,
    credentials: Credentials,
    /// Where it goes once it has proved itself.
    home: Arc<ReadQueue>,
    pub reader: Arc<Reader>,
    received: AtomicUsize,
    /// How much it had received at its last answer. It is the largest number while a request is open.
    head_began: AtomicUsize,
    /// What may still be read in this turn.
    ration: AtomicUsize,
    pub line: Arc<Line>,
    should_reconnect: AtomicBool,
}

impl Guest {
    pub fn new(visit: Visit, credentials: Credentials, home: Arc<ReadQueue>) -> Arc<Guest> {
        let (received, head_began, ration, line, should_reconnect) = Default::default();
        let reader = Arc::new(home.reader());
        Arc::new(Guest { visit, credentials, home, reader, received, head_began, ration, line, should_reconnect })
    }

    /// Runs the connection, or one of its streams, wherever the guest belongs.
    pub fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let work = self.line.clone().carry(work);
        if self.visit.is_proved() {
            self.home.runtime.spawn(work);
            return;
        }
        let (guest, mut work) = (self.clone(), Box::pin(work));
        tokio::spawn(async move {
            let turns = poll_fn(|context| {
                guest.ration.store(SLICE_BYTES, Relaxed);
                work.as_mut().poll(context)
            });
            if guest.visit.run(turns).await.is_none() && guest.visit.is_proved() {
                guest.home.clone().take_over(work);
            }
        });
    }

    /// Gives the id of the request's token.
    pub fn examine<B>(self: &Arc<Self>, request: &mut Request<B>) -> Option<u32> {
        let token = (self.credentials)(request.headers());
        match token {
            _ if self.visit.is_proved() => {}
            Some(_) => self.visit.prove(),
            None => {
                self.head_began.store(usize::MAX, Relaxed);
                request.extensions_mut().insert(self.clone());
            }
        }
        token
    }

    /// Only now is it known that the route does not vouch for it.
    pub fn note_answer(&self) {
        self.head_began.store(self.received.load(Relaxed), Relaxed);
        if !self.visit.is_proved() && self.is_http2() && self.received.load(Relaxed) > RECONNECT_AFTER_BYTES {
            self.should_reconnect.store(true, Relaxed);
        }
    }

    pub fn is_proved(&self) -> bool {
        self.visit.is_proved()
    }

    pub fn should_reconnect(&self) -> bool {
        self.should_reconnect.load(Relaxed)
    }

    fn is_http2(&self) -> bool {
        self.line.is_http2.get() == Some(&true)
    }

    fn count(&self, read: usize) {
        let before = self.received.fetch_add(read, Relaxed);
        self.ration.fetch_sub(read, Relaxed);
        if self.is_http2() {
            self.visit.hold(Holding::Frames, before + read);
        } else {
            let head = (before + read).saturating_sub(self.head_began.load(Relaxed));
            self.visit.hold(Holding::Head, head.min(MOST_BUFFERED));
        }
    }

    pub fn note_protocol(&self, is_http2: bool) {
        if self.line.is_http2.set(is_http2).is_ok() {
            self.count(0);
        }
    }
}

/// A guest's stream. In the lobby it gives one slice a turn, so that hyper comes to the first request, and its token,
/// before it has taken in a thousand more.
pub struct Rationed<Stream> {
    stream: Stream,
    socket: fn(&mut Stream) -> &mut TcpStream,
    /// Until the socket has moved.
    guest: Option<Arc<Guest>>,
    line: Arc<Line>,
    reader: Arc<Reader>,
}

impl<Stream: Unpin> Rationed<Stream> {
    pub fn new(stream: Stream, socket: fn(&mut Stream) -> &mut TcpStream, guest: Arc<Guest>) -> Rationed<Stream> {
        Rationed { stream, socket, line: guest.line.clone(), reader: guest.reader.clone(), guest: Some(guest) }
    }

    fn stream(&mut self) -> io::Result<Pin<&mut Stream>> {
        if let Some(guest) = self.guest.take_if(|guest| guest.visit.is_proved()) {
            // A socket reports to the runtime in which it was made.
            let (socket, _inside) = ((self.socket)(&mut self.stream), guest.home.runtime.enter());
            *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl<Stream: AsyncRead + Unpin> Rationed<Stream> {
    fn read(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        // The socket moves even if its read is put off, since `Line` asks it about a hang-up.
        self.stream()?;
        // HTTP/2 could have thousands of requests behind its first. They are left for the thread that must serve them.
        let is_moving = self.guest.is_none() && self.line.is_http2.get() == Some(&true) && !self.reader.has_joined();
        if is_moving {
            context.waker().wake_by_ref();
        }
        if is_moving || self.reader.poll_ready(context).is_pending() {
            self.line.note_put_off_read();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let read = self.stream()?.poll_read(context, buffer);
        let count = if read.is_ready() { Poll::Ready(buffer.filled().len() - before) } else { Poll::Pending };
        self.reader.note_read(count);
        self.line.pings.lock().note_read(&mut buffer.filled_mut()[before..]);
        self.line.note_read(count, (self.socket)(&mut self.stream));
        read
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Rationed<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Some(stranger) = self.guest.as_ref().filter(|guest| !guest.visit.is_proved()) else {
            return self.read(context, buffer);
        };
        let left = stranger.ration.load(Relaxed);
        if left == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut slice = ReadBuf::new(buffer.initialize_unfilled_to(left.min(buffer.remaining())));
        ready!(self.read(context, &mut slice))?;
        let count = slice.filled().len();
        self.guest.iter().for_each(|guest| guest.count(count));
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Rationed<Stream> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        all: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write_vectored(context, all)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Rationed { stream, socket, line, .. } = &mut *self;
        line.check(stream, *socket, context)?;
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}
