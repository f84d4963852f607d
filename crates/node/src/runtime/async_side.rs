//! The threads that serve HTTP, and the way to the one that makes outside [`calls`](crate::runtime::calls).
//!
//! Each has a runtime of its own, so a connection's work stays on one thread, and none is woken to look for work.

use std::{cell::Cell, future::pending, io, sync::Arc, thread, time::Duration};

use tidewater_protocol::{Application, MILLISECOND, Micros, OutsideCall, Response, Unavailable};
use tokio::{
    runtime,
    sync::{mpsc, oneshot},
    task::yield_now,
    time::sleep,
};

use crate::{
    ingress::line::Line,
    memory::transit::{Load, Transit},
    net::open_files::Files,
    runtime::{
        calls::{Calls, Origin},
        coalescing::Coalescing,
        cores, reply,
    },
};

/// Responses that cross together also share their writes to clients.
const RESPONSE_INTERVAL: Micros = MILLISECOND;

thread_local! {
    static THIS_THREAD: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Its number, or zero for a thread that is not one of these.
pub fn this_thread() -> usize {
    THIS_THREAD.get().unwrap_or(0)
}

/// For a route that must not go on if its client has left. If the hang-up has reached this machine, the route is
/// dropped before this returns. It takes a millisecond or two, and a round trip to the client if much of what that sent
/// is unread.
pub async fn look_for_a_hang_up() {
    // A connection that has only just shown its token leaves the lobby here.
    yield_now().await;
    if let Some(line) = Line::of_this_route() {
        line.look().await;
    } else if THIS_THREAD.get().is_some() {
        // A runtime asks about its sockets before it fires a timer. An application's own threads may have neither.
        sleep(Duration::from_millis(1)).await;
    }
    // A stream of HTTP/2 is asked about its reset only after its future has been found pending.
    yield_now().await;
}

/// Where a response is awaited.
pub struct Reply {
    thread: usize,
    sender: reply::Sender<Answer>,
    token: Option<u32>,
    _request: Load,
}

type Answer = (Response, Load);

impl Reply {
    pub fn new(request: Load, token: Option<u32>) -> (Reply, oneshot::Receiver<Answer>) {
        let (sender, receiver) = reply::channel();
        (Reply { thread: this_thread(), sender, token, _request: request }, receiver)
    }

    pub fn send(self, response: Response) {
        self.sender.send((response, Load::default()));
    }
}

type Responses = Vec<(reply::Sender<Answer>, Answer)>;

/// Waking a task from another thread costs a system call, so a turn's jobs cross together. The queues are bounded by
/// the requests and calls in flight.
#[derive(Clone)]
pub struct AsyncSide {
    runtimes: Arc<[(runtime::Handle, mpsc::UnboundedSender<Responses>)]>,
    answers: Arc<Transit>,
    pub calls: Arc<Calls>,
}

/// One shard thread's jobs for the async side.
pub struct Jobs {
    side: AsyncSide,
    batches: Vec<Responses>,
    wakes: Coalescing,
    origin: Arc<Origin>,
    calls: Vec<(u64, OutsideCall)>,
}

/// It runs for as long as the process. The threads for its blocking tasks have its name too.
pub fn start_thread(kind: &str, number: usize) -> io::Result<runtime::Handle> {
    let (mut builder, name) = (runtime::Builder::new_current_thread(), format!("{kind}-{number}"));
    let runtime = builder.enable_all().thread_name(&name).build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name).spawn(move || {
        THIS_THREAD.set(Some(number));
        cores::ask_for_short_slices();
        runtime.block_on(pending::<()>())
    })?;
    Ok(handle)
}

