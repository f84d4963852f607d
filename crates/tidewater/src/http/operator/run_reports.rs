//! The JSON of a run and its history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_protocol::{
    Catalog, JournalLine, Layout, Purpose, RunReport, RunState,
    history::{RunEvent, RunHistory, Standing, StepOutcome, StepRecord},
    repair::StepValues,
};

use crate::{Client, ClientError, Leftovers, SignalId};

/// The label that gives a run's state in the application's words.
const STATUS: &str = "status";

/// `GET /v1/runs`
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowsReport {
    /// One page, newest first. It may be short or empty though more follow.
    pub workflows: Vec<WorkflowReport>,
    /// Where the next page begins, if there may be one.
    pub next: Option<String>,
    /// The shards that did not answer. This build has no workflow in their services, but an earlier one may have had.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent: Vec<String>,
    /// The listing may miss runs that end meanwhile: thousands have since the page before, or a home's clock is far behind.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// `GET /v1/runs/{service}/{name}/{id}`, and `POST /v1/runs/{service}/{name}/{id}/kill?abandon=BOOL`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowReport {
    /// Its service and name, such as `orders/place`.
    pub workflow: String,
    /// The id that it was started under.
    pub id: String,
    /// `running`, `cancelling`, `paused`, `killing`, `succeeded`, `failed` or `cancelled`.
    pub state: String,
    /// For people: its label `status` if it has succeeded, and otherwise its state, with that label in brackets.
    pub status: String,
    /// Whether it waits only for timers, signals and children.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sleeping: bool,
    /// Whether it has long waited for a step or a worker.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stuck: bool,
    /// Why it is paused or stuck, or has failed.
    pub reason: Option<String>,
    /// Its steps, timers and signals that are outstanding, in words. If it is being killed, the steps not yet closed.
    pub waiting_for: Vec<String>,
    /// The names of the signals among those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_signals: Vec<String>,
    /// The steps that an operator may settle.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stuck_steps: Vec<StuckStep>,
    /// `None` if it began under a version that kept no times.
    pub started_unix_micros: Option<u64>,
    /// Likewise, or if it has not ended.
    pub ended_unix_micros: Option<u64>,
    /// Those that its code has set.
    pub labels: BTreeMap<String, String>,
    /// The times that its work was discarded and done again.
    pub rollbacks: u32,
    /// Empty in a list, and once the workflow has ended.
    pub journal: Vec<JournalLine>,
    /// Left out of a list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<HistoryReport>,
    /// Why it has no history, if it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_history: Option<String>,
    /// Once it has ended, the signals that were acknowledged and that it never took.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread_signals: Vec<SignalId>,
    /// Of a success: its steps in doubt, its undos that failed, and what was done after it gave up waiting.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub leftovers: String,
}

/// A step whose code has a defect, or whose call is slow or failing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckStep {
    /// Its number in the run, from zero.
    pub position: u32,
    /// Its handler or effect, such as `payment/charge`.
    pub name: String,
}

/// What a run has done. All of it is durable, but for the attempts of a call that is still under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryReport {
    /// What it was started with.
    pub input: JsonText,
    /// What it returned, if it has succeeded.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub output: Option<JsonText>,
    /// Every step that it has asked for, in that order.
    pub steps: Vec<StepReport>,
    /// All else that has happened to it, in order.
    pub events: Vec<EventReport>,
    /// Why its steps have no values, though those were asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_values: Option<String>,
}

/// A value as it is stored, so that no number in it is rounded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JsonText(pub Box<RawValue>);

impl PartialEq for JsonText {
    fn eq(&self, other: &JsonText) -> bool {
        self.0.get() == other.0.get()
    }
}

impl Eq for JsonText {}

/// An output of `null` is an output too.
pub(super) fn present<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<JsonText>, D::Error> {
    JsonText::deserialize(deserializer).map(Some)
}

