//! The warnings of `up`, `status` and `init-cluster` about a layout that cannot survive the loss of a zone.

use std::collections::BTreeMap;

use tidewater_protocol::{Layout, NodeId};

use crate::http::reports::ShardReport;

/// One line for each zone that some shard cannot do without.
///
/// A shard is judged by where `reports` says that its replicas are. If it has no report or is moving a replica, it is
/// judged by where they are meant to be.
pub fn warnings(layout: &Layout, reports: &[ShardReport]) -> Vec<String> {
    let ids: BTreeMap<&String, NodeId> = layout.node_ids().map(|node| (&layout.node(node).name, node)).collect();
    let mut dependants: BTreeMap<&str, Vec<&String>> = BTreeMap::new();
    for (index, shard) in layout.shards.iter().enumerate() {
        let names = reports.get(index).into_iter().flat_map(|report| &report.replicas);
        let reported: Vec<NodeId> = names.filter_map(|name| ids.get(name).copied()).collect();
        let replicas = if reported.len() == shard.preferred.len() { &reported } else { &shard.preferred };
        if let Some(zone) = layout.vital_zone(replicas) {
            dependants.entry(zone).or_default().push(&shard.name);
        }
    }
    let (total, replicas) = (layout.shards.len(), layout.replicas.most());
    let warning = |(zone, shards): (&str, Vec<&String>)| {
        format!(
            "warning: the cluster cannot survive the loss of zone {zone}, which holds most replicas of {} of its {total} \
             shards, such as {}. It needs {replicas} failure domains in use, with at most {} of those in any one zone",
            shards.len(),
            shards[0],
            replicas / 2,
        )
    };
    dependants.into_iter().map(warning).collect()
}
