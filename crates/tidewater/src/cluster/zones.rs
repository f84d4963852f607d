//! The warnings of `up`, `status` and `init-cluster` about a layout that cannot survive the loss of a zone.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{Layout, NodeId};

use crate::http::reports::ShardReport;

/// One line for each zone that some shard cannot do without, and for each zone or domain that is spelt in two ways.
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
    let spellings = two_spellings("zones", &layout.zones).chain(two_spellings("failure domains", &layout.machines));
    dependants.into_iter().map(warning).chain(spellings).collect()
}

/// A name is part of a stored layout and of the cluster's id, so one that is mistyped in a file cannot be corrected here.
fn two_spellings(kind: &str, names: &[String]) -> impl Iterator<Item = String> {
    let mut first_spellings = BTreeMap::new();
    BTreeSet::from_iter(names).into_iter().filter_map(move |name| {
        let plain = name.replace(|it: char| it.is_whitespace() || it == '\u{feff}', "").to_lowercase();
        let first = *first_spellings.entry(plain).or_insert(name);
        (first != name).then(|| {
            format!(
                "warning: {first:?} and {name:?} count as two {kind}, though they differ only in spaces or capitals. If \
                 they are one, the cluster may not survive its loss"
            )
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_spelt_in_two_ways_is_named() {
        for (other, count) in [(" east", 1), ("East", 1), ("east\r", 1), ("north", 0)] {
            let mut layout = Layout::plan(&["east", other, "west"].map(String::from), &[]).unwrap();
            assert_eq!(warnings(&layout, &[]).len(), count, "{other:?}");
            layout.zones = layout.machines.clone();
            assert_eq!(warnings(&layout, &[]).len(), 2 * count, "{other:?}");
        }
    }
}
