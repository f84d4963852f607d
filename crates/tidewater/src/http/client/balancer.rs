//! Spreads a client's requests over the ingresses, and keeps them away from one that is unfit or silent.
//!
//! It is round-robin with outlier ejection. A wait alone proves nothing, since a workflow may take long and the client may
//! itself have stalled. So an ingress is silent only if it ignores a probe that another one answers. Leaving it is paid
//! for from a retry budget, so that the repeats cannot overload the other ingresses.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

/// An ingress is probed after so long without an answer, and then has as long again.
const QUIET: Duration = Duration::from_millis(50);
/// A try that has waited long looks ever more seldom, down to this.
const LONGEST_BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const BETWEEN_TRIALS: Duration = Duration::from_millis(250);
/// In the budget's unit, which is what one answer earns.
const PRICE_OF_LEAVING: usize = 5;
const FIRST_BUDGET: usize = 100 * PRICE_OF_LEAVING;
const LARGEST_BUDGET: usize = 10_000 * PRICE_OF_LEAVING;

/// Chooses among ingresses, which it knows by their numbers.
pub struct Balancer {
    ingresses: Vec<Standing>,
    turn: AtomicUsize,
    budget: AtomicUsize,
    began: Instant,
}

/// Times are in microseconds since the balancer began.
#[derive(Default)]
struct Standing {
    heard: AtomicU64,
    /// When it may next be tried. Zero unless it is suspect.
    next_trial: AtomicU64,
    /// When a probe last found it silent. The lock is held for the length of a probe.
    found_silent: Mutex<u64>,
}

impl Balancer {
    /// For so many ingresses.
    pub fn new(ingresses: usize) -> Balancer {
        let ingresses = (0..ingresses).map(|_| Standing::default()).collect();
        Balancer { ingresses, turn: AtomicUsize::new(0), budget: AtomicUsize::new(FIRST_BUDGET), began: Instant::now() }
    }

    /// The next ingress in turn that is not suspect.
    pub fn pick(&self) -> usize {
        let count = self.ingresses.len();
        let first = self.turn.fetch_add(1, Relaxed) % count;
        let others = (1..count).map(|_| self.turn.fetch_add(1, Relaxed) % count);
        std::iter::once(first).chain(others).find(|&ingress| self.may_try(ingress)).unwrap_or(self.pick_after(first))
    }

    /// For a request that has just failed at this ingress: the first after it that is not suspect, or else the very next.
    pub fn pick_after(&self, ingress: usize) -> usize {
        let count = self.ingresses.len();
        let mut others = (1..count).map(|step| (ingress + step) % count);
        others.find(|&other| self.ingresses[other].next_trial.load(Relaxed) == 0).unwrap_or((ingress + 1) % count)
    }

    /// Whether a request may go there. A suspect ingress gets one now and then, as a trial.
    pub fn may_try(&self, ingress: usize) -> bool {
        let next_trial = &self.ingresses[ingress].next_trial;
        let due = next_trial.load(Relaxed);
        let take_trial = || next_trial.compare_exchange(due, self.now() + micros(BETWEEN_TRIALS), Relaxed, Relaxed);
        due == 0 || (due <= self.now() && take_trial().is_ok())
    }

    /// The ingress has answered, and not with the advice to go elsewhere.
    pub fn note_answer(&self, ingress: usize) {
        self.hear(ingress);
        _ = self.budget.fetch_update(Relaxed, Relaxed, |budget| (budget < LARGEST_BUDGET).then_some(budget + 1));
    }

    /// The ingress cannot be reached, or has sent a request elsewhere.
    pub fn suspect(&self, ingress: usize) {
        self.ingresses[ingress].next_trial.store(self.now() + micros(BETWEEN_TRIALS), Relaxed);
    }

