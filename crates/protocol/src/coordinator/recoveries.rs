//! Adding up every leader's tallies into one report for each recovery.

use std::collections::BTreeMap;

use crate::{
    Incarnation, Micros, Recovery, ShardId,
    speculation::Fates,
    tallies::{Tally, TallyId},
};

/// When each shard was last at work, as its leaders have told. It times the recoveries that no replica saw from the
/// start.
#[derive(Default)]
pub(super) struct Sightings(BTreeMap<ShardId, (Incarnation, Micros)>);

impl Sightings {
    pub fn note(&mut self, served: &[(ShardId, Incarnation, Micros)], now: Micros) {
        for &(shard, incarnation, ago) in served {
            let last = self.0.entry(shard).or_default();
            *last = (incarnation, now.saturating_sub(ago)).max(*last);
        }
    }

    pub fn time(&self, id: TallyId, tally: Tally, now: Micros) -> Tally {
        let before = self.0.get(&id.shard).filter(|(seen, _)| tally.ended.is_some() && *seen <= id.incarnation);
        Tally { took: tally.took.or(before.map(|(_, at)| now - at)), ..tally }
    }
}

pub(super) fn summarise(tallies: &BTreeMap<TallyId, Tally>, fates: &Fates) -> Vec<Recovery> {
    let parts: Vec<_> = tallies.iter().collect();
    let recoveries =
        parts.chunk_by(|(one, _), (next, _)| (one.shard, one.incarnation) == (next.shard, next.incarnation));
    recoveries.map(|parts| add_up(parts, count_lost(parts, tallies, fates), fates)).collect()
}

fn count_lost(parts: &[(&TallyId, &Tally)], all: &BTreeMap<TallyId, Tally>, fates: &Fates) -> u64 {
    let first = parts[0].0;
    // If the next leader never reported, a later one's count will do. It is no lower, so no action counts falsely.
    let kept = all.range(first..).take_while(|(id, _)| id.shard == first.shard).find_map(|(_, tally)| tally.kept);
    // Any orphan shows that one was lost, even if whoever heard the count has died since. But a stranger who used a rescued
    // record is an orphan too.
    let is_any_rescued = fates.descriptor(first.shard).rescued.has_any_of(first.incarnation);
    let lost = |tally: &Tally| {
        let counted = kept.map_or(0, |kept| tally.reached.saturating_sub(kept));
        counted.max(u64::from(!is_any_rescued && (tally.reached > 0 || tally.discarded > 0 || tally.rewound > 0)))
    };
    let counts = parts.iter().map(|(_, tally)| lost(tally));
    if crate::mutant("add-up-lost-actions") { counts.sum() } else { counts.max().unwrap_or(0) }
}

fn add_up(parts: &[(&TallyId, &Tally)], actions_lost: u64, fates: &Fates) -> Recovery {
    let TallyId { shard, incarnation, .. } = *parts[0].0;
    let edges = highest(parts.iter().map(|(id, tally)| ((id.previous, id.reporter.0), tally.discarded)));
    let homes_rewound = highest(parts.iter().map(|(id, tally)| (id.reporter.0, tally.rewound)));
    Recovery {
        shard,
        incarnation,
        cut: fates.descriptor(shard).cuts.iter().find(|(ended, _)| *ended == incarnation).map_or(0, |cut| cut.1),
        actions_lost,
        actions_discarded: totals(edges.iter().map(|&((_, reporter), actions)| (reporter, actions))),
        dependencies: edges.into_iter().map(|((from, to), actions)| (from, to, actions)).collect(),
        workflows_rewound: homes_rewound.iter().map(|(_, rewound)| rewound).sum(),
        homes_rewound,
        ended: parts.iter().find_map(|(_, tally)| tally.ended),
        took: parts.iter().find_map(|(_, tally)| tally.took),
    }
}

/// For the counts of one shard's successive leaders. Each decides again what the last had not saved, so their sum may be too high.
fn highest<Key: Ord>(counts: impl Iterator<Item = (Key, u64)>) -> Vec<(Key, u64)> {
    combine(counts, u64::max)
}

fn totals<Key: Ord>(counts: impl Iterator<Item = (Key, u64)>) -> Vec<(Key, u64)> {
    combine(counts, u64::saturating_add)
}

/// Leaves out the keys that come to nothing.
fn combine<Key: Ord>(counts: impl Iterator<Item = (Key, u64)>, merge: fn(u64, u64) -> u64) -> Vec<(Key, u64)> {
    let mut merged = BTreeMap::new();
    for (key, count) in counts.filter(|(_, count)| *count > 0) {
        merged.entry(key).and_modify(|known| *known = merge(*known, count)).or_insert(count);
    }
    merged.into_iter().collect()
}
