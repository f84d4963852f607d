//! Busy polling: keeps the runtime from sleeping for a while after each request.

use std::time::{Duration, Instant};

use tokio::sync::watch;

pub struct Polling {
    span: Duration,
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
        Polling { span, until }
    }

    pub fn extend(&self) {
        self.until.send_replace(Instant::now() + self.span);
    }
}
