//! `GET /v1/incidents`: one plain line for each span in which the cluster was not whole.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Absence, AbsenceCause, Catalog, Incident, MILLISECOND, Micros, NodeId, Response, SECOND, ShardRequest, Stall,
    history::FAILED_CALL_LABEL,
};

use super::Operator;
use crate::{
    ClientError, RunFilter,
    cluster::Topology,
    http::{Problem, reports::WorkflowReport},
};

const MOST_NAMED: usize = 6;
const MOST_RUNS: u16 = 1_000;
const SEARCH_TIME: Duration = Duration::from_millis(500);

/// `GET /v1/incidents`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncidentsReport {
    /// The latest hundred, newest first.
    pub incidents: Vec<IncidentReport>,
}

/// A span in which the cluster was not whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncidentReport {
    /// Which machines, what was rolled back, and when all was whole, in words.
    pub summary: String,
    /// The worst that holds of it.
    pub impact: Impact,
    /// The shards with effects that lost a leader unannounced. The steps of calls that were under way there may have failed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub calls_at_risk: BTreeSet<String>,
    /// Runs whose at-most-once calls were under way there, and did fail. The label `failover:failed-call` finds all such runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_runs: Vec<FailedRun>,
    /// Those with a node that was away, or that took unsaved work with it.
    pub machines: BTreeSet<String>,
    /// When the first of them was last known to be well.
    pub began_unix_micros: u64,
    /// When every shard served again, with all its replicas. `None` until then.
    pub whole_unix_micros: Option<u64>,
    /// The longest that any shard is known to have gone without serving.
    pub outage_ms: Option<u64>,
    /// The recoveries that lost unsaved work.
    pub rollbacks: Vec<RollbackReport>,
    /// Several machines crashed, so work may have been lost that no survivor had seen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub losses_unknown: bool,
}

/// A run that an incident has cost a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedRun {
    /// Its service and name, such as `orders/place`.
    pub workflow: String,
    /// The id that it was started under.
    pub id: String,
}

/// What an incident meant for the application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Impact {
    /// The cluster is not whole yet.
    Ongoing,
    /// Some shard did not serve for seconds, or for a time that is not known.
    Outage,
    /// Unsaved work was lost, and done again.
    Rollback,
    /// None of those. Outside calls may have been at risk all the same.
    Harmless,
}

/// What one shard's change of leader cost. `GET /v1/recoveries/graph` has more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollbackReport {
    /// The shard that lost its leader.
    pub shard: String,
    /// The incarnation that ended.
    pub incarnation: u64,
    /// Its unsaved actions, as far as the survivors can tell.
    pub actions_lost: u64,
    /// The actions elsewhere that had used those.
    pub actions_discarded: u64,
    /// The workflows that had to do steps again.
    pub workflows_rewound: u64,
}

pub(super) async fn incidents(Operator(client): Operator) -> Result<Json<IncidentsReport>, Problem> {
    let Response::Incidents(incidents) = client.ask_coordinator(ShardRequest::Incidents).await? else {
        return Err(ClientError::Mismatch.into());
    };
    // They may name nodes and shards that were added while this node was away.
    client.node().catch_up().await.map_err(ClientError::from)?;
    let (shape, catalog) = (client.node().shape(), client.node().catalog());
    let has_calls = |service: &str| !catalog.names_in(service, Catalog::is_effect).is_empty();
    let mut incidents: Vec<_> =
        incidents.iter().map(|incident| IncidentReport::new(incident, &shape, has_calls)).collect();
    if incidents.iter().any(|it| !it.calls_at_risk.is_empty()) {
        let labels = vec![(FAILED_CALL_LABEL.0.into(), FAILED_CALL_LABEL.1.into())];
        let filter = RunFilter { labels, limit: Some(MOST_RUNS), ..RunFilter::default() };
        // The incidents are wanted most while some home does not answer.
        if let Ok(Ok(found)) = tokio::time::timeout(SEARCH_TIME, client.runs(&filter)).await {
            name_failed_runs(&mut incidents, found.workflows);
        }
    }
    Ok(Json(IncidentsReport { incidents }))
}

