//! Answering an HTTP/1 client that half-closes: it shuts down its sending side after its request, and still reads.
//!
//! TCP shows a half-close and a full close alike, and hyper drops the request in hand at either. So the end of the stream is
//! kept from hyper until the answer is written. A reset is never held back.
//!
//! hyper's own `half_close` option stops reading during a request. A route that waits would then outlive its client for
//! ever, and [`Line`] would not learn that the socket is empty, so it would probe after every large signal.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::{Instant, Sleep, sleep};

use super::{budget::Account, line::Line};

/// How long an answer may make no progress after the end of the stream. It is twice the wait of the runtime's own routes.
pub const GRACE: Duration = Duration::from_secs(10);

/// What a connection and its route tell each other about the end of the client's stream.
#[derive(Default)]
pub struct StreamEnd {
    /// With TLS, the stream can end while the socket is still open.
    pub has_come: AtomicBool,
    cuts_body_short: AtomicBool,
}

/// Call this when a request's body is pending. If the stream has ended, the body then fails at once, and not after a grace period.
pub fn note_body_pending() {
    if let Some(line) = Line::of_this_route().filter(|line| line.end.has_come.load(Relaxed)) {
        line.end.cuts_body_short.store(true, Relaxed);
    }
}

pub struct HalfClose {
    pub line: Arc<Line>,
    /// Set once the end of the stream is held back.
    grace: Option<Pin<Box<Sleep>>>,
}

impl HalfClose {
    pub fn new(line: Arc<Line>) -> HalfClose {
        HalfClose { line, grace: None }
    }

    /// For a read that found the end of the stream. It is ready when hyper may know.
    pub fn poll_end(&mut self, account: &Account, context: &mut Context) -> Poll<()> {
        self.line.end.has_come.store(true, Relaxed);
        if !self.owes_answer(account) {
            return Poll::Ready(());
        }
        self.grace.get_or_insert_with(|| Box::pin(sleep(GRACE))).as_mut().poll(context)
    }

    /// A client that has really left answers a write with a reset, so writes that go on show that it is still there.
    pub fn note_write(&mut self) {
        if let Some(grace) = &mut self.grace {
            grace.as_mut().reset(Instant::now() + GRACE);
        }
    }

    /// A connection ends each turn with a flush. If nothing is owed any more, it needs another turn to read the end.
    pub fn note_flush(&mut self, account: &Account, context: &Context) {
        if self.grace.is_some() && !self.owes_answer(account) {
            self.grace = None;
            context.waker().wake_by_ref();
        }
    }

    fn owes_answer(&self, account: &Account) -> bool {
        self.line.is_http2.get() != Some(&true)
            && !self.line.end.cuts_body_short.load(Relaxed)
            && account.is_answering()
    }
}

/// The last bytes to a client whose route looked for a hang-up and found the end of the stream. That must count as a hang-up,
/// since a proxy passes its client's close on as a half-close.
pub fn refusal() -> String {
    const BODY: &str = r#"{"title":"Service Unavailable","status":503,"detail":"the client closed its sending side, which gives up a request of this kind; send it again, and keep the connection open until the answer comes"}"#;
    format!(
        "HTTP/1.1 503 Service Unavailable\r\ncontent-type: application/problem+json\r\nretry-after: 1\r\n\
         connection: close\r\ncontent-length: {}\r\n\r\n{BODY}",
        BODY.len()
    )
}
