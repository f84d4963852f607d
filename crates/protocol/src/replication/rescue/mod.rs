//! What the winner of an election does before it serves, if other shards may carry records that its log lacks.
//!
//! It sends a fence to every carrier in the lease, gathers their answers, and logs the records with a *close*. Until that has
//! committed there is no [`Leader`](crate::shard::Leader): no step runs, no verdict is logged, and no cut is announced. No timeout ends
//! the wait, since a silent carrier may have made a call on a record that only it holds.
//!
//! [`fences`] is the carrier's side.

mod fences;

use std::collections::BTreeSet;

use bytes::Bytes;

pub use self::fences::PendingFences;
use super::Replica;
use crate::{
    Event, Incarnation, MILLISECOND, Micros, Point, SECOND, ShardId, Trace,
    context::Context,
    door,
    log::Payload,
    message::{Fence, FenceAnswer, ReplicaMessage},
};

const LONGEST_PAUSE: Micros = 500 * MILLISECOND;
const WARNING_INTERVAL: Micros = 5 * SECOND;

pub struct Rescue {
    incarnation: Incarnation,
    awaited: BTreeSet<ShardId>,
    answers: Vec<Bytes>,
    began: Micros,
    next_fences: Micros,
    warnings: u64,
}

impl Rescue {
    pub fn awaited(&self) -> impl Iterator<Item = ShardId> {
        self.awaited.iter().copied()
    }

    pub fn deadline(&self) -> Micros {
        if self.awaited.is_empty() { Micros::MAX } else { self.next_fences }
    }

    /// A carrier's new leader has announced nothing while it waits for fences of its own, so all its replicas are asked.
    fn send_fences_if_due(&mut self, shard: ShardId, context: &mut Context) {
        if context.now < self.deadline() {
            return;
        }
        let waited = context.now - self.began;
        if waited / WARNING_INTERVAL > self.warnings {
            self.warnings = waited / WARNING_INTERVAL;
            context.report(Event::AwaitingCarriers { shard, carriers: self.awaited().collect() });
        }
        let least_pause = context.settings.flush * 3 / 2 + context.round_trip + 2 * MILLISECOND;
        self.next_fences = context.now + (waited / 4).min(LONGEST_PAUSE).max(least_pause);
        let is_overdue = waited > context.settings.election_span() / 2;
        let fence = Fence { shard, incarnation: self.incarnation, asker: context.id, may_forward: is_overdue };
        for &carrier in &self.awaited {
            // This node may have yet to hear of a growth.
            if !context.layout.has_shard(carrier) {
                continue;
            }
            for voter in context.fates.descriptor(carrier).members.voters.clone() {
                context.send_to_replica(voter, carrier, ReplicaMessage::Fence(fence));
            }
            if is_overdue {
                context.locate(carrier);
            }
        }
    }
}

impl Replica {
    /// For a winner that has applied its whole log. Says whether it may lead, and otherwise takes the next step towards that.
    pub(super) fn has_closed(&mut self, context: &mut Context) -> bool {
        let (incarnation, now) = (self.consensus.term(), context.now);
        if self.state_machine(context).head.carrying.lease.is_empty() {
            return true;
        }
        match self.rescue.take().filter(|rescue| rescue.incarnation == incarnation) {
            None => {
                let mut awaited = self.state_machine(context).head.carrying.lease.clone();
                if crate::mutant("once-6-skip-a-carrier") {
                    awaited.pop_last();
                } else if crate::mutant("once-9-announce-the-cut-before-the-close") {
                    self.register_first_leader(context);
                }
                self.rescue =
                    Some(Rescue { incarnation, awaited, answers: vec![], began: now, next_fences: now, warnings: 0 });
            }
            Some(rescue) if rescue.awaited.is_empty() => self.propose_close(&rescue.answers, context),
            waiting => self.rescue = waiting,
        }
        false
    }

    fn propose_close(&mut self, answers: &[Bytes], context: &mut Context) {
        let point =
            Point { shard: self.shard, incarnation: self.consensus.term(), index: self.consensus.last().index + 1 };
        let state_machine = self.state_machine(context);
        let first = state_machine.head.next_number;
        // After a malformed answer, the carriers are asked again.
        let Ok((items, rescued)) = door::enter(|| state_machine.closing_entry(point, answers)) else { return };
        context.report(Event::Rescued { shard: self.shard, carriers: answers.len(), records: rescued.len() });
        context.trace(|| Trace::Closed { point, rescued: rescued.into_iter().zip(first..).collect() });
        self.consensus.propose(Payload::Items(items));
    }

    pub(super) fn take_fence_answer(&mut self, FenceAnswer { carrier, incarnation, records }: FenceAnswer) {
        if let Some(rescue) = &mut self.rescue
            && (rescue.incarnation == incarnation || crate::mutant("once-6-take-an-old-answer"))
            && rescue.awaited.remove(&carrier)
        {
            rescue.answers.push(records);
        }
    }

    /// Sends the fences and the answers that are due.
    #[cold]
    pub(super) fn tend_rescues(&mut self, context: &mut Context) {
        if let Some(rescue) = &mut self.rescue {
            match self.consensus.is_leader() && self.consensus.term() == rescue.incarnation {
                true => rescue.send_fences_if_due(self.shard, context),
                false => self.rescue = None,
            }
        }
        self.answer_committed_fences(context);
    }
}
