//! What a change, or the passing of time, does to a schedule's row: the rules for overlaps and missed times.

use std::iter::successors;

use serde::{Deserialize, Serialize};

use super::{
    Missed, Overlap, Schedule, ScheduleChange, ScheduleClock, StoredSchedule,
    calendar::{Calendar, to_text},
    leaps::{Past, Span},
    scheduled_run_id,
};
use crate::{Failure, MILLISECOND, Micros, SECOND, WallTime};

/// A time that is met later than this is missed. No failover takes so long.
pub(super) const GRACE: Micros = 60 * SECOND;
/// While so many runs are queued, later times are left where they are, and may come to be missed.
const MOST_QUEUED: usize = 100;
/// Of the missed times of one outage. A wrong clock can leap over billions.
const MOST_COUNTED: usize = 1_000;
const RECENT_RUNS: usize = 10;
/// A run that others are queued behind is probed after a tenth of the time that it has taken, within these bounds.
const LEAST_PROBE_PAUSE: Micros = 20 * MILLISECOND;
const LONGEST_PROBE_PAUSE: Micros = 10 * SECOND;

/// What the timer must do next.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Plan {
    pub start: Vec<String>,
    /// Empty if there is nothing to start.
    pub input: String,
    /// The run to probe before the next plan, and whether to cancel it now.
    pub last: Option<String>,
    pub cancels_last: bool,
    pub wake_at: Option<WallTime>,
}

impl StoredSchedule {
    pub(super) fn new(schedule: Schedule<String>, timer: String, now: WallTime) -> StoredSchedule {
        let (is_paused, queued, last, recent, started, skipped, missed, leaps) = Default::default();
        StoredSchedule {
            schedule,
            is_paused,
            timer,
            cursor: now,
            queued,
            last,
            recent,
            started,
            skipped,
            missed,
            leaps,
        }
    }

    /// Tells this schedule from an earlier one with its id, which was deleted.
    pub fn life(&self) -> &str {
        self.timer.rsplit_once('#').map_or("", |(_, step)| step)
    }

    /// As RFC 3339. A paused schedule has none.
    pub fn next_times(&self, count: usize) -> Vec<String> {
        let Some(calendar) = self.calendar() else { return vec![] };
        self.times(&calendar).take(count).map(to_text).collect()
    }

    fn calendar(&self) -> Option<Calendar> {
        self.schedule.calendar().ok().filter(|_| !self.is_paused)
    }

