use super::*;
use crate::SECOND;

fn at(time: &str) -> WallTime {
    time.parse::<jiff::Timestamp>().unwrap().as_microsecond() as u64
}

fn stored(cron: &str, time_zone: &str, now: &str) -> StoredSchedule {
    let schedule = Schedule { time_zone: time_zone.into(), ..Schedule::new(cron, "null".into()) };
    StoredSchedule::new(schedule, "timer".into(), at(now))
}

fn hourly(overlap: Overlap, missed: Missed) -> StoredSchedule {
    let mut stored = stored("0 * * * *", "UTC", "2027-01-01T00:30:00Z");
    (stored.schedule.overlap, stored.schedule.missed) = (overlap, missed);
    stored
}

/// Gives the hours for which runs are started at this time of the first day.
fn advance(stored: &mut StoredSchedule, has_last_ended: bool, time: &str) -> Vec<String> {
    let plan = stored.advance("s", has_last_ended, at(&format!("2027-01-01T{time}Z")));
    plan.start.iter().map(|id| id.trim_start_matches("s@2027-01-01T").trim_end_matches(":00:00Z").into()).collect()
}

#[test]
fn a_time_that_the_clocks_skip_runs_just_after_the_gap() {
    let times = stored("30 2,14 * * *", "America/New_York", "2027-03-13T12:00:00Z").next_times(4);
    assert_eq!(times, ["2027-03-13T19:30:00Z", "2027-03-14T07:00:00Z", "2027-03-14T18:30:00Z", "2027-03-15T06:30:00Z"]);
}

#[test]
fn a_time_that_the_clocks_repeat_runs_once_and_an_interval_goes_on() {
    let daily = stored("30 1 * * *", "America/New_York", "2027-11-06T12:00:00Z").next_times(2);
    assert_eq!(daily, ["2027-11-07T05:30:00Z", "2027-11-08T06:30:00Z"]);
    let hourly = stored("30 * * * *", "America/New_York", "2027-11-07T05:00:00Z").next_times(3);
    assert_eq!(hourly, ["2027-11-07T05:30:00Z", "2027-11-07T06:30:00Z", "2027-11-07T07:30:00Z"]);
}

#[test]
fn the_latest_missed_time_runs_once_on_the_days_when_the_clocks_change() {
    for (cron, from, now, expected) in [
        ("30 2 * * *", "2027-03-11T12:00:00Z", "2027-03-14T12:00:00Z", "s@2027-03-14T07:00:00Z"),
        ("30 1 * * *", "2027-11-04T12:00:00Z", "2027-11-07T06:45:00Z", "s@2027-11-07T05:30:00Z"),
    ] {
        let mut stored = stored(cron, "America/New_York", from);
        assert_eq!(stored.advance("s", true, at(now)).start, [expected]);
        assert_eq!((stored.missed, stored.queued.len()), (2, 0));
    }
}

#[test]
fn around_a_change_of_the_clocks_the_times_are_the_same_from_whichever_moment_they_are_sought() {
    const MINUTE: u64 = 60 * SECOND;
    for (zone, change) in [
        ("Europe/Paris", "2027-03-28T01:00:00Z"),
        ("Europe/Paris", "2027-10-31T01:00:00Z"),
        ("Australia/Lord_Howe", "2027-04-03T15:00:00Z"),
        ("America/Santiago", "2027-04-04T03:00:00Z"),
        ("America/Santiago", "2027-09-05T04:00:00Z"),
    ] {
        for cron in ["30 2 * * *", "15,45 0-3,23 * * *", "@daily", "@hourly", "*/20 2 * * *", "30 */2 * * *"] {
            let (calendar, change) = (Calendar::new(cron, zone).unwrap(), at(change));
            let all = std::iter::successors(Some(change - 3_000 * MINUTE), |&time| calendar.next_after(time));
            let times = Vec::from_iter(all.skip(1).take_while(|&time| time < change + 3_000 * MINUTE));
            for now in (0..48).map(|step| change - 120 * MINUTE + step * 5 * MINUTE) {
                let next = times.partition_point(|&time| time <= now);
                let found = [calendar.last_up_to(now), calendar.next_after(now)].map(|it| it.map(calendar::to_text));
                let expected = [times[next - 1], times[next]].map(|time| Some(calendar::to_text(time)));
                assert_eq!(found, expected, "`{cron}` in {zone} at {}", calendar::to_text(now));
            }
        }
    }
}

#[test]
fn a_wrong_expression_or_time_zone_is_refused_with_its_name() {
    let check = |cron: &str, zone: &str| Schedule { time_zone: zone.into(), ..Schedule::new(cron, ()) }.check(SECOND);
    for cron in ["", "* * *", "61 * * * *", "*/0 * * * *", "every day", "@reboot", "0 0 30 2 *"] {
        assert!(check(cron, "UTC").unwrap_err().contains(&format!("`{cron}`")), "{cron}");
    }
    for zone in ["", "Mars/Olympus", "+02:00", "Etc/Unknown"] {
        assert!(check("@daily", zone).unwrap_err().contains("is not a time zone"), "{zone}");
    }
    for cron in ["@hourly", "*/10 * * * * *", "0 9 * * mon-fri", "0  0\tL * *"] {
        assert_eq!(check(cron, "europe/paris"), Ok(()));
    }
}

