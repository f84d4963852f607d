//! `GET /v1/overview`: all that the console needs in order to say whether the cluster is well, as of one moment.
//!
//! It needs no coordinator. The words are those of `status`, so that the two cannot disagree.

use std::collections::BTreeMap;

use axum::Json;
use futures_util::future::try_join;
use serde::Serialize;
use tidewater_protocol::history::RunDurations;

use super::Operator;
use crate::{
    cluster::zones,
    http::{
        Problem,
        operator::trouble::activities,
        reports::{ClusterReport, CountersReport, ShardReport, TroubleReport, WorkersReport},
    },
};

#[derive(Serialize)]
pub(super) struct Overview {
    /// Without those that are decommissioned and switched off.
    nodes: Vec<NodeOverview>,
    shards: Vec<ShardOverview>,
    /// What should be mended some day, though all is well for now.
    advice: Vec<String>,
    trouble: TroubleReport,
    workers: WorkersReport,
    duration_bounds_ms: &'static [u64],
    /// By workflow and home. Each counts from when that shard's leader began.
    durations: BTreeMap<String, BTreeMap<String, RunDurations>>,
}

#[derive(Serialize)]
struct NodeOverview {
    name: String,
    machine: String,
    zone: String,
    /// What its peers find wrong with it.
    unwell: Option<&'static str>,
    /// `None` if it did not answer.
    figures: Option<NodeFigures>,
}

#[derive(Serialize)]
struct NodeFigures {
    started_unix_micros: u64,
    refused_last_second: u64,
    disk_size_bytes: u64,
    disk_free_bytes: u64,
    disk_warning: Option<String>,
}

#[derive(Serialize)]
struct ShardOverview {
    #[serde(flatten)]
    report: ShardReport,
    state: &'static str,
    problems: Vec<String>,
}

pub(super) async fn overview(Operator(client): Operator) -> Result<Json<Overview>, Problem> {
    let ask_shards = async {
        let statuses = client.inspect().await?;
        Ok((activities(&client, &statuses).await, statuses))
    };
    let (counters, (activities, statuses)) = try_join(client.counters(), ask_shards).await?;
    let (shape, catalog) = (client.node().shape(), client.node().catalog());
    let (layout, decommissioned) = (&shape.layout, client.node().decommissioned());
    let ClusterReport { shards, unwell } = ClusterReport::new(&shape, &statuses).by_shard();

    let mut durations = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (shard, activity) in shards.iter().zip(&activities) {
        for (&workflow, counts) in activity.iter().flat_map(|it| &it.durations) {
            durations.entry(catalog.name_of(workflow)).or_default().insert(shard.name.clone(), counts.clone());
        }
    }
    let nodes = layout.node_ids().zip(&layout.nodes).zip(&counters).map(|((id, node), counters)| NodeOverview {
        name: node.name.clone(),
        machine: shape.places[usize::from(id.0)].machine.clone(),
        zone: layout.zone_of(id).into(),
        unwell: unwell.iter().find(|it| it.node == node.name && it.is_current()).map(|it| it.ailment.describe()),
        figures: counters.as_ref().map(|it| NodeFigures {
            started_unix_micros: it.started_micros,
            refused_last_second: it.refused.values().map(|refused| refused.last_second).sum(),
            disk_size_bytes: it.disk.size_bytes,
            disk_free_bytes: it.disk.free_bytes,
            disk_warning: it.disk.warning(),
        }),
    });
    let nodes: Vec<_> = nodes.collect();
    let counters = CountersReport { nodes: nodes.iter().map(|node| node.name.clone()).zip(counters).collect() };
    let describe = |report: ShardReport| ShardOverview { state: report.state(), problems: report.problems(), report };
    let expected = layout.node_ids().zip(nodes).filter(|(id, it)| it.figures.is_some() || !decommissioned.contains(id));
    Ok(Json(Overview {
        nodes: expected.map(|(_, node)| node).collect(),
        advice: zones::warnings(layout, &shards).into_iter().chain(counters.set_aside()).collect(),
        shards: shards.into_iter().map(describe).collect(),
        trouble: TroubleReport::new(&client, &statuses, activities),
        workers: WorkersReport::new(&counters),
        duration_bounds_ms: &RunDurations::BOUNDS_MS,
        durations,
    }))
}
