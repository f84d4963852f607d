//! Refusing new workflows at the ingress, before they cost another thread or node anything.
//!
//! In an overload most requests are refused, some several times. Taken to their homes and back, they would use up the
//! processor that the admitted need. So a saturated home is sent a request only for each one that it answers, and a few
//! more.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::{Response, ShardId, Unavailable};

/// A little more than one, so that the home is never short of requests.
const EARNED_BY_AN_ANSWER: f32 = 1.1;
/// As the home's last refusal recedes, ever more of the other requests go too, and after this long all do.
const OPENS_IN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Shedding {
    /// It spares a request the lock.
    is_any_saturated: AtomicBool,
    saturated: Mutex<FxHashMap<ShardId, Home>>,
}

struct Home {
    /// Requests that may be sent on.
    credit: f32,
    last_refusal: Instant,
}

impl Shedding {
    /// Whether a request that would start a workflow at this home is refused here.
    pub fn sheds(&self, home: ShardId, now: Instant) -> bool {
        if !self.is_any_saturated.load(Relaxed) {
            return false;
        }
        let mut saturated = self.saturated.lock();
        let Some(home) = saturated.get_mut(&home) else { return false };
        if now - home.last_refusal < OPENS_IN {
            return home.sheds(now);
        }
        saturated.retain(|_, home| now - home.last_refusal < OPENS_IN);
        self.is_any_saturated.store(!saturated.is_empty(), Relaxed);
        false
    }

    /// Takes the response to a request that was not shed.
    pub fn note(&self, home: ShardId, response: &Response, now: impl FnOnce() -> Instant) {
        if matches!(response, Response::Unavailable(Unavailable::Saturated)) {
            let (now, mut saturated) = (now(), self.saturated.lock());
            let new = Home { credit: 0.0, last_refusal: now };
            saturated.entry(home).or_insert(new).last_refusal = now;
            self.is_any_saturated.store(true, Relaxed);
        } else if self.is_any_saturated.load(Relaxed) {
            self.saturated.lock().entry(home).and_modify(|home| home.credit += EARNED_BY_AN_ANSWER);
        }
    }
}

impl Home {
    fn sheds(&mut self, now: Instant) -> bool {
        if self.credit < 1.0 {
            self.credit += (now - self.last_refusal).div_duration_f32(OPENS_IN).powi(2);
        }
        let is_sent = self.credit >= 1.0;
        self.credit -= f32::from(is_sent);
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
            let sent = (0..10).filter(|_| !shedding.sheds(HOME, *now)).count();
            let response = |number| if number < takes { Response::Running } else { Response::Unavailable(refusal) };
            (0..sent).for_each(|number| shedding.note(HOME, &response(number), || *now));
            sent
        };
        (0..1_000).map(millisecond).sum()
    }

    #[test]
    fn a_saturated_home_is_sent_little_more_than_it_takes_and_everything_again_once_it_has_room() {
        let (shedding, mut now) = (Shedding::default(), Instant::now());
        let mut second = |takes| sent_in_a_second(&shedding, &mut now, takes, Unavailable::Saturated);
        second(2);
        assert!((2_100..2_300).contains(&second(2)));
        assert!(!shedding.sheds(ShardId(2), Instant::now()));

        assert!(second(10) > 8_500);
        assert_eq!(second(10), 10_000);
    }

    #[test]
    fn a_home_that_answers_nothing_for_a_while_is_not_shut_for_good() {
        let (shedding, now) = (Shedding::default(), Instant::now());
        shedding.note(HOME, &Response::Unavailable(Unavailable::Saturated), || now);
        let sent = |after| (0..100).filter(|_| !shedding.sheds(HOME, now + Duration::from_millis(after))).count();
        assert_eq!([sent(0), sent(500), sent(1_000)], [0, 25, 100]);
    }

    #[test]
    fn refusals_for_one_slow_shard_shed_nothing_since_the_ingress_cannot_tell_who_is_bound_for_it() {
        assert_eq!(sent_in_a_second(&Shedding::default(), &mut Instant::now(), 1, Unavailable::Overloaded), 10_000);
    }
}
