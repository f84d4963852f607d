//! Which of a shard's replicas should lead it: the preferred one, as soon as it has caught up, or else the least loaded.
//!
//! With a leader zone, each shard is led from the first zone in [one order](crate::Layout::leader_rank) that has a well
//! replica. A node is handed a few shards at a time, so that it takes the load in steps.
//!
//! These are only proposals. The leader refuses a node that its own pings find [unhealthy](crate::health).

use super::placement::Health;
use crate::{NodeId, ShardId, context::Context, speculation::ShardDescriptor};

/// A batch moves this part of the cluster's shards at most, and hands a node this part of its usual ones.
const BATCHES: usize = 4;
const SMALLEST_BATCH: usize = 2;

/// Each batch begins at another shard, so that those whose handovers fail keep no other waiting. It is a prime.
const STRIDE: usize = 7_919;

struct Planner<'a> {
    health: &'a Health,
    context: &'a Context,
    /// The instances that each machine leads. A dedicated node seldom leads two, however many its machine does.
    loads: Vec<usize>,
}

/// Gives each shard's better leaders, best first. Its leader obeys the first that it can.
///
/// Only a batch that `evens_out` looks at the loads, which must show the outcome of the last one that did.
pub(super) fn plan_handovers(
    health: &Health,
    shards: &[ShardId],
    batch: usize,
    evens_out: bool,
    context: &Context,
) -> Vec<(ShardId, NodeId)> {
    let layout = &context.layout;
    let mut planner = Planner { health, context, loads: vec![0; layout.machines.len()] };
    let mut room = vec![0_usize; layout.nodes.len()];
    for shard in layout.shard_ids() {
        *planner.load_mut(context.fates.descriptor(shard).leader) += layout.weight_of(shard);
        room[usize::from(layout.shard(shard).preferred[0].0)] += 1;
    }
    let batch_of = |shards: usize| shards.div_ceil(BATCHES).max(SMALLEST_BATCH);
    room.iter_mut().for_each(|room| *room = batch_of(*room));
    let mut left = batch_of(layout.shards.len());
    let mut shards = Vec::from_iter(shards.iter().map(|&shard| context.fates.descriptor(shard)));
    shards.retain(|it| it.leader != layout.shard(it.shard).preferred[0]);
    shards.sort_by_key(|it| layout.partner(it.shard));
    let first = (batch * STRIDE).checked_rem(shards.len()).unwrap_or(0);
    shards.rotate_left(first);
    // A node gets its own shards before any guest.
    shards.sort_by_key(|it| planner.preferred(it).is_none());

    let mut handovers = vec![];
    for descriptor in shards {
        let (shard, from) = (descriptor.shard, descriptor.leader);
        let (best, less_loaded) = match planner.in_better_zone(descriptor) {
            // Leaders that the loss of a zone has scattered are gathered at once.
            Some(to) if layout.leader_rank(to) > 0 => {
                handovers.push((shard, to));
                continue;
            }
            Some(to) => (Some(to), None),
            None => (planner.preferred(descriptor), planner.less_loaded(descriptor).filter(|_| evens_out)),
        };
        let Some(room) = best.or(less_loaded).map(|to| &mut room[usize::from(to.0)]).filter(|it| **it > 0 && left > 0)
        else {
            continue;
        };
        (*room, left) = (*room - 1, left - 1);
        if let Some(to) = less_loaded {
            *planner.load_mut(from) -= layout.weight_of(shard);
            *planner.load_mut(to) += layout.weight_of(shard);
        }
        handovers.extend(best.into_iter().chain(less_loaded).map(|to| (shard, to)));
    }
    handovers
}

impl Planner<'_> {
    fn load(&self, node: NodeId) -> usize {
        self.loads[self.context.layout.node(node).machine]
    }

    fn load_mut(&mut self, node: NodeId) -> &mut usize {
        &mut self.loads[self.context.layout.node(node).machine]
    }

    fn in_better_zone(&self, descriptor: &ShardDescriptor) -> Option<NodeId> {
        let (layout, health) = (&self.context.layout, self.health);
        let first = layout.shard(descriptor.shard).preferred[0];
        // The preferred leader is outside the leader zone if growth has left that zone out.
        let better = layout.leader_rank(first)..layout.leader_rank(descriptor.leader);
        let is_better = |&voter: &NodeId| better.contains(&layout.leader_rank(voter));
        let is_ready = |&it: &NodeId| {
            if layout.leader_rank(it) == 0 { health.is_ready_to_lead(it) } else { health.is_welcome(it) }
        };
        let unfitness = |&voter: &NodeId| (layout.leader_rank(voter), voter != first, self.load(voter));
        descriptor.members.voters.iter().copied().filter(is_better).filter(is_ready).min_by_key(unfitness)
    }

    /// A handover stalls a shard for a few flushes, so it is ordered only if the leader's machine leads others too.
    fn preferred(&self, descriptor: &ShardDescriptor) -> Option<NodeId> {
        let layout = &self.context.layout;
        let first = layout.shard(descriptor.shard).preferred[0];
        let leads_others = self.load(descriptor.leader) > layout.weight_of(descriptor.shard);
        (leads_others && descriptor.members.voters.contains(&first) && self.health.is_ready_to_lead(first))
            .then_some(first)
    }

    /// The follower with the longer logs may have won every election. Each such move narrows a gap, so they come to an end.
    fn less_loaded(&self, descriptor: &ShardDescriptor) -> Option<NodeId> {
        let (layout, from) = (&self.context.layout, descriptor.leader);
        let first = layout.shard(descriptor.shard).preferred[0];
        let may_lead = |&voter: &NodeId| {
            voter != first
                && self.health.is_ready_to_lead(voter)
                && layout.leader_rank(voter) <= layout.leader_rank(from)
        };
        // Shards differ by an instance or two, which is not worth a handover.
        let narrowest = layout.weight_of(descriptor.shard) * 3 / 2;
        // While the preferred node may soon take the shard back, only a wide gap is worth one. That arises among
        // shared nodes, whose shards all fall to one copyset. Those of dedicated nodes scatter over the cluster.
        let tolerated = match (self.health.must_go(first, self.context), layout.node(first).service) {
            (true, _) => narrowest,
            (false, None) => narrowest.max(self.load(from) / 4).max(2),
            (false, Some(_)) => return None,
        };
        let least = descriptor.members.voters.iter().copied().filter(may_lead).min_by_key(|&it| self.load(it));
        least.filter(|&to| self.load(to) + tolerated < self.load(from))
    }
}
