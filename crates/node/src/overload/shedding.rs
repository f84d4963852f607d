//! Refusing new workflows at the ingress, before they cost another thread or node anything.
//!
//! In an overload most requests are refused, some several times. Taken to their homes and back, they would use up the
//! processor that the admitted need. So a saturated home is sent a request only for each one that it answers, and a few
//! more. Half of those are picked by chance, and half are of the clients that have been retrying longest.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::{MILLISECOND, Micros, Response, RetryAges, ShardId, StartDigest, Unavailable};

/// A little more than one, so that the home is never short of requests.
const EARNED_BY_AN_ANSWER: f32 = 1.1;
/// As the home's last refusal recedes, ever more of the other requests go too, and after this long all do.
const OPENS_IN: Duration = Duration::from_secs(1);
/// How far each request that is sent moves the retry age from which a client counts as senior.
const SENIORITY_STEP: Micros = 20 * MILLISECOND;
/// A request that is shed moves it a little too. Otherwise the seniors of an ingress that has little credit would starve.
const STEP_FOR_A_REFUSAL: Micros = SENIORITY_STEP / 32;
/// Seniors may overdraw the credit. A larger debt is forgiven, since the home would idle while it was repaid.
const MOST_DEBT: f32 = 64.0;
/// They take about 9 MB.
const REMEMBERED_STARTS: u64 = 220_000;

pub struct Shedding {
    /// It spares a request the lock.
    is_any_saturated: AtomicBool,
    state: Mutex<State>,
    began: Instant,
}

#[derive(Default)]
struct State {
    saturated: FxHashMap<ShardId, Home>,
    retry_ages: RetryAges<REMEMBERED_STARTS>,
}

struct Home {
    /// Requests that may be sent on.
    credit: f32,
    /// A start with a greater retry age is always sent. Each such start raises it, and each other that is sent lowers it,
    /// so it settles where the two kinds are equally many.
    senior_after: Micros,
    last_refusal: Instant,
}

/// Leave to send one start to its home.
pub struct Pass {
    home: ShardId,
    start: StartDigest,
}

impl Default for Shedding {
    fn default() -> Shedding {
        Shedding { is_any_saturated: AtomicBool::new(false), state: Mutex::default(), began: Instant::now() }
    }
}

impl Shedding {
    /// `None` if the start is refused here.
    pub fn admit(&self, home: ShardId, start: StartDigest, now: Instant) -> Option<Pass> {
        let pass = Pass { home, start };
        if !self.is_any_saturated.load(Relaxed) {
            return Some(pass);
        }
        let State { saturated, retry_ages } = &mut *self.state.lock();
        let Some(home) = saturated.get_mut(&home) else { return Some(pass) };
        if now - home.last_refusal >= OPENS_IN {
            saturated.retain(|_, home| now - home.last_refusal < OPENS_IN);
            self.is_any_saturated.store(!saturated.is_empty(), Relaxed);
            Some(pass)
        } else if retry_ages.of(start, self.micros(now)) > home.senior_after {
            home.senior_after += SENIORITY_STEP;
            home.credit = (home.credit - 1.0).max(-MOST_DEBT);
            Some(pass)
        } else if home.take_credit(now) {
            home.senior_after = home.senior_after.saturating_sub(SENIORITY_STEP);
            Some(pass)
        } else {
            home.senior_after = home.senior_after.saturating_sub(STEP_FOR_A_REFUSAL);
            retry_ages.note_refusal(start, self.micros(now));
            None
        }
    }

    /// Takes the response to a request that was not shed.
    pub fn note(&self, Pass { home, start }: Pass, response: &Response, now: impl FnOnce() -> Instant) {
        if matches!(response, Response::Unavailable(Unavailable::Saturated)) {
            let (now, mut state) = (now(), self.state.lock());
            let new = Home { credit: 0.0, senior_after: 0, last_refusal: now };
            state.saturated.entry(home).or_insert(new).last_refusal = now;
            state.retry_ages.note_refusal(start, self.micros(now));
            self.is_any_saturated.store(true, Relaxed);
        } else if self.is_any_saturated.load(Relaxed) {
            let mut state = self.state.lock();
            state.retry_ages.forget(start);
            state.saturated.entry(home).and_modify(|home| home.credit += EARNED_BY_AN_ANSWER);
        }
    }

    fn micros(&self, now: Instant) -> Micros {
        (now - self.began).as_micros() as Micros
    }
}

impl Home {
    fn take_credit(&mut self, now: Instant) -> bool {
        if self.credit < 1.0 {
            self.credit += (now - self.last_refusal).div_duration_f32(OPENS_IN).powi(2);
        }
        let is_sent = self.credit >= 1.0;
        self.credit -= f32::from(is_sent);
        is_sent
    }
}

#[cfg(test)]
mod tests {
    use std::{
        collections::VecDeque,
        hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
        sync::atomic::AtomicU64,
    };

    use tidewater_protocol::HandlerId;

    use super::*;

    const HOME: ShardId = ShardId(1);

    fn client(number: u64) -> StartDigest {
        StartDigest::of(HandlerId(1), &number.to_string())
    }

