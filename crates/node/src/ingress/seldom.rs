//! Spares a task the polling of a future that is seldom woken.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

struct Relay {
    task: Waker,
    is_woken: AtomicBool,
}

/// Polls `future` only after it has been woken, or has moved to another task. Otherwise a poll is one load.
pub async fn seldom<F: Future>(future: F) -> F::Output {
    let (mut future, mut relay) = (pin!(future), None::<Arc<Relay>>);
    poll_fn(|context| {
        relay.take_if(|relay| !relay.task.will_wake(context.waker()));
        let relay =
            relay.get_or_insert_with(|| Arc::new(Relay { task: context.waker().clone(), is_woken: true.into() }));
        if !relay.is_woken.load(SeqCst) {
            return Poll::Pending;
        }
        relay.is_woken.store(false, SeqCst);
        future.as_mut().poll(&mut Context::from_waker(&relay.clone().into()))
    })
    .await
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        self.task.wake_by_ref();
    }
}
