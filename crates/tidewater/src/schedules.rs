//! The [`Client`]'s requests about schedules.

use std::{
    collections::BTreeMap,
    time::{SystemTime, UNIX_EPOCH},
};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_protocol::{
    BUILT_IN_SERVICE, codec, frames,
    schedules::{
        CHANGE_SCHEDULE, READ_SCHEDULE, SCHEDULES, ScheduleChange, StoredSchedule, has_ever_existed,
        parts_of_schedule_key, scheduled_run_id,
    },
    value,
};

use crate::{
    Client, ClientError, Failure, Missed, Overlap, Progress, Schedule, Table, Unavailable, Until, Value, Workflow,
    http::clients_aim,
};

/// With a time or a trigger's id after it, a run's id still fits the routes.
const LONGEST_ID: usize = 100;
const LARGEST_INPUT_BYTES: usize = 64 << 10;
const NEXT_TIMES: usize = 5;

/// A schedule, and what it has done.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[non_exhaustive]
pub struct ScheduleReport {
    /// The service and name of the workflow that it starts, such as `reports/nightly`.
    pub workflow: String,
    /// Its own id. Each run's is this, an `@`, and the time in UTC or the trigger's id.
    pub id: String,
    /// When it starts runs.
    pub cron: String,
    /// The zone that `cron` is read in.
    pub time_zone: String,
    /// Each run's input, as JSON.
    #[schemars(with = "serde_json::Value")]
    pub input: Box<RawValue>,
    /// What it does at a time when the last run has not ended.
    #[schemars(with = "String")]
    pub overlap: Overlap,
    /// What it does about the times that it could not keep to within a minute.
    #[schemars(with = "String")]
    pub missed: Missed,
    /// A paused schedule starts runs only when it is triggered.
    pub paused: bool,
    /// As RFC 3339, in UTC.
    pub next_times: Vec<String>,
    /// The ids of the runs that wait for an earlier one's end.
    pub queued_runs: Vec<String>,
    /// The ids of the last ten runs, newest first.
    pub recent_runs: Vec<String>,
    /// In all its life.
    pub runs_started: u64,
    /// The times that had no run because of an overlap.
    pub times_skipped: u64,
    /// The times that had no run because they were missed. One outage adds at most 1,000.
    pub times_missed: u64,
}

impl ScheduleReport {
    pub(crate) fn new(key: &str, stored: StoredSchedule) -> Result<ScheduleReport, ClientError> {
        let ([service, name, id], next_times) = (parts_of_schedule_key(key), stored.next_times(NEXT_TIMES));
        let Schedule { cron, time_zone, input, overlap, missed } = stored.schedule;
        Ok(ScheduleReport {
            workflow: format!("{service}/{name}"),
            id: id.into(),
            cron,
            time_zone,
            input: RawValue::from_string(input).map_err(|_| ClientError::Mismatch)?,
            overlap,
            missed,
            paused: stored.is_paused,
            next_times,
            queued_runs: stored.queued.into(),
            recent_runs: stored.recent.into(),
            runs_started: stored.started,
            times_skipped: stored.skipped,
            times_missed: stored.missed,
        })
    }
}

/// One schedule of one workflow, which need not exist. Every request is safe to send again.
pub struct ScheduleHandle<'a, Input> {
    client: &'a Client,
    /// Or why no schedule can have this name.
    key: Result<String, String>,
    input: std::marker::PhantomData<fn(Input)>,
}

