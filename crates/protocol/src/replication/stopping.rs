//! Stopping on purpose, with no call left in doubt.
//!
//! What a leader knows of its calls dies with its process, and when every machine stops there is nobody to tell. So one
//! that sees a stop coming, its own or its quorum's, withdraws the calls that it has not made, and says so in its log.
//! So does one whose quorum has fallen silent: it may crash before it has a successor.

use super::Replica;
use crate::{HealthFault, NodeId, context::Context};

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
        let stays = |voter| voter == context.id || !(is_stopping(voter, context) || is_silent(voter));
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
            self.seal();
            self.withdrawn_at = self.consensus.last().index;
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
        is_saved && !is_awaited && !self.has_calls_under_way()
    }
}