/// One step. Each try of a retry is a step of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepReport {
    /// Its number in the run, from zero.
    pub position: u32,
    /// Its handler, effect or child workflow, such as `payment/charge`.
    pub name: String,
    /// What became of it.
    pub outcome: StepOutcome,
    /// For an effect, its calls and resolves. Zero if the step is not known to have begun.
    pub attempts: u32,
    /// The first 200 bytes of its failure's reason.
    pub error: Option<String>,
    /// For an effect, the cause of its last unclear attempt.
    pub last_call_error: Option<String>,
    /// If it is a child workflow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub child: Option<ChildReport>,
    /// When its chain left the run's home.
    pub sent_unix_micros: Option<u64>,
    /// When its chain came back.
    pub returned_unix_micros: Option<u64>,
    /// Its outcome is one that an operator gave it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub settled: bool,
    /// The run is a fork, and did not send this step: its outcome is an earlier run's, or an operator's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reused: bool,
    /// This and the next two come only if values are asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// What it was given, if it is the first of its chain.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub input: Option<JsonText>,
    /// What it returned, if it is the last of its chain.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub result: Option<JsonText>,
}

/// A step that is a workflow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildReport {
    /// The first 200 bytes of the child's id.
    pub id: String,
    /// `await`, `spawn` or `cancel`.
    pub purpose: String,
}

/// Something other than a step that has happened to a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventReport {
    /// `signal`, `timer`, `patch`, `cancelled`, `killed`, `continued`, `rollback`, `settled` or `forked`.
    pub kind: String,
    /// The same, in words and with its details.
    pub what: String,
    /// When the run's home learnt of it.
    pub unix_micros: Option<u64>,
    /// For a rollback, the shard that lost unsaved work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<String>,
    /// That shard's incarnation, as `GET /v1/recoveries` lists it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation: Option<u64>,
}

impl From<RunReport> for WorkflowReport {
    fn from(run: RunReport) -> WorkflowReport {
        let (standing, stuck) = (run.standing(), run.why_stuck.is_some());
        let shown = run.detail().filter(|_| stuck || standing == Standing::Running).unwrap_or(standing);
        let status = match run.labels.get(STATUS) {
            Some(label) if standing == Standing::Succeeded => label.into(),
            Some(label) => format!("{shown} ({label})"),
            None => shown.to_string(),
        };
        let (reason, waiting_for) = match run.state {
            RunState::Running { waiting_for, .. } | RunState::Killing { waiting_for } => (run.why_stuck, waiting_for),
            RunState::Paused { why } => (Some(why), vec![]),
            RunState::Ended { failure } => {
                (failure.filter(|it| !it.is_cancelled() || it.is_in_doubt()).map(|it| it.to_string()), vec![])
            }
        };
        let Leftovers { unread_signals, notes: leftovers } = run.leftovers;
        WorkflowReport {
            workflow: run.workflow,
            id: run.id,
            state: standing.to_string(),
            status,
            sleeping: run.is_sleeping,
            stuck,
            reason,
            waiting_for,
            awaited_signals: run.awaited_signals,
            stuck_steps: run.stuck_steps.into_iter().map(|(position, name)| StuckStep { position, name }).collect(),
            started_unix_micros: run.started,
            ended_unix_micros: run.ended,
            labels: run.labels.iter().map(|(name, value)| (name.into(), value.into())).collect(),
            rollbacks: run.rollbacks,
            journal: run.journal,
            history: None,
            no_history: None,
            unread_signals,
            leftovers,
        }
    }
}

impl WorkflowReport {
    pub(super) fn with_history(mut run: RunReport, client: &Client) -> Result<WorkflowReport, ClientError> {
        let read = |history| HistoryReport::new(history, &client.node().catalog(), client.layout());
        let history = run.history.take().map(|history| read(history).ok_or(ClientError::Mismatch)).transpose()?;
        let why = "it ended under an earlier version of Tidewater, which kept no history";
        Ok(WorkflowReport { no_history: history.is_none().then(|| why.into()), history, ..run.into() })
    }
}

