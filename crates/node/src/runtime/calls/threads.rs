//! The thread that makes outside calls, and its replacement if a call blocks it.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tokio::runtime;

use super::{Findings, executor::Executor};
use crate::{runtime::async_side, watchdog::post::Post};

/// How the threads' names begin.
pub const THREAD_NAME: &str = "calls";
/// Of the watchdog. A thread that has gone on with no call and taken no probe in so many is blocked.
const BLOCKED_AFTER_LOOKS: u32 = 100;
const LOOKS_BETWEEN_PROBES: u32 = 10;
const MOST_THREADS: usize = 64;

pub struct Threads {
    all: Vec<CallThread>,
    /// The one that has all open calls.
    current: usize,
    first_number: usize,
}

struct CallThread {
    runtime: runtime::Handle,
    post: Arc<OnceLock<Post>>,
    is_alive: Arc<AtomicBool>,
    quiet_looks: u32,
}

impl Threads {
    pub fn start(first_number: usize) -> io::Result<Threads> {
        Ok(Threads { all: vec![CallThread::start(first_number)?], current: 0, first_number })
    }

    pub fn runtime(&self) -> runtime::Handle {
        self.all[self.current].runtime.clone()
    }

    /// Gives all calls to the current thread.
    pub fn run(&self, executor: &Arc<Executor>) {
        let thread = &self.all[self.current];
        thread.runtime.spawn(executor.clone().take_over(thread.is_alive.clone()));
    }

    /// Makes another thread the current one if that is blocked.
    pub fn look(&mut self, has_calls: bool) -> Findings {
        let mut findings = Findings::default();
        for (index, thread) in self.all.iter_mut().enumerate() {
            thread.look(index == self.current && has_calls);
            findings.is_any_blocked |= thread.is_blocked();
            let abort = |post: &Post| Some((post.doorway.glimpse()?.errand, post.take_abort()?));
            findings.abort = findings.abort.or_else(|| abort(thread.post.get()?));
            findings.visits.extend(thread.post.get().and_then(Post::look));
        }
        if self.all[self.current].is_blocked() {
            if self.all.len() < MOST_THREADS && self.all.iter().all(CallThread::is_blocked) {
                self.all.extend(CallThread::start(self.first_number + self.all.len()).ok());
            }
            match self.all.iter().position(|thread| !thread.is_blocked()) {
                Some(free) => (self.current, findings.has_just_moved) = (free, true),
                None => findings.is_exhausted = true,
            }
        }
        findings
    }
}

impl CallThread {
    fn start(number: usize) -> io::Result<CallThread> {
        let post = Arc::new(OnceLock::new());
        let (runtime, own) = (async_side::start_thread(THREAD_NAME, number)?, post.clone());
        runtime.spawn(async move { _ = own.set(Post::of_this_thread()) });
        Ok(CallThread { runtime, post, is_alive: Arc::default(), quiet_looks: 0 })
    }

    fn is_blocked(&self) -> bool {
        self.quiet_looks >= BLOCKED_AFTER_LOOKS
    }

    /// An idle thread is not woken.
    fn look(&mut self, has_calls: bool) {
        let is_quiet = !self.is_alive.swap(false, Relaxed) && (has_calls || self.is_blocked());
        self.quiet_looks = if is_quiet { self.quiet_looks.saturating_add(1) } else { 0 };
        if self.quiet_looks == LOOKS_BETWEEN_PROBES {
            let is_alive = self.is_alive.clone();
            self.runtime.spawn(async move { is_alive.store(true, Relaxed) });
        }
    }
}
