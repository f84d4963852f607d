//! The log may be on a disk that hangs, or be locked by the very code that is stuck, so another thread writes it.
//!
//! That one is started beforehand, since after a stack overflow the standard library lets no thread start.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use nix::libc::{POLLOUT, STDERR_FILENO, poll, pollfd, write};

type Line = Box<dyn FnOnce() + Send>;

pub struct Log {
    lines: mpsc::Sender<Line>,
    /// A line has a copy until it is written. It is set while the file would take that line, but for the lock.
    token: Arc<AtomicBool>,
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
                wait_for_the_file();
                token.store(true, Relaxed);
                drop(io::stderr().lock());
                token.store(false, Relaxed);
                line();
                drop(token);
            }));
        }
    }

    pub fn is_stuck(&self) -> bool {
        Arc::strong_count(&self.token) > 1
    }

    /// Whether it is stuck through no fault of code that keeps its lock.
    pub fn hangs(&self) -> bool {
        self.is_stuck() && !self.token.load(Relaxed)
    }
}

/// `poll` waits for a full pipe. An empty write waits behind one that a disk has not taken.
fn wait_for_the_file() {
    let mut file = pollfd { fd: STDERR_FILENO, events: POLLOUT, revents: 0 };
    // SAFETY: `file` is the one entry, and no byte is read from the empty text.
    unsafe {
        poll(&raw mut file, 1, -1);
        write(STDERR_FILENO, c"".as_ptr().cast(), 0);
    }
}
