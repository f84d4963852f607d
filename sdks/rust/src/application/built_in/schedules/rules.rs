//! What a change, or the passing of time, does to a schedule's row: the rules for overlaps and missed times.

use std::iter::successors;

use serde::{Deserialize, Serialize};

use super::{
    Missed, Overlap, Schedule, ScheduleChange, StoredSchedule,
    calendar::{Calendar, to_text},
    scheduled_run_id,
};
use crate::{Failure, MILLISECOND, Micros, SECOND, WallTime};

/// A time that is met later than this is missed. No failover takes so long.
const GRACE: Micros = 60 * SECOND;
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
        let (is_paused, queued, last, recent, started, skipped, missed) = Default::default();
        StoredSchedule { schedule, is_paused, timer, cursor: now, queued, last, recent, started, skipped, missed }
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
        successors(calendar.next_after(self.cursor), |&time| calendar.next_after(time))
    }

    /// The times that pass in a pause are not missed, and nor are those that a new expression would have had. The cursor never
    /// goes back, whatever the clocks do, so no time comes twice.
    pub(super) fn apply(&mut self, id: &str, change: ScheduleChange, now: WallTime) -> Result<(), Failure> {
        match change {
            ScheduleChange::Put(new) => {
                if (&new.cron, &new.time_zone) != (&self.schedule.cron, &self.schedule.time_zone) {
                    self.cursor = self.cursor.max(now);
                }
                self.schedule = new;
            }
            ScheduleChange::Pause if !self.is_paused => {
                // A trigger has been acknowledged, and stays. Its id has no colon, and a time has.
                let before = self.queued.len();
                self.queued.retain(|run| !run[id.len()..].contains(':'));
                (self.is_paused, self.skipped) = (true, self.skipped + (before - self.queued.len()) as u64);
            }
            ScheduleChange::Resume if self.is_paused => (self.is_paused, self.cursor) = (false, self.cursor.max(now)),
            ScheduleChange::Trigger(_) if self.queued.len() >= 2 * MOST_QUEUED => {
                return Err(Failure::new(
                    "too many of this schedule's runs are queued; try later, with another trigger id",
                ));
            }
            ScheduleChange::Trigger(trigger) => self.queued.push_back(scheduled_run_id(id, &trigger)),
            ScheduleChange::Pause | ScheduleChange::Resume | ScheduleChange::Delete => {}
        }
        Ok(())
    }

    /// Deals with the times up to `now`. The runs that the plan names count as started.
    pub(super) fn advance(&mut self, id: &str, has_last_ended: bool, now: WallTime) -> Plan {
        self.last.take_if(|_| has_last_ended);
        let next_time = self.calendar().and_then(|calendar| {
            self.pass_over_missed_times(&calendar, now.saturating_sub(GRACE));
            self.queue_due_times(id, &calendar, now)
        });
        let free = match self.schedule.overlap {
            Overlap::Allow => self.queued.len(),
            _ => self.queued.len().min(self.last.is_none().into()),
        };
        let start: Vec<String> = self.queued.drain(..free).collect();
        for run in &start {
            self.recent.push_front(run.clone());
            (self.last, self.started) = (Some((run.clone(), now)), self.started + 1);
        }
        self.recent.truncate(RECENT_RUNS);
        let awaited = self.last.as_ref().filter(|_| !self.queued.is_empty());
        let pause = |since| (now.saturating_sub(since) / 10).clamp(LEAST_PROBE_PAUSE, LONGEST_PROBE_PAUSE);
        let probe_at = awaited.map(|&(_, since)| now + pause(since));
        Plan {
            input: if start.is_empty() { String::new() } else { self.schedule.input.clone() },
            start,
            last: self.last.as_ref().map(|(run, _)| run.clone()),
            cancels_last: awaited.is_some() && self.schedule.overlap == Overlap::Cancel,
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

    /// Moves the cursor past those of the times up to `horizon` that are not to run.
    fn pass_over_missed_times(&mut self, calendar: &Calendar, horizon: WallTime) {
        let through = match self.schedule.missed {
            _ if self.times(calendar).next().is_none_or(|next| next > horizon) => return,
            Missed::All => return,
            Missed::Latest => calendar.last_up_to(horizon).map_or(0, |latest| latest - 1),
            Missed::Skip => horizon,
        };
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
