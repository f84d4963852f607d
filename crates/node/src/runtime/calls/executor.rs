//! Polls all of a node's outside calls in one task, with one timer.
//!
//! Everything that is not being polled is behind one lock, which is never held while the application's code runs. So when
//! that code blocks, an executor on another thread takes over all but the one call.

use std::{
    collections::VecDeque,
    future::poll_fn,
    mem,
    pin::pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{AcqRel, Relaxed},
        },
    },
    task::{Context, Poll, Wake, Waker, ready},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use slab::Slab;
use tidewater_protocol::{
    Application, CallAnswer, Emitted, HandlerId, Input, OutsideCall, Unclear, take_emitted, visit::Errand,
};
use tokio::{task::coop, time::sleep};

use super::{Origin, attempt::Attempt};
use crate::{net::open_files::Files, runtime::mailbox::Envelope};

/// Polls in a turn. After a turn the answers go back, and the thread's other tasks run.
const POLLS_IN_A_TURN: usize = 128;
/// A sweep looks at every open call, so a time limit may be passed by this much.
const BETWEEN_SWEEPS: Duration = Duration::from_millis(10);
/// A call that has been moved may never be woken.
const POLL_MOVED_EVERY: Duration = Duration::from_millis(250);

pub struct NewCall {
    pub origin: Arc<Origin>,
    pub ticket: u64,
    pub call: OutsideCall,
    pub arrived: Instant,
}

pub struct Executor {
    application: Arc<Application>,
    files: Arc<Files>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    arrived: VecDeque<NewCall>,
    open: Slab<Open>,
    /// The calls that have been woken.
    ready: VecDeque<Arc<Call>>,
    /// Each call's answer follows any items that it has emitted.
    answers: Vec<(Arc<Origin>, Input)>,
    /// Counts the takeovers. Only the task of the last one polls calls.
    generation: u64,
    /// That task's waker, while it has nothing to do.
    idle: Option<Waker>,
}

/// A call that has not been answered.
struct Open {
    call: Arc<Call>,
    origin: Arc<Origin>,
    ticket: u64,
    errand: Errand,
    /// The one in which it began.
    generation: u64,
}

/// It is also the call's waker.
struct Call {
    executor: Weak<Executor>,
    /// In `open`.
    key: usize,
    effect: HandlerId,
    time_limit: Duration,
    deadline: OnceLock<Instant>,
    /// How often heartbeats have put that off by another time limit.
    extensions: AtomicU32,
    is_ready: AtomicBool,
    /// A blocked thread keeps this locked.
    attempt: Mutex<Attempt>,
}

/// The calls have moved to another thread.
struct Superseded;

impl Executor {
    pub fn new(application: Arc<Application>, files: Arc<Files>) -> Arc<Executor> {
        Arc::new(Executor { application, files, state: Mutex::default() })
    }

    pub fn add(&self, batch: impl Iterator<Item = NewCall>) {
        let mut state = self.state.lock();
        state.arrived.extend(batch);
        wake_executor(state);
    }

    pub fn has_calls(&self) -> bool {
        let state = self.state.lock();
        !(state.open.is_empty() && state.arrived.is_empty() && state.answers.is_empty())
    }

    pub fn errands(&self) -> Vec<Errand> {
        self.state.lock().open.iter().map(|(_, open)| open.errand).collect()
    }

    /// The task that polls the calls from now on, until the next takeover. It sets `is_alive` as it goes.
    pub fn take_over(self: Arc<Self>, is_alive: Arc<AtomicBool>) -> impl Future<Output = ()> {
        let mut state = self.state.lock();
        state.generation += 1;
        let generation = state.generation;
        wake_executor(state);
        async move {
            let (mut timer, mut sweep_at) = (pin!(sleep(Duration::ZERO)), Some(Instant::now()));
            poll_fn(|context| {
                let now = Instant::now();
                if sweep_at.is_some_and(|time| time <= now) {
                    sweep_at = self.sweep(now);
                }
                let turn = self.poll_calls((generation, now), &is_alive, &mut sweep_at, context);
                self.post_answers();
                if turn.is_err() {
                    return Poll::Ready(());
                } else if let Some(time) = sweep_at.map(Into::into) {
                    if timer.deadline() != time {
                        timer.as_mut().reset(time);
                    }
                    ready!(timer.as_mut().poll(context));
                    context.waker().wake_by_ref();
                }
                Poll::Pending
            })
            .await
        }
    }

