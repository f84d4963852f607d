//! One attempt of an outside call: its wait for open files, its code, and the blocking work that it starts.

use std::{
    cell::RefCell,
    future::poll_fn,
    mem,
    pin::{Pin, pin},
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Instant,
};

use tidewater_protocol::{Application, CallAnswer, OutsideCall, Unclear};
use tokio::{sync::watch, task::JoinHandle};

use crate::net::open_files::{CallPermit, Files};

type Shared<'a> = (&'a Arc<Application>, &'a Arc<Files>);
type Boxed<T> = Pin<Box<dyn Future<Output = T> + Send>>;

thread_local! {
    /// While an attempt is polled, its blocking work so far.
    static BLOCKING: RefCell<Option<Blocking>> = const { RefCell::new(None) };
}

/// Each closure that is still running has a receiver. Most attempts start none.
type Blocking = Option<watch::Sender<()>>;

/// Like `tokio::task::spawn_blocking`, for an outside call with a blocking client.
///
/// A call that passes its time limit is dropped, but no thread can be. With this function the call keeps its place among the
/// node's calls, and under its effect's limit on concurrency, until the closure has returned. It must be called by `call` or
/// `resolve` itself. Anywhere else it only spawns.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let running = BLOCKING.with_borrow_mut(|it| Some(it.as_mut()?.get_or_insert_default().subscribe()));
    tokio::task::spawn_blocking(move || {
        let _running = running;
        work()
    })
}

/// The closures that one call in a worker has given to [`spawn_blocking`].
#[derive(Default)]
pub struct BlockingWork(watch::Sender<()>);

impl BlockingWork {
    pub async fn watch<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        poll_fn(|context| {
            BLOCKING.set(Some(Some(self.0.clone())));
            let progress = call.as_mut().poll(context);
            BLOCKING.set(None);
            progress
        })
        .await
    }

    pub fn is_running(&self) -> bool {
        !self.0.is_closed()
    }

    pub async fn ended(&self) {
        self.0.closed().await;
    }
}

pub struct Attempt {
    stage: Stage,
    arrived: Instant,
    permit: Option<CallPermit>,
    blocking: Blocking,
    /// Set when the attempt is first found late: the blocking work that it had then.
    overdue: Option<Blocking>,
    /// The idempotency key of a call that can send heartbeats.
    key: Option<String>,
}

enum Stage {
    New(OutsideCall),
    Waiting(OutsideCall, Boxed<CallPermit>),
    Calling(Boxed<CallAnswer>),
    Over,
}

impl Attempt {
    pub fn new(call: OutsideCall, arrived: Instant) -> Attempt {
        Attempt { stage: Stage::New(call), arrived, permit: None, blocking: None, overdue: None, key: None }
    }

    /// Sets the `deadline` before any of the application's code runs. The time limit counts from the attempt's permit, so that a
    /// queue alone closes no call.
    pub fn poll(
        &mut self,
        (application, files): Shared,
        deadline: &OnceLock<Instant>,
        context: &mut Context,
    ) -> Poll<CallAnswer> {
        loop {
            let (call, permit) = match &mut self.stage {
                Stage::Calling(calling) => {
                    BLOCKING.set(Some(self.blocking.take()));
                    let progress = calling.as_mut().poll(context);
                    self.blocking = BLOCKING.take().flatten();
                    return progress;
                }
                Stage::New(call) => (call, None),
                Stage::Waiting(call, permit) => (call, Some(ready!(permit.as_mut().poll(context)))),
                Stage::Over => return Poll::Pending,
            };
            self.permit = permit.or_else(|| files.try_call_permit(call.effect));
            let (Stage::New(call) | Stage::Waiting(call, _)) = mem::replace(&mut self.stage, Stage::Over) else {
                unreachable!("the other stages have returned")
            };
            self.stage = if self.permit.is_some() {
                let now = Instant::now();
                _ = now.checked_add(call.time_limit).map(|end| deadline.set(end));
                self.key =
                    application.catalog().call_limits(call.effect).is_interruptible.then(|| call.idempotency_key());
                Stage::Calling(self.begin(call, (application, files), now))
            } else {
                let (queue, files, effect) = (application.code().call_queue(call.effect), files.clone(), call.effect);
                Stage::Waiting(call, Box::pin(async move { queue.during(files.call_permit(effect)).await }))
            };
        }
    }

    fn begin(&self, call: OutsideCall, (application, files): Shared, now: Instant) -> Boxed<CallAnswer> {
        let arrived = self.arrived;
        let is_late = move |call: &OutsideCall| call.begin_within.is_some_and(|left| arrived.elapsed() > left);
        if files.has_plenty(now) && !is_late(&call) {
            return Box::pin(application.code().call_outside(call));
        }
        let (application, files) = (application.clone(), files.clone());
        Box::pin(async move {
            let _room = application.code().call_queue(call.effect).during(files.room_for_call()).await;
            if is_late(&call) {
                return Ok(Err(Unclear::because("its deadline passed while it waited behind other calls")));
            }
            application.code().call_outside(call).await
        })
    }

    /// Whether the call has sent a heartbeat since this was last asked.
    pub fn take_heartbeat(&self, application: &Application) -> bool {
        self.key.as_ref().is_some_and(|key| application.code().open_calls.take_heartbeat(key))
    }

    /// For an attempt that is late: whether blocking work from before its deadline is still running. Later work does not count,
    /// or a call could put its end off for ever.
    pub fn has_overdue_work(&mut self) -> bool {
        self.overdue.get_or_insert_with(|| self.blocking.take()).as_ref().is_some_and(|running| !running.is_closed())
    }

    /// Drops the call's code. Gives a wait for its blocking work, if any is still running, and that then holds its permit.
    pub fn end(&mut self) -> Option<impl Future<Output = ()> + Send + use<>> {
        self.stage = Stage::Over;
        let permit = self.permit.take();
        let running = [self.overdue.take().flatten(), self.blocking.take()];
        running.iter().flatten().any(|running| !running.is_closed()).then_some(async move {
            for running in running.into_iter().flatten() {
                running.closed().await;
            }
            drop(permit);
        })
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }
}