    fn newcomer() -> StartDigest {
        static CLIENTS: AtomicU64 = AtomicU64::new(0);
        client(CLIENTS.fetch_add(1, Relaxed))
    }

    /// For a second, ten requests come each millisecond, and the home takes so many of them. Says how many it was sent.
    fn sent_in_a_second(shedding: &Shedding, now: &mut Instant, takes: usize, refusal: Unavailable) -> usize {
        let millisecond = |_| {
            *now += Duration::from_millis(1);
            let sent: Vec<_> = (0..10).filter_map(|_| shedding.admit(HOME, newcomer(), *now)).collect();
            let response = |number| if number < takes { Response::Running } else { Response::Unavailable(refusal) };
            let count = sent.len();
            sent.into_iter().enumerate().for_each(|(number, pass)| shedding.note(pass, &response(number), || *now));
            count
        };
        (0..1_000).map(millisecond).sum()
    }

    #[test]
    fn a_saturated_home_is_sent_little_more_than_it_takes_and_everything_again_once_it_has_room() {
        let (shedding, mut now) = (Shedding::default(), Instant::now());
        let mut second = |takes| sent_in_a_second(&shedding, &mut now, takes, Unavailable::Saturated);
        second(2);
        assert!((2_100..2_300).contains(&second(2)));
        assert!(shedding.admit(ShardId(2), newcomer(), Instant::now()).is_some());

        assert!(second(10) > 8_500);
        assert_eq!(second(10), 10_000);
    }

    #[test]
    fn a_home_that_answers_nothing_for_a_while_is_not_shut_for_good() {
        let (shedding, now) = (Shedding::default(), Instant::now());
        let pass = shedding.admit(HOME, newcomer(), now).unwrap();
        shedding.note(pass, &Response::Unavailable(Unavailable::Saturated), || now);
        let sent = |after| {
            (0..100).filter_map(|_| shedding.admit(HOME, newcomer(), now + Duration::from_millis(after))).count()
        };
        assert_eq!([sent(0), sent(500), sent(1_000)], [0, 25, 100]);
    }

    /// A home takes one start a millisecond, and as many new clients come. A backlog of 10,000 tries once a second, each
    /// time at any of three ingresses. So the mean wait is 10 s whoever goes first, and a lottery keeps some for 90 s.
    #[test]
    fn nobody_in_a_standing_backlog_waits_for_more_than_four_times_the_mean() {
        let (ingresses, began) = ([(); 3].map(|()| Shedding::default()), Instant::now());
        let mut due: VecDeque<Vec<_>> =
            (0..1_000).map(|millis| (0..10).map(|it| (1_000_000 + 10 * millis + it, millis)).collect()).collect();
        let (mut longest_wait, mut sent, mut taken, mut room) = (0, 0, 0, 0);
        for millis in 0..60_000 {
            let (now, mut clients) = (began + Duration::from_millis(millis), due.pop_front().unwrap());
            let chance = |number: u64| BuildHasherDefault::<DefaultHasher>::default().hash_one((number, millis));
            clients.push((millis, millis));
            clients.sort_by_cached_key(|&(number, _)| chance(number));
            room = (room + 1).min(20);
            clients.retain(|&(number, came)| {
                longest_wait = longest_wait.max(millis - came);
                let ingress = &ingresses[chance(number) as usize % 3];
                let Some(pass) = ingress.admit(HOME, client(number), now) else { return true };
                let is_taken = room > 0;
                let response = if is_taken { Response::Running } else { Response::Unavailable(Unavailable::Saturated) };
                ingress.note(pass, &response, || now);
                (sent, taken, room) = (sent + 1, taken + u32::from(is_taken), room - u32::from(is_taken));
                !is_taken
            });
            due.push_back(clients);
        }
        println!("{longest_wait} ms at most, and {sent} were sent for {taken} that were taken");
        assert!(longest_wait <= 40_000 && taken > 54_000 && sent < taken * 5 / 4);
    }

    #[test]
    #[should_panic(expected = "it counts as a newcomer at ingress 1")] // Known issue: journal/bugs/seniority.md
    fn a_client_keeps_its_seniority_when_it_changes_its_ingress() {
        let (ingresses, began) = ([(); 2].map(|()| Shedding::default()), Instant::now());
        let (senior, refusal) = (newcomer(), Response::Unavailable(Unavailable::Saturated));
        let refuse =
            |ingress: &Shedding, start, now| ingress.note(ingress.admit(HOME, start, now).unwrap(), &refusal, || now);
        (0..10).for_each(|second| refuse(&ingresses[0], senior, began + Duration::from_secs(second)));

        let now = began + Duration::from_secs(10);
        for (number, ingress) in ingresses.iter().enumerate() {
            refuse(ingress, newcomer(), now);
            assert!(ingress.admit(HOME, newcomer(), now).is_none());
            assert!(ingress.admit(HOME, senior, now).is_some(), "it counts as a newcomer at ingress {number}");
        }
    }

    #[test]
    fn refusals_for_one_slow_shard_shed_nothing_since_the_ingress_cannot_tell_who_is_bound_for_it() {
        assert_eq!(sent_in_a_second(&Shedding::default(), &mut Instant::now(), 1, Unavailable::Overloaded), 10_000);
    }
}
