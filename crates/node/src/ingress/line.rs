//! Seeing a hang-up that lies behind bytes which hyper has not come to.
//!
//! In HTTP/1.1 it looks for the end of the stream only if nothing follows the request in hand, not even an empty line. So
//! the socket itself is asked. In HTTP/2 a reset is a frame like any other, so the connection must catch up first.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::{io::Interest, net::TcpStream, task::yield_now, time::sleep};

tokio::task_local! {
    static LINE: Arc<Line>;
}

/// What the routes of one connection share with its socket.
#[derive(Default)]
pub struct Line {
    /// Read off the first byte that hyper writes, since a stranger chooses those that it reads. HTTP/2 sends its settings
    /// before it takes in a frame. Until then, and in HTTP/1.1, there is one request at a time, which a place bounds.
    pub(super) is_http2: OnceLock<bool>,
    /// Where the last read was, if it found nothing. In the lobby that says little of a socket that has moved.
    found_empty_on: Mutex<Option<ThreadId>>,
    is_in_question: AtomicBool,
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
        let is_behind =
            || self.is_http2.get() == Some(&true) && *self.found_empty_on.lock() != Some(thread::current().id());
        loop {
            // A socket that has just moved seems empty until its runtime has asked, which it does before it fires a timer.
            let was_behind = is_behind();
            sleep(Duration::from_millis(1)).await;
            yield_now().await;
            if !was_behind && !is_behind() {
                return self.is_in_question.store(true, Relaxed);
            }
        }
    }

    pub(super) fn note_read(&self, is_empty: bool) {
        *self.found_empty_on.lock() = is_empty.then(|| thread::current().id());
    }

    /// For each flush, with which a connection ends its turn. Until a route asks, a client that has only stopped sending
    /// is still answered.
    pub(super) fn check(&self, socket: &TcpStream) -> io::Result<()> {
        if self.is_in_question.load(Relaxed) {
            self.is_in_question.store(false, Relaxed);
            if socket.ready(Interest::READABLE).now_or_never().transpose()?.is_some_and(|it| it.is_read_closed()) {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        Ok(())
    }
}
