//! What a plain step's function can learn of the call that it is making, without a parameter for that.

use std::{cell::RefCell, future::poll_fn, pin::pin, sync::Arc};

thread_local! {
    /// That of the step whose function is being polled on this thread.
    static CURRENT: RefCell<Option<Call>> = const { RefCell::new(None) };
}

/// One attempt of a [`PlainStep`](super::PlainStep). Clone it to take it to another task or thread.
#[derive(Clone, Debug)]
pub struct Call(Arc<Attempt>);

#[derive(Debug)]
struct Attempt {
    idempotency_key: String,
}

/// Puts back what was current before, also after a panic.
struct Entered(Option<Call>);

impl Call {
    pub(super) fn new(idempotency_key: String) -> Call {
        Call(Arc::new(Attempt { idempotency_key }))
    }

    /// `None` outside a plain step's function, and so in a task that the function has spawned.
    pub fn current() -> Option<Call> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// The same in every attempt of this step, and in no other step.
    pub fn idempotency_key(&self) -> &str {
        &self.0.idempotency_key
    }

    /// Makes this the current call whenever the work is polled.
    pub(super) async fn during<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let _entered = Entered(CURRENT.replace(Some(self.clone())));
            work.as_mut().poll(context)
        })
        .await
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}
