//! Telling the barriers of other shards when this shard's points are durable.

use smallvec::SmallVec;

use super::Executor;
use crate::{Micros, NodeId, Point, ShardId, context::Context, message::Notice, speculation::Fate};

impl Executor {
    /// Promises the listener's leader a notice for this index.
    pub fn announce(&mut self, index: u64, listener: ShardId, context: &Context) {
        if listener != self.shard {
            self.flush_for(&[Point { index, ..self.point() }], context.now);
        }
        let node = context.leader_of(listener);
        if !context.is_here(node, listener) && context.settings.speculate {
            let mut of_entry = self.watchers.iter().rev().take_while(|(other, ..)| *other == index);
            if !of_entry.any(|&watcher| watcher == (index, node, listener)) {
                self.watchers.push((index, node, listener));
            }
        }
    }

    /// Somebody waits for these points, so the open entry can be put off no longer if it is among them.
    #[inline]
    pub(super) fn flush_for(&mut self, awaited: &[Point], now: Micros) {
        if self.defers_any(awaited) {
            self.open.hurry(now);
        }
    }

    #[inline]
    pub(super) fn defers_any(&self, points: &[Point]) -> bool {
        self.open.is_deferred() && points.iter().any(|point| point.entry() == self.point())
    }

    /// The log has committed up to `index`, so the notices that were promised for it go out.
    pub fn committed(&mut self, index: u64, context: &mut Context) {
        let point = Point { index, ..self.point() };
        self.stamps.committed = index;
        self.confirm_reads((0, index), context);
        if context.fates.of_point(point) == Fate::Durable {
            return;
        }
        self.open.committed(index);
        self.timeline.committed(index, context);
        context.fates.learn_durable(point);
        let owed = self.watchers.extract_if(.., |(awaited, ..)| *awaited <= index);
        let mut owed: SmallVec<[_; 8]> = owed.map(|(_, node, listener)| (node, listener)).collect();
        owed.sort_unstable();
        owed.dedup();
        owed.into_iter().for_each(|(node, listener)| context.notify(node, Notice { point, listener }));
    }

    pub fn answer_watch(&mut self, from: NodeId, Notice { point, listener }: Notice, context: &mut Context) {
        self.flush_for(&[point], context.now);
        if point.incarnation < self.incarnation {
            context.tell_descriptor(from, self.shard);
        } else if context.fates.of_point(point) == Fate::Durable {
            context.notify(from, Notice { point: context.fates.frontier(self.shard).unwrap_or(point), listener });
        } else if point.incarnation == self.incarnation
            && point.index <= self.point().index
            && !self.watchers.contains(&(point.index, from, listener))
        {
            self.watchers.push((point.index, from, listener));
        }
    }
}