impl Client {
    /// The schedule with this id, among those of this workflow.
    pub fn schedule<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> ScheduleHandle<'_, Input> {
        ScheduleHandle::new(self, [workflow.service(), workflow.name(), id])
    }

    /// All schedules, by workflow and id.
    pub async fn schedules(&self) -> Result<Vec<ScheduleReport>, ClientError> {
        let rows = self.built_in_rows(&SCHEDULES, usize::MAX, |_, _| true).await?;
        rows.into_iter().map(|(key, stored)| ScheduleReport::new(&key, stored)).collect()
    }

    /// The first rows that are `wanted` of a table of the runtime's own, from all the services that may hold any.
    pub(crate) async fn built_in_rows<V: Value>(
        &self,
        table: &Table<V>,
        most: usize,
        wanted: impl Fn(&str, &V) -> bool,
    ) -> Result<BTreeMap<String, V>, ClientError> {
        self.node().catch_up().await?;
        let (catalog, mut rows) = (self.node().catalog(), BTreeMap::new());
        let mut scan = self.scan_from(&self.layout().roots_of(|it| catalog.has_homes_in(it)), table.scan_after(None));
        while let Some(page) = scan.next_page().await? {
            rows.extend(page.into_iter().filter(|(key, row)| wanted(key, row)));
            (most..rows.len()).for_each(|_| _ = rows.pop_last());
        }
        Ok(rows)
    }
}

impl<'a, Input> ScheduleHandle<'a, Input> {
    pub(crate) fn new(client: &'a Client, [service, name, id]: [&str; 3]) -> Self {
        let key = if id.is_empty() || id.chars().count() > LONGEST_ID {
            Err(format!("a schedule's id has 1 to {LONGEST_ID} characters"))
        } else if service == BUILT_IN_SERVICE || name.contains('/') {
            Err(format!("`{service}/{name}` cannot have a schedule"))
        } else {
            Ok(format!("{service}/{name}/{id}"))
        };
        ScheduleHandle { client, key, input: std::marker::PhantomData }
    }

    /// Makes the schedule, or changes it. A paused one stays paused.
    pub fn put(
        &self,
        schedule: &Schedule<Input>,
    ) -> impl Future<Output = Result<ScheduleReport, ClientError>> + Send + use<'_, 'a, Input>
    where
        Input: Value,
    {
        let input = value::encode_from_client(&schedule.input).map_err(|why| why.to_string());
        let checked = input.and_then(|input| self.checked(schedule, &input));
        async move { self.change(ScheduleChange::Put(checked.map_err(refusal)?)).await }
    }

    /// Gives the schedule as it is stored, with this JSON for its input, or says what is wrong with it.
    pub(crate) fn checked<Any>(&self, schedule: &Schedule<Any>, input: &[u8]) -> Result<Schedule<String>, String> {
        self.key.clone()?;
        if input.len() > LARGEST_INPUT_BYTES {
            return Err(format!("a schedule's input may have {} KiB at most", LARGEST_INPUT_BYTES >> 10));
        }
        let schedule = schedule.with_input(String::from_utf8_lossy(input).into_owned());
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        schedule.check(now.as_micros() as u64).map(|()| schedule)
    }

    /// How it stands. Here and below, the error is [`ClientError::NotFound`] if there is no such schedule.
    pub async fn show(&self) -> Result<ScheduleReport, ClientError> {
        self.report(self.read().await?.1)
    }

    /// Starts no run until it is resumed. The runs that have started go on.
    pub async fn pause(&self) -> Result<ScheduleReport, ClientError> {
        self.change(ScheduleChange::Pause).await
    }

    /// Goes on with the next time from now.
    pub async fn resume(&self) -> Result<ScheduleReport, ClientError> {
        self.change(ScheduleChange::Resume).await
    }

    /// Has it start one more run for each `trigger_id`, as soon as its rule for overlaps allows. Gives that run's id.
    pub async fn trigger(&self, trigger_id: &str) -> Result<String, ClientError> {
        check_trigger_id(trigger_id).map_err(refusal)?;
        let outcome = self.send_trigger(trigger_id).await?;
        Ok(scheduled_run_id(&self.report(outcome.map_err(ClientError::Refused)?)?.id, trigger_id))
    }

