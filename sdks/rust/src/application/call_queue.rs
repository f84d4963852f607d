//! Calls that wait inside this process, with nothing sent. A crash would close them all, so few are let in.
//!
//! Nothing here bears on safety: a queue only makes a shard put off its next intents.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// A few keep the outside busy while the next intents are saved, and one that is stuck must not hold up the rest.
const MOST_QUEUED: usize = 16;
/// For a worker that has no call past its queue. A crash of one node closes the queues of all its workers.
const MOST_QUEUED_AT_A_STANDSTILL: usize = 4;

thread_local! {
    /// That of the effect whose outside is running on this thread.
    static CURRENT: RefCell<Option<CallQueue>> = const { RefCell::new(None) };
}

/// Marks a wait in an [`Outside`](crate::Outside) during which nothing of its call has been sent, such as one for a
/// place in a pool or for a server that refuses connections. While 16 of a node's calls of one effect wait so, its
/// further steps wait with no intent logged, where a crash costs them nothing.
///
/// It must be awaited by `call` or `resolve` itself. Anywhere else, as in a spawned task, it only waits.
pub async fn queued<T>(wait: impl Future<Output = T>) -> T {
    CURRENT.with_borrow(Clone::clone).unwrap_or_default().during(wait).await
}

pub(super) fn is_in_call() -> bool {
    CURRENT.with_borrow(Option::is_some)
}

/// How many of one effect's calls are queued.
#[derive(Clone, Default)]
pub struct CallQueue(Option<Arc<AtomicUsize>>);

struct Place<'a>(&'a AtomicUsize);

/// Puts back what was current before, also after a panic.
pub(super) struct Entered(Option<CallQueue>);

impl CallQueue {
    /// The default one counts nothing.
    pub(super) fn counting() -> CallQueue {
        CallQueue(Some(Arc::default()))
    }

    pub(crate) fn is_long(&self) -> bool {
        self.0.as_ref().is_some_and(|length| length.load(Relaxed) >= MOST_QUEUED)
    }

    /// Whether several calls are queued, and they are all that the process has open.
    pub(crate) fn is_at_a_standstill(&self, open_calls: usize) -> bool {
        let least = open_calls.max(MOST_QUEUED_AT_A_STANDSTILL);
        self.0.as_ref().is_some_and(|length| length.load(Relaxed) >= least)
    }

    /// Counts one call, unless its wait is over at once.
    pub async fn during<T>(&self, wait: impl Future<Output = T>) -> T {
        let (mut wait, mut place) = (pin!(wait), None);
        poll_fn(|context| {
            let progress = wait.as_mut().poll(context);
            if progress.is_pending() && place.is_none() {
                place = self.0.as_deref().map(Place::take);
            }
            progress
        })
        .await
    }

    pub(super) fn enter(&self) -> Entered {
        Entered(CURRENT.replace(Some(self.clone())))
    }
}

impl Place<'_> {
    fn take(length: &AtomicUsize) -> Place<'_> {
        length.fetch_add(1, Relaxed);
        Place(length)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}
