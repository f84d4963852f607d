//! The queue in front of an HTTP thread. No home can see it, so the thread itself refuses workflows when it is behind.
//!
//! As in CoDel, a queue that empties now and then is a burst, and is left alone.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

/// On a crowded core a thread that keeps up may wait half of this for its turn.
const TARGET: Duration = Duration::from_millis(200);
/// For the replies that a stall has held back.
const WAIT_OUT: Duration = Duration::from_secs(1);
/// An overload is not over until the queue has been short for this long, which outlasts the pause before a retry.
const LINGER: Duration = Duration::from_secs(2);

thread_local! {
    static QUEUE: Cell<RunQueue> = Cell::default();
    static IS_PROBING: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Default)]
struct RunQueue {
    long_since: Option<Instant>,
    overloaded_until: Option<Instant>,
    is_behind: bool,
}

/// Whether this thread should take on nothing new.
pub fn is_behind() -> bool {
    QUEUE.get().is_behind
}

/// Sends a task through this thread's queue to time it, and another for as long as the last was late.
pub fn probe() {
    if IS_PROBING.replace(true) {
        return;
    }
    let queued = Instant::now();
    tokio::spawn(async move {
        let now = Instant::now();
        QUEUE.set(QUEUE.get().after(now - queued, now));
        IS_PROBING.set(false);
        if now - queued > TARGET {
            probe();
        }
    });
}

impl RunQueue {
    fn after(self, wait: Duration, now: Instant) -> RunQueue {
        let long_since = self.long_since.or(Some(now)).filter(|_| wait > TARGET);
        let is_overloaded = self.overloaded_until.is_some_and(|until| now < until);
        let is_behind = long_since.is_some_and(|since| is_overloaded || now - since >= WAIT_OUT);
        RunQueue { long_since, is_behind, overloaded_until: is_behind.then(|| now + LINGER).or(self.overloaded_until) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_waited_out_but_once_a_queue_has_stood_for_a_second_none_is_let_form_again() {
        let (mut queue, mut now) = (RunQueue::default(), Instant::now());
        let mut is_behind_after = |probes: u32, millis| {
            for _ in 0..probes {
                now += Duration::from_millis(millis);
                queue = queue.after(Duration::from_millis(millis), now);
            }
            queue.is_behind
        };
        assert!(!is_behind_after(4, 250) && !is_behind_after(1, 1));
        assert!(!is_behind_after(4, 250));
        assert!(is_behind_after(1, 250));

        assert!(!is_behind_after(1, 1));
        assert!(is_behind_after(1, 210));
        assert!(!is_behind_after(2_000, 1) && !is_behind_after(1, 210));
        assert!(!is_behind_after(20, 190));
    }
}
