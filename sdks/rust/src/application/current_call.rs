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
    is_cancelled: AtomicBool,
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

    /// Whether nobody waits for this attempt any more. Its future is then dropped, so this is for work on other threads.
    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(SeqCst)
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

    /// Whether the call has sent a heartbeat since this was last asked.
    pub fn take_heartbeat(&self, key: &str) -> bool {
        self.lock().get(key).is_some_and(|call| call.0.has_beaten.swap(false, SeqCst))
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
            if call.is_cancelled() {
                return Poll::Ready(Err(Unclear::because("its run has given the call up")));
            }
            let _entered = Entered(CURRENT.replace(Some(call.clone())));
            work.as_mut().poll(context)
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