/// A run that has lived through several incidents is counted in none.
fn name_failed_runs(incidents: &mut [IncidentReport], runs: Vec<WorkflowReport>) {
    for WorkflowReport { workflow, id, started_unix_micros: started, ended_unix_micros: ended, .. } in runs {
        let mut lived_through = incidents.iter_mut().filter(|it| {
            !it.calls_at_risk.is_empty()
                && ended.is_none_or(|ended| ended >= it.began_unix_micros)
                && it.whole_unix_micros.is_none_or(|whole| started <= Some(whole))
        });
        if let (Some(incident), None) = (lived_through.next(), lived_through.next()) {
            incident.failed_runs.push(FailedRun { workflow, id });
        }
    }
    for incident in incidents.iter_mut().filter(|it| !it.failed_runs.is_empty()) {
        let runs = count(incident.failed_runs.len() as u64, "run");
        incident.summary += &format!(" At least {runs} had such a call fail.");
    }
}

impl IncidentReport {
    fn new(incident: &Incident, shape: &Topology, has_calls: impl Fn(&str) -> bool) -> IncidentReport {
        let (Incident { began, whole, absences, stalls }, layout) = (incident, &shape.layout);
        let rollback = |it: &Stall| RollbackReport {
            shard: layout.shard(it.shard).name.clone(),
            incarnation: it.incarnation,
            actions_lost: it.actions_lost,
            actions_discarded: it.actions_discarded,
            workflows_rewound: it.workflows_rewound,
        };
        let rollbacks: Vec<_> = stalls.iter().filter(|it| it.has_lost_work()).map(rollback).collect();
        // When machines are away, the leaders that are left may be deposed through no fault of their own.
        let nodes: BTreeSet<NodeId> = match absences.is_empty() {
            true => stalls.iter().filter(|it| it.has_lost_work() || it.is_outage()).flat_map(|it| it.leader).collect(),
            false => absences.iter().map(|it| it.node).collect(),
        };
        let causes = match absences.is_empty() {
            true if nodes.is_empty() => vec!["A leader was replaced.".into()],
            true => vec![format!("{} stayed up, but lost the lead.", names(&nodes, shape))],
            false => describe_absences(absences, shape),
        };
        let ending = whole.map_or("The cluster is not whole yet.".into(), |whole| {
            format!("All was whole after {}.", span(whole.saturating_sub(*began)))
        });
        let cut_short = stalls.iter().filter(|it| !is_handover(it, absences)).map(|it| &layout.shard(it.shard).name);
        let calls_at_risk: BTreeSet<_> = cut_short
            .filter(|name| name.rsplit_once('/').is_some_and(|(service, _)| has_calls(service)))
            .cloned()
            .collect();
        let risk = (!calls_at_risk.is_empty()).then(|| {
            format!(
                "Steps whose outside calls were under way on {} may have failed.",
                list(calls_at_risk.iter().cloned().collect())
            )
        });
        let crashed = absences.iter().filter(|it| it.cause == AbsenceCause::Crash).map(|it| it.node).collect();
        let losses_unknown = rollbacks.is_empty() && machines_of(&crashed, shape).len() > 1;
        let loss = match losses_unknown {
            true => "Losses are not known, since the nodes that could have seen them went down too.".into(),
            false => describe_loss(&rollbacks),
        };
        let sentences = causes.into_iter().chain(describe_outage(stalls)).chain(risk).chain([loss, ending]);
        let impact = match whole {
            None => Impact::Ongoing,
            _ if stalls.iter().any(|it| it.is_outage() || it.took.is_none()) => Impact::Outage,
            _ if !rollbacks.is_empty() => Impact::Rollback,
            _ => Impact::Harmless,
        };
        IncidentReport {
            summary: Vec::from_iter(sentences).join(" "),
            impact,
            calls_at_risk,
            failed_runs: vec![],
            machines: machines_of(&nodes, shape),
            began_unix_micros: *began,
            whole_unix_micros: *whole,
            outage_ms: stalls.iter().filter_map(|it| it.took).max().map(|took| took / MILLISECOND),
            rollbacks,
            losses_unknown,
        }
    }
}

/// Leaders are also handed back and forth around a planned stop. While nothing has failed, a change of leader that lost
/// no work and was no outage counts as a handover, as it does outside any incident.
fn is_handover(stall: &Stall, absences: &[Absence]) -> bool {
    let is_stop = |absence: &Absence| absence.cause == AbsenceCause::Stop;
    let is_planned = !absences.is_empty() && absences.iter().all(is_stop);
    absences.iter().any(|it| is_stop(it) && Some(it.node) == stall.leader)
        || (is_planned && !stall.has_lost_work() && !stall.is_outage())
}

