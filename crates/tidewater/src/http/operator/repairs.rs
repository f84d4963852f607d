//! Retrying, settling and forking runs, one at a time or all that a filter finds. `docs/operating/repair.md` has the rules.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    HandlerId, Outcome, Response, RunOrder, RunReport, frames,
    history::RunEvent,
    repair::{Build, ForkRequest, RefusedTry, RunJournal},
};

use super::{
    run_reports::{JsonText, WorkflowReport, present},
    runs::RunName,
    search::refusal,
};
use crate::{
    Client, ClientError, Delivery, Failure, RunFilter,
    http::api::{Body, Sent},
};

/// The runs of one page are repaired side by side.
const LONGEST_PAGE: u16 = 100;

/// What an operator does to a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Repair {
    /// Tries a paused run, or a stuck step, again now.
    Retry,
    /// Gives a stuck step an outcome, unless the step gets its own first.
    Settle(Settlement),
    /// Runs an ended run again under a new id, with the results of the steps that still stand.
    Fork(ForkRequest),
    /// Makes the run stop waiting, undo its steps and end.
    Cancel,
    /// Stops the run, and undoes nothing.
    Kill,
}

/// The body of `POST …/settle`. It has either a `result` or a `failure`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settlement {
    /// Which step.
    pub step: StepName,
    /// What the workflow is to get from it.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub result: Option<JsonText>,
    /// The reason with which it is to fail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
    /// With a failure: the step may have acted, and the run's ending is to say so.
    #[serde(default)]
    pub in_doubt: bool,
}

/// A step of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a step's number, or its name as SERVICE/NAME")]
pub enum StepName {
    /// Its number in the run's history.
    Position(u32),
    /// Every stuck step with this `SERVICE/NAME`.
    Name(String),
}

/// `POST /v1/runs/{service}/{name}/{id}/{retry, settle or fork}`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairReport {
    /// Its service and name, such as `orders/place`.
    pub workflow: String,
    /// The run's id.
    pub id: String,
    /// What came of it. A request about one run gets an error in place of the last two.
    pub outcome: RepairOutcome,
    /// The id of the fork.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork: Option<String>,
    /// Why it was refused, or is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// What came of the repair of one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RepairOutcome {
    /// It is durable.
    Done,
    /// The run had ended.
    Ended,
    /// Nothing was done.
    Refused,
    /// It may have been done. It is safe to ask again.
    Unknown,
}

/// `POST /v1/runs/{retry, settle, fork, cancel or kill}?FILTERS`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairsReport {
    /// One page.
    pub runs: Vec<RepairReport>,
    /// The `from` of the next page, if there may be one.
    pub next: Option<String>,
}

impl Repair {
    /// The last segment of its route.
    pub(crate) fn word(&self) -> &'static str {
        match self {
            Repair::Retry => "retry",
            Repair::Settle(_) => "settle",
            Repair::Fork(_) => "fork",
            Repair::Cancel => "cancel",
            Repair::Kill => "kill",
        }
    }

    pub(crate) fn body(&self) -> Option<Box<serde_json::value::RawValue>> {
        match self {
            Repair::Settle(settlement) => serde_json::value::to_raw_value(settlement).ok(),
            Repair::Fork(request) => serde_json::value::to_raw_value(request).ok(),
            _ => None,
        }
    }
}

impl Settlement {
    /// The step succeeds with this result.
    pub fn result(step: StepName, result: &impl crate::Value) -> Result<Settlement, Failure> {
        let json =
            tidewater_protocol::value::encode_from_client(result).map_err(|why| Failure::new(why.to_string()))?;
        let result = serde_json::from_slice(&json).map_err(|why| Failure::new(why.to_string()))?;
        Ok(Settlement { step, result: Some(result), failure: None, in_doubt: false })
    }

    /// The step fails with this reason, as one that did nothing.
    pub fn failure(step: StepName, reason: impl Into<String>) -> Settlement {
        Settlement { step, result: None, failure: Some(reason.into()), in_doubt: false }
    }

    pub(super) fn check(&self) -> Result<(), &'static str> {
        match (&self.result, &self.failure) {
            (Some(_), None) if self.in_doubt => Err("`in_doubt` goes with a `failure`, and not with a `result`"),
            (Some(_), None) | (None, Some(_)) => Ok(()),
            _ => Err("give either a `result` or a `failure`"),
        }
    }
}

