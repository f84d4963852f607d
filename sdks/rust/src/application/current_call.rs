//! What an interruptible effect's code can learn of the call that it is making, and what its host learns of that code.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::Poll,
};

use futures_util::task::AtomicWaker;
use rustc_hash::FxHashMap;

use super::Unclear;

thread_local! {
    /// That of the step whose function is being polled on this thread.
    static CURRENT: RefCell<Option<Call>> = const { RefCell::new(None) };
}

/// One attempt of a [`PlainStep`](super::PlainStep), or of another [interruptible](super::Idempotent::is_interruptible) effect.
/// Clone it to take it to another task or thread.
#[derive(Clone, Debug)]
pub struct Call(Arc<Attempt>);

#[derive(Debug, Default)]
struct Attempt {
    idempotency_key: String,
    /// Its future is to be dropped, or has been.
    is_cancelled: AtomicBool,
    /// It has passed its time limit. Its host may still wait for its blocking work.
    is_late: AtomicBool,
    has_seen_cancellation: AtomicBool,
    has_beaten: AtomicBool,
    waker: AtomicWaker,
}

/// The interruptible calls that are under way in this process, by their idempotency keys.
#[derive(Clone, Default)]
#[doc(hidden)]
pub struct OpenCalls(Arc<Mutex<FxHashMap<String, Call>>>);

/// Lists a call for as long as its future lives.
struct Listed(OpenCalls, Call);

/// Puts back what was current before, also after a panic.
struct Entered(Option<Call>);

impl Call {
    /// `None` outside such a step's function, and so in a task that the function has spawned.
    pub fn current() -> Option<Call> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// The same in every attempt of this step, and in no other step.
    pub fn idempotency_key(&self) -> &str {
        &self.0.idempotency_key
    }

    /// Whether the attempt should stop. Its future is then dropped, so this is for work on other threads. Once this has said so,
    /// the attempt's result is not taken.
    pub fn is_cancelled(&self) -> bool {
        let is_cancelled = self.0.is_cancelled.load(SeqCst) || self.0.is_late.load(SeqCst);
        self.0.has_seen_cancellation.fetch_or(is_cancelled, SeqCst);
        is_cancelled
    }

    /// Says that the attempt is getting on. If it has said so by the end of its time limit, it gets as long again.
    pub fn heartbeat(&self) {
        self.0.has_beaten.store(true, SeqCst);
    }
}

impl OpenCalls {
    /// Drops the call's code at its next poll, which is soon.
    pub fn interrupt(&self, key: &str) {
        let Some(Call(attempt)) = self.lock().get(key).cloned() else { return };
        attempt.is_cancelled.store(true, SeqCst);
        attempt.waker.wake();
    }

    /// For the end of a time limit: whether the call has sent a heartbeat since the last. If not, it is late from now on.
    pub fn take_heartbeat(&self, key: &str) -> bool {
        let Some(Call(attempt)) = self.lock().get(key).cloned() else { return false };
        let has_beaten = attempt.has_beaten.swap(false, SeqCst);
        !attempt.is_late.fetch_or(!has_beaten, SeqCst) && has_beaten
    }

    /// Runs one attempt, which is the current call whenever it is polled.
    pub(super) async fn run<T>(
        self,
        key: String,
        work: impl Future<Output = Result<T, Unclear>>,
    ) -> Result<T, Unclear> {
        let call = Call(Arc::new(Attempt { idempotency_key: key.clone(), ..Attempt::default() }));
        self.lock().insert(key, call.clone());
        let (_listed, mut work) = (Listed(self, call.clone()), pin!(work));
        poll_fn(|context| {
            call.0.waker.register(context.waker());
            if call.0.is_cancelled.load(SeqCst) {
                return Poll::Ready(Err(Unclear::because("its run has given the call up")));
            }
            let _entered = Entered(CURRENT.replace(Some(call.clone())));
            work.as_mut().poll(context).map(|answer| match call.0.has_seen_cancellation.load(SeqCst) {
                true => Err(Unclear::because("the call passed its time limit, and has stopped")),
                false => answer,
            })
        })
        .await
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<String, Call>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        let Listed(all, Call(attempt)) = self;
        attempt.is_cancelled.store(true, SeqCst);
        let mut all = all.lock();
        // A later attempt may have taken its place.
        if all.get(&attempt.idempotency_key).is_some_and(|listed| Arc::ptr_eq(&listed.0, attempt)) {
            all.remove(&attempt.idempotency_key);
        }
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}
