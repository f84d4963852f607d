//! Adaptive interrupt moderation, for the threads that serve HTTP and make calls.
//!
//! Such a thread wakes with cold caches, so its first request costs about ten times what the next one does. While a shard thread
//! is both busy and waiting for a core, that waste delays every request. These threads then let their events gather between
//! turns, and no thread polls for work. At any other time nothing is held back. `journal/edge.md` has the figures.

use std::{
    cell::Cell,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const SHORTEST_INTERVAL: Duration = Duration::from_micros(500);
const LONGEST_INTERVAL: Duration = Duration::from_millis(4);
/// The interval doubles at most this often while cores are short, and halves each time that they have not been for so long.
const STEP: Duration = Duration::from_millis(100);

/// Cores belong to the process, whatever nodes it has.
static PACE: Mutex<Option<Pace>> = Mutex::new(None);
/// Whether there is a pace. It spares a turn the lock.
static IS_PACED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// When this thread's turn began, if cores were short then.
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The least time from one turn's beginning to the next.
#[derive(Clone, Copy)]
struct Pace {
    interval: Duration,
    raised: Instant,
    last_shortage: Instant,
}

impl Pace {
    fn after_shortage(earlier: Option<Pace>, now: Instant) -> Pace {
        let (interval, raised) = match earlier.and_then(|pace| pace.interval_at(now).zip(Some(pace.raised))) {
            Some((interval, raised)) if now - raised < STEP => (interval, raised),
            Some((interval, _)) => ((2 * interval).min(LONGEST_INTERVAL), now),
            None => (SHORTEST_INTERVAL, now),
        };
        Pace { interval, raised, last_shortage: now }
    }

    fn interval_at(self, now: Instant) -> Option<Duration> {
        let halvings = (now - self.last_shortage).div_duration_f32(STEP) as u32;
        Some(self.interval / 2u32.checked_pow(halvings)?).filter(|&interval| interval >= SHORTEST_INTERVAL)
    }
}

/// For a shard thread that is busy, and often waits for a core.
pub fn note_shortage_of_cores() {
    let pace = &mut *PACE.lock();
    *pace = Some(Pace::after_shortage(*pace, Instant::now()));
    IS_PACED.store(true, Relaxed);
}

/// Whether they have been lately.
pub fn are_cores_short() -> bool {
    interval().is_some()
}

fn interval() -> Option<Duration> {
    let pace = &mut *IS_PACED.load(Relaxed).then(|| PACE.lock())?;
    let interval = pace.and_then(|pace| pace.interval_at(Instant::now()));
    IS_PACED.store(interval.is_some(), Relaxed);
    interval
}

pub fn begin_turn() {
    TURN_BEGAN.set(IS_PACED.load(Relaxed).then(Instant::now));
}

/// For a thread that has run out of work. Nothing wakes it during the pause, which also spares those who send to it.
pub fn end_turn() {
    if let Some(left) = TURN_BEGAN.take().and_then(|began| interval()?.checked_sub(began.elapsed())) {
        thread::sleep(left);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cores are short at these times. Gives the interval in microseconds at each of the later times. All times are milliseconds.
    fn intervals<const N: usize>(shortages: impl Iterator<Item = u64>, later: [u64; N]) -> [u128; N] {
        let began = Instant::now();
        let time = |millis| began + Duration::from_millis(millis);
        let pace = shortages.fold(None, |pace, millis| Some(Pace::after_shortage(pace, time(millis)))).unwrap();
        later.map(|millis| pace.interval_at(time(millis)).map_or(0, |interval| interval.as_micros()))
    }

    #[test]
    fn a_brief_shortage_of_cores_holds_little_back_however_many_threads_report_it() {
        assert_eq!(intervals(0..90, [90, 200]), [500, 0]);
    }

    #[test]
    fn a_lasting_shortage_raises_the_interval_to_its_limit_and_it_falls_away_afterwards() {
        let later = [1_010, 1_110, 1_310, 1_410, 100_000];
        assert_eq!(intervals((0..=1_000).step_by(50), later), [4_000, 2_000, 500, 0, 0]);
    }
}
