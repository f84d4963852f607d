//! The calls of incarnations that have ended on this replica. They outlive the leadership, but not the process.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{IntentId, Testimony};
use crate::{
    Incarnation, Message, Micros, NodeId, SECOND, ShardId,
    context::Context,
    frames::ToNode,
    message::LeaderMessage,
    workers::{Kind, Origin, Reply},
};

/// For how long testimony is kept once a successor has been sent it. Its step may be held up on the way there.
pub(super) const KEPT_FOR: Micros = 60 * SECOND;

#[derive(Default)]
pub struct PastCalls {
    /// With when each was last volunteered.
    calls: BTreeMap<IntentId, (Testimony, Option<Micros>)>,
    under_way: FxHashMap<u64, IntentId>,
    /// No successor has been told of these as they now stand.
    untold: Vec<IntentId>,
    /// The last incarnation that left any.
    latest: Incarnation,
    next_broadcast: Micros,
}

impl PastCalls {
    /// With the ticket of its call, if that has been made.
    pub(super) fn add(&mut self, intent: IntentId, ticket: Option<u64>) {
        self.under_way.extend(ticket.map(|ticket| (ticket, intent)));
        self.latest = intent.point.incarnation;
        self.note(
            intent,
            if ticket.is_some() && !crate::mutant("disown-a-call-under-way") {
                Testimony::UnderWay
            } else {
                Testimony::NeverCalled
            },
        );
    }

    pub fn outside_answered(&mut self, ticket: u64, is_clear: bool) {
        if let Some(intent) = self.under_way.remove(&ticket) {
            self.note(intent, if is_clear { Testimony::Ended } else { Testimony::Unknown });
        }
    }

    pub fn worker_replied(&mut self, origin: &Origin, reply: &Reply) {
        match (origin.kind, reply) {
            (Kind::Call { may_repeat: false, .. }, Reply::Returned | Reply::Unfit(_)) => {
                self.under_way.remove(&origin.note).into_iter().for_each(|it| self.note(it, Testimony::NeverCalled));
            }
            (Kind::Call { .. }, _) if reply.is_final() && self.are_under_way() => {
                let is_clear = matches!(reply, Reply::Message { message: ToNode::Answer { .. }, .. });
                self.outside_answered(origin.note, is_clear);
            }
            _ => {}
        }
    }

    fn note(&mut self, intent: IntentId, testimony: Testimony) {
        self.calls.insert(intent, (testimony, None));
        self.untold.push(intent);
    }

    pub fn testimony(&self, intent: IntentId) -> Option<Testimony> {
        self.calls.get(&intent).map(|(testimony, _)| testimony.clone())
    }

    /// Tells the successor unasked, since this process may have stopped by the time that the step comes to it.
    pub fn tell_successor(&mut self, shard: ShardId, context: &mut Context) {
        if self.untold.is_empty() || context.fates.descriptor(shard).incarnation <= self.latest {
            return;
        }
        for intent in self.untold.drain(..) {
            if let Some((testimony, told @ None)) = self.calls.get_mut(&intent) {
                *told = Some(context.now);
                context.send_to_leader(shard, LeaderMessage::Testimony(Box::new((intent, testimony.clone()))));
            }
        }
    }

    /// Each of these nodes passes it on to the leader that it knows. There may be none yet, so it does not count as told.
    pub fn tell_whoever_leads(&mut self, shard: ShardId, nodes: &[NodeId], context: &mut Context) {
        if context.now < self.next_broadcast {
            return;
        }
        self.next_broadcast = context.now + context.settings.election_span();
        for &intent in self.untold.iter().filter(|&&it| self.testimony(it) == Some(Testimony::NeverCalled)) {
            for &node in nodes {
                let message = LeaderMessage::Testimony(Box::new((intent, Testimony::NeverCalled)));
                context.send(node, Message::ForLeader { shard, sender: None, message });
            }
        }
    }

    pub fn forget_old(&mut self, now: Micros) {
        let is_old = |told: Micros| now - told > KEPT_FOR;
        self.calls.retain(|_, (testimony, told)| *testimony == Testimony::UnderWay || !told.is_some_and(is_old));
    }

    pub fn are_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    pub fn are_told(&self) -> bool {
        self.untold.is_empty()
    }
}
