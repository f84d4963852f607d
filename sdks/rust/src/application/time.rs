//! Recorded time and randomness, and durable timers.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::FutureExt;

use super::{Awaitable, Failure, Flow, Occurrence};
use crate::WallTime;

/// Counts the random numbers that linked code asks for. A replay hands them out in order, so one more or one fewer would give
/// the code other values than those that it has used.
#[derive(Default)]
pub(super) struct Draws {
    asked: u32,
    /// Zero also in a journal from before draws were counted.
    journaled: u32,
}

impl Draws {
    /// Before a replay.
    pub fn expect(&mut self, line: &Occurrence) {
        if let Occurrence::Drew { count } = line {
            self.journaled = *count;
        }
    }

    pub fn end_replay(&self) -> Result<(), String> {
        if self.journaled == 0 || self.journaled == self.asked {
            return Ok(());
        }
        Err(other_draws(self.journaled.into(), self.asked.into()))
    }

    /// The line that the journal lacks.
    pub fn take_news(&mut self) -> Option<Occurrence> {
        let is_news = std::mem::replace(&mut self.journaled, self.asked) != self.asked;
        is_news.then_some(Occurrence::Drew { count: self.asked })
    }
}

/// Why a run pauses whose replay draws another number of random values.
pub(super) fn other_draws(journaled: u64, replayed: u64) -> String {
    let now = if journaled == replayed { "draws them in other ways".into() } else { format!("draws {replayed}") };
    format!(
        "it had drawn {journaled} random values, but its code now {now}, which could change one that it has used; \
         put the change behind a patch"
    )
}

impl Flow {
    /// The wall clock of the machine that runs this workflow, recorded so that a replay sees the same. It never goes
    /// back within a run, whatever the clocks do.
    pub async fn now(&self) -> SystemTime {
        // In a worker, each activation has brought the time already.
        let time =
            if self.is_in_worker() { self.begin_wait().map(|()| 0).await } else { self.record(Awaitable::Time).await };
        UNIX_EPOCH + Duration::from_micros(self.reach(time))
    }

    /// A random number, recorded so that a replay sees the same. It is not fit for secrets. To add or remove a draw needs a
    /// [patch](Self::patched), as it does for a step.
    pub async fn random(&self) -> u64 {
        if self.is_in_worker() {
            let number = self.draw().await;
            self.commands().tell_of_draws();
            return number;
        }
        self.exchange().draws.asked += 1;
        self.draw().await
    }

    /// A random number for the runtime's own use.
    pub(super) async fn draw(&self) -> u64 {
        if self.is_in_worker() {
            return self.begin_wait().map(|()| self.commands().draw()).await;
        }
        self.record(Awaitable::Random).await
    }

    /// Waits, through any number of restarts. It fails only if the workflow is cancelled.
    pub async fn sleep(&self, span: Duration) -> Result<(), Failure> {
        self.begin_wait().await;
        self.check_cancelled()?;
        let longest = Duration::from_micros(WallTime::MAX);
        self.sleep_until(self.now().await + span.min(longest)).await
    }

    /// Like [`sleep`](Self::sleep), until the wall clock shows `time`.
    pub async fn sleep_until(&self, time: SystemTime) -> Result<(), Failure> {
        let time = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros().try_into().unwrap_or(WallTime::MAX);
        if self.is_in_worker() {
            return Box::pin(self.ask_for_alarm(time)).await;
        }
        self.reach(self.awaitable(Awaitable::Alarm(time), |_, granted| granted).await?);
        Ok(())
    }

    /// A sleep of the runtime's own, which neither a cancellation nor a limit ends.
    pub(super) async fn pause_regardless(&self, span: Duration) {
        let flow = self.shielded();
        let now = flow.wait_in_inbox(Awaitable::Time, |_, granted| granted).await.unwrap_or_default();
        _ = flow
            .wait_in_inbox(Awaitable::Alarm(now.saturating_add(span.as_micros() as u64)), |_, granted| granted)
            .await;
    }

    /// Unlike [`now`](Self::now), it comes back with a clock that was set too far ahead.
    pub(super) async fn clock(&self) -> WallTime {
        self.record(Awaitable::Time).await
    }

    async fn record(&self, awaitable: Awaitable) -> u64 {
        self.shielded().awaitable(awaitable, |_, granted| granted).await.expect("a shielded wait cannot fail")
    }

    pub(super) fn reach(&self, time: WallTime) -> WallTime {
        let latest = &mut self.exchange().inbox.latest;
        *latest = time.max(*latest);
        *latest
    }
}
