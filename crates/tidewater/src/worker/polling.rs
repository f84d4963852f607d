//! Busy polling: keeps the runtime from sleeping for a while after each request, if the next is likely by then.

use std::time::{Duration, Instant};

use tokio::sync::watch;

pub struct Polling {
    span: Duration,
    last_request: Instant,
    /// A moving average.
    usual_gap: Duration,
    until: watch::Sender<Instant>,
}

impl Polling {
    pub fn start(span: Duration) -> Polling {
        let (until, mut watched) = watch::channel(Instant::now());
        tokio::spawn(async move {
            while watched.changed().await.is_ok() {
                while Instant::now() < *watched.borrow_and_update() {
                    tokio::task::yield_now().await;
                    if watched.has_changed().is_ok_and(|has_worked| !has_worked) {
                        // Another process that was woken onto this core has real work.
                        std::thread::yield_now();
                    }
                }
            }
        });
        Polling { span, last_request: Instant::now(), usual_gap: span, until }
    }

    pub fn note_request(&mut self) {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.last_request, now);
        self.usual_gap = (15 * self.usual_gap + gap.min(4 * self.span)) / 16;
        if 2 * self.usual_gap < self.span {
            self.until.send_replace(now + self.span);
        }
    }
}
