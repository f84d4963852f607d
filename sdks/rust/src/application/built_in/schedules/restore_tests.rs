//! Schedules that were not running when a backup was made. The lost cluster may have run them afterwards.

use super::{calendar::to_text, *};
use crate::SECOND;

const MINUTE: u64 = 60 * SECOND;
/// In minutes, as are all times here.
const BACKED_UP: u64 = 30_000_000;
const RESTORED: u64 = BACKED_UP + 60;

/// The age stood still between the backup and the restore.
fn clock(time: u64, age: u64) -> ScheduleClock {
    ScheduleClock { now: time * MINUTE, age: age * MINUTE, restored_at: Some(RESTORED * MINUTE) }
}

fn in_lost_cluster(time: u64) -> ScheduleClock {
    ScheduleClock { restored_at: None, ..clock(time, 0) }
}

fn put(past: Option<Past>, clock: ScheduleClock) -> StoredSchedule {
    let schedule = Schedule { overlap: Overlap::Allow, ..Schedule::new("* * * * *", "null".into()) };
    let mut stored = StoredSchedule::new(schedule.clone(), "timer".into(), clock.now);
    match past {
        Some(past) => stored.inherit(past, clock),
        None => stored.note_beginning(0),
    }
    stored.change("s", ScheduleChange::Put(schedule), clock).unwrap();
    stored
}

fn runs_started(stored: &mut StoredSchedule, clock: ScheduleClock) -> Vec<String> {
    stored.at(clock, |stored| stored.advance("s", true, clock.now)).start
}

/// A clock that is half an hour slow comes up to the restore, and goes two minutes beyond.
fn check_that_a_slow_clock_runs_only_later_times(mut stored: StoredSchedule) {
    let runs = (0..=32).flat_map(|age| runs_started(&mut stored, clock(RESTORED - 30 + age, age)));
    let later = [1, 2].map(|minutes| scheduled_run_id("s", &to_text((RESTORED + minutes) * MINUTE)));
    assert_eq!(Vec::from_iter(runs), later, "the lost cluster's times ran");
}

#[test]
fn a_schedule_that_is_resumed_after_a_restore_follows_no_clock_back_beyond_that() {
    let mut stored = put(None, in_lost_cluster(BACKED_UP));
    stored.change("s", ScheduleChange::Pause, in_lost_cluster(BACKED_UP)).unwrap();
    stored.change("s", ScheduleChange::Resume, clock(RESTORED, 0)).unwrap();
    check_that_a_slow_clock_runs_only_later_times(stored);
}

#[test]
fn a_deleted_schedule_that_is_put_after_a_restore_follows_no_clock_back_beyond_that() {
    let past = put(None, in_lost_cluster(BACKED_UP)).past();
    check_that_a_slow_clock_runs_only_later_times(put(Some(past), clock(RESTORED, 0)));
}

#[test]
fn a_schedule_that_the_backup_lacks_follows_no_clock_back_beyond_the_restore() {
    check_that_a_slow_clock_runs_only_later_times(put(None, clock(RESTORED, 0)));
}

#[test]
fn a_schedule_that_was_backed_up_under_a_fast_clock_follows_no_clock_back_beyond_the_restore() {
    let mut stored = put(None, in_lost_cluster(BACKED_UP + 1_000));
    assert!(runs_started(&mut stored, clock(RESTORED, 0)).is_empty());
    check_that_a_slow_clock_runs_only_later_times(stored);
}

#[test]
fn a_schedule_that_a_fast_clock_puts_after_a_restore_runs_once_that_is_set_right() {
    let mut stored = put(None, clock(RESTORED + 1_000, 5));
    assert_eq!([5, 6, 7].map(|age| runs_started(&mut stored, clock(RESTORED + age, age)).len()), [0, 1, 1]);
}

#[test]
fn a_schedule_that_is_put_once_a_restores_fast_clock_has_been_set_right_runs() {
    let mut stored = put(None, clock(RESTORED - 30, 0));
    assert_eq!(runs_started(&mut stored, clock(RESTORED - 29, 1)).len(), 1);
}

/// The row sees the same clocks as in the test above, but here that of the restore was right.
#[test]
#[should_panic(expected = "the lost cluster's times ran")] // Known issue: journal/bugs/slow-clock-after-restore.md
fn a_schedule_that_a_slow_clock_puts_after_a_restore_runs_no_time_from_before_that() {
    check_that_a_slow_clock_runs_only_later_times(put(None, clock(RESTORED - 30, 0)));
}

/// The new row is as `write` makes it for a key that has had a schedule, and has no past.
#[test]
#[should_panic(expected = "a time ran twice")] // Known issue: journal/bugs/slow-clock-after-restore.md
fn a_slow_clock_repeats_no_time_of_a_schedule_that_runtime_version_22_deleted() {
    let mut deleted = put(None, in_lost_cluster(BACKED_UP));
    let first = runs_started(&mut deleted, in_lost_cluster(BACKED_UP + 1));
    let mut stored = StoredSchedule::new(deleted.schedule, "timer".into(), BACKED_UP * MINUTE);
    stored.note_beginning(BACKED_UP * MINUTE);
    assert_ne!(runs_started(&mut stored, in_lost_cluster(BACKED_UP + 1)), first, "a time ran twice");
}
