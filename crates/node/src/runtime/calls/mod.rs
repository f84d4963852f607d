//! Makes a node's outside calls, on a thread that they share as they share their connections.
//!
//! One task, the `executor`, polls all calls and keeps their time limits, so a call has no task or timer of its own. Calls
//! come from the shard threads in batches, and their answers go back in batches.
//!
//! A call's future is kept where another thread can go on with it. If a call blocks the thread, the watchdog starts an executor on
//! another. A call that has not begun loses nothing by that. One that has may wait for a socket or a timer of the blocked thread,
//! and is then given up at its time limit.

mod attempt;
mod executor;
#[cfg(test)]
mod tests;
mod threads;

use std::{io, sync::Arc, time::Instant};

pub use attempt::{BlockingWork, spawn_blocking};
use parking_lot::Mutex;
pub use threads::THREAD_NAME;
use tidewater_protocol::{
    Application, Offence, OutsideCall, ThreadId,
    visit::{Errand, Glimpse},
};

use self::{
    executor::{Executor, NewCall},
    threads::Threads,
};
use crate::{net::open_files::Files, runtime::mailbox::Mailboxes, watchdog::post::Activity};

pub struct Calls {
    executor: Arc<Executor>,
    threads: Mutex<Threads>,
}

/// The shard thread that asked for a call, in one boot of its node.
pub struct Origin {
    pub mailboxes: Mailboxes,
    pub thread: ThreadId,
    pub boot_id: u64,
}

#[derive(Default)]
pub struct Findings {
    pub is_any_blocked: bool,
    pub has_just_moved: bool,
    /// The calls' thread is blocked, and no other can be had.
    pub is_exhausted: bool,
    pub abort: Option<(Errand, Offence)>,
    pub visits: Vec<(Glimpse, Activity)>,
}

impl Calls {
    /// `first_number` is in the name of the first thread.
    pub fn start(first_number: usize, application: Arc<Application>, files: Arc<Files>) -> io::Result<Arc<Calls>> {
        let (executor, threads) = (Executor::new(application, files), Threads::start(first_number)?);
        threads.run(&executor);
        Ok(Arc::new(Calls { executor, threads: Mutex::new(threads) }))
    }

    /// Each call comes with the ticket for its answer.
    pub fn begin(&self, origin: &Arc<Origin>, batch: impl Iterator<Item = (u64, OutsideCall)>) {
        let arrived = Instant::now();
        self.executor.add(batch.map(|(ticket, call)| NewCall { origin: origin.clone(), ticket, call, arrived }));
    }

    /// Of the thread that has the calls now.
    pub fn runtime(&self) -> tokio::runtime::Handle {
        self.threads.lock().runtime()
    }

    /// Of the calls that are open.
    pub fn errands(&self) -> Vec<Errand> {
        self.executor.errands()
    }

    /// For the watchdog, at each of its looks.
    pub fn look(&self) -> Findings {
        let mut threads = self.threads.lock();
        let findings = threads.look(self.executor.has_calls());
        if findings.has_just_moved {
            threads.run(&self.executor);
        }
        findings
    }
}
