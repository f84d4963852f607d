//! The log may be on a disk that hangs, or be locked by the very code that is stuck, so another thread writes it.
//!
//! That one is started beforehand, since after a stack overflow the standard library lets no thread start.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
};

type Line = Box<dyn FnOnce() + Send>;

pub struct Log {
    lines: mpsc::Sender<Line>,
    /// A line has a copy until it is written.
    token: Arc<()>,
}

impl Log {
    pub fn start() -> io::Result<Log> {
        let (lines, to_write) = mpsc::channel::<Line>();
        thread::Builder::new().name("watchdog-log".into()).spawn(|| to_write.into_iter().for_each(|line| line()))?;
        Ok(Log { lines, token: Arc::default() })
    }

    pub fn write(&mut self, line: impl FnOnce() + Send + 'static) {
        if !self.is_stuck() {
            let token = self.token.clone();
            _ = self.lines.send(Box::new(move || {
                line();
                drop(token);
            }));
        }
    }

    pub fn is_stuck(&self) -> bool {
        Arc::strong_count(&self.token) > 1
    }
}
