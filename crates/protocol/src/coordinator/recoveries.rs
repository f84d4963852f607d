//! Adding up every leader's tallies into one report for each recovery.

use std::collections::BTreeMap;

use crate::{
    Recovery,
    speculation::Fates,
    tallies::{Tally, TallyId},
};

pub(super) fn summarise(tallies: &BTreeMap<TallyId, Tally>, fates: &Fates) -> Vec<Recovery> {
    let tallies: Vec<_> = tallies.iter().collect();
    let recoveries =
        tallies.chunk_by(|(one, _), (next, _)| (one.shard, one.incarnation) == (next.shard, next.incarnation));
    recoveries.map(|parts| add_up(parts, fates)).collect()
}

fn add_up(parts: &[(&TallyId, &Tally)], fates: &Fates) -> Recovery {
    let TallyId { shard, incarnation, .. } = *parts[0].0;
    let edges = totals(parts.iter().map(|(id, tally)| ((id.previous, id.reporter.0), tally.discarded)));
    Recovery {
        shard,
        incarnation,
        cut: fates.standing(shard).cuts.iter().find(|(ended, _)| *ended == incarnation).map_or(0, |cut| cut.1),
        actions_lost: parts.iter().map(|(_, tally)| tally.lost).sum(),
        actions_discarded: totals(parts.iter().map(|(id, tally)| (id.reporter.0, tally.discarded))),
        dependencies: edges.into_iter().map(|((from, to), actions)| (from, to, actions)).collect(),
        workflows_rewound: parts.iter().map(|(_, tally)| tally.rewound).sum(),
        homes_rewound: totals(parts.iter().map(|(id, tally)| (id.reporter.0, tally.rewound))),
        ended: parts.iter().find_map(|(_, tally)| tally.ended),
        took: parts.iter().find_map(|(_, tally)| tally.took),
    }
}

/// Leaves out the keys that come to nothing.
fn totals<Key: Ord>(counts: impl Iterator<Item = (Key, u64)>) -> Vec<(Key, u64)> {
    let mut totals = BTreeMap::new();
    counts.filter(|(_, count)| *count > 0).for_each(|(key, count)| *totals.entry(key).or_default() += count);
    totals.into_iter().collect()
}
