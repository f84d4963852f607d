//! What a home's runs show of one shard: how many get done, how long they take, and whether a queue is growing.
//!
//! A long wait proves nothing, since it may be distance, jitter, a stall or a slow outside. Those come as a step, and
//! then stay level or fall. Only a queue keeps rising. As in CoDel, the quickest run of each round is what counts, so a
//! shard is not blamed for runs that go on to wait somewhere else.

use super::window::Window;
use crate::{MILLISECOND, Micros, SECOND, context::Environment};

const LEAST_ROUND: Micros = 50 * MILLISECOND;
const LEAST_SAMPLES: u32 = 4;
/// How far the quickest runs must have fallen behind, in at least so many rounds, to show a queue.
const QUEUE: Micros = 180 * MILLISECOND;
const RISES: u64 = 3;
/// How long a longer wait must last to become the usual one.
const USUAL_AFTER: Micros = 5 * SECOND;
/// It outlasts the pause before a client's retry.
const OPENS_AFTER: Micros = 2 * SECOND;

/// The least is that of a run which went all the way, if any did.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sample {
    pub has_turned_back: bool,
    pub took: Micros,
}

#[derive(Default)]
pub struct Lane {
    pub under_way: usize,
    pub refuses_until: Micros,
    /// When a chain last came back through it, and whether a later one has become overdue.
    pub heard: Micros,
    pub is_silent: bool,
    next_probe: Micros,
    /// Of the last round.
    pub least: Micros,
    /// That, less what all lanes have in common, and how far it has been rising.
    own_least: i64,
    rise: Micros,
    /// Runs done in a microsecond, lately.
    rate: f32,
    /// The highest of those, which fades.
    best_rate: f32,
    mean: f32,
    /// What a run takes when there is no queue.
    usual: Option<f32>,
    round: Round,
    window: Option<Window>,
    last_full: Micros,
}

#[derive(Default)]
struct Round {
    began: Micros,
    count: u32,
    sum: Micros,
    least: Option<Sample>,
}

impl Lane {
    pub fn is_full(&mut self, now: Micros) -> bool {
        let is_full = self.window.as_ref().is_some_and(|window| window.is_filled_by(self.under_way));
        self.last_full = if is_full { now } else { self.last_full };
        is_full
    }

    /// Says whether the lane is without a window.
    pub fn open_if_unused(&mut self, now: Micros) -> bool {
        self.window.take_if(|_| now - self.last_full >= OPENS_AFTER);
        self.window.is_none()
    }

    /// Whether it is time for one more run to find out if a silent shard is back.
    pub fn take_probe(&mut self, env: &Environment) -> bool {
        let is_due = env.now >= self.next_probe;
        self.next_probe = if is_due { env.now + env.settings.resend_after() } else { self.next_probe };
        is_due
    }

    pub fn debug(&self, home: crate::ShardId, limited: usize, ramp: usize, now: Micros) {
        if self.round.count == 0 {
            eprintln!(
                "DBG {} t={} uw={} rate={:.0} best={:.0} least={} mean={:.0} usual={:.0} rise={} lim={limited} ramp={ramp} refusing={} {:?}",
                home.0,
                now / 1000,
                self.under_way,
                self.rate * 1e6,
                self.best_rate * 1e6,
                self.least / 1000,
                self.mean / 1e3,
                self.usual.unwrap_or(0.0) / 1e3,
                self.rise / 1000,
                self.refuses_until > now,
                self.window
            );
        }
    }

    /// Counts a run that has left. Says whether that showed a queue.
    pub fn add(&mut self, sample: Sample, common: Micros, now: Micros) -> bool {
        let round = &mut self.round;
        let least = round.least.map_or(sample, |least| least.min(sample));
        (round.count, round.sum, round.least) = (round.count + 1, round.sum + sample.took, Some(least));
        if round.count < LEAST_SAMPLES || now - round.began < LEAST_ROUND {
            return false;
        }
        let Round { began, count, sum, .. } = std::mem::replace(round, Round { began: now, ..Round::default() });
        let (span, mean) = ((now - began) as f32, sum as f32 / count as f32);
        self.rate += (count as f32 / span - self.rate) / 4.0;
        self.best_rate =
            self.rate.max(self.best_rate * (1.0 - knob!("TW_FADE", 0.3) * (span / SECOND as f32).min(1.0)));
        self.mean = mean;

        let usual = self.usual.get_or_insert(mean);
        let (queue, own_least) =
            ((knob!("TW_QUEUE", QUEUE as f32) as Micros).max(*usual as Micros), least.took as i64 - common as i64);
        let change = own_least - std::mem::replace(&mut self.own_least, own_least);
        self.rise = self.rise.saturating_add_signed(change.min((queue / RISES) as i64));
        self.least = least.took;
        if mean < *usual {
            *usual += (mean - *usual) / 4.0;
        } else if self.window.is_none() && self.rise <= queue / RISES {
            *usual += (mean - *usual) * (span / USUAL_AFTER as f32).min(1.0);
        }

        let has_queue = self.rise > queue;
        if has_queue {
            (self.window, self.rise, self.last_full) = (Some(Window::new(self.best_rate, *usual)), 0, now);
        } else if let Some(window) = &mut self.window {
            window.adjust(self.rate, (least.took as f32, mean), *usual, span, self.under_way);
        }
        has_queue
    }
}
