//! The operator's `init`, which is the only way for a cluster to begin.
//!
//! Empty disks look the same whether a cluster is new or its volumes are missing, so the coordinator's shard is founded
//! only on an order. Every other shard needs the coordinator's leave. The order is held in memory, and lapses after a few
//! seconds or when a voter restarts, so none is left over for a later day. It waives nothing: the
//! [`commit_probe`](super::commit_probe) still asks every node, and so a stray `init` is refused.

use super::{Recovery, overrides::ORDER_LASTS};
use crate::{NodeId, ShardId, context::Context, message::InitOrder, replication::consensus::Consensus};

impl Recovery {
    /// Says whether the order is for this boot, and there is still no log.
    pub fn take_init(&mut self, order: InitOrder, consensus: &Consensus, context: &Context) -> bool {
        if !order.boots.contains(&(context.id, self.boot)) || !self.needs_init(consensus) {
            return false;
        }
        // A node that answered the probe long ago may have got its disk back since.
        if self.init_in_force(context).is_none_or(|earlier| earlier.boots != order.boots) {
            self.commit_probe.start_over();
        }
        self.init = Some(order);
        true
    }

    /// Whether an election among these other voters would found a cluster that nobody has asked for.
    pub(super) fn lacks_init(&self, voters: &[NodeId], consensus: &Consensus, context: &Context) -> bool {
        let mut boots = voters.iter().map(|voter| (*voter, self.elections.reports[voter].0.boot));
        let is_for_these = |order: &InitOrder| boots.all(|boot| order.boots.contains(&boot));
        self.needs_init(consensus) && !self.init_in_force(context).is_some_and(is_for_these)
    }

    fn needs_init(&self, consensus: &Consensus) -> bool {
        self.shard == ShardId::COORDINATOR && consensus.last().index == 0
    }

    fn init_in_force(&self, context: &Context) -> Option<&InitOrder> {
        let lasts = ORDER_LASTS + context.settings.election_span();
        self.init.as_ref().filter(|order| context.now.saturating_sub(order.seen_at) < lasts)
    }
}
