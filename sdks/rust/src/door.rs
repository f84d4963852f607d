//! The one way into an application's code, so that a panic there harms only its own run or request.
//!
//! That code is more than its handlers: it is every `Serialize`, `Deserialize`, `PartialEq`, `Drop`, future and waker that it
//! brings. So whatever the runtime keeps of an application's, it keeps [`Guarded`], which has no other way in.
//!
//! A panic in a *use* comes out as a [`Failure`]. A panic in a *drop* is only printed: the work that the value belonged
//! to is done or given up by then, and when the runtime lets go of something must not decide any outcome.

use std::{
    any::Any,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    pin::Pin,
    task::{Context, Poll, ready},
};

use crate::Failure;

#[cfg(panic = "abort")]
compile_error!(
    "with `panic = \"abort\"`, one panicking handler would end every replica of its shard; remove that setting"
);

/// Runs code that may reach the application's. What it was changing when it panicked must not be used again.
pub fn enter<T>(code: impl FnOnce() -> T) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(code)).map_err(explain)
}

#[cold]
fn explain(panic: Box<dyn Any + Send>) -> Failure {
    let text = panic.downcast_ref::<&str>().copied().or_else(|| panic.downcast_ref::<String>().map(String::as_str));
    let failure = match panic.downcast_ref() {
        Some(PassedOn(failure)) => Failure::clone(failure),
        None => Failure::defect(format!("panicked: {}", text.unwrap_or("no message"))),
    };
    // The payload is the application's too, and so would be that of a panic in its `Drop`, and so on without end.
    catch_unwind(AssertUnwindSafe(|| drop(panic))).unwrap_or_else(std::mem::forget);
    failure
}

struct PassedOn(Failure);

/// Goes on with a panic that was caught part of the way out, as far as the next [`enter`].
pub fn pass_on<T>(panic: Failure) -> T {
    resume_unwind(Box::new(PassedOn(panic)))
}

pin_project_lite::pin_project! {
    /// A closure, future, waker or value of the application's.
    ///
    /// Each is dropped under a guard of its own, because a panic that escapes a drop while another is unwinding aborts
    /// the process.
    pub struct Guarded<T> {
        // `None` once it has been dropped or handed over.
        #[pin]
        inner: Option<T>,
    }

    impl<T> PinnedDrop for Guarded<T> {
        fn drop(this: Pin<&mut Self>) {
            this.discard();
        }
    }
}

impl<T> Guarded<T> {
    pub fn new(inner: T) -> Guarded<T> {
        Guarded { inner: Some(inner) }
    }

    /// A place for a value, which must be [filled](Self::fill) before any other use.
    #[inline]
    pub(crate) fn empty() -> Guarded<T> {
        Guarded { inner: None }
    }

    #[inline]
    pub(crate) fn fill(&mut self, inner: T) {
        self.inner.get_or_insert(inner);
    }

    /// Hands the value to the application's code.
    #[inline]
    pub(crate) fn take(&mut self) -> T {
        self.inner.take().expect("it has not been dropped")
    }

    pub fn with<R>(&self, code: impl FnOnce(&T) -> R) -> Result<R, Failure> {
        enter(|| code(self.inner.as_ref().expect("it has not been dropped")))
    }

    pub fn consume<R>(mut self, code: impl FnOnce(T) -> R) -> Result<R, Failure> {
        enter(|| code(self.inner.take().expect("it has not been dropped")))
    }

    fn discard(self: Pin<&mut Self>) {
        if self.inner.is_some() {
            _ = enter(|| self.project().inner.set(None));
        }
    }
}

impl<F: Future> Future for Guarded<F> {
    type Output = Result<F::Output, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let future = self.as_mut().project().inner.as_pin_mut().expect("a future is not polled after its end");
        let ending = match enter(|| future.poll(context)) {
            Ok(polled) => Ok(ready!(polled)),
            Err(panic) => Err(panic),
        };
        self.discard();
        Poll::Ready(ending)
    }
}