    fn times<'a>(&self, calendar: &'a Calendar) -> impl Iterator<Item = WallTime> + use<'a> {
        let leaps = self.leaps.clone();
        let next_after = move |&time: &WallTime| {
            let mut next = calendar.next_after(time)?;
            while let Some(end) = leaps.end_of_used(next) {
                next = calendar.next_after(end)?;
            }
            Some(next)
        };
        successors(next_after(&self.cursor), next_after)
    }

    /// Makes a `change`, once the cursor allows for a clock that has come back, and for a restore.
    pub(super) fn at<T>(&mut self, clock: ScheduleClock, change: impl FnOnce(&mut Self) -> T) -> T {
        self.leaps.note_clock(clock.now, clock.age);
        if let Some(through) = self.leaps.close_again(clock.now).filter(|&through| through > self.cursor) {
            self.leaps.note_missed((self.cursor, through));
            self.cursor = through;
        }
        if clock.now + GRACE < self.cursor && self.leaps.go_back(self.cursor, clock.now) {
            self.cursor = clock.now;
            self.last.iter_mut().for_each(|(_, since)| *since = clock.now);
        }
        // The lost cluster may have run any time up to then, so only a schedule that asks for all runs them again. No span
        // is noted, or a clock that is put back would run them.
        if let Some(restored_at) = self.restore_to_heed(clock).filter(|&it| self.cursor < it)
            && let Some(calendar) = self.calendar()
        {
            self.miss_times(&calendar, restored_at);
        }
        let before = self.cursor;
        let changed = change(self);
        if before < self.cursor && clock.now <= self.cursor + GRACE {
            self.leaps.follow_clock(clock.now, clock.age);
        }
        // The lost cluster may also have resumed or put a schedule that the backup has as paused, or does not have.
        if let Some(restored_at) = self.restore_to_heed(clock) {
            self.leaps.forget_missed_through(restored_at);
        }
        changed
    }

    /// A restore's time that is still to come may be from a fast clock, and must not stop every schedule.
    fn restore_to_heed(&self, clock: ScheduleClock) -> Option<WallTime> {
        clock.restored_at.filter(|&it| it <= clock.now && self.schedule.missed != Missed::All)
    }

    /// A new row has met no other clock, so it follows one that goes back to any time after `free_after`.
    pub(super) fn note_beginning(&mut self, free_after: WallTime) {
        self.leaps.note_missed((free_after, self.cursor));
    }

    /// What outlives the row's deletion.
    pub(super) fn past(&self) -> Past {
        (self.cursor, self.leaps.clone())
    }

    /// A new row goes on from where a deleted one with its key had stopped, and passes over the times since.
    pub(super) fn inherit(&mut self, past: Past, clock: ScheduleClock) {
        (self.cursor, self.leaps) = past;
        self.at(ScheduleClock { restored_at: None, ..clock }, |stored| {
            let free_after = stored.cursor;
            stored.cursor = free_after.max(clock.now);
            stored.note_beginning(free_after);
        });
    }

    pub(super) fn change(&mut self, id: &str, change: ScheduleChange, clock: ScheduleClock) -> Result<(), Failure> {
        self.at(clock, |stored| {
            let passed_over = stored.apply(id, change, clock.now)?;
            stored.leaps.note_passed_over(passed_over, clock.age);
            Ok(())
        })
    }

    /// The times that pass in a pause are not missed, and nor are those that a new expression would have had. No change takes
    /// the cursor back, so no time comes twice. Gives the span that the cursor has passed over with no run.
    pub(super) fn apply(&mut self, id: &str, change: ScheduleChange, now: WallTime) -> Result<Span, Failure> {
        let mut dealt_with = now;
        match change {
            ScheduleChange::Put(new) => {
                if (&new.cron, &new.time_zone) != (&self.schedule.cron, &self.schedule.time_zone) {
                    dealt_with = self.close_times(id, now);
                }
                self.schedule = new;
            }
            ScheduleChange::Pause if !self.is_paused => {
                dealt_with = self.close_times(id, now);
                // A trigger has been acknowledged, and stays.
                let before = self.queued.len();
                self.queued.retain(|run| is_triggered(run, id));
                (self.is_paused, self.skipped) = (true, self.skipped + (before - self.queued.len()) as u64);
            }
            ScheduleChange::Resume if self.is_paused => {
                dealt_with = self.cursor;
                (self.is_paused, self.cursor) = (false, self.cursor.max(now));
            }
            ScheduleChange::Trigger(trigger)
                if self.queued.iter().chain(&self.recent).any(|run| *run == scheduled_run_id(id, &trigger)) => {}
            ScheduleChange::Trigger(_) if self.queued.len() >= 2 * MOST_QUEUED => {
                return Err(Failure::new(
                    "too many of this schedule's runs are queued; try later, with another trigger id",
                ));
            }
            ScheduleChange::Trigger(trigger) => self.queued.push_back(scheduled_run_id(id, &trigger)),
            ScheduleChange::Pause | ScheduleChange::Resume | ScheduleChange::Delete => {}
        }
        Ok((dealt_with, now))
    }

    /// Deals with the times up to `now`. The runs that the plan names count as started.
    pub(super) fn advance(&mut self, id: &str, has_last_ended: bool, now: WallTime) -> Plan {
        let calendar = self.calendar();
        let overtaking_time = |last: &Option<(String, WallTime)>| {
            last.as_ref().and_then(|&(_, since)| calendar.as_ref()?.last_up_to(now).filter(|&time| time > since))
        };
        // Times that fall due together run in turn. A later one cancels them all, so they count as started before it.
        let cancels = self.schedule.overlap == Overlap::Cancel;
        let due = calendar.as_ref().and_then(|it| self.times(it).next()).filter(|&time| cancels && time <= now);
        if let Some(((_, since), due)) = self.last.as_mut().zip(due) {
            *since = (due - 1).max(*since);
        }
        let is_overtaken = cancels && overtaking_time(&self.last).is_some();
        let overtaken_through = self.last.as_ref().map(|&(_, since)| since).filter(|_| is_overtaken);
        self.last.take_if(|_| has_last_ended);
        let next_time = calendar.as_ref().and_then(|calendar| self.take_due_times(id, calendar, now));
        let free = match self.schedule.overlap {
            Overlap::Allow => self.queued.len(),
            _ => self.queued.len().min(self.last.is_none().into()),
        };
        let start: Vec<String> = self.queued.drain(..free).collect();
        for run in &start {
            let since = overtaken_through.filter(|&time| *run <= scheduled_run_id(id, &to_text(time))).unwrap_or(now);
            self.recent.push_front(run.clone());
            (self.last, self.started) = (Some((run.clone(), since)), self.started + 1);
        }
        self.recent.truncate(RECENT_RUNS);
        let awaited = self.last.as_ref().filter(|_| !self.queued.is_empty());
        let pause = |since| (now.saturating_sub(since) / 10).clamp(LEAST_PROBE_PAUSE, LONGEST_PROBE_PAUSE);
        let probe_at = awaited.map(|&(_, since)| now + pause(since));
        Plan {
            input: if start.is_empty() { String::new() } else { self.schedule.input.clone() },
            start,
            last: self.last.as_ref().map(|(run, _)| run.clone()),
            cancels_last: cancels
                && awaited.is_some()
                && (overtaking_time(&self.last).is_some() || self.queued.iter().any(|run| is_triggered(run, id))),
            wake_at: next_time.filter(|_| self.queued.len() < MOST_QUEUED).into_iter().chain(probe_at).min(),
        }
    }

    /// Corrects the counts for runs that a plan named, but whose ids others had taken.
    pub(super) fn count_as_skipped(&mut self, runs: &[String]) {
        self.recent.retain(|run| !runs.contains(run));
        self.last.take_if(|(run, _)| runs.contains(run));
        self.started = self.started.saturating_sub(runs.len() as u64);
        self.skipped += runs.len() as u64;
    }

    /// Before a change after which the times up to `now` can fall due no more. Each is queued or counted. Gives a time
    /// after which none was queued.
    fn close_times(&mut self, id: &str, now: WallTime) -> WallTime {
        let mut dealt_with = self.cursor;
        if let Some(calendar) = self.calendar() {
            self.take_due_times(id, &calendar, now);
            dealt_with = self.cursor;
            self.miss_times(&calendar, now);
        }
        self.cursor = self.cursor.max(now);
        dealt_with
    }

    /// Gives the first time that it leaves.
    fn take_due_times(&mut self, id: &str, calendar: &Calendar, now: WallTime) -> Option<WallTime> {
        self.pass_over_missed_times(calendar, now.saturating_sub(GRACE));
        self.queue_due_times(id, calendar, now)
    }

    /// Moves the cursor past those of the times up to `horizon` that are not to run.
    fn pass_over_missed_times(&mut self, calendar: &Calendar, horizon: WallTime) {
        let through = match self.schedule.missed {
            _ if self.times(calendar).next().is_none_or(|next| next > horizon) => return,
            Missed::All => return,
            Missed::Latest => calendar.last_up_to(horizon).map_or(0, |latest| latest - 1),
            Missed::Skip => horizon,
        };
        if through > self.cursor {
            self.leaps.note_missed((self.cursor, through));
        }
        self.miss_times(calendar, through);
    }

    fn miss_times(&mut self, calendar: &Calendar, through: WallTime) {
        self.missed += self.times(calendar).take(MOST_COUNTED).take_while(|&time| time <= through).count() as u64;
        self.cursor = self.cursor.max(through);
    }

    /// Gives the first time that it leaves. Times that fall due together run in turn, and do not skip one another.
    fn queue_due_times(&mut self, id: &str, calendar: &Calendar, now: WallTime) -> Option<WallTime> {
        let is_busy = self.last.is_some() || !self.queued.is_empty();
        for time in self.times(calendar) {
            if time > now || self.queued.len() >= MOST_QUEUED {
                return Some(time);
            }
            self.cursor = time;
            let is_made_up_for = self.schedule.missed == Missed::All && time + GRACE <= now;
            if is_busy && self.schedule.overlap == Overlap::Skip && !is_made_up_for {
                self.skipped += 1;
            } else {
                self.queued.push_back(scheduled_run_id(id, &to_text(time)));
            }
        }
        None
    }
}

/// A trigger's id has no colon, and a time has.
fn is_triggered(run: &str, schedule: &str) -> bool {
    !run[schedule.len()..].contains(':')
}
