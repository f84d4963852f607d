//! Stopping on purpose, with no call left in doubt.
//!
//! What a leader knows of its calls dies with its process, and when every machine stops there is nobody to tell. So one
//! that sees a stop coming, its own or its quorum's, withdraws the calls that it has not made, and says so in its log.
//! So does one whose quorum has fallen silent: it may crash before it has a successor.
//!
//! Three replicas restart only with that log. Five can restart without it, so there a follower asks its leader before it
//! stops, and whichever breaks the quorum stays until it has saved the withdrawal.

use std::collections::BTreeMap;

use super::Replica;
use crate::{HealthFault, Micros, NodeId, ShardId, context::Context, log::EntryId, message::ReplicaMessage};

#[derive(Default)]
pub struct Stops {
    /// When each follower last said that it is stopping.
    announced: BTreeMap<NodeId, Micros>,
    /// How far this follower must save the log of the leader of that term.
    allowed_at: Option<EntryId>,
}

impl Stops {
    pub fn allow_at(&mut self, entry: EntryId) {
        self.allowed_at = self.allowed_at.max(Some(entry));
    }
}

pub(super) fn is_stopping(node: NodeId, context: &Context) -> bool {
    context.is_gone(node) || context.health.ailment(node) == Some(HealthFault::Stopping)
}

impl Replica {
    fn other_voters(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        self.consensus.members().voters.iter().copied().filter(|&voter| voter != context.id)
    }

    fn is_deserted(&self, context: &Context) -> bool {
        let lately = context.now.saturating_sub(context.settings.election_span());
        let is_silent = |it| context.health.is_unreachable(it) && !self.consensus.has_answered_since(it, lately);
        let has_asked = |it| self.stops.announced.get(&it).is_some_and(|&at| at > lately);
        let stays = |it| it == context.id || !(is_stopping(it, context) || has_asked(it) || is_silent(it));
        !self.consensus.members().is_quorum(&context.layout, stays)
    }

    /// A leader that cannot hear will learn of no successor, and be asked nothing. But it may be heard.
    pub(super) fn testify_if_deserted(&mut self, context: &mut Context) {
        if self.is_leading() && !self.past_calls.are_told() && self.is_deserted(context) {
            let voters: Vec<NodeId> = self.other_voters(context).collect();
            self.past_calls.tell_whoever_leads(self.shard, &voters, context);
        }
    }

    /// Without its followers it would soon be deposed, and could log nothing by the time that its own turn came.
    pub(super) fn mind_stops(&mut self, context: &Context) {
        if context.is_leaving || self.is_deserted(context) {
            self.withdraw_calls(context);
        } else if self.leader().is_some_and(|leader| !leader.try_to_go_on_calling()) {
            let staying = self.successors(context.id, context).into_iter().filter(|&it| !is_stopping(it, context));
            staying.for_each(|successor| self.begin_handover(successor, context));
        }
    }

    pub(super) fn withdraw_calls(&mut self, context: &Context) {
        if let Some(leader) = self.leading.as_mut().filter(|leader| !leader.has_withdrawn_calls())
            && !self.handover.is_under_way()
        {
            leader.withdraw_calls(&mut self.past_calls, context);
            leader.end_lease(context);
            self.seal();
            self.withdrawn_at = self.consensus.last().index;
        }
    }

    /// The coordinator makes no calls.
    fn needs_withdrawals_on_two_disks(&self) -> bool {
        self.consensus.members().skippable() > 0 && self.shard != ShardId::COORDINATOR
    }

    /// The leader whose word this follower needs before it stops.
    fn leader_to_ask(&self, context: &Context) -> Option<NodeId> {
        let can_answer = |&leader: &NodeId| !context.is_gone(leader) && !context.health.is_unreachable(leader);
        let takes_part = self.recovery.may_vote() && !self.is_dormant();
        self.follows().filter(can_answer).filter(|_| takes_part && self.needs_withdrawals_on_two_disks())
    }

    pub(super) fn ask_to_stop_if_leaving(&self, context: &mut Context) {
        if context.is_leaving
            && let Some(leader) = self.leader_to_ask(context)
        {
            context.send_to_replica(leader, self.shard, ReplicaMessage::Stopping);
        }
    }

    pub(super) fn let_follower_stop(&mut self, follower: NodeId, context: &mut Context) {
        if self.consensus.is_leader() {
            self.stops.announced.insert(follower, context.now);
            self.mind_stops(context);
            let entry = EntryId { term: self.consensus.term(), index: self.last_withdrawal() };
            context.send_to_replica(follower, self.shard, ReplicaMessage::MayStop(entry));
        }
    }

    fn last_withdrawal(&self) -> u64 {
        self.withdrawn_at.min(self.consensus.last().index)
    }

    /// Whether this replica could still help to get a withdrawal onto a second disk.
    fn owes_a_copy(&self, context: &Context) -> bool {
        let consensus = &self.consensus;
        if consensus.is_leader() {
            let lately = context.now.saturating_sub(context.settings.election_span());
            self.needs_withdrawals_on_two_disks()
                && self.other_voters(context).all(|voter| consensus.matched(voter) < self.last_withdrawal())
                && self.other_voters(context).any(|it| !context.is_gone(it) && consensus.has_answered_since(it, lately))
        } else {
            let is_met = |it: EntryId| it.term == consensus.term() && it.index <= consensus.flushed_index();
            self.leader_to_ask(context).is_some() && !self.stops.allowed_at.is_some_and(is_met)
        }
    }

    pub fn has_calls_under_way(&self) -> bool {
        self.past_calls.are_under_way() || self.leading.as_ref().is_some_and(|leader| leader.has_calls_under_way())
    }

    /// Whether the process could stop now.
    pub fn has_handed_over(&self, context: &Context) -> bool {
        let consensus = &self.consensus;
        let is_saved =
            consensus.flushed_index().max(consensus.commit()) >= self.withdrawn_at.min(consensus.last().index);
        let lately = context.now.saturating_sub(context.settings.election_span());
        let mut staying = self.other_voters(context).filter(|&voter| !is_stopping(voter, context));
        let is_awaited = match consensus.is_leader() {
            true => staying.any(|voter| consensus.has_answered_since(voter, lately)),
            false => staying.next().is_some() && !self.past_calls.are_told(),
        };
        is_saved && !is_awaited && !self.owes_a_copy(context) && !self.has_calls_under_way()
    }
}
