//! A narrower bound, for a lane whose runs all wait in one long queue. It follows the wait of the quickest, as FAST
//! TCP's window follows its round trip.
//!
//! One queue can be kept short without its server ever being idle. But if waits differ, the queues are many and each is
//! often empty: only more runs keep them all busy, and fill their batches. So uneven waits are left to be long.

use super::lane::Round;
use crate::{MILLISECOND, Micros, SECOND};

/// The target for the least wait, against what it is with no queue, and against how much longer the mean is.
const TIMES_BASE: f32 = 1.5;
const TIMES_JITTER: f32 = 3.0;
const MOST_FOR_JITTER: f32 = (400 * MILLISECOND) as f32;
/// The share of its error that the size makes up in the time of one run. More would overshoot.
const GAIN: f32 = 0.5;
/// What all the homes' windows gain in that time between them. Each gets as much of it as any other,
/// which evens out their shares though their targets differ a little.
const GROWTH: f32 = 6.0;
/// A window that is further from its target gains nothing. If that is no queue's doing, it then shuts, and is dropped.
const NEAR: f32 = 0.15;
/// It must get this share done of what was done without it. It may fall behind that by so much time, and so many runs.
const LEAST_SHARE: f32 = 2.0 / 3.0;
const LEEWAY: f32 = (100 * MILLISECOND) as f32;
const LEEWAY_IN_RUNS: f32 = 16.0;
/// It is judged by what was measured before it opened, which may no longer be true, and which it keeps anyone from
/// measuring again. So it goes after this long, unless it shows anew that the queue is real.
const LONGEST_LIFE: Micros = 20 * SECOND;
/// For that it ends its life at twice its usual size, and in the last part even the quickest runs must take so much longer.
/// It cannot just go and come back: each would take the wait that the last had left for its base.
const TRIAL: Micros = 3 * SECOND;
const JUDGED_FOR: Micros = SECOND;
const TIMES_AS_LONG: f32 = 1.3;
const USUAL_ROUNDS: f32 = 32.0;
const LASTING: Micros = 3 * SECOND;

pub struct Window {
    size: f32,
    /// What the quickest runs take with no queue.
    base: f32,
    /// Runs done in a microsecond without it, and how many it has fallen behind its share of that.
    full_rate: f32,
    shortfall: f32,
    opened: Micros,
    renewed: Micros,
    /// Both swing, when the size is small.
    usual_size: f32,
    usual_least: f32,
    is_on_trial: bool,
    /// In the part of the trial that is judged.
    least_on_trial: Option<f32>,
}

fn target(base: f32, round: &Round) -> f32 {
    (TIMES_BASE * base.max(round.common)).max((TIMES_JITTER * (round.mean - round.least)).min(MOST_FOR_JITTER))
}

impl Window {
    /// For a lane that has a queue, and so is doing all that it can. `None` unless it would take two thirds off the wait.
    pub fn new(base: f32, rate: f32, round: &Round, now: Micros) -> Option<Window> {
        let target = target(base, round);
        let size = (rate * target * round.mean / round.least).max(1.0);
        (round.least > 3.0 * target).then_some(Window {
            size,
            base,
            full_rate: rate,
            shortfall: 0.0,
            opened: now,
            renewed: now,
            usual_size: size,
            usual_least: target,
            is_on_trial: false,
            least_on_trial: None,
        })
    }

    pub fn is_filled_by(&self, under_way: usize) -> bool {
        under_way as f32 >= self.size
    }

    /// Whether it gets less done than no window did. Then what it took for a queue was something else.
    pub fn is_harmful(&self) -> bool {
        self.shortfall > self.full_rate * LEEWAY + LEEWAY_IN_RUNS
    }

    /// No round has that run, but it is work done all the same.
    pub fn count_stranded_end(&mut self) {
        self.shortfall -= 1.0;
    }

    /// A wrong one is dropped sooner, and a burst is gone.
    pub fn has_lasted(&self, now: Micros) -> bool {
        now - self.opened >= LASTING
    }

    /// Gives it another life, if this one is over and it has passed its trial.
    pub fn is_stale(&mut self, now: Micros) -> bool {
        let is_over = |window: &Window| now - window.renewed >= LONGEST_LIFE;
        if is_over(self) && self.least_on_trial.take().is_some_and(|least| least > TIMES_AS_LONG * self.usual_least) {
            (self.size, self.renewed, self.is_on_trial) = (self.usual_size, now, false);
        }
        is_over(self)
    }

    /// Says whether the trial is on.
    fn try_out(&mut self, least: f32, now: Micros) -> bool {
        let left = (self.renewed + LONGEST_LIFE).saturating_sub(now);
        if left > TRIAL {
            self.usual_size += (self.size - self.usual_size) / USUAL_ROUNDS;
            self.usual_least += (least - self.usual_least) / USUAL_ROUNDS;
        } else if !std::mem::replace(&mut self.is_on_trial, true) {
            self.size = 2.0 * self.usual_size.ceil();
        } else if left <= JUDGED_FOR {
            self.least_on_trial = Some(self.least_on_trial.map_or(least, |before| before.min(least)));
        }
        self.is_on_trial
    }

    pub fn adjust(&mut self, round: &Round, under_way: usize, homes: usize, now: Micros) {
        let due = if round.was_full { LEAST_SHARE * self.full_rate * round.span } else { 0.0 };
        self.shortfall = (self.shortfall + due - round.count).max(0.0);
        self.base = self.base.min(round.least);
        if self.try_out(round.least, now) {
            return;
        }
        let target = target(self.base, round);
        let error = (target - round.least) / target.max(round.least);
        let change = GAIN * error * self.size + if error > -NEAR { GROWTH / homes as f32 } else { 0.0 };
        // It shrinks only once it has drained, and grows only if it is used.
        let is_binding =
            if change < 0.0 { under_way as f32 <= self.size + 1.0 } else { self.is_filled_by(2 * under_way + 2) };
        if is_binding {
            self.size = (self.size + change * (round.span / round.mean).min(1.0)).max(1.0);
        }
    }
}