impl Client {
    /// Repairs the run of this workflow, which is named as `SERVICE/NAME`. It is safe to repeat.
    pub async fn repair(&self, workflow: &str, id: &str, repair: &Repair) -> Result<RepairReport, ClientError> {
        let (service, name) = workflow.split_once('/').ok_or_else(|| refusal("write the workflow as SERVICE/NAME"))?;
        let run = RunName { service: service.into(), name: name.into(), id: id.into() };
        let give = async |order| self.deliver(run.order(self, order).await?).await.map(|delivery| (delivery, None));
        let repairing = async {
            match repair {
                Repair::Retry => give(RunOrder::Retry).await,
                Repair::Cancel => give(RunOrder::Cancel).await,
                Repair::Kill => give(RunOrder::Kill).await,
                Repair::Settle(settlement) => Ok((self.settle(&run, settlement).await?, None)),
                Repair::Fork(request) => Ok((Delivery::Durable, Some(self.fork(&run, request).await?))),
            }
        };
        let (delivery, fork) = run.logged(repair.word(), repairing).await?;
        let outcome = if delivery == Delivery::Ended { RepairOutcome::Ended } else { RepairOutcome::Done };
        Ok(RepairReport { workflow: workflow.into(), id: id.into(), outcome, fork, reason: None })
    }

    /// Repairs one page of the runs that pass the filter. The pages leave out the runs that start or end after the first was asked
    /// for, so that a fork which fails is not forked in its turn.
    pub async fn repair_page(&self, filter: &RunFilter, repair: &Repair) -> Result<RepairsReport, ClientError> {
        if (RunFilter { limit: None, from: None, ..filter.clone() }) == RunFilter::default() {
            return Err(refusal("give at least one filter, such as `state=paused`"));
        }
        let (began, from) = match filter.from.as_deref() {
            None => (SystemTime::now(), None),
            Some(from) => read_cursor(from).ok_or_else(|| refusal("`from` must be the `next` of an earlier page"))?,
        };
        let (until, limit) = (filter.until.map_or(began, |it| it.min(began)), filter.limit.unwrap_or(LONGEST_PAGE));
        let page = RunFilter { until: Some(until), from, limit: Some(limit.min(LONGEST_PAGE)), ..filter.clone() };
        let page = self.runs(&page).await?;
        let report = async |run: WorkflowReport| {
            self.repair(&run.workflow, &run.id, repair).await.unwrap_or_else(|why| {
                let is_unknown = matches!(why, ClientError::Unavailable(_));
                let outcome = if is_unknown { RepairOutcome::Unknown } else { RepairOutcome::Refused };
                RepairReport { workflow: run.workflow, id: run.id, outcome, fork: None, reason: Some(why.to_string()) }
            })
        };
        let began = began.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let runs = join_all(page.workflows.into_iter().map(report)).await;
        Ok(RepairsReport { runs, next: page.next.map(|next| format!("{began}-{next}")) })
    }

    async fn settle(&self, run: &RunName, settlement: &Settlement) -> Result<Delivery, ClientError> {
        settlement.check().map_err(refusal)?;
        let report = run.report(self).await?;
        if report.standing().has_ended() {
            return Ok(Delivery::Ended);
        }
        let tries = self.tries_to_settle(run, &settlement.step).await?;
        let steps = match self.steps_to_settle(&report, &settlement.step) {
            Ok(steps) if tries.is_empty() => steps,
            Err(why) if tries.is_empty() => return Err(why),
            found => {
                let is_stuck = |step: &(u32, _)| report.stuck_steps.iter().any(|it| it.0 == step.0);
                found.unwrap_or_default().into_iter().filter(is_stuck).collect()
            }
        };
        let steps = steps.into_iter().map(|(position, step)| (position, step, None));
        let mut delivery = Delivery::Durable;
        for (position, step, next_try) in steps.chain(tries.into_iter().map(|it| (it.position, it.step, Some(it.key))))
        {
            let outcome = self.outcome_of(step, settlement)?;
            delivery = self.deliver(run.order(self, RunOrder::Settle { position, outcome, next_try }).await?).await?;
        }
        Ok(delivery)
    }

    /// One for each call that the name fits, and that the run is between two tries of.
    async fn tries_to_settle(&self, run: &RunName, name: &StepName) -> Result<Vec<RefusedTry>, ClientError> {
        let journal = run.journal(self).await?.ok().and_then(|journal| RunJournal::decode(&journal));
        let mut tries = journal.map(|it| self.on_own_build(|build| it.refused_tries(build))).unwrap_or_default();
        let (catalog, mut keys) = (self.node().catalog(), BTreeSet::new());
        tries.retain(|it| {
            let is_named = match name {
                StepName::Position(position) => it.position == *position,
                StepName::Name(name) => catalog.name_of(it.step) == *name,
            };
            is_named && keys.insert(it.key.text.clone())
        });
        Ok(tries)
    }

