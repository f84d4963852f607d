//! A carrier's side of a rescue: it logs the fence, and returns the shard's records once that has committed.
//!
//! The winner of an election answers even before it serves, or two shards that carry for each other would wait for ever.

use crate::{
    Point, Trace, codec,
    context::Context,
    log::{EntryId, Payload},
    message::{Fence, FenceAnswer, ReplicaMessage},
    replication::Replica,
    state_machine::{CarryingChange, Item},
};

/// The fences that this replica has logged and not answered, each with its entry. There is at most one for each shard.
#[derive(Default)]
pub struct PendingFences(Vec<(Fence, EntryId)>);

impl PendingFences {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Replica {
    pub(in crate::replication) fn take_fence(&mut self, fence: Fence, context: &mut Context) {
        if let Some(leader) = self.consensus.other_leader().filter(|_| fence.may_forward) {
            let forwarded = ReplicaMessage::Fence(Fence { may_forward: false, ..fence });
            return context.send_to_replica(leader, self.shard, forwarded);
        }
        let (Fence { shard, incarnation: below, .. }, term) = (fence, self.consensus.term());
        // A shard that the register does not know of may be a second life, with none of the first's records.
        let is_about_to_lead = self.consensus.is_leader()
            && term > self.led
            && self.membership.register().knows_of_shard(&self.consensus, context)
            && !crate::mutant("once-7-answer-only-when-serving");
        let covers = |(other, entry): &(Fence, EntryId)| {
            other.shard == shard && other.incarnation >= below && entry.term == term
        };
        if !(is_about_to_lead || self.working_leader().is_some()) || self.pending_fences.0.iter().any(covers) {
            return;
        }
        // A fence that is in the state machine and not pending has committed.
        if self.state_machine(context).head.carrying.fence_of(shard) >= below {
            return self.answer_fence(fence, context);
        }
        let index = if is_about_to_lead {
            let item = codec::encode(&Item::Carrying(CarryingChange::Fence { shard, below }));
            Some(self.consensus.propose(Payload::Items(item)).index)
        } else {
            self.with_leader(context, |leader, context| leader.log_fence(shard, below, context))
        };
        if let Some(index) = index {
            context.trace(|| Trace::Fenced {
                point: Point { shard: self.shard, incarnation: term, index },
                shard,
                below,
            });
            self.pending_fences.0.retain(|(other, _)| other.shard != shard);
            self.pending_fences.0.push((fence, EntryId { term, index }));
        }
    }

    pub(super) fn answer_committed_fences(&mut self, context: &mut Context) {
        for (fence, entry) in std::mem::take(&mut self.pending_fences.0) {
            if !self.consensus.is_leader() || self.consensus.term() != entry.term {
                continue;
            }
            let is_in_force =
                self.consensus.has_committed(entry) && self.state_machine(context).head.last.index >= entry.index;
            match is_in_force || crate::mutant("once-6-answer-before-the-commit") {
                true => self.answer_fence(fence, context),
                false => self.pending_fences.0.push((fence, entry)),
            }
        }
    }

    fn answer_fence(&mut self, Fence { shard, incarnation, asker, .. }: Fence, context: &mut Context) {
        let records = self.state_machine(context).head.carrying.records_of(shard);
        let answer = FenceAnswer { carrier: self.shard, incarnation, records };
        context.send_to_replica(asker, shard, ReplicaMessage::FenceAnswer(Box::new(answer)));
    }
}
