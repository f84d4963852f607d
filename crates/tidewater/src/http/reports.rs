//! The JSON that the library's own routes answer with. Shards and nodes appear by name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_node::Counters;
use tidewater_node::Topology;
pub use tidewater_protocol::{HealthFault, JournalLine, history::StepOutcome};
use tidewater_protocol::{Layout, Recovery, ShardStatus};

pub use super::api::{
    ViewReport,
    schedules::{DeletionReport, SchedulesReport, TriggerReport},
};
pub use super::operator::{
    limits::{KeyReport, LimitReport, LimitsReport},
    repairs::{RepairOutcome, RepairReport, RepairsReport},
    run_reports::{
        ChildReport, EventReport, HistoryReport, JsonText, StepReport, StuckStep, WorkflowReport, WorkflowsReport,
    },
    runs::OrderReport,
    services::{ServiceReport, ServicesReport},
    trouble::{CallCounts, FailingEffect, TroubleReport, TroubledRunReport},
    watching::{
        graph::{Dependency, GraphReport, TouchedShard},
        incidents::{FailedRun, Impact, IncidentReport, IncidentsReport, RollbackReport},
        stages::{CourseReport, StageReport, StagesReport},
        timeline::{ActionReport, TimelineReport, UntimedStep},
    },
    workers::{UnservedEndpoint, WorkerReport, WorkersReport},
};

/// Why `GET /readyz` fails on a node that has been told to stop.
pub(crate) const ABOUT_TO_STOP: &str = "this node is about to stop";

/// `GET /v1/cluster`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterReport {
    /// Every instance, the coordinator first. Those that share a shard come together, and show that shard's state.
    pub shards: Vec<ShardReport>,
    /// The nodes that their peers find unwell. They are given no shard to lead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unwell: Vec<UnwellReport>,
}

/// A node that its peers find unwell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnwellReport {
    /// Its name.
    pub node: String,
    /// The machine that it runs on.
    pub machine: String,
    /// What is wrong.
    pub ailment: HealthFault,
    /// The same, as a sentence.
    pub why: String,
}

/// A [`ShardStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// Such as `orders/4`.
    pub name: String,
    /// For an instance that lies in a shared shard, that shard's name, such as `shared/2`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<String>,
    /// For a shared shard itself, as in a report [by shard](ClusterReport::by_shard), the instances in it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub instances: Vec<String>,
    /// The node that serves it, if any does.
    pub leader: Option<String>,
    /// Rises with each new leader.
    pub incarnation: u64,
    /// The nodes that hold it.
    pub replicas: Vec<String>,
    /// Whether every replica is up, may vote, and holds all that was committed a second ago.
    pub caught_up: bool,
    /// The nodes that keep it from being caught up or, if it has no leader, from restarting.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting_for: Vec<String>,
    /// The shards that may hold steps which its log lacks, and that its new leader has yet to hear from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_carriers: Vec<String>,
    /// The nodes that are still reading its tables for rot, as they do after each start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<String>,
    /// The nodes whose replicas hold committed work that the others lack.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub diverged: Vec<String>,
    /// The nodes whose replicas can make no sense of their log or their state, and why.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub stopped: BTreeMap<String, String>,
    /// Why it waits for an operator, although its replicas answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halted: Option<String>,
    /// For how long its leader has had something to commit and has committed nothing, if that is over a second or so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stalled_ms: Option<u64>,
    /// Log entries that the leader has acted on and that are not durable yet.
    pub unsaved_entries: u64,
    /// Actions that are neither settled nor discarded yet.
    pub undecided_actions: u64,
    /// How many of its runs cannot go on until it, or a service, has more memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_for_memory: Option<u64>,
    /// For a shard that was added to a running cluster, the one whose keys it took half of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub split_from: Option<String>,
    /// For such a shard that does not serve yet, the rows that it has got so far.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filling_rows: Option<u64>,
}

/// `GET /v1/recoveries`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveriesReport {
    /// One for each ended incarnation that the coordinator remembers.
    pub recoveries: Vec<RecoveryReport>,
}