impl HistoryReport {
    fn new(history: RunHistory, catalog: &Catalog, layout: &Layout) -> Option<HistoryReport> {
        let (steps, events) = history.read().ok()?;
        let json = |value: &[u8]| serde_json::from_slice(value);
        Some(HistoryReport {
            input: json(&history.input).ok()?,
            output: history.output.as_deref().map(json).transpose().ok()?,
            steps: (0..).zip(steps).map(|(position, step)| StepReport::new(position, step, catalog)).collect(),
            events: events.into_iter().map(|(time, event)| EventReport::new(time, event, layout)).collect(),
            no_values: None,
        })
    }

    /// The run may have gone on between the two reads, so a step that is under way gets no result.
    pub(super) fn add_values(&mut self, mut values: BTreeMap<u32, StepValues>) {
        let json = |value: Option<bytes::Bytes>| serde_json::from_slice(&value?).ok();
        for step in &mut self.steps {
            let StepValues { key, input, result } = values.remove(&step.position).unwrap_or_default();
            let result = result.filter(|_| step.outcome != StepOutcome::UnderWay);
            (step.key, step.input, step.result) = (key, json(input), json(result));
        }
    }
}

impl StepReport {
    fn new(position: u32, step: StepRecord, catalog: &Catalog) -> StepReport {
        let purpose = |purpose| match purpose {
            Purpose::Start => "spawn",
            Purpose::AwaitEnd => "await",
            Purpose::Cancel => "cancel",
        };
        StepReport {
            position,
            name: catalog.name_of(step.handler),
            outcome: step.outcome,
            attempts: step.attempts,
            error: step.error,
            last_call_error: step.last_call_error,
            child: step.child.map(|(id, it)| ChildReport { id, purpose: purpose(it).into() }),
            sent_unix_micros: step.sent,
            returned_unix_micros: step.returned,
            settled: step.is_settled,
            reused: step.is_reused,
            key: None,
            input: None,
            result: None,
        }
    }
}

impl EventReport {
    fn new(unix_micros: Option<u64>, event: RunEvent, layout: &Layout) -> EventReport {
        let lost = if let RunEvent::RolledBack { lost } = event { lost } else { None };
        let shard = lost.filter(|it| layout.has_shard(it.shard)).map(|it| layout.shard(it.shard).name.clone());
        let (kind, what) = match event {
            RunEvent::Signal { name, id } => ("signal", format!("signal `{name}` with id `{id}` came")),
            RunEvent::Timer => ("timer", "a timer fired".into()),
            RunEvent::Patched(name) => ("patch", format!("it took the new side of patch `{name}`")),
            RunEvent::Cancelled { by_parent: true } => ("cancelled", "its parent cancelled it".into()),
            RunEvent::Cancelled { by_parent: false } => ("cancelled", "a client or an operator cancelled it".into()),
            RunEvent::Killed => ("killed", "an operator killed it".into()),
            RunEvent::Continued => ("continued", "it continued from an earlier run, whose steps are not kept".into()),
            RunEvent::Settled { position, is_result } => (
                "settled",
                format!("an operator gave step {position} a {}", if is_result { "result" } else { "failure" }),
            ),
            RunEvent::Forked(origin) => {
                let step = origin.from_step.map(|step| format!(", at step {step}")).unwrap_or_default();
                ("forked", format!("an operator forked it from `{}`{step}", origin.id))
            }
            RunEvent::RolledBack { .. } => {
                let shard = shard.as_deref().unwrap_or("a shard");
                (
                    "rollback",
                    format!("some of its work was rolled back, because {shard} lost unsaved work with its leader"),
                )
            }
        };
        EventReport { kind: kind.into(), what, unix_micros, shard, incarnation: lost.map(|it| it.incarnation) }
    }
}