    /// A change's outcome is kept under its name, and every release names a trigger's change by its id. If a deleted schedule
    /// has used that name up, the change has a second name, with the life of the schedule that it is for.
    async fn send_trigger(&self, trigger_id: &str) -> Result<Result<Option<StoredSchedule>, Failure>, ClientError> {
        let change = || (ScheduleChange::Trigger(trigger_id.into()), None);
        let life = self.life().await?;
        // Within one life, its id keeps a late try from acting.
        clients_aim::check(&life)?;
        let second_name = format!("{trigger_id}@{life}");
        // The first name is forgotten before the second.
        if self.client.look(&CHANGE_SCHEDULE, &self.id_of_change(&second_name)?, Until::Accepted).await?.is_none()
            && let Ok(Some(stored)) = self.send(trigger_id, change()).await?
            && (stored.life() == life || stored.life() == self.life().await?)
        {
            return Ok(Ok(Some(stored)));
        }
        self.send(&second_name, change()).await
    }

    async fn life(&self) -> Result<String, ClientError> {
        Ok(self.read().await?.1.ok_or(ClientError::NotFound)?.life().into())
    }

    /// Says whether there was such a schedule. The runs that have started go on.
    pub async fn delete(&self) -> Result<bool, ClientError> {
        match self.change(ScheduleChange::Delete).await {
            Err(ClientError::NotFound) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Tells a schedule that has been deleted from a mistyped id.
    pub(crate) async fn has_ever_existed(&self) -> Result<bool, ClientError> {
        Ok(has_ever_existed(self.read().await?.0))
    }

    /// This is a compare-and-set. So a try that has timed out cannot act after a later change. An ingress may get to a
    /// request only after that change, so the version is also its client's aim.
    pub(crate) async fn change(&self, change: ScheduleChange) -> Result<ScheduleReport, ClientError> {
        const TRIES: usize = 5;
        let digest = blake3::hash(&codec::encode(&change)).to_hex();
        for _ in 0..TRIES {
            let (version, stored) = self.read().await?;
            if stored.is_none() && !matches!(change, ScheduleChange::Put(_) | ScheduleChange::Delete) {
                return Err(ClientError::NotFound);
            }
            clients_aim::check(&version)?;
            match self.send(&format!("{version}:{digest:.16}"), (change.clone(), Some(version))).await? {
                Err(overtaken) if overtaken.is_retryable() => {}
                outcome => return self.report(outcome.map_err(ClientError::Refused)?),
            }
        }
        Err(Unavailable::TimedOut.into())
    }

    async fn send(
        &self,
        name: &str,
        change: (ScheduleChange, Option<u64>),
    ) -> Result<Result<Option<StoredSchedule>, Failure>, ClientError> {
        crate::http::look_for_a_hang_up().await;
        match self.client.start(&CHANGE_SCHEDULE, &self.id_of_change(name)?, &change, Until::Ended).await? {
            Progress::Ended { result, .. } => Ok(result),
            Progress::Running => Err(Unavailable::TimedOut.into()),
        }
    }

    fn id_of_change(&self, name: &str) -> Result<String, ClientError> {
        Ok(format!("{}#{name}", self.key()?))
    }

    async fn read(&self) -> Result<(u64, Option<StoredSchedule>), ClientError> {
        self.client.query(&READ_SCHEDULE, self.key()?, &()).await
    }

    fn report(&self, stored: Option<StoredSchedule>) -> Result<ScheduleReport, ClientError> {
        ScheduleReport::new(self.key()?, stored.ok_or(ClientError::NotFound)?)
    }

    fn key(&self) -> Result<&str, ClientError> {
        self.key.as_deref().map_err(refusal)
    }
}

pub(crate) fn check_trigger_id(id: &str) -> Result<(), &'static str> {
    frames::is_name(id)
        .then_some(())
        .ok_or("a trigger's id has 1 to 64 letters, digits, `.`, `_` or `-`, with no dot in front")
}

fn refusal(why: impl Into<String>) -> ClientError {
    ClientError::Refused(Failure::new(why))
}
