//! Telling the barriers of other shards when this shard's points are durable.

use smallvec::smallvec;

use super::Leader;
use crate::{Message, NodeId, Point, ShardId, context::Context, speculation::Fate};

impl Leader {
    /// Promises the listener's leader a notice for this index.
    pub(super) fn announce(&mut self, index: u64, listener: ShardId, context: &Context) {
        let node = context.leader_of(listener);
        if node != context.id && context.settings.speculate {
            self.watchers.insert((index, node));
        }
    }

    /// The log has committed up to `index`, so the notices that were promised for it go out.
    pub fn committed(&mut self, index: u64, context: &mut Context) {
        let point = Point { index, ..self.point() };
        if context.fates.of_point(point) == Fate::Durable {
            return;
        }
        self.open.committed(index);
        self.timeline.committed(index, context);
        context.fates.learn_durable(point);
        let owed = self.watchers.extract_if(..=(index, NodeId(u16::MAX)), |_| true);
        let mut owed: Vec<NodeId> = owed.map(|(_, node)| node).collect();
        owed.sort_unstable();
        owed.dedup();
        owed.into_iter().for_each(|node| context.send(node, Message::Durable(smallvec![point])));
    }

    pub(super) fn answer_watch(&mut self, from: NodeId, point: Point, context: &mut Context) {
        if point.incarnation < self.incarnation {
            context.tell_standing(from, self.shard);
        } else if context.fates.of_point(point) == Fate::Durable {
            context.send(from, Message::Durable(context.fates.frontier(self.shard).into_iter().collect()));
        } else if point.incarnation == self.incarnation && point.index <= self.point().index {
            self.watchers.insert((point.index, from));
        }
    }
}
