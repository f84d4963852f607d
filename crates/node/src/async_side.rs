//! The threads that serve HTTP and make outside calls.
//!
//! Each has a runtime of its own, so a connection's work stays on one thread, and none is woken to look for work.

use std::{cell::Cell, io, mem, sync::Arc, thread, time::Instant};

use bytes::Bytes;
use tidewater_protocol::{Application, Failure, Input, OutsideCall, Response, ThreadId};
use tokio::{
    runtime,
    sync::{mpsc, oneshot},
};

use crate::{
    cores,
    files::Files,
    mailbox::{Envelope, Mailboxes},
    overload::{crowd, run_queue},
    reply,
};

thread_local! {
    static THIS_THREAD: Cell<usize> = const { Cell::new(0) };
}

/// Where a response is awaited.
pub struct Reply {
    thread: usize,
    sender: reply::Sender<Response>,
}

impl Reply {
    pub fn new() -> (Reply, oneshot::Receiver<Response>) {
        let (sender, receiver) = reply::channel();
        (Reply { thread: THIS_THREAD.get(), sender }, receiver)
    }
}

enum Job {
    Respond(reply::Sender<Response>, Response),
    CallOutside(OwedAnswer, OutsideCall),
}

/// Waking a task from another thread costs a system call, so a turn's jobs cross together. The queues are bounded by
/// the requests and calls in flight.
#[derive(Clone)]
pub struct AsyncSide {
    runtimes: Arc<[(runtime::Handle, mpsc::UnboundedSender<Vec<Job>>)]>,
}

/// One shard thread's jobs for the async side.
pub struct Jobs {
    side: AsyncSide,
    batches: Vec<Vec<Job>>,
}

impl AsyncSide {
    pub fn start(threads: usize, application: &Arc<Application>, files: &Arc<Files>) -> io::Result<AsyncSide> {
        let start = |number| {
            let runtime =
                runtime::Builder::new_current_thread().enable_all().on_thread_park(crowd::let_a_batch_form).build()?;
            let ((batches, arriving), handle) = (mpsc::unbounded_channel(), runtime.handle().clone());
            let working = runtime.spawn(work(arriving, application.clone(), files.clone()));
            thread::Builder::new().name(format!("async-{number}")).spawn(move || {
                THIS_THREAD.set(number);
                crowd::watch_on_this_thread();
                cores::ask_for_short_slices();
                runtime.block_on(working)
            })?;
            Ok((handle, batches))
        };
        Ok(AsyncSide { runtimes: (0..threads).map(start).collect::<io::Result<_>>()? })
    }

    /// All but the last, if there are several. That one makes the outside calls, which share their connections.
    pub fn for_http(&self) -> Vec<runtime::Handle> {
        self.runtimes.iter().take((self.runtimes.len() - 1).max(1)).map(|(runtime, _)| runtime.clone()).collect()
    }

    pub fn jobs(&self) -> Jobs {
        Jobs { side: self.clone(), batches: self.runtimes.iter().map(|_| vec![]).collect() }
    }
}

impl Jobs {
    pub fn respond(&mut self, reply: Reply, response: Response) {
        // An application may ask from a thread of its own, or from another node's in the same process.
        let thread = reply.thread % self.batches.len();
        self.batches[thread].push(Job::Respond(reply.sender, response));
    }

    pub fn call_outside(&mut self, owed: OwedAnswer, call: OutsideCall) {
        self.batches.last_mut().expect("there is a thread").push(Job::CallOutside(owed, call));
    }

    pub fn hand_over(&mut self) {
        for (batch, (_, queue)) in self.batches.iter_mut().zip(&*self.side.runtimes).filter(|it| !it.0.is_empty()) {
            assert!(queue.send(std::mem::take(batch)).is_ok(), "the async side runs as long as the process");
        }
    }
}

async fn work(mut batches: mpsc::UnboundedReceiver<Vec<Job>>, application: Arc<Application>, files: Arc<Files>) {
    while let Some(jobs) = batches.recv().await {
        // A thread that keeps up seldom finds two.
        if !batches.is_empty() {
            run_queue::probe();
        }
        for job in jobs {
            match job {
                Job::Respond(reply, response) => reply.send(response),
                Job::CallOutside(owed, call) => drop(tokio::spawn(owed.call(call, application.clone(), files.clone()))),
            }
        }
    }
}

/// Posts its answer when dropped, so that a call that is cut short is answered too: as unclear.
pub struct OwedAnswer {
    mailboxes: Mailboxes,
    thread: ThreadId,
    boot_id: u64,
    ticket: u64,
    answer: Result<Option<Bytes>, Failure>,
}

impl OwedAnswer {
    pub fn new(mailboxes: Mailboxes, thread: ThreadId, boot_id: u64, ticket: u64) -> OwedAnswer {
        OwedAnswer { mailboxes, thread, boot_id, ticket, answer: Ok(None) }
    }

    /// Its time limit counts from its turn, so that a queue alone closes no call.
    async fn call(mut self, call: OutsideCall, application: Arc<Application>, files: Arc<Files>) {
        let (queued, time_limit) = (Instant::now(), call.time_limit);
        let _turn = files.turn_to_call(call.effect).await;
        let calling = async {
            files.room_for_call().await;
            let is_late = call.begin_within.is_some_and(|left| queued.elapsed() > left);
            if is_late { Ok(None) } else { application.call_outside(call).await }
        };
        self.answer = tokio::time::timeout(time_limit, calling).await.unwrap_or(Ok(None));
    }
}

impl Drop for OwedAnswer {
    fn drop(&mut self) {
        let answer = Input::OutsideAnswered { ticket: self.ticket, answer: mem::replace(&mut self.answer, Ok(None)) };
        self.mailboxes.of(self.thread).post(self.boot_id, [Envelope::Input(answer)]);
    }
}
