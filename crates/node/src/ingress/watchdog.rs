//! Hangs up on a client that makes no progress: one that says nothing, dribbles a request's head, or stops reading.
//!
//! It looks once in a while, instead of setting a timer for each request, which the hot path would pay for.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep},
};

use super::{budget::Account, half_close::HalfClose};

/// A connection lasts at least this long without progress, and at most twice as long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const WAIT_FOR_MEMORY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Watchdog {
    unanswered: AtomicUsize,
    /// Only writes count. Whatever a client sends in earnest is answered.
    has_written: AtomicBool,
    /// For a stranger only this counts, or pings would keep its place for ever.
    has_answered: AtomicBool,
}

/// While one lives, the client is waiting for this node, however long that takes.
pub struct Unanswered(Arc<Watchdog>);

/// It also tells the connection's account what passes.
pub struct Watched<Stream> {
    stream: Stream,
    account: Arc<Account>,
    watchdog: Arc<Watchdog>,
    half_close: Option<HalfClose>,
    wait_for_memory: Option<Pin<Box<Sleep>>>,
}

impl Watchdog {
    pub fn watch<Stream>(
        self: &Arc<Self>,
        stream: Stream,
        account: Arc<Account>,
        half_close: Option<HalfClose>,
    ) -> Watched<Stream> {
        Watched { stream, account, watchdog: self.clone(), half_close, wait_for_memory: None }
    }

    pub fn begin_request(self: &Arc<Self>) -> Unanswered {
        self.unanswered.fetch_add(1, Relaxed);
        Unanswered(self.clone())
    }

    pub async fn time_out(&self, is_proved: impl Fn() -> bool) {
        loop {
            tokio::time::sleep(TIMEOUT).await;
            let has_written = self.has_written.swap(false, Relaxed) && is_proved();
            if !self.has_answered.swap(false, Relaxed) && !has_written && self.unanswered.load(Relaxed) == 0 {
                return;
            }
        }
    }
}

impl<Stream> Watched<Stream> {
    fn poll_memory(&mut self, context: &mut Context) -> Poll<()> {
        while self.account.must_wait() {
            self.half_close.iter().for_each(|it| it.line.note_put_off_read());
            ready!(self.wait_for_memory.get_or_insert_with(|| Box::pin(sleep(WAIT_FOR_MEMORY))).as_mut().poll(context));
            self.wait_for_memory = None;
        }
        self.wait_for_memory = None;
        Poll::Ready(())
    }

    fn note(&mut self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.account.note_write(written.is_pending());
        if written.is_ready() {
            self.watchdog.has_written.store(true, Relaxed);
            self.half_close.iter_mut().for_each(HalfClose::note_write);
        }
        written
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        // The answer may be written only after the next look.
        self.0.has_answered.store(true, Relaxed);
        self.0.unanswered.fetch_sub(1, Relaxed);
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Watched<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.account.may_read() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(self.poll_memory(context));
        let before = buffer.filled().len();
        let Watched { stream, account, half_close, .. } = &mut *self;
        match ready!(Pin::new(stream).poll_read(context, buffer)) {
            // The stream has ended without TLS's `close_notify`. HTTP's own framing shows whether a request was cut short.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {}
            read => read?,
        }
        let bytes = buffer.filled().len() - before;
        if bytes == 0
            && let Some(half_close) = half_close
        {
            ready!(half_close.poll_end(account, context));
        }
        account.note_read(bytes);
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Watched<Stream> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.note(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.note(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Watched { stream, account, half_close, .. } = &mut *self;
        ready!(Pin::new(stream).poll_flush(context))?;
        half_close.iter_mut().for_each(|it| it.note_flush(account, context));
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
