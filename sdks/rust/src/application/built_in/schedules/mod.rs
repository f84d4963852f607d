//! Schedules, which start a workflow at the times of a cron expression.
//!
//! A schedule is one row, under the key `SERVICE/NAME/ID`. A client changes it through a short workflow, and reads it by a
//! query. One long workflow, its *timer*, sleeps until the next time and starts the runs. The calendar is consulted only in
//! handlers, whose results are journaled, so new rules for a time zone cannot upset a replay.
//!
//! A run's id is the schedule's id and its time. So a time that a restored cluster meets again is known by the restore's list.

mod calendar;
#[cfg(test)]
mod clock_tests;
#[cfg(test)]
mod leap_tests;
mod leaps;
#[cfg(test)]
mod restore_tests;
mod rules;
#[cfg(test)]
mod tests;
mod timer;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

pub(super) use self::timer::LONGEST_SLEEP;
pub use self::timer::TIMER;
use self::{
    calendar::Calendar,
    leaps::{Leaps, Past},
};
use super::{BUILT_IN_SERVICE, message::RunMessage};
use crate::{Application, Failure, Flow, Handler, HandlerId, Micros, State, Step, Table, Value, WallTime, Workflow};

/// When to start a workflow, and with which input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule<Input> {
    /// Minute, hour, day, month and day of the week, with seconds in front if there are six. Or a name such as `@daily`.
    pub cron: String,
    /// A name from the IANA database, such as `Europe/Paris`.
    pub time_zone: String,
    /// What each run is started with.
    pub input: Input,
    /// What to do at a time when the last run has not ended.
    pub overlap: Overlap,
    /// What to do about the times that could not be kept to within a minute.
    pub missed: Missed,
}

/// What a schedule does at a time when its last run has not ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Overlap {
    /// Starts nothing for that time.
    #[default]
    Skip,
    /// Starts the run once the earlier ones have ended.
    Queue,
    /// Cancels the last run, and starts the newest once that has ended.
    Cancel,
    /// Starts the run at once.
    Allow,
}

/// What a schedule does about the times that it could not keep to within a minute, as after an outage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Missed {
    /// Starts a run for the last of them.
    #[default]
    Latest,
    /// Starts a run for each.
    All,
    /// Starts none.
    Skip,
}

impl<Input> Schedule<Input> {
    /// In UTC, with the default rules.
    pub fn new(cron: &str, input: Input) -> Self {
        Schedule { cron: cron.into(), time_zone: "UTC".into(), input, overlap: Overlap::Skip, missed: Missed::Latest }
    }

    #[doc(hidden)]
    pub fn with_input<Other>(&self, input: Other) -> Schedule<Other> {
        let (cron, time_zone) = (self.cron.trim().into(), self.time_zone.trim().into());
        Schedule { cron, time_zone, input, overlap: self.overlap, missed: self.missed }
    }

    /// Fails with a message for a person if the expression or the time zone is wrong, or if no time lies ahead.
    #[doc(hidden)]
    pub fn check(&self, now: WallTime) -> Result<(), String> {
        let next = self.calendar()?.next_after(now);
        next.map(drop).ok_or_else(|| format!("the cron expression `{}` matches no time in the future", self.cron))
    }

    fn calendar(&self) -> Result<Calendar, String> {
        Calendar::new(&self.cron, &self.time_zone)
    }
}

/// A schedule's row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct StoredSchedule {
    /// The input is JSON text, which no type here has read.
    pub schedule: Schedule<String>,
    pub is_paused: bool,
    /// The id of the run that serves it. One that is deleted and made again has another.
    timer: String,
    /// Every time up to this has been dealt with.
    cursor: WallTime,
    /// The ids of the runs that wait for an earlier one's end.
    pub queued: VecDeque<String>,
    /// The last run and when it started, until it is known to have ended.
    last: Option<(String, WallTime)>,
    /// Newest first.
    pub recent: VecDeque<String>,
    pub started: u64,
    /// How many times were left out by the rule for overlaps, and by that for missed times.
    pub skipped: u64,
    pub missed: u64,
    #[serde(default, skip_serializing_if = "Leaps::is_empty")]
    leaps: Leaps,
}

/// What the leader of a schedule's row gives the steps that change it. Their runs' homes may have other clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[doc(hidden)]
pub struct ScheduleClock {
    pub now: WallTime,
    /// The shard's age, which no wall clock moves.
    pub age: Micros,
    /// When the cluster began, if that was from a backup.
    pub restored_at: Option<WallTime>,
}

