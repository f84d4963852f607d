//! Which carriers a leader may stamp records for.
//!
//! The shard's next leader must hear from every carrier in the lease. So a carrier is leased only when a step wants it, and is
//! retired once it is idle or has stopped committing.

use std::collections::BTreeMap;

use crate::{
    MILLISECOND, Message, Micros, Point, SECOND, ShardId,
    context::Context,
    shard::executor::Executor,
    state_machine::{CarryingChange, Item},
};

const REVIEW_INTERVAL: Micros = 250 * MILLISECOND;
const LONGEST_IDLE: Micros = 2 * SECOND;
/// For this long, and a few flushes, a carrier that steps want may show no new commit.
const LONGEST_STALL: Micros = 700 * MILLISECOND;

#[derive(Default)]
pub struct Lease {
    wanted: BTreeMap<ShardId, Carrier>,
    next_review: Micros,
}

#[derive(Default)]
struct Carrier {
    /// The index of the entry that leased it, unless it has been retired since.
    leased_at: Option<u64>,
    last_wanted: Micros,
    /// How far it was known to have committed at the last review.
    frontier: Option<Point>,
    /// When a step first wanted it since that changed.
    awaited_since: Option<Micros>,
}

impl Carrier {
    fn is_idle(&self, context: &Context) -> bool {
        context.now - self.last_wanted > LONGEST_IDLE
    }

    fn is_stalled(&self, context: &Context) -> bool {
        self.awaited_since.is_some_and(|since| context.now - since > LONGEST_STALL + 4 * context.settings.flush)
    }
}

impl Executor {
    /// Says whether a record may be stamped for this carrier now. If not, it is leased for later ones.
    pub(super) fn may_use(&mut self, shard: ShardId, context: &mut Context) -> bool {
        let (open, carrier) = (self.point().index, self.lease.wanted.entry(shard).or_default());
        carrier.last_wanted = context.now;
        carrier.awaited_since.get_or_insert(context.now);
        if crate::mutant("once-1-use-a-retiring-lease") && carrier.leased_at.is_none() && carrier.frontier.is_some() {
            return true;
        } else if let Some(index) = carrier.leased_at {
            return index <= self.stamps.committed || crate::mutant("once-1-use-an-unsaved-lease");
        }
        if !carrier.is_stalled(context) && !context.is_leaving {
            carrier.leased_at = Some(open);
            self.log(Item::Carrying(CarryingChange::Lease(shard)), context);
        }
        false
    }

    pub fn review_lease(&mut self, context: &mut Context) {
        if self.lease.wanted.is_empty() || context.now < self.lease.next_review {
            return;
        }
        self.lease.next_review = context.now + REVIEW_INTERVAL;
        for (&shard, carrier) in &mut self.lease.wanted {
            let frontier = context.fates.frontier(shard);
            if std::mem::replace(&mut carrier.frontier, frontier) != frontier {
                carrier.awaited_since = None;
            } else if carrier.awaited_since.is_some() {
                let question = Message::PullNotices { asker: self.shard, listener: shard, shards: vec![shard] };
                context.send(context.leader_of(shard), question);
            }
        }
        self.retire(|it, context| it.is_idle(context) || it.is_stalled(context), context);
        self.lease.wanted.retain(|_, carrier| !carrier.is_idle(context));
    }

    /// For a leader that is about to hand over or stop, so that its successor need ask nobody.
    pub fn end_lease(&mut self, context: &Context) {
        self.retire(|_, _| true, context);
    }

    fn retire(&mut self, is_unwanted: impl Fn(&Carrier, &Context) -> bool, context: &Context) {
        let unwanted = self.lease.wanted.iter_mut().filter(|(_, carrier)| is_unwanted(carrier, context));
        let retired = Vec::from_iter(unwanted.filter_map(|(&shard, carrier)| carrier.leased_at.take().map(|_| shard)));
        if !retired.is_empty() {
            retired.iter().for_each(|shard| _ = self.state_machine.head.carrying.lease.remove(shard));
            self.write_item(&Item::Carrying(CarryingChange::Retire(retired)), context.now);
            self.open.hurry(context.now);
        }
    }
}
