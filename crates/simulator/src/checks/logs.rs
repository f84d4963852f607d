//! What each shard's log came to hold, and when each entry reached which disks.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidewater_protocol::{Event, Incarnation, Layout, NodeId, Point, ShardId, Trace};

use crate::{History, Moment, Observation};

/// Each moment at which one disk came to hold a higher index of one incarnation.
type Landings = Vec<(u64, Moment)>;

#[derive(Default)]
pub(super) struct Logs {
    /// By shard, the least that any of its quorums can be.
    quorums: Vec<usize>,
    /// Whose entry the first replica to commit each index had there, and when that was.
    committed: BTreeMap<(ShardId, u64), (Incarnation, Moment)>,
    on_disk: FxHashMap<(ShardId, Incarnation), BTreeMap<NodeId, Landings>>,
    /// When each incarnation began to serve, which is after it has cut all earlier ones.
    pub reigns: BTreeMap<(ShardId, Incarnation), Moment>,
}

impl Logs {
    pub fn gather(history: &History, layout: &Layout) -> Logs {
        let quorums = layout.shard_ids().map(|shard| layout.replicas_of(shard) / 2 + 1).collect();
        let mut logs = Logs { quorums, ..Logs::default() };
        for (moment, sighting) in history.iter().enumerate() {
            match sighting.observation {
                Observation::OnDisk(Point { shard, incarnation, index }) => {
                    let held = logs.on_disk.entry((shard, incarnation)).or_default().entry(sighting.node).or_default();
                    if held.last().is_none_or(|&(highest, _)| highest < index) {
                        held.push((index, moment));
                    }
                }
                Observation::Reported(Event::Trace(Trace::Committed(Point { shard, incarnation, index }))) => {
                    logs.committed.entry((shard, index)).or_insert((incarnation, moment));
                }
                Observation::Reported(Event::Leading { shard, incarnation }) => {
                    logs.reigns.entry((shard, incarnation)).or_insert(moment);
                }
                _ => {}
            }
        }
        logs
    }

    pub fn is_durable(&self, point: Point) -> bool {
        self.committed_at(point).is_some()
    }

    pub fn committed_at(&self, point: Point) -> Option<Moment> {
        let &(incarnation, moment) = self.committed.get(&(point.shard, point.index))?;
        (incarnation == point.incarnation).then_some(moment)
    }

    pub fn is_lost(&self, point: Point) -> bool {
        let last = self.committed.range((point.shard, 0)..=(point.shard, u64::MAX)).next_back();
        !self.is_durable(point) && last.is_some_and(|(_, (incarnation, _))| *incarnation > point.incarnation)
    }

    /// When the point first was on a quorum of disks, by the disks' own account.
    pub fn saved_at(&self, point: Point) -> Option<Moment> {
        let disks = self.on_disk.get(&(point.shard, point.incarnation))?.values();
        let reached = disks.filter_map(|held| held.get(held.partition_point(|&(index, _)| index < point.index)));
        let mut moments: Vec<Moment> = reached.map(|&(_, moment)| moment).collect();
        moments.sort_unstable();
        moments.get(self.quorums[usize::from(point.shard.0)] - 1).copied()
    }

    /// When a later incarnation than the point's first served.
    pub fn succeeded_at(&self, point: Point) -> Option<Moment> {
        let later = self.reigns.range((point.shard, point.incarnation + 1)..=(point.shard, Incarnation::MAX));
        later.map(|(_, &moment)| moment).min()
    }
}