/// A [`Recovery`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryReport {
    /// The shard that lost its leader.
    pub shard: String,
    /// The incarnation that ended.
    pub incarnation: u64,
    /// Its last durable index.
    pub cut: u64,
    /// Lost actions, as far as the survivors can tell.
    pub actions_lost: u64,
    /// Actions that had used the lost work, by the shard that ran them.
    pub actions_discarded: BTreeMap<String, u64>,
    /// Workflows that had to do steps again.
    pub workflows_rewound: u64,
    /// How long the shard did not serve, if any node that is still up saw it stop.
    pub took_ms: Option<f64>,
    /// When the next leader began to serve.
    pub ended_unix_micros: Option<u64>,
}

/// `GET /v1/counters`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountersReport {
    /// `None` for a node that did not answer.
    pub nodes: BTreeMap<String, Option<Counters>>,
}

impl ClusterReport {
    pub(super) fn new(Topology { layout, places }: &Topology, shards: &[ShardStatus]) -> ClusterReport {
        let unwell = ShardStatus::unwell_nodes(shards).into_iter().map(|(node, ailment)| {
            let (node, machine) = (layout.node(node), places[usize::from(node.0)].machine.clone());
            UnwellReport { node: node.name.clone(), machine, ailment, why: ailment.describe().into() }
        });
        let (shards, unwell) =
            (shards.iter().flat_map(|status| ShardReport::of_instances(layout, status)).collect(), unwell.collect());
        ClusterReport { shards, unwell }
    }

    /// The same with one row for each shard, in the order of their ids.
    pub fn by_shard(self) -> ClusterReport {
        let merged = |rows: &[ShardReport]| match rows[0].shard.clone() {
            None => rows[0].clone(),
            Some(name) => {
                let instances = rows.iter().map(|row| row.name.clone()).collect();
                ShardReport { name, shard: None, instances, split_from: None, ..rows[0].clone() }
            }
        };
        let shards = self.shards.chunk_by(|one, next| one.shard.is_some() && one.shard == next.shard);
        ClusterReport { shards: shards.map(merged).collect(), ..self }
    }

    /// The shards that have no leader, are not caught up, or commit nothing.
    pub fn unhealthy(&self) -> impl Iterator<Item = &ShardReport> {
        self.shards.iter().filter(|shard| shard.leader.is_none() || !shard.caught_up || shard.stalled_ms.is_some())
    }
}

impl UnwellReport {
    /// Otherwise the node is only on probation.
    pub(crate) fn is_current(&self) -> bool {
        self.ailment != HealthFault::Recovering
    }
}

impl CountersReport {
    /// A line for each node that has set something aside.
    pub(crate) fn set_aside(&self) -> impl Iterator<Item = String> {
        self.nodes.iter().filter_map(|(node, counters)| {
            let kept = counters.as_ref()?.set_aside.as_ref()?;
            let (mebibytes, folder) = (kept.bytes.div_ceil(1 << 20), kept.folder.escape_debug());
            Some(format!(
                "{node} has set aside {mebibytes} MiB in {folder}: see \"What is set aside\" in docs/operating/runbook.md."
            ))
        })
    }
}

