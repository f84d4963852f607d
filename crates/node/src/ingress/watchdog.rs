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
    task::{Context, Poll},
    time::Duration,
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A connection lasts at least this long without progress, and at most twice as long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Watchdog {
    unanswered: AtomicUsize,
    /// Only writes count. Whatever a client sends in earnest is answered.
    has_written: AtomicBool,
}

/// While one lives, the client is waiting for this node, however long that takes.
pub struct Unanswered(Arc<Watchdog>);

pub struct Watched<Stream> {
    stream: Stream,
    watchdog: Arc<Watchdog>,
}

impl Watchdog {
    pub fn watch<Stream>(self: &Arc<Self>, stream: Stream) -> Watched<Stream> {
        Watched { stream, watchdog: self.clone() }
    }

    pub fn begin_request(self: &Arc<Self>) -> Unanswered {
        self.unanswered.fetch_add(1, Relaxed);
        Unanswered(self.clone())
    }

    pub async fn time_out(&self) {
        loop {
            tokio::time::sleep(TIMEOUT).await;
            if !self.has_written.swap(false, Relaxed) && self.unanswered.load(Relaxed) == 0 {
                return;
            }
        }
    }

    fn note(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if written.is_ready() {
            self.has_written.store(true, Relaxed);
        }
        written
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        // The answer may be written only after the next look.
        self.0.has_written.store(true, Relaxed);
        self.0.unanswered.fetch_sub(1, Relaxed);
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Watched<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Watched<Stream> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.watchdog.note(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.watchdog.note(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
