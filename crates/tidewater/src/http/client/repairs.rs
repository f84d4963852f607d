//! An operator's repairs, from outside the cluster.

use axum::{body::Bytes, http::Method};

use super::{HttpClient, HttpError, mismatch, segment, wrap};
use crate::{
    Repair, RunFilter, Settlement, Value, Workflow,
    http::reports::{RepairReport, RepairsReport, WorkflowReport},
};

impl HttpClient {
    /// Tries a paused run, or its stuck steps, again now. Like the rest here, it needs [the operator's token](Self::as_operator).
    pub async fn retry<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<RepairReport, HttpError> {
        self.repair(run_path(workflow, id)?, &Repair::Retry).await
    }

    /// Gives a stuck step an outcome, unless the step gets its own first.
    pub async fn settle<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        settlement: Settlement,
    ) -> Result<RepairReport, HttpError> {
        self.repair(run_path(workflow, id)?, &Repair::Settle(settlement)).await
    }

    /// Runs an ended run again, with the results of the steps that still stand, and gives the fork's id.
    pub async fn fork<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        request: crate::ForkRequest,
    ) -> Result<String, HttpError> {
        let report = self.repair(run_path(workflow, id)?, &Repair::Fork(request)).await?;
        report.fork.ok_or_else(|| mismatch("it names no fork"))
    }

    /// Repairs every run that passes the filter, and says what came of each.
    pub async fn repair_all(&self, filter: &RunFilter, repair: &Repair) -> Result<Vec<RepairReport>, HttpError> {
        let (mut filter, mut all) = (filter.clone(), vec![]);
        loop {
            let path = format!("/v1/runs/{}?{}", repair.word(), filter.to_query());
            let answer = self.send(Method::POST, path, body_of(repair)).await?;
            let RepairsReport { runs, next } = serde_json::from_slice(&answer).map_err(mismatch)?;
            all.extend(runs);
            filter.from = next;
            if filter.from.is_none() {
                return Ok(all);
            }
        }
    }

    /// Like [`history`](Self::history), with the steps' keys, inputs and results.
    pub async fn history_with_values<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
    ) -> Result<WorkflowReport, HttpError> {
        let answer = self.send(Method::GET, run_path(workflow, id)? + "?values=true", Bytes::new()).await?;
        serde_json::from_slice(&answer).map_err(mismatch)
    }

    async fn repair(&self, run: String, repair: &Repair) -> Result<RepairReport, HttpError> {
        let answer = self.send(Method::POST, format!("{run}/{}", repair.word()), body_of(repair)).await?;
        serde_json::from_slice(&answer).map_err(mismatch)
    }
}

fn body_of(repair: &Repair) -> Bytes {
    repair.body().map(|body| wrap(&body)).unwrap_or_default()
}

pub(super) fn run_path<Input: Value, Output: Value>(
    workflow: &Workflow<Input, Output>,
    id: &str,
) -> Result<String, HttpError> {
    Ok(format!("/v1/runs/{}/{}/{}", workflow.service(), workflow.name(), segment(id)?))
}