#[test]
fn each_rule_for_missed_times_starts_the_runs_that_it_names() {
    for (rule, started, missed) in
        [(Missed::Latest, &["03"][..], 2), (Missed::All, &["01", "02", "03"], 0), (Missed::Skip, &[], 3)]
    {
        let mut stored = hourly(Overlap::Skip, rule);
        assert_eq!((0..4).flat_map(|_| advance(&mut stored, true, "03:30:00")).collect::<Vec<_>>(), started);
        assert_eq!(advance(&mut stored, true, "04:00:59"), ["04"], "under a minute late is not missed");
        assert_eq!((stored.missed, stored.skipped), (missed, 0));
    }
}

#[test]
fn each_rule_for_overlaps_starts_the_runs_that_it_names() {
    for (rule, during, after) in
        [(Overlap::Skip, &[][..], &[][..]), (Overlap::Queue, &[], &["02"]), (Overlap::Allow, &["02"], &[])]
    {
        let mut stored = hourly(rule, Missed::Latest);
        assert_eq!(advance(&mut stored, true, "01:00:00"), ["01"]);
        assert_eq!(advance(&mut stored, false, "02:00:00"), during);
        assert_eq!(advance(&mut stored, true, "02:40:00"), after);
    }
}

fn advance_by(stored: &mut StoredSchedule, now: &str, restored_at: Option<&str>) -> Vec<String> {
    let clock = ScheduleClock { now: at(now), age: 0, restored_at: restored_at.map(at) };
    stored.at(clock, |stored| stored.advance("s", true, clock.now)).start
}

#[test]
fn times_that_a_wrong_clock_leapt_over_still_come_and_those_that_it_ran_do_not() {
    let mut stored = hourly(Overlap::Allow, Missed::Latest);
    assert_eq!(advance_by(&mut stored, "2027-01-01T04:30:00Z", None), ["s@2027-01-01T04:00:00Z"]);
    assert!(advance_by(&mut stored, "2027-01-01T00:40:00Z", None).is_empty());
    assert!(advance_by(&mut stored, "2027-01-01T04:35:00Z", None).is_empty());
    assert!(advance_by(&mut stored, "2027-01-01T00:45:00Z", None).is_empty());
    let runs = [1, 2, 3, 4, 5].map(|hour| advance_by(&mut stored, &format!("2027-01-01T0{hour}:00:00Z"), None).len());
    assert_eq!(runs, [1, 1, 1, 0, 1]);
}

#[test]
fn times_before_a_restore_run_again_only_if_all_missed_times_do() {
    for (rule, again) in [(Missed::Latest, 0), (Missed::Skip, 0), (Missed::All, 2)] {
        let (mut stored, restored_at) = (hourly(Overlap::Allow, rule), Some("2027-01-01T02:00:20Z"));
        assert_eq!(advance_by(&mut stored, "2027-01-01T02:00:30Z", restored_at).len(), again);
        assert_eq!(advance_by(&mut stored, "2027-01-01T03:00:00Z", restored_at).len(), 1);
        assert_eq!(stored.missed, 2 - again as u64);
    }
}

#[test]
fn times_that_fell_due_together_are_cancelled_only_by_a_later_time() {
    let mut stored = hourly(Overlap::Cancel, Missed::All);
    let steps = [(true, "03:30:00"), (false, "04:00:00"), (true, "04:00:01"), (true, "04:00:02"), (true, "04:00:03")];
    let cancels =
        steps.map(|(has_ended, time)| stored.advance("s", has_ended, at(&format!("2027-01-01T{time}Z"))).cancels_last);
    assert_eq!(cancels, [false, true, true, true, false]);
}

#[test]
fn a_long_outage_is_made_up_for_in_full_with_a_bounded_queue() {
    let (mut stored, now) = (hourly(Overlap::Skip, Missed::All), at("2027-01-21T00:30:00Z"));
    while !stored.advance("s", true, now).start.is_empty() {
        assert!(stored.queued.len() <= 100);
    }
    assert_eq!((stored.started, stored.skipped, stored.missed), (480, 0, 0));
}

#[test]
fn a_clock_that_goes_back_brings_no_time_again_and_a_pause_misses_none() {
    let mut stored = hourly(Overlap::Allow, Missed::All);
    assert_eq!(advance(&mut stored, true, "01:00:00"), ["01"]);
    for (change, time) in [(ScheduleChange::Pause, "00:40"), (ScheduleChange::Resume, "00:50")] {
        stored.apply("s", change, at(&format!("2027-01-01T{time}:00Z"))).unwrap();
    }
    assert!(advance(&mut stored, true, "01:00:00").is_empty());

    stored.apply("s", ScheduleChange::Pause, at("2027-01-01T01:10:00Z")).unwrap();
    assert!(advance(&mut stored, true, "02:00:00").is_empty());
    stored.apply("s", ScheduleChange::Resume, at("2027-01-01T03:10:00Z")).unwrap();
    assert_eq!(advance(&mut stored, true, "04:00:00"), ["04"]);
}
