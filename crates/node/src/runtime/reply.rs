//! The sending half of a wait that an application may be polling.

use tidewater_protocol::door::Guarded;
use tokio::sync::oneshot;

/// Sending, or dropping it unsent, runs the waiter's waker, which may be the application's own code.
pub struct Sender<T>(Guarded<oneshot::Sender<T>>);

pub fn channel<T>() -> (Sender<T>, oneshot::Receiver<T>) {
    let (sender, receiver) = oneshot::channel();
    (Sender(Guarded::new(sender)), receiver)
}

impl<T> Sender<T> {
    /// The waiter may have gone.
    pub fn send(self, answer: T) {
        _ = self.0.consume(|sender| sender.send(answer));
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::Pin,
        sync::Arc,
        task::{Context, Wake, Waker},
    };

    use super::*;

    struct Grumpy;

    impl Wake for Grumpy {
        fn wake(self: Arc<Self>) {
            panic!("it was asleep");
        }
    }

    #[test]
    fn a_waiter_whose_waker_panics_does_not_harm_the_thread_that_answers_it_or_gives_up() {
        let waker = Waker::from(Arc::new(Grumpy));
        let [(answered, mut first), (abandoned, mut second)] = [channel::<u8>(), channel()];
        for waiter in [&mut first, &mut second] {
            assert!(Pin::new(waiter).poll(&mut Context::from_waker(&waker)).is_pending());
        }

        answered.send(7);
        drop(abandoned);
        assert_eq!(first.try_recv(), Ok(7));
    }
}