impl ScheduleClock {
    pub const STEPS: [HandlerId; 2] = [WRITE.id(), timer::ADVANCE.id()];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[doc(hidden)]
pub enum ScheduleChange {
    Put(Schedule<String>),
    Pause,
    Resume,
    /// Starts a run with this in place of a time.
    Trigger(String),
    Delete,
}

#[doc(hidden)]
pub static SCHEDULES: Table<StoredSchedule> = Table::new(".tidewater schedules");

/// How often each schedule has been changed. It outlives a deletion, or a late copy of a request could bring the schedule back.
static VERSIONS: Table<u64> = Table::new(".tidewater schedule versions");

/// The times that the deleted schedules with this key had dealt with.
static PASTS: Table<Past> = Table::new(".tidewater schedule pasts");

/// A version counts in its upper half the changes that have found no schedule.
const IDLE_CHANGE: u64 = 1 << 32;

/// Whether there is, or ever was, a schedule whose key has this version.
#[doc(hidden)]
pub fn has_ever_existed(version: u64) -> bool {
    !version.is_multiple_of(IDLE_CHANGE)
}

/// Gives the version too.
#[doc(hidden)]
pub const READ_SCHEDULE: Handler<(), (u64, Option<StoredSchedule>)> =
    Handler::new(BUILT_IN_SERVICE, "read-schedule", |state, ()| {
        Ok((state.get(&VERSIONS, state.key()).unwrap_or(0), state.get(&SCHEDULES, state.key())))
    });

/// With the version that the change is meant for, if it matters. Any other gives a retryable failure.
type Conditional = (ScheduleChange, Option<u64>);

/// Its id is the schedule's key, a `#`, and what tells this change from others. It gives the row as the change left it, or as
/// it was when it was deleted, or `None` if there is none.
#[doc(hidden)]
pub const CHANGE_SCHEDULE: Workflow<Conditional, Option<StoredSchedule>> =
    Workflow::new(BUILT_IN_SERVICE, "change-schedule");

const WRITE: Handler<(Conditional, WallTime), Option<StoredSchedule>> = step_with_clock("write-schedule");

/// Only names a step. Its code is registered apart, since that takes a [`ScheduleClock`] too.
const fn step_with_clock<Input: Value, Output: Value>(name: &'static str) -> Handler<Input, Output> {
    Handler::new(BUILT_IN_SERVICE, name, |_, _| Err(Failure::defect("this step is not a query")))
}

/// The service, the workflow and the id in a schedule's key.
#[doc(hidden)]
pub fn parts_of_schedule_key(key: &str) -> [&str; 3] {
    let mut parts = key.splitn(3, '/');
    std::array::from_fn(|_| parts.next().unwrap_or_default())
}

/// The id of the run for a time or a trigger.
#[doc(hidden)]
pub fn scheduled_run_id(schedule: &str, occasion: &str) -> String {
    format!("{schedule}@{occasion}")
}

pub(super) fn add_to(application: Application) -> Application {
    let handlers = application.handler(&READ_SCHEDULE).handler(&timer::SKIP);
    let handlers = handlers.built_in_step(WRITE.name_in_service(), write);
    let handlers = handlers.built_in_step(timer::ADVANCE.name_in_service(), timer::advance);
    handlers.workflow(&CHANGE_SCHEDULE, change).workflow(&TIMER, timer::serve)
}

fn key_in(id: &str) -> &str {
    id.rsplit_once('#').map_or(id, |(key, _)| key)
}

async fn change(flow: Flow, change: Conditional) -> Result<Option<StoredSchedule>, Failure> {
    let is_deletion = change.0 == ScheduleChange::Delete;
    let stored = flow.call(&WRITE, key_in(flow.id()), &(change, flow.clock().await)).await?;
    if let Some(StoredSchedule { timer, last, .. }) = &stored
        && !timer::send(&flow, (BUILT_IN_SERVICE, TIMER.id), timer, RunMessage::Wake).await?
    {
        // One that was abandoned must know of the last run. One that has ended by a deletion refuses that other input.
        // Runtime version 22 gives none, and compares inputs when it replays.
        let last = last.as_ref().map(|(run, _)| run.clone()).filter(|_| !is_deletion && flow.follows_v23());
        let spawned = flow.joining().spawn(&TIMER, timer, &last).await;
        if last.is_none() {
            spawned?;
        }
    }
    Ok(stored)
}

fn write(
    state: &mut State,
    ((change, version), _): (Conditional, WallTime),
    clock: ScheduleClock,
) -> Result<Option<StoredSchedule>, Failure> {
    let (key, now) = (state.key(), clock.now);
    let stored = state.get(&SCHEDULES, key);
    if let Some(version) = version {
        if state.get(&VERSIONS, key).unwrap_or(0) != version {
            return Err(Failure::retryable("another change of the schedule came first"));
        }
        let is_idle = stored.is_none() && !matches!(change, ScheduleChange::Put(_));
        state.put(&VERSIONS, key, &version.wrapping_add(if is_idle { IDLE_CHANGE } else { 1 }));
    }
    let mut stored = match (stored, &change, state.step()) {
        (Some(stored), ..) => stored,
        (None, ScheduleChange::Put(schedule), Some(step)) => {
            let mut stored = StoredSchedule::new(schedule.clone(), format!("{key}#{}", step.to_text()), now);
            match state.get(&PASTS, key) {
                Some(past) => stored.inherit(past, clock),
                None => stored.note_beginning(if version.is_some_and(has_ever_existed) { now } else { 0 }),
            }
            stored
        }
        (None, ..) => return Ok(None),
    };
    if change == ScheduleChange::Delete {
        state.delete(&SCHEDULES, key);
        state.put(&PASTS, key, &stored.past());
    } else {
        stored.change(parts_of_schedule_key(key)[2], change, clock)?;
        state.put(&SCHEDULES, key, &stored);
    }
    Ok(Some(stored))
}