impl AsyncSide {
    /// One of the `threads` is for calls. It has to be one more if there is only one, or a call that blocked would take
    /// the ingress with it.
    pub fn start(
        threads: usize,
        memory: usize,
        application: &Arc<Application>,
        files: &Arc<Files>,
    ) -> io::Result<AsyncSide> {
        let start = |number| {
            let (runtime, (batches, arriving)) = (start_thread("async", number)?, mpsc::unbounded_channel());
            runtime.spawn(respond(arriving));
            Ok((runtime, batches))
        };
        let for_http = (threads - 1).max(1);
        let runtimes = (0..for_http).map(start).collect::<io::Result<_>>()?;
        let calls = Calls::start(for_http, application.clone(), files.clone())?;
        Ok(AsyncSide { runtimes, answers: Transit::of_answers(memory), calls })
    }

    pub fn for_http(&self) -> Vec<runtime::Handle> {
        self.runtimes.iter().map(|(runtime, _)| runtime.clone()).collect()
    }

    pub fn jobs(&self, origin: Origin) -> Jobs {
        let batches = self.runtimes.iter().map(|_| vec![]).collect();
        Jobs { side: self.clone(), batches, wakes: Coalescing::default(), origin: Arc::new(origin), calls: vec![] }
    }
}

impl Jobs {
    pub fn respond(&mut self, reply: Reply, response: Response) {
        // An application may ask from a thread of its own, or from another node's in the same process.
        let thread = reply.thread % self.batches.len();
        // An aim is no answer yet: its order waits for it, and then has a flush ahead.
        if matches!(response, Response::TakeAim(_) | Response::TakeAimAfterRefusal { .. }) {
            self.wakes.note_urgent_job();
        }
        let answer = match self.side.answers.take_answer(&response, reply.token) {
            Some(load) => (response, load),
            None => (Response::Unavailable(Unavailable::Overloaded), Load::default()),
        };
        self.batches[thread].push((reply.sender, answer));
        self.wakes.note_job();
    }

    pub fn call_outside(&mut self, ticket: u64, call: OutsideCall) {
        self.calls.push((ticket, call));
    }

    /// Says when to call it again at the latest.
    pub fn hand_over(&mut self, now: Micros) -> Micros {
        if !self.calls.is_empty() {
            self.side.calls.begin(&self.origin, self.calls.drain(..));
        }
        if self.wakes.should_wake(now, RESPONSE_INTERVAL) {
            for (batch, (_, queue)) in self.batches.iter_mut().zip(&*self.side.runtimes).filter(|it| !it.0.is_empty()) {
                assert!(queue.send(std::mem::take(batch)).is_ok(), "the async side runs as long as the process");
            }
        }
        self.wakes.due()
    }
}

async fn respond(mut batches: mpsc::UnboundedReceiver<Responses>) {
    while let Some(responses) = batches.recv().await {
        responses.into_iter().for_each(|(reply, answer)| reply.send(answer));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewater_protocol::ThreadId;

    use super::*;
    use crate::runtime::mailbox::Mailboxes;

    #[test]
    fn large_answers_that_their_routes_have_yet_to_take_leave_room_only_for_small_ones() {
        let application = Arc::new(Application::new());
        let side = AsyncSide::start(1, 64 << 20, &application, &Files::new(1_024, application.catalog())).unwrap();
        let mut jobs = side.jobs(Origin { mailboxes: Mailboxes::new(1), thread: ThreadId::MAIN, boot_id: 0 });
        let mut answer = |bytes| {
            let (reply, waiting) = Reply::new(Load::default(), None);
            jobs.respond(reply, Response::Answer(Ok(Bytes::from(vec![0; bytes]))));
            jobs.hand_over(jobs.wakes.due());
            waiting
        };
        let is_given = |it: oneshot::Receiver<Answer>| matches!(it.blocking_recv(), Ok((Response::Answer(_), _)));

        let crowd: Vec<_> = (0..20).map(|_| answer(1 << 20)).collect();
        assert!(is_given(answer(100)));
        assert_eq!(crowd.into_iter().map(is_given).filter(|&it| it).count(), 5);
        assert!(is_given(answer(1 << 20)));
    }
}