/// A sentence for each group of nodes that fared alike.
fn describe_absences(absences: &[Absence], shape: &Topology) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<&Absence>>::new();
    absences.iter().for_each(|it| groups.entry((it.back.is_none(), it.cause)).or_default().push(it));
    let describe = |((_, cause), group): (_, Vec<&Absence>)| {
        let nodes: BTreeSet<NodeId> = group.iter().map(|it| it.node).collect();
        let (was, is) = if nodes.len() == 1 { ("was", "is") } else { ("were", "are") };
        let went = match cause {
            AbsenceCause::Crash => "went down".into(),
            AbsenceCause::Silence => "stopped answering".into(),
            AbsenceCause::Pause => "froze".into(),
            AbsenceCause::Stop => format!("{was} stopped on purpose"),
        };
        let repeats = if group.len() > nodes.len() { " more than once" } else { "" };
        let back = match group.iter().filter_map(|it| Some(it.back?.saturating_sub(it.since))).max() {
            None => format!("{is} not back"),
            Some(_) if group.iter().all(|it| !it.is_dated) => "came back after a time that is not known".into(),
            Some(longest) => format!("{was} back after {}", span(longest)),
        };
        format!("{} {went}{repeats}, and {back}.", names(&nodes, shape))
    };
    groups.into_iter().map(describe).collect()
}

fn describe_outage(stalls: &[Stall]) -> Option<String> {
    let shards = count(BTreeSet::from_iter(stalls.iter().map(|it| it.shard)).len() as u64, "shard");
    let is_timed = stalls.iter().all(|it| it.took.is_some());
    Some(match stalls.iter().max_by_key(|it| it.took)? {
        &Stall { took: Some(took), .. } if is_timed => format!("{shards} did not serve for up to {}.", span(took)),
        longest @ &Stall { took: Some(took), .. } if longest.is_outage() => {
            format!("{shards} did not serve, some for {}.", span(took))
        }
        _ => format!("{shards} did not serve meanwhile."),
    })
}

fn describe_loss(rollbacks: &[RollbackReport]) -> String {
    if rollbacks.is_empty() {
        return "No rollback was reported.".into();
    }
    let actions = count(rollbacks.iter().map(|it| it.actions_lost + it.actions_discarded).sum(), "unsaved action");
    let shards = list(BTreeSet::from_iter(rollbacks.iter().map(|it| it.shard.clone())).into_iter().collect());
    match rollbacks.iter().map(|it| it.workflows_rewound).sum() {
        0 => format!("Losses on {shards} rolled back {actions}."),
        runs => format!("Losses on {shards} rolled back {actions}, and {} did steps again.", count(runs, "run")),
    }
}

/// A node goes by its machine's name, unless that has other nodes that are not among these.
fn names(nodes: &BTreeSet<NodeId>, shape: &Topology) -> String {
    let name = |machine: String| {
        let on_it = shape.nodes_on(&machine).into_iter();
        let (named, others): (Vec<_>, Vec<_>) = on_it.partition(|node| nodes.contains(node));
        let named = list(named.into_iter().map(|node| shape.layout.node(node).name.clone()).collect());
        if others.is_empty() { machine } else { format!("{named} on {machine}") }
    };
    list(machines_of(nodes, shape).into_iter().map(name).collect())
}

fn machines_of(nodes: &BTreeSet<NodeId>, shape: &Topology) -> BTreeSet<String> {
    nodes.iter().map(|node| shape.places[usize::from(node.0)].machine.clone()).collect()
}

fn list(mut names: Vec<String>) -> String {
    if names.len() > MOST_NAMED {
        let rest = names.split_off(MOST_NAMED - 1);
        names.push(format!("{} more", rest.len()));
    }
    let last = names.pop().unwrap_or_default();
    if names.is_empty() { last } else { format!("{} and {last}", names.join(", ")) }
}

fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn span(micros: Micros) -> String {
    match micros / SECOND {
        0 => format!("{} ms", micros / MILLISECOND),
        1..10 => format!("{:.1} s", micros as f64 / SECOND as f64),
        seconds @ 10..120 => format!("{seconds} s"),
        seconds @ 120..3_600 => format!("{} min {} s", seconds / 60, seconds % 60),
        seconds => format!("{} h {} min", seconds / 3_600, seconds / 60 % 60),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Layout, ShardId};

    use super::*;
    use crate::cluster::Place;

    fn three_machines_in_racks() -> Topology {
        let place = |machine: &str| Place {
            machine: machine.into(),
            listen: ([127, 0, 0, 1], 1).into(),
            ingress: None,
            host_name: None,
        };
        let layout = Layout::plan(&["rack0", "rack1", "rack2"].map(String::from), &[]).unwrap();
        Topology { layout, places: ["a", "b", "c"].map(place).into() }
    }

    fn report(absences: &[(u16, AbsenceCause, Option<Micros>)], took: Option<Micros>, lost: u64) -> (String, Impact) {
        let report = IncidentReport::new(&incident(absences, took, lost), &three_machines_in_racks(), |_| false);
        (report.summary, report.impact)
    }

    fn incident(absences: &[(u16, AbsenceCause, Option<Micros>)], took: Option<Micros>, lost: u64) -> Incident {
        let whole = absences.iter().try_fold(SECOND, |whole, it| Some(whole.max(it.2? + SECOND)));
        let absence =
            |&(node, cause, back)| Absence { node: NodeId(node), cause, since: 0, is_dated: true, back, whole };
        let stalls = vec![Stall {
            shard: ShardId::COORDINATOR,
            incarnation: 1,
            leader: Some(NodeId(2)),
            took,
            actions_lost: lost,
            actions_discarded: 3 * lost,
            workflows_rewound: lost,
        }];
        Incident { began: 0, whole, absences: absences.iter().map(absence).collect(), stalls }
    }

    #[test]
    fn a_handover_during_another_machines_planned_stop_puts_no_call_at_risk() {
        let is_at_risk = |cause, took, lost| {
            let incident = incident(&[(0, cause, Some(SECOND))], Some(took), lost);
            !IncidentReport::new(&incident, &three_machines_in_racks(), |_| true).calls_at_risk.is_empty()
        };
        assert!(!is_at_risk(AbsenceCause::Stop, 5_000, 0));
        assert!(is_at_risk(AbsenceCause::Stop, 5_000, 1));
        assert!(is_at_risk(AbsenceCause::Stop, 3 * SECOND, 0));
        assert!(is_at_risk(AbsenceCause::Crash, 5_000, 0));
    }

    #[test]
    fn a_crash_is_told_with_its_machine_its_rollback_and_its_end() {
        let summary = "b went down, and was back after 300 ms. 1 shard did not serve for up to 40 ms. Losses on \
                       coordinator/0 rolled back 8 unsaved actions, and 2 runs did steps again. All was whole after 1.3 s.";
        let crash = [(1, AbsenceCause::Crash, Some(300_000))];
        assert_eq!(report(&crash, Some(40_000), 2), (summary.into(), Impact::Rollback));
        assert_eq!(report(&crash, Some(40_000), 0).1, Impact::Harmless);
    }

    #[test]
    fn an_outage_that_no_replica_timed_has_the_length_of_the_absences() {
        let crashes = [0, 1, 2].map(|node| (node, AbsenceCause::Crash, Some(39 * SECOND)));
        let (summary, impact) = report(&crashes, None, 0);
        assert!(
            summary.starts_with("a, b and c went down, and were back after 39 s. 1 shard did not serve meanwhile.")
        );
        assert!(summary.contains("Losses are not known") && !summary.contains("No rollback"));
        assert_eq!(impact, Impact::Outage);
    }

    #[test]
    fn a_machine_that_is_still_away_is_said_to_be() {
        let (summary, impact) = report(&[(0, AbsenceCause::Silence, None)], Some(150_000), 0);
        assert!(summary.starts_with("a stopped answering, and is not back.") && summary.ends_with("not whole yet."));
        assert_eq!(impact, Impact::Ongoing);
    }

    #[test]
    fn a_rollback_without_an_absence_names_the_deposed_leader() {
        assert!(report(&[], Some(150_000), 1).0.starts_with("c stayed up, but lost the lead."));
    }
}
