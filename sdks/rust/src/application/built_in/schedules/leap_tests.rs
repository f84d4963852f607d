//! Clocks that leap ahead several times and are set right, around deletions and restores.

use std::collections::BTreeSet;

use super::{calendar::to_text, *};
use crate::SECOND;

const MINUTE: u64 = 60 * SECOND;
/// In minutes, as are all times here.
const DAY: u64 = 24 * 60;
const RIGHT: u64 = 20_000 * DAY;

/// A schedule for every minute, which fails if it starts a run twice.
struct Watched {
    stored: StoredSchedule,
    age: u64,
    restored_at: Option<u64>,
    started: BTreeSet<String>,
}

impl Watched {
    fn new(missed: Missed) -> Watched {
        let schedule = Schedule { overlap: Overlap::Allow, missed, ..Schedule::new("* * * * *", "null".into()) };
        let mut stored = StoredSchedule::new(schedule, "timer".into(), RIGHT * MINUTE);
        stored.note_beginning(0);
        Watched { stored, age: 0, restored_at: None, started: BTreeSet::new() }
    }

    /// Half a minute before the next time.
    fn clock(&self, lead: u64) -> ScheduleClock {
        let (now, restored_at) =
            ((RIGHT + lead + self.age) * MINUTE + MINUTE / 2, self.restored_at.map(|it| it * MINUTE));
        ScheduleClock { now, age: self.age * MINUTE, restored_at }
    }

    fn wake(&mut self, lead: u64) {
        let clock = self.clock(lead);
        for run in self.stored.at(clock, |stored| stored.advance("s", true, clock.now)).start {
            assert!(self.started.insert(run.clone()), "{run} was started twice");
        }
    }

    /// Sets the clock, and lets these minutes pass. Says whether the time of each has had its run, now or early.
    fn keeps_times(&mut self, lead: u64, minutes: u64) -> bool {
        self.wake(lead);
        (0..minutes).fold(true, |has_kept, _| {
            self.age += 1;
            self.wake(lead);
            has_kept && self.started.contains(&scheduled_run_id("s", &to_text((RIGHT + lead + self.age) * MINUTE)))
        })
    }

    fn delete_and_put(&mut self, lead: u64) {
        let (past, clock) = (self.stored.past(), self.clock(lead));
        self.stored = StoredSchedule::new(self.stored.schedule.clone(), "timer".into(), clock.now);
        self.stored.inherit(past, clock);
    }
}

#[test]
fn after_random_leaps_and_deletions_each_time_of_the_right_clock_has_one_run() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut watched = Watched::new([Missed::Latest, Missed::Skip][random.usize(..2)]);
        for _ in 0..4 {
            let lead = [0, random.u64(3..60), random.u64(3..60), random.u64(1..400) * DAY][random.usize(..4)];
            if random.u8(..4) == 0 {
                watched.delete_and_put(lead);
            }
            let has_kept = watched.keeps_times(lead, random.u64(1..5));
            assert!(has_kept || lead > 0, "seed {seed} left a time out between leaps");
        }
        assert!(watched.keeps_times(0, 90), "seed {seed} left a time out");
    }
}

#[test]
#[should_panic(expected = "the schedule waits")] // Known issue: journal/bugs/restore-under-fast-clock.md
fn a_schedule_that_was_restored_by_a_fast_clock_goes_on_once_that_is_set_right() {
    let mut watched = Watched::new(Missed::Latest);
    watched.restored_at = Some(RIGHT + DAY);
    assert!(watched.keeps_times(DAY, 2));
    assert!(watched.keeps_times(0, 5), "the schedule waits");
}

/// The row sees the same clocks as in the test above, but here the first one is right.
#[test]
fn a_clock_that_is_put_back_runs_no_time_from_before_a_restore() {
    let mut watched = Watched::new(Missed::Latest);
    watched.restored_at = Some(RIGHT + DAY);
    assert!(watched.keeps_times(DAY, 2));
    watched.keeps_times(0, 5);
    assert_eq!(watched.started.len(), 2);
}

#[test]
fn another_leaders_slow_clock_runs_no_time_from_before_a_restore() {
    let mut watched = Watched::new(Missed::Latest);
    watched.restored_at = Some(RIGHT + DAY);
    assert!(watched.keeps_times(DAY, 2));
    watched.restored_at = Some(RIGHT + DAY - 60);
    watched.keeps_times(DAY - 60, 5);
    assert_eq!(watched.started.len(), 2);
}

#[test]
fn a_row_of_runtime_version_22_that_a_slow_clock_deletes_and_puts_repeats_no_time() {
    let mut watched = Watched::new(Missed::Latest);
    watched.stored.leaps = Leaps::default();
    assert!(watched.keeps_times(0, 10));
    watched.age = 0;
    watched.delete_and_put(0);
    assert!(watched.keeps_times(0, 15));
}

#[test]
fn a_slow_clock_after_a_fast_one_has_no_times_from_before_the_first_put_made_up_for() {
    let mut watched = Watched::new(Missed::All);
    watched.stored.cursor = watched.clock(2 * DAY).now;
    watched.stored.note_beginning(0);
    for lead in [DAY, 0, DAY] {
        assert!(watched.keeps_times(lead, 2));
    }
    // The slow clock's own two times, and the six minutes that have really passed.
    let minutes = [3, 4].into_iter().chain(DAY + 1..=DAY + 6);
    let runs = minutes.map(|minute| scheduled_run_id("s", &to_text((RIGHT + minute) * MINUTE)));
    assert_eq!(watched.started, BTreeSet::from_iter(runs));
}

#[test]
fn random_clocks_and_deletions_start_no_time_twice() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut watched = Watched::new([Missed::Latest, Missed::Skip][random.usize(..2)]);
        watched.stored.leaps = if random.bool() { Leaps::default() } else { watched.stored.leaps };
        let mut lead = 0;
        for _ in 0..40 {
            lead = [lead, random.u64(..60), random.u64(..DAY)][random.usize(..3)];
            if random.u8(..4) == 0 {
                watched.delete_and_put(lead);
            }
            watched.keeps_times(lead, random.u64(..5));
        }
    }
}
