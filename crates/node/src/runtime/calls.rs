//! The thread that makes outside calls, and its replacement if one of them blocks it.
//!
//! Calls share a thread, as they share their connections. So a call's future is not its task's, but is kept where
//! another thread can go on with it. One that has not begun loses nothing by that. One that has may wait for a socket or
//! a timer of the blocked thread, and is then given up at its time limit.

use std::{
    future::poll_fn,
    io, mem,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::{
    CallAnswer as Answer, Input, LinkedCode, Offence, OutsideCall, ThreadId, Unclear,
    visit::{Errand, Glimpse},
};
use tokio::{runtime, time::timeout};

use crate::{
    net::open_files::Files,
    runtime::{
        async_side,
        mailbox::{Envelope, Mailboxes},
    },
    watchdog::{Activity, Post},
};

/// How their threads' names begin.
pub const THREAD_NAME: &str = "calls";
/// Of the watchdog. A thread that has gone on with no call and taken no probe in so many is blocked.
const BLOCKED_AFTER_LOOKS: u32 = 100;
const LOOKS_BETWEEN_PROBES: u32 = 10;
const MOST_THREADS: usize = 64;
/// A call that has been moved may never be woken.
const POLL_MOVED_EVERY: Duration = Duration::from_millis(250);

pub struct Calls {
    code: Arc<LinkedCode>,
    files: Arc<Files>,
    /// The number in the name of the first thread.
    first_number: usize,
    state: Mutex<State>,
    /// How often the calls have been moved. The tasks of earlier times leave them alone.
    moves: AtomicU64,
}

#[derive(Default)]
struct State {
    open: FxHashMap<u64, Arc<Call>>,
    next_id: u64,
    threads: Vec<CallThread>,
    /// The one that has all open calls.
    current: usize,
}

struct CallThread {
    runtime: runtime::Handle,
    post: Arc<OnceLock<Post>>,
    signs_of_life: Arc<AtomicU64>,
    quiet_looks: u32,
}

struct Call {
    id: u64,
    errand: Errand,
    /// It is apart from the future, which a blocked thread keeps locked.
    owed: Mutex<Option<OwedAnswer>>,
    attempt: Mutex<Option<Pin<Box<dyn Future<Output = Answer> + Send>>>>,
    deadline: Arc<OnceLock<Instant>>,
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

impl CallThread {
    fn start(number: usize) -> io::Result<CallThread> {
        let post = Arc::new(OnceLock::new());
        let (runtime, own) = (async_side::start_thread(THREAD_NAME, number)?, post.clone());
        runtime.spawn(async move { _ = own.set(Post::of_this_thread()) });
        Ok(CallThread { runtime, post, signs_of_life: Arc::default(), quiet_looks: 0 })
    }

    fn is_blocked(&self) -> bool {
        self.quiet_looks >= BLOCKED_AFTER_LOOKS
    }

    /// An idle one is not woken.
    fn look(&mut self, has_calls: bool) {
        let is_quiet = self.signs_of_life.swap(0, Relaxed) == 0 && (has_calls || self.is_blocked());
        self.quiet_looks = if is_quiet { self.quiet_looks.saturating_add(1) } else { 0 };
        if self.quiet_looks == LOOKS_BETWEEN_PROBES {
            let signs_of_life = self.signs_of_life.clone();
            self.runtime.spawn(async move { signs_of_life.store(1, Relaxed) });
        }
    }
}

impl Calls {
    pub fn start(first_number: usize, code: Arc<LinkedCode>, files: Arc<Files>) -> io::Result<Arc<Calls>> {
        let state = Mutex::new(State { threads: vec![CallThread::start(first_number)?], ..State::default() });
        Ok(Arc::new(Calls { code, files, first_number, state, moves: AtomicU64::new(0) }))
    }

    pub fn begin(self: &Arc<Self>, batch: impl Iterator<Item = (OwedAnswer, OutsideCall)>) {
        let mut state = self.state.lock();
        let open = |(owed, call): (_, OutsideCall)| {
            let (id, errand, deadline) = (state.next_id, call.errand, Arc::default());
            let attempt = Box::pin(self.clone().attempt(call, Instant::now(), Arc::clone(&deadline)));
            let call = Arc::new(Call {
                id,
                errand,
                owed: Mutex::new(Some(owed)),
                attempt: Mutex::new(Some(attempt)),
                deadline,
            });
            state.next_id += 1;
            state.open.insert(id, call.clone());
            call
        };
        let calls = batch.map(open).collect();
        self.spawn(&state, calls, false);
    }

    /// Its time limit counts from its turn, so that a queue alone closes no call.
    async fn attempt(self: Arc<Self>, call: OutsideCall, queued: Instant, deadline: Arc<OnceLock<Instant>>) -> Answer {
        let queue = self.code.call_queue(call.effect);
        let (_turn, time_limit) = (queue.during(self.files.turn_to_call(call.effect)).await, call.time_limit);
        _ = Instant::now().checked_add(time_limit).map(|end| deadline.set(end));
        let calling = async {
            let _room = queue.during(self.files.room_for_call()).await;
            let is_late = call.begin_within.is_some_and(|left| queued.elapsed() > left);
            if is_late {
                Ok(Err(Unclear::because("its deadline passed while it waited behind other calls")))
            } else {
                self.code.call_outside(call).await
            }
        };
        timeout(time_limit, calling).await.unwrap_or_else(|_| Ok(Err(Unclear::after(time_limit))))
    }

    /// They cross together, since waking a task from another thread costs a system call.
    fn spawn(self: &Arc<Self>, state: &State, calls: Vec<Arc<Call>>, are_moved: bool) {
        let (this, thread, moves) = (self.clone(), &state.threads[state.current], self.moves.load(Relaxed));
        let signs_of_life = thread.signs_of_life.clone();
        thread.runtime.spawn(async move {
            for call in calls {
                tokio::spawn(this.clone().drive(call, (moves, are_moved), signs_of_life.clone()));
            }
        });
    }

    async fn drive(self: Arc<Self>, call: Arc<Call>, (moves, is_moved): (u64, bool), signs_of_life: Arc<AtomicU64>) {
        let mut answering = poll_fn(|context| {
            signs_of_life.store(1, Relaxed);
            if self.moves.load(Relaxed) != moves {
                return Poll::Ready(None);
            }
            if let Some(mut slot) = call.attempt.try_lock() {
                let Some(attempt) = slot.as_mut() else { return Poll::Ready(None) };
                if let Poll::Ready(answer) = attempt.as_mut().poll(context) {
                    *slot = None;
                    return Poll::Ready(Some(answer));
                }
            }
            let is_over = call.deadline.get().is_some_and(|&deadline| is_moved && Instant::now() >= deadline);
            if is_over {
                Poll::Ready(Some(Ok(Err(Unclear::because("a call blocked the thread that this one was on")))))
            } else {
                Poll::Pending
            }
        });
        let answer = loop {
            if !is_moved {
                break answering.await;
            } else if let Ok(answer) = timeout(POLL_MOVED_EVERY, &mut answering).await {
                break answer;
            }
        };
        let Some(answer) = answer else { return };
        drop(call.attempt.try_lock().and_then(|mut slot| slot.take()));
        self.state.lock().open.remove(&call.id);
        if let Some(mut owed) = call.owed.lock().take() {
            owed.answer = answer;
        }
    }

    /// Of those that are open.
    pub fn errands(&self) -> Vec<Errand> {
        self.state.lock().open.values().map(|call| call.errand).collect()
    }

    /// For the watchdog, at each of its looks.
    pub fn look(self: &Arc<Self>) -> Findings {
        let (state, mut findings) = (&mut *self.state.lock(), Findings::default());
        for (place, thread) in state.threads.iter_mut().enumerate() {
            thread.look(place == state.current && !state.open.is_empty());
            findings.is_any_blocked |= thread.is_blocked();
            let abort = |post: &Post| Some((post.doorway.glimpse()?.errand, post.take_abort()?));
            findings.abort = findings.abort.or_else(|| abort(thread.post.get()?));
            findings.visits.extend(thread.post.get().and_then(Post::look));
        }
        if state.threads[state.current].is_blocked() {
            let count = state.threads.len();
            if count < MOST_THREADS && state.threads.iter().all(CallThread::is_blocked) {
                state.threads.extend(CallThread::start(self.first_number + count).ok());
            }
            let Some(free) = state.threads.iter().position(|thread| !thread.is_blocked()) else {
                return Findings { is_exhausted: true, ..findings };
            };
            (state.current, findings.has_just_moved) = (free, true);
            self.moves.fetch_add(1, Relaxed);
            self.spawn(state, state.open.values().cloned().collect(), true);
        }
        findings
    }
}

/// Posts its answer when dropped, so that a call that is cut short is answered too: as unclear.
pub struct OwedAnswer {
    mailboxes: Mailboxes,
    thread: ThreadId,
    boot_id: u64,
    ticket: u64,
    answer: Answer,
}

impl OwedAnswer {
    pub fn new(mailboxes: Mailboxes, thread: ThreadId, boot_id: u64, ticket: u64) -> OwedAnswer {
        OwedAnswer { mailboxes, thread, boot_id, ticket, answer: Ok(Err(Unclear)) }
    }
}

impl Drop for OwedAnswer {
    fn drop(&mut self) {
        let answer =
            Input::OutsideAnswered { ticket: self.ticket, answer: mem::replace(&mut self.answer, Ok(Err(Unclear))) };
        self.mailboxes.of(self.thread).post(self.boot_id, [Envelope::Input(answer)]);
    }
}
