//! The mark that a restore leaves in a cluster's id.
//!
//! It says how many shards the backup had. Machines with different ids refuse one another, so each machine of a restored
//! cluster knows that those shards are not new, even one on which `restore` never ran.

use tidewater_protocol::ShardId;

use super::Plan;
use crate::{
    NodeId,
    http::reports::{ClusterReport, ShardReport},
};

const WORD: &str = "-restored";

/// `source` tells this restore from any other.
pub fn mark(shards: usize, source: &str) -> String {
    format!("{WORD}{shards}-{source}")
}

/// An id has a mark for each restore that the cluster has been through, and the last one counts.
pub fn shards_in(cluster: &str) -> usize {
    let count = |(_, rest): (_, &str)| rest.split_once('-')?.0.parse().ok();
    cluster.rsplit_once(WORD).and_then(count).unwrap_or(0)
}

/// What to tell the operator, if a shard of the backup has never had a leader in this cluster.
pub fn advice(plan: &Plan, report: &ClusterReport) -> Option<String> {
    let (settings, report) = (plan.settings(), report.clone().by_shard());
    let is_missing = |&(shard, it): &(ShardId, &ShardReport)| {
        settings.is_restored(shard) && it.leader.is_none() && it.incarnation == 0
    };
    let (shard, missing) = plan.layout.shard_ids().zip(&report.shards).find(is_missing)?;
    let machine = |node: &NodeId| plan.places[usize::from(node.0)].machine.as_str();
    let machines: Vec<_> = plan.layout.shard(shard).founders.iter().map(machine).collect();
    Some(format!(
        "{} must start from the backup that the cluster's id names, and has not. If {} are up, `restore` has missed \
         them: on each, stop `up`, restore into a new folder, and run `up` on that",
        missing.name,
        machines.join(", ")
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_mark_counts() {
        let (first, second) = (mark(10, "0a1b"), mark(14, "2c3d"));
        assert_eq!(shards_in(&format!("shop{first}{second}-9f8e")), 14);
        assert_eq!(["shop-9f8e", "shop-restored-9f8e"].map(shards_in), [0, 0]);
    }
}
