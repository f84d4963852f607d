//! A share of one core, for which futures take turns.

use std::{cell::Cell, future::poll_fn, pin::pin, task::Poll, time::Duration};

use nix::time::ClockId;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

/// It takes this many seconds to earn one of CPU time.
pub const PRICE: u32 = 10;
/// What can be saved up: enough for a full room of honest handshakes, all begun before the first ends.
pub const BURST: Duration = Duration::from_secs(1);

thread_local! {
    /// The thread's CPU time at the end of the last turn. What passes between turns, such as closing sockets, is charged
    /// to the next.
    static CHARGED_UNTIL: Cell<Duration> = Cell::new(cpu_time());
    /// For how long the thread's budgets have held work back.
    #[cfg(test)]
    static WITHHELD: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub struct Budget {
    /// First come, first served, and only the first waits for the clock.
    turn: tokio::sync::Mutex<()>,
    /// When all that has been spent will have been earned again.
    full_at: Mutex<Instant>,
    ran_out: Notify,
}

impl Budget {
    pub fn new() -> Budget {
        Budget { turn: Default::default(), full_at: Mutex::new(Instant::now()), ran_out: Notify::new() }
    }

    /// Polls `work` only while there is time left, and adds what that takes to `spent`.
    pub async fn run<F: Future>(&self, work: F, spent: &mut Duration) -> F::Output {
        let mut work = pin!(work);
        loop {
            let turn = self.turn.lock().await;
            // Whoever was turned out in the last turn gives its memory back before anyone takes more.
            tokio::task::yield_now().await;
            if let Some(until) = self.spent_until() {
                self.ran_out.notify_waiters();
                #[cfg(test)]
                WITHHELD.set(WITHHELD.get() + (until - Instant::now()));
                sleep_until(until).await;
            }
            let began = CHARGED_UNTIL.get();
            let polled = poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await;
            CHARGED_UNTIL.set(cpu_time());
            *spent += self.charge(CHARGED_UNTIL.get() - began);
            drop(turn);
            match polled {
                Poll::Ready(output) => return output,
                Poll::Pending => until_woken().await,
            }
        }
    }

    /// If no time is left, when there will be some.
    pub fn spent_until(&self) -> Option<Instant> {
        self.full_at.lock().checked_sub(BURST * PRICE).filter(|&until| until > Instant::now())
    }

    /// Returns when some work next has to wait for time.
    pub async fn ran_out(&self) {
        self.ran_out.notified().await
    }

    pub fn refund(&self, time: Duration) {
        let mut full_at = self.full_at.lock();
        *full_at = full_at.checked_sub(time * PRICE).unwrap_or_else(Instant::now);
    }

    fn charge(&self, time: Duration) -> Duration {
        let mut full_at = self.full_at.lock();
        *full_at = Instant::now().max(*full_at) + time * PRICE;
        time
    }
}

/// Not the wall's, or a busy host would use up the budget.
pub fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has a clock").into()
}

/// How long this thread's work would have taken so far on a core of its own.
#[cfg(test)]
pub fn time_taken() -> Duration {
    cpu_time() + WITHHELD.get()
}

/// The work has been given this task's waker already.
async fn until_woken() {
    let mut has_waited = false;
    poll_fn(|_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }).await
}