    /// One turn. It brings `sweep_at` forward to the deadlines of the calls that are left waiting.
    fn poll_calls(
        self: &Arc<Self>,
        (generation, now): (u64, Instant),
        is_alive: &AtomicBool,
        sweep_at: &mut Option<Instant>,
        context: &Context,
    ) -> Result<(), Superseded> {
        // Without tokio's budget, a call would find all its sockets busy.
        for polls in (0..POLLS_IN_A_TURN).take_while(|_| coop::has_budget_remaining()) {
            is_alive.store(true, Relaxed);
            let Some(call) = self.next(generation, polls % 2 == 0, context)? else { return Ok(()) };
            if self.poll(&call, now).is_pending()
                && let Some(deadline) = call.current_deadline().filter(|&deadline| deadline > now)
            {
                *sweep_at = Some(sweep_at.map_or(deadline, |time| time.min(deadline)));
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// A call that was woken, or a new one. The two kinds take turns, so that neither starves.
    fn next(
        self: &Arc<Self>,
        generation: u64,
        prefers_ready: bool,
        context: &Context,
    ) -> Result<Option<Arc<Call>>, Superseded> {
        let state = &mut *self.state.lock();
        if state.generation != generation {
            return Err(Superseded);
        } else if let Some(call) = state.ready.pop_front_if(|_| prefers_ready || state.arrived.is_empty()) {
            return Ok(Some(call));
        }
        let Some(NewCall { origin, ticket, call, arrived }) = state.arrived.pop_front() else {
            state.idle = Some(context.waker().clone());
            return Ok(None);
        };
        let errand = call.errand;
        let call = Arc::new(Call {
            executor: Arc::downgrade(self),
            key: state.open.vacant_key(),
            effect: call.effect,
            time_limit: call.time_limit,
            deadline: OnceLock::new(),
            extensions: AtomicU32::new(0),
            is_ready: AtomicBool::new(false),
            attempt: Mutex::new(Attempt::new(call, arrived)),
        });
        state.open.insert(Open { call: call.clone(), origin, ticket, errand, generation });
        Ok(Some(call))
    }

    /// Ready once the call needs no more polls.
    fn poll(self: &Arc<Self>, call: &Arc<Call>, now: Instant) -> Poll<()> {
        call.is_ready.swap(false, AcqRel);
        let is_late = |now| call.current_deadline().is_some_and(|deadline| deadline <= now);
        let Some(mut attempt) = call.attempt.try_lock() else {
            if is_late(now) && !self.is_limited(call.effect) {
                self.answer(call, Ok(Err(Unclear::because("a call blocked the thread that this one was on"))));
            }
            return Poll::Pending;
        };
        if attempt.is_over() {
            return Poll::Ready(());
        }
        let waker = Waker::from(call.clone());
        let polled = attempt.poll((&self.application, &self.files), &call.deadline, &mut Context::from_waker(&waker));
        let items = take_emitted();
        if !items.is_empty() {
            self.pass_on(call, items);
        }
        let answer = match polled {
            Poll::Ready(answer) => answer,
            Poll::Pending if !is_late(Instant::now()) => return Poll::Pending,
            Poll::Pending if attempt.take_heartbeat(&self.application) => {
                call.extensions.fetch_add(1, Relaxed);
                return Poll::Pending;
            }
            // It could not be answered yet anyway, and its work may still succeed.
            Poll::Pending if self.is_limited(call.effect) && attempt.has_overdue_work() => return Poll::Pending,
            Poll::Pending => Ok(Err(Unclear::after(call.time_limit))),
        };
        match attempt.end() {
            Some(blocking_work) if self.is_limited(call.effect) => {
                let (executor, call) = (self.clone(), call.clone());
                tokio::spawn(async move {
                    blocking_work.await;
                    executor.answer(&call, answer);
                    executor.post_answers();
                });
            }
            blocking_work => {
                drop(blocking_work.map(tokio::spawn));
                self.answer(call, answer);
            }
        }
        Poll::Ready(())
    }

    /// Whether the effect has a limit on concurrency. An answer would give its permit to the next attempt, so a call of such an
    /// effect gets none while its code is still running.
    fn is_limited(&self, effect: HandlerId) -> bool {
        self.application.catalog().limit_on(effect).is_some_and(|limit| limit.concurrency.is_some())
    }

    /// Only a call's first answer counts.
    fn answer(&self, call: &Arc<Call>, answer: CallAnswer) {
        let mut state = self.state.lock();
        if state.open.get(call.key).is_some_and(|open| Arc::ptr_eq(&open.call, call)) {
            let Open { origin, ticket, .. } = state.open.remove(call.key);
            state.answers.push((origin, Input::OutsideAnswered { ticket, answer }));
        }
    }

    fn pass_on(&self, call: &Arc<Call>, items: Vec<Emitted>) {
        let State { open, answers, .. } = &mut *self.state.lock();
        if let Some(Open { origin, ticket, .. }) = open.get(call.key).filter(|open| Arc::ptr_eq(&open.call, call)) {
            answers.push((origin.clone(), Input::OutsideEmitted { ticket: *ticket, items }));
        }
    }

    fn post_answers(&self) {
        let mut answers = mem::take(&mut self.state.lock().answers);
        while let Some(origin) = answers.first().map(|(origin, ..)| origin.clone()) {
            let its_own = answers.extract_if(.., |(other, ..)| Arc::ptr_eq(other, &origin));
            let envelopes = its_own.map(|(_, input)| Envelope::Input(input));
            // An earlier boot's mailbox takes nothing, so they are collected first.
            origin.mailboxes.of(origin.thread).post(origin.boot_id, Vec::from_iter(envelopes));
        }
    }

    /// Wakes the calls that have passed their deadlines, and those that were moved. Says when to sweep again.
    fn sweep(&self, now: Instant) -> Option<Instant> {
        let State { open, ready, generation, .. } = &mut *self.state.lock();
        let look_again = open.iter().filter_map(|(_, open)| {
            let (deadline, is_moved) = (open.call.current_deadline(), open.generation != *generation);
            if !is_moved && deadline.is_none_or(|deadline| deadline > now) {
                return deadline;
            } else if !open.call.is_ready.swap(true, AcqRel) {
                ready.push_back(open.call.clone());
            }
            Some(now + POLL_MOVED_EVERY)
        });
        look_again.min().map(|time| time.max(now + BETWEEN_SWEEPS))
    }
}

impl Call {
    fn current_deadline(&self) -> Option<Instant> {
        self.deadline.get()?.checked_add(self.time_limit.checked_mul(self.extensions.load(Relaxed))?)
    }
}

impl Wake for Call {
    fn wake(self: Arc<Self>) {
        if !self.is_ready.swap(true, AcqRel)
            && let Some(executor) = self.executor.upgrade()
        {
            let mut state = executor.state.lock();
            state.ready.push_back(self);
            wake_executor(state);
        }
    }
}

fn wake_executor(mut state: MutexGuard<State>) {
    let idle = state.idle.take();
    drop(state);
    idle.into_iter().for_each(Waker::wake);
}