    fn steps_to_settle(&self, run: &RunReport, name: &StepName) -> Result<Vec<(u32, HandlerId)>, ClientError> {
        let (steps, events) = run.history.as_ref().and_then(|it| it.read().ok()).ok_or(ClientError::Mismatch)?;
        let step_at = |position: u32| Some((position, steps.get(position as usize)?.handler));
        let name = match name {
            StepName::Position(position) => {
                let why = || refusal(format!("it has {} steps, which are numbered from 0", steps.len()));
                return step_at(*position).map(|step| vec![step]).ok_or_else(why);
            }
            StepName::Name(name) => name,
        };
        let stuck = run.stuck_steps.iter().filter(|(_, stuck)| stuck == name);
        let mut found: Vec<_> = stuck.filter_map(|&(position, _)| step_at(position)).collect();
        if found.is_empty() {
            // An earlier try of this request may have settled it.
            let settled = events.iter().filter_map(|(_, event)| match event {
                RunEvent::Settled { position, .. } => step_at(*position),
                _ => None,
            });
            let catalog = self.node().catalog();
            found.extend(settled.rev().find(|&(_, step)| catalog.name_of(step) == *name));
        }
        let stuck = run.stuck_steps.iter().map(|(position, name)| format!("step {position} `{name}`"));
        match stuck.reduce(|all, step| format!("{all}, {step}")) {
            _ if !found.is_empty() => Ok(found),
            Some(others) => Err(refusal(format!("no step `{name}` is stuck. These are: {others}"))),
            None => Err(refusal("none of its steps is stuck")),
        }
    }

    /// A result that the workflow could not read would pause the run for good, so it is checked first.
    fn outcome_of(&self, step: HandlerId, settlement: &Settlement) -> Result<Outcome, ClientError> {
        let Some(JsonText(json)) = &settlement.result else {
            let reason = settlement.failure.clone().unwrap_or_default();
            return Ok(Err(if settlement.in_doubt { Failure::in_doubt(reason) } else { Failure::new(reason) }));
        };
        let (catalog, json) = (self.node().catalog(), json.get().as_bytes());
        let full_name = catalog.name_of(step);
        let linked = self
            .node()
            .linked_code()
            .and_then(|code| code.rewrite_output(step, json))
            .filter(|_| !catalog.is_remote(step));
        let result = linked.unwrap_or_else(|| {
            let shape = self.node().shape();
            let schema = full_name.split_once('/').and_then(|(service, name)| {
                let stored = shape.layout.manifests.get(service)?;
                [stored.current(), stored.retired()].into_iter().find_map(|manifest| output_schema(manifest, name))
            });
            let body = Body::of_bytes(Bytes::copy_from_slice(json));
            let sent = body.and_then(|body| Sent::check(body, schema.unwrap_or(&Default::default())));
            sent.and_then(|sent| sent.value).map_err(|problem| problem.detail.replace("the body is malformed: ", ""))
        });
        result.map(Ok).map_err(|why| refusal(format!("that is no result of `{full_name}`: {why}")))
    }

    async fn fork(&self, run: &RunName, request: &ForkRequest) -> Result<String, ClientError> {
        let cannot = |why: &dyn std::fmt::Display| refusal(format!("`{}` cannot be forked: {why}", run.id));
        let journal = run.journal(self).await?.map_err(|why| cannot(&why))?;
        let journal = RunJournal::decode(&journal).ok_or(ClientError::Mismatch)?;
        let plan = self.on_own_build(|build| journal.plan_fork(request, build)).map_err(|why| cannot(&why))?;
        let fork = RunName { id: plan.id(), service: run.service.clone(), name: run.name.clone() };
        match self.ask(fork.order(self, plan.order()).await?).await? {
            Response::Done => return Ok(fork.id),
            Response::Running => {}
            Response::Answer(Err(why)) => return Err(cannot(&why)),
            _ => return Err(ClientError::Mismatch),
        }
        let history = fork.report(self).await?.history.and_then(|history| history.read().ok());
        let origin = history.into_iter().flat_map(|(_, events)| events).find_map(|(_, event)| match event {
            RunEvent::Forked(origin) => Some(origin),
            _ => None,
        });
        match origin {
            Some(origin) if origin == *plan.origin() => Ok(fork.id),
            Some(origin) if origin.started == plan.origin().started => Err(cannot(&format!(
                "a run has one fork, and `{0}` was made with other options. Fork `{0}` once it has ended",
                fork.id
            ))),
            _ => Err(cannot(&format!("another run has the id `{}`", fork.id))),
        }
    }

    pub(super) fn on_own_build<T>(&self, replay: impl FnOnce(Build) -> T) -> T {
        let (catalog, shape) = (self.node().catalog(), self.node().shape());
        replay(Build {
            code: self.node().linked_code().unwrap_or(&Default::default()),
            catalog: &catalog,
            layout: &shape.layout.clone().into(),
        })
    }
}

fn output_schema<'a>(
    service: &'a frames::ServiceManifest,
    name: &str,
) -> Option<&'a serde_json::Map<String, serde_json::Value>> {
    let of_handler = service.handlers.get(name).map(|it| &it.output);
    of_handler.or(service.effects.get(name).map(|it| &it.output)).or(service.workflows.get(name).map(|it| &it.output))
}

fn read_cursor(text: &str) -> Option<(SystemTime, Option<String>)> {
    let (began, from) = text.split_once('-')?;
    Some((UNIX_EPOCH.checked_add(Duration::from_micros(began.parse().ok()?))?, Some(from.into())))
}
