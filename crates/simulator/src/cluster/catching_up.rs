//! Whether the replicas have caught up, by what their disks hold and not by what they say.

use std::collections::BTreeMap;

use tidewater_protocol::{Event, NodeId, Point, ShardId, Trace, codec, message::EntryId};

use super::Cluster;
use crate::Observation;

impl Cluster {
    /// A voter whose disk lacks its shard's last committed entry, both in its log and in its checkpoint.
    pub fn replica_behind(&self) -> Option<(ShardId, NodeId)> {
        let (mut committed, mut logged) = (BTreeMap::new(), BTreeMap::new());
        let raise = |furthest: &mut EntryId, point: Point| {
            *furthest = EntryId { term: point.incarnation, index: point.index }.max(*furthest);
        };
        for sighting in self.history.iter() {
            match sighting.observation {
                Observation::Reported(Event::Trace(Trace::Committed(point))) => {
                    raise(committed.entry(point.shard).or_default(), point);
                }
                Observation::OnDisk(point) => raise(logged.entry((point.shard, sighting.node)).or_default(), point),
                // It may come back with another disk, and then tells again what it holds.
                Observation::Crashed => logged.retain(|(_, node), _| *node != sighting.node),
                Observation::Reported(Event::Damaged { shard, .. }) => _ = logged.remove(&(shard, sighting.node)),
                _ => {}
            }
        }
        let holds = |shard, node, entry| {
            logged.get(&(shard, node)) >= Some(&entry) || self.checkpoint(shard, node) >= Some(entry)
        };
        committed.into_iter().find_map(|(shard, last)| {
            Some((shard, self.members(shard).into_iter().find(|&node| !holds(shard, node, last))?))
        })
    }

    /// The last entry that the node's saved checkpoint reflects, with which a head begins.
    fn checkpoint(&self, shard: ShardId, node: NodeId) -> Option<EntryId> {
        let (_, head) = self.host(node).disk.store.heads().into_iter().find(|(saved, _)| *saved == shard)?;
        codec::decode(&head).ok()
    }
}