impl ShardReport {
    /// The worst that holds of it, in a word or three.
    pub(crate) fn state(&self) -> &'static str {
        match (&self.leader, self.caught_up) {
            _ if !self.diverged.is_empty() => "DIVERGED",
            _ if !self.stopped.is_empty() => "STOPPED",
            (None, _) if self.halted.is_some() => "HALTED",
            (None, _) => "NO LEADER",
            (Some(_), _) if self.stalled_ms.is_some() => "COMMITS NOTHING",
            (Some(_), _) if self.filling_rows.is_some() => "FILLING",
            (Some(_), false) => "NOT CAUGHT UP",
            (Some(_), true) if self.waiting_for_memory.is_some() => "SHORT OF MEMORY",
            (Some(_), true) => "ok",
        }
    }

    /// A sentence for each thing that needs an operator.
    pub(crate) fn problems(&self) -> Vec<String> {
        let shard = &self.name;
        let halted = self.halted.iter().map(|why| format!("{shard} has halted: {why}. See `override --help`."));
        let diverged = self.diverged.iter().map(|node| {
            format!("{node} holds committed work that the other replicas of {shard} lack. Copy its data folder.")
        });
        let stopped =
            self.stopped.iter().map(|(node, why)| format!("The replica of {shard} on {node} has stopped: {why}."));
        let short = self.waiting_for_memory.map(|runs| {
            format!("{runs} runs of {shard} wait for memory. If that lasts, cancel some, or give the nodes more.")
        });
        halted.chain(diverged).chain(stopped).chain(short).collect()
    }

    fn of_instances(layout: &Layout, status: &ShardStatus) -> Vec<ShardReport> {
        let whole = ShardReport::new(layout, status);
        if !layout.is_shared_shard(status.shard) {
            return vec![whole];
        }
        // A shard and its parent list their instances in the same order.
        let mut parents = layout.parent(status.shard).into_iter().flat_map(|(parent, _)| layout.instances_in(parent));
        let rows = layout.instances_in(status.shard).map(|instance| ShardReport {
            name: instance.name,
            shard: Some(whole.name.clone()),
            split_from: parents.next().map(|parent| parent.name),
            ..whole.clone()
        });
        rows.collect()
    }

    fn new(layout: &Layout, status: &ShardStatus) -> ShardReport {
        let name = |&node| layout.node(node).name.clone();
        ShardReport {
            name: layout.shard(status.shard).name.clone(),
            shard: None,
            instances: vec![],
            leader: status.leader.as_ref().map(name),
            incarnation: status.incarnation,
            replicas: status.replicas.iter().map(name).collect(),
            caught_up: status.caught_up,
            waiting_for: status.waiting_for.iter().map(name).collect(),
            awaited_carriers: status.awaited_carriers.iter().map(|&it| layout.shard(it).name.clone()).collect(),
            unchecked: status.unchecked.iter().map(name).collect(),
            diverged: status.diverged.iter().map(name).collect(),
            stopped: status.stopped.iter().map(|(node, why)| (name(node), why.clone())).collect(),
            halted: status.halted.map(|loss| loss.to_string()),
            stalled_ms: status.stalled_for.map(|micros| micros / 1_000),
            unsaved_entries: status.unsaved_entries,
            undecided_actions: status.undecided_actions,
            waiting_for_memory: Some(status.waiting_for_memory).filter(|&runs| runs > 0),
            split_from: layout.parent(status.shard).map(|(parent, _)| layout.shard(parent).name.clone()),
            filling_rows: status.filling,
        }
    }
}

impl RecoveryReport {
    pub(super) fn new(layout: &Layout, recovery: &Recovery) -> RecoveryReport {
        let name = |shard| layout.shard(shard).name.clone();
        RecoveryReport {
            shard: name(recovery.shard),
            incarnation: recovery.incarnation,
            cut: recovery.cut,
            actions_lost: recovery.actions_lost,
            actions_discarded: recovery.actions_discarded.iter().map(|&(shard, count)| (name(shard), count)).collect(),
            workflows_rewound: recovery.workflows_rewound,
            took_ms: recovery.took.map(|micros| micros as f64 / 1_000.0),
            ended_unix_micros: recovery.ended,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `restart` knows only what the report tells it.
    #[test]
    fn a_report_names_the_replicas_that_may_yet_find_rot() {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let status = r#"{"shard": 0, "incarnation": 1, "replicas": [0, 1, 2], "caught_up": true, "waiting_for": [],
            "unchecked": [1], "diverged": [], "stopped": [], "unwell": [], "unsaved_entries": 0, "undecided_actions": 0,
            "waiting_for_memory": 0}"#;
        let report = ShardReport::new(&layout, &serde_json::from_str(status).unwrap());
        assert_eq!(report.unchecked, [report.replicas[1].clone()]);
    }
}