    /// Ends when a try that has just been sent to this ingress should leave it. A `probe` says whether it was answered.
    pub async fn await_silence<Probe: Future<Output = bool>>(&self, ingress: usize, probe: impl Fn(usize) -> Probe) {
        let sent = self.now();
        loop {
            let age = Duration::from_micros(self.now() - sent);
            sleep((age / 4).clamp(QUIET, LONGEST_BETWEEN_LOOKS)).await;
            let pay = || self.budget.fetch_update(Relaxed, Relaxed, |budget| budget.checked_sub(PRICE_OF_LEAVING));
            // Boxed, so that a try does not carry the room for probes.
            if self.is_quiet(ingress) && Box::pin(self.is_silent(ingress, sent, &probe)).await && pay().is_ok() {
                return;
            }
        }
    }

    fn is_quiet(&self, ingress: usize) -> bool {
        let heard = self.ingresses[ingress].heard.load(Relaxed);
        self.ingresses.len() > 1 && self.now() >= heard + micros(QUIET)
    }

    async fn is_silent<Probe: Future<Output = bool>>(
        &self,
        ingress: usize,
        sent: u64,
        probe: &impl Fn(usize) -> Probe,
    ) -> bool {
        let standing = &self.ingresses[ingress];
        let mut found_silent = standing.found_silent.lock().await;
        if *found_silent > sent.max(standing.heard.load(Relaxed)) {
            return true;
        } else if !self.is_quiet(ingress) {
            return false;
        }
        let (mut own, other) = (pin!(probe(ingress)), self.pick_after(ingress));
        let is_answered = tokio::select! {
            biased;
            is_answered = &mut own => is_answered,
            is_other_answered = probe(other) => {
                if !is_other_answered {
                    self.suspect(other);
                    return false;
                }
                timeout(QUIET, own).await.unwrap_or(false)
            }
        };
        if is_answered {
            self.hear(ingress);
        } else if self.is_quiet(ingress) {
            *found_silent = self.now();
            self.suspect(ingress);
            return true;
        }
        false
    }

    fn hear(&self, ingress: usize) {
        self.ingresses[ingress].heard.store(self.now(), Relaxed);
        self.ingresses[ingress].next_trial.store(0, Relaxed);
    }

    fn now(&self) -> u64 {
        micros(self.began.elapsed())
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    const NEVER: u64 = 3_600_000;

    /// After how many milliseconds a try leaves ingress 0, if within a minute. Probes take the given milliseconds.
    async fn leaves_after(balancer: &Balancer, probe_times: &[u64]) -> Option<u128> {
        let began = Instant::now();
        let probe = |ingress: usize| async move {
            sleep(Duration::from_millis(probe_times[ingress])).await;
            true
        };
        timeout(Duration::from_secs(60), balancer.await_silence(0, probe)).await.ok()?;
        Some(began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_ingress_is_left_after_100_ms_and_then_gets_only_trials_until_it_answers() {
        let balancer = Balancer::new(3);
        let shares = || {
            let mut shares = [0; 3];
            (0..300).for_each(|_| shares[balancer.pick()] += 1);
            shares
        };
        assert_eq!(shares(), [100, 100, 100]);

        assert_eq!(leaves_after(&balancer, &[NEVER, 1, 1]).await, Some(101));
        assert_eq!(shares(), [0, 150, 150]);
        sleep(BETWEEN_TRIALS).await;
        assert_eq!(shares()[0], 1);
        balancer.note_answer(0);
        assert_eq!(shares(), [100, 100, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_try_stays_for_a_long_workflow_at_a_distance_and_when_no_other_ingress_answers() {
        for probe_times in [&[1, 1][..], &[300, 290], &[NEVER, NEVER], &[NEVER]] {
            assert_eq!(leaves_after(&Balancer::new(probe_times.len()), probe_times).await, None, "{probe_times:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_more_tries_leave_than_the_budget_pays_for() {
        let balancer = Balancer::new(2);
        (0..1_000).for_each(|_| balancer.note_answer(1));
        let tries = join_all((0..1_000).map(|_| leaves_after(&balancer, &[NEVER, 1]))).await;
        assert_eq!(tries.iter().flatten().count(), 100 + 200);
    }
}
