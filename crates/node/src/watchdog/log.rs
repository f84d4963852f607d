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
    time::Duration,
};

use nix::libc::{POLLOUT, STDERR_FILENO, poll, pollfd, write};

use crate::text_log;

pub struct Log {
    writer: Worker,
    /// Finds out whether standard error takes anything. No line waits for that, since the log may be elsewhere.
    prober: Worker,
    is_waiting_for_lock: Arc<AtomicBool>,
}

impl Log {
    pub fn start() -> io::Result<Log> {
        let (writer, prober) = (Worker::start("watchdog-log")?, Worker::start("watchdog-probe")?);
        Ok(Log { writer, prober, is_waiting_for_lock: Arc::default() })
    }

    pub fn write(&mut self, line: impl FnOnce() + Send + 'static) {
        let is_waiting = self.is_waiting_for_lock.clone();
        self.prober.give_unless_busy(wait_for_the_file);
        self.writer.give_unless_busy(move || {
            is_waiting.store(true, Relaxed);
            drop(io::stderr().lock());
            is_waiting.store(false, Relaxed);
            line();
            text_log::flush(Duration::MAX);
        });
    }

    pub fn is_stuck(&self) -> bool {
        self.writer.is_busy()
    }

    /// Whether it is stuck through no fault of code that keeps its lock. The application's own logger may have any file and
    /// any lock. But if it is the file that hangs, some thread is writing to it.
    pub fn hangs(&self) -> bool {
        self.is_stuck()
            && (self.prober.is_busy() || !self.is_waiting_for_lock.load(Relaxed) && may_a_thread_be_writing())
    }
}

type Job = Box<dyn FnOnce() + Send>;

struct Worker {
    jobs: mpsc::Sender<Job>,
    /// A job has a copy until it is done.
    token: Arc<()>,
}

impl Worker {
    fn start(name: &str) -> io::Result<Worker> {
        let (jobs, to_do) = mpsc::channel::<Job>();
        thread::Builder::new().name(name.into()).spawn(|| to_do.into_iter().for_each(|job| job()))?;
        Ok(Worker { jobs, token: Arc::default() })
    }

    fn give_unless_busy(&mut self, job: impl FnOnce() + Send + 'static) {
        if !self.is_busy() {
            let token = self.token.clone();
            _ = self.jobs.send(Box::new(move || {
                job();
                drop(token);
            }));
        }
    }

    fn is_busy(&self) -> bool {
        Arc::strong_count(&self.token) > 1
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

/// Also if the system does not tell.
#[cfg(target_os = "linux")]
fn may_a_thread_be_writing() -> bool {
    use nix::libc::*;
    const WRITING: [c_long; 9] = [
        SYS_write,
        SYS_writev,
        SYS_pwrite64,
        SYS_sendto,
        SYS_sendmsg,
        SYS_connect,
        SYS_openat,
        SYS_fsync,
        SYS_fdatasync,
    ];
    let may_be_writing = |thread: std::fs::DirEntry| {
        let Ok(call) = std::fs::read_to_string(thread.path().join("syscall")) else { return true };
        call.split(' ').next().and_then(|number| number.parse().ok()).is_some_and(|number| WRITING.contains(&number))
    };
    std::fs::read_dir("/proc/self/task").map_or(true, |threads| threads.flatten().any(may_be_writing))
}

#[cfg(not(target_os = "linux"))]
fn may_a_thread_be_writing() -> bool {
    true
}
