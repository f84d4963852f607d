//! Changes that are made by a wrong clock, and right ones that a wrong clock follows.

use super::*;
use crate::SECOND;

const MINUTE: u64 = 60 * SECOND;
/// In minutes, as are all times here.
const YEAR: u64 = 365 * 24 * 60;
const RIGHT: u64 = 60 * YEAR;
const AHEAD: u64 = RIGHT + YEAR;

fn clock(lead: u64, age: u64) -> ScheduleClock {
    ScheduleClock { now: (lead + age) * MINUTE, age: age * MINUTE, restored_at: None }
}

fn schedule(cron: &str) -> Schedule<String> {
    Schedule { overlap: Overlap::Allow, missed: Missed::All, ..Schedule::new(cron, "null".into()) }
}

fn put(cron: &str, clock: ScheduleClock) -> StoredSchedule {
    let mut stored = StoredSchedule::new(schedule(cron), "timer".into(), clock.now);
    stored.note_beginning(0);
    stored.change("s", ScheduleChange::Put(schedule(cron)), clock).unwrap();
    stored
}

fn runs_started(stored: &mut StoredSchedule, clock: ScheduleClock) -> usize {
    stored.at(clock, |stored| stored.advance("s", true, clock.now)).start.len()
}

#[test]
fn a_schedule_that_a_clock_far_ahead_has_resumed_runs_once_that_is_set_right() {
    let mut stored = put("@hourly", clock(RIGHT, 1));
    stored.change("s", ScheduleChange::Pause, clock(RIGHT, 2)).unwrap();
    stored.change("s", ScheduleChange::Resume, clock(AHEAD, 70)).unwrap();
    stored.change("s", ScheduleChange::Pause, clock(AHEAD, 71)).unwrap();
    stored.change("s", ScheduleChange::Resume, clock(AHEAD, 75)).unwrap();
    assert_eq!([80, 120, 180].map(|age| runs_started(&mut stored, clock(RIGHT, age))), [0, 1, 1]);
}

#[test]
fn an_expression_that_a_clock_far_ahead_has_put_runs_once_that_is_set_right() {
    let mut stored = put("0 0 0 1 1 * 2090", clock(RIGHT, 1));
    stored.change("s", ScheduleChange::Put(schedule("@hourly")), clock(AHEAD, 2)).unwrap();
    assert_eq!([3, 60].map(|age| runs_started(&mut stored, clock(RIGHT, age))), [0, 1]);
}

#[test]
fn a_slow_clock_runs_no_time_of_a_real_pause() {
    let mut stored = put("@hourly", clock(RIGHT, 1));
    stored.change("s", ScheduleChange::Pause, clock(RIGHT, 2)).unwrap();
    stored.change("s", ScheduleChange::Resume, clock(RIGHT, 310)).unwrap();
    assert_eq!([320, 360, 420].map(|age| runs_started(&mut stored, clock(RIGHT - 240, age))), [0; 3]);
}

#[test]
fn times_before_a_schedule_was_put_are_not_made_up_for_after_a_slow_clock() {
    let mut stored = put("@hourly", clock(RIGHT, 1));
    assert_eq!(runs_started(&mut stored, clock(RIGHT, 60)), 1);
    assert_eq!(runs_started(&mut stored, clock(RIGHT - YEAR, 70)), 0);
    assert_eq!([80, 120].map(|age| runs_started(&mut stored, clock(RIGHT, age))), [0, 1]);
    assert_eq!(stored.missed, 0);
}

#[test]
fn a_slow_clock_runs_no_time_of_a_pause_that_came_after_an_outage() {
    let (mut stored, later) = (put("@hourly", clock(RIGHT, 1)), RIGHT + 600);
    assert_eq!(runs_started(&mut stored, clock(later, 1)), 10);
    stored.change("s", ScheduleChange::Pause, clock(later, 2)).unwrap();
    stored.change("s", ScheduleChange::Resume, clock(later, 310)).unwrap();
    assert_eq!([320, 360, 420].map(|age| runs_started(&mut stored, clock(later - 240, age))), [0; 3]);
}
