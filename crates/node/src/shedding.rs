//! Refusing new workflows at the ingress, before they cost another thread or node anything.
//!
//! In an overload most requests are refused, some several times. Taken to their homes and back, they would use up the
//! processor that the admitted need. So while a home is saturated, it is sent only twice what it has been taking: the
//! "adaptive throttling" of Beyer and others, *Site Reliability Engineering*, chapter 21. The home still decides how
//! much gets in.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::{Response, ShardId, Unavailable};

const SENT_FOR_EACH_TAKEN: f32 = 2.0;
/// So many go through whatever was taken, to find out when that changes.
const PROBES: f32 = 4.0;
const HALF_LIFE: Duration = Duration::from_millis(250);
/// A home that has refused nothing for this long is sent everything again.
const LINGER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Shedding {
    /// It spares a request the lock and the clock.
    is_any_saturated: AtomicBool,
    saturated: Mutex<FxHashMap<ShardId, Home>>,
}

struct Home {
    asked: f32,
    taken: f32,
    /// Requests that may be sent on. Each that is asked adds the share that should be.
    allowance: f32,
    last_halved: Instant,
    last_refusal: Instant,
}

impl Shedding {
    /// Whether to refuse a request that would start a workflow at this home.
    pub fn sheds(&self, home: ShardId, now: impl FnOnce() -> Instant) -> bool {
        if !self.is_any_saturated.load(Relaxed) {
            return false;
        }
        let (now, mut saturated) = (now(), self.saturated.lock());
        let Some(home) = saturated.get_mut(&home) else { return false };
        if now - home.last_refusal < LINGER {
            return home.sheds(now);
        }
        saturated.retain(|_, home| now - home.last_refusal < LINGER);
        self.is_any_saturated.store(!saturated.is_empty(), Relaxed);
        false
    }

    /// Takes the response to a request that was not shed.
    pub fn note(&self, home: ShardId, response: &Response, now: impl FnOnce() -> Instant) {
        if matches!(response, Response::Unavailable(Unavailable::Saturated)) {
            let (now, mut saturated) = (now(), self.saturated.lock());
            let new = Home { asked: 0.0, taken: 0.0, allowance: 0.0, last_halved: now, last_refusal: now };
            saturated.entry(home).or_insert(new).last_refusal = now;
            self.is_any_saturated.store(true, Relaxed);
        } else if self.is_any_saturated.load(Relaxed) {
            self.saturated.lock().entry(home).and_modify(|home| home.taken += 1.0);
        }
    }
}

impl Home {
    fn sheds(&mut self, now: Instant) -> bool {
        if now - self.last_halved >= HALF_LIFE {
            (self.asked, self.taken, self.last_halved) = (self.asked / 2.0, self.taken / 2.0, now);
        }
        self.asked += 1.0;
        self.allowance += ((SENT_FOR_EACH_TAKEN * self.taken + PROBES) / self.asked).min(1.0);
        let is_sent = self.allowance >= 1.0;
        self.allowance -= f32::from(is_sent);
        !is_sent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: ShardId = ShardId(1);

    /// For a second, ten requests come each millisecond, and the home takes so many of them. Says how many it was sent.
    fn sent_in_a_second(shedding: &Shedding, now: &mut Instant, takes: usize, refusal: Unavailable) -> usize {
        let millisecond = |_| {
            *now += Duration::from_millis(1);
            let sent = (0..10).filter(|_| !shedding.sheds(HOME, || *now)).count();
            let response = |number| if number < takes { Response::Running } else { Response::Unavailable(refusal) };
            (0..sent).for_each(|number| shedding.note(HOME, &response(number), || *now));
            sent
        };
        (0..1_000).map(millisecond).sum()
    }

    #[test]
    fn a_saturated_home_is_sent_twice_what_it_takes_and_everything_again_once_it_has_room() {
        let (shedding, mut now) = (Shedding::default(), Instant::now());
        let mut second = |takes| sent_in_a_second(&shedding, &mut now, takes, Unavailable::Saturated);
        second(2);
        assert!((3_900..4_200).contains(&second(2)));
        assert!(!shedding.sheds(ShardId(2), Instant::now));

        assert!(second(10) > 8_500);
        assert_eq!(second(10), 10_000);
    }

    #[test]
    fn refusals_for_one_slow_shard_shed_nothing_since_the_ingress_cannot_tell_who_is_bound_for_it() {
        assert_eq!(sent_in_a_second(&Shedding::default(), &mut Instant::now(), 1, Unavailable::Overloaded), 10_000);
    }
}
