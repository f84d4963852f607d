//! The [`HttpClient`]'s requests about schedules.

use axum::{body::Bytes, http::Method};
use serde::de::DeserializeOwned;

use super::{HttpClient, HttpError, as_field, mismatch, segment, wrap};
use crate::{
    Schedule, ScheduleReport, Value, Workflow,
    http::reports::{DeletionReport, SchedulesReport, TriggerReport},
};

/// One schedule of one workflow, which need not exist. It works like a [`ScheduleHandle`](crate::ScheduleHandle).
pub struct HttpSchedule<'a, Input, Output> {
    client: &'a HttpClient,
    workflow: &'a Workflow<Input, Output>,
    id: &'a str,
}

impl HttpClient {
    /// The schedule with this id, among those of this workflow.
    pub fn schedule<'a, Input, Output>(
        &'a self,
        workflow: &'a Workflow<Input, Output>,
        id: &'a str,
    ) -> HttpSchedule<'a, Input, Output> {
        HttpSchedule { client: self, workflow, id }
    }

    /// The schedules of all exposed workflows, by workflow and id.
    pub async fn schedules(&self) -> Result<Vec<ScheduleReport>, HttpError> {
        let (mut all, mut from) = (vec![], Some(String::new()));
        while let Some(start) = from {
            let answer = self.send(Method::GET, format!("/v1/schedules?from={start}"), Bytes::new()).await?;
            let page: SchedulesReport = serde_json::from_slice(&answer).map_err(mismatch)?;
            all.extend(page.schedules);
            from = page.next.as_deref().map(segment).transpose()?;
        }
        Ok(all)
    }
}

impl<Input: Value, Output: Value> HttpSchedule<'_, Input, Output> {
    /// Makes the schedule, or changes it. A paused one stays paused.
    pub async fn put(&self, schedule: &Schedule<Input>) -> Result<ScheduleReport, HttpError> {
        self.ask(Method::PUT, "", wrap(&schedule.with_input(as_field(&schedule.input)?))).await
    }

    /// How it stands.
    pub async fn show(&self) -> Result<ScheduleReport, HttpError> {
        self.ask(Method::GET, "", Bytes::new()).await
    }

    /// Starts no run until it is resumed. The runs that have started go on.
    pub async fn pause(&self) -> Result<ScheduleReport, HttpError> {
        self.ask(Method::POST, "/pause", Bytes::new()).await
    }

    /// Goes on with the next time from now.
    pub async fn resume(&self) -> Result<ScheduleReport, HttpError> {
        self.ask(Method::POST, "/resume", Bytes::new()).await
    }

    /// Queues one more run for each `trigger_id`, and gives that run's id. It may not have started yet.
    pub async fn trigger(&self, trigger_id: &str) -> Result<String, HttpError> {
        let report = self.ask(Method::PUT, &format!("/triggers/{}", segment(trigger_id)?), Bytes::new()).await;
        report.map(|TriggerReport { run_id }| run_id)
    }

    /// Does nothing if there is no such schedule. The runs that have started go on.
    pub async fn delete(&self) -> Result<(), HttpError> {
        self.ask::<DeletionReport>(Method::DELETE, "", Bytes::new()).await.map(drop)
    }

    async fn ask<T: DeserializeOwned>(&self, method: Method, suffix: &str, body: Bytes) -> Result<T, HttpError> {
        let path =
            format!("/v1/schedules/{}/{}/{}{suffix}", self.workflow.service(), self.workflow.name(), segment(self.id)?);
        serde_json::from_slice(&self.client.send(method, path, body).await?).map_err(mismatch)
    }
}
